"""`stamphunt node`: takes part in each run that is announced to the cluster."""

import asyncio
import logging
import multiprocessing
import os
import secrets
import select
import signal
import sys
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path

from msgspec import DecodeError

from stamphunt.agent import protocol
from stamphunt.agent.metadata_monitor import OutageCounter
from stamphunt.agent.spawner import set_parent_death_signal
from stamphunt.deployment.announcement import Announcement, Announcer, CleaningReport
from stamphunt.deployment.cleaning import (
    check_machine_may_be_cleaned,
    clean_machine,
    record_continuation,
)
from stamphunt.deployment.cluster_file import Cluster, load_cluster
from stamphunt.deployment.launch_link import STOP_IF_IDLE_SIGNAL, LaunchLink
from stamphunt.deployment.machine import MachineRun
from stamphunt.deployment.machine_agent import run_agent
from stamphunt.deployment.warmup import load_all_kernels
from stamphunt.faults.executor import has_unfinished_faults
from stamphunt.faults.host_config import HostConfig, load_host_config
from stamphunt.faults.validation import check_faults
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.exit_codes import list_stop_signals
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import ROLES
from stamphunt.model.run import RunSpec
from stamphunt.runtime.context import start_listening
from stamphunt.runtime.disk import Disk
from stamphunt.runtime.run_directory import lock_run_directory
from stamphunt.targets.registry import list_store_services

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 1.0
_RETRY_DELAY_SECONDS = 5.0
# The restart of a container does not change the boot ID, but it does restart this process.
_MACHINE_INCARNATION = secrets.token_hex(8)


def run_node(
    cluster_file: Path,
    machine_name: str,
    host_config: Path | None,
    stop_on_end_of_input: bool,
    is_launched: bool,
) -> None:
    cluster = load_cluster(cluster_file)
    names = [machine.name for machine in cluster.machines]
    if machine_name not in names:
        raise ConfigurationError(f"{cluster_file} has no machine {machine_name!r}; it has {names}")
    cluster.load_credentials()
    listed_path = cluster.machines[names.index(machine_name)].host_config
    config = load_host_config(host_config or (Path(listed_path) if listed_path else None))
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {machine_name}: %(message)s")
    if not is_launched:
        _serve_runs(cluster, machine_name, config, partial(_wait_for_input, stop_on_end_of_input))
        return
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    signal.signal(STOP_IF_IDLE_SIGNAL, signal.SIG_IGN)  # until it knows whether a run is running
    Path(cluster.data_directory).mkdir(parents=True, exist_ok=True)
    link = LaunchLink(Path(cluster.data_directory, f"{machine_name}.log"))
    if not link.follow_running_node():
        with link.redirect_output():
            _serve_runs(cluster, machine_name, config, partial(link.serve_launcher, os.getpid()))


def _wait_for_input(stop_on_end_of_input: bool, timeout_seconds: float) -> None:
    inputs = [sys.stdin] if stop_on_end_of_input else []
    if select.select(inputs, [], [], timeout_seconds)[0] and not os.read(0, 4096):
        signal.raise_signal(signal.SIGTERM)


def _serve_runs(
    cluster: Cluster, machine_name: str, config: HostConfig, wait_for_input: Callable[[float], None]
) -> None:
    load_all_kernels()
    stop_signals: list[int] = []
    for number in (*list_stop_signals(), STOP_IF_IDLE_SIGNAL):
        signal.signal(number, lambda received, _: stop_signals.append(received))
    logger.info("waiting for a run")
    announcer = Announcer(cluster)
    announced: Announcement | None = None
    agent: BaseProcess | None = None
    leftovers: list[MachineRun] = []
    is_started = False  # whether `agent` is the response to `announced`
    # It outlasts the agents, so it also covers the time between a stop and `--resume`.
    outages, has_scripted_files = OutageCounter(), False
    outages.record_answer()  # an outage counts from here
    try:
        while set(stop_signals) <= {STOP_IF_IDLE_SIGNAL}:
            try:
                latest = announcer.poll_announcement()
                if latest and latest != announced:
                    spec = announcer.read_spec(latest)
                    has_scripted_files = bool(spec.layout.script_shard_count)
                if latest and (latest.is_running or has_scripted_files):
                    announcer.read_announcement()  # only a read proves contact with a quorum
                    outages.record_answer()
                is_due = not is_started or latest != announced or _has_exited(agent)
                leftovers = _list_leftover_runs(cluster, machine_name, announcer) if is_due else []
            except ConfigurationError as error:
                logger.warning("%s", error)
                latest, is_due = announced, _has_exited(agent)
            if is_due:
                _stop_agent(agent)
                announced, is_started = latest, True
                agent = None
                run_id = latest.run_id if latest else None
                is_request = latest is not None and (latest.cleaning_id or latest.fault_check_id)
                others = [run for run in leftovers if run.spec.layout.run_id != run_id]
                if others and not is_request:  # their faults would hit the announced run
                    agent = _start_process(_undo_faults, others[0], config)
                elif latest:
                    agent = _start_agent(cluster, machine_name, config, latest, spec, outages)
            if STOP_IF_IDLE_SIGNAL in stop_signals:
                if not (latest and latest.is_running):
                    break
                stop_signals.remove(STOP_IF_IDLE_SIGNAL)
            wait_for_input(_POLL_INTERVAL_SECONDS)
    finally:
        _stop_agent(agent)


def _has_exited(agent: BaseProcess | None) -> bool:
    return agent is not None and not agent.is_alive()


