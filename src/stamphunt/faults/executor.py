"""The agent's side: runs each fault from begin to undo on its own timer.

The coordinator may therefore be the victim, or be cut off. Each fault has a file, written before
the fault is applied, so that an order is never carried out twice and a crash can be undone.
"""

import asyncio
import contextlib
import logging
import math
import sys
import time
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from msgspec import DecodeError, Struct, json, structs

from stamphunt.faults.actions import partition
from stamphunt.faults.actions.node import LateExits, NodeFaults
from stamphunt.faults.checked_faults import CheckedFaults
from stamphunt.faults.host_config import HostConfig
from stamphunt.faults.links.emulated import EmulatedLinks
from stamphunt.faults.links.packets import PacketLinks
from stamphunt.faults.links.rules import is_emulated_metadata_fault, list_order_machines
from stamphunt.faults.protocol import (
    END_FAULTS,
    GET_FAULT_AGES,
    GET_SET_STATUS,
    HAS_UNFINISHED_FAULTS,
    POLL_SECONDS,
    REPORT_TRIGGER,
    RUN_FAULT,
    FaultAges,
    FaultError,
    FaultMechanism,
    FaultOrder,
    FaultState,
    FaultStatus,
    ProcessControl,
    ReplicaSetStatus,
)
from stamphunt.faults.requirements import describe_node, list_local_nodes
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import FAULTS_DIRECTORY
from stamphunt.model.sides import Node
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import replace_file
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.method import RemoteError
from stamphunt.transport.task_set import TaskSet

logger = logging.getLogger(__name__)

_MAINTENANCE_INTERVAL_SECONDS = 0.25
_UNDO_RETRY_DELAYS_SECONDS = (0.5, 1.0, 2.0, 4.0)
_MAX_UNDO_RETRY_SECONDS = 60.0  # no further attempt starts after this, as when a hook hangs
_MAX_ENDED_COUNT = 1024  # of the faults whose times a coordinator can ask for


class _Record(Struct):
    order: FaultOrder
    status: FaultStatus = FaultStatus()


@dataclass
class _Fault:
    record: _Record
    changed: asyncio.Event = field(default_factory=asyncio.Event)
    applied_at: float | None = None


def has_unfinished_faults(machine_directory: Path) -> bool:
    paths = (machine_directory / FAULTS_DIRECTORY).rglob("*.json")
    records = (json.decode(path.read_bytes(), type=_Record) for path in paths)
    return any(record.status.state != "ended" for record in records)


