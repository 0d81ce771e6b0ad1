"""The fault generator: runs fault sequences on many replica sets at once. No I/O.

A sequence reserves its set's servers until that set has been audited, which gives the set a heal
window without faults. Its faults also reach the other sets of those servers. So that these are
audited too, no sequence starts next to a set whose audit has been held up for a heal window.
"""

import math
import random
from collections.abc import Iterable

from stamphunt.faults.generator.safety import is_awaiting_audit
from stamphunt.faults.generator.sequence import END_MARGIN_SECONDS, FaultSequence, SequenceContext
from stamphunt.faults.generator.state import PlacementIndex, PlannedFault, ServerSet, StoreState
from stamphunt.faults.generator.steps import StepWeights
from stamphunt.faults.protocol import ServerCapabilities
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.fault_settings import FAULT_ACTIONS, FaultAction
from stamphunt.model.run import RunSpec

SEQUENCE_PREFIX = "s"

_SCAN_INTERVAL_SECONDS = 0.2
_MAX_SCANNED_SETS = 500
_START_DELAY_SECONDS = (0.1, 0.5)  # leaves time to ask for the set's primary
_STEP_COUNT_WEIGHTS = (1, 3, 3, 3)


def list_possible_actions(capabilities: Iterable[ServerCapabilities]) -> list[FaultAction]:
    possible = {action for item in capabilities for action in item.actions}
    return [action for action in FAULT_ACTIONS if action in possible]


class FaultGenerator:
    """Implements FaultSource for `[fault_generator]`."""

    def __init__(self, spec: RunSpec, coverage: FaultCoverage, first_number: int = 1) -> None:
        """`coverage` has the sequences so far. `first_number` continues their numbering."""
        assert spec.scenario.fault_generator is not None
        self._spec = spec
        self._settings = spec.scenario.fault_generator
        self._weights = StepWeights(coverage, self._settings.prefer_uncovered)
        self._random = random.Random(f"{spec.scenario.seed}/generator/{first_number}")
        self._next_number = first_number
        self._context: SequenceContext | None = None
        self._sequences: list[FaultSequence] = []
        self._reached_seconds: dict[ServerSet, float] = {}  # by the first sequence since its audit
        self._next_scan_seconds = -math.inf
        self.wait_seconds = 0.0
        self.watched_sets: list[ServerSet] = []  # those whose status the next state should have

    def select_next_faults(self, state: StoreState) -> list[PlannedFault]:
        """Return at most one step, so that the safety check of the next one sees it."""
        if state.now_seconds >= self._next_scan_seconds and state.placement and state.capabilities:
            self._next_scan_seconds = state.now_seconds + _SCAN_INTERVAL_SECONDS
            self._release_sequences(state, state.placement)
            self._start_sequences(state, state.placement)
            self.watched_sets = [
                item.servers for item in self._sequences if item.needs_status(state)
            ]
        self.wait_seconds = _SCAN_INTERVAL_SECONDS
        for sequence in self._sequences:
            sequence.observe_status(state)
            if not sequence.is_finished:
                delay = sequence.get_due_time(state) - state.now_seconds
                self.wait_seconds = min(self.wait_seconds, max(delay, 0.0))
                if delay <= 0:
                    return sequence.plan_step(state)
        return []

    def _release_sequences(self, state: StoreState, placement: PlacementIndex) -> None:
        def is_awaited(servers: ServerSet) -> bool:
            if servers in placement:
                return is_awaiting_audit(servers, self._spec, state)
            return state.now_seconds < state.health.get_heal_deadline(servers)

        self._sequences = [
            item for item in self._sequences if not item.is_finished or is_awaited(item.servers)
        ]

    def _start_sequences(self, state: StoreState, placement: PlacementIndex) -> None:
        seconds_left = self._spec.scenario.duration - state.phase_seconds
        if seconds_left < END_MARGIN_SECONDS + _START_DELAY_SECONDS[0]:
            return
        earliest = state.now_seconds - self._spec.contract.heal_window
        reached = {key: time for key, time in self._reached_seconds.items() if time >= earliest}
        self._reached_seconds = reached
        reserved = {server for sequence in self._sequences for server in sequence.servers}
        candidates = self._random.sample(
            placement.sets, min(len(placement.sets), _MAX_SCANNED_SETS)
        )
        # In order from a random set on: neighbors in that order overlap most, so more sets fit.
        for servers in sorted(candidates, key=lambda servers: (servers < candidates[0], servers)):
            if len(self._sequences) == self._settings.max_parallel_sequences:
                return
            if (
                reserved.isdisjoint(servers)
                and not state.capabilities.keys().isdisjoint(servers)
                and not is_awaiting_audit(servers, self._spec, state)
            ):
                others = [item for item in placement.get_sets(servers) if item not in reached]
                if not any(is_awaiting_audit(item, self._spec, state) for item in others):
                    reached.update(dict.fromkeys(others, state.now_seconds))
                    reserved.update(servers)
                    self._sequences.append(self._create_sequence(servers, state))

    def _create_sequence(self, servers: ServerSet, state: StoreState) -> FaultSequence:
        settings = self._settings
        self._context = self._context or SequenceContext(
            spec=self._spec,
            actions=self._draw_actions(list_possible_actions(state.capabilities.values())),
            max_outage=settings.max_outage or self._spec.contract.heal_window,
            wipe_heal_window=settings.wipe_heal_window,
            weights=self._weights,
        )
        weights = _STEP_COUNT_WEIGHTS[: settings.max_steps]
        [step_count] = self._random.choices(range(1, len(weights) + 1), weights)
        start_seconds = state.now_seconds + self._random.uniform(*_START_DELAY_SECONDS)
        sequence_id = f"{SEQUENCE_PREFIX}{self._next_number}"
        self._next_number += 1
        return FaultSequence(self._context, sequence_id, servers, step_count, start_seconds)

    def _draw_actions(self, possible: list[FaultAction]) -> tuple[FaultAction, ...]:
        generator = random.Random(f"{self._spec.scenario.seed}/actions")
        fraction = self._settings.omitted_action_fraction
        actions = tuple(action for action in possible if generator.random() >= fraction)
        return actions or (generator.choice(possible),)
