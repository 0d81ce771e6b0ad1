"""Finds the possible causes of a finding among all faults of the run, also the archived ones."""

import asyncio
import logging
import math
import sys
from bisect import bisect_right, insort
from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec import structs

from stamphunt.findings.attribution import began_after_reply, is_server_cut_off
from stamphunt.findings.classification import MAX_FAULTS
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.findings import Finding
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView

logger = logging.getLogger(__name__)

# Keys beside the names of the servers.
_METADATA, _ANY_NODE = 0, 1


class FaultIndex:
    """It stays empty until a finding has more faults than it lists."""

    def __init__(self, spec: RunSpec, faults: FaultView) -> None:
        self._spec = spec
        self._faults = faults
        self._events: dict[str, FaultEvent] = {}
        # By node and action: the begins and the IDs, in ascending order.
        self._entries: defaultdict[str | int, dict[str, list[tuple[float, str]]]] = defaultdict(
            dict
        )
        self._sides: dict[tuple[tuple[str, ...], ...], tuple[tuple[str, ...], ...]] = {}
        self._revision = 0
        # An event that is added and archived after an update is later than this, and so raises it.
        self._archived_deadline = -math.inf
        self._lock = asyncio.Lock()

    async def update(self, findings: Iterable[Finding]) -> None:
        """Call it before `add_earlier_faults`."""
        if not any(map(_may_omit_faults, findings)):
            return
        health = self._faults.health
        async with self._lock:
            while self._archived_deadline != health.archived_deadline:
                self._archived_deadline = health.archived_deadline
                for count, event in enumerate(await asyncio.to_thread(self._read_archive)):
                    self._add_event(event)
                    if count % 4096 == 0:
                        await asyncio.sleep(0)
            for event in health.list_changes(self._revision):
                self._add_event(event)
            self._revision = health.revision

    def add_earlier_faults(self, finding: Finding) -> None:
        """Add each node's last fault of each action, and those that lasted during the write.

        If any fault with an action has reached the data, the last one has.
        """
        if not _may_omit_faults(finding):
            return
        events = {event.id: event for event in finding.faults}
        nodes: list[str | int] = [replica.server for replica in finding.replicas]
        write_seconds = finding.write_seconds
        for node in [*nodes, _METADATA] if nodes else [_ANY_NODE]:
            for entries in self._entries[node].values():
                if last := next(self._iterate_backward(entries, finding, finding.seconds), None):
                    events.setdefault(last.id, last)
                if write_seconds is not None:
                    event = next(self._iterate_backward(entries, finding, write_seconds), None)
                    if event and (event.end_seconds is None or write_seconds <= event.end_seconds):
                        events.setdefault(event.id, event)
        finding.faults = sorted(events.values(), key=lambda event: event.begin_seconds)

    def _iterate_backward(
        self, entries: list[tuple[float, str]], finding: Finding, seconds: float
    ) -> Iterator[FaultEvent]:
        """Yield the faults that began by `seconds`, and can have affected `finding`."""
        for index in reversed(range(bisect_right(entries, seconds, key=lambda item: item[0]))):
            event = self._events[entries[index][1]]
            is_effective = not event.skipped and not began_after_reply(event, finding)
            if is_effective and is_server_cut_off(self._spec, event, finding):
                yield event

    def _read_archive(self) -> list[FaultEvent]:
        """Return the events that the index lacks in their final state, with shared strings."""
        events = []
        try:
            for event in self._faults.iterate_archived_events():
                if _is_store_event(event) and self._events.get(event.id) != event:
                    shared = {key: sys.intern(getattr(event, key)) for key in ("action", "node")}
                    sides = self._sides.setdefault(event.sides, event.sides)
                    events.append(structs.replace(event, sides=sides, **shared))
        except OSError as error:
            logger.warning("findings may lack the archived faults that caused them: %s", error)
        return events

    def _add_event(self, event: FaultEvent) -> None:
        if not _is_store_event(event):
            return
        if event.id not in self._events:
            entry = event.begin_seconds, event.id
            for node in event.node if event.role == "server" else _METADATA, _ANY_NODE:
                insort(self._entries[node].setdefault(event.action, []), entry)
        self._events[event.id] = event


def _is_store_event(event: FaultEvent) -> bool:
    return event.role in ("server", "metadata")


def _may_omit_faults(finding: Finding) -> bool:
    """The faults of an unlocated scripted file are counted against its uninvolved servers."""
    return len(finding.faults) >= MAX_FAULTS and bool(finding.replicas or not finding.script)
