"""What can be done with a saved run: check, explain and export. None of it writes to the run."""

import re
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec import structs

from stamphunt.archive.explain import explain_saved_block
from stamphunt.archive.export import export_history
from stamphunt.archive.replay import replay_shards
from stamphunt.archive.replica_findings import merge_replica_violations
from stamphunt.archive.saved_shard import open_saved_run
from stamphunt.archive.script_logs import SavedScriptLogs
from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.notes import decode_note, split_into_notes
from stamphunt.findings.pair_set import PairSet
from stamphunt.findings.table import FindingTable
from stamphunt.findings.verdict import decide_verdict
from stamphunt.findings.violations import build_finding, list_violation_pairs
from stamphunt.judge.events import EventLog
from stamphunt.judge.heal.reports import sum_reports
from stamphunt.judge.results import Note, Violation
from stamphunt.model.check_result import CheckResult
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.evidence import AuditEvidence, HistoryEvidence, RunEvidence
from stamphunt.model.layout import Layout, make_address
from stamphunt.model.output_files import EVIDENCE_FILE, VERDICT_FILE, VERIFY_NOTES_DIRECTORY
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Consistency, Waiver
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Verdict

__all__ = [
    "check_saved_run",
    "explain_saved_block",
    "export_history",
    "resolve_address",
]

_SKIPPED_CHECKS_REASON = (
    "the run skipped checks after its first unwaived finding, as `--stop-on-fail`, `verify` and "
    "earlier releases do; repeat it with these waivers"
)


def resolve_address(layout: Layout, file: str, block: int) -> int:
    """`file` is a path as in a finding, possibly under a mount point, or `f3` or `3`."""
    match = re.fullmatch(rf"(?:(?:.*/)?{layout.directory}/)?f?([0-9]{{1,9}})", file)
    if match is None or int(match[1]) >= layout.file_count:
        raise ConfigurationError(
            f"file {file!r} is not a file of this run, which has {layout.get_path(0)} "
            f"to f{layout.file_count - 1}"
        )
    if not 0 <= block < layout.file_blocks:
        raise ConfigurationError(
            f"block {block} is outside the file, which has blocks 0 to {layout.file_blocks - 1}"
        )
    return make_address(int(match[1]), block)


def check_saved_run(
    run_directory: Path, consistency: Consistency | None = None, waivers: list[Waiver] | None = None
) -> CheckResult:
    """Judge the saved log again, and add what the run's audit and investigations journaled.

    `waivers` replace the run's.
    """
    spec, shards = open_saved_run(run_directory)
    if waivers is not None:
        spec = structs.replace(spec, scenario=structs.replace(spec.scenario, waivers=waivers))
    consistency = consistency or spec.contract.consistency
    ledger = FindingLedger(spec.layout, spec.scenario.waivers, spec.continuation_index)
    with tempfile.TemporaryDirectory(prefix="stamphunt-") as temporary_directory:
        replays = replay_shards(spec, shards, consistency, Path(temporary_directory))
        logs = [replay.events for replay in replays]
        is_same_contract = consistency == spec.contract.consistency
        for events, noted in [(log, _merge_notes(ledger, log, is_same_contract)) for log in logs]:
            _merge_violations(spec.layout, ledger, events, noted)
    violations = [item for replay in replays for item in replay.replica_violations]
    merge_replica_violations(spec, ledger, violations)
    script_logs = SavedScriptLogs(run_directory, spec)
    script_logs.judge_logs(ledger)

    evidence = _load_evidence(run_directory, spec)
    if evidence.command == "verify":  # of a continuation that then started no load
        for path in sorted((run_directory / VERIFY_NOTES_DIRECTORY).glob("*.note")):
            note = decode_note(path.read_bytes())
            ledger.add_table(note.table, note.samples)
    operation_count = sum(replay.operation_count for replay in replays)
    gaps = [gap for replay in replays for gap in replay.evidence_gaps]
    gaps += script_logs.gaps.values()
    history = evidence.history or HistoryEvidence()
    expected_count = history.outcomes.writes_acknowledged + history.outcomes.reads_served
    if operation_count < expected_count and not gaps:
        gaps.append(
            f"the saved history has {operation_count:,} block operations, "
            f"but the run judged at least {expected_count:,}"
        )
    if waivers is not None and _has_skipped_checks(evidence):
        evidence.checker_failures.append(_SKIPPED_CHECKS_REASON)
    verdict, reasons = decide_verdict(
        spec,
        structs.replace(
            evidence,
            finding_groups=ledger.get_groups(),
            history=structs.replace(history, gaps=[*gaps, *history.gaps]),
        ),
    )
    return CheckResult(
        verdict=verdict,
        reasons=reasons,
        consistency=consistency,
        finding_count=ledger.count,
        operation_count=operation_count,
        finding_groups=ledger.get_groups(),
        obligations=evidence.obligations
        | sum_reports([replay.heal_report for replay in replays], spec.continuation_index),
        findings=ledger.get_sorted_findings(),
    )


