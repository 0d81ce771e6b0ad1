"""Starts `[[faults]]` tables at their times: a scenario's, or those of one sequence. No I/O."""

import heapq
import math
import random
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec import structs

from stamphunt.faults.generator.aiming import (
    aim_damage,
    get_load_lead,
    get_reading_time,
    list_load_overrides,
)
from stamphunt.faults.generator.safety import (
    can_start,
    is_awaiting_verification,
    is_placement_known,
    may_lose_copies,
)
from stamphunt.faults.generator.state import (
    PlannedFault,
    SourceRequests,
    StoreState,
    get_server_set,
)
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import (
    DESTRUCTIVE_ACTIONS,
    DISK_DAMAGE_ACTIONS,
    FaultSettings,
    count_occurrences,
)
from stamphunt.model.roles import Role
from stamphunt.model.run import RunSpec

_MAX_UPCOMING_COUNT = 32  # of the timed faults, whose requests are made in advance
# Of the heal window. A generated step that must wait longer has missed its moment.
_GENERATED_WAIT_FRACTION = 0.1
_MAX_LATENESS_SECONDS = 1.0  # a listed fault that is later postpones the following ones


class _Occurrence(NamedTuple):
    seconds: float  # from the start of the phase
    fault_index: int  # in the scenario's `faults`
    number: int


def needs_placement(fault: FaultSettings) -> bool:
    is_drawn = fault.file is None or fault.aim == "recent"
    return fault.guarded or (fault.action == "corrupt_disk" and is_drawn)


