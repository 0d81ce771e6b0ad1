"""Counts the steps, the syncs and the observations of scripts for the verdict."""

from collections import Counter

from stamphunt.judge.files.entries import (
    CallCounts,
    ScriptEntry,
    ScriptOutcome,
    SyncWindow,
)
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.script import Script, StepKind
from stamphunt.model.accounting import Account, Accounting, UncheckedReason
from stamphunt.model.obligations import ObligationAccount, ObligationResult, UnobservedReason
from stamphunt.model.run import RunSpec
from stamphunt.model.scripted_files import FileEvidence


def count_steps(spec: RunSpec, last_entries: list[ScriptEntry]) -> FileEvidence:
    counts, kinds = FileEvidence(), Counter[str]()
    for entry in last_entries:
        steps = generate_script(spec.layout.run_id, entry.script_id).steps
        kinds.update(step.kind.value for step in steps[: entry.completed_count])
        # With an error, these two mean that the last completed step replied after its timeout.
        is_stopped = entry.outcome in (ScriptOutcome.STOPPED, ScriptOutcome.FINISHED)
        issued_count = entry.completed_count + (not is_stopped)
        if entry.error or is_stopped:
            counts.steps_skipped += len(steps) - issued_count
        if entry.error:
            counts.steps_failed += 1
            kind = steps[issued_count - 1].kind.value
            counts.last_error = f"{kind}: {entry.error}"
            if entry.outcome is not ScriptOutcome.UNSUPPORTED:
                counts.step_errors[kind] = counts.step_errors.get(kind, 0) + 1
    counts.steps_acknowledged = dict(kinds)
    return counts


def count_totals(calls: CallCounts) -> FileEvidence:
    return FileEvidence(
        accounting=Accounting(
            file_syncs=Account(total=calls.sync_count), reads=Account(total=calls.read_count)
        ),
        accounting_during_faults=Accounting(
            file_syncs=Account(total=calls.fault_sync_count),
            reads=Account(total=calls.fault_read_count),
        ),
    )


def count_replies(
    fault_flags: list[bool],
    result: ObligationResult | UnobservedReason,
    reason: UncheckedReason | None = None,
) -> FileEvidence:
    """`fault_flags` has each observation's `is_during_fault`. With `reason`, it is unchecked."""
    if isinstance(result, UnobservedReason):
        replies = ObligationAccount.from_result(
            ObligationResult.UNOBSERVED, len(fault_flags), result
        )
    else:
        replies = ObligationAccount.from_result(result, len(fault_flags))
    overall, during_faults = (
        Accounting(reads=Account(unchecked={reason: count}) if reason else Account(checked=count))
        for count in (len(fault_flags), sum(fault_flags))
    )
    return FileEvidence(
        observations_judged=len(fault_flags),
        replies=replies,
        accounting=overall,
        accounting_during_faults=during_faults,
    )


def count_syncs(
    spec: RunSpec, entry: ScriptEntry, reason: UncheckedReason | None = None, checked_count: int = 0
) -> FileEvidence:
    """With `reason`, the syncs after the first `checked_count` steps are unchecked."""
    if entry.continuation_index != spec.continuation_index:
        return FileEvidence()
    script = generate_script(spec.layout.run_id, entry.script_id)

    def count_windows(windows: list[SyncWindow]) -> Accounting:
        audited = [item for item in windows if not reason or item.sync_step <= checked_count]
        visible_count = sum(_is_visible(script, entry, item) for item in audited)
        account = Account(
            checked=visible_count,
            overwritten=len(audited) - visible_count,
            unchecked={reason: len(windows) - len(audited)} if reason else {},
        )
        return Accounting(file_syncs=account)

    windows = [item for item in entry.sync_windows if item.sync_step]
    return FileEvidence(
        accounting=count_windows(windows),
        accounting_during_faults=count_windows([item for item in windows if item.is_during_fault]),
    )


def _is_visible(script: Script, entry: ScriptEntry, window: SyncWindow) -> bool:
    """Return whether the audited state shows what was synced. The audit looks up every name."""
    if script.get_step(window.sync_step).kind is StepKind.SYNC_DIRECTORY:
        return True
    inode, state = script.find_step_inode(window.sync_step), script.states[entry.completed_count]
    if inode is None or inode not in state.inodes.values():
        return False
    image = state.get_image(inode)
    return image == script.states[window.sync_step].get_image(inode) or any(
        window.first_step <= run.step_number <= window.sync_step for run in image.runs
    )
