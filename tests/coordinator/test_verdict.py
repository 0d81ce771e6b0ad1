"""Evidence that must not give a plain `pass`."""

import pytest
from msgspec import structs

from stamphunt.coordinator.warnings import describe_unconfirmed_faults, describe_weak_settings
from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.verdict import count_planned_writes, decide_verdict
from stamphunt.model.accounting import Account, Accounting, UncheckedReason
from stamphunt.model.content import PREFILL_STAMP, make_stamp
from stamphunt.model.evidence import (
    AuditEvidence,
    BoundCounts,
    DrainEvidence,
    FaultEvidence,
    HistoryEvidence,
    LoadEvidence,
    OutcomeCounts,
    ProbeEvidence,
    RunEvidence,
)
from stamphunt.model.findings import WRITE_KINDS, FindingGroup, FindingKind
from stamphunt.model.obligations import AccountName, ObligationAccount
from stamphunt.model.records import RecordKind
from stamphunt.model.scenario import (
    Contract,
    Phase,
    Scenario,
    VerdictSettings,
    Waiver,
    WorkloadSettings,
)
from stamphunt.model.timeline import FaultEvent
from tests.support.audit import start_cluster
from tests.support.finding_notes import decode_counted_finding
from tests.support.nodes import create_spec

SPEC = create_spec([])
MISMATCH = FindingKind.REPLICA_MISMATCH
OUTCOMES = OutcomeCounts(writes_acknowledged=60_000, reads_served=60_000)
EVIDENCE = RunEvidence(
    run_id="1",
    command="run",
    phase="done",
    seconds=40.0,
    history=HistoryEvidence(outcomes=OUTCOMES),
    load=LoadEvidence(seconds=30.0, outcomes_outside_faults=OUTCOMES),
    drain=DrainEvidence(),
    faults=FaultEvidence(
        planned_count=2, carried_out_count=2, effective_count=1, expects_effect=True
    ),
    probes=ProbeEvidence(),
    audit=AuditEvidence(),
)


def create_ledger(waived_kinds):
    return FindingLedger(SPEC.layout, [Waiver(kind=kind, reason="known") for kind in waived_kinds])


def get_outcome(ledger):
    return decide_verdict(SPEC, structs.replace(EVIDENCE, finding_groups=ledger.get_groups()))[0]


def change_part(part, **changes):
    return structs.replace(EVIDENCE, **{part: structs.replace(getattr(EVIDENCE, part), **changes)})


@pytest.mark.parametrize("part", ["history", "load", "drain", "faults", "probes", "audit"])
def test_absent_evidence_is_inconclusive(part):
    assert decide_verdict(SPEC, EVIDENCE)[0] == "pass"
    evidence = structs.replace(EVIDENCE, **{part: None})
    outcome, (reason,) = decide_verdict(SPEC, evidence)
    assert outcome == "inconclusive" and reason.startswith("there is no evidence")
    expected = "inconclusive" if part in ("history", "audit") else "pass"
    assert decide_verdict(SPEC, structs.replace(evidence, command="verify"))[0] == expected


def create_account(unchecked_count):
    unchecked = {UncheckedReason.AUDIT_PENDING: unchecked_count}
    return Account(total=100, checked=60 - unchecked_count, overwritten=40, unchecked=unchecked)


def test_unchecked_share_at_the_limit_passes():
    evidence = change_part("history", accounting=Accounting(block_writes=create_account(10)))
    assert decide_verdict(SPEC, evidence)[0] == "pass"


def add_account(name, **counts):
    return structs.replace(EVIDENCE, obligations={AccountName(name): ObligationAccount(**counts)})


def add_heals(**by_action):
    obligations = {AccountName.HEALS: sum(by_action.values(), ObligationAccount())}
    return structs.replace(EVIDENCE, obligations=obligations, heals_by_action=by_action)


def test_heal_of_the_superseding_fault_and_a_waived_heal_cover_their_actions():
    evidence = add_heals(
        kill=ObligationAccount(met=1),
        pause=ObligationAccount(superseded=1),
        wipe_disk=ObligationAccount(violated=1),
    )
    assert decide_verdict(SPEC, evidence)[0] == "pass"


def test_many_heals_of_one_action_do_not_cover_another():
    pause = ObligationAccount(superseded=2, unobserved={"moved": 1})
    outcome, reasons = decide_verdict(SPEC, add_heals(kill=ObligationAccount(met=200), pause=pause))
    assert outcome == "inconclusive"
    assert reasons[0] == "no heal after pause was observed (1 moved, 2 superseded)"


@pytest.mark.parametrize(
    ("met_count", "is_needed", "expected"),
    [(0, True, "inconclusive"), (1, True, "pass"), (0, False, "pass")],
)
def test_unlimited_unobserved_share_still_needs_a_heal_of_each_action(
    met_count, is_needed, expected
):
    limits = VerdictSettings(max_unobserved_fraction=1.0, needs_heal_per_action=is_needed)
    spec = structs.replace(SPEC, scenario=structs.replace(SPEC.scenario, verdict=limits))
    evidence = add_heals(kill=ObligationAccount(met=met_count, unobserved={"not_read": 1}))
    assert decide_verdict(spec, evidence)[0] == expected


def test_unobserved_share_at_the_limit_passes_and_is_shown():
    outcome, reasons = decide_verdict(
        SPEC, add_account("scripted_replies", met=99, unobserved={"moved": 1})
    )
    assert outcome == "pass"
    assert reasons[1].startswith("1 of 100 scripted replies are unobserved (1 moved)")


