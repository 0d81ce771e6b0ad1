"""Drives a source of faults on a simulated clock, against a model of the agents and the audit."""

import heapq
import math

import numpy as np
from msgspec import structs

from stamphunt.faults.generator.state import PlacementIndex, StoreState, TimedStatus
from stamphunt.faults.protocol import ReplicaSetStatus, ServerCapabilities
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import DAMAGES, FAULT_ACTIONS
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.placement import Placement

CAPABILITIES = ServerCapabilities(actions=FAULT_ACTIONS, commands=("rebalance",), damages=DAMAGES)
TICK_SECONDS = 0.1
HEAL_SECONDS = 0.3  # after which the modelled store calls a set healed


def create_event(index, begin, end, action="kill", role="server", heal_window=10.0, **fields):
    return FaultEvent(
        **{"id": f"{action}-{role}-{index}-{begin}", **fields},
        action=action,
        role=role,
        index=index,
        node=f"{role}-{index}",
        begin_seconds=begin,
        end_seconds=end,
        heal_window_seconds=heal_window,
    )


def list_ring_sets(server_count):
    return [[(first + step) % server_count for step in range(3)] for first in range(server_count)]


class FaultSimulation:
    """A set is audited `audit_delay` after its heal deadline. Undoing takes `undo_seconds`."""

    def __init__(self, spec, sets=None, audit_delay=0.2, undo_seconds=1e-6, is_exact=True):
        sets = sets or list_ring_sets(len(spec.server_names))
        extent_count = spec.layout.file_blocks // 256
        placement = Placement(sets, 256, extent_count, np.arange(len(sets)), is_exact=is_exact)
        self.spec = spec
        self.placement = PlacementIndex(placement, spec.layout)
        self.health = ReplicaSetHealth.from_spec(spec)
        self.capabilities = dict.fromkeys(range(len(spec.server_names)), CAPABILITIES)
        self.audit_delay = audit_delay
        self.undo_seconds = undo_seconds
        self.now = 0.0
        self.faults = []
        self.audits = []  # (time, servers)
        self._ends = []
        self._statuses = {}
        self._next_tick = 0.0

    def run(self, source, end_seconds=None):
        while self.now < (end_seconds or self.spec.scenario.duration):
            while self._ends and self._ends[0][0] <= self.now:
                seconds, event_id = heapq.heappop(self._ends)
                event = self.health.get_event(event_id)
                self.health.apply_event(structs.replace(event, end_seconds=seconds))
            if self.now >= self._next_tick:
                self._next_tick = self.now + TICK_SECONDS
                self._observe_sets()
            for fault in source.select_next_faults(self.get_state()):
                self._apply_fault(fault)
            next_end = self._ends[0][0] if self._ends else math.inf
            self.now = min(self.now + source.wait_seconds + 1e-9, self._next_tick, next_end)
        return self

    def get_state(self):
        return StoreState(
            now_seconds=self.now,
            phase_seconds=self.now,
            health=self.health,
            placement=self.placement,
            placement_seconds=self.now,
            is_placement_current=True,
            capabilities=self.capabilities,
            statuses=self._statuses,
        )

    def get_events(self):
        return [self.health.get_event(fault.event_id) for fault in self.faults]

    def _observe_sets(self):
        for servers in self.placement.sets:
            is_healed = self.now > self.health.get_last_fault_end(servers) + HEAL_SECONDS
            self._statuses[servers] = TimedStatus(self.now, ReplicaSetStatus(servers[0], is_healed))
            is_due = self.now >= self.health.get_heal_deadline(servers) + self.audit_delay
            if is_due and not self.health.is_audited(servers):
                self.health.mark_audited(servers, self.now)
                self.audits.append((self.now, servers))

    def _apply_fault(self, fault):
        event_id, settings, node_index = fault
        self.faults.append(fault)
        event = create_event(
            node_index,
            self.now,
            None,
            settings.action,
            settings.role,
            settings.heal_window or self.spec.contract.heal_window,
            id=event_id,
            applied_seconds=self.now,
            confirmed=True,
            block_writes=1,
            sequence_id=settings.sequence_id,
            sequence_class=settings.sequence_class,
        )
        self.health.apply_event(event)
        if settings.duration != "forever":
            heapq.heappush(self._ends, (self.now + settings.duration + self.undo_seconds, event_id))
