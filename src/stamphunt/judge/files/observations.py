"""Applies the rule to the observations in a log entry."""

import math
from collections.abc import Collection, Iterator

from msgspec import Struct, structs

from stamphunt.judge.files.bounds import get_observation_bounds
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import (
    FaultSpans,
    FileAnswer,
    FileQuery,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    TimeSpan,
)
from stamphunt.judge.files.rule import FileViolation, StepBounds, list_violations
from stamphunt.model.run import RunSpec

NO_FAULTS = FaultSpans()  # faults only widen the bounds, so this selects every possible violation
SHARED_LISTING = FileQuery(QueryKind.LIST, "")
_ALWAYS = [TimeSpan(-math.inf, math.inf)]
UNKNOWN_FAULTS = FaultSpans(losses=_ALWAYS, outages=_ALWAYS)


class IllegalAnswer(Struct, kw_only=True):
    violation: FileViolation
    bounds: StepBounds
    query: FileQuery
    answer: FileAnswer
    client_index: int | None = None  # None for the answer of a replica
    observation: ScriptObservation | None = None  # None for an answer that the audit got
    is_tail: bool = False  # of an extent: it is illegal only if it lies within the file


def assume_outage(faults: FaultSpans) -> FaultSpans:
    return structs.replace(faults, outages=_ALWAYS)


def select_own_names(entry: ScriptEntry, query: FileQuery, answer: FileAnswer) -> FileAnswer:
    """A listing of the shared directory is an answer about each of its scripts."""
    if query != SHARED_LISTING:
        return answer
    prefix = f"{entry.script_id.number}."
    return structs.replace(answer, names=[name for name in answer.names if name.startswith(prefix)])


def judge_observations(
    spec: RunSpec, entry: ScriptEntry, faults: FaultSpans, servers: Collection[int] | None = None
) -> Iterator[IllegalAnswer]:
    """`servers` hold the script's files, unless an observation names them. None means any."""
    for item in entry.observations:
        content = ScriptContent(spec.layout.run_id, entry.script_id)
        contract = spec.get_script_contract(entry.continuation_index)
        holders = item.servers or servers
        bounds = get_observation_bounds(content.script, entry, item, contract, faults, holders)
        for violation in list_violations(content, bounds, item.query, item.answer):
            yield IllegalAnswer(
                violation=violation,
                bounds=bounds,
                query=item.query,
                answer=item.answer,
                client_index=item.client_index,
                observation=item,
            )


def compute_staleness(
    spec: RunSpec, entry: ScriptEntry, observation: ScriptObservation
) -> float | None:
    """Return the seconds since the last sync before which the answer was legal, if there is one."""
    for window in reversed(entry.sync_windows):
        if 0 <= (count := window.sync_step - 1) < observation.completed_count:
            cached_count = min(observation.cached_count, count)
            earlier = structs.replace(observation, completed_count=count, cached_count=cached_count)
            if not is_suspect(spec, structs.replace(entry, observations=[earlier])):
                return observation.requested_at - window.synced_at
    return None


def is_suspect(spec: RunSpec, entry: ScriptEntry) -> bool:
    """Return whether an observation is illegal unless a fault explains it."""
    return any(judge_observations(spec, entry, NO_FAULTS))
