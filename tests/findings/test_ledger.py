import tracemalloc

import numpy as np
import pytest
from msgspec import json, structs

from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.pair_set import PairSet
from stamphunt.findings.table import FindingTable, extract_facts
from stamphunt.findings.violations import build_finding
from stamphunt.judge.results import Violation
from stamphunt.model.findings import Finding, FindingKind, ReplicaEvidence, describe_unclassified
from stamphunt.model.scenario import Waiver
from tests.support.nodes import create_spec

LAYOUT = create_spec([]).layout
TEMPLATE = build_finding(
    LAYOUT, Violation(position=1, address=0, kind=FindingKind.LOST_WRITE, content=0, expected=[5])
)


def make_finding(address, kind=FindingKind.LOST_WRITE, server="server-0"):
    replicas = [ReplicaEvidence(server=server, state="wrong")]
    return structs.replace(
        TEMPLATE, address=address, kind=kind, source="audit", replicas=replicas, may_be_lost=False
    )


def make_table(kind, addresses):
    facts, addresses = extract_facts(make_finding(0, kind)), np.array(addresses)
    return FindingTable.from_facts(facts, addresses, np.zeros_like(addresses))


def test_pair_set_equals_a_python_set():
    generator, pairs, expected = np.random.default_rng(1), PairSet(), set()
    for _ in range(200):
        addresses, contents = generator.integers(-40, 40, (2, generator.integers(100))) << 8
        is_new = []
        for pair in zip(addresses.tolist(), contents.tolist(), strict=True):
            is_new.append(pair not in expected)
            expected.add(pair)
        assert pairs.select_new(addresses, contents).tolist() == is_new
        assert pairs.add(addresses, contents).tolist() == is_new
        assert pairs.select_present(addresses, contents).all()


def test_millions_of_findings_are_counted_exactly_in_bounded_memory():
    ledger = FindingLedger(LAYOUT)
    tracemalloc.start()
    try:
        for start in [*range(0, 2_000_000, 100_000), 50_000, 1_950_000]:
            ledger.add_table(
                make_table(FindingKind.CORRUPT_BLOCK, range(start, start + 100_000)), {}
            )
        resident_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert ledger.count == ledger.get_groups()[0].count == 2_050_000
    assert resident_bytes < 17 << 20


def test_waiver_does_not_change_which_findings_are_equal():
    for waivers in [[], [Waiver(kind=FindingKind.STALE_READ, reason="known")]]:
        ledger = FindingLedger(LAYOUT, waivers)
        ledger.add_finding(make_finding(1, FindingKind.STALE_READ))
        ledger.add_finding(make_finding(1))
        assert (ledger.count, ledger.waived_count) == (2, len(waivers))
        assert ledger.findings[0].waiver == ("known" if waivers else None)


def test_frequent_cause_leaves_capacity_for_a_new_one(tmp_path):
    ledger = FindingLedger(structs.replace(LAYOUT, block_size=1 << 20))
    for address in range(500):
        ledger.add_finding(make_finding(address))
    assert ledger.count == 500
    assert len(ledger.findings) * (2 << 20) <= 256 << 20
    sample_count = len(ledger.findings)
    ledger.add_finding(make_finding(501))
    assert len(ledger.findings) == sample_count
    rare = make_finding(500, server="server-1")
    ledger.add_finding(rare)
    ledger.write_jsonl(tmp_path / "findings.jsonl")
    assert (
        json.Decoder(Finding).decode_lines((tmp_path / "findings.jsonl").read_bytes())[-1] == rare
    )


def test_full_sample_has_room_for_an_unwaived_finding_and_for_each_new_signature():
    waivers = [Waiver(kind=FindingKind.LOST_WRITE, reason="known", pattern="^A read")]
    ledger = FindingLedger(structs.replace(LAYOUT, block_size=1 << 20), waivers)
    for address in range(200):
        ledger.add_finding(make_finding(address))
    for address in range(200, 220):
        ledger.add_finding(structs.replace(make_finding(address), summary="another defect"))
    assert sum(item.waiver is None for item in ledger.findings) == 20
    for address in range(220, 500):  # each server has its own share, until none is left
        ledger.add_finding(make_finding(address, server=f"server-{address}"))
    assert 499 not in [item.address for item in ledger.findings]
    ledger.add_finding(make_finding(500, FindingKind.TORN_BLOCK))
    assert ledger.findings[-1].address == 500


def list_groups(ledger):
    return [(item.kind, item.count, item.unclassified_count) for item in ledger.get_groups()]


def test_proven_loss_replaces_a_stale_read_that_may_be_lost():
    ledger = FindingLedger(LAYOUT, [Waiver(kind=FindingKind.STALE_READ, reason="known")])
    for address in (1, 2, 3, 3):
        ledger.add_finding(structs.replace(TEMPLATE, address=address))
    assert list_groups(ledger) == [("stale_read", 3, 3)]
    assert "may be lost_write" in describe_unclassified(ledger.get_groups())[0]

    for _ in range(2):
        ledger.add_table(make_table(FindingKind.LOST_WRITE, [2, 3, 4]), {})
        ledger.add_finding(structs.replace(TEMPLATE, address=4))
    assert list_groups(ledger) == [("lost_write", 3, 0), ("stale_read", 1, 1)]
    assert (ledger.count, ledger.waived_count) == (4, 1)
    assert [finding.address for finding in ledger.findings] == [1]
    assert ledger.replaced_count == 4


@pytest.mark.parametrize("kind", [FindingKind.REPLICA_MISMATCH, FindingKind.MISSING_REPLICA])
def test_late_heal_replaces_the_mismatch_of_the_same_servers(kind):
    ledger = FindingLedger(LAYOUT)
    ledger.add_finding(make_finding(1, kind))
    ledger.add_table(make_table(kind, [2]), {})
    ledger.add_finding(make_finding(3, kind, "server-1"))
    ledger.add_table(make_table(FindingKind.LATE_HEAL, [1, 2, 3]), {})
    assert not ledger.add_finding(make_finding(1, kind))
    assert list_groups(ledger) == [("late_heal", 3, 0), (kind, 1, 0)]
    assert [finding.address for finding in ledger.findings] == [3]
