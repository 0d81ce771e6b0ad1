"""Applies the rule to the observations in a log entry."""

import math
from collections.abc import Iterator

from msgspec import Struct

from stamphunt.judge.files.bounds import get_observation_bounds
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import FaultSpans, FileAnswer, FileQuery, ScriptEntry, TimeSpan
from stamphunt.judge.files.rule import FileViolation, StepBounds, judge_answer
from stamphunt.model.run import RunSpec

NO_FAULTS = FaultSpans()  # faults only widen the bounds, so this selects every possible violation
_ALWAYS = [TimeSpan(-math.inf, math.inf)]
UNKNOWN_FAULTS = FaultSpans(losses=_ALWAYS, outages=_ALWAYS)


class IllegalAnswer(Struct, kw_only=True):
    violation: FileViolation
    bounds: StepBounds
    query: FileQuery
    answer: FileAnswer
    client_index: int | None = None  # None for the answer of a replica


def judge_observations(
    spec: RunSpec, entry: ScriptEntry, faults: FaultSpans
) -> Iterator[IllegalAnswer]:
    for item in entry.observations:
        content = ScriptContent(spec.layout.run_id, entry.script_id)
        bounds = get_observation_bounds(content.script, entry, item, spec.contract, faults)
        if violation := judge_answer(content, bounds, item.query, item.answer):
            yield IllegalAnswer(
                violation=violation,
                bounds=bounds,
                query=item.query,
                answer=item.answer,
                client_index=item.client_index,
            )


def is_suspect(spec: RunSpec, entry: ScriptEntry) -> bool:
    """Return whether an observation is illegal unless a fault explains it."""
    return any(judge_observations(spec, entry, NO_FAULTS))
