"""What the fault timeline means for each replica set: deadlines, stalls and stale copies.

A replica set is given by its server indexes, so nothing here depends on one placement. `None` in
place of the servers means that any server may be involved. Times are run seconds. The cost of a
query does not grow with the number of past events.
"""

import bisect
import heapq
import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from stamphunt.model.fault_event import STALL_ACTION, EventRole, FaultEvent
from stamphunt.model.fault_settings import DESTRUCTIVE_ACTIONS
from stamphunt.model.roles import Role
from stamphunt.model.run import RunSpec

Indexes = Collection[int] | None


class _NodeEvents:
    """The faults of one node."""

    def __init__(self) -> None:
        self.event_ids: list[str] = []
        self.last_begin_seconds = -math.inf
        self._damage_end_seconds = -math.inf
        self._open_actions: dict[str, str] = {}  # by event ID
        # Among faults with equal heal windows, the one that ended last has the latest deadline.
        self.last_end_by_window: dict[float, float] = {}

    def apply_event(self, event: FaultEvent, is_new: bool) -> None:
        if is_new:
            self.event_ids.append(event.id)
            self.last_begin_seconds = max(self.last_begin_seconds, event.begin_seconds)
        if event.end_seconds is None:
            self._open_actions[event.id] = event.action
            return
        self._open_actions.pop(event.id, None)
        if event.action in DESTRUCTIVE_ACTIONS:
            self._damage_end_seconds = max(self._damage_end_seconds, event.end_seconds)
        previous = self.last_end_by_window.get(event.heal_window_seconds, -math.inf)
        self.last_end_by_window[event.heal_window_seconds] = max(previous, event.end_seconds)

    @property
    def is_faulty(self) -> bool:
        return bool(self._open_actions)

    @property
    def last_end_seconds(self) -> float:
        if self._open_actions:
            return math.inf
        return max(self.last_end_by_window.values(), default=-math.inf)

    @property
    def last_damage_end_seconds(self) -> float:
        is_open = any(action in DESTRUCTIVE_ACTIONS for action in self._open_actions.values())
        return math.inf if is_open else self._damage_end_seconds


class _Intervals:
    """A union of time intervals."""

    def __init__(self) -> None:
        self._begins: list[float] = []
        self._ends: list[float] = []
        self.total_seconds = 0.0

    def add_interval(self, begin: float, end: float) -> None:
        first, last = bisect.bisect_left(self._ends, begin), bisect.bisect_right(self._begins, end)
        begins, ends = self._begins[first:last], self._ends[first:last]
        begin, end = min([begin, *begins]), max([end, *ends])
        self.total_seconds += end - begin - (sum(ends) - sum(begins))
        self._begins[first:last], self._ends[first:last] = [begin], [end]

    def iterate_from(self, seconds: float) -> Iterator[tuple[float, float]]:
        for index in range(bisect.bisect_right(self._ends, seconds), len(self._ends)):
            yield self._begins[index], self._ends[index]


