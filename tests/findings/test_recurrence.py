"""Findings whose meaning depends on what was reported before them."""

import numpy as np
import pytest

from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.notes import FindingNote, compress_note, decode_note
from stamphunt.findings.table import FindingTable
from stamphunt.model.findings import FindingKind
from stamphunt.model.scenario import Waiver
from tests.findings.test_ledger import LAYOUT, make_finding

MISMATCH, LATE_HEAL = FindingKind.REPLICA_MISMATCH, FindingKind.LATE_HEAL


def report_findings(ledger, findings, is_detailed=True):
    """Return the journaled notes."""
    notes = []
    for finding in findings:
        table = ledger.number_rows(FindingTable.from_findings([finding]))
        rows = ledger.admit_samples(table) if is_detailed else []
        note = FindingNote(table=table, samples=dict.fromkeys(rows, finding))
        ledger.add_table(note.table, note.samples)
        notes.append(decode_note(compress_note(note)))
    return notes


def count_kinds(ledger):
    return {group.kind: group.count for group in ledger.get_groups()}


@pytest.mark.parametrize("is_detailed", [True, False])
@pytest.mark.parametrize(
    ("kinds", "expected"),
    [
        ([MISMATCH, MISMATCH, LATE_HEAL, LATE_HEAL], {LATE_HEAL: 1}),
        ([MISMATCH, LATE_HEAL, MISMATCH, MISMATCH], {LATE_HEAL: 1, MISMATCH: 1}),
        ([MISMATCH, LATE_HEAL, MISMATCH, LATE_HEAL, LATE_HEAL], {LATE_HEAL: 2}),
        ([MISMATCH, LATE_HEAL] * 2 + [MISMATCH], {LATE_HEAL: 2, MISMATCH: 1}),
    ],
)
def test_damage_that_returns_after_a_late_heal_is_new(kinds, expected, is_detailed):
    ledger, restarted = FindingLedger(LAYOUT), FindingLedger(LAYOUT)
    notes = report_findings(ledger, [make_finding(7, kind) for kind in kinds], is_detailed)
    for note in notes:  # a coordinator also reads its own notes from the journal
        restarted.add_table(note.table, note.samples)
        ledger.add_table(note.table, note.samples)
        assert count_kinds(ledger) == expected
    assert count_kinds(restarted) == expected
    is_new = ledger.select_new(MISMATCH, np.array([7]), np.array([0]))
    assert is_new.tolist() == [MISMATCH not in expected]


@pytest.mark.parametrize(("own_count", "waived_count"), [(3, 6), (4, 3)])
def test_max_count_applies_to_each_run_of_a_continuation(own_count, waived_count):
    waivers = [Waiver(kind=FindingKind.LOST_WRITE, reason="known", max_count=3)]
    notes = report_findings(FindingLedger(LAYOUT, waivers), map(make_finding, range(3)))
    ledger = FindingLedger(LAYOUT, waivers, 1)
    for note in notes:
        ledger.add_table(note.table, note.samples)
    report_findings(ledger, map(make_finding, range(3, 3 + own_count)))
    assert (ledger.count, ledger.waived_count) == (3 + own_count, waived_count)
