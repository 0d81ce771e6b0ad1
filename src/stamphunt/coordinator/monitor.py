"""The coordinator's view of the machines: enters crashes and outages in the fault timeline.

It fetches a report when the agent announces a change or misses a heartbeat, and for a confirmation.

While it hears no other machine and cannot reach etcd, it is *isolated*, and a machine's silence
proves nothing. Such a machine had an outage only if it later reports a gap in its own contact with
etcd. The same holds after a pause or a restart of the coordinator.
"""

import asyncio
import contextlib
import math
import secrets
from collections import OrderedDict
from collections.abc import Collection
from typing import BinaryIO, NoReturn

from msgspec import Struct

from stamphunt.agent import protocol
from stamphunt.agent.processes import Process, get_machine_index, list_processes
from stamphunt.agent.protocol import AgentReport, CpuUsage, Crash, Heartbeat
from stamphunt.clock.samples import MAX_DRIFT
from stamphunt.coordinator.contact_gaps import ContactGaps
from stamphunt.coordinator.machine_reports import MachineReports, StallBounds
from stamphunt.faults.timeline import Timeline
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.metadata.version_file import MetadataDamagedError
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_event import CHECKER_PROCESS_DETAIL, RESTART_ACTION
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import Role
from stamphunt.model.run import METADATA_PROCESS, select_metadata_machines
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.runtime.terms import get_candidate_machine
from stamphunt.targets.server_registry import ServerRegistry
from stamphunt.transport.method import Method, Request, Response, RpcError, StaleTermError

# One of each node can be open.
OUTAGE_ACTIONS = "crash", "unreachable", "metadata_outage", RESTART_ACTION

_INJECTION_TIMEOUT_SECONDS = 30.0
_STARTUP_POLL_SECONDS = 0.05
_MAX_STARTUP_CRASHES = 5
_CHECK_INTERVAL_SECONDS = 0.125
_MAX_SILENCE_SECONDS = protocol.HEARTBEAT_INTERVAL_SECONDS + _CHECK_INTERVAL_SECONDS
_REPORT_TIMEOUT_SECONDS = (
    protocol.MAX_UNNOTICED_OUTAGE_SECONDS - _MAX_SILENCE_SECONDS - _CHECK_INTERVAL_SECONDS
)
_MAX_REPLY_SECONDS = 0.125
_RETRY_DELAY_SECONDS = 0.5
_MAX_HEARTBEAT_DELAY_SECONDS = 0.4  # beyond it, a new report restores the relation of the clocks
_MAX_CONTACT_GAP_SECONDS = _MAX_SILENCE_SECONDS + _MAX_REPLY_SECONDS
_RECONNECT_SECONDS = 6.0  # after an isolation: TCP's retransmissions have backed off
_TERM_CHECK_KEY = "coordinator/term_check"
_STATES_PREFIX = "timeline/machines/"

_Node = tuple[Role, int]


class _MachineState(Struct):
    """The part of a machine's last report that has been entered in the timeline."""

    incarnation: str | None = None  # of its agent; None before the first report
    machine_incarnation: str = ""
    crash_counts: dict[str, int] = {}  # by process name
    contact_token: str = ""


class _MachinePoll(Struct):
    """What one request for a report has changed, and is still to be saved."""

    event_ids: list[str]
    state: _MachineState
    fetches: list[asyncio.Event]  # set once it is saved
    has_report: bool
    outage_ids: list[str]  # the events of its servers, if the whole machine is or was down


