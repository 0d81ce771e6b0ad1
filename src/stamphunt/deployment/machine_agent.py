"""The agent: runs one machine's part of a run, and leaves nothing behind."""

import asyncio
import contextlib
import os
import resource
import secrets
import signal
from collections.abc import Awaitable, Callable, Collection
from functools import cache, partial
from typing import Any

import uvloop

from stamphunt.agent import protocol
from stamphunt.agent.metadata_probe import MetadataProbe
from stamphunt.agent.processes import Process, get_machine_index, list_processes
from stamphunt.agent.spawner import Spawner
from stamphunt.agent.supervisor import Supervisor
from stamphunt.deployment.entry_points import configure_logging, run_process, start_listening
from stamphunt.deployment.machine import MachineRun
from stamphunt.deployment.warmup import load_all_kernels
from stamphunt.faults.executor import FaultExecutor
from stamphunt.faults.host_config import HostConfig
from stamphunt.model.output_files import (
    LOGS_DIRECTORY,
    get_log_path,
)
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import ROLES, Role
from stamphunt.model.run import METADATA_PROCESS
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import Disk
from stamphunt.targets.registry import load_adapter

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)

_PROCESSES_PER_SPAWNER = 400
_INJECTION_CHUNK_BYTES = 16 << 20


def run_agent(
    run: MachineRun,
    host_config: HostConfig,
    watch_run: Callable[[], Awaitable[None]],
    roles: Collection[Role] = ROLES,
) -> bool:
    """Run the machine's processes of `roles`, and return whether the coordinator finished.

    The agent also stops when `watch_run` returns, and on any of STOP_SIGNALS. The calling process
    must have a single thread, because it forks.
    """
    adapter = load_adapter(run.spec.scenario.target.adapter)
    load_all_kernels()
    adapter.load_kernels()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    (run.directory / LOGS_DIRECTORY).mkdir(exist_ok=True)
    configure_logging(
        get_log_path(run.directory, ProcessKind.AGENT), ProcessKind.AGENT.get_name(run.index)
    )

    processes = {} if run.cluster else {METADATA_PROCESS: Process("metadata", 0, "coordinator", 0)}
    for process in list_processes(run.spec):
        is_idle = run.is_verify and process.kind in ("client", "relay")
        is_local = get_machine_index(run.spec, process) == run.index
        if is_local and process.role in roles and not is_idle:
            processes[process.name] = process
    spawners: list[Spawner] = []
    try:
        for _ in range(min(1 + len(processes) // _PROCESSES_PER_SPAWNER, os.cpu_count() or 1)):
            spawners.append(Spawner(partial(run_process, run, processes), spawners))
        return uvloop.run(_serve_run(run, host_config, processes, spawners, watch_run))
    finally:
        for spawner in spawners:
            spawner.close()
        for spawner in spawners:
            os.waitpid(spawner.pid, 0)


async def _serve_run(
    run: MachineRun,
    host_config: HostConfig,
    processes: dict[str, Process],
    spawners: list[Spawner],
    watch_run: Callable[[], Awaitable[None]],
) -> bool:
    name = ProcessKind.AGENT.get_name(run.index)
    context = run.create_context(name, Disk(run.directory), name)
    supervisor = Supervisor(context, processes, spawners)
    has_services = bool(load_adapter(run.spec.scenario.target.adapter).services)
    executor = FaultExecutor(context, host_config, supervisor, has_services)
    probe = MetadataProbe(context.metadata)
    _register_handlers(context, supervisor, probe, processes)

    async def run_processes() -> None:
        # Undoing a fault that a crash left may start clients, which need the metadata store.
        await supervisor.start(processes.keys() & {METADATA_PROCESS})
        await executor.start()
        start_listening(context)
        has_servers = any(item.is_service and item.role == "server" for item in processes.values())
        monitoring = probe.run() if run.cluster and has_servers else asyncio.Event().wait()
        await asyncio.gather(supervisor.start(processes), monitoring)

    stop_requested = asyncio.Event()
    for number in STOP_SIGNALS:
        asyncio.get_running_loop().add_signal_handler(number, stop_requested.set)
    awaitables = run_processes(), watch_run(), stop_requested.wait()
    tasks: list[asyncio.Future[Any]] = [asyncio.ensure_future(item) for item in awaitables]
    try:
        done, _ = await asyncio.wait(
            [supervisor.finished, *tasks], return_when=asyncio.FIRST_COMPLETED
        )
        for task in done:
            task.result()
        return supervisor.finished.done()
    finally:
        for task in tasks:
            task.cancel()
        # A process that hangs in the kernel on a faulted store dies only once the fault is undone.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(supervisor.retire(list(processes)), 5)
        await executor.close()
        context.network.close()


def _register_handlers(
    context: NodeContext,
    supervisor: Supervisor,
    probe: MetadataProbe,
    processes: dict[str, Process],
) -> None:
    incarnation = secrets.token_hex(8)
    adapter = load_adapter(context.spec.scenario.target.adapter)
    read_injections = cache(lambda: adapter.read_injections(context.machine_directory))
    load_names = [name for name, item in processes.items() if item.kind in ("client", "relay")]

    def create_report(*_: object) -> protocol.AgentReport:
        crashes = supervisor.get_crashes()
        if outages := probe.get_outages():
            crashes[METADATA_PROCESS] = outages
        return protocol.AgentReport(incarnation, crashes, supervisor.configuration_error)

    register = context.network.register
    register(protocol.GET_REPORT, create_report)
    register(protocol.GET_CPU_USAGE, lambda *_: supervisor.get_cpu_usage())
    register(protocol.SELECT_DEAD_WRITERS, lambda ids, _: supervisor.select_dead_writers(ids))
    register(protocol.STOP_CLIENTS, lambda *_: supervisor.retire(load_names))
    register(
        protocol.READ_INJECTIONS,
        lambda offset, _: read_injections()[offset : offset + _INJECTION_CHUNK_BYTES],
    )
    context.metrics.add_counter(
        "process_crashes",
        "Unplanned exits of this machine's processes",
        lambda: sum(crash.count for crash in supervisor.get_crashes().values()),
    )
