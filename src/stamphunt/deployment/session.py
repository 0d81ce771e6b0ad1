"""What a command does in etcd before and after its machine takes part in a cluster's run."""

import contextlib
from contextlib import closing

from stamphunt.coordinator.publisher import shorten_lists
from stamphunt.coordinator.result_files import ResultFiles
from stamphunt.coordinator.shared_files import RESULT_FILES, SharedFiles
from stamphunt.coordinator.shared_status import share_status
from stamphunt.deployment.announcement import announce_run, end_announced_run, run_requests
from stamphunt.deployment.machine import MachineRun, get_run_prefix, open_etcd
from stamphunt.deployment.status_query import read_local_status
from stamphunt.metadata.store import MetadataStore
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import VERDICT_FILE, VERIFY_NOTES_DIRECTORY
from stamphunt.runtime import run_directory as files
from stamphunt.runtime.election import SESSION_KEY, read_election
from stamphunt.runtime.terms import get_holder_index

_UPLOAD_TIMEOUT_SECONDS = 600.0


def open_session(run: MachineRun, is_repeated: bool) -> None:
    """Give the standbys what they need to carry out the run alone, and announce it.

    With `is_repeated`, the run's verdict is withdrawn, so that its closing steps run again.
    """
    assert run.cluster is not None
    with closing(open_etcd(run.cluster, get_run_prefix(run.spec))) as store:
        shared_files = SharedFiles(run.spec, store, run.directory)
        run_requests(run.cluster, lambda: store.put(SESSION_KEY, run.session))
        is_first = not run.is_verify and not run_requests(run.cluster, shared_files.list_names)
        if run.is_verify or is_first:
            _share_local_status(run, store)
        names = []
        if is_first:
            notes = (run.directory / VERIFY_NOTES_DIRECTORY).glob("*.note")
            names = [*RESULT_FILES, *(str(path.relative_to(run.directory)) for path in notes)]
            names += [VERDICT_FILE] * files.has_final_verdict(run.directory)
        if is_first or is_repeated:
            removals = {VERDICT_FILE: None} if is_repeated else {}
            run_requests(
                run.cluster,
                lambda: shared_files.upload_files(names, removals),
                _UPLOAD_TIMEOUT_SECONDS,
            )
    announce_run(run.cluster, run.spec, True, run.is_verify)


def close_session(run: MachineRun, is_interrupted: bool) -> bool:
    """End the run, and return whether a standby has newer results than the output directory.

    Without etcd, or if a standby holds the lease and the command is not `is_interrupted`, the
    standbys go on with the run.
    """
    try:
        return _end_session(run, is_interrupted)
    except ConfigurationError as error:
        if not run.is_verify:
            with contextlib.suppress(ConfigurationError):
                reason = f"a standby may go on with the run once etcd is back: {error}"
                ResultFiles(run.directory, is_verify=False).add_reason(reason)
        return False


def _end_session(run: MachineRun, is_interrupted: bool) -> bool:
    assert run.cluster is not None
    with (
        closing(open_etcd(run.cluster, get_run_prefix(run.spec))) as store,
        closing(open_etcd(run.cluster)) as cluster_store,
    ):
        election = run_requests(run.cluster, lambda: read_election(store))
        if election.session != run.session:
            return False
        has_standby = not run.is_verify and get_holder_index(run.spec, election.lease.term) > 0
        if is_interrupted or not has_standby or election.lease.session != run.session:
            run_requests(
                run.cluster, lambda: end_announced_run(cluster_store, run.spec, run.is_verify)
            )
        if not has_standby:
            _share_local_status(run, store)
        return has_standby


def _share_local_status(run: MachineRun, store: MetadataStore) -> None:
    """Make `status` of the cluster file agree with that of the output directory."""
    assert run.cluster is not None
    status = shorten_lists(read_local_status(run.directory))
    run_requests(run.cluster, lambda: share_status(store, status))
