"""`stamphunt run` and `stamphunt verify`."""

import asyncio
import contextlib
import shutil
import socket
from collections.abc import Callable
from pathlib import Path

from msgspec import structs

from stamphunt.archive.saved_shard import has_saved_history, remove_staged_shards
from stamphunt.coordinator.result_files import ResultFiles
from stamphunt.coordinator.status import create_verdict
from stamphunt.deployment.announcement import announce_run, read_current_run
from stamphunt.deployment.cluster_file import Cluster, load_cluster
from stamphunt.deployment.machine import MachineRun
from stamphunt.deployment.machine_agent import run_agent
from stamphunt.deployment.plan import assign_local_endpoints, plan_run
from stamphunt.deployment.status_query import mark_as_stopped
from stamphunt.faults.environment import enter_fault_namespaces
from stamphunt.faults.host_config import HostConfig, load_host_config
from stamphunt.faults.validation import check_faults
from stamphunt.model.errors import ConfigurationError, RunAbortedError
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.output_files import (
    CLUSTER_LINK,
    FINDINGS_FILE,
    METADATA_FILE,
    SAMPLES_FILE,
    SPEC_FILE,
    STATUS_FILE,
    VERDICT_FILE,
    VERIFY_DIRECTORY,
)
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Scenario
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Verdict
from stamphunt.report.files import write_reports
from stamphunt.runtime import run_directory as files
from stamphunt.targets.registry import load_adapter

_STATUS_INTERVAL_SECONDS = 0.25

StatusCallback = Callable[[Verdict], None]


def run_scenario(
    scenario: Scenario | None,
    output_directory: Path,
    *,
    resume: bool,
    cluster_file: Path | None,
    host_config: Path | None,
    on_status: StatusCallback,
    label: str,
    earlier_coverage: FaultCoverage,
) -> Verdict:
    directory = output_directory.absolute()
    config = load_host_config(host_config)
    if resume:
        spec = files.read_spec(directory)
        if is_run_complete(directory):
            return files.read_verdict(directory)
        cluster = _load_cluster_of_run(directory, cluster_file)
    else:
        assert scenario is not None
        cluster = load_cluster(cluster_file) if cluster_file else None
        spec = structs.replace(
            plan_run(scenario, cluster), label=label, earlier_coverage=earlier_coverage
        )
    check_faults(spec, 0, config, bool(load_adapter(spec.scenario.target.adapter).services))
    _check_cluster_is_free(cluster, spec)
    if not resume:
        files.create_run_directory(directory)
        if cluster_file:
            (directory / CLUSTER_LINK).symlink_to(cluster_file.absolute())
    with files.lock_run_directory(directory):
        if not files.has_final_verdict(directory):
            (directory / VERDICT_FILE).unlink(missing_ok=True)
        return _execute_run(_prepare_machine(spec, directory, cluster, False), config, on_status)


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
    if not files.has_final_verdict(directory):
        raise ConfigurationError(f"the run in {directory} has not finished; continue it first")
    cluster = _load_cluster_of_run(directory, cluster_file)
    if cluster is None and not (directory / METADATA_FILE).exists():
        raise ConfigurationError(f"{directory} lacks {METADATA_FILE}, which verify needs")
    _check_cluster_is_free(cluster, spec)
    with files.lock_run_directory(directory):
        shutil.rmtree(directory / VERIFY_DIRECTORY, ignore_errors=True)
        (directory / VERIFY_DIRECTORY).mkdir()
        files.write_json(directory / VERIFY_DIRECTORY / SPEC_FILE, spec)
        return _execute_run(_prepare_machine(spec, directory, cluster, True), config, on_status)


def is_run_complete(directory: Path) -> bool:
    """Return whether the run has written its verdict and saved its history."""
    if not files.has_final_verdict(directory):
        return False
    spec = files.read_spec(directory)
    if spec.scenario.checker.copy_history:
        return has_saved_history(directory, spec)
    return not files.read_verdict(directory).archive_error


def _load_cluster_of_run(directory: Path, cluster_file: Path | None) -> Cluster | None:
    link = directory / CLUSTER_LINK
    if link.is_symlink():
        return load_cluster(cluster_file or link.readlink())
    if cluster_file:
        raise ConfigurationError(f"the run in {directory} was not started with --cluster")
    return None


def _check_cluster_is_free(cluster: Cluster | None, spec: RunSpec) -> None:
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


def _prepare_machine(
    spec: RunSpec, directory: Path, cluster: Cluster | None, is_verify: bool
) -> MachineRun:
    if cluster is None:
        # New addresses keep a copied directory apart from its original.
        spec = assign_local_endpoints(spec)
        credentials = files.create_local_credentials(directory)
    else:
        credentials = cluster.load_credentials()
    files.write_json(directory / SPEC_FILE, spec)
    return MachineRun(
        spec=spec,
        index=0,
        directory=directory,
        credentials=credentials,
        cluster=cluster,
        is_verify=is_verify,
    )


def _execute_run(run: MachineRun, config: HostConfig, on_status: StatusCallback) -> Verdict:
    result_files = ResultFiles(run.directory, run.is_verify)
    results = result_files.directory
    status_path = results / STATUS_FILE
    if not status_path.exists():
        files.write_json(status_path, create_verdict(run.spec))
    for name in (FINDINGS_FILE, SAMPLES_FILE):
        (results / name).touch()

    async def watch_status() -> None:
        while True:
            on_status(read_json(status_path, Verdict))
            await asyncio.sleep(_STATUS_INTERVAL_SECONDS)

    try:
        if run.cluster is None:
            enter_fault_namespaces(run.spec)
        else:
            announce_run(run.cluster, run.spec, True, run.is_verify)
        with contextlib.suppress(KeyboardInterrupt):
            run_agent(run, config, watch_status)
    except RunAbortedError as error:
        _write_results(run, result_files, str(error))
        raise
    finally:
        result_files.release_space()
        if run.cluster is not None:
            with contextlib.suppress(ConfigurationError):
                announce_run(run.cluster, run.spec, False)
    return _write_results(run, result_files)


def _write_results(run: MachineRun, result_files: ResultFiles, abort_reason: str = "") -> Verdict:
    """Write the reports, and the verdict of a run that stopped early."""
    results = result_files.directory
    remove_staged_shards(run.directory)
    result_files.release_space()
    if not result_files.has_final_verdict():
        if abort_reason:
            result_files.add_reason(abort_reason)
        status = mark_as_stopped(read_json(results / STATUS_FILE, Verdict))
        files.write_json(results / VERDICT_FILE, status)
    write_reports(results)
    return files.read_verdict(results)
