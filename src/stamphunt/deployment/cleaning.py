"""`stamphunt clean`: removes a run's files from the store and the nodes."""

import asyncio
import contextlib
import shlex
import shutil
from pathlib import Path

from msgspec import Struct

from stamphunt.coordinator.recorded_findings import read_recorded_status
from stamphunt.deployment.announcement import REMOVAL_TIMEOUT_SECONDS, Announcer, lock_cluster
from stamphunt.deployment.cluster_file import Cluster
from stamphunt.deployment.continuation import is_verification_due
from stamphunt.deployment.execution import check_cluster_is_free, load_cluster_of_run
from stamphunt.deployment.leftover_faults import has_leftover_faults
from stamphunt.deployment.machine import MachineRun
from stamphunt.deployment.owner_record import (
    check_not_superseded,
    check_owner_record,
    claim_files,
)
from stamphunt.deployment.ownership import (
    accept_moved_directory,
    check_not_outdated,
    check_ownership,
    is_run_complete,
)
from stamphunt.faults.executor import has_unfinished_faults
from stamphunt.metadata.version_file import VersionFile
from stamphunt.model import output_files
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.run import RunSpec
from stamphunt.runtime import run_directory as files
from stamphunt.runtime.commit_marks import remove_commit_marks
from stamphunt.runtime.disk import Disk
from stamphunt.targets.protocol import Target
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.credentials import TOKEN_FILE, Credentials
from stamphunt.workload.spool.revision import remove_all_revisions

_LEFTOVER_FAULT_ERROR = (
    "a fault of the run has not been undone; `stamphunt finish` or `verify` does that"
)
_DATA_DIRECTORIES = (
    output_files.NODES_DIRECTORY,
    output_files.SPOOLS_DIRECTORY,
    output_files.FAULTS_DIRECTORY,
    output_files.CHANGE_VERSIONS_DIRECTORY,
)


class CleanResult(Struct):
    store_directory: str | None  # what was removed from the store, relative to its root


def clean_run(
    directory: Path,
    cluster_file: Path | None = None,
    discard_history: bool = False,
    may_have_moved: bool = False,
) -> CleanResult:
    """Keep the reports, the logs and the saved history. It can be repeated after an error."""
    directory = directory.absolute()
    spec = files.read_spec(directory)
    if may_have_moved:
        accept_moved_directory(directory)
    check_ownership(directory, spec, may_have_moved)
    with files.lock_run_directory(directory), contextlib.ExitStack() as stack:
        if is_verification_due(directory):  # the files still belong to the earlier run
            files.retire_run(directory, "was cleaned before it started its load")
        if (directory / output_files.RETIRED_FILE).exists():  # its files are another run's, or gone
            _remove_node_data(directory)
            return CleanResult(None)
        check_not_outdated(directory, spec)
        adapter = load_adapter(spec.scenario.target.adapter)
        if not adapter.services and adapter.remove_files is Target.remove_files:
            raise ConfigurationError(
                f"adapter {spec.scenario.target.adapter!r} does not implement remove_files; "
                f"delete {spec.layout.directory} from the store with its own tools"
            )
        cluster = load_cluster_of_run(directory, cluster_file)
        check_cluster_is_free(cluster, spec)
        if has_leftover_faults(directory, cluster_file):
            raise ConfigurationError(_LEFTOVER_FAULT_ERROR)
        stack.enter_context(lock_cluster(cluster))
        if (directory / output_files.CLEANING_FILE).exists():  # it may have removed the record
            check_not_superseded(directory, spec, cluster)
        else:
            check_owner_record(directory, spec, cluster)
            if not discard_history:
                _check_history_is_saved(directory, spec)
            with contextlib.suppress(OSError):  # `clean` must work on a full disk
                claim_files(directory, spec, cluster, is_optional=True)
        (directory / output_files.CLEANING_FILE).touch()
        if cluster is not None:
            _clean_cluster(cluster, spec)
        credentials = cluster.load_credentials() if cluster else Credentials(b"")
        clean_machine(
            MachineRun(
                spec=spec, index=0, directory=directory, credentials=credentials, cluster=cluster
            )
        )
        remove_commit_marks(directory, spec)
        files.retire_run(directory, "was removed from the store by `stamphunt clean`")
        (directory / output_files.CLEANING_FILE).unlink()
    return CleanResult(spec.layout.directory)


