"""Derives the bounds of the rule from a script's progress, the contract and the faults."""

import itertools
import math
from bisect import bisect_left
from collections.abc import Iterable

from stamphunt.judge.files.entries import (
    FaultSpans,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    ScriptOutcome,
    TimeSpan,
)
from stamphunt.judge.files.rule import StepBounds
from stamphunt.judge.files.script import WRITE_STEPS, Script, StepKind
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.scenario import Contract

_LOSSLESS_ACTIONS = ("pause", "slow_disk", "fill_disk")  # a sync must report what they cause
_INSTANT_ACTIONS = ("kill", "power_loss", "wipe_disk")  # they lose data only when they begin
_HOOK_MARGIN_SECONDS = 1.0  # a hook may return before its fault takes effect


def compute_fault_spans(
    continuation_index: int, events: Iterable[FaultEvent], unnoticed_seconds: float
) -> FaultSpans:
    """An unplanned fault may have begun `unnoticed_seconds` before it was recorded."""
    losses, outages = [], []
    for event in events:
        if event.role in ("checker", "machine") or event.skipped:
            continue
        begin = event.begin_seconds - (0.0 if event.planned else unnoticed_seconds)
        end = math.inf if event.end_seconds is None else event.end_seconds
        if event.role == "coordinator":  # the run clock stood still, so spans are not reliable
            begin, end = event.begin_seconds - unnoticed_seconds, end + unnoticed_seconds
            losses.append(TimeSpan(begin, end))
        elif event.action in _INSTANT_ACTIONS and event.applied_seconds is not None:
            losses.append(TimeSpan(begin, min(end, event.applied_seconds + _HOOK_MARGIN_SECONDS)))
        elif event.action not in _LOSSLESS_ACTIONS:
            losses.append(TimeSpan(begin, end))
        outages.append(TimeSpan(begin, end + event.heal_window_seconds))
    return FaultSpans(continuation_index, _merge_spans(losses), _merge_spans(outages))


def get_observation_bounds(
    script: Script,
    entry: ScriptEntry,
    observation: ScriptObservation,
    contract: Contract,
    faults: FaultSpans,
) -> StepBounds:
    trusted_count = _count_trusted_steps(entry, contract, faults)
    completed_count = min(observation.completed_count, trusted_count)
    cached_count = min(observation.cached_count, trusted_count)
    has_outage = overlaps_any(observation.span, faults.outages)
    may_lose_steps = (
        observation.has_failed_step or completed_count < observation.completed_count or has_outage
    )
    size_step = script.find_last_step(StepKind.SYNC, cached_count)
    data_step = script.find_last_step(StepKind.SYNC, completed_count)
    name_step = script.find_last_step(StepKind.SYNC_DIRECTORY, cached_count)
    if observation.query.kind is QueryKind.OWN_READ and not may_lose_steps:
        name_step = size_step = data_step = completed_count
    return StepBounds(
        name_step=name_step,
        size_step=size_step,
        data_step=data_step,
        last_step=min(observation.issued_count, get_last_step(script, entry, contract)),
        is_append_atomic=contract.atomic_append and not may_lose_steps,
        may_cache_names=contract.metadata_cache_window > 0,
        is_listing_complete=not has_outage,
        may_follow_lost_step=_may_follow_lost_step(script, entry, contract, faults),
    )


def get_final_bounds(
    script: Script, entry: ScriptEntry, contract: Contract, faults: FaultSpans
) -> StepBounds:
    """Return the bounds for any time after `entry`, once the caches have expired."""
    trusted_count = _count_trusted_steps(entry, contract, faults)
    data_step = script.find_last_step(StepKind.SYNC, trusted_count)
    return StepBounds(
        name_step=script.find_last_step(StepKind.SYNC_DIRECTORY, trusted_count),
        size_step=data_step,
        data_step=data_step,
        last_step=get_last_step(script, entry, contract),
        may_follow_lost_step=_may_follow_lost_step(script, entry, contract, faults),
    )


def get_last_step(script: Script, entry: ScriptEntry, contract: Contract) -> int:
    """Return the last step that may ever take effect. An unknown step gets no write fence."""
    if entry.outcome in (ScriptOutcome.RUNNING, ScriptOutcome.FINISHED):
        return len(script.steps)
    is_refused_write = (
        entry.outcome is ScriptOutcome.REFUSED
        and script.get_step(entry.completed_count + 1).kind in WRITE_STEPS
    )
    return entry.completed_count + (not (is_refused_write and contract.atomic_refusal))


def _count_trusted_steps(entry: ScriptEntry, contract: Contract, faults: FaultSpans) -> int:
    """After a fault between a step and its sync, neither that sync nor a later one counts."""
    windows = () if contract.sync_reports_loss else entry.sync_windows
    counts = (item.first_step - 1 for item in windows if overlaps_any(item.span, faults.losses))
    return min(counts, default=entry.completed_count)


def _may_follow_lost_step(
    script: Script, entry: ScriptEntry, contract: Contract, faults: FaultSpans
) -> bool:
    """Return whether a fault may have undone a name while the script went on."""
    if contract.sync_reports_loss or not entry.sync_windows:
        return False
    if _count_trusted_steps(entry, contract, faults) < entry.completed_count:
        return True
    # A name that awaits its sync has no window yet.
    synced_count = script.find_last_step(StepKind.SYNC_DIRECTORY, entry.completed_count)
    steps = script.steps[synced_count : get_last_step(script, entry, contract)]
    span = TimeSpan(entry.sync_windows[0].span.begin, math.inf)
    return overlaps_any(span, faults.losses) and any(
        step.kind is StepKind.REPLACE and following.kind is not StepKind.SYNC_DIRECTORY
        for step, following in itertools.pairwise(steps)
    )


def _merge_spans(spans: Iterable[TimeSpan]) -> list[TimeSpan]:
    merged: list[TimeSpan] = []
    for span in sorted(spans, key=lambda item: item.begin):
        if merged and span.begin <= merged[-1].end:
            merged[-1] = TimeSpan(merged[-1].begin, max(merged[-1].end, span.end))
        else:
            merged.append(span)
    return merged


def overlaps_any(span: TimeSpan, merged: list[TimeSpan]) -> bool:
    index = bisect_left(merged, span.begin, key=lambda item: item.end)
    return index < len(merged) and merged[index].begin <= span.end
