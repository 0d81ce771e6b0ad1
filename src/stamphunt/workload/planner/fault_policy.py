"""What the faults mean for the load, by server: steering, and where errors are expected.

A fault excuses errors until its servers are verified, for at least a recovery time, and for at most
its heal window. In a large cluster nearly every server is within some heal window.
"""

import heapq
import math

from stamphunt.model.fault_event import CHECKER_PROCESS_DETAIL, FaultEvent, collect_servers
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.run import RunSpec
from stamphunt.model.scan_interval import MAX_SCAN_INTERVAL_SECONDS
from stamphunt.model.timeline import FaultView
from stamphunt.workload.messages import FaultSpan, FaultState, RecoveryStage, Steering

_MAX_FAILOVER_SECONDS = 5.0
REPORT_DELAY_SECONDS = 1.5 * MAX_SCAN_INTERVAL_SECONDS  # until a relay has counted an outcome
# For reconnections and elections after a fault: the longer of these two.
_RECOVERY_TIMEOUT_COUNT = 6  # of operation_timeout
_RECOVERY_WINDOW_FRACTION = 0.1  # of its heal window
_VERIFICATION_POLL_SECONDS = 0.5
_STORE_AND_CLIENT_ROLES = ("server", "metadata", "client")


class FaultPolicy:
    def __init__(self, spec: RunSpec, placement: PlacementIndex, faults: FaultView) -> None:
        self._operation_timeout = spec.scenario.workload.operation_timeout
        self._server_count = len(spec.server_names)
        self._placement = placement
        self._faults = faults
        self._recent_events: dict[str, FaultEvent] = {}  # those that may still cause errors
        self._expiries: list[tuple[float, str]] = []  # a heap of their earliest ones, with the ID
        self._stages: dict[
            int, tuple[RecoveryStage, float]
        ] = {}  # by server, with its earliest end
        self._moved_seconds: dict[int, float] = {}  # by server whose extents have just changed
        self._health_revision, self._placement_revision = 0, placement.revision

    def compute_steering(self) -> Steering:
        events = self._list_recent_events()
        now, is_verified = self._faults.get_time(), self._faults.health.is_verified
        for server, (stage, end_seconds) in list(self._stages.items()):
            if now >= end_seconds or (stage == RecoveryStage.HEALING and is_verified(server)):
                self._update_stage(server, now)
        full_disks = (
            item for item in events if item.action == "fill_disk" and item.role == "server"
        )
        return Steering(
            stages={server: stage for server, (stage, _) in sorted(self._stages.items())},
            full_servers=sorted({item.index for item in full_disks if item.end_seconds is None}),
        )

    def compute_fault_state(self) -> FaultState:
        events, is_complete = self._list_recent_events(), self._placement.is_complete
        counted_since = self._faults.get_time() - self._operation_timeout - REPORT_DELAY_SECONDS
        servers, has_metadata_fault = collect_servers(events), False
        for event in (event for event in events if event.role == "metadata"):
            has_metadata_fault |= self._faults.get_time() < self._compute_recovery_end(event)
            servers.update(self._list_unverified_servers(event))
        moved_servers = self._list_moved_servers(counted_since, servers)
        if servers.isdisjoint(moved_servers) and all(item.action != "command" for item in events):
            moved_servers = []  # no extent has left or reached a faulty server
        return FaultState(
            intervals={
                event.id: FaultSpan(
                    event.index if event.role == "server" and is_complete else None,
                    event.begin_seconds,
                    _get_end(event),
                )
                for event in events
                if event.role != "client" and _get_end(event) > counted_since
            },
            # A call that fails now may have been issued before its block moved off a faulty server.
            excused_servers=sorted(servers.union(moved_servers)) if servers else [],
            excuses_all_servers=has_metadata_fault or bool(servers and not is_complete),
            lacks_locations=bool(servers and self._placement.is_sample and not has_metadata_fault),
            excused_hosts=sorted({event.index for event in events if event.role == "client"}),
        )

    def _list_recent_events(self) -> list[FaultEvent]:
        health, now = self._faults.health, self._faults.get_time()
        changes, self._health_revision = health.list_changes(self._health_revision), health.revision
        servers = {event.index for event in changes if event.role == "server"}
        for event in (event for event in changes if event.role in _STORE_AND_CLIENT_ROLES):
            self._recent_events[event.id] = event
            if event.end_seconds is not None:
                heapq.heappush(self._expiries, (event.end_seconds, event.id))
            if event.role == "metadata":
                servers.update(range(self._server_count))
        for server in servers:
            self._update_stage(server, now)
        while self._expiries and self._expiries[0][0] <= now:
            if expiring := self._recent_events.get(heapq.heappop(self._expiries)[1]):
                if (seconds := self._compute_expiry(expiring)) > now:
                    heapq.heappush(self._expiries, (seconds, expiring.id))
                else:
                    del self._recent_events[expiring.id]
        return list(self._recent_events.values())

    def _list_moved_servers(self, since_seconds: float, faulty_servers: set[int]) -> list[int]:
        """`faulty_servers` may have lost all their extents."""
        placement, now = self._placement, self._faults.get_time()
        if placement.revision != self._placement_revision:
            for server in {*placement.get_servers(), *faulty_servers}:
                if placement.get_server_revision(server) > self._placement_revision:
                    self._moved_seconds[server] = now
            self._placement_revision = placement.revision
        return [server for server, moved in self._moved_seconds.items() if moved > since_seconds]

    def _update_stage(self, server: int, now: float) -> None:
        health = self._faults.health
        if health.is_verified(server) or (deadline := health.get_heal_deadline([server])) <= now:
            self._stages.pop(server, None)
            return
        failover_seconds = min(self._operation_timeout, _MAX_FAILOVER_SECONDS)
        if deadline < math.inf:
            self._stages[server] = RecoveryStage.HEALING, deadline
        elif now < (end_seconds := health.get_last_fault_begin([server]) + failover_seconds):
            self._stages[server] = RecoveryStage.FAILOVER, end_seconds
        else:
            self._stages[server] = RecoveryStage.DEGRADED, math.inf

    def _compute_expiry(self, event: FaultEvent) -> float:
        """Return a time until which the fault can explain an error that a relay counts.

        While that time is in the future, a later call may return a later one.
        """
        seconds = self._compute_recovery_end(event)
        if self._list_unverified_servers(event):
            seconds = max(seconds, self._faults.get_time() + _VERIFICATION_POLL_SECONDS)
        return min(seconds, self._compute_report_deadline(event, _get_heal_window(event)))

    def _compute_recovery_end(self, event: FaultEvent) -> float:
        window = _get_heal_window(event)
        seconds = max(
            _RECOVERY_TIMEOUT_COUNT * self._operation_timeout, _RECOVERY_WINDOW_FRACTION * window
        )
        return self._compute_report_deadline(event, min(seconds, window))

    def _compute_report_deadline(self, event: FaultEvent, seconds: float) -> float:
        servers = [event.index] if event.role == "server" else None
        window = max(seconds, self._operation_timeout) + REPORT_DELAY_SECONDS
        return self._faults.health.compute_deadline(servers, _get_end(event), window)

    def _list_unverified_servers(self, event: FaultEvent) -> list[int]:
        """Return those of the fault's servers that may still be healing from it."""
        servers = (
            range(self._server_count) if event.role == "metadata" else collect_servers([event])
        )
        get_time = self._faults.health.get_verified_time
        return [server for server in servers if get_time(server) < _get_end(event)]


def _get_end(event: FaultEvent) -> float:
    return math.inf if event.end_seconds is None else event.end_seconds


def _get_heal_window(event: FaultEvent) -> float:
    """The store has nothing to heal after a fault of a relay or a client process."""
    return 0.0 if event.detail == CHECKER_PROCESS_DETAIL else event.heal_window_seconds
