"""The one rule that decides the verdict of `run`, `verify` and `check`. See `docs/verdicts.md`."""

from collections.abc import Iterator

from msgspec import structs

from stamphunt.findings.failed_calls import list_call_shortfalls
from stamphunt.findings.file_verdict import describe_tested_operations, list_file_shortfalls
from stamphunt.findings.obligations import list_obligation_notes, list_obligation_shortfalls
from stamphunt.findings.unobserved_calls import describe_unobserved_calls
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.evidence import (
    FaultEvidence,
    HistoryEvidence,
    LoadEvidence,
    RunEvidence,
)
from stamphunt.model.findings import describe_unclassified
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Phase, Scenario, VerdictSettings, WorkloadSettings
from stamphunt.model.units import format_duration
from stamphunt.model.verdict import Outcome

_PHASE_REASONS = {
    "starting": "the nodes are starting",
    "prefill": "the prefill is running",
    "load": "the load is running",
    "drain": "the last operations are finishing",
    "heal_window": "the heal window has not passed",
    "final_audit": "the final audit has not finished",
}
_MAX_LISTED_ERRORS = 20


def decide_verdict(spec: RunSpec, evidence: RunEvidence) -> tuple[Outcome, list[str]]:
    """Return the verdict and its reasons. A proven finding stands whatever else happened."""
    groups = evidence.finding_groups
    findings = [group.describe_cause() for group in groups if group.waiver is None]
    failures = [*evidence.checker_failures, *(evidence.history.gaps if evidence.history else [])]
    pending = [*(evidence.audit.pending_reasons if evidence.audit else [])]
    if evidence.files:
        failures += evidence.files.gaps
        pending += evidence.files.pending_reasons
    shortfalls = describe_unclassified(groups) + [
        f"{group.unattributed_count:,} of the waived {group.describe_cause()} lack the evidence "
        "to show that they are within the waiver's limits"
        for group in groups
        if group.unattributed_count
    ]
    if evidence.phase == "done":
        shortfalls += _list_shortfalls(spec.scenario, evidence)
    else:
        pending.insert(0, _PHASE_REASONS[evidence.phase])
    reasons = [*findings, *failures, *shortfalls, *pending]
    if evidence.phase == "done":  # last, because the others name the causes
        reasons += _list_accounting_shortfalls(spec.scenario.verdict, evidence)
        reasons += list_obligation_shortfalls(spec.scenario.verdict, evidence)
    # Any other reason also explains why later evidence was not collected.
    reasons = reasons or _list_absent_parts(spec, evidence)
    notes = list_notes(spec, evidence)
    if not reasons:
        notes = [*describe_unobserved_calls(evidence), *notes]
        return "pass", [_describe_pass(spec, evidence, len(findings) < len(groups)), *notes]
    if findings:
        return "fail", reasons + notes
    # `pending` promises that a later audit can give `pass`, which no shortfall of the load allows.
    is_final = failures or (evidence.phase == "done" and _has_load_shortfall(spec, evidence))
    return "pending" if pending and not is_final else "inconclusive", reasons + notes


def list_notes(spec: RunSpec, evidence: RunEvidence) -> list[str]:
    """Return the reasons of a verdict that do not prevent `pass`."""
    waived = [
        f"waived: {group.describe_cause()} ({group.waiver})"
        for group in evidence.finding_groups
        if group.waiver is not None
    ]
    return [
        *list_obligation_notes(spec, evidence),
        *_list_omissions(spec, evidence),
        *describe_tested_operations(spec, evidence),
        *waived,
    ]


def _has_load_shortfall(spec: RunSpec, evidence: RunEvidence) -> bool:
    return any(_list_shortfalls(spec.scenario, structs.replace(evidence, files=None, probes=None)))


def count_planned_writes(workload: WorkloadSettings, load_seconds: float) -> float:
    """Return the block writes that a load of `load_seconds` offers, or 0 if it is unthrottled."""
    if workload.read_fraction == 1:
        return 0.0
    phases = [Phase(), *sorted(workload.phases, key=lambda phase: phase.at)]
    ends = [*(phase.at for phase in phases[1:]), load_seconds]
    return workload.block_writes_per_second * sum(
        phase.rate_multiplier * max(0.0, min(end, load_seconds) - phase.at)
        for phase, end in zip(phases, ends, strict=True)
    )


def _list_absent_parts(spec: RunSpec, evidence: RunEvidence) -> list[str]:
    parts: dict[str, object] = {
        "that every journaled record was judged": evidence.history,
        "that the final audit has ended": evidence.audit,
    }
    if evidence.command == "run":
        parts |= {
            "that the load was carried out": evidence.load,
            "that every result was journaled": evidence.drain,
            "that the faults were carried out": evidence.faults,
            "that the store served requests after its last fault": evidence.probes,
        }
    if spec.layout.script_shard_count:
        parts["that the scripted files were judged and audited"] = evidence.files
    return [f"there is no evidence {claim}" for claim, part in parts.items() if part is None]