def _has_skipped_checks(evidence: RunEvidence) -> bool:
    has_failed = any(group.waiver is None for group in evidence.finding_groups)
    return has_failed and evidence.stops_at_finding


def _iterate_violations(events: EventLog) -> Iterator[list[Violation]]:
    for batch in events.iterate_batches():
        if violations := [event for event in batch if isinstance(event, Violation)]:
            yield violations


def _merge_notes(ledger: FindingLedger, events: EventLog, is_same_contract: bool) -> PairSet:
    """Add the journaled findings, and return the blocks and contents of those from reads.

    Under another contract, a finding from a read stands only if the judge has repeated it.
    """
    repeated, noted = PairSet(), PairSet()
    if not is_same_contract:
        for violations in _iterate_violations(events):
            repeated.add(*list_violation_pairs(violations))
    for batch in events.iterate_batches():
        for note in (decode_note(event.data) for event in batch if isinstance(event, Note)):
            table = note.table
            is_read = np.array([item.source == "read" for item in table.facts], np.bool_)
            is_read = is_read[table.facts_indexes]
            noted.add(table.addresses[is_read], table.contents[is_read])
            noted.add(*np.array(note.duplicates, np.int64).reshape(-1, 2).T)
            is_repeated = repeated.select_present(table.addresses, table.contents)
            rows = np.flatnonzero(~is_read | is_repeated | is_same_contract)
            for part in split_into_notes(table, note.samples, rows):
                ledger.add_table(part.table, part.samples)
    return noted


def _merge_violations(
    layout: Layout, ledger: FindingLedger, events: EventLog, noted: PairSet
) -> None:
    for violations in _iterate_violations(events):
        is_noted = noted.select_present(*list_violation_pairs(violations))
        violations = [violations[index] for index in np.flatnonzero(~is_noted).tolist()]
        table = FindingTable.from_findings(
            [build_finding(layout, item, is_sample=False) for item in violations]
        )
        rows = ledger.admit_samples(table)
        ledger.add_table(table, {row: build_finding(layout, violations[row]) for row in rows})


def _load_evidence(run_directory: Path, spec: RunSpec) -> RunEvidence:
    """The log cannot show that the audit was complete, so a pass needs the run's evidence."""
    run_id = f"{spec.layout.run_id:016x}"
    try:
        if (run_directory / EVIDENCE_FILE).exists():
            evidence = read_json(run_directory / EVIDENCE_FILE, RunEvidence)
        else:
            evidence = _derive_evidence(read_json(run_directory / VERDICT_FILE, Verdict))
        if evidence.run_id != run_id:
            raise ConfigurationError(f"it belongs to another run, {evidence.run_id}")
    except ConfigurationError as error:
        failure = f"the run's own evidence is needed for a pass: {error}"
        return RunEvidence(run_id=run_id, command="check", phase="done", checker_failures=[failure])
    return evidence


def _derive_evidence(recorded: Verdict) -> RunEvidence:
    """Release 0.1 saved no evidence. Its verdict tells whether its audit was complete."""
    evidence = RunEvidence(run_id=recorded.run_id, command="check", phase="done")
    reasons = [f"the run's own verdict is {recorded.verdict}: {text}" for text in recorded.reasons]
    match recorded.verdict:
        case "pass":
            evidence.audit = AuditEvidence()
        case "pending" if reasons:
            evidence.audit = AuditEvidence(pending_reasons=reasons)
        case "inconclusive":
            evidence.checker_failures = reasons
    return evidence