def clean_campaign(
    directory: Path, cluster_file: Path | None, discard_history: bool, may_have_moved: bool
) -> list[CleanResult]:
    with files.lock_run_directory(directory):
        runs = [*files.list_campaign_runs(directory), *files.list_control_runs(directory)]
        return [clean_run(item, cluster_file, discard_history, may_have_moved) for item in runs]


def clean_machine(run: MachineRun) -> None:
    """The machine of the first client host also removes the files from the store."""
    check_machine_may_be_cleaned(run)
    if run.spec.machine_indexes["client"][0] == run.index:
        asyncio.run(_remove_store_files(run))
    _remove_node_data(run.directory)
    remove_all_revisions(run.spec)


def _check_history_is_saved(directory: Path, spec: RunSpec) -> None:
    """Until it is, the nodes have its only copy."""
    status = read_recorded_status(directory, spec)
    has_history = status.phase != "starting" or status.finding_count
    if has_history and not is_run_complete(directory, spec):
        raise ConfigurationError(
            f"the run in {directory} has not saved its history, which `clean` would delete; save "
            f"it with `stamphunt finish {shlex.quote(str(directory))}`, or pass --discard-history"
        )


def record_continuation(run: MachineRun) -> None:
    """Call it on a node before `run` writes. It outlasts a restore of etcd's owner record."""
    version_file = VersionFile(run.directory / output_files.CONTINUATION_VERSION_FILE)
    if run.spec.continuation_index > version_file.read_version():
        version_file.record_version(run.spec.continuation_index)
        version_file.sync_version(parent_count=1)


def check_machine_may_be_cleaned(run: MachineRun) -> None:
    if has_unfinished_faults(run.directory):
        raise ConfigurationError(_LEFTOVER_FAULT_ERROR)
    version_file = VersionFile(run.directory / output_files.CONTINUATION_VERSION_FILE)
    if (index := version_file.read_version()) > run.spec.continuation_index:
        raise ConfigurationError(
            "the output directory and etcd are outdated, as after a restore from a backup: the "
            f"run's files belong to its continuation {index}; clean that run's directory"
        )


async def _remove_store_files(run: MachineRun) -> None:
    context = run.create_context(ProcessKind.BULK.get_name(0), Disk(run.directory), None)
    target = load_adapter(run.spec.scenario.target.adapter)(context)
    try:
        await asyncio.wait_for(target.remove_files(), REMOVAL_TIMEOUT_SECONDS)
    except OSError as error:
        cause = str(error) or f"no reply within {REMOVAL_TIMEOUT_SECONDS:g} s"
        raise ConfigurationError(f"cannot remove {run.spec.layout.directory}: {cause}") from error


def _remove_node_data(machine_directory: Path) -> None:
    for name in _DATA_DIRECTORIES:
        if (path := machine_directory / name).is_symlink():  # the run did not create its target
            path.unlink()
        elif path.exists():
            shutil.rmtree(path)
    for name in (*output_files.STATE_FILES, output_files.CONTINUATION_VERSION_FILE, TOKEN_FILE):
        (machine_directory / name).unlink(missing_ok=True)


def _clean_cluster(cluster: Cluster, spec: RunSpec) -> None:
    with contextlib.closing(Announcer(cluster)) as announcer:
        for is_check in True, False:  # one machine's refusal must precede every deletion
            if errors := announcer.collect_cleaning_errors(spec, is_check):
                raise ConfigurationError(errors[0])
        announcer.delete_run_keys(spec.layout.run_id)
