"""Runs the processes of a run or a verification, from the machine of its output directory."""

import asyncio
import contextlib
import signal
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stamphunt.agent.processes import list_standbys
from stamphunt.archive.saved_shard import remove_staged_shards
from stamphunt.coordinator.recorded_findings import read_recorded_status
from stamphunt.coordinator.result_files import ResultFiles
from stamphunt.deployment.announcement import read_current_run
from stamphunt.deployment.attachment import download_results
from stamphunt.deployment.cluster_file import Cluster, load_cluster
from stamphunt.deployment.machine import MachineRun
from stamphunt.deployment.machine_agent import run_agent
from stamphunt.deployment.plan import assign_local_endpoints, update_cluster_endpoints
from stamphunt.deployment.session import close_session, open_session
from stamphunt.deployment.stopped_run import NOT_RUNNING_REASON, mark_as_stopped
from stamphunt.faults.environment import enter_fault_namespaces
from stamphunt.faults.host_config import HostConfig
from stamphunt.metadata.sqlite import merge_write_ahead_log
from stamphunt.model.errors import ConfigurationError, RunAbortedError
from stamphunt.model.output_files import (
    CLUSTER_LINK,
    FINDINGS_FILE,
    METADATA_FILE,
    SAMPLES_FILE,
    STATUS_FILE,
    VERDICT_FILE,
)
from stamphunt.model.run import Endpoint, RunSpec
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Verdict
from stamphunt.report.files import write_reports
from stamphunt.runtime import run_directory as files
from stamphunt.runtime.tasks import gather_results

_STATUS_INTERVAL_SECONDS = 0.25

StatusCallback = Callable[[Verdict], None]


def load_cluster_of_run(directory: Path, cluster_file: Path | None) -> Cluster | None:
    link = directory / CLUSTER_LINK
    if link.is_symlink():
        return load_cluster(cluster_file or link.readlink())
    if cluster_file:
        raise ConfigurationError(f"the run in {directory} was not started with --cluster")
    return None


def check_cluster_is_free(
    cluster: Cluster | None, spec: RunSpec, may_take_over: bool = False
) -> None:
    """With `may_take_over`, the run `spec` itself may be running, as under a standby."""
    if cluster is None:
        return
    cluster.load_credentials()
    current, is_running = read_current_run(cluster) or (spec, False)
    if not is_running or (may_take_over and current.layout.run_id == spec.layout.run_id):
        return
    names = ["agent-0", *(process.name for process in list_standbys(current))]
    for endpoint in filter(None, map(current.endpoints.get, names)):
        if _is_listening(endpoint):
            raise ConfigurationError(
                f"cluster {cluster.name!r} is busy with run {current.layout.run_id:016x}; "
                "`stamphunt finish` of the cluster file ends it"
            )


def _is_listening(endpoint: Endpoint) -> bool:
    with contextlib.suppress(OSError), socket.create_connection((endpoint.host, endpoint.port), 3):
        return True
    return False


def prepare_machine(
    spec: RunSpec, directory: Path, cluster: Cluster | None, is_verify: bool
) -> MachineRun:
    if cluster is None:
        # New addresses keep a copied directory apart from its original.
        spec = assign_local_endpoints(spec)
        credentials = files.create_local_credentials(directory)
    else:
        spec = update_cluster_endpoints(spec, cluster)
        credentials = cluster.load_credentials()
    files.write_spec(directory, spec)
    return MachineRun(
        spec=spec,
        index=0,
        directory=directory,
        credentials=credentials,
        cluster=cluster,
        is_verify=is_verify,
    )


def execute_run(run: MachineRun, config: HostConfig, on_status: StatusCallback) -> Verdict:
    result_files = ResultFiles(run.directory, run.is_verify)
    results = result_files.directory
    status_path = results / STATUS_FILE
    _restore_status(results, run.spec)
    was_stopped = (results / VERDICT_FILE).exists() and not result_files.has_final_verdict()
    # `retry_run` has taken the phase back.
    is_repeated = was_stopped and "done" in files.read_verdict(results).phase_begin_seconds
    if was_stopped:
        (results / VERDICT_FILE).unlink()
    for name in (FINDINGS_FILE, SAMPLES_FILE):
        (results / name).touch()

    # Output blocks after Ctrl-S or on a full pipe. In the agent's event loop, that would count as
    # an outage of the machine. The thread starts after the agent has forked.
    output_executor = ThreadPoolExecutor(1)

    async def watch_status() -> None:
        while True:
            await asyncio.get_running_loop().run_in_executor(
                output_executor, lambda: on_status(read_json(status_path, Verdict))
            )
            await asyncio.sleep(_STATUS_INTERVAL_SECONDS)

    async def watch_run() -> None:
        if run.is_detached:  # this replaces the agent's handler, which would stop the run
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminated.set)
        await gather_results([watch_status(), wait_for_termination()])

    async def wait_for_termination() -> None:
        await terminated.wait()
        raise RunAbortedError("received SIGTERM")

    terminated, is_interrupted, is_left = asyncio.Event(), False, False
    with output_executor:
        try:
            if run.cluster is None:
                enter_fault_namespaces(run.spec)
            else:
                open_session(run, is_repeated)
            try:
                is_interrupted = not run_agent(run, config, watch_run)
            except KeyboardInterrupt:
                is_interrupted = True
        except (RunAbortedError, ConfigurationError) as error:
            if is_left := run.is_detached and isinstance(error, RunAbortedError):
                raise RunAbortedError(f"{error}. The run goes on with a standby") from None
            if was_stopped or isinstance(error, RunAbortedError):
                _write_results(run, result_files, str(error))
            raise
        finally:
            result_files.release_space()
            is_outdated = run.cluster and not is_left and close_session(run, is_interrupted)
        if is_outdated:
            download_results(run)
        return _write_results(run, result_files)


def _restore_status(directory: Path, spec: RunSpec) -> None:
    status = read_recorded_status(directory, spec)
    with contextlib.suppress(ConfigurationError):
        if read_json(directory / STATUS_FILE, Verdict) == status:
            return
    files.write_json(directory / STATUS_FILE, status)


def _write_results(run: MachineRun, result_files: ResultFiles, abort_reason: str = "") -> Verdict:
    """Write the reports, and the verdict of a run that stopped early."""
    results = result_files.directory
    remove_staged_shards(run.directory)
    result_files.release_space()
    if not result_files.has_final_verdict():
        if abort_reason:
            result_files.add_reason(abort_reason)
        reason = "`verify` stopped before its verdict" if run.is_verify else NOT_RUNNING_REASON
        status = mark_as_stopped(read_recorded_status(results, run.spec), reason)
        files.write_json(results / VERDICT_FILE, status)
    elif run.cluster is None:
        merge_write_ahead_log(run.directory / METADATA_FILE)
    write_reports(results)
    return files.read_verdict(results)
