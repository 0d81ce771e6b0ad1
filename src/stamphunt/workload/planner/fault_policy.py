"""What the fault timeline means for the load: steering, and where errors are expected."""

import math
from collections import defaultdict
from collections.abc import Iterable

from xxhash import xxh3_64_intdigest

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
from stamphunt.workload.planner.steering import MAX_SALTS

# Steering ends even without an audit, for example if the audit rounds are switched off.
_MAX_STEERING_HEAL_WINDOWS = 4
_MAX_STEERING_EXTRA_SECONDS = 60.0
_MAX_FAILOVER_SECONDS = 5.0
# Most heals take place in this first part of their window. Its writes are then protected too.
_EARLY_HEAL_FRACTION = 1 / 8
_RECENT_FAULT_COUNT = 8
_REPORT_DELAY_SECONDS = 1.5 * MAX_SCAN_INTERVAL_SECONDS  # until a relay has counted an outcome
_STORE_AND_CLIENT_ROLES = ("server", "metadata", "client")


def get_steering_limit(heal_window_seconds: float) -> float:
    """Return for how many seconds writes avoid evidence at most."""
    return _MAX_STEERING_HEAL_WINDOWS * heal_window_seconds + _MAX_STEERING_EXTRA_SECONDS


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
        now, open_events = self._faults.get_time(), self._faults.health.get_open_events()
        sets = ((index, self._steer_set(key, now)) for index, key in enumerate(self._keys))
        return Steering(
            sets={index: item for index, item in sets if item},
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

    def _steer_set(self, key: frozenset[int], now: float) -> SetSteering | None:
        health, servers = self._faults.health, self._get_servers(key)
        end, audited_at = health.get_last_fault_end(servers), health.get_audit_time(key)
        if end <= audited_at:
            return None
        ended = [
            event
            for event in sorted(health.get_last_events(servers, _RECENT_FAULT_COUNT), key=_get_end)
            if audited_at < _get_end(event) <= now
            if now < _get_end(event) + get_steering_limit(event.heal_window_seconds)
        ]
        names = [event.id for event in ended[-MAX_SALTS:]]
        if end == math.inf:
            seconds = now - health.get_last_fault_begin(servers)
            is_failover = seconds < min(self._operation_timeout, _MAX_FAILOVER_SECONDS)
            stage = RecoveryStage.FAILOVER if is_failover else RecoveryStage.DEGRADED
            return SetSteering(stage, self._compute_salts(names), keeps_writes=True)
        window = health.get_heal_deadline(servers) - end
        stage = RecoveryStage.HEALING if now < end + window else RecoveryStage.HEALED
        if not names or (stage == RecoveryStage.HEALED and not servers):  # no audit is expected
            return None
        is_early = now < end + window * _EARLY_HEAL_FRACTION
        if not is_early:
            names.append(f"{names[-1]}/heal")
        return SetSteering(stage, self._compute_salts(names), keeps_writes=is_early)

    def _compute_salts(self, names: list[str]) -> tuple[int, ...]:
        keys = (f"{self._seed}/{name}".encode() for name in names[:MAX_SALTS])
        return tuple(xxh3_64_intdigest(key) >> 2 | 1 for key in keys)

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
