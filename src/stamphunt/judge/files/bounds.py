"""Derives the bounds of the rule from a script's progress, the contract and the faults."""

import math
from collections.abc import Collection

from stamphunt.judge.files.entries import (
    FaultSpans,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    ScriptOutcome,
    SyncWindow,
    TimeSpan,
)
from stamphunt.judge.files.fault_scope import (
    has_crash,
    has_outage,
    may_invalidate_open_files,
    may_lose_steps,
    select_holders,
)
from stamphunt.judge.files.rule import StepBounds
from stamphunt.judge.files.script import CONCURRENT_STEPS, DATA_STEPS, WRITE_STEPS, Script, StepKind
from stamphunt.model.scenario import Contract

_SELF_SYNCING_STEPS = CONCURRENT_STEPS | {StepKind.PEER_APPEND}


def get_observation_bounds(
    script: Script,
    entry: ScriptEntry,
    observation: ScriptObservation,
    contract: Contract,
    faults: FaultSpans,
    servers: Collection[int] | None = None,
) -> StepBounds:
    """`servers` hold the script's files. None means that any may."""
    faults = select_holders(faults, entry, servers) if servers else faults
    may_follow_lost_step = _may_follow_lost_step(entry, contract, faults, observation.span)
    trusted_count = count_trusted_steps(entry, contract, faults)
    completed_count = min(observation.completed_count, trusted_count)
    cached_count = min(observation.cached_count, trusted_count)
    clients = entry.client_index, observation.client_index
    is_outage = has_outage(faults, observation.span, clients, servers)
    is_disturbed = (
        observation.has_failed_step or completed_count < observation.completed_count or is_outage
    )
    size_step = _find_data_sync(script, cached_count, may_follow_lost_step)
    data_step = _find_data_sync(script, completed_count, may_follow_lost_step)
    name_step = script.find_last_step(StepKind.SYNC_DIRECTORY, cached_count)
    if observation.query.kind is QueryKind.OWN_READ and not is_disturbed:
        name_step = size_step = data_step = completed_count
    if observation.query.kind is QueryKind.STEP:  # the writer's own caches are current
        synced_step = script.find_last_step(StepKind.SYNC_DIRECTORY, completed_count)
        name_step = synced_step if is_disturbed else completed_count
    if is_outage and (opened_seconds := observation.opened_seconds) is not None:
        is_outage = may_invalidate_open_files(
            faults, observation.span, opened_seconds, entry.client_index
        )
    return StepBounds(
        name_step=name_step,
        size_step=size_step,
        data_step=data_step,
        last_step=min(observation.issued_count, get_last_step(script, entry, contract)),
        is_append_atomic=contract.atomic_append and not is_disturbed,
        has_outage=is_outage,
        may_follow_lost_step=may_follow_lost_step,
        has_crash=_has_crash_after(entry, faults, size_step, observation.span.end),
    )


def get_final_bounds(
    script: Script, entry: ScriptEntry, contract: Contract, faults: FaultSpans
) -> StepBounds:
    """Return the bounds for any time after `entry`, once the caches have expired."""
    trusted_count = count_trusted_steps(entry, contract, faults)
    end_seconds = math.inf if entry.outcome is ScriptOutcome.RUNNING else entry.seconds
    is_synced = entry.outcome is ScriptOutcome.FINISHED
    unsynced = None if is_synced else TimeSpan(_get_synced_seconds(script, entry), end_seconds)
    may_follow_lost_step = _may_follow_lost_step(entry, contract, faults, unsynced)
    data_step = _find_data_sync(script, trusted_count, may_follow_lost_step)
    return StepBounds(
        name_step=script.find_last_step(StepKind.SYNC_DIRECTORY, trusted_count),
        size_step=data_step,
        data_step=data_step,
        last_step=get_last_step(script, entry, contract),
        may_follow_lost_step=may_follow_lost_step,
        has_crash=_has_crash_after(entry, faults, data_step, math.inf),
    )


def _has_crash_after(
    entry: ScriptEntry, faults: FaultSpans, step_number: int, end_seconds: float
) -> bool:
    """Return whether a crash before `end_seconds` may have followed step `step_number + 1`."""
    begins = (item.span.begin for item in entry.sync_windows if item.first_step <= step_number + 1)
    span = TimeSpan(max(begins, default=entry.first_step_seconds), end_seconds)
    return has_crash(faults, span, entry.client_index)


def _find_data_sync(script: Script, step_count: int, may_follow_lost_step: bool) -> int:
    """Return the last step after which all data was synced."""
    synced_step = script.find_last_step(StepKind.SYNC, step_count)
    for number, step in enumerate(script.steps[synced_step:step_count], synced_step + 1):
        if step.kind in _SELF_SYNCING_STEPS and not may_follow_lost_step:
            synced_step = number
        elif step.kind in DATA_STEPS:
            break
    return synced_step


def _get_synced_seconds(script: Script, entry: ScriptEntry) -> float:
    """Return a time before the first step that no sync covers."""
    begins = dict.fromkeys((StepKind.SYNC, StepKind.SYNC_DIRECTORY), entry.begin_seconds)
    for window in (item for item in entry.sync_windows if item.sync_step):
        begins[script.get_step(window.sync_step).kind] = window.span.begin
    return min(begins.values())


def get_last_step(script: Script, entry: ScriptEntry, contract: Contract) -> int:
    """Return the last step that may ever take effect. An unknown step gets no write fence."""
    if entry.outcome in (ScriptOutcome.RUNNING, ScriptOutcome.FINISHED):
        return len(script.steps)
    if entry.outcome is ScriptOutcome.STOPPED:
        return entry.completed_count
    is_refused_write = (
        entry.outcome is ScriptOutcome.REFUSED
        and script.get_step(entry.completed_count + 1).kind in WRITE_STEPS
    )
    return entry.completed_count + (not (is_refused_write and contract.atomic_refusal))


def count_trusted_steps(entry: ScriptEntry, contract: Contract, faults: FaultSpans) -> int:
    """After a crash that may have lost a step before its sync, no further sync counts."""
    windows = () if contract.sync_reports_loss else entry.sync_windows
    counts = (item.first_step - 1 for item in windows if may_lose_steps(faults, entry, item))
    return min(counts, default=entry.completed_count)


def _may_follow_lost_step(
    entry: ScriptEntry, contract: Contract, faults: FaultSpans, unsynced: TimeSpan | None
) -> bool:
    """`unsynced` covers the steps that have no window yet."""
    windows = [*entry.sync_windows, *([SyncWindow(0, unsynced)] if unsynced else [])]
    return not contract.sync_reports_loss and any(
        may_lose_steps(faults, entry, item) for item in windows
    )