class MachineMonitor:
    def __init__(self, context: NodeContext, timeline: Timeline) -> None:
        self._context = context
        self._timeline = timeline
        self._machine_indexes = range(len(context.spec.machine_names))
        self._own_machine = get_candidate_machine(context.spec, context.index)
        # A standby does without the machine of the output directory.
        self._watched_machines = self._machine_indexes[bool(self._own_machine) :]
        self._processes: dict[str, Process] = {}
        self._nodes: list[set[_Node]] = [set() for _ in self._machine_indexes]
        for process in list_processes(context.spec):
            self._processes[process.name] = process
            machine_index = get_machine_index(context.spec, process)
            self._nodes[machine_index].add((process.role, process.node_index))
        for index, machine_index in enumerate(context.spec.machine_indexes.get("metadata", ())):
            if machine_index:  # 0 also stands for a node that no machine lists
                self._nodes[machine_index].add(("metadata", index))
        self._registry = ServerRegistry(context)
        self._own_servers = {
            (process.role, process.node_index)
            for process in self._processes.values()
            if process.is_service and process.role == "server"
        }
        self._contact_gaps = ContactGaps(context, timeline)
        self.reports = MachineReports(context.spec)
        self._is_cluster = len(self._machine_indexes) > 1
        self._reports: dict[int, AgentReport] = {}
        self._answering_machines: set[int] = set()  # at their last poll
        self._saved_machines: set[int] = set()  # whose first report is durable
        self._get_time = asyncio.get_running_loop().time
        # These three are by machine.
        self._is_fetch_due = [asyncio.Event() for _ in self._machine_indexes]
        self._next_fetches = [asyncio.Event() for _ in self._machine_indexes]  # set at their end
        self._heartbeat_times: OrderedDict[int, float] = OrderedDict()  # the oldest first
        self._last_check_time = self._get_time()
        self._check_count = 0
        # These two are by machine, and on the clock of `_get_observed_time`.
        self._contact_times: dict[int, float] = {}
        self._short_outage_seconds = [0.0 for _ in self._machine_indexes]  # in total
        # These two are on the same clock: the last contact with another machine or with etcd, and
        # the last time that it was too long ago.
        self._last_contact_time = 0.0
        self._isolated_time = -math.inf
        self._saved_seconds = timeline.get_saved_time()
        self._open_events: dict[_Node, str] = {
            (event.role, event.index): event.id
            for event in timeline.get_open_events()
            if event.action in OUTAGE_ACTIONS
            if event.role != "machine"
            if any((event.role, event.index) in nodes for nodes in self._nodes)
        }
        self.errors: dict[int, str] = dict.fromkeys(self._watched_machines, "not contacted yet")
        self.is_starting = True  # machines that have not come up yet are no faults
        self._skips_lost_machines = False
        self._silent_machine: int | None = None
        context.network.register(protocol.HEARTBEAT, lambda item, _: self._handle_heartbeat(item))

    async def run(self) -> None:
        followers = map(self._follow_machine, self._watched_machines)
        await asyncio.gather(self._detect_silence(), *followers)

    async def refresh(self, servers: Collection[int] | None = None) -> None:
        """See `FaultView.refresh`. A machine that is unreachable already has its open events."""
        machines = self._context.spec.machine_indexes["server"]
        if servers is not None and all(server < len(machines) for server in servers):
            machines = [machines[server] for server in servers]
        fetches = []
        for index in {*machines, *select_metadata_machines(self._context.spec.machine_indexes)}:
            if index not in self.errors or not self._nodes[index] <= self._open_events.keys():
                self._is_fetch_due[index].set()
                fetches.append(self._next_fetches[index])
        for fetch in fetches:
            await fetch.wait()

    def skip_lost_machines(self, silent_machine: int | None) -> None:
        """No machine is starting, so do not wait for one that is already `unreachable`.

        `silent_machine` had the previous coordinator, and is `unreachable` after one failed poll.
        """
        self._skips_lost_machines, self._silent_machine = True, silent_machine

    async def wait_for_machines(self) -> None:
        """Return once all have answered. Afterwards, even if cancelled, an outage is a fault."""
        try:
            while any(map(self._is_awaited, self.errors)):
                self._check_configuration()
                await asyncio.sleep(_STARTUP_POLL_SECONDS)
            self._check_configuration()
        finally:
            self.is_starting = False

    async def watch_startup(self) -> NoReturn:
        """Raise ConfigurationError if a process cannot start. Before the load that is no fault."""
        names = self._context.spec.machine_names
        while True:
            self._check_configuration()
            for index, report in self._reports.items():
                for name, crash in report.crashes.items():
                    if crash.count >= _MAX_STARTUP_CRASHES and not name.startswith(
                        ProcessKind.COORDINATOR
                    ):
                        raise ConfigurationError(
                            f"{name} on machine {names[index]} crashed {crash.count} times "
                            f"before the load: {crash.error}"
                        )
            await asyncio.sleep(_STARTUP_POLL_SECONDS)

    def list_unkillable_processes(self) -> list[str]:
        return [name for report in self._reports.values() for name in report.unkillable_processes]

    def describe_unreachable(self) -> list[str]:
        names = self._context.spec.machine_names
        return [
            f"machine {names[index]} is unreachable: {text}" for index, text in self.errors.items()
        ]

    def get_warnings(self) -> list[str]:
        names = self._context.spec.machine_names
        crashes = [
            f"{name} on {names[index]} failed {crash.count} time(s): {crash.error}"
            for index, report in self._reports.items()
            for name, crash in report.crashes.items()
        ]
        return crashes if self.is_starting else self.describe_unreachable() + crashes

    async def get_cpu_usage(self) -> CpuUsage:
        usages = await self._call_agents(protocol.GET_CPU_USAGE, None)
        return CpuUsage(
            sum(usage.checker_seconds for usage in usages),
            sum(usage.target_seconds for usage in usages),
        )

    async def stop_clients(self) -> None:
        await self._call_agents(protocol.STOP_CLIENTS, None)

    async def copy_injections(self, stream: BinaryIO) -> None:
        """Write the injection logs of the reachable machines. They can exceed the memory."""
        for index in [index for index in self._watched_machines if index not in self.errors]:
            offset = 0
            with contextlib.suppress(RpcError):
                while chunk := await self._context.network.call(
                    ProcessKind.AGENT.get_name(index),
                    protocol.READ_INJECTIONS,
                    offset,
                    _INJECTION_TIMEOUT_SECONDS,
                ):
                    offset += stream.write(chunk)

    def _is_awaited(self, index: int) -> bool:
        is_lost = self._skips_lost_machines and self._is_unreachable(index)
        return index == self._own_machine or not is_lost

    def _is_unreachable(self, index: int) -> bool:
        open_ids = (self._open_events.get(node, "") for node in self._nodes[index])
        events = list(map(self._timeline.get_event, open_ids))
        return bool(events) and all(event and event.action == "unreachable" for event in events)

    def _check_configuration(self) -> None:
        for index, report in self._reports.items():
            if report.configuration_error:
                name = self._context.spec.machine_names[index]
                raise ConfigurationError(f"machine {name}: {report.configuration_error}")

    async def _call_agents(
        self, method: Method[Request, Response], request: Request
    ) -> list[Response]:
        """Return the replies of the agents that answer."""

        async def call_agent(index: int) -> list[Response]:
            with contextlib.suppress(RpcError):
                network = self._context.network
                return [
                    await network.call(ProcessKind.AGENT.get_name(index), method, request, timeout)
                ]
            return []

        timeout = 3 * protocol.AGENT_TIMEOUT_SECONDS
        reachable = [index for index in self._watched_machines if index not in self.errors]
        return [
            item for items in await asyncio.gather(*map(call_agent, reachable)) for item in items
        ]

    def _handle_heartbeat(self, heartbeat: Heartbeat) -> None:
        index, is_current = heartbeat.machine_index, heartbeat.is_report_current
        self._record_contact(index, is_current)
        if is_current:
            self.reports.apply_heartbeat(index, heartbeat.request_seconds, heartbeat.age_seconds)
            delay = self._timeline.get_time() - heartbeat.request_seconds - heartbeat.age_seconds
            if delay + heartbeat.age_seconds * MAX_DRIFT > _MAX_HEARTBEAT_DELAY_SECONDS:
                self._is_fetch_due[index].set()

    def _record_contact(self, index: int, is_report_current: bool) -> None:
        self._contact_times[index] = self._get_observed_time()
        if index != self._own_machine:
            self._last_contact_time = self._contact_times[index]
        self._heartbeat_times[index] = self._get_time()
        self._heartbeat_times.move_to_end(index)
        if not is_report_current:
            self._is_fetch_due[index].set()
        elif index in self._reports and self._reports[index].contact_token:
            self._contact_gaps.record_contact(index)

    async def _detect_silence(self) -> NoReturn:
        times = self._heartbeat_times
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            self._last_check_time, self._check_count = self._get_time(), self._check_count + 1
            while times and next(iter(times.values())) < self._get_time() - _MAX_SILENCE_SECONDS:
                self._is_fetch_due[times.popitem(last=False)[0]].set()
            now = self._get_observed_time()
            if self._saved_seconds != self._timeline.get_saved_time():  # etcd has answered
                self._saved_seconds, self._last_contact_time = self._timeline.get_saved_time(), now
            if self._is_cluster and now - self._last_contact_time > _MAX_CONTACT_GAP_SECONDS:
                self._isolated_time = now

    def _was_isolated(self, seconds: float = _CHECK_INTERVAL_SECONDS) -> bool:
        return self._get_observed_time() - self._isolated_time <= seconds

    def _get_observed_time(self) -> float:
        """Return seconds that leave out the delays of this process, which are no outages."""
        elapsed = min(self._get_time() - self._last_check_time, _CHECK_INTERVAL_SECONDS)
        return self._check_count * _CHECK_INTERVAL_SECONDS + elapsed

    def _measure_outage(self, index: int, contact_time: float, request_time: float) -> float:
        """Return the seconds without contact, if a heartbeat and the next reply were both late."""
        now, spec = self._get_observed_time(), self._context.spec
        is_late = now - max(request_time, contact_time + _MAX_SILENCE_SECONDS) > _MAX_REPLY_SECONDS
        has_margin = len(spec.machine_names) > 1 and index in spec.list_store_machines()
        is_counted = is_late and has_margin and index in self._answering_machines
        return now - contact_time if is_counted and not self.is_starting else 0.0

    async def _follow_machine(self, index: int) -> None:
        """Polls never wait for the metadata store, so that its outage delays no event."""
        stored = StoredValue(self._context.metadata, f"{_STATES_PREFIX}{index}", _MachineState)
        # A verification starts new agents, and is not part of the run's timeline.
        is_durable = not self._context.is_verify
        state = await stored.load_value() if is_durable else _MachineState()
        polls: asyncio.Queue[_MachinePoll] = asyncio.Queue()

        async def save_polls(saved: _MachineState) -> NoReturn:
            while True:
                poll = await polls.get()
                for event_id in poll.event_ids + await self._add_joined_servers(poll.outage_ids):
                    await self._timeline.save_event(event_id)
                if is_durable and poll.state != saved:
                    await stored.save_value(saved := poll.state)
                # No step begins before the first report is durable.
                if poll.has_report and index in self._answering_machines:
                    self._saved_machines.add(index)
                    self.errors.pop(index, None)
                for fetch in poll.fetches:
                    fetch.set()

        await gather_results([self._poll_machine(index, state, polls), save_polls(state)])

    async def _poll_machine(
        self, index: int, state: _MachineState, polls: asyncio.Queue[_MachinePoll]
    ) -> NoReturn:
        name, is_due = ProcessKind.AGENT.get_name(index), self._is_fetch_due[index]
        fetches: list[asyncio.Event] = []
        silent_seconds = math.inf  # since when its silence is undecided
        is_repeated = False
        while True:
            is_due.clear()
            fetches.append(self._next_fetches[index])
            self._next_fetches[index] = asyncio.Event()
            request_time = self._get_observed_time()
            contact_time = self._contact_times.get(index, request_time)
            request = self.reports.create_request(index, self._timeline.get_time())
            report: AgentReport | RpcError
            try:
                report = await self._context.network.call(
                    name, protocol.GET_REPORT, request, _REPORT_TIMEOUT_SECONDS
                )
            except StaleTermError as error:
                await self._reject_stale_term(error)
            except RpcError as error:
                report = error
            now = self._timeline.get_time()
            own_delay = now - request.sent_seconds - (self._get_observed_time() - request_time)
            # A pause of this process makes a timeout meaningless, and the ages in a reply too.
            if is_repeated := own_delay > _MAX_SILENCE_SECONDS and not is_repeated:
                continue
            if isinstance(report, RpcError):
                self._answering_machines.discard(index)
                if self.is_starting or index not in self.errors:
                    self.errors[index] = str(report)
                is_starting = self.is_starting and index != self._silent_machine
                nodes = set() if is_starting else self._nodes[index]
                silent_seconds = min(silent_seconds, now) if nodes else math.inf
                is_undecided = index != self._own_machine and self._was_isolated(_RECONNECT_SECONDS)
                if not is_undecided or nodes <= self._open_events.keys():
                    event_ids = self._check_contact(index, state, "") if nodes else []
                    event_ids += self._begin_events(index, "unreachable", nodes, silent_seconds)
                    if not is_undecided:
                        self._extend_outages(nodes, request.sent_seconds)
                    outage_ids = self._list_server_events(nodes)
                    polls.put_nowait(_MachinePoll(event_ids, state, fetches, False, outage_ids))
                    fetches, silent_seconds = [], math.inf
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
                continue
            if report.metadata_error:
                machine_name = self._context.spec.machine_names[index]
                raise ConfigurationError(f"machine {machine_name}: {report.metadata_error}")
            outage_seconds = self._measure_outage(index, contact_time, request_time)
            event_ids = self._check_contact(index, state, report.contact_token)
            self._record_contact(index, is_report_current=True)
            self._answering_machines.add(index)
            if index in self._saved_machines:
                self.errors.pop(index, None)
            restarted = self._select_restarted_nodes(index, state, report)
            cut_off = self._nodes[index] if self._had_hidden_outage(index, state, report) else set()
            event_ids += self._begin_events(index, "unreachable", cut_off, silent_seconds)
            outage_ids = self._list_server_events(cut_off)
            self._record_stalls(index, state, report, outage_seconds)
            lasting = cut_off if index == self._own_machine and not report.contact_token else set()
            event_ids += self._apply_report(index, state, report, restarted, lasting)
            self._extend_outages(
                lasting | self._list_down_nodes(index, report), request.sent_seconds
            )
            self.reports.apply_report(index, request, report, now)
            event_ids += self._contact_gaps.apply_poll(index, has_gap=False)  # for new events
            counts = {name: crash.count for name, crash in report.crashes.items()}
            state = _MachineState(
                report.incarnation, report.machine_incarnation, counts, report.contact_token
            )
            outage_ids += self._list_server_events(restarted)
            polls.put_nowait(_MachinePoll(event_ids, state, fetches, True, outage_ids))
            fetches, silent_seconds = [], math.inf
            # The event of a crash that is already over ends with the next, unchanged report.
            has_open_events = self._open_events.keys() & self._nodes[index]
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RETRY_DELAY_SECONDS if has_open_events else None):
                    await is_due.wait()

    async def _reject_stale_term(self, error: StaleTermError) -> NoReturn:
        """Unless etcd has lost the later term, it refuses the write, and the process soon exits."""
        await retry_until_available(lambda: self._context.metadata.put(_TERM_CHECK_KEY, b""))
        raise MetadataDamagedError("the metadata store", f"it has lost changes: {error}")

    def _had_hidden_outage(self, index: int, previous: _MachineState, report: AgentReport) -> bool:
        """Return whether the machine lost contact with etcd while this process could not watch."""
        if not self._is_cluster or previous.incarnation != report.incarnation:
            return False
        unwatched_seconds = self._timeline.get_time() - self.reports.get_reported_time(index)
        is_unwatched = unwatched_seconds > _MAX_SILENCE_SECONDS + _REPORT_TIMEOUT_SECONDS
        has_gap = not report.contact_token or report.contact_token != previous.contact_token
        return has_gap and (
            is_unwatched or (index == self._own_machine and self._was_isolated(_RECONNECT_SECONDS))
        )

    def _list_server_events(self, nodes: set[_Node]) -> list[str]:
        return [self._open_events[node] for node in sorted(nodes) if node[0] == "server"]

    async def _add_joined_servers(self, outage_ids: list[str]) -> list[str]:
        """Extend each event to the servers that use its scanner. Return the changed IDs."""
        if outage_ids:
            await retry_until_available(self._registry.load)
        event_ids = []
        for event in filter(None, map(self._timeline.get_event, outage_ids)):
            if (servers := self._registry.list_joined_servers(event.index)) != event.joined_servers:
                self._timeline.change_event(event.id, joined_servers=servers)
                event_ids.append(event.id)
        return event_ids

    def _check_contact(self, index: int, previous: _MachineState, token: str) -> list[str]:
        """Return the IDs of the changed events. An `unreachable` machine has no hidden outage."""
        is_recorded = self._is_unreachable(index) or not self._nodes[index]
        has_contact = previous.incarnation is None or token == previous.contact_token != ""
        return self._contact_gaps.apply_poll(index, not (has_contact or is_recorded))

    def _record_stalls(
        self, index: int, previous: _MachineState, report: AgentReport, outage_seconds: float
    ) -> None:
        stalls = {
            f"{report.incarnation}-{stall.number}": (stall.age_seconds, stall.seconds)
            for stall in report.stalls
        }
        stall_id, now = f"outage-{secrets.token_hex(6)}", self._timeline.get_time()
        begin_seconds = now
        self._short_outage_seconds[index] += outage_seconds
        # The contract's windows already have a margin of MAX_UNNOTICED_OUTAGE_SECONDS.
        exceeds_margin = self._short_outage_seconds[index] > protocol.MAX_UNNOTICED_OUTAGE_SECONDS
        if outage_seconds and exceeds_margin:
            stalls[stall_id], begin_seconds = (outage_seconds, outage_seconds), now - outage_seconds
        self._timeline.record_stalls(index, stalls)
        # While a run is stopped, no agent measures stalls. Only the run clock stands still then.
        if index not in self._reports and previous.incarnation not in (None, report.incarnation):
            begin_seconds = -math.inf
        if begin_seconds < now:
            begin = begin_seconds, begin_seconds
            self.reports.add_stall(StallBounds(stall_id, index, begin, (now, now)))

    def _apply_report(
        self,
        index: int,
        previous: _MachineState,
        report: AgentReport,
        restarted: set[_Node],
        cut_off: set[_Node],
    ) -> list[str]:
        """Return the IDs of the changed events."""
        affected = restarted | cut_off
        self._reports[index] = report
        event_ids = self._begin_events(index, "crash", restarted)
        if report.incarnation and previous.machine_incarnation == report.machine_incarnation != "":
            for event in filter(None, map(self._timeline.get_event, event_ids)):
                if event.role == "server" and ("server", event.index) not in self._own_servers:
                    self._timeline.change_event(event.id, confirmed=False)  # only its agent ended
        earlier_counts = previous.crash_counts if previous.incarnation == report.incarnation else {}
        for name, crash in report.crashes.items():
            if crash.is_down or earlier_counts.get(name) != crash.count:
                nodes = self._get_dependent_nodes(index, name, crash)
                affected |= nodes
                action = "metadata_outage" if name == METADATA_PROCESS else "crash"
                process = self._processes.get(name)
                is_checker = process and process.role == "client" and not process.is_service
                detail = CHECKER_PROCESS_DETAIL if is_checker else ""
                event_ids += self._begin_events(index, action, nodes, detail=detail)
        for node in (self._nodes[index] & self._open_events.keys()) - affected:
            event_ids.append(event_id := self._open_events.pop(node))
            self._timeline.close_event(event_id)
        return event_ids

    def _select_restarted_nodes(
        self, index: int, previous: _MachineState, report: AgentReport
    ) -> set[_Node]:
        if report.incarnation and previous.incarnation in (None, report.incarnation):
            return set()
        is_resumed = index not in self._reports and (
            previous.machine_incarnation == report.machine_incarnation != ""
        )
        # Stopping a run ends its agents, and with them only the servers that stamphunt runs.
        stopped: set[_Node] = set(self._own_servers)
        if self._context.spec.layout.script_shard_count and len(self._machine_indexes) > 1:
            stopped.add(("coordinator", 0))  # scripts outlive it by their lease
        return self._nodes[index] & stopped if is_resumed else set(self._nodes[index])

    def _list_down_nodes(self, index: int, report: AgentReport) -> set[_Node]:
        return {
            node
            for name, crash in report.crashes.items()
            if crash.is_down
            for node in self._get_dependent_nodes(index, name, crash)
        }

    def _extend_outages(self, nodes: set[_Node], seconds: float) -> None:
        """Record that the open outages of `nodes` have not ended before `seconds`."""
        for node in nodes:
            self._timeline.times[self._open_events[node]].earliest_end = seconds

    def _get_dependent_nodes(
        self, machine_index: int, process_name: str, crash: Crash
    ) -> set[_Node]:
        if crash.node:
            return self._nodes[machine_index] & {crash.node}
        if process_name == METADATA_PROCESS:
            return self._nodes[machine_index] & self._own_servers
        if process_name not in self._processes:  # a standby, whose takeovers are the events
            return set()
        process = self._processes[process_name]
        return set() if process.kind == "scanner" else {(process.role, process.node_index)}

    def _begin_events(
        self,
        machine_index: int,
        action: str,
        nodes: set[_Node],
        begin_seconds: float = math.inf,
        detail: str = "",
    ) -> list[str]:
        """Return the IDs of the changed events. They begin at `begin_seconds` or now."""
        event_ids, age_seconds = [], max(self._timeline.get_time() - begin_seconds, 0.0)
        for node in () if detail else nodes & self._open_events.keys():
            if (
                open_event := self._timeline.get_event(self._open_events[node])
            ) and open_event.detail:
                self._timeline.change_event(open_event.id, detail="")
                event_ids.append(open_event.id)
        for role, index in sorted(nodes - self._open_events.keys()):
            event = self._timeline.add_event(
                action=action,
                role=role,
                index=index,
                age_seconds=max(
                    age_seconds, protocol.MAX_UNNOTICED_OUTAGE_SECONDS * (role == "coordinator")
                ),
                earliest_seconds=self.reports.get_watermark(machine_index),
                planned=False,
                detail=detail,
                confirmed=action == "crash",
            )
            self._open_events[role, index] = event.id
            event_ids.append(event.id)
        return event_ids
