"""Adds up outcomes, apart from the failures that relays counted before they learned of an event.

A crash or a stall enters the timeline some time after it began, and the calls that it delayed time
out up to `operation_timeout` later. It excuses only the calls of its own servers and client hosts.
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection
from dataclasses import dataclass
from itertools import filterfalse
from typing import NamedTuple

from stamphunt.agent.protocol import MAX_UNNOTICED_OUTAGE_SECONDS
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.fault_event import CHECKER_PROCESS_DETAIL, STALL_ACTION, FaultEvent
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.roles import Role
from stamphunt.model.run import RunSpec, select_metadata_machines
from stamphunt.workload.messages import FailedBlocks
from stamphunt.workload.planner.fault_policy import REPORT_DELAY_SECONDS

_MIN_FAILOVER_SECONDS = 1.0  # a store may take a server for dead after a stall of this length
_MAX_RECENT_INTERVALS = 120  # whose failures a late event can still excuse
# One or two stalls can cover a short load. More must leave this share of the calls unexcused.
_REPEATED_STALL_COUNT = 3
_MIN_UNSTALLED_FRACTION = 0.25


@dataclass
class _Interval:
    begin_seconds: float
    end_seconds: float
    counts: OutcomeCounts  # without what has been excused
    failures: list[FailedBlocks]


class _Disturbance(NamedTuple):
    begin_seconds: float
    end_seconds: float
    servers: frozenset[int] | None  # None means all
    hosts: frozenset[int]

    def explains_failure(self, failure: FailedBlocks) -> bool:
        if self.servers is None or failure.host_index in self.hosts:
            return True
        return not self.servers.isdisjoint(failure.servers or self.servers)


class UndisturbedOutcomes:
    def __init__(self, spec: RunSpec, has_shared_metadata: bool) -> None:
        """With `has_shared_metadata`, any server may hold up a call."""
        self._spec = spec
        self._has_shared_metadata = has_shared_metadata
        self._machine_nodes: defaultdict[tuple[Role, int], list[int]] = defaultdict(list)
        for role, machines in spec.machine_indexes.items():
            for index, machine in enumerate(machines):
                self._machine_nodes[role, machine].append(index)
        self._disturbances: dict[str, _Disturbance] = {}  # by event ID, until their end
        self._recent: deque[_Interval] = deque(maxlen=_MAX_RECENT_INTERVALS)
        self.total = OutcomeCounts()

    def add_interval(
        self,
        begin_seconds: float,
        end_seconds: float,
        counts: OutcomeCounts,
        failures: list[FailedBlocks],
    ) -> None:
        """`failures` are a part of `counts`."""
        self._recent.append(interval := _Interval(begin_seconds, end_seconds, counts, failures))
        self.total += counts
        for event_id, disturbance in list(self._disturbances.items()):
            self._excuse_failures(disturbance, [interval])
            if disturbance.end_seconds <= end_seconds:
                del self._disturbances[event_id]

    def add_event(self, event: FaultEvent) -> None:
        """Call after `add_interval` with each event that has changed during that interval."""
        # The relays exclude the rest of a fault themselves.
        end_seconds = event.end_seconds if event.action == STALL_ACTION else None
        if event.planned:
            end_seconds = event.begin_seconds + REPORT_DELAY_SECONDS
        servers = self._select_nodes(event, "server")
        affects_all = event.role == "metadata" or (servers and self._has_shared_metadata)
        affects_all = affects_all or 0 < len(servers) == len(self._spec.server_names)
        metadata_machines = select_metadata_machines(self._spec.machine_indexes)
        affects_all = affects_all or (event.role == "machine" and event.index in metadata_machines)
        self._disturbances[event.id] = disturbance = _Disturbance(
            event.begin_seconds - (0.0 if event.planned else MAX_UNNOTICED_OUTAGE_SECONDS),
            (end_seconds or event.begin_seconds) + self._spec.scenario.workload.operation_timeout,
            None if affects_all else servers,
            self._select_nodes(event, "client"),
        )
        self._excuse_failures(disturbance, self._recent)

    def _select_nodes(self, event: FaultEvent, role: Role) -> frozenset[int]:
        if event.role != "machine":
            return frozenset(event.node_indexes if event.role == role else [])
        return frozenset(self._machine_nodes[role, event.index])

    def _excuse_failures(self, disturbance: _Disturbance, intervals: Collection[_Interval]) -> None:
        """If no failure can count, the successes must not dilute those of other times."""
        begin_seconds, end_seconds = disturbance.begin_seconds, disturbance.end_seconds
        for interval in intervals:
            if interval.end_seconds > begin_seconds and interval.begin_seconds < end_seconds:
                explained = filter(disturbance.explains_failure, interval.failures)
                excused = sum((item.counts for item in explained), OutcomeCounts())
                excused = interval.counts if disturbance.servers is None else excused
                self.total -= excused
                interval.counts -= excused
                interval.failures = [*filterfalse(disturbance.explains_failure, interval.failures)]


class ErrorCounter:
    """Errors are indirect around a short stall, around long stalls that leave too few other calls,
    during a fault of another server with `has_shared_metadata`, and while another mount is paused,
    which may hold locks of the store. They have their own limit.
    """

    def __init__(self, spec: RunSpec, health: ReplicaSetHealth, has_shared_metadata: bool) -> None:
        self._health, self._revision = health, health.revision
        self._has_shared_metadata = has_shared_metadata
        self._timeout = spec.scenario.workload.operation_timeout
        self._outside_own_faults = UndisturbedOutcomes(spec, has_shared_metadata=False)
        self._including_stalls = UndisturbedOutcomes(spec, has_shared_metadata=False)
        self._long_stall_ids: set[str] = set()  # at most _REPEATED_STALL_COUNT
        self._mount_pause_ends: dict[str, float] = {}  # by event ID, while it can fail a call
        self.outside_faults = UndisturbedOutcomes(spec, has_shared_metadata)

    def add_interval(
        self,
        begin_seconds: float,
        end_seconds: float,
        counts: OutcomeCounts,
        failures: list[FailedBlocks],
    ) -> None:
        """The relays have left out the calls with a fault on their own servers or host."""
        health = self._health
        for outcomes in self._outside_own_faults, self._including_stalls:
            outcomes.add_interval(begin_seconds, end_seconds, counts, failures)
        deadline = health.compute_deadline(None, health.get_last_fault_end(None), self._timeout)
        if deadline > -math.inf:
            deadline = max(deadline, health.get_heal_deadline(None)) + REPORT_DELAY_SECONDS
        self._mount_pause_ends = {
            event_id: seconds
            for event_id, seconds in self._mount_pause_ends.items()
            if seconds + self._timeout + REPORT_DELAY_SECONDS > begin_seconds
        }
        has_server_fault = self._has_shared_metadata and deadline > begin_seconds
        if not (has_server_fault or self._mount_pause_ends):
            self.outside_faults.add_interval(begin_seconds, end_seconds, counts, failures)
        for event in health.list_changes(self._revision):
            if event.action != STALL_ACTION:
                self._including_stalls.add_event(event)
                self._outside_own_faults.add_event(event)
            elif self._can_fail_calls(event):
                self._outside_own_faults.add_event(event)
                if len(self._long_stall_ids) < _REPEATED_STALL_COUNT:
                    self._long_stall_ids.add(event.id)
            self.outside_faults.add_event(event)
            is_client_pause = (event.role, event.action) == ("client", "pause")
            if is_client_pause and event.detail != CHECKER_PROCESS_DETAIL:
                self._mount_pause_ends[event.id] = event.end_seconds or math.inf
        self._revision = health.revision

    def _can_fail_calls(self, stall: FaultEvent) -> bool:
        seconds = (stall.end_seconds or math.inf) - stall.begin_seconds
        return seconds >= min(self._timeout, _MIN_FAILOVER_SECONDS)

    def count_indirect_errors(self) -> int:
        return (self._select_sample() - self.outside_faults.total).failed_count

    def count_healthy_calls(self) -> int:
        return self._select_sample().call_count

    def _select_sample(self) -> OutcomeCounts:
        sample, whole = self._outside_own_faults.total, self._including_stalls.total
        is_repeated = len(self._long_stall_ids) == _REPEATED_STALL_COUNT
        is_small = sample.call_count < _MIN_UNSTALLED_FRACTION * whole.call_count
        return whole if is_repeated and is_small else sample
