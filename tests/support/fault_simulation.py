"""Drives a source of faults on a simulated clock, against a model of the agents and the audit."""

import heapq
import itertools
import math

import numpy as np
from msgspec import structs

from stamphunt.faults.generator.state import SourceRequests, StoreState, TimedStatus
from stamphunt.faults.protocol import ReplicaSetStatus, ServerCapabilities
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import CALL_EFFECTS, DAMAGES, FAULT_ACTIONS, LINK_ACTIONS
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.placement import Placement
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.sides import list_affected_nodes

CAPABILITIES = ServerCapabilities(
    actions=tuple(action for action in FAULT_ACTIONS if action != "delay_link"),
    commands=("rebalance", "add_server", "remove_server"),
    damages=(*DAMAGES, "transient"),
    call_effects=CALL_EFFECTS,
    link_actions=LINK_ACTIONS,
)
SERVICE_CAPABILITIES = ServerCapabilities(actions=("kill", "pause"), link_actions=LINK_ACTIONS)
TRIGGER_SECONDS = 0.02  # until a delayed link holds a packet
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
    """A server is verified `audit_delay` after it has healed. Undoing takes `undo_seconds`."""

    def __init__(self, spec, sets=None, audit_delay=0.2, undo_seconds=1e-6, is_exact=True):
        sets = sets or list_ring_sets(len(spec.server_names))
        extent_count = spec.layout.file_blocks // 256
        placement = Placement(sets, 256, extent_count, np.arange(len(sets)), is_exact=is_exact)
        self.spec = spec
        self.placement = PlacementIndex.from_table(placement, spec.layout)
        self.health = ReplicaSetHealth.from_spec(spec)
        self.capabilities = dict.fromkeys(range(len(spec.server_names)), CAPABILITIES)
        self.service_capabilities = SERVICE_CAPABILITIES
        self.audit_delay = audit_delay
        self.undo_seconds = undo_seconds
        self.now = 0.0
        self.faults = []
        self.verifications = []  # (time, server)
        self.requests = None  # set it to a list to collect (time, SourceRequests)
        self.recent_writes = {}
        self.heals = {}
        self.is_load_paused = False
        self._changes = []
        self._statuses = {}
        self._next_tick = 0.0

    def run(self, source, end_seconds=None):
        while self.now < (end_seconds or self.spec.scenario.duration):
            while self._changes and self._changes[0][0] <= self.now:
                seconds, event_id, key = heapq.heappop(self._changes)
                event = self.health.get_event(event_id)
                self.health.apply_event(structs.replace(event, **{key: seconds}))
            if self.now >= self._next_tick:
                self._next_tick = self.now + TICK_SECONDS
                self._observe_sets()
            for fault in source.select_next_faults(self.get_state()):
                self._apply_fault(fault)
            if self.requests is not None:
                self.requests.append((self.now, SourceRequests()))
                source.add_requests(self.requests[-1][1], self.get_state())
            next_change = self._changes[0][0] if self._changes else math.inf
            self.now = min(self.now + source.wait_seconds + 1e-9, self._next_tick, next_change)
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
            client_capabilities=self._list_service_capabilities("client"),
            metadata_capabilities=self._list_service_capabilities("metadata"),
            statuses=self._statuses,
            recent_writes=self.recent_writes,
            heals=self.heals,
            is_load_paused=self.is_load_paused,
        )

    def get_events(self):
        return [self.health.get_event(fault.event_id) for fault in self.faults]

    def _list_service_capabilities(self, role):
        return dict.fromkeys(range(self.spec.get_node_count(role)), self.service_capabilities)

    def _observe_sets(self):
        health = self.health
        for servers in self.placement.set_counts:
            is_healed = self.now > health.get_last_fault_end(servers) + HEAL_SECONDS
            self._statuses[servers] = TimedStatus(self.now, ReplicaSetStatus(servers[0], is_healed))
        for server in itertools.filterfalse(health.is_verified, range(len(self.spec.server_names))):
            healed_seconds = max(
                health.get_last_fault_end([server]) + HEAL_SECONDS,
                health.get_last_damage_end(server) + self.spec.contract.heal_window,
            )
            if self.now >= healed_seconds + self.audit_delay:
                health.mark_verified(server, self.now)
                self.verifications.append((self.now, server))

    def _apply_fault(self, fault):
        order_id, settings, node_index = fault
        self.faults.append(fault)
        nodes = list_affected_nodes(self.spec, settings) or [(settings.role, node_index)]
        for slot, (role, index) in enumerate(nodes):
            event = create_event(
                index,
                self.now,
                None,
                settings.action,
                role,
                settings.heal_window or self.spec.contract.heal_window,
                id=f"{order_id}-colocated-{slot}" if slot else order_id,
                applied_seconds=self.now,
                confirmed=True,
                block_writes=1,
                sequence_id=settings.sequence_id,
                sequence_class=settings.sequence_class,
                sides=tuple(map(tuple, settings.sides)),
            )
            self.health.apply_event(event)
            if settings.duration == "forever":
                continue
            end_seconds = self.now + settings.duration + self.undo_seconds
            heapq.heappush(self._changes, (end_seconds, event.id, "end_seconds"))
            if settings.action == "delay_link" and settings.duration > TRIGGER_SECONDS:
                trigger = self.now + TRIGGER_SECONDS, event.id, "triggered_seconds"
                heapq.heappush(self._changes, trigger)
