"""Decides which of the coordinator's faults may hide another machine's outage.

No machine was down or cut off if all have kept their contact with a quorum of etcd, or if all have
kept it with the next machine of their ring.
"""

import math
from collections.abc import Iterable

from stamphunt.agent.protocol import MAX_UNNOTICED_OUTAGE_SECONDS, AgentReport
from stamphunt.faults.timeline import Timeline
from stamphunt.runtime.context import NodeContext


class _GapTracker:
    """Collects the coordinator's faults that are near a gap in one kind of contact."""

    def __init__(self, timeline: Timeline, machines: Iterable[int]) -> None:
        self._timeline = timeline
        # By machine: a new gap began after this time.
        self._checked_seconds = dict.fromkeys(machines, timeline.get_time())
        self._last_gap_seconds = -math.inf
        self._revision = timeline.health.revision
        self.event_ids: set[str] = set()

    def record_contact(self, machine_index: int) -> None:
        if machine_index in self._checked_seconds:
            self._checked_seconds[machine_index] = self._timeline.get_time()

    def apply_poll(self, machine_index: int, has_gap: bool) -> None:
        """A fault of the coordinator may be entered before or after the gap that it overlaps."""
        timeline, margin = self._timeline, MAX_UNNOTICED_OUTAGE_SECONDS
        events = timeline.health.list_changes(self._revision)
        if has_gap and machine_index in self._checked_seconds:
            self._last_gap_seconds = timeline.get_time()
            events += timeline.health.get_recent_events(
                self._checked_seconds[machine_index] - margin
            )
        self.record_contact(machine_index)
        self.event_ids.update(
            event.id
            for event in events
            if event.role == "coordinator" and not event.may_hide_outage
            if event.begin_seconds <= self._last_gap_seconds + margin
        )
        self._revision = timeline.health.revision


class ContactGaps:
    def __init__(self, context: NodeContext, timeline: Timeline) -> None:
        self._timeline = timeline
        spec, machines, ring = context.spec, [], []
        if len(spec.machine_names) > 1 and spec.layout.script_shard_count and not context.is_verify:
            machines = [*spec.list_store_machines(), *spec.machine_indexes["client"]]
            ring = spec.list_ring_machines()
        self._etcd, self._peers = _GapTracker(timeline, machines), _GapTracker(timeline, ring)

    def record_contact(self, machine_index: int, current_report: AgentReport) -> None:
        if current_report.contact_token:
            self._etcd.record_contact(machine_index)
        self._peers.apply_poll(machine_index, has_gap=not current_report.peer_token)

    def apply_poll(
        self, machine_index: int, has_etcd_gap: bool = False, has_peer_gap: bool = False
    ) -> list[str]:
        """Set `may_hide_outage`, and return the IDs of the changed events."""
        self._etcd.apply_poll(machine_index, has_etcd_gap)
        self._peers.apply_poll(machine_index, has_peer_gap)
        event_ids = self._etcd.event_ids & self._peers.event_ids
        self._etcd.event_ids -= event_ids
        self._peers.event_ids -= event_ids
        for event_id in sorted(event_ids):
            self._timeline.change_event(event_id, may_hide_outage=True)
        return sorted(event_ids)
