"""`stamphunt run`, `finish` and `verify`."""

import shlex
import shutil
import signal
import time
from contextlib import ExitStack, nullcontext, suppress
from dataclasses import replace
from pathlib import Path

from msgspec import structs

from stamphunt.coordinator.status import create_verdict
from stamphunt.deployment.announcement import lock_cluster
from stamphunt.deployment.attachment import send_finish_request
from stamphunt.deployment.cluster_file import Cluster, load_cluster
from stamphunt.deployment.continuation import (
    check_history_is_current,
    copy_earlier_run,
    find_owner_directory,
    is_verification_due,
    plan_continuation,
    verify_earlier_files,
)
from stamphunt.deployment.execution import (
    StatusCallback,
    check_cluster_is_free,
    execute_run,
    load_cluster_of_run,
    prepare_machine,
)
from stamphunt.deployment.leftover_faults import has_leftover_faults
from stamphunt.deployment.owner_record import (
    check_end_is_recorded,
    check_owner_record,
    check_replica_tokens,
    record_writes,
)
from stamphunt.deployment.ownership import is_run_complete, record_ownership
from stamphunt.deployment.plan import plan_run
from stamphunt.faults.executor import has_unfinished_faults
from stamphunt.faults.host_config import HostConfig, load_host_config
from stamphunt.faults.validation import check_faults
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.output_files import (
    CLUSTER_LINK,
    FINISH_REQUEST_FILE,
    JUNIT_FILE,
    LOCK_FILE,
    REFUSED_VERIFY_DIRECTORY,
    REPORT_FILE,
    STATUS_FILE,
    STORE_DESCRIPTION_FILE,
    TRANSFER_LOCK_FILE,
    VERDICT_FILE,
    VERIFY_DIRECTORY,
)
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Scenario
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Verdict
from stamphunt.report.files import write_reports
from stamphunt.runtime import run_directory as files
from stamphunt.targets.registry import list_store_services

_POLL_INTERVAL_SECONDS = 0.25


def run_scenario(
    scenario: Scenario,
    output_directory: Path,
    *,
    cluster_file: Path | None,
    host_config: Path | None,
    on_status: StatusCallback,
    label: str,
    stop_on_fail: bool,
    probe_on_fail: bool,
    earlier_coverage: FaultCoverage,
    earlier_directory: Path | None,
    is_detached: bool = False,
) -> Verdict:
    """With `earlier_directory`, go on with the files and the history of the run that is there."""
    directory = output_directory.absolute()
    if earlier_directory and (earlier_directory / CLUSTER_LINK).is_symlink():
        cluster_file = cluster_file or (earlier_directory / CLUSTER_LINK).readlink()
    cluster = load_cluster(cluster_file) if cluster_file else None
    spec = structs.replace(
        plan_run(scenario, cluster, load_host_config(host_config)),
        label=label,
        stop_on_fail=stop_on_fail,
        probe_on_fail=probe_on_fail,
        earlier_coverage=earlier_coverage,
    )
    if earlier_directory:
        spec = plan_continuation(spec, earlier_directory, cluster_file)
        _check_before_verification(earlier_directory, cluster)
    _check_machines(spec, cluster, load_host_config(host_config))
    store_description = load_host_config(host_config).describe_store()
    files.create_run_directory(directory)
    record_ownership(directory)
    files.write_json(directory / STATUS_FILE, create_verdict(spec))
    if store_description is not None:
        (directory / STORE_DESCRIPTION_FILE).write_text(store_description, "utf-8")
    if cluster_file:
        (directory / CLUSTER_LINK).symlink_to(cluster_file.absolute())
    if earlier_directory:
        copy_earlier_run(earlier_directory.absolute(), directory, spec)
    return _run_to_verdict(spec, directory, cluster_file, host_config, on_status, is_detached)


def resume_run(
    directory: Path,
    *,
    cluster_file: Path | None,
    host_config: Path | None,
    on_status: StatusCallback,
    is_detached: bool = False,
) -> Verdict:
    directory = directory.absolute()
    spec = files.read_spec(directory)
    is_complete = is_run_complete(directory, spec)
    with suppress(ConfigurationError):  # the verdict needs no cluster
        is_complete = is_complete and not has_leftover_faults(directory, cluster_file)
    if is_complete:
        _update_reports(directory)
        return files.read_verdict(files.find_result_directory(directory))
    check_history_is_current(directory, spec)
    cluster = load_cluster_of_run(directory, cluster_file)
    _check_machines(spec, cluster, load_host_config(host_config))
    if cluster is not None or not is_verification_due(directory):
        check_owner_record(directory, spec, cluster)
    return _run_to_verdict(spec, directory, cluster_file, host_config, on_status, is_detached)


def finish_run(
    directory: Path,
    *,
    cluster_file: Path | None,
    host_config: Path | None,
    on_status: StatusCallback,
) -> Verdict:
    """End the load now. Follow the run if it is running, and carry out what it leaves undone."""
    spec = files.read_spec(directory)
    request = directory / FINISH_REQUEST_FILE
    is_new_request = not files.has_final_verdict(directory) and not request.exists()
    if is_new_request:
        request.touch()
    if request.exists() and files.get_running_pid(directory):
        with suppress(ConfigurationError):  # only a standby needs it
            if cluster := load_cluster_of_run(directory, cluster_file):
                send_finish_request(cluster, spec)
    while any(files.get_running_pid(directory, name) for name in (LOCK_FILE, TRANSFER_LOCK_FILE)):
        if (directory / STATUS_FILE).exists():
            on_status(read_json(directory / STATUS_FILE, Verdict))
        time.sleep(_POLL_INTERVAL_SECONDS)
    try:
        return resume_run(
            directory, cluster_file=cluster_file, host_config=host_config, on_status=on_status
        )
    except ConfigurationError:
        if is_new_request:  # a later `--resume` carries out the whole load
            request.unlink(missing_ok=True)
        raise