SHORTFALLS = {
    "max_unobserved_fraction": add_account(
        "scripted_replies", met=98, superseded=900, unobserved={"moved": 1}
    ),
    "cannot be told from corruption": change_part(
        "history",
        accounting=Accounting(
            reads=Account(total=60_000, checked=59_999, unchecked={UncheckedReason.BYTES_LOST: 1})
        ),
    ),
    "acknowledged no write": change_part("history", outcomes=OutcomeCounts(writes_failed=60_000)),
    "min_load_fraction": change_part("history", outcomes=OutcomeCounts(writes_acknowledged=14_999)),
    "19,995 of 20,000 block writes": change_part(
        "load", outcomes_outside_faults=OutcomeCounts(writes_acknowledged=5, writes_failed=19_995)
    ),
    "400 of 1,000 block reads": change_part(
        "load", outcomes_outside_faults=OutcomeCounts(reads_served=600, reads_failed=400)
    ),
    "12,001 block reads and writes on servers without a fault": change_part(
        "load", indirect_error_count=12_001
    ),
    "6,318 of 9,999 planned faults": change_part(
        "faults", planned_count=9999, carried_out_count=6318
    ),
    "no effect": change_part("faults", effective_count=0),
    "counts as tested": change_part("faults", effective_count=0, unobserved_count=1),
    "the hook failed": change_part("faults", errors=["the hook failed"]),
    "max_stall_fraction": add_heals(kill=ObligationAccount(met=9, unobserved={"stalled": 1})),
    "1 of 99 sampled writes": add_account("sampled_writes", met=98, unobserved={"not_read": 1}),
    "1 of 1 missing copies": add_account("missing_copies", unobserved={"fault_on_other_server": 1}),
    "no heal after kill was observed": add_heals(kill=ObligationAccount(superseded=2)),
    "only 10,000 of 60,000": change_part("history", operations_without_outcome=50_000),
    "operations have narrow": change_part("history", bounds=BoundCounts(narrow=4, wide=5)),
    "during faults have narrow": change_part("load", bounds_during_faults=BoundCounts(wide=5)),
    "add up to 99, but there were 100": change_part(
        "history", accounting=Accounting(reads=Account(total=100, checked=99))
    ),
    "11 of 100 block writes were not checked (11 audit_pending)": change_part(
        "history", accounting=Accounting(block_writes=create_account(11))
    ),
    "11 of 100 file syncs during faults": change_part(
        "history", accounting_during_faults=Accounting(file_syncs=create_account(11))
    ),
    "the store acknowledged no write": change_part("history", probe_outcomes=OUTCOMES),
    "a gap": change_part("history", gaps=["a gap"]),
    "client-3": change_part("drain", unkillable_processes=["client-3"]),
    "wrong content": change_part("probes", failures=["wrong content"]),
    "gave up": structs.replace(EVIDENCE, checker_failures=["gave up"]),
}


@pytest.mark.parametrize("text", SHORTFALLS)
def test_shortfall_is_inconclusive_and_hides_no_finding(text):
    outcome, (reason,) = decide_verdict(SPEC, SHORTFALLS[text])
    assert outcome == "inconclusive" and text in reason
    group = FindingGroup(kind=MISMATCH, source="audit", servers=[], count=1, file_count=1)
    evidence = structs.replace(SHORTFALLS[text], finding_groups=[group])
    assert decide_verdict(SPEC, evidence) == ("fail", [group.describe_cause(), reason])


def test_one_failed_request_between_dense_faults_is_no_shortfall():
    evidence = change_part("load", outcomes_outside_faults=OutcomeCounts(writes_failed=4))
    assert decide_verdict(SPEC, evidence)[0] == "pass"


@pytest.mark.parametrize("field", ["writes_failed", "reads_failed"])
@pytest.mark.parametrize(("max_fraction", "failed_count"), [(0.02, 10), (0.2, 100)])
def test_failure_of_all_requests_between_dense_faults_is_a_shortfall(
    field, max_fraction, failed_count
):
    limits = structs.replace(SPEC.scenario.verdict, max_error_fraction=max_fraction)
    spec = structs.replace(SPEC, scenario=structs.replace(SPEC.scenario, verdict=limits))
    evidence = change_part("load", outcomes_outside_faults=OutcomeCounts(**{field: failed_count}))
    outcome, reasons = decide_verdict(spec, evidence)
    assert outcome == "inconclusive" and "max_error_fraction" in reasons[0]


def test_unfinished_run_and_unreachable_replica_are_pending():
    assert decide_verdict(SPEC, structs.replace(EVIDENCE, phase="final_audit"))[0] == "pending"
    evidence = change_part("audit", pending_reasons=["server-1 is down"])
    assert decide_verdict(SPEC, evidence) == ("pending", ["server-1 is down"])


def test_pass_says_what_was_left_out():
    spec = structs.replace(SPEC, contract=structs.replace(SPEC.contract, compare_replicas=False))
    outcome, (claim, replicas, duration) = decide_verdict(spec, change_part("load", seconds=12.0))
    assert outcome == "pass" and "replica" not in claim
    assert "compare_replicas = false" in replicas and "after 12 s of the planned 30 s" in duration


def test_planned_writes_follow_the_phases_up_to_the_real_duration():
    phases = [Phase(at=10, rate_multiplier=0), Phase(at=20, rate_multiplier=3), Phase(at=40)]
    workload = WorkloadSettings(block_writes_per_second=100, phases=phases)
    assert count_planned_writes(workload, 25) == 10 * 100 + 5 * 300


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
    ledger.add_table(decode_counted_finding(waived_kinds[0], source, content), {})
    assert get_outcome(ledger) == expected


@pytest.mark.parametrize(("has_refused_write", "expected"), [(False, "pass"), (True, "fail")])
async def test_waiver_hides_no_refused_write(tmp_path, has_refused_write, expected):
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
