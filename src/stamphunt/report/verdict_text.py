"""A verdict as lines of plain text. Callers escape them for their medium."""

from collections.abc import Sequence

from stamphunt.model.accounting import Accounting, describe_reasons
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.fault_event import STALL_ACTION
from stamphunt.model.findings import FindingGroup, FindingKind
from stamphunt.model.obligations import AccountName, ObligationAccount, Obligations
from stamphunt.model.timeline import FaultEvent
from stamphunt.model.units import format_duration
from stamphunt.model.verdict import Counts, Verdict

CHECKER_LIMIT_WARNING = "the checker, not the store, limits the load"
SOURCE_NAMES = {"read": "a client read", "audit": "the replica audit", "read_back": "the read-back"}

_MAX_LIST_LINES = 8
MAX_REASONS = _MAX_LIST_LINES + len(FindingKind)


def join_limited(items: Sequence[str], limit: int, separator: str = ", ") -> str:
    rest = f" and {len(items) - limit:,} more" if len(items) > limit else ""
    return separator.join(items[:limit]) + rest


def limit_lines(lines: Sequence[str], limit: int = _MAX_LIST_LINES) -> list[str]:
    rest = [f"  ... and {len(lines) - limit:,} more"] if len(lines) > limit else []
    return [*lines[:limit], *rest]


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_fraction(fraction: float) -> str:
    """Round down, so that "100.0%" means all."""
    return f"{int(fraction * 1000 + 1e-9) / 10:.1f}%"


def describe_risks(
    waived_count: int, unhealed_count: int, accounting: Accounting, coverage: FaultCoverage
) -> list[str]:
    """Say what a verdict leaves open."""
    risks = [
        format_count(waived_count, "waived finding"),
        format_count(unhealed_count, "unhealed fault"),
    ]
    risks += [
        f"{account.unchecked_count:,} of {account.total:,} {noun} unchecked"
        + (f", {account.overwritten:,} overwritten first" if account.overwritten else "")
        for noun, account in accounting.list_accounts()
        if account.total
    ]
    if count := len(coverage.transitions):
        risks.append(
            f"{coverage.covered_transition_count:,} of {count:,} fault transitions covered"
        )
    return risks


def describe_group(group: FindingGroup) -> str:
    servers = f" on {join_limited(group.servers, 4)}" if group.servers else ""
    waiver = "" if group.waiver is None else f" (waived: {group.waiver})"
    return (
        f"{group.count:,} {group.kind}{servers} in {format_count(group.file_count, 'file')}, "
        f"found by {SOURCE_NAMES[group.source]}{waiver}"
    )


def sort_groups(groups: Sequence[FindingGroup]) -> list[FindingGroup]:
    """Put the largest first, and the waived ones last."""
    return sorted(groups, key=lambda group: (group.waiver is not None, -group.count))


def summarize_reasons(verdict: Verdict) -> list[str]:
    """Replace the reasons that name one cause each with one per kind, so that the rest is seen."""
    by_kind: dict[tuple[str, str | None], list[FindingGroup]] = {}
    cause_reasons = set()
    for group in sort_groups(verdict.finding_groups):
        by_kind.setdefault((group.kind, group.waiver), []).append(group)
        cause = group.describe_cause()
        cause_reasons.update([cause, f"waived: {cause} ({group.waiver})"])
    failures: list[str] = []
    waived: list[str] = []
    for (kind, waiver), groups in by_kind.items():
        servers = list(dict.fromkeys(server for group in groups for server in group.servers))
        text = f"{sum(group.count for group in groups):,} {kind}"
        stored_count = sum(group.count for group in groups if group.servers)
        text += (
            f", {stored_count:,} of them" if servers and not all(g.servers for g in groups) else ""
        )
        text += f" on {join_limited(servers, 4)}" if servers else ""
        if waiver is None:
            failures.append(text)
        else:
            waived.append(f"waived: {text} ({waiver})")
    others = [reason for reason in verdict.reasons if reason not in cause_reasons]
    return [*failures, *others[:_MAX_LIST_LINES], *waived, *others[_MAX_LIST_LINES:]]


def describe_fault(event: FaultEvent) -> str:
    begin = format_duration(event.begin_seconds)
    period = (
        f"since {begin}"
        if event.end_seconds is None
        else f"from {begin} to {format_duration(event.end_seconds)}"
    )
    notes = ("" if event.planned else ", unplanned") + (
        f", failed: {event.error}" if event.error else ""
    )
    return f"{event.action} on {event.node} {period}{notes}"


def describe_phase(status: Verdict) -> str:
    text = status.phase.replace("_", " ")
    if status.phase not in ("starting", "drain", "done"):
        text += f" {status.phase_fraction:.0%}"
    if status.phase_seconds_left is not None and status.phase != "done":
        text += f", {format_duration(round(status.phase_seconds_left))} left"
    return text


