"""What the fault timeline means for each replica set: deadlines, stalls and stale copies.

A replica set is given by its server indexes, so nothing here depends on one placement. `None` in
place of the servers means that any server may be involved. Times are run seconds. The cost of a
query does not grow with the number of past events.
"""

import bisect
import heapq
import itertools
import math
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Mapping, Sequence

from stamphunt.model.fault_event import STALL_ACTION, EventRole, FaultEvent
from stamphunt.model.fault_settings import DESTRUCTIVE_ACTIONS
from stamphunt.model.roles import Role
from stamphunt.model.run import RunSpec, select_metadata_machines
from stamphunt.model.stalls import StallCounter, extend_deadline, extend_heal_deadline

Indexes = Collection[int] | None

_LISTED_STALL_COUNT = 1024
_MAX_CACHED_WINDOWS = 1024
_MAX_LAST_EVENT_COUNT = 8  # of each node, for `get_last_events`
_POWER_LOSS_ACTIONS = ("power_loss", "external")  # an external fault may be one


class _NodeEvents:
    """The faults of one node."""

    def __init__(self) -> None:
        self.event_ids: list[str] = []
        self.last_begin_seconds = -math.inf
        self.last_end_seconds = -math.inf  # infinity during a fault
        self.last_damage_id = ""
        self.last_power_loss = -math.inf, ""  # the end and the ID of the last one that has ended
        self._damage_end_seconds = -math.inf
        self.damage_deadline = -math.inf  # of the ended destructive faults, without stalls
        self.open_actions: dict[str, str] = {}  # by event ID
        # Among faults with equal heal windows, the one that ended last has the latest deadline.
        self.last_end_by_window: dict[float, float] = {}

    def apply_event(self, event: FaultEvent) -> None:
        self.last_begin_seconds = max(self.last_begin_seconds, event.begin_seconds)
        if event.end_seconds is None:
            self.open_actions[event.id], self.last_end_seconds = event.action, math.inf
            return
        self.open_actions.pop(event.id, None)
        if event.action in _POWER_LOSS_ACTIONS:
            self.last_power_loss = max(self.last_power_loss, (event.end_seconds, event.id))
        if event.action in DESTRUCTIVE_ACTIONS:
            if event.end_seconds >= self._damage_end_seconds:
                self.last_damage_id = event.id
            self._damage_end_seconds = max(self._damage_end_seconds, event.end_seconds)
            self.damage_deadline = max(self.damage_deadline, event.heal_deadline_seconds)
        previous = self.last_end_by_window.get(event.heal_window_seconds, -math.inf)
        self.last_end_by_window[event.heal_window_seconds] = max(previous, event.end_seconds)
        if not self.open_actions:
            self.last_end_seconds = max(self.last_end_by_window.values())

    @property
    def last_damage_end_seconds(self) -> float:
        is_open = any(action in DESTRUCTIVE_ACTIONS for action in self.open_actions.values())
        return math.inf if is_open else self._damage_end_seconds


