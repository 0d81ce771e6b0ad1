"""Draws fault sequences: an opening, and up to three follow-ups. No I/O."""

import random
from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any

from stamphunt.faults.generator.builder import (
    FIRST,
    ImpossibleStepError,
    SequenceBuilder,
    SequenceOptions,
    SequenceStep,
)
from stamphunt.faults.generator.follow_ups import FOLLOW_UPS
from stamphunt.faults.generator.openings import OPENINGS
from stamphunt.faults.generator.sequence import FaultSequence
from stamphunt.faults.generator.steps import (
    StepWeights,
    get_last_action,
    list_possible_actions,
    list_steps,
)
from stamphunt.model.fault_coverage import StepClass

_Pattern = Callable[..., SequenceStep]

PATTERN_NAMES = [pattern.__name__ for pattern in (*OPENINGS, *FOLLOW_UPS)]

# By the number of follow-ups. Each can also repair what an earlier stage left wrong.
_FOLLOW_UP_COUNT_WEIGHTS = (2.5, 5, 2, 0.5)
_RANDOM_STEP_WEIGHT = 4  # beside the patterns, for what none of them anticipates
_ATTEMPT_COUNT = 3  # a pattern's draws decide whether it is possible


class SequenceComposer:
    def __init__(self, weights: StepWeights) -> None:
        self._weights = weights
        self._pattern_counts: Counter[tuple[bool, _Pattern]] = Counter()

    def draw_sequence(self, options: SequenceOptions, generator: random.Random) -> FaultSequence:
        """The result has no faults if none is possible now."""
        builder = SequenceBuilder(options, self._weights, generator)
        outage = self._add_durable_commit_step(builder) or self._add_stage(builder, OPENINGS)
        [count] = generator.choices(range(len(_FOLLOW_UP_COUNT_WEIGHTS)), _FOLLOW_UP_COUNT_WEIGHTS)
        for _ in range(count):
            outage = outage and self._add_stage(builder, FOLLOW_UPS, outage)
        return builder.build_sequence()

    def draw_single_fault(
        self, options: SequenceOptions, generator: random.Random, action: str
    ) -> FaultSequence:
        """The result has no faults if `action` is not possible now."""
        builder = SequenceBuilder(options, self._weights, generator)
        _add_first_possible(builder, [StepClass(action, "any", "first")])
        return builder.build_sequence()

    def _add_stage(
        self, builder: SequenceBuilder, patterns: Mapping[Any, float], *outage: SequenceStep
    ) -> SequenceStep | None:
        """Add the possible pattern that is furthest behind its share.

        Independent draws would leave several patterns out of a short run.
        """
        names = builder.settings.patterns
        weights = {
            p: weight for p, weight in patterns.items() if names is None or p.__name__ in names
        }
        weights[self._add_random_step] = _RANDOM_STEP_WEIGHT
        counts, is_opening = self._pattern_counts, not outage
        steps, durations = builder.steps.copy(), [step.durations for step in builder.steps]
        for pattern in sorted(
            weights, key=lambda p: (counts[is_opening, p] + builder.random.random()) / weights[p]
        ):
            for _ in range(_ATTEMPT_COUNT):
                try:
                    result: SequenceStep = pattern(builder, *outage)
                except ImpossibleStepError:
                    builder.steps = steps.copy()
                    for step, step_durations in zip(steps, durations, strict=True):
                        step.durations = step_durations
                else:
                    counts[is_opening, pattern] += 1
                    return result
        return None

    def _add_durable_commit_step(self, builder: SequenceBuilder) -> SequenceStep | None:
        return _add_first_possible(builder, self._weights.list_untried_durable_commit_steps())

    def _add_random_step(self, builder: SequenceBuilder, *_: SequenceStep) -> SequenceStep:
        """Add any step, preferably of a class that has been tried least."""
        earlier, options = builder.get_class(), builder.options
        actions = list_possible_actions(options.capabilities[name] for name in builder.members)
        classes = sorted(
            list_steps(actions, get_last_action(earlier), options.has_primary),
            key=lambda item: builder.random.expovariate(self._weights.get_weight(earlier, item)),
        )
        if step := _add_first_possible(builder, classes):
            return step
        raise ImpossibleStepError


def _add_first_possible(builder: SequenceBuilder, classes: list[StepClass]) -> SequenceStep | None:
    related = builder.list_related_members()
    for item in classes:
        start = builder.draw_start(item.timing, builder.steps[-1]) if builder.steps else FIRST
        is_overlapping = item.timing == "during_fault" and builder.draw_chance(0.5)
        victims = builder.list_peers(builder.steps[-1].victims if is_overlapping else [])
        action: Any = item.action
        try:
            if item.relation != "all":
                victims = builder.choose_node(related[item.relation])
            return builder.add_step(action, victims, start, load="burst")
        except ImpossibleStepError:
            continue
    return None
