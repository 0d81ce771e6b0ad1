"""The agent: supervises the processes and the faults of one machine, and leaves nothing behind."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from functools import cache
from typing import Any

from stamphunt.agent import protocol
from stamphunt.agent.event_hooks import register_event_hooks
from stamphunt.agent.metadata_monitor import MetadataMonitor, OutageCounter, RollbackMonitor
from stamphunt.agent.processes import Process
from stamphunt.agent.reporter import AgentReporter
from stamphunt.agent.spawner import Spawner
from stamphunt.agent.stall_monitor import StallMonitor
from stamphunt.agent.supervisor import Supervisor
from stamphunt.faults.actions.node import LateExits
from stamphunt.faults.executor import FaultExecutor
from stamphunt.faults.host_config import HostConfig
from stamphunt.model.exit_codes import list_stop_signals
from stamphunt.model.process_names import format_name
from stamphunt.model.run import METADATA_PROCESS
from stamphunt.model.sides import Node
from stamphunt.runtime.context import NodeContext, start_listening
from stamphunt.runtime.election import admit_stored_term
from stamphunt.targets.registry import list_store_services, load_adapter

_INJECTION_CHUNK_BYTES = 16 << 20


async def serve_machine(
    context: NodeContext,
    host_config: HostConfig,
    processes: dict[str, Process],
    spawners: list[Spawner],
    watch_run: Callable[[], Awaitable[None]],
    is_cluster: bool,
    machine_incarnation: str,
    node_outages: OutageCounter | None,
) -> bool:
    """Return True when the coordinator finishes, or False after `watch_run` or a stop signal.

    `node_outages` is the counter of `stamphunt node`, which the coordinator's machine lacks.
    """
    supervisor = Supervisor(context, processes, spawners)
    has_services = bool(list_store_services(context.spec.scenario))
    executor = FaultExecutor(context, host_config, supervisor, has_services)
    metadata_monitor = MetadataMonitor(context.metadata)
    contact_monitor = MetadataMonitor(context.metadata)
    rollback_monitor = RollbackMonitor(context)
    stall_monitor = StallMonitor(context.spec.contract.heal_window)
    register_event_hooks(context, host_config)
    _register_handlers(
        context,
        supervisor,
        metadata_monitor,
        stall_monitor,
        processes,
        machine_incarnation,
        executor.get_late_exits,
        (node_outages or contact_monitor).get_contact_token if is_cluster else str,
        lambda: rollback_monitor.error,
    )

    async def run_processes() -> None:
        # Undoing a fault that a crash left may start clients, which need the metadata store.
        await supervisor.start(processes.keys() & {METADATA_PROCESS})
        await executor.start()
        if context.index:  # on machine 0, the coordinator's first change checks it, with a timeout
            await rollback_monitor.check_store()
            await admit_stored_term(context)
        start_listening(context)
        has_servers = any(item.is_service and item.role == "server" for item in processes.values())
        if context.index in context.spec.list_store_machines():
            stall_monitor.watch_scheduler()
        if has_servers:
            stall_monitor.watch_disk(context.machine_directory, syncs_metadata=not is_cluster)
            stall_monitor.watch_run_queue(supervisor.list_server_pids)
        monitoring = (
            metadata_monitor.run() if is_cluster and has_servers else asyncio.Event().wait()
        )
        probing = [contact_monitor.run()] if is_cluster and not node_outages else []
        probing += [rollback_monitor.run()] if is_cluster else []
        await asyncio.gather(supervisor.start(processes), monitoring, *probing)

    stop_requested = asyncio.Event()
    for number in list_stop_signals():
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
        stall_monitor.close()
        for task in tasks:
            task.cancel()
        # A process that hangs in the kernel on a faulted store dies only once the fault is undone.
        await supervisor.retire(list(processes))
        await executor.close()
        context.network.close()


def _register_handlers(
    context: NodeContext,
    supervisor: Supervisor,
    metadata_monitor: MetadataMonitor,
    stall_monitor: StallMonitor,
    processes: dict[str, Process],
    machine_incarnation: str,
    get_late_exits: Callable[[], dict[Node, LateExits]] = dict,
    get_contact_token: Callable[[], str] = str,
    get_metadata_error: Callable[[], str] = str,
) -> None:
    incarnation = secrets.token_hex(8)
    adapter = load_adapter(context.spec.scenario.target.adapter)
    load_injections = cache(lambda: adapter.read_injections(context.machine_directory))
    # The relays stay, to journal what the clients have left in their spools.
    client_names = [name for name, item in processes.items() if item.kind == "client"]

    def create_report(*_: object) -> protocol.AgentReport:
        crashes = supervisor.get_crashes()
        if outages := metadata_monitor.get_outages():
            crashes[METADATA_PROCESS] = outages
        for node, exits in get_late_exits().items():
            crashes[f"the store's {format_name(*node)}"] = protocol.Crash(*exits, node)
        return protocol.AgentReport(
            incarnation,
            crashes,
            supervisor.configuration_error,
            supervisor.list_unkillable_processes(),
            stall_monitor.list_stalls(),
            machine_incarnation,
            get_contact_token(),
            get_metadata_error(),
        )

    def confirm_stalls(confirmed_incarnation: str, stall_number: int) -> None:
        if confirmed_incarnation == incarnation:
            stall_monitor.confirm_stalls(stall_number)

    async def read_injections(offset: int) -> bytes:
        """A large log takes so long to load that the machine would count as unreachable."""
        data = await asyncio.to_thread(load_injections)
        return data[offset : offset + _INJECTION_CHUNK_BYTES]

    AgentReporter(context, create_report, confirm_stalls)
    register = context.network.register
    register(protocol.GET_CPU_USAGE, lambda *_: supervisor.get_cpu_usage())
    register(protocol.SELECT_DEAD_WRITERS, lambda ids, _: supervisor.select_dead_writers(ids))
    register(protocol.STOP_CLIENTS, lambda *_: supervisor.retire(client_names))
    register(protocol.READ_INJECTIONS, lambda offset, _: read_injections(offset))
    context.metrics.add_counter(
        "process_crashes",
        "Unplanned exits of this machine's processes",
        lambda: sum(crash.count for crash in supervisor.get_crashes().values()),
    )