class FaultSchedule:
    """Implements FaultSource for the tables of one phase.

    A listed fault that falls due in an outage of the coordinator or the metadata store starts
    afterwards. The following ones keep their distance from it, so no two coincide that did not.
    """

    def __init__(
        self,
        spec: RunSpec,
        phase: str,
        generated: Sequence[FaultSettings] | None = None,
        heal_times: deque[float] | None = None,
        begun_counts: Mapping[int, int] | None = None,
    ) -> None:
        """`generated` replaces the scenario's tables. The heal times seen go to `heal_times`.

        `begun_counts` has the occurrences that earlier coordinators have started, by table index.
        """
        self._begun_counts = begun_counts or {}
        self._spec = spec
        self._is_generated = generated is not None
        wait_fraction = _GENERATED_WAIT_FRACTION if self._is_generated else 1
        self._max_wait_seconds = wait_fraction * spec.contract.heal_window
        self._faults = spec.scenario.faults if generated is None else generated
        self._heal_times = deque(maxlen=0) if heal_times is None else heal_times
        self._indexes = {fault.id: index for index, fault in enumerate(self._faults)}
        # Heaps by `guarded`. The guarded faults keep their order and spacing when one has to wait.
        self._queues: dict[bool, list[_Occurrence]] = {False: [], True: []}
        self._guard_delay_seconds = 0.0
        self._outage_delay_seconds = 0.0  # of both heaps
        self._order_wait_seconds = 0.0
        self._settled_seconds = -math.inf  # of the phase: every fault due by then has been ordered
        self._successors: defaultdict[int, list[int]] = defaultdict(list)
        # By the index of each fault whose predecessor has started. Infinite until it is known.
        self._due_seconds: dict[int, float] = {}
        self._running: list[_Occurrence] = []
        self._transient_ranges: dict[str, dict[str, int | None]] = {}  # by sequence ID
        self.wait_seconds = 0.0
        for index, fault in enumerate(self._faults):
            if fault.phase != phase or fault.max_count == 0:
                continue
            if fault.predecessor_id:
                self._successors[self._indexes[fault.predecessor_id]].append(index)
            else:
                self._add_occurrence(index, 0)

    def select_next_faults(self, state: StoreState) -> list[PlannedFault]:
        """Return at most one occurrence, so that the next one sees it in `state.health`."""
        self.wait_seconds = math.inf
        self._running = [item for item in self._running if self._is_open(item, state)]
        if self._order_wait_seconds > _MAX_LATENESS_SECONDS:
            return []
        occurrence = self._take_successor(state) or self._take_timed_occurrence(state)
        if occurrence is None:
            if not self._order_wait_seconds:
                self._settled_seconds = state.phase_seconds
            return []
        self.wait_seconds = 0.0
        successors = self._successors.pop(occurrence.fault_index, [])
        self._due_seconds |= dict.fromkeys(successors, math.inf)
        self._running.append(occurrence)
        planned = (
            self._plan_fault(occurrence, slot, node_index, state)
            for slot, node_index in enumerate(self._select_nodes(occurrence, state))
        )
        return [fault for fault in planned if state.health.get_event(fault.event_id) is None]

    def set_order_wait(self, seconds: float) -> None:
        """Say for how long the oldest order of its faults has waited for the metadata store."""
        if seconds < self._order_wait_seconds:
            self._postpone_faults(self._order_wait_seconds)
        self._order_wait_seconds = seconds

    def has_reached(self, phase_seconds: float) -> bool:
        """Return whether outages no longer keep it from the faults before `phase_seconds`."""
        is_pending = self._due_seconds or self._order_wait_seconds or any(self._queues.values())
        if not (is_pending or self._outage_delay_seconds):
            return True
        return self._settled_seconds - self._outage_delay_seconds >= phase_seconds

    def add_requests(self, requests: SourceRequests, state: StoreState) -> None:
        spec, now = self._spec, state.now_seconds
        for index, delay in self._get_delays(state).items():
            fault = self._faults[index]
            if fault.after_heal_of and fault.sequence_servers and delay == math.inf:
                requests.status_sets.append(get_server_set(fault))
            if fault.aim == "recent":
                requests.aimed_servers += fault.nodes
            if fault.load != "steady" and delay <= get_load_lead(fault, spec.contract.heal_window):
                requests.load_overrides += list_load_overrides(fault, None, spec, now)
        for item in self._running:
            if (fault := self._faults[item.fault_index]).load != "steady":
                event = self._get_event(item, state)
                requests.load_overrides += list_load_overrides(fault, event, spec, now)

    def get_idle_seconds(self, state: StoreState) -> float:
        """Return for how long only a change of its own events affects its faults and requests."""
        seconds = math.inf
        for item in self._running:
            reading = get_reading_time(self._faults[item.fault_index], self._get_event(item, state))
            if reading >= state.now_seconds:
                seconds = min(seconds, reading - state.now_seconds)
        for index, delay in self._get_delays(state).items():
            fault = self._faults[index]
            predecessor = state.health.get_event(fault.after_heal_of)
            if delay == math.inf and predecessor and predecessor.end_seconds is not None:
                return 0.0
            lead = get_load_lead(fault, self._spec.contract.heal_window)
            seconds = min(seconds, delay - lead if delay > lead else max(delay, 0.0))
        return seconds

    def is_finished(self, state: StoreState) -> bool:
        """Return whether every fault has ended, or will never start."""
        is_running = any(self._is_open(item, state) for item in self._running)
        return not (is_running or self._due_seconds or any(self._queues.values()))

    def list_unstarted_faults(self, state: StoreState) -> list[FaultSettings]:
        events = (self._get_event(_Occurrence(0.0, i, 0), state) for i in range(len(self._faults)))
        return [fault for fault, event in zip(self._faults, events, strict=True) if event is None]

    def _get_delays(self, state: StoreState) -> dict[int, float]:
        """Return the seconds until the upcoming faults are due, by index."""
        delays = {index: time - state.now_seconds for index, time in self._due_seconds.items()}
        for is_guarded, queue in self._queues.items():
            shift = self._get_queue_delay(is_guarded) - state.phase_seconds
            delays |= {o.fault_index: o.seconds + shift for o in queue[:_MAX_UPCOMING_COUNT]}
        return delays

    def _get_queue_delay(self, is_guarded: bool) -> float:
        return self._outage_delay_seconds + is_guarded * self._guard_delay_seconds

    def _postpone_faults(self, lateness: float) -> None:
        if lateness > _MAX_LATENESS_SECONDS and not self._is_generated:
            self._outage_delay_seconds += lateness

    def _make_event_id(self, occurrence: _Occurrence, slot: int) -> str:
        """Return the ID of the event on the occurrence's `slot`-th node."""
        if self._is_generated:  # such a table has one node
            return self._faults[occurrence.fault_index].id
        return f"{occurrence.fault_index}-{occurrence.number}-{slot}"

    def _get_event(self, item: _Occurrence, state: StoreState, slot: int = 0) -> FaultEvent | None:
        return state.health.get_event(self._make_event_id(item, slot))

    def _is_open(self, occurrence: _Occurrence, state: StoreState) -> bool:
        event = self._get_event(occurrence, state)
        return event is not None and event.end_seconds is None

    def _add_occurrence(self, fault_index: int, number: int) -> None:
        fault = self._faults[fault_index]
        period = fault.every or 0.0
        first_seconds = period if fault.at is None else fault.at
        load_count = count_occurrences(fault, first_seconds, self._spec.scenario.duration)
        is_past_load = fault.phase == "load" and number >= load_count
        is_allowed = fault.max_count is None or number < fault.max_count
        if is_allowed and (not number or (period and not is_past_load)):
            seconds = first_seconds + number * period
            heapq.heappush(self._queues[fault.guarded], _Occurrence(seconds, fault_index, number))

    def _take_timed_occurrence(self, state: StoreState) -> _Occurrence | None:
        for is_guarded, queue in self._queues.items():
            while queue:
                occurrence, fault = queue[0], self._faults[queue[0].fault_index]
                lateness = state.phase_seconds - occurrence.seconds
                lateness -= self._get_queue_delay(is_guarded)
                if lateness < 0:
                    self.wait_seconds = min(self.wait_seconds, -lateness)
                    break
                event = self._get_event(occurrence, state)
                begun_count = self._begun_counts.get(occurrence.fault_index, 0)
                is_archived = event is None and occurrence.number < begun_count
                if not (event or is_archived) and self._must_wait(fault, state):
                    self._guard_delay_seconds += lateness if is_guarded else 0.0
                    is_overdue = self._guard_delay_seconds > self._max_wait_seconds
                    if self._is_generated and is_overdue:
                        queue.clear()
                    break
                heapq.heappop(queue)
                self._add_occurrence(occurrence.fault_index, occurrence.number + 1)
                if is_archived:
                    continue
                if event:  # restore the delay with which an earlier coordinator has started it
                    lateness -= state.now_seconds - event.begin_seconds
                if event and is_guarded:
                    self._guard_delay_seconds += max(lateness, 0.0)
                else:
                    self._postpone_faults(lateness)
                return occurrence
        return None

    def _take_successor(self, state: StoreState) -> _Occurrence | None:
        for index, seconds in list(self._due_seconds.items()):
            fault, occurrence = self._faults[index], _Occurrence(state.phase_seconds, index, 0)
            has_begun = self._get_event(occurrence, state) is not None
            due_seconds = self._find_due_time(fault, state) if seconds == math.inf else seconds
            if due_seconds is None or self._has_missed_predecessor(fault, state):
                del self._due_seconds[index]
                continue
            self._due_seconds[index], lateness = due_seconds, state.now_seconds - due_seconds
            if has_begun or (lateness >= 0 and not self._must_wait(fault, state)):
                del self._due_seconds[index]
                outage_seconds = state.phase_seconds - self._settled_seconds
                self._postpone_faults(0.0 if has_begun else min(lateness, outage_seconds))
                return occurrence
            if lateness < 0:
                self.wait_seconds = min(self.wait_seconds, -lateness)
            elif lateness > self._max_wait_seconds or (
                self._is_generated and may_lose_copies(fault) and is_placement_known(state)
            ):
                del self._due_seconds[index]
        return None

    def _find_due_time(self, fault: FaultSettings, state: StoreState) -> float | None:
        """Return infinity before the event that times `fault`, and None if it will never occur."""
        predecessor = _Occurrence(0.0, self._indexes[fault.predecessor_id], 0)
        times = []
        for slot in range(self._faults[predecessor.fault_index].node_count):
            if (event := self._get_event(predecessor, state, slot)) is None:
                return None  # it is archived
            seconds = event.applied_seconds if fault.after_start_of else event.end_seconds
            seconds = event.triggered_seconds if fault.after_trigger_of else seconds
            has_ended = event.end_seconds is not None
            if (seconds is None and has_ended) or (event.error and fault.guarded):
                return None
            if seconds is None or (fault.after_heal_of and not _is_healed(fault, event, state)):
                return math.inf
            times.append(seconds)
        if fault.after_heal_of:
            self._heal_times.append(state.now_seconds - max(times))
            times = [state.now_seconds]
        lead = get_load_lead(fault, self._spec.contract.heal_window) if fault.load == "pause" else 0
        return max(times) + max(fault.at or 0.0, lead)

    def _has_missed_predecessor(self, fault: FaultSettings, state: StoreState) -> bool:
        """A generated step that had to overlap its predecessor would not be of its class."""
        event = state.health.get_event(fault.after_start_of or fault.after_trigger_of)
        return self._is_generated and event is not None and event.end_seconds is not None

    def _must_wait(self, fault: FaultSettings, state: StoreState) -> bool:
        if state.placement is None:
            return needs_placement(fault)
        if not fault.guarded:
            return False
        if not can_start(fault, self._spec, state):
            return True
        if fault.predecessor_id or self._is_generated:
            return False
        # A server that has had no fault for half of a heal window is left alone for the rest.
        earliest = state.now_seconds - self._spec.contract.heal_window / 2
        servers = fault.sequence_servers or fault.nodes
        return state.health.has_suspects(servers) or any(
            state.health.get_last_fault_end([server]) < earliest
            and is_awaiting_verification(server, self._spec, state)
            for server in fault.sequence_servers or set().union(*state.placement.get_sets(servers))
        )

    def _select_nodes(self, occurrence: _Occurrence, state: StoreState) -> list[int]:
        """Return the victims. They follow from the seed, except where a wipe would lose data."""
        fault = self._faults[occurrence.fault_index]
        if fault.nodes or fault.sides:
            return fault.nodes or [0]
        if fault.destroys_copies and (damage := _find_unhealed_damage(fault.role, state)):
            return [damage.index]
        seed = f"{self._spec.scenario.seed}/{occurrence.fault_index}/{occurrence.number}"
        indexes = self._spec.list_victim_indexes(fault.role)
        return random.Random(seed).sample(indexes, min(fault.count, len(indexes)))

    def _plan_fault(
        self, occurrence: _Occurrence, slot: int, node_index: int, state: StoreState
    ) -> PlannedFault:
        fault = self._faults[occurrence.fault_index]
        event_id = self._make_event_id(occurrence, slot)
        if fault.action == "corrupt_disk":
            generator = random.Random(f"{self._spec.scenario.seed}/{event_id}")
            fault = aim_damage(fault, node_index, self._spec, state, generator)
        if fault.damage == "transient" and fault.sequence_id:  # the same blocks on each member
            keys = {"file": fault.file, "block": fault.block, "block_count": fault.block_count}
            keys = self._transient_ranges.setdefault(fault.sequence_id, keys)
            fault = structs.replace(fault, **keys)
        return PlannedFault(event_id, fault, node_index)