class FaultExecutor:
    def __init__(
        self,
        context: NodeContext,
        host_config: HostConfig,
        processes: ProcessControl,
        has_services: bool,
    ) -> None:
        self._spec = context.spec
        self._machine_index = context.index
        self._has_services = has_services
        self._directory = context.machine_directory / FAULTS_DIRECTORY
        if context.spec.continuation_index:  # its fault IDs repeat those of the earlier runs
            self._directory /= str(context.spec.continuation_index)
        self._table_prefix = partition.get_table_prefix(context.spec.endpoints[context.name])
        self._get_target = cache(lambda: load_adapter(self._spec.scenario.target.adapter)(context))
        self._nodes = {
            node: NodeFaults(
                context,
                *node,
                host_config,
                processes,
                has_services,
                self._get_target,
                self._report_progress,
                self._get_command_end_time,
            )
            for node in list_local_nodes(context.spec, context.index)
        }
        self._packet_links = PacketLinks(context, self._nodes, self._report_progress)
        self._links = EmulatedLinks(context) if has_services else self._packet_links
        scenario = context.spec.scenario
        self._has_faults = not context.is_verify and bool(
            scenario.faults or scenario.fault_generator
        )
        # `verify` needs no host configuration, but cannot bring the user's nodes back without it.
        self._lacks_hooks = context.is_verify and not has_services and host_config.path is None
        self._checked = CheckedFaults(context, host_config, has_services, self._list_faulted_nodes)
        self._faults: dict[str, _Fault] = {}  # until their file says that they have ended
        self._ended_times: dict[str, tuple[float, float]] = {}  # when it was applied, and undone
        self._tasks = TaskSet()
        self._start_task: asyncio.Task[None] | None = None
        self._is_closing = False
        self._command_end_time = 0.0
        self._ending = asyncio.Event()
        context.network.register(END_FAULTS, lambda *_: self._ending.set())
        context.network.register(RUN_FAULT, lambda request, _: self._handle_order(*request))
        context.network.register(
            REPORT_TRIGGER, lambda fault_id, _: self._report_progress(fault_id, triggered=True)
        )
        context.network.register(
            HAS_UNFINISHED_FAULTS,
            lambda *_: asyncio.to_thread(has_unfinished_faults, context.machine_directory),
        )
        context.network.register(GET_FAULT_AGES, lambda fault_id, _: self._get_ages(fault_id))
        context.network.register(GET_SET_STATUS, lambda servers, _: self._query_set_status(servers))
        context.metrics.add_gauge(
            "active_faults", "Faults in effect on this machine", lambda: len(self._tasks)
        )

    async def start(self) -> None:
        """Mount the nodes' file systems, and undo what a crashed agent left."""
        self._start_task = asyncio.create_task(self._recover_machine())
        try:
            await asyncio.shield(self._start_task)
        except (FaultError, OSError, DecodeError) as error:
            raise ConfigurationError(f"cannot prepare the nodes for faults: {error}") from error

    async def close(self) -> None:
        """Undo every fault, and unmount. The machine's processes should be dead."""
        self._is_closing = True
        self._ending.set()
        await asyncio.gather(*filter(None, [self._start_task]), return_exceptions=True)
        stuck = [fault for fault in self._faults.values() if fault.record.status.state == "stuck"]
        if stuck:
            print(f"trying once more to undo {len(stuck)} fault(s)", file=sys.stderr)
        for error in (
            *await asyncio.gather(
                *self._tasks, *map(self._undo_fault, stuck), return_exceptions=True
            ),
            *await asyncio.gather(
                *(node.stop_exit_watch() for node in self._nodes.values()), return_exceptions=True
            ),
            *await asyncio.gather(
                *(asyncio.to_thread(node.release_disk) for node in self._nodes.values()),
                return_exceptions=True,
            ),
        ):
            if error is not None:
                logger.error("cleanup failed: %s", error)
        self._packet_links.close()
        for record in (fault.record for fault in self._faults.values()):
            if record.status.state == "stuck":  # the user has to repair the node
                node = f"{record.order.settings.role} {record.order.index}"
                print(f"warning: {node} is still faulted: {record.status.error}", file=sys.stderr)

    def get_late_exits(self) -> dict[Node, LateExits]:
        exits = {node: faults.get_late_exits() for node, faults in self._nodes.items()}
        return {node: item for node, item in exits.items() if item}

    async def _recover_machine(self) -> None:
        for error in await asyncio.gather(
            *(asyncio.to_thread(node.prepare_disk) for node in self._nodes.values()),
            return_exceptions=True,  # so that no mount is still in progress during `close`
        ):
            if error is not None:
                raise error
        with contextlib.suppress(FaultError):  # without nftables or root there can be no table
            if not partition.is_local_run(self._spec):
                await asyncio.to_thread(partition.delete_tables, self._table_prefix)
        unfinished: dict[FaultMechanism, list[_Fault]] = {}
        for path in self._directory.glob("*.json"):
            record = json.decode(path.read_bytes(), type=_Record)
            if record.status.state != "ended" and not self._lacks_hooks:
                fault = self._faults[record.order.id] = _Fault(record)
                unfinished.setdefault(self._get_mechanism(record.order), []).append(fault)
        for node, faults in unfinished.items():
            records = [fault.record for fault in faults]
            is_wipe_unfinished = any(
                (record.order.settings.action, record.status.state) == ("wipe_disk", "applying")
                for record in records
            )
            orders = [record.order for record in records]
            if isinstance(node, NodeFaults):
                await asyncio.to_thread(node.adopt_faults, orders, is_wipe_unfinished)
        await asyncio.gather(
            *(self._undo_fault(fault) for faults in unfinished.values() for fault in faults)
        )
        for role in ("metadata", "server", "client") if self._has_faults else ():
            for (node_role, index), victim in self._nodes.items():
                is_retired = self._spec.is_retired(node_role, index)
                if node_role == role and not (self._has_services or is_retired):
                    try:
                        await asyncio.to_thread(victim.start_described_server)
                    except FaultError as error:
                        name = describe_node(self._spec, (role, index))
                        raise FaultError(f"{name}: {error}") from error

    def _list_faulted_nodes(self) -> set[Node]:
        orders = (fault.record.order for fault in self._faults.values())
        return {(order.settings.role, order.index) for order in orders if not order.settings.sides}

    def _get_command_end_time(self) -> float:
        actions = {fault.record.order.settings.action for fault in self._faults.values()}
        return math.inf if "command" in actions else self._command_end_time

    def _get_mechanism(self, order: FaultOrder) -> FaultMechanism:
        if order.settings.sides or is_emulated_metadata_fault(order.settings, self._has_services):
            return self._links
        node = self._nodes[order.settings.role, order.index]
        is_link_fault = order.settings.action == "partition" and node.has_packet_partitions
        return self._links if is_link_fault else node

    async def _handle_order(self, order: FaultOrder, known: FaultStatus | None) -> FaultStatus:
        if not (self._checked.covers_order(order) or self._get_record_path(order).exists()):
            await self._checked.load_updates()
        if order.id not in self._faults:
            if self._is_closing or not (self._start_task and self._start_task.done()):
                raise RemoteError("the agent is starting or stopping")
            if (path := self._get_record_path(order)).exists():
                return json.decode(path.read_bytes(), type=_Record).status
            self._check_order(order)
            self._faults[order.id] = _Fault(_Record(order))
            self._tasks.start_task(self._run_fault(self._faults[order.id]))
        fault = self._faults[order.id]
        if fault.record.status == known:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(POLL_SECONDS):  # `wait_for` would begin to wait too late
                    await fault.changed.wait()
        return fault.record.status

    def _get_ages(self, fault_id: str) -> FaultAges | None:
        times, now = self._ended_times.get(fault_id), time.monotonic()
        return FaultAges(now - times[0], now - times[1]) if times else None

    def _check_order(self, order: FaultOrder) -> None:
        """Accept only what `check_faults` has covered."""
        fault, role = order.settings, order.settings.role
        is_known = fault.sides or 0 <= order.index < self._spec.get_node_count(role)
        if not is_known or self._machine_index not in list_order_machines(
            self._spec, order, self._has_services
        ):
            raise RemoteError(f"{role} {order.index} is not on this machine")
        if not self._checked.covers_order(order):
            raise RemoteError(f"fault {order.id} is not in the scenario")

    async def _query_set_status(self, servers: list[int]) -> ReplicaSetStatus:
        target = self._get_target()
        return ReplicaSetStatus(await target.get_primary(servers), await target.is_healed(servers))

    async def _run_fault(self, fault: _Fault) -> None:
        order = fault.record.order
        try:
            await self._save_record(fault.record)
            has_effect = await self._get_mechanism(order).apply_fault(order)
        except Exception as error:
            await self._set_status(fault, "applying", error)
        else:
            fault.record.status = structs.replace(
                fault.record.status,
                confirmed=has_effect,
                skipped=not has_effect,
                needs_trigger=self._get_mechanism(order) is self._packet_links
                or order.settings.action in ("syscall_fault", "delay_link"),
            )
            if has_effect:
                await self._set_status(fault, "active")
                try:
                    await self._wait_for_end(order)
                except Exception as error:
                    await self._set_status(fault, "active", error)
        await self._undo_fault(fault)

    async def _wait_for_end(self, order: FaultOrder) -> None:
        loop = asyncio.get_running_loop()
        settings = order.settings
        deadline = loop.time() + (math.inf if settings.duration == "forever" else settings.duration)
        while (seconds_left := deadline - loop.time()) > 0:
            if await self._wait_for_end_request(min(seconds_left, _MAINTENANCE_INTERVAL_SECONDS)):
                return
            await self._get_mechanism(order).maintain_fault(order)

    def _report_progress(self, fault_id: str, **changes: object) -> None:
        """`changes` are fields of FaultStatus. They are saved with the next change of state."""
        if fault := self._faults.get(fault_id):
            previous = fault.record.status
            fault.record.status = structs.replace(previous, **changes)
            if fault.record.status != previous:
                fault.changed.set()
                fault.changed.clear()

    async def _undo_fault(self, fault: _Fault) -> None:
        """A fault that is already stuck gets one more attempt."""
        order, loop = fault.record.order, asyncio.get_running_loop()
        deadline = loop.time() + _MAX_UNDO_RETRY_SECONDS
        delays = () if fault.record.status.state == "stuck" else _UNDO_RETRY_DELAYS_SECONDS
        for delay in (*delays, None):
            try:
                await self._get_mechanism(order).undo_fault(order)
            except Exception as error:
                if delay is None or loop.time() > deadline:
                    await self._set_status(fault, "stuck", error)
                    return
                await asyncio.sleep(0 if self._is_closing else delay)
            else:
                await self._set_status(fault, "ended")
                return

    async def _wait_for_end_request(self, timeout_seconds: float) -> bool:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._ending.wait(), timeout_seconds)
        return self._ending.is_set()

    async def _set_status(
        self, fault: _Fault, state: FaultState, error: Exception | None = None
    ) -> None:
        order, status = fault.record.order, fault.record.status
        text = status.error
        if error is not None and str(error) not in text:
            text = "; ".join(filter(None, [text, str(error) or repr(error)]))
        logger.log(
            logging.INFO if error is None else logging.ERROR,
            "fault %s (%s on %s %d) is %s %s",
            *(order.id, order.settings.action, order.settings.role, order.index, state, text),
            exc_info=None if isinstance(error, FaultError | OSError) else error,
        )
        fault.record.status = structs.replace(status, state=state, error=text)
        fault.applied_at = fault.applied_at or time.monotonic()
        if state == "ended":
            self._ended_times[order.id] = fault.applied_at, time.monotonic()
            if len(self._ended_times) > _MAX_ENDED_COUNT:
                del self._ended_times[next(iter(self._ended_times))]
        fault.changed.set()
        fault.changed.clear()
        try:
            await self._save_record(fault.record)
        except OSError as save_error:  # the older record only makes a resume undo the fault again
            logger.warning("cannot save the status of fault %s: %s", order.id, save_error)
        else:
            if order.settings.action == "command":
                self._command_end_time = time.monotonic()
            if state == "ended":
                self._faults.pop(order.id, None)

    def _get_record_path(self, order: FaultOrder) -> Path:
        return self._directory / f"{order.id}.json"

    async def _save_record(self, record: _Record) -> None:
        self._directory.mkdir(parents=True, exist_ok=True)
        path = self._get_record_path(record.order)
        await asyncio.to_thread(replace_file, path, json.encode(record))