def _list_leftover_runs(
    cluster: Cluster, machine_name: str, announcer: Announcer
) -> list[MachineRun]:
    """Return the runs that have a fault in effect here. Raises ConfigurationError without etcd."""
    runs = []
    for directory in sorted(Path(cluster.data_directory).glob(f"stamphunt-{'[0-9a-f]' * 16}")):
        run_id = int(directory.name.rpartition("-")[2], 16)
        spec = _has_recorded_faults(directory / machine_name) and announcer.find_spec(run_id)
        if spec and machine_name in spec.machine_names and not list_store_services(spec.scenario):
            runs.append(_create_machine_run(cluster, machine_name, spec))
    return runs


def _create_machine_run(
    cluster: Cluster, machine_name: str, spec: RunSpec, is_verify: bool = False
) -> MachineRun:
    return MachineRun(
        spec=spec,
        index=spec.machine_names.index(machine_name),
        directory=Path(cluster.data_directory, spec.layout.directory, machine_name),
        credentials=cluster.load_credentials(),
        cluster=cluster,
        is_verify=is_verify,
        incarnation=_MACHINE_INCARNATION,
    )


def _start_agent(
    cluster: Cluster,
    machine_name: str,
    config: HostConfig,
    announcement: Announcement,
    spec: RunSpec,
    outages: OutageCounter,
) -> BaseProcess | None:
    if machine_name not in spec.machine_names:
        return None
    run = _create_machine_run(cluster, machine_name, spec, announcement.is_verify)
    if announcement.cleaning_id or announcement.fault_check_id:
        _start_process(_clean_machine, run, cluster, not announcement.cleaning_id).join()
        return None
    state = "running" if announcement.is_running else "ended"
    logger.info(
        "run %016x is %s; data and logs are in %s", spec.layout.run_id, state, run.directory
    )
    if not announcement.is_running and run.index not in spec.machine_indexes["checker"]:
        return _start_process(_undo_faults, run, config) if _needs_undo(run) else None
    return _start_process(_run_machine, run, config, announcement.is_running, outages)


def _needs_undo(run: MachineRun) -> bool:
    """Return whether a fault of the user's store is still in effect, as after a reboot."""
    return not list_store_services(run.spec.scenario) and _has_recorded_faults(run.directory)


def _has_recorded_faults(machine_directory: Path) -> bool:
    try:
        return has_unfinished_faults(machine_directory)
    except (OSError, DecodeError) as error:
        logger.error("cannot read the fault records in %s: %s", machine_directory, error)
        return False


def _undo_faults(run: MachineRun, config: HostConfig) -> None:
    """Run an agent without processes, whose start undoes the faults of the ended `run`."""

    async def wait_until_undone() -> None:
        while await asyncio.to_thread(_needs_undo, run):
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    logger.info("undoing the faults that run %016x has left", run.spec.layout.run_id)
    try:
        # Without its hooks, a fault would count as undone.
        check_faults(run.spec, run.index, config, has_services=False)
        with lock_run_directory(run.directory):
            run_agent(run, config, wait_until_undone, roles=())
    except (ConfigurationError, OSError) as error:
        logger.error("%s", error)
        time.sleep(_RETRY_DELAY_SECONDS)


def _start_process(function: Callable[..., None], *arguments: object) -> BaseProcess:
    def run_child() -> None:
        set_parent_death_signal(signal.SIGTERM)
        if os.getppid() != parent_pid:  # it died before that signal was set
            return
        for number in list_stop_signals():
            signal.signal(number, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
        function(*arguments)

    parent_pid = os.getpid()
    process = multiprocessing.get_context("fork").Process(target=run_child)
    # Until the child has reset the inherited handlers, they would discard a stop signal.
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, list_stop_signals())
    try:
        process.start()
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
    return process


def _clean_machine(run: MachineRun, cluster: Cluster, is_fault_check: bool) -> None:
    name, error_text = run.spec.machine_names[run.index], ""
    with closing(Announcer(cluster)) as announcer:
        announcer.report_cleaning(run.spec.layout.run_id, name, CleaningReport(is_done=False))
        try:
            if is_fault_check:
                check_machine_may_be_cleaned(run)
            else:
                clean_machine(run)
        except (ConfigurationError, OSError) as error:
            error_text = str(error)
        announcer.report_cleaning(run.spec.layout.run_id, name, CleaningReport(True, error_text))


def _stop_agent(agent: BaseProcess | None) -> None:
    if agent is not None:
        agent.terminate()
        agent.join()


def _run_machine(
    run: MachineRun, config: HostConfig, is_running: bool, outages: OutageCounter
) -> None:
    has_services = bool(list_store_services(run.spec.scenario))
    try:
        run.directory.mkdir(parents=True, exist_ok=True)
        if is_running and (not run.is_verify or has_unfinished_faults(run.directory)):
            check_faults(run.spec, run.index, config, has_services)
        if is_running and not run.is_verify:
            record_continuation(run)
        with lock_run_directory(run.directory):
            run_agent(run, config, _wait_forever, ROLES if is_running else ["checker"], outages)
    except (ConfigurationError, OSError) as error:
        logger.error("%s", error)
        asyncio.run(_report_error(run, str(error)))


async def _wait_forever() -> None:
    await asyncio.Event().wait()


async def _report_error(run: MachineRun, error: str) -> None:
    """Answer the coordinator with `error` for a while, so that a new run stops with the cause.

    The node then tries again, because in a run that has begun the cause may be a passing fault.
    """
    context = run.create_context(ProcessKind.AGENT.get_name(run.index), Disk(run.directory), None)
    context.network.register(protocol.GET_REPORT, lambda *_: protocol.AgentReport("", {}, error))
    start_listening(context)
    await asyncio.sleep(_RETRY_DELAY_SECONDS)
