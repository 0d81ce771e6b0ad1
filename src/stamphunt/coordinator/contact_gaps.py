"""Decides which of the coordinator's faults may hide another machine's outage.

Machines that have all kept their contact with a quorum of etcd were neither down nor cut off.
"""

import math

from stamphunt.agent.protocol import MAX_UNNOTICED_OUTAGE_SECONDS
from stamphunt.faults.timeline import Timeline
from stamphunt.runtime.context import NodeContext


class ContactGaps:
    def __init__(self, context: NodeContext, timeline: Timeline) -> None:
        self._timeline = timeline
        spec = context.spec
        self._checked_seconds: dict[int, float] = {}  # by machine: a new gap began after this time
        if len(spec.machine_names) > 1 and spec.layout.script_shard_count and not context.is_verify:
            machines = [*spec.list_store_machines(), *spec.machine_indexes["client"]]
            self._checked_seconds = dict.fromkeys(machines, timeline.get_time())
        self._last_gap_seconds = -math.inf
        self._revision = timeline.health.revision

    def record_contact(self, machine_index: int) -> None:
        if machine_index in self._checked_seconds:
            self._checked_seconds[machine_index] = self._timeline.get_time()

    def apply_poll(self, machine_index: int, has_gap: bool) -> list[str]:
        """Set `may_hide_outage`, and return the IDs of the changed events.

        A fault of the coordinator may be entered before or after the gap that it overlaps.
        """
        timeline, margin = self._timeline, MAX_UNNOTICED_OUTAGE_SECONDS
        events = timeline.health.list_changes(self._revision)
        if has_gap and machine_index in self._checked_seconds:
            self._last_gap_seconds = timeline.get_time()
            events += timeline.health.get_recent_events(
                self._checked_seconds[machine_index] - margin
            )
        self.record_contact(machine_index)
        event_ids = sorted(
            {
                event.id
                for event in events
                if event.role == "coordinator" and not event.may_hide_outage
                if event.begin_seconds <= self._last_gap_seconds + margin
            }
        )
        for event_id in event_ids:
            timeline.change_event(event_id, may_hide_outage=True)
        self._revision = timeline.health.revision
        return event_ids
