"""Tells the run's owner of new signatures, lost machines and the verdict."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from typing import TypeVar

from msgspec import Struct, structs

from stamphunt.agent import protocol
from stamphunt.audit.timeouts import HOST_LOSS_SECONDS
from stamphunt.faults.timeline import Timeline
from stamphunt.findings.ledger import FindingLedger
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.findings import Finding
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.run_events import RunEvent
from stamphunt.model.verdict import Verdict
from stamphunt.report.printable import make_printable, shorten_text
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.terms import get_candidate_machine
from stamphunt.transport.method import Method, RpcError

Request = TypeVar("Request")

_DELIVERED_KEY = "coordinator/notifications"
_POLL_INTERVAL_SECONDS = 1.0
_MAX_MESSAGE_LENGTH = 2000
_CALL_TIMEOUT_SECONDS = protocol.EVENT_HOOK_TIMEOUT_SECONDS + 10
_METADATA_TIMEOUT_SECONDS = 2.0  # the owner must also hear of a run that has lost its etcd


class _DeliveredEvents(Struct):
    ids: set[str] = set()


class Notifier:
    """An event is delivered at least once, and again only if the coordinator failed meanwhile."""

    def __init__(
        self,
        context: NodeContext,
        timeline: Timeline,
        ledger: FindingLedger,
        add_warning: Callable[[str], None],
    ) -> None:
        self._context = context
        self._machine_index = get_candidate_machine(context.spec, context.index)
        self._timeline = timeline
        self._ledger = ledger
        self._add_warning = add_warning
        self._stored = StoredValue(context.metadata, _DELIVERED_KEY, _DeliveredEvents)
        self._delivered = _DeliveredEvents()
        self._lock = asyncio.Lock()
        self._has_warned = False

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            await self._deliver_events([*self._list_findings(), *self._list_lost_machines()])

    async def announce_verdict(self, verdict: Verdict) -> None:
        message = "; ".join([f"Verdict: {verdict.verdict}", *verdict.reasons[:3]])
        event = RunEvent(id="verdict", type="verdict", message=message, verdict=verdict.verdict)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_CALL_TIMEOUT_SECONDS):
                await self._deliver_events(list(self._list_findings()))
        await self._notify_owner(event)

    def _get_outcome(self) -> str:
        return "fail" if self._ledger.has_final_failure() else "pending"

    def _list_findings(self) -> Iterator[RunEvent]:
        outcome = self._get_outcome()
        for (signature, is_waived), finding in self._ledger.get_first_findings().items():
            title = "waived " * is_waived + signature.describe_signature()
            yield RunEvent(
                id=title,
                type="finding",
                message=f"{title}: {finding.file}, block {finding.block}. {finding.summary}",
                verdict=outcome,
                is_waived=is_waived,
                log_machine_indexes=self._list_machines(finding),
            )

    def _list_machines(self, finding: Finding) -> tuple[int, ...]:
        spec = self._context.spec
        names = {replica.server for replica in finding.replicas}
        servers = zip(spec.server_names, spec.machine_indexes.get("server", ()), strict=False)
        return tuple(machine_index for name, machine_index in servers if name in names)

    def _list_lost_machines(self) -> Iterator[RunEvent]:
        """A machine that has a planned fault is not lost."""
        spec, events_by_machine = self._context.spec, dict[int, list[FaultEvent]]()
        if self._machine_index:
            yield RunEvent(
                id=f"standby-{spec.continuation_index}-{self._machine_index}",
                type="machine_lost",
                message="the coordinator has been silent, and the standby on machine "
                f"{spec.machine_names[self._machine_index]} has taken over",
                verdict=self._get_outcome(),
            )
        for event in self._timeline.get_open_events():
            indexes = [] if event.role == "machine" else spec.machine_indexes.get(event.role, [])
            if event.index < len(indexes) and (event.planned or event.action == "unreachable"):
                events_by_machine.setdefault(indexes[event.index], []).append(event)
        for machine_index, events in events_by_machine.items():
            if any(event.planned for event in events):
                continue
            first = min(events, key=lambda event: (event.begin_seconds, event.id))
            if self._timeline.get_time() < first.begin_seconds + HOST_LOSS_SECONDS:
                continue
            yield RunEvent(
                id=first.id,
                type="machine_lost",
                message=f"machine {spec.machine_names[machine_index]} has been unreachable "
                f"for {HOST_LOSS_SECONDS:g} s",
                verdict=self._get_outcome(),
            )

    async def _deliver_events(self, events: list[RunEvent]) -> None:
        async with self._lock:
            ids = self._delivered.ids
            if all(event.id in ids for event in events):
                return
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_METADATA_TIMEOUT_SECONDS):
                    ids |= (await self._stored.load_value()).ids
            events = [event for event in events if event.id not in ids]
            await asyncio.gather(self._collect_logs(events), self._notify_in_order(events))
            ids.update(event.id for event in events)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_METADATA_TIMEOUT_SECONDS):
                    await self._stored.save_value(self._delivered)

    async def _notify_in_order(self, events: list[RunEvent]) -> None:
        for event in events:
            await self._notify_owner(event)

    async def _notify_owner(self, event: RunEvent) -> None:
        message = make_printable(shorten_text(event.message, _MAX_MESSAGE_LENGTH))
        event = structs.replace(event, message=message)
        await self._call_agent(self._machine_index, protocol.NOTIFY_OWNER, event)

    async def _collect_logs(self, events: list[RunEvent]) -> None:
        """The signatures that appear together share one copy of the logs."""
        if findings := [event for event in events if event.type == "finding"]:
            name = f"{self._timeline.get_time():06.0f}s"
            indexes = {self._machine_index}.union(*(e.log_machine_indexes for e in findings))
            await asyncio.gather(
                *(self._call_agent(index, protocol.COLLECT_LOGS, name) for index in indexes)
            )

    async def _call_agent(self, index: int, method: Method[Request, str], request: Request) -> None:
        name = ProcessKind.AGENT.get_name(index)
        with contextlib.suppress(RpcError):
            error = await self._context.network.call(name, method, request, _CALL_TIMEOUT_SECONDS)
            if error and not self._has_warned:
                self._has_warned = True
                self._add_warning(error)
