"""What the fault timeline means for the load: steering, and where errors are expected."""

import math
import random
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.placement import Placement
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.registry import load_adapter
from stamphunt.workload.messages import (
    FaultInterval,
    FaultState,
    RecoveryStage,
    SetSteering,
    Steering,
)
from stamphunt.workload.pacing import MAX_SCAN_INTERVAL_SECONDS
from stamphunt.workload.planner.steering import ZONE_COUNT

# Steering ends even without an audit, for example if the audit rounds are switched off.
_MAX_STEERING_HEAL_WINDOWS = 4
_MAX_STEERING_EXTRA_SECONDS = 60.0
_MAX_FAILOVER_SECONDS = 5.0
# A heal may take any part of its window, so a new zone opens at each of these fractions of it.
_HEAL_ZONE_FRACTIONS = (1 / 16, 1 / 4)
_REPORT_DELAY_SECONDS = 1.5 * MAX_SCAN_INTERVAL_SECONDS  # until a relay has counted an outcome
_STORE_AND_CLIENT_ROLES = ("server", "metadata", "client")


def get_steering_limit(heal_window_seconds: float) -> float:
    """Return for how many seconds writes avoid evidence at most."""
    return _MAX_STEERING_HEAL_WINDOWS * heal_window_seconds + _MAX_STEERING_EXTRA_SECONDS


class _Period(NamedTuple):
    """A part of a replica set's recovery, whose writes get their own zone."""

    fault_begin_seconds: float
    stage: RecoveryStage
    heal_zone_count: int = 0


class FaultPolicy:
    def __init__(self, spec: RunSpec, placement: Placement, faults: FaultView) -> None:
        self._seed = spec.scenario.seed
        self._operation_timeout = spec.scenario.workload.operation_timeout
        self._replica_count = spec.contract.replica_count
        # Such a store may keep its own metadata on any server, and then blocks all files with it.
        self._has_shared_metadata = issubclass(
            load_adapter(spec.scenario.target.adapter), ExtentTarget
        )
        self._faults = faults
        self._steered_sets: dict[frozenset[int], tuple[_Period, SetSteering]] = {}
        self._recent_events: dict[str, FaultEvent] = {}  # those that may still cause errors
        self._revision = 0
        self.set_placement(placement)
        self._moved_seconds = -math.inf

    def set_placement(self, placement: Placement) -> None:
        self._placement, self._moved_seconds = placement, self._faults.get_time()
        self._keys = list(map(frozenset, placement.replica_sets))
        self._opaque_sets = [i for i, key in enumerate(self._keys) if not self._get_servers(key)]
        self._sets_by_server: defaultdict[int, list[int]] = defaultdict(list)
        for set_index, servers in enumerate(self._keys):
            for server in servers:
                self._sets_by_server[server].append(set_index)

    def compute_steering(self, quarantined: list[int]) -> Steering:
        now, previous = self._faults.get_time(), self._steered_sets
        self._steered_sets = {}
        for key in set(self._keys):
            if period := self._get_period(key, now):
                steering = self._advance_steering(key, period, previous.get(key))
                self._steered_sets[key] = period, steering
        steered, open_events = self._steered_sets, self._faults.health.get_open_events()
        return Steering(
            sets={index: steered[key][1] for index, key in enumerate(self._keys) if key in steered},
            full_sets=self._merge_sets(e for e in open_events if e.action == "fill_disk"),
            quarantined=quarantined,
        )

    def compute_fault_state(self) -> FaultState:
        health, now = self._faults.health, self._faults.get_time()
        changes, self._revision = health.list_changes(self._revision), health.revision
        self._recent_events |= {e.id: e for e in changes if e.role in _STORE_AND_CLIENT_ROLES}
        events = [e for e in self._recent_events.values() if now < self._get_error_deadline(e)]
        self._recent_events = {event.id: event for event in events}
        counted_since = now - self._operation_timeout - _REPORT_DELAY_SECONDS
        servers = {event.index for event in events if event.role == "server"}
        deadlines = {server: health.get_heal_deadline([server]) for server in sorted(servers)}
        # A call that fails now may have been issued before its block moved off a faulty server.
        affects_all = servers and (self._has_shared_metadata or self._moved_seconds > counted_since)
        return FaultState(
            intervals={
                event.id: FaultInterval(set_indexes, event.begin_seconds, _get_end(event))
                for event in events
                if _get_end(event) > counted_since and (set_indexes := self._get_sets(event))
            },
            excused_sets=list(range(len(self._keys))) if affects_all else self._merge_sets(events),
            excused_hosts=sorted({event.index for event in events if event.role == "client"}),
            faulty_servers=[server for server, end in deadlines.items() if end == math.inf],
            healing_servers=[server for server, end in deadlines.items() if now < end < math.inf],
        )

    def _get_servers(self, key: frozenset[int]) -> frozenset[int] | None:
        """Return None for any server: some stores omit a server from its sets while it is down."""
        return key if len(key) >= max(self._replica_count, 1) else None

    def _get_period(self, key: frozenset[int], now: float) -> _Period | None:
        health, servers = self._faults.health, self._get_servers(key)
        end = health.get_last_fault_end(servers)
        if end <= health.get_audit_time(key):
            return None
        begin = health.get_last_fault_begin(servers)
        if end == math.inf:
            is_failover = now < begin + min(self._operation_timeout, _MAX_FAILOVER_SECONDS)
            return _Period(begin, RecoveryStage.FAILOVER if is_failover else RecoveryStage.DEGRADED)
        window = health.get_heal_deadline(servers) - end
        if now < end + window:
            zone_count = sum(now > end + window * share for share in _HEAL_ZONE_FRACTIONS)
            return _Period(begin, RecoveryStage.HEALING, zone_count)
        awaits_audit = servers and now < end + get_steering_limit(window)
        return _Period(begin, RecoveryStage.HEALED) if awaits_audit else None

    def _advance_steering(
        self, key: frozenset[int], period: _Period, previous: tuple[_Period, SetSteering] | None
    ) -> SetSteering:
        if previous is None:
            (event,) = self._faults.health.get_last_events(self._get_servers(key), 1)
            salt = random.Random(f"{self._seed}/{event.id}").getrandbits(62) | 1
            return SetSteering(period.stage, salt, 0)
        previous_period, steering = previous
        open_zone = (steering.open_zone + (period != previous_period)) % ZONE_COUNT
        return SetSteering(period.stage, steering.salt, open_zone)

    def _get_error_deadline(self, event: FaultEvent) -> float:
        """Return until when the fault can explain an error that a relay counts."""
        servers = [event.index] if event.role == "server" else None
        window = max(event.heal_window_seconds, self._operation_timeout + _REPORT_DELAY_SECONDS)
        return self._faults.health.compute_deadline(servers, _get_end(event), window)

    def _get_sets(self, event: FaultEvent) -> list[int]:
        if event.role == "metadata" or (event.role == "server" and not self._placement.is_exact):
            return list(range(len(self._keys)))
        if event.role == "server":
            return self._sets_by_server[event.index] + self._opaque_sets
        return []

    def _merge_sets(self, events: Iterable[FaultEvent]) -> list[int]:
        return sorted({set_index for event in events for set_index in self._get_sets(event)})


def _get_end(event: FaultEvent) -> float:
    return math.inf if event.end_seconds is None else event.end_seconds