def verify_run(
    directory: Path,
    *,
    cluster_file: Path | None,
    host_config: Path | None,
    on_status: StatusCallback,
) -> Verdict:
    directory = directory.absolute()
    spec = files.read_spec(directory)
    config = load_host_config(host_config)
    check_history_is_current(directory, spec)
    if not files.has_final_verdict(directory) and not is_verification_due(directory):
        raise ConfigurationError(
            f"the run in {directory} has not finished; "
            f"end it with `stamphunt finish {shlex.quote(str(directory))}`"
        )
    cluster = load_cluster_of_run(directory, cluster_file)
    check_cluster_is_free(cluster, spec, may_take_over=True)
    if has_unfinished_faults(directory):  # without its hooks, a fault would count as undone
        _check_machines(spec, cluster, config)
    with files.lock_run_directory(directory), lock_cluster(cluster):
        check_history_is_current(directory, spec)  # the previous holder may have changed that
        _check_before_verification(find_owner_directory(directory), cluster)
        files.write_spec(results := _prepare_verify_directory(directory), spec)
        verdict = execute_run(prepare_machine(spec, directory, cluster, True), config, on_status)
        if cluster is None and verdict.verdict in ("pass", "fail"):
            return _confirm_verification(directory, results.resolve(), verdict)
        return verdict


def _check_before_verification(directory: Path, cluster: Cluster | None) -> None:
    """A client reads a local run's record only afterwards, because that may repair the store."""
    spec = files.read_spec(directory)
    if cluster is None:
        check_end_is_recorded(directory, spec)
        check_replica_tokens(directory, spec)
    else:
        check_owner_record(directory, spec, cluster)


def _confirm_verification(directory: Path, results: Path, verdict: Verdict) -> Verdict:
    """Check the owner record, and return the verdict that is then in `results`.

    The findings of a refused verification may be another directory's writes. If they are not, its
    reads may have repaired the damage, so they count once the record proves `directory` current.
    """
    refused = results.with_name(REFUSED_VERIFY_DIRECTORY)
    try:
        check_owner_record(find_owner_directory(directory), files.read_spec(directory), None)
    except ConfigurationError:
        if verdict.verdict == "fail" and not refused.exists():
            results.rename(refused)
        else:
            shutil.rmtree(results)
        raise
    if refused.exists() and verdict.verdict == "fail":
        refused.rename(files.create_verification_path(refused.parent))
    elif refused.exists():
        shutil.rmtree(results)
        return files.read_verdict(refused.rename(results))
    return verdict


def _prepare_verify_directory(directory: Path) -> Path:
    """Lose no finding of an earlier verification, because the store may have healed since.

    A failed one is renamed. The notes of an interrupted one, or of a continuation's, are inherited.
    """
    results = directory / VERIFY_DIRECTORY
    if not results.exists():
        results.unlink(missing_ok=True)  # a link into an earlier run that has been renamed
    if not is_verification_due(directory):
        if results in files.list_failed_verifications(directory):
            results.rename(files.create_verification_path(directory))
        elif files.has_final_verdict(results):
            shutil.rmtree(results)
    results.mkdir(exist_ok=True)
    for name in (STATUS_FILE, VERDICT_FILE):
        (results / name).unlink(missing_ok=True)
    return results


def _run_to_verdict(
    spec: RunSpec,
    directory: Path,
    cluster_file: Path | None,
    host_config: Path | None,
    on_status: StatusCallback,
    is_detached: bool,
) -> Verdict:
    if (directory / CLUSTER_LINK).is_symlink():
        signal.signal(signal.SIGHUP, signal.SIG_IGN)  # a cluster's run outlives its terminal
    with ExitStack() as locks:
        if is_verification_due(directory):
            locks.enter_context(files.lock_run_directory(directory, TRANSFER_LOCK_FILE))
            verification = verify_earlier_files(directory, cluster_file, host_config)
            if verification.verdict != "pass":
                return verification
        cluster = load_cluster_of_run(directory, cluster_file)
        locks.enter_context(files.lock_run_directory(directory))
        locks.enter_context(lock_cluster(cluster))
        check_history_is_current(directory, spec)  # the previous holder may have changed that
        run = replace(prepare_machine(spec, directory, cluster, False), is_detached=is_detached)
        is_writing = not files.has_final_verdict(directory)
        with record_writes(directory, spec, cluster) if is_writing else nullcontext():
            return execute_run(run, load_host_config(host_config), on_status)


def _check_machines(spec: RunSpec, cluster: Cluster | None, config: HostConfig) -> None:
    check_faults(spec, 0, config, bool(list_store_services(spec.scenario)))
    check_cluster_is_free(cluster, spec, may_take_over=True)


def _update_reports(directory: Path) -> None:
    """Write the reports of a run that was killed between its verdict and them."""
    verdict_time = (directory / VERDICT_FILE).stat().st_mtime_ns
    paths = directory / JUNIT_FILE, directory / REPORT_FILE
    is_stale = any(not path.exists() or path.stat().st_mtime_ns < verdict_time for path in paths)
    if is_stale and (directory / LOCK_FILE).exists():
        with files.lock_run_directory(directory):
            write_reports(directory)