def describe_progress(status: Verdict) -> str:
    if status.phase == "done":
        return f"verdict: {status.verdict} | {format_count(status.finding_count, 'finding')}"
    parts = [describe_phase(status), *filter(None, [status.waiting_for])]
    if status.phase == "load" and (sample := status.sample):
        parts += [
            f"{sample.block_writes_per_second:,.0f} of "
            f"{sample.offered_block_writes_per_second:,.0f} block writes/s",
            f"judge lag {sample.judge_lag_ms:,.0f} ms",
        ]
    if status.phase in ("heal_window", "final_audit"):
        parts.append(f"{status.counts.replica_blocks_verified:,} replica blocks verified")
    if active := [f"{e.action} {e.node}" for e in status.faults if e.end_seconds is None]:
        parts.append(f"faults: {join_limited(active, 4)}")
    return " | ".join([*parts, format_count(status.finding_count, "finding")])


def list_warnings(status: Verdict) -> list[str]:
    is_limited = status.phase == "load" and status.sample and status.sample.checker_limits_load
    first = [CHECKER_LIMIT_WARNING if is_limited else "", status.archive_error]
    return [*filter(None, first), *status.warnings]


def describe_writes(counts: Counts) -> str:
    return (
        f"{counts.block_writes_acknowledged:,} acknowledged, "
        f"{counts.block_writes_unknown:,} unknown, {counts.block_writes_refused:,} refused"
    )


def describe_unchecked(accounting: Accounting) -> str:
    return "; ".join(
        f"{account.unchecked_count:,} of {account.total:,} {noun}"
        + (f" ({account.describe_unchecked()})" if account.unchecked_count else "")
        for noun, account in accounting.list_accounts()
        if account.total
    )


def describe_account(account: ObligationAccount, met: str, violated: str) -> str:
    """`met` and `violated` name those results."""
    parts = [f"{account.met:,} {met}"]
    parts += [f"{account.violated:,} {violated}"] * bool(account.violated)
    if account.unobserved:
        parts.append(f"{account.unobserved_count:,} unobserved ({account.describe_unobserved()})")
    return ", ".join(parts)


def describe_heals(verdict: Verdict) -> str:
    if account := verdict.obligations.get(AccountName.HEALS):
        return describe_account(account, "healed", "not healed in time")
    return "no heal observed"


def describe_heal_accounts(obligations: Obligations) -> str:
    return "; ".join(
        f"{name.replace('_', ' ')}: {describe_account(account, 'met', 'violated')}"
        for name in (
            AccountName.SAMPLED_WRITES,
            AccountName.MISSING_COPIES,
            AccountName.SCRIPTED_COPIES,
        )
        if (account := obligations.get(name)) and account.due_count
    )


def describe_verdict(verdict: Verdict) -> list[str]:
    counts, coverage = verdict.counts, verdict.coverage
    waived = f", {verdict.waived_finding_count:,} waived" if verdict.waived_finding_count else ""
    fault_count = sum(event.action != STALL_ACTION for event in verdict.faults)
    fault_count += verdict.omitted_fault_count
    rows = {
        "Findings": f"{verdict.finding_count:,}{waived}",
        "Block writes": describe_writes(counts),
        "Block reads": f"{counts.block_reads_judged:,} judged, {counts.block_reads_failed:,} "
        f"failed, {counts.block_reads_abandoned:,} abandoned",
        "Replica blocks": f"{counts.replica_blocks_verified:,} verified, "
        f"{counts.replica_blocks_holes:,} in holes, "
        f"{counts.replica_blocks_pending:,} pending",
        "Audit": "incremental: copies with an unchanged token were read up to "
        f"{format_duration(round(verdict.oldest_verification_seconds))} before the verdict"
        if verdict.audit_basis == "incremental"
        else "",
        "Scripted files": f"{counts.file_steps_acknowledged:,} steps acknowledged, "
        f"{counts.file_steps_failed:,} failed; {counts.file_observations_judged:,} observations "
        f"judged; {counts.file_scripts_audited:,} scripts audited",
        "Coverage": f"{format_fraction(coverage.checked_write_fraction)} of the acknowledged "
        "writes were checked before an overwrite",
        "Unchecked": describe_unchecked(verdict.accounting),
        "Exemptions": describe_reasons(verdict.exemptions),
        "Deadlines": describe_heal_accounts(verdict.obligations),
        "Faults": f"{fault_count:,} recorded, {coverage.faults_with_effect:,} hit servers "
        f"under writes, {describe_heals(verdict)}; "
        f"heal window {format_duration(verdict.heal_window_seconds)}",
        "Run": f"{verdict.run_id}, seed {verdict.seed}, {format_duration(verdict.seconds)}",
    }
    if not (counts.block_writes_acknowledged or "load" in verdict.phase_begin_seconds):
        for label in ("Block writes", "Block reads", "Coverage"):  # there was no load
            del rows[label]
    if not (counts.file_steps_acknowledged or counts.file_scripts_audited):
        del rows["Scripted files"]
    return [
        *describe_outcome(verdict.verdict, summarize_reasons(verdict)),
        "",
        *(f"{label:<16}{text}" for label, text in rows.items() if text),
        *limit_lines([f"{'Warning':<16}{text}" for text in list_warnings(verdict)]),
    ]


def describe_outcome(outcome: str, reasons: Sequence[str]) -> list[str]:
    lines = [f"  {reason}" for reason in reasons]
    return [f"Verdict: {outcome}", *limit_lines(lines, MAX_REASONS)]
