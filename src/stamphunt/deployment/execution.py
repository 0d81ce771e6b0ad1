"""Runs the processes of a run or a verification, from the machine of its output directory."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stamphunt.archive.saved_shard import remove_staged_shards
from stamphunt.coordinator.publisher import shorten_lists
from stamphunt.coordinator.recorded_findings import read_recorded_status
from stamphunt.coordinator.result_files import ResultFiles
from stamphunt.deployment.announcement import Announcer, announce_run, read_current_run
from stamphunt.deployment.cluster_file import Cluster, load_cluster
from stamphunt.deployment.machine import MachineRun, open_etcd
from stamphunt.deployment.machine_agent import run_agent
from stamphunt.deployment.plan import assign_local_endpoints, update_cluster_endpoints
from stamphunt.deployment.status_query import read_status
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
from stamphunt.model.run import RunSpec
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


def check_cluster_is_free(cluster: Cluster | None, spec: RunSpec) -> None:
    if cluster is None:
        return
    cluster.load_credentials()
    current, is_running = read_current_run(cluster) or (spec, False)
    if is_running and current.layout.run_id != spec.layout.run_id:
        endpoint = current.endpoints["agent-0"]
        with (
            contextlib.suppress(OSError),
            socket.create_connection((endpoint.host, endpoint.port), 3),
        ):
            raise ConfigurationError(
                f"cluster {cluster.name!r} is busy with run {current.layout.run_id:016x}"
            )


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

    async def run_background_tasks() -> None:
        compactions = [open_etcd(run.cluster).run_compactions()] if run.cluster else []
        await gather_results([watch_status(), *compactions])

    with output_executor:
        try:
            if run.cluster is None:
                enter_fault_namespaces(run.spec)
            else:
                if run.is_verify:
                    _share_status(run)
                announce_run(run.cluster, run.spec, True, run.is_verify)
            with contextlib.suppress(KeyboardInterrupt):
                run_agent(run, config, run_background_tasks)
        except (RunAbortedError, ConfigurationError) as error:
            if was_stopped or isinstance(error, RunAbortedError):
                _write_results(run, result_files, str(error))
            raise
        finally:
            result_files.release_space()
            if run.cluster is not None:
                with contextlib.suppress(ConfigurationError):
                    announce_run(run.cluster, run.spec, False)
                    _share_status(run)
        return _write_results(run, result_files)


def _share_status(run: MachineRun) -> None:
    """Make `status` of the cluster file agree with that of the output directory."""
    assert run.cluster is not None
    with contextlib.closing(Announcer(run.cluster)) as announcer:
        announcer.share_status(run.spec.layout.run_id, shorten_lists(read_status(run.directory)))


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
