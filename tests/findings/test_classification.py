"""A finding states a kind and a location only if its evidence proves them."""

import pytest
from msgspec import structs

from stamphunt.findings.classification import describe_replica, locate_fault, refine_finding
from stamphunt.findings.violations import build_finding, describe_stamp
from stamphunt.judge.results import Violation
from stamphunt.model.content import make_stamp, split_stamp
from stamphunt.model.findings import FindingKind, Operation, Stamp
from stamphunt.model.timing import OperationTiming
from stamphunt.stamp.blocks import generate_block, identify_bytes
from tests.support.judge_histories import LAYOUT

OLD, NEW, OTHER = (make_stamp(2, sequence) for sequence in (1, 2, 3))
CORRUPT_BYTES = b"x" * LAYOUT.block_size
CORRUPT = identify_bytes(LAYOUT, 0, CORRUPT_BYTES)
CURRENT, STALE = ("correct", NEW), ("wrong", OLD)


def make_write(stamp, begin, end, outcome="acknowledged", **fields):
    writer, sequence = split_stamp(stamp)
    return Operation(
        type="write",
        writer=writer,
        sequence=sequence,
        begin=begin,
        end=end,
        outcome=outcome,
        **fields,
    )


WRITES = [make_write(OLD, 1, 2), make_write(NEW, 3, 4)]


def investigate_read(replicas, writes=WRITES, is_healing=False, is_settled=False, **fields):
    """The read lasts from position 10 to 20."""
    fields = {"kind": FindingKind.LOST_WRITE, "content": OLD, "expected": [NEW], **fields}
    violation = Violation(position=20, address=0, reader=make_stamp(3, 1), read_begin=10, **fields)
    finding = build_finding(LAYOUT, violation, writes)
    for index, (state, content) in enumerate(replicas):
        data = CORRUPT_BYTES if content < 0 else generate_block(LAYOUT, 0, content)
        finding.replicas.append(describe_replica(LAYOUT, finding, str(index), state, content, data))
    locate_fault(finding, is_healing, is_settled)
    refine_finding(finding)
    return finding


def get_statement(finding):
    return finding.kind, finding.fault_location, finding.may_be_lost


@pytest.mark.parametrize(
    ("replicas", "options", "expected"),
    [
        ([STALE] * 3, {}, ("lost_write", "stored_bytes", False)),
        ([CURRENT] * 3, {}, ("stale_read", "read_path", False)),
        ([CURRENT, STALE], {}, ("stale_read", "unknown", False)),
        ([CURRENT, STALE], {"is_healing": True}, ("stale_read", "read_path", False)),
        ([CURRENT, STALE], {"is_settled": True}, ("stale_read", "stored_bytes", False)),
        ([("overwritten", OTHER)] * 3, {}, ("stale_read", "unknown", True)),
        ([STALE, ("overwritten", OTHER)], {}, ("stale_read", "unknown", True)),
        ([STALE, ("unreachable", 0)], {}, ("stale_read", "unknown", True)),
        ([], {}, ("stale_read", "unknown", True)),
    ],
)
def test_older_content_is_a_loss_only_if_no_replica_has_the_write(replicas, options, expected):
    assert get_statement(investigate_read(replicas, **options)) == expected


def test_write_during_the_read_does_not_prove_that_the_earlier_one_was_stored():
    writes = [*WRITES, make_write(OTHER, 12, 22)]
    finding = investigate_read([("correct", OTHER)] * 3, writes, expected=[NEW, OTHER])
    assert get_statement(finding) == ("stale_read", "unknown", True)
    finding = investigate_read([CURRENT] * 3, writes, expected=[NEW, OTHER])
    assert get_statement(finding) == ("stale_read", "read_path", False)


def test_stored_bytes_are_not_blamed_if_an_earlier_read_may_have_been_wrong():
    finding = investigate_read([STALE] * 3, [make_write(OLD, 1, 3), make_write(NEW, 2, 4)])
    assert get_statement(finding) == ("stale_read", "unknown", True)
    assert "The two writes overlapped" in finding.summary
    finding = investigate_read([STALE] * 3, kind=FindingKind.REVERTED_WRITE)
    assert get_statement(finding) == ("reverted_write", "unknown", False)