def _list_shortfalls(scenario: Scenario, evidence: RunEvidence) -> Iterator[str]:
    """Yield the reasons why the evidence that is present proves too little."""
    if evidence.faults:
        yield from _list_fault_shortfalls(scenario.verdict, evidence.faults)
    if evidence.history and evidence.load:
        yield from _list_load_shortfalls(scenario, evidence.history, evidence.load)
        yield from _list_order_shortfalls(scenario.verdict, evidence.history, evidence.load)
        if count := evidence.history.accounting.reads.unchecked.get(UncheckedReason.BYTES_LOST):
            yield (
                f"{count:,} block read(s) returned invalid bytes during a write, and the bytes "
                "were lost, so a legal mix of versions cannot be told from corruption"
            )
    yield from list_file_shortfalls(scenario, evidence)
    if evidence.drain and (names := evidence.drain.unkillable_processes):
        yield (
            f"{len(names):,} process(es) did not exit after SIGKILL, so their calls to the store "
            f"may still take effect: {', '.join(names[:_MAX_LISTED_ERRORS])}"
        )
    if evidence.drain and (counts := evidence.drain.overdue_call_counts):
        yield (
            f"the store never completed {sum(counts.values()):,} call(s) of the load, "
            f"on client hosts {sorted(counts)[:_MAX_LISTED_ERRORS]}"
        )
    if evidence.probes:
        yield from evidence.probes.failures[:_MAX_LISTED_ERRORS]


def _list_fault_shortfalls(limits: VerdictSettings, faults: FaultEvidence) -> Iterator[str]:
    yield from faults.errors[:_MAX_LISTED_ERRORS]
    if faults.carried_out_count < limits.min_fault_fraction * faults.planned_count:
        yield (
            f"only {faults.carried_out_count:,} of {faults.planned_count:,} planned faults were "
            f"carried out, which is below verdict.min_fault_fraction = {limits.min_fault_fraction}"
        )
    if faults.unobserved_count and not faults.effective_count:
        yield (
            f"none of the {faults.unobserved_count:,} server fault(s) counts as tested, because a "
            "client host lost its last outcomes at the same time"
        )
    elif faults.expects_effect and not faults.effective_count:
        yield (
            "the faults had no effect: none was confirmed at a server while its replica sets "
            "were being written"
        )


def _list_load_shortfalls(
    scenario: Scenario, history: HistoryEvidence, load: LoadEvidence
) -> Iterator[str]:
    limits, outcomes = scenario.verdict, history.outcomes
    load_outcomes = outcomes - history.probe_outcomes
    # Most of the intents that were lost with a client host were never issued.
    issued_count = load_outcomes.write_count - history.operations_without_outcome
    planned = count_planned_writes(scenario.workload, min(load.seconds, scenario.duration))
    if scenario.workload.read_fraction < 1 and not load_outcomes.writes_acknowledged:
        yield "the store acknowledged no write"
    elif scenario.workload.read_fraction == 1 and not load_outcomes.reads_served:
        yield "the store served no read"
    elif issued_count < limits.min_load_fraction * planned:
        yield (
            f"only {issued_count:,} of {planned:,.0f} planned block writes were issued, "
            f"which is below verdict.min_load_fraction = {limits.min_load_fraction}"
        )
    yield from list_call_shortfalls(scenario, history, load, issued_count)


def _list_order_shortfalls(
    limits: VerdictSettings, history: HistoryEvidence, load: LoadEvidence
) -> Iterator[str]:
    for period, bounds in (("", history.bounds), (" during faults", load.bounds_during_faults)):
        if bounds.narrow < limits.min_narrow_bound_fraction * (bounds.narrow + bounds.wide):
            yield (
                f"only {bounds.narrow:,} of {bounds.narrow + bounds.wide:,} operations{period} "
                "have narrow time bounds, which is below "
                f"verdict.min_narrow_bound_fraction = {limits.min_narrow_bound_fraction}"
            )


def _list_accounting_shortfalls(limits: VerdictSettings, evidence: RunEvidence) -> Iterator[str]:
    for period in "", " during faults":
        for noun, account in evidence.sum_accounting(bool(period)).list_accounts():
            if account.difference:
                yield (
                    f"the counts of the {noun}{period} add up to "
                    f"{account.total - account.difference:,}, but there were {account.total:,}"
                )
            if account.unchecked_count > limits.max_unchecked_fraction * account.total:
                yield (
                    f"{account.unchecked_count:,} of {account.total:,} {noun}{period} were not "
                    f"checked ({account.describe_unchecked()}), which exceeds "
                    f"verdict.max_unchecked_fraction = {limits.max_unchecked_fraction}"
                )


def _list_omissions(spec: RunSpec, evidence: RunEvidence) -> Iterator[str]:
    """Yield what the user chose to leave out or to change."""
    for update in evidence.scenario_updates:
        yield (
            f"the scenario was updated after {format_duration(round(update.load_seconds, 1))} "
            f"of load: {'; '.join(update.changes)}"
        )
    if not spec.contract.compare_replicas:
        yield (
            "the replicas were not compared, because contract.compare_replicas = false: "
            "a stale or missing copy that no client read is not detected"
        )
    if evidence.phase == "done" and evidence.faults and evidence.faults.unstarted_count:
        yield (
            f"{evidence.faults.unstarted_count:,} listed fault(s) were never started, "
            "as when their phase ends before their time"
        )
    if evidence.load and evidence.load.seconds < round(spec.scenario.duration, 3):
        yield (
            f"the load was ended after {format_duration(round(evidence.load.seconds, 1))} "
            f"of the planned {format_duration(spec.scenario.duration)}"
        )


def _describe_pass(spec: RunSpec, evidence: RunEvidence, has_waivers: bool) -> str:
    subjects = [] if evidence.command == "verify" else ["every read"]
    if spec.contract.compare_replicas:
        subjects.append("every stored byte of every replica")
    else:
        subjects.append("every written block, as clients read it back,")
    exception = ", apart from the waived findings" if has_waivers else ""
    return f"{' and '.join(subjects)} matches the history{exception}"