class ReplicaSetHealth:
    def __init__(
        self, late_write_window: float, machine_indexes: Mapping[Role, Sequence[int]]
    ) -> None:
        self._late_write_window = late_write_window
        self._machine_indexes = machine_indexes
        self._events: dict[str, FaultEvent] = {}
        self._open_events: dict[str, FaultEvent] = {}
        self._ends: list[tuple[float, str]] = []  # of faults, ascending, with the event ID
        self._revisions: dict[str, int] = {}  # by event ID, ascending
        self._nodes: defaultdict[EventRole, dict[int, _NodeEvents]] = defaultdict(dict)
        self._stalls: dict[int, _Intervals] = {}  # by machine index
        self._last_damage_ids: dict[EventRole, str] = {}
        self._audited_seconds: dict[tuple[int, ...], float] = {}
        self.revision = 0  # counts the calls of `apply_event`

    @classmethod
    def from_spec(cls, spec: RunSpec, events: Iterable[FaultEvent] = ()) -> "ReplicaSetHealth":
        health = cls(spec.contract.late_write_window or 0.0, spec.machine_indexes)
        for event in events:
            health.apply_event(event)
        return health

    def apply_event(self, event: FaultEvent) -> None:
        """Add `event`, or replace the earlier state of the event with its ID."""
        previous = self._events.get(event.id)
        self._events[event.id] = event
        self.revision += 1
        self._revisions.pop(event.id, None)
        self._revisions[event.id] = self.revision
        if event.action == STALL_ACTION:
            assert event.end_seconds is not None
            stalls = self._stalls.setdefault(event.index, _Intervals())
            stalls.add_interval(event.begin_seconds, event.end_seconds)
            return
        node = self._nodes[event.role].setdefault(event.index, _NodeEvents())
        node.apply_event(event, is_new=previous is None)
        if previous is None and event.action in DESTRUCTIVE_ACTIONS:
            self._last_damage_ids[event.role] = event.id
        if event.end_seconds is None:
            self._open_events[event.id] = event
        elif previous is None or previous.end_seconds is None:
            self._open_events.pop(event.id, None)
            bisect.insort(self._ends, (event.end_seconds, event.id))

    def list_changes(self, since_revision: int) -> list[FaultEvent]:
        """Return the events that bring a copy from `since_revision` up to `self.revision`."""
        changed = itertools.takewhile(
            lambda item: item[1] > since_revision, reversed(self._revisions.items())
        )
        return _sort_by_begin(self._events[event_id] for event_id, _ in changed)

    def get_event(self, event_id: str) -> FaultEvent | None:
        return self._events.get(event_id)

    def get_open_events(self) -> list[FaultEvent]:
        """Return the faults of every role that have not ended. A stall is never among them."""
        return list(self._open_events.values())

    def get_recent_events(self, since_seconds: float) -> list[FaultEvent]:
        """Return the faults of every role that are open, or ended at or after `since_seconds`."""
        ends = self._ends[bisect.bisect_left(self._ends, (since_seconds, "")) :]
        ended = (self._events[event_id] for _, event_id in ends)
        return _sort_by_begin([*ended, *self._open_events.values()])

    def get_last_events(self, servers: Indexes, count: int) -> list[FaultEvent]:
        """Return the last `count` faults that affected `servers`, the oldest first."""
        nodes = self._select_store_nodes(servers)
        events = (self._events[event_id] for node in nodes for event_id in node.event_ids[-count:])
        return _sort_by_begin(events)[-count:]

    def get_last_damage(self, role: Role) -> FaultEvent | None:
        """Return the last fault that may have destroyed the data of a node of `role`."""
        return self._events.get(self._last_damage_ids.get(role, ""))

    def get_last_fault_begin(self, servers: Indexes) -> float:
        """Return -infinity if no fault has affected `servers`."""
        nodes = self._select_store_nodes(servers)
        return max((node.last_begin_seconds for node in nodes), default=-math.inf)

    def get_last_fault_end(self, servers: Indexes) -> float:
        """Return infinity during a fault, and -infinity if no fault has affected `servers`."""
        nodes = self._select_store_nodes(servers)
        return max((node.last_end_seconds for node in nodes), default=-math.inf)

    def get_heal_deadline(self, servers: Indexes, ended_only: bool = False) -> float:
        """Return when `servers` must have healed: 0 without a fault, and infinity during one.

        With `ended_only`, faults that are still open do not count.
        """
        nodes = self._select_store_nodes(servers)
        if not ended_only and any(node.is_faulty for node in nodes):
            return math.inf
        deadlines = (
            self.compute_deadline(servers, end_seconds, window)
            for node in nodes
            for window, end_seconds in node.last_end_by_window.items()
        )
        return max(deadlines, default=0.0)

    def compute_deadline(
        self, servers: Indexes, start_seconds: float, duration: float, hosts: Indexes = ()
    ) -> float:
        """Return `start_seconds + duration`, extended by the stalls that begin before the result.

        Every window that the store is given must be computed here. A stall counts if it is on the
        machine of one of `servers` or of the client `hosts`.
        """
        deadline, position = start_seconds + duration, start_seconds
        if not self._stalls or math.isinf(deadline):
            return deadline
        machines = self._select_stalled_machines("server", servers)
        machines |= self._select_stalled_machines("client", hosts)
        stalls = (self._stalls[machine].iterate_from(start_seconds) for machine in machines)
        for begin, end in heapq.merge(*stalls):
            if max(begin, position) >= deadline:
                break
            deadline += max(0.0, end - max(begin, position))
            position = max(position, end)
        return deadline

    def get_late_write_deadline(
        self, servers: Indexes, hosts: Indexes, since_seconds: float = -math.inf
    ) -> float:
        """Return from when an unknown write from `hosts` to `servers` can no longer land.

        `contract.late_write_window` counts from `since_seconds`, when the call returned or its
        process died. It starts again after each fault of the servers or the hosts, because the
        write can wait in a paused process, a mount or a socket. Infinity during such a fault.
        """
        nodes = [*self._select_store_nodes(servers), *self._select_nodes("client", hosts)]
        start_seconds = max([since_seconds, *(node.last_end_seconds for node in nodes)])
        return self.compute_deadline(servers, start_seconds, self._late_write_window, hosts)

    def get_stall_seconds(self) -> float:
        """Return the total duration of the stalls on the machine that was stalled longest."""
        return max((stalls.total_seconds for stalls in self._stalls.values()), default=0.0)

    def mark_audited(self, servers: Collection[int], as_of_seconds: float) -> None:
        """Record that a replica set was compared after its faults that ended by `as_of_seconds`."""
        self._audited_seconds[_make_key(servers)] = max(as_of_seconds, self.get_audit_time(servers))

    def get_audit_time(self, servers: Collection[int]) -> float:
        """Return the largest `as_of_seconds` of `mark_audited`, or -infinity."""
        return self._audited_seconds.get(_make_key(servers), -math.inf)

    def is_audited(self, servers: Collection[int]) -> bool:
        """Return whether a replica set has been audited since its last fault, if it had one."""
        return self.get_last_fault_end(servers) <= self.get_audit_time(servers)

    def get_stale_servers(self, servers: Collection[int]) -> list[int]:
        """Return the members of a replica set whose copy has not been audited since their fault."""
        audit_seconds = self.get_audit_time(servers)
        return [s for s in _make_key(servers) if self.get_last_fault_end([s]) > audit_seconds]

    def get_damaged_servers(self, servers: Collection[int]) -> list[int]:
        """Return the stale members whose copy a fault may have destroyed or corrupted."""
        nodes, audit_seconds = self._nodes["server"], self.get_audit_time(servers)
        return [
            server
            for server in self.get_stale_servers(servers)
            if server in nodes and nodes[server].last_damage_end_seconds > audit_seconds
        ]

    def _select_nodes(self, role: EventRole, indexes: Indexes) -> list[_NodeEvents]:
        nodes = self._nodes[role]
        if indexes is None:
            return list(nodes.values())
        return [nodes[index] for index in indexes if index in nodes]

    def _select_store_nodes(self, servers: Indexes) -> list[_NodeEvents]:
        return self._select_nodes("server", servers) + self._select_nodes("metadata", None)

    def _select_stalled_machines(self, role: Role, indexes: Indexes) -> set[int]:
        """A server that joined during the run has no known machine, so every stall counts."""
        machines = self._machine_indexes.get(role, ())
        if indexes is None or any(index >= len(machines) for index in indexes):
            return set(self._stalls)
        return {machines[index] for index in indexes} & self._stalls.keys()


def _make_key(servers: Collection[int]) -> tuple[int, ...]:
    return tuple(sorted(set(servers)))


def _sort_by_begin(events: Iterable[FaultEvent]) -> list[FaultEvent]:
    return sorted(events, key=lambda event: event.begin_seconds)