@pytest.mark.parametrize(
    ("replicas", "is_healing", "location"),
    [
        ([CURRENT, ("wrong", CORRUPT)], False, "stored_bytes"),
        ([CURRENT, CURRENT], False, "read_path"),
        ([CURRENT, CURRENT], True, "unknown"),
        ([CURRENT, STALE], True, "unknown"),
    ],
)
def test_stored_bytes_are_blamed_only_if_a_replica_holds_what_was_read(
    replicas, is_healing, location
):
    fields = {"kind": FindingKind.CORRUPT_BLOCK, "content": CORRUPT, "found_bytes": CORRUPT_BYTES}
    assert investigate_read(replicas, is_healing=is_healing, **fields).fault_location == location


def test_write_that_overlaps_the_read_does_not_order_two_earlier_writes():
    writes = [make_write(OLD, 1, 3), make_write(NEW, 2, 4), make_write(OTHER, 9, 15)]
    assert "The two writes overlapped" in investigate_read([STALE] * 3, writes).summary


def test_rollback_of_a_refused_write_is_not_called_a_loss():
    finding = investigate_read([STALE] * 3, [WRITES[0], make_write(NEW, 3, 4, "refused")])
    assert get_statement(finding) == ("stale_read", "unknown", True)
    assert "The store refused the newer write" in finding.summary


@pytest.mark.parametrize("block_count", [1, 6])
def test_refused_multi_block_request_is_named(block_count):
    writes = [make_write(OLD, 5, 6, "refused", first_block=0, block_count=block_count), WRITES[1]]
    finding = investigate_read([STALE], writes, kind=FindingKind.REFUSED_WRITE_APPLIED)
    assert get_statement(finding) == ("refused_write_applied", "stored_bytes", False)
    for text in ("a part of that multi-block request (6 blocks from block 0)", "atomic_refusal"):
        assert (text in finding.summary) == (block_count > 1)


@pytest.mark.parametrize("kind", [FindingKind.LOST_WRITE, FindingKind.REPLICA_MISMATCH])
def test_audit_finding_names_both_the_read_and_the_replica_that_may_be_wrong(kind):
    fields = {"type": "read", "writer": 3, "sequence": 7, "outcome": "returned"}
    read = Operation(begin=5, end=6, returned=Stamp(*split_stamp(NEW)), **fields)
    finding = investigate_read([STALE], [make_write(OLD, 1, 3), make_write(NEW, 2, 4), read])
    finding = structs.replace(
        finding, kind=kind, source="audit", summary="", fault_location="stored_bytes"
    )
    refine_finding(finding)
    assert finding.fault_location == "unknown"
    assert "only read 3:7 shows" in finding.summary
    assert finding.summary.endswith("Either that read was stale, or the copy on 0 is.")


def make_timing(clock_id, begin, end, causal_slack):
    return OperationTiming(
        clock_id=clock_id,
        issued_at=begin,
        completed_at=end,
        causal_begin=begin - causal_slack,
        causal_end=end + causal_slack,
        begin_epoch=1,
        end_epoch=1,
        issued_unix_seconds=0.0,
    )


@pytest.mark.parametrize("kind", [FindingKind.FOREIGN_BLOCK, FindingKind.LOST_WRITE])
@pytest.mark.parametrize(
    ("clock_id", "causal_slack", "basis"),
    [("a", 99, "same_clock"), ("b", 0, "causal_bounds"), ("b", 99, "estimated_bounds")],
)
def test_finding_says_if_it_rests_on_the_clock_assumption(kind, clock_id, causal_slack, basis):
    operations = [
        make_write(stamp, begin, begin + 1, timing=make_timing("a", begin, begin + 1, causal_slack))
        for stamp, begin in ((OLD, 1), (NEW, 3), (OTHER, 30))
    ]
    fields = {"type": "read", "writer": 3, "sequence": 1, "outcome": "returned"}
    timing = make_timing(clock_id, 10, 20, causal_slack)
    operations.append(Operation(begin=10, end=20, timing=timing, **fields))
    violation = {"content": OTHER} if kind == FindingKind.FOREIGN_BLOCK else {"witness": NEW}
    finding = investigate_read([CURRENT], operations, kind=kind, **violation)
    assert finding.order_proof.basis == basis
    assert ("rests on the clock assumption" in finding.summary) == (basis == "estimated_bounds")


