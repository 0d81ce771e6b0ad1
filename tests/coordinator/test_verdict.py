"""Evidence that must not give a plain `pass`."""

import numpy as np
import pytest
from msgspec import structs

from stamphunt.audit.worker import reporter
from stamphunt.coordinator.verdict import (
    Evidence,
    decide_verdict,
    describe_unconfirmed_faults,
    describe_weak_settings,
)
from stamphunt.findings.ledger import BriefFindings, FindingLedger
from stamphunt.model.content import PREFILL_STAMP, make_stamp
from stamphunt.model.findings import WRITE_KINDS, FindingKind
from stamphunt.model.records import RecordKind
from stamphunt.model.scenario import Contract, Scenario, Waiver, WorkloadSettings
from stamphunt.model.timeline import FaultEvent
from stamphunt.model.verdict import Counts
from tests.support.audit import start_cluster
from tests.support.nodes import create_spec

SPEC = create_spec([])
MISMATCH = FindingKind.REPLICA_MISMATCH


def create_ledger(waived_kinds):
    return FindingLedger(SPEC.layout, [Waiver(kind=kind, reason="known") for kind in waived_kinds])


def get_outcome(ledger):
    evidence = Evidence(
        groups=ledger.get_groups(),
        counts=Counts(),
        faults=[],
        pending_reasons=[],
        checker_failures=[],
        judges_load=False,
    )
    return decide_verdict(SPEC, evidence)[0]


@pytest.mark.parametrize(
    ("waived_kinds", "source", "content", "expected"),
    [
        ([MISMATCH], "audit", make_stamp(2, 1), "inconclusive"),
        ([MISMATCH, FindingKind.LATE_WRITE], "audit", make_stamp(2, 1), "inconclusive"),
        ([MISMATCH, *WRITE_KINDS], "audit", make_stamp(2, 1), "pass"),
        ([MISMATCH], "audit", PREFILL_STAMP, "pass"),
        ([FindingKind.LOST_WRITE], "read_back", make_stamp(2, 1), "inconclusive"),
        ([FindingKind.LOST_WRITE], "read", make_stamp(2, 1), "pass"),
    ],
)
def test_waiver_covers_no_finding_that_may_have_another_kind(
    waived_kinds, source, content, expected
):
    ledger = create_ledger(waived_kinds)
    ledger.add_brief(BriefFindings(waived_kinds[0], source, [], np.array([7]), np.array([content])))
    assert get_outcome(ledger) == expected


@pytest.mark.parametrize(
    ("has_refused_write", "lookup_seconds", "expected"),
    [(False, 600, "pass"), (True, 600, "fail"), (True, 0, "inconclusive")],
)
async def test_waiver_hides_no_refused_write_after_a_lookup_timeout(
    tmp_path, monkeypatch, has_refused_write, lookup_seconds, expected
):
    monkeypatch.setattr(reporter, "_FINDINGS_PER_STEP", 1)
    monkeypatch.setattr(reporter, "_LOOKUP_SECONDS", lookup_seconds)
    async with start_cluster(tmp_path) as cluster:
        await cluster.write(7)
        await cluster.write(7, servers=[1, 2])
        if has_refused_write:
            await cluster.write(9, servers=[0], outcome=RecordKind.WRITE_REFUSED)
        await cluster.run_final()
    ledger = create_ledger([MISMATCH])
    for finding in cluster.ledger.findings:
        ledger.add_finding(finding)
    assert (ledger.count, get_outcome(ledger)) == (1 + has_refused_write, expected)


def test_one_replica_and_a_run_without_writes_get_warnings():
    assert describe_weak_settings(SPEC) == []
    workload = WorkloadSettings(read_fraction=1.0, prefill_fraction=0.0)
    spec = create_spec([], Scenario(workload=workload), Contract(heal_window=1.0, replica_count=1))
    replica_warning, write_warning = describe_weak_settings(spec)
    assert "replica_count = 1" in replica_warning and "no block is written" in write_warning


def test_only_a_fault_that_ended_without_confirmation_or_error_gets_a_warning():
    skipped = FaultEvent(
        id="0-0-0",
        action="partition",
        role="checker",
        index=2,
        node="checker-2",
        begin_seconds=1.0,
        end_seconds=2.0,
        heal_window_seconds=1.0,
    )
    changes = {"confirmed": True, "error": "failed", "end_seconds": None, "planned": False}
    others = [structs.replace(skipped, **{key: value}) for key, value in changes.items()]
    (warning,) = describe_unconfirmed_faults([skipped, *others])
    assert "partition on checker-2" in warning