def _is_healed(fault: FaultSettings, predecessor: FaultEvent, state: StoreState) -> bool:
    """Return whether the store or the audit says so, or else whether the heal window has passed."""
    health, servers = state.health, get_server_set(fault) or (predecessor.index,)
    latest = state.statuses.get(servers)
    end_seconds = health.get_last_fault_end(servers)
    if latest and latest.status.is_healed and latest.queried_seconds > end_seconds:
        return True
    is_overdue = state.now_seconds >= health.get_heal_deadline(servers)
    return is_overdue or all(map(health.is_verified, servers))


def _find_unhealed_damage(role: Role, state: StoreState) -> FaultEvent | None:
    """Return the fault whose node is the only one that is safe to damage, if there is one.

    A wipe or a corruption has priority over a later command, which may have destroyed nothing.
    """
    for actions in DISK_DAMAGE_ACTIONS, DESTRUCTIVE_ACTIONS:
        damage = state.health.get_last_damage(role, actions)
        if damage is not None and _is_unhealed(damage, state):
            return damage
    return None


def _is_unhealed(damage: FaultEvent, state: StoreState) -> bool:
    """Some data may have one copy until a whole heal window without faults has followed it."""
    deadline = max(damage.begin_seconds, state.health.archived_deadline)
    for event in state.health.get_recent_events(damage.begin_seconds):
        if event.role in (damage.role, "metadata"):
            if event.begin_seconds > deadline:
                return False
            end_seconds = math.inf if event.end_seconds is None else event.end_seconds
            window = event.heal_window_seconds
            deadline = max(deadline, state.health.compute_deadline(None, end_seconds, window))
    return state.now_seconds < deadline