class ReplicaSetHealth:
    def __init__(
        self,
        late_write_window: float,
        machine_indexes: Mapping[Role, Sequence[int]],
        replica_count: int = 3,
    ) -> None:
        self._replica_count = replica_count
        self._late_write_window = late_write_window
        self._machine_indexes = machine_indexes
        self._metadata_machines = select_metadata_machines(machine_indexes)
        self._events: dict[str, FaultEvent] = {}
        self._open_events: dict[str, FaultEvent] = {}
        self._ends: list[tuple[float, str]] = []  # of faults, ascending, with the event ID
        self._revisions: dict[str, int] = {}  # by event ID, ascending
        self._nodes: defaultdict[EventRole, dict[int, _NodeEvents]] = defaultdict(dict)
        self._store = _NodeEvents()  # of all servers and the metadata service together
        self._most_stalled: dict[tuple[float, float, int], list[int]] = {}  # until the next event
        self._listed_stall_ids: deque[str] = deque()
        self.stalls: dict[int, StallCounter] = {}  # by machine index
        # The `replica_count` machines without a metadata node that have the largest totals.
        self._longest_stalled: list[int] = []
        self._stall_union = StallCounter()  # see `get_stall_seconds`
        self._last_damage_ids: dict[tuple[EventRole, str], str] = {}  # by role and action
        self._verified_seconds: dict[int, float] = {}  # by server
        self.damaged_servers: set[int] = set()  # see `is_damaged`
        self.suspect_servers: set[int] = set()  # see `has_suspects`
        self.archived_deadline = -math.inf  # the latest heal deadline of a removed event
        self.revision = 0  # counts the calls of `apply_event`

    @classmethod
    def from_spec(cls, spec: RunSpec, events: Iterable[FaultEvent] = ()) -> "ReplicaSetHealth":
        contract = spec.contract
        health = cls(
            contract.late_write_window or 0.0, spec.machine_indexes, contract.replica_count
        )
        for event in events:
            health.apply_event(event)
        return health

    def apply_event(self, event: FaultEvent) -> None:
        """Add `event`, or replace the earlier state of the event with its ID.

        A stall goes into its machine's counter. Only the latest ones stay in `list_changes`.
        """
        previous = self._events.get(event.id)
        self._events[event.id] = event
        self.revision += 1
        self._most_stalled.clear()
        self._revisions.pop(event.id, None)
        self._revisions[event.id] = self.revision
        if event.action == STALL_ACTION:
            assert event.end_seconds is not None
            counter = self.stalls.setdefault(event.index, StallCounter())
            counter.add_stall(event.begin_seconds, event.end_seconds)
            self._rank_machine(event.index)
            if event.index in self._list_union_machines():
                self._stall_union.add_stall(event.begin_seconds, event.end_seconds)
            if previous is None:
                self._listed_stall_ids.append(event.id)
            if len(self._listed_stall_ids) > _LISTED_STALL_COUNT:
                expired_id = self._listed_stall_ids.popleft()
                del self._events[expired_id], self._revisions[expired_id]
            return
        for index in event.node_indexes:
            node = self._nodes[event.role].setdefault(index, _NodeEvents())
            node.apply_event(event)
            if previous is None or index not in previous.node_indexes:
                node.event_ids.append(event.id)
        if event.role in ("server", "metadata"):
            self._store.apply_event(event)
        if event.role == "server":
            self._update_damage(event.index)
        if previous is None and event.action in DESTRUCTIVE_ACTIONS:
            self._last_damage_ids.pop((event.role, event.action), None)  # the latest is last
            self._last_damage_ids[event.role, event.action] = event.id
        if event.end_seconds is None:
            self._open_events[event.id] = event
        elif previous is None or previous.end_seconds is None:
            self._open_events.pop(event.id, None)
            bisect.insort(self._ends, (event.end_seconds, event.id))

    def load_stalls(self, counters: Mapping[int, StallCounter]) -> None:
        """Restore `stalls`. The union omits merged spans, because their overlap is unknown."""
        self.stalls.update(counters)
        for machine in counters:
            self._rank_machine(machine)
        spans = (span for item in self._list_union_machines() for span in self.stalls[item].spans)
        for begin, end, seconds in sorted(spans):
            if seconds >= end - begin:
                self._stall_union.add_stall(begin, end)

    def list_required_ids(self) -> set[str]:
        """Return the events from which a restarted coordinator derives the state of each node."""
        required = set(self._last_damage_ids.values())
        for node in (node for nodes in self._nodes.values() for node in nodes.values()):
            required.update(node.event_ids[-_MAX_LAST_EVENT_COUNT:], [node.last_damage_id])
            required.update(filter(None, [node.last_power_loss[1]]))
        return required

    def remove_events(self, events: Collection[FaultEvent]) -> None:
        """Forget ended faults that are not required. The deadlines that they caused remain."""
        for event in events:
            del self._events[event.id], self._revisions[event.id]
            for index in event.node_indexes:
                self._nodes[event.role][index].event_ids.remove(event.id)
        self._ends = [item for item in self._ends if item[1] in self._events]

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

    def list_open_actions(self, servers: Collection[int]) -> list[str]:
        nodes = self._select_nodes("server", servers)
        return [action for node in nodes for action in node.open_actions.values()]

    def get_recent_events(self, since_seconds: float) -> list[FaultEvent]:
        """Return the faults of every role that are open, or ended at or after `since_seconds`."""
        ends = self._ends[bisect.bisect_left(self._ends, (since_seconds, "")) :]
        ended = (self._events[event_id] for _, event_id in ends)
        return _sort_by_begin([*ended, *self._open_events.values()])

    def get_last_events(self, servers: Indexes, count: int) -> list[FaultEvent]:
        """Return the last `count` faults that affected `servers`, the oldest first.

        Beyond _MAX_LAST_EVENT_COUNT, archived ones are missing.
        """
        nodes = self._select_nodes("server", servers) + self._select_nodes("metadata", None)
        event_ids = dict.fromkeys(item for node in nodes for item in node.event_ids[-count:])
        return _sort_by_begin(self._events[item] for item in event_ids)[-count:]

    def get_last_damage(
        self, role: Role, actions: Collection[str] = DESTRUCTIVE_ACTIONS
    ) -> FaultEvent | None:
        """Return the last fault of `actions` that may have destroyed data on a node of `role`."""
        events = (self._events[event_id] for event_id in reversed(self._last_damage_ids.values()))
        return next((e for e in events if e.role == role and e.action in actions), None)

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
        if not ended_only and any(node.last_end_seconds == math.inf for node in nodes):
            return math.inf
        last_ends: dict[float, float] = {}  # by heal window
        for node in nodes:
            for window, end_seconds in node.last_end_by_window.items():
                last_ends[window] = max(end_seconds, last_ends.get(window, end_seconds))
        deadlines = (
            extend_heal_deadline(self._select_stalls(servers, end, window), end, window)
            for window, end in last_ends.items()
        )
        return max(deadlines, default=0.0)

    def compute_deadline(
        self, servers: Indexes, start_seconds: float, duration: float, hosts: Indexes = ()
    ) -> float:
        """Return `start_seconds + duration`, extended by the stalls that begin before the result.

        Every window that the store is given, apart from a fault's, must be computed here.
        """
        counters = self._select_stalls(servers, start_seconds, duration, hosts)
        return extend_deadline(counters, start_seconds, duration)

    def _select_stalls(
        self, servers: Indexes, start_seconds: float, duration: float, hosts: Indexes = ()
    ) -> list[StallCounter]:
        """Return those of the machines of the metadata nodes, `servers` and the client `hosts`.

        Unknown servers count as the `replica_count` machines that were stalled longest, since no
        extent is on more.
        """
        if not self.stalls or math.isinf(start_seconds + duration):
            return []

        def select_machines(role: Role, indexes: Indexes, max_count: int) -> set[int]:
            machines = self._machine_indexes.get(role, ())
            known = [machines[index] for index in indexes or () if index < len(machines)]
            # A server that joined during the run has no known machine.
            if unknown_count := max_count if indexes is None else len(indexes) - len(known):
                known += self._list_most_stalled(start_seconds, duration, unknown_count)
            return {machine for machine in known if machine in self.stalls}

        selected = select_machines("server", servers, max(self._replica_count, 1))
        selected |= self._metadata_machines & self.stalls.keys()
        if hosts != ():
            selected |= select_machines("client", hosts, 1)
        return [self.stalls[item] for item in selected]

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
        """Return for how long stalls have suspended the window of unknown servers.

        As in `compute_deadline`, that is the union over the machines of the metadata nodes and the
        `replica_count` others that were stalled longest. The union also has the stalls of machines
        that have since left that ranking, so the totals of the current ones are its upper bound.
        """
        totals = [self.stalls[machine].total_seconds for machine in self._list_union_machines()]
        return max([*totals, min(self._stall_union.total_seconds, math.fsum(totals))])

    def mark_verified(self, server: int, as_of_seconds: float) -> None:
        """Record that all writes to `server` up to `as_of_seconds` are on it, or are reported."""
        self._verified_seconds[server] = max(as_of_seconds, self.get_verified_time(server))
        self._update_damage(server)

    def get_verified_time(self, server: int) -> float:
        """Return the largest `as_of_seconds` of `mark_verified`, or -infinity."""
        return self._verified_seconds.get(server, -math.inf)

    def is_verified(self, server: int) -> bool:
        """Return whether `server` has had no fault since its copies were last verified."""
        return self.get_last_fault_end([server]) <= self.get_verified_time(server)

    def get_last_damage_end(self, server: int) -> float:
        """Like `get_last_fault_end`, for the faults that may destroy or corrupt its copies."""
        node = self._nodes["server"].get(server)
        return node.last_damage_end_seconds if node else -math.inf

    def get_last_loss_end(self, server: int) -> float:
        """Like `get_last_damage_end`, with the faults that may drop unsynced data."""
        if (node := self._nodes["server"].get(server)) is None:
            return -math.inf
        is_open = any(action in _POWER_LOSS_ACTIONS for action in node.open_actions.values())
        return math.inf if is_open else max(node.last_damage_end_seconds, node.last_power_loss[0])

    def get_damage_deadline(self, server: int) -> float:
        """Return when the heal windows of those faults end, without stalls or later faults."""
        node = self._nodes["server"].get(server)
        return max(node.last_damage_end_seconds, node.damage_deadline) if node else -math.inf

    def is_damaged(self, server: int) -> bool:
        """Return whether a fault may have destroyed copies on `server` that are not yet restored.

        Matching blocks prove neither that the copies are durable, nor that the store has restored
        its other files. So this lasts at least for the heal window of that fault.
        """
        return self.get_verified_time(server) < self.get_damage_deadline(server)

    def has_suspects(self, servers: Collection[int]) -> bool:
        """Return whether a difference on `servers` needs a heal window without a new fault."""
        return not self.suspect_servers.isdisjoint(servers)

    def _update_damage(self, server: int) -> None:
        if self.is_damaged(server):
            self.damaged_servers.add(server)
        else:
            self.damaged_servers.discard(server)

    def _rank_machine(self, machine: int) -> None:
        """Call it when the total of `machine` has grown."""
        if machine not in self._metadata_machines and machine not in self._longest_stalled:
            self._longest_stalled = heapq.nlargest(
                max(self._replica_count, 1),
                [*self._longest_stalled, machine],
                key=lambda item: self.stalls[item].total_seconds,
            )

    def _list_union_machines(self) -> list[int]:
        return [*self._longest_stalled, *(self._metadata_machines & self.stalls.keys())]

    def _list_most_stalled(self, start_seconds: float, duration: float, count: int) -> list[int]:
        def get_own_deadline(machine: int) -> float:
            return extend_deadline([self.stalls[machine]], start_seconds, duration)

        if (key := (start_seconds, duration, count)) not in self._most_stalled:
            if len(self._most_stalled) > _MAX_CACHED_WINDOWS:
                self._most_stalled.clear()
            stalled = [m for m, item in self.stalls.items() if item.spans[-1].end > start_seconds]
            self._most_stalled[key] = heapq.nlargest(count, stalled, get_own_deadline)
        return self._most_stalled[key]

    def _select_nodes(self, role: EventRole, indexes: Indexes) -> list[_NodeEvents]:
        nodes = self._nodes[role]
        if indexes is None:
            return list(nodes.values())
        return [nodes[index] for index in indexes if index in nodes]

    def _select_store_nodes(self, servers: Indexes) -> list[_NodeEvents]:
        if servers is None:
            return [self._store]
        return self._select_nodes("server", servers) + self._select_nodes("metadata", None)


def _sort_by_begin(events: Iterable[FaultEvent]) -> list[FaultEvent]:
    return sorted(events, key=lambda event: event.begin_seconds)
