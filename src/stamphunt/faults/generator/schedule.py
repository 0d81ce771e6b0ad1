"""The simplest source of faults: a scenario's `[[faults]]` tables. No I/O."""

import heapq
import math
import random
from collections import defaultdict
from typing import NamedTuple

from msgspec import structs

from stamphunt.faults.generator.safety import is_awaiting_audit, is_survivable
from stamphunt.faults.generator.state import PlannedFault, StoreState
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.model.roles import Role
from stamphunt.model.run import RunSpec

_MIN_LATENESS_SECONDS = 1.0  # before a repetition is skipped


class _Occurrence(NamedTuple):
    seconds: float  # from the start of the phase
    fault_index: int  # in the scenario's `faults`
    number: int


def get_table_index(event_id: str) -> int | None:
    """Return the index of the `[[faults]]` table that an event is from, if it is from one."""
    prefix = event_id.partition("-")[0]
    return int(prefix) if prefix.isdecimal() else None


def needs_placement(fault: FaultSettings) -> bool:
    return fault.guarded or (fault.action == "corrupt_disk" and fault.file is None)


class FaultSchedule:
    """Implements FaultSource for the tables of one phase."""

    def __init__(self, spec: RunSpec, phase: str) -> None:
        self._spec = spec
        self._faults = spec.scenario.faults
        self._indexes = {fault.id: index for index, fault in enumerate(self._faults)}
        # Heaps by `guarded`. The guarded faults keep their order and spacing when one has to wait.
        self._queues: dict[bool, list[_Occurrence]] = {False: [], True: []}
        self._guard_delay_seconds = 0.0
        self._successors: defaultdict[int, list[int]] = defaultdict(list)
        self._waiting_indexes: list[int] = []  # of faults whose predecessor has started
        self.wait_seconds = 0.0
        for index, fault in enumerate(self._faults):
            if fault.phase == phase and fault.predecessor_id:
                self._successors[self._indexes[fault.predecessor_id]].append(index)
            elif fault.phase == phase:
                self._add_occurrence(index, 0)

    def select_next_faults(self, state: StoreState) -> list[PlannedFault]:
        """Return at most one occurrence, so that the next one sees it in `state.health`."""
        self.wait_seconds = math.inf
        occurrence = self._take_successor(state) or self._take_timed_occurrence(state)
        if occurrence is None:
            return []
        self.wait_seconds = 0.0
        self._waiting_indexes += self._successors.pop(occurrence.fault_index, [])
        planned = (
            self._plan_fault(occurrence, slot, node_index, state)
            for slot, node_index in enumerate(self._select_nodes(occurrence, state))
        )
        return [fault for fault in planned if state.health.get_event(fault.event_id) is None]

    def _add_occurrence(self, fault_index: int, number: int) -> None:
        fault = self._faults[fault_index]
        period = fault.every or 0.0
        seconds = (period if fault.at is None else fault.at) + number * period
        is_past_load = fault.phase == "load" and seconds >= self._spec.scenario.duration
        if not number or (period and not is_past_load):
            heapq.heappush(self._queues[fault.guarded], _Occurrence(seconds, fault_index, number))

    def _take_timed_occurrence(self, state: StoreState) -> _Occurrence | None:
        for is_guarded, queue in self._queues.items():
            while queue:
                occurrence, fault = queue[0], self._faults[queue[0].fault_index]
                lateness = state.phase_seconds - occurrence.seconds
                lateness -= self._guard_delay_seconds if is_guarded else 0.0
                if lateness < 0:
                    self.wait_seconds = min(self.wait_seconds, -lateness)
                    break
                has_begun = state.health.get_event(_make_event_id(occurrence, 0)) is not None
                if not has_begun and self._must_wait(fault, state):
                    self._guard_delay_seconds += lateness if is_guarded else 0.0
                    break
                heapq.heappop(queue)
                self._add_occurrence(occurrence.fault_index, occurrence.number + 1)
                # After a stall, a periodic fault starts once, not once per missed period.
                if not fault.every or lateness < max(fault.every, _MIN_LATENESS_SECONDS):
                    return occurrence
        return None

    def _take_successor(self, state: StoreState) -> _Occurrence | None:
        for index in list(self._waiting_indexes):
            fault, occurrence = self._faults[index], _Occurrence(state.phase_seconds, index, 0)
            lateness = state.now_seconds - self._get_reference_time(fault, state) - (fault.at or 0)
            has_begun = state.health.get_event(_make_event_id(occurrence, 0)) is not None
            if has_begun or (lateness >= 0 and not self._must_wait(fault, state)):
                self._waiting_indexes.remove(index)
                return occurrence
            if lateness < 0:
                self.wait_seconds = min(self.wait_seconds, -lateness)
            elif lateness > self._spec.contract.heal_window:
                self._waiting_indexes.remove(index)
        return None

    def _get_reference_time(self, fault: FaultSettings, state: StoreState) -> float:
        """Return when the predecessor took effect or ended on all of its nodes, or infinity."""
        predecessor = _Occurrence(0.0, self._indexes[fault.predecessor_id], 0)
        times = []
        for slot in range(self._faults[predecessor.fault_index].node_count):
            event = state.health.get_event(_make_event_id(predecessor, slot))
            assert event is not None
            seconds = event.end_seconds if fault.after_end_of else event.applied_seconds
            times.append(math.inf if seconds is None else seconds)
        return max(times)

    def _must_wait(self, fault: FaultSettings, state: StoreState) -> bool:
        if state.placement is None:
            return needs_placement(fault)
        if not fault.guarded:
            return False
        contract = self._spec.contract
        if not all(is_survivable(fault.action, node, contract, state) for node in fault.nodes):
            return True
        # A set that has been free of faults for half of a heal window is left alone for the rest.
        return not fault.predecessor_id and any(
            state.health.get_last_fault_end(servers) < state.now_seconds - contract.heal_window / 2
            and is_awaiting_audit(servers, self._spec, state)
            for servers in state.placement.get_sets(fault.nodes)
        )

    def _select_nodes(self, occurrence: _Occurrence, state: StoreState) -> list[int]:
        """Return the victims. They follow from the seed, except where a wipe would lose data."""
        fault = self._faults[occurrence.fault_index]
        if fault.nodes:
            return fault.nodes
        if fault.destroys_copies and (damage := _find_unhealed_damage(fault.role, state)):
            return [damage.index]
        seed = f"{self._spec.scenario.seed}/{occurrence.fault_index}/{occurrence.number}"
        node_count = self._spec.get_node_count(fault.role)
        return random.Random(seed).sample(range(node_count), fault.count)

    def _plan_fault(
        self, occurrence: _Occurrence, slot: int, node_index: int, state: StoreState
    ) -> PlannedFault:
        event_id, fault = _make_event_id(occurrence, slot), self._faults[occurrence.fault_index]
        if fault.action == "corrupt_disk" and fault.file is None and state.placement:
            generator = random.Random(f"{self._spec.scenario.seed}/{event_id}")
            sets = state.placement.get_sets([node_index])
            fault = structs.replace(
                fault, **state.placement.draw_range(sets, fault.block_count, generator)
            )
        return PlannedFault(event_id, fault, node_index)


def _make_event_id(occurrence: _Occurrence, slot: int) -> str:
    """Return the ID of the event on the occurrence's `slot`-th node."""
    return f"{occurrence.fault_index}-{occurrence.number}-{slot}"


def _find_unhealed_damage(role: Role, state: StoreState) -> FaultEvent | None:
    """Return the last destructive fault, unless a whole heal window without faults followed it.

    Until then some data may have one copy, so only that same node is safe to damage.
    """
    if (damage := state.health.get_last_damage(role)) is None:
        return None
    deadline = damage.begin_seconds
    for event in state.health.get_recent_events(damage.begin_seconds):
        if event.role in (role, "metadata"):
            if event.begin_seconds > deadline:
                return None
            end_seconds = math.inf if event.end_seconds is None else event.end_seconds
            window = event.heal_window_seconds
            deadline = max(deadline, state.health.compute_deadline(None, end_seconds, window))
    return damage if state.now_seconds < deadline else None