def make_timed_read(writer, stamp, begin, end):
    fields = {"returned": Stamp(*split_stamp(stamp)), "timing": make_timing("a", begin, end, 0)}
    return Operation(
        type="read", writer=writer, sequence=1, begin=begin, end=end, outcome="returned", **fields
    )


def test_finding_names_the_write_whose_order_is_proven():
    """All three writes overlap. Only a read puts NEW after OLD, and nothing orders OTHER."""
    operations = [
        make_write(stamp, begin, end, timing=make_timing("a", begin, end, 0))
        for stamp, begin, end in ((NEW, 0, 9), (OLD, 1, 5), (OTHER, 2, 9))
    ]
    operations += [make_timed_read(4, NEW, 6, 7), make_timed_read(3, OLD, 10, 20)]
    finding = investigate_read([CURRENT], operations, expected=[NEW, OTHER], witness=OTHER)
    assert finding.order_proof.basis == "same_clock"
    assert f"although {describe_stamp(NEW)} had already replaced it" in finding.summary


def test_finding_names_no_older_write_that_another_stale_read_returned():
    operations = [
        make_write(stamp, begin, end, timing=make_timing("a", begin, end, 0))
        for stamp, begin, end in ((OTHER, 0, 1), (NEW, 2, 9), (OLD, 3, 5))
    ]
    operations += [make_timed_read(4, OTHER, 6, 7), make_timed_read(3, OLD, 10, 20)]
    finding = investigate_read([CURRENT], operations, expected=[NEW], witness=NEW)
    assert f"although {describe_stamp(NEW)} had already replaced it" in finding.summary


@pytest.mark.parametrize("kind", [FindingKind.LOST_WRITE, FindingKind.REPLICA_MISMATCH])
@pytest.mark.parametrize(("begin", "is_overlapping"), [(2, True), (5, False)])
@pytest.mark.parametrize("are_all_read", [False, True])
def test_read_of_an_overlapping_unknown_write_proves_no_loss(
    kind, begin, is_overlapping, are_all_read
):
    """All replicas hold OLD. With one unreachable, that is a mismatch that may be lost."""
    writes = [make_write(OLD, 1, 4), make_write(NEW, begin, 6, "unknown", fence=7)]
    violation = Violation(position=20, address=0, kind=kind, content=OLD, expected=[NEW])
    finding = structs.replace(
        build_finding(LAYOUT, violation, writes),
        kind=kind,
        source="audit",
        fault_location="stored_bytes",
        may_be_lost=kind == FindingKind.REPLICA_MISMATCH,
    )
    finding.replicas = [describe_replica(LAYOUT, finding, name, *STALE, b"") for name in "abc"]
    if finding.may_be_lost and not are_all_read:
        finding.replicas[0].state = "unreachable"
    refine_finding(finding)
    expected = ("stale_read", "unknown") if is_overlapping else (kind, "stored_bytes")
    assert (finding.kind, finding.fault_location) == expected


def test_equal_replicas_are_no_mismatch_if_only_a_read_says_that_they_are_old():
    writes = [make_write(OLD, 1, 3), make_write(NEW, 2, 4)]
    finding = investigate_read([STALE, ("overwritten", OLD)], writes)
    finding.kind, finding.source, finding.may_be_lost = FindingKind.REPLICA_MISMATCH, "audit", False
    refine_finding(finding)
    assert get_statement(finding) == ("stale_read", "unknown", True)


@pytest.mark.parametrize(("read_clock", "expected_seconds"), [("a", 2.0), ("b", None)])
def test_staleness_omits_the_jump_between_two_clock_epochs(read_clock, expected_seconds):
    timing = OperationTiming(
        clock_id="a", issued_at=0, causal_begin=0, begin_epoch=0, issued_unix_seconds=0
    )
    write_timing = structs.replace(timing, completed_at=10**9, end_epoch=0)
    read_timing = structs.replace(timing, clock_id=read_clock, issued_at=3 * 10**9, begin_epoch=1)
    read = Operation(
        type="read", writer=3, sequence=1, begin=10, end=20, outcome="returned", timing=read_timing
    )
    operations = [WRITES[0], make_write(NEW, 3, 4, timing=write_timing), read]
    assert investigate_read([CURRENT], operations).staleness_seconds == expected_seconds
    finding = investigate_read([CURRENT], operations, kind=FindingKind.REVERTED_WRITE)
    assert finding.ordering_staleness_seconds == (expected_seconds or 0.0)
