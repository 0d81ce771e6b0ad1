"""The rule that turns a run's evidence into `pass`, `fail`, `pending` or `inconclusive`."""

from collections.abc import Sequence
from dataclasses import dataclass

from stamphunt.model.findings import FindingGroup, describe_unclassified
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultEvent
from stamphunt.model.verdict import Counts, Outcome


@dataclass(frozen=True, kw_only=True)
class Evidence:
    groups: Sequence[FindingGroup]
    counts: Counts
    faults: Sequence[FaultEvent]
    pending_reasons: Sequence[str]  # what has not been checked; empty once the audit is complete
    checker_failures: Sequence[str]  # such as lost history
    judges_load: bool  # whether the load has ended, and is part of this verdict


def has_effect(event: FaultEvent) -> bool:
    return event.role in ("server", "metadata") and event.confirmed and event.block_writes > 0


def describe_unconfirmed_faults(faults: Sequence[FaultEvent]) -> list[str]:
    """Warn of planned faults that a crash of stamphunt may have kept from being applied."""
    return [
        f"fault {event.action} on {event.node} was scheduled, but never confirmed"
        for event in faults
        if event.planned and not (event.confirmed or event.error or event.end_seconds is None)
    ]


def describe_paused_load(paused_seconds: float, load_seconds: float) -> list[str]:
    """Warn of a load that was shorter than its duration suggests."""
    if not paused_seconds:
        return []
    return [
        f"the load was paused for {paused_seconds:.1f} of {load_seconds:.1f} s, "
        "because the judge lag exceeded checker.max_judge_lag"
    ]


def describe_weak_settings(spec: RunSpec) -> list[str]:
    """Warn of legal settings under which `pass` says less than its reason suggests."""
    warnings = []
    if spec.contract.replica_count == 1:
        warnings.append("contract.replica_count = 1, so one copy of each block is enough to pass")
    if spec.scenario.workload.read_fraction == 1 and not spec.layout.prefill_blocks:
        warnings.append("workload.read_fraction = 1 without a prefill, so no block is written")
    return warnings


def decide_verdict(spec: RunSpec, evidence: Evidence) -> tuple[Outcome, list[str]]:
    """Return the verdict and its reasons. A proven finding stands whatever else happened."""
    failures = [group.describe_cause() for group in evidence.groups if group.waiver is None]
    evidence_gaps = [*evidence.checker_failures, *_list_evidence_gaps(spec, evidence)]
    evidence_gaps += describe_unclassified(evidence.groups)
    waived = [
        f"waived: {group.describe_cause()} ({group.waiver})"
        for group in evidence.groups
        if group.waiver is not None
    ]
    reasons = [*failures, *evidence_gaps, *evidence.pending_reasons, *waived]
    if failures:
        return "fail", reasons
    if evidence.checker_failures:
        return "inconclusive", reasons
    if evidence.pending_reasons:
        return "pending", reasons
    if evidence_gaps:
        return "inconclusive", reasons
    scope = "every read and every" if evidence.judges_load else "every"
    exception = ", apart from the waived findings" if waived else ""
    return "pass", [f"{scope} stored byte of every replica matches the history{exception}", *waived]


def _list_evidence_gaps(spec: RunSpec, evidence: Evidence) -> list[str]:
    """Return the reasons why the load, although it found nothing, proves too little."""
    if not evidence.judges_load:
        return []
    scenario, counts = spec.scenario, evidence.counts
    evidence_gaps = [
        f"fault {event.action} on {event.node} failed: {event.error}"
        for event in evidence.faults
        if event.error
    ]
    if scenario.workload.read_fraction < 1 and not counts.block_writes_acknowledged:
        evidence_gaps.append("the store acknowledged no write")
    if any(fault.role == "server" for fault in scenario.faults) and not any(
        map(has_effect, evidence.faults)
    ):
        evidence_gaps.append(
            "the faults had no effect: none was confirmed at a server while its replica sets "
            "were being written"
        )
    unjudged = counts.block_reads_abandoned + counts.block_reads_failed
    limit = scenario.audit.max_abandoned_read_fraction
    if unjudged > limit * (unjudged + counts.block_reads_judged):
        evidence_gaps.append(
            f"{unjudged:,} block reads failed or timed out and {counts.block_reads_judged:,} were "
            f"judged, which exceeds audit.max_abandoned_read_fraction = {limit}"
        )
    return evidence_gaps
