"""Each illegal history next to its nearest legal one."""

import numpy as np
import pytest

from stamphunt.findings.violations import build_finding
from stamphunt.judge.judge import Judge
from stamphunt.judge.results import UNFENCED_UNKNOWN, WRITE_OPEN, JudgeCounts, Note
from stamphunt.model.content import PREFILL_STAMP, make_stamp
from stamphunt.model.findings import FindingKind
from stamphunt.model.records import FLAG_CALL_RETURNED, RecordKind
from stamphunt.stamp.blocks import generate_block
from tests.support.judge_histories import (
    LAYOUT,
    MODELS,
    History,
    get_legal_stamps,
    get_writer_sequences,
)

ACKNOWLEDGED = RecordKind.WRITE_ACKNOWLEDGED
REFUSED = RecordKind.WRITE_REFUSED
UNKNOWN = RecordKind.WRITE_UNKNOWN
FENCED = RecordKind.WRITE_FENCED

each_model = pytest.mark.parametrize("consistency", MODELS)


@pytest.fixture
def history():
    return History()


def mix_blocks(first, second, offset):
    return generate_block(LAYOUT, 0, first)[:offset] + generate_block(LAYOUT, 0, second)[offset:]


@each_model
def test_old_content_is_lost_only_after_the_acknowledgement(history, consistency):
    old, new = history.write(ACKNOWLEDGED), history.write()
    overlapping_read = history.begin_read()
    history.append(ACKNOWLEDGED, new)
    history.end_read(overlapping_read, old)
    assert history.get_kinds(consistency) == []

    reader = history.read(old)
    history.read(old)  # a duplicate finding
    history.read(new)
    judge, (violation,) = history.judge(consistency)
    assert (violation.kind, violation.content) == (FindingKind.LOST_WRITE, old)
    assert (violation.expected, violation.witness) == ([new], new)
    assert (violation.reader, violation.read_begin, violation.position) == (reader, 6, 7)
    assert get_legal_stamps(judge) == [new]


@each_model
@pytest.mark.parametrize("is_fenced", [False, True])
def test_unknown_write_may_land_late_until_its_fence(history, consistency, is_fenced):
    late = history.write(UNKNOWN, *[FENCED] * is_fenced)
    history.read(history.write(ACKNOWLEDGED))
    history.read(late)
    assert history.get_kinds(consistency) == [FindingKind.LATE_WRITE] * is_fenced


@pytest.mark.parametrize("outcomes", [(), (UNKNOWN,), (UNKNOWN, FENCED)])
def test_observed_write_may_disappear_only_under_regular(history, outcomes):
    oldest, old = history.write(ACKNOWLEDGED), history.write(ACKNOWLEDGED)
    history.read(history.write(*outcomes))
    history.read(old)
    assert history.get_kinds("regular") == []
    assert history.get_kinds("linearizable") == [FindingKind.REVERTED_WRITE]
    history.read(oldest)
    assert history.get_kinds("linearizable")[1:] == [FindingKind.LOST_WRITE]


def test_write_acknowledged_during_the_read_is_reverted_not_lost(history):
    old, new = history.write(ACKNOWLEDGED), history.write()
    history.read(new)
    read = history.begin_read()
    history.append(ACKNOWLEDGED, new)
    history.end_read(read, old)
    assert history.get_kinds("linearizable") == [FindingKind.REVERTED_WRITE]


@each_model
def test_refused_write_is_recognized_long_afterwards(history, consistency):
    old, refused = history.write(ACKNOWLEDGED), history.write(REFUSED)
    history.read(old)
    for _ in range(20_000):
        history.write(REFUSED)
    history.write(ACKNOWLEDGED)
    assert history.get_kinds(consistency) == []
    history.read(refused)
    assert history.get_kinds(consistency) == [FindingKind.REFUSED_WRITE_APPLIED]


@each_model
def test_refusal_after_a_read_is_one_violation(history, consistency):
    old, refused = history.write(ACKNOWLEDGED), history.write(UNKNOWN)
    history.read(refused)
    assert history.get_kinds(consistency) == []
    history.append(REFUSED, refused)
    history.read(refused)
    history.read(old)
    _, (violation,) = history.judge(consistency)
    assert (violation.kind, violation.expected) == (FindingKind.REFUSED_WRITE_APPLIED, [old])


@each_model
@pytest.mark.parametrize("outcomes", [(), (UNKNOWN,)])
@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_refusal_after_a_read_restores_the_old_content(history, consistency, outcomes, order):
    oldest, old, stamps = history.write(ACKNOWLEDGED), history.write(ACKNOWLEDGED), []
    for _ in order:
        stamps.append(history.write(*outcomes))
        history.read(stamps[-1])
    first, last = (stamps[index] for index in order)
    history.append(REFUSED, first)
    expected = [last] if consistency == "linearizable" else [old, last]
    assert get_legal_stamps(history.judge(consistency)[0]) == expected
    history.append(REFUSED, last)
    assert get_legal_stamps(history.judge(consistency)[0]) == [old]
    history.read(old)
    history.read(oldest)
    kinds = [FindingKind.REFUSED_WRITE_APPLIED] * 2 + [FindingKind.LOST_WRITE]
    assert history.get_kinds(consistency) == kinds


def test_restored_content_expires_again(history):
    old, refused = history.write(ACKNOWLEDGED), [history.write() for _ in range(2)]
    concurrent = history.write()
    for stamp in refused:
        history.read(stamp)
    for stamp in refused:
        history.append(REFUSED, stamp)
    history.read(old)
    history.read(concurrent)
    history.read(old)
    kinds = [FindingKind.REFUSED_WRITE_APPLIED] * 2 + [FindingKind.REVERTED_WRITE]
    assert history.get_kinds("linearizable") == kinds


@pytest.mark.parametrize("outcome", [REFUSED, ACKNOWLEDGED])
def test_refusal_after_the_write_fence_restores_the_old_content(history, outcome):
    old, write = history.write(ACKNOWLEDGED), history.write()
    history.read(write)
    for kind in (UNKNOWN, FENCED, outcome):
        history.append(kind, write)
    judge, violations = history.judge("linearizable")
    assert get_legal_stamps(judge) == [old if outcome == REFUSED else write]
    assert [item.expected for item in violations] == [[old]] * (outcome == REFUSED)


@pytest.mark.parametrize("outcome", [REFUSED, ACKNOWLEDGED])
def test_refusal_of_a_retired_write_restores_a_concurrent_write(history, outcome):
    write, concurrent = history.write(), history.write()
    history.read(write)
    later = history.write()
    history.append(ACKNOWLEDGED, concurrent)
    history.read(write)
    history.append(ACKNOWLEDGED, later)
    history.append(outcome, write)
    expected = [concurrent, later] if outcome == REFUSED else [later]
    assert get_legal_stamps(history.judge("linearizable")[0]) == expected


def test_stale_read_of_a_reinstated_version_is_reported(history):
    old, refused = history.write(ACKNOWLEDGED), history.write(UNKNOWN, FENCED)
    history.read(refused)
    history.append(REFUSED, refused)
    history.read(old)
    history.write(ACKNOWLEDGED)
    history.read(old)
    expected = [FindingKind.REFUSED_WRITE_APPLIED, FindingKind.LOST_WRITE]
    assert history.get_kinds("linearizable") == expected


@each_model
def test_applied_refusal_does_not_hide_the_loss_of_a_later_write(history, consistency):
    old, refused = history.write(ACKNOWLEDGED), history.write(UNKNOWN)
    history.read(refused)
    history.append(REFUSED, refused)
    history.write(ACKNOWLEDGED)
    history.read(old)
    expected = [FindingKind.REFUSED_WRITE_APPLIED, FindingKind.LOST_WRITE]
    assert history.get_kinds(consistency) == expected


@each_model
def test_stamp_that_was_never_issued_for_the_block(history, consistency):
    stamp = history.write(ACKNOWLEDGED)
    history.read(stamp, address=1)
    history.read(stamp + 1)
    history.read(make_stamp(99, 1))
    assert history.get_kinds(consistency) == [FindingKind.FOREIGN_BLOCK] * 3


@each_model
@pytest.mark.parametrize("kind", [RecordKind.WRITER_CLOSED, RecordKind.WRITER_FENCED])
def test_outcomes_count_after_the_writer_is_closed(history, consistency, kind):
    stamp, read = history.write(), history.begin_read(writer=2)
    history.append_control(kind, 2)
    judge, _ = history.judge(consistency)
    assert judge.counts == JudgeCounts(writes_unknown=1, reads_abandoned=1)
    assert judge.get_unsettled_writers().tolist() == [2] * (kind == RecordKind.WRITER_CLOSED)

    history.append(ACKNOWLEDGED, stamp)
    history.end_read(read, 0)
    judge, violations = history.judge(consistency)
    assert violations == []
    assert judge.counts == JudgeCounts(writes_acknowledged=1, reads_abandoned=1)
    assert get_legal_stamps(judge) == [stamp]
    assert [array.tolist() for array in get_writer_sequences(judge)] == [[2], [2]]


def test_intent_after_the_writer_is_fenced_cannot_land(history):
    history.append_control(RecordKind.WRITER_FENCED, 2)
    history.write()
    judge, _ = history.judge("regular")
    assert judge.get_unsettled_writers().tolist() == []
    assert judge.get_block_states(np.array([0])).flags.tolist() == [0]


@each_model
def test_thousands_of_unknown_writes_on_one_block(history, consistency):
    unknown = [history.write(UNKNOWN) for _ in range(5000)]
    for stamp in unknown[::100]:
        history.read(history.write(ACKNOWLEDGED))
        history.read(stamp)
    judge, violations = history.judge(consistency)
    assert violations == []
    assert judge.get_block_states(np.array([0])).flags.tolist() == [UNFENCED_UNKNOWN]
    assert set(unknown[1::100]) < set(get_legal_stamps(judge))

    history.append_control(RecordKind.WRITER_FENCED, 2)
    last = history.write(ACKNOWLEDGED, writer=4)
    judge, _ = history.judge(consistency)
    assert get_legal_stamps(judge) == [last]
    counts = judge.counts
    assert (counts.unknown_writes_applied, counts.unknown_writes_not_applied) == (50, 4950)


@pytest.mark.parametrize(
    ("offset", "kind"), [(512, FindingKind.TORN_BLOCK), (700, FindingKind.CORRUPT_BLOCK)]
)
@pytest.mark.parametrize("outcomes", [(), (UNKNOWN,)])
def test_mix_is_legal_only_under_regular_during_a_write(history, offset, kind, outcomes):
    oldest, old = history.write(ACKNOWLEDGED), history.write(ACKNOWLEDGED)
    new = history.write(*outcomes)
    mix = mix_blocks(new, old, offset)
    read = history.begin_read()
    history.append(ACKNOWLEDGED, new)
    history.end_read(read, mix)
    judge, violations = history.judge("regular")
    assert (violations, judge.counts.reads_mixed) == ([], 1)
    assert history.get_kinds("linearizable") == [kind]

    history.read(mix, has_payload=False)  # no write is running
    history.write()
    history.read(mix_blocks(new, oldest, offset))  # one part was overwritten before the read
    _, (quiescent, stale) = history.judge("regular")
    assert (quiescent.kind, quiescent.found_bytes, quiescent.expected) == (kind, mix, [new])
    assert stale.kind == kind


@pytest.mark.parametrize("offset", [40, 512, 700])
@pytest.mark.parametrize("outcomes", [(), (UNKNOWN,), (UNKNOWN, FENCED)])
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_refusal_of_a_write_that_a_mix_contains(
    history, tmp_path, offset, outcomes, is_overwritten
):
    old, absent, refused = history.write(ACKNOWLEDGED), history.write(), history.write()
    reader = history.read(mix := mix_blocks(refused, old, offset))
    history.append(REFUSED, absent)
    for outcome in outcomes:
        history.append(outcome, refused)
    legal = history.write(ACKNOWLEDGED) if is_overwritten else old
    history.write(ACKNOWLEDGED, address=1)
    judge = Judge(LAYOUT, "regular", tmp_path)
    assert judge.apply(history.get_records()) == []
    judge = Judge.restore(LAYOUT, "regular", tmp_path, judge.write_checkpoint())

    history.append(REFUSED, refused)
    (violation,) = judge.apply(history.get_records()[-1:])
    assert (violation.kind, violation.content) == (FindingKind.REFUSED_WRITE_APPLIED, refused)
    assert (violation.reader, violation.read_begin, violation.found_bytes) == (reader, 4, mix)
    assert violation.expected == get_legal_stamps(judge) == [legal]
    assert history.judge("regular")[1] == [violation]
    finding = build_finding(LAYOUT, violation)
    assert (finding.found_bytes, finding.first_wrong_byte) == (mix, 24)
    assert finding.summary.startswith("A read returned a part of write 2:3, although")


@pytest.mark.parametrize("outcomes", [(ACKNOWLEDGED,), (UNKNOWN, FENCED)])
def test_mix_does_not_order_a_write(history, outcomes):
    old, new = history.write(ACKNOWLEDGED), history.write()
    history.read(mix_blocks(new, old, 512))
    concurrent = history.write(ACKNOWLEDGED)
    for outcome in outcomes:
        history.append(outcome, new)
    history.read(new)
    assert history.get_kinds("regular") == []
    assert new in get_legal_stamps(history.judge("regular")[0])
    history.write(ACKNOWLEDGED)
    history.read(new)
    history.read(concurrent)
    assert history.get_kinds("regular") == [FindingKind.LOST_WRITE] * 2


@pytest.mark.parametrize("overlaps_write", [False, True])
def test_late_reply_skips_only_the_ordering_check(history, overlaps_write):
    oldest, old = history.write(ACKNOWLEDGED), history.write(ACKNOWLEDGED)
    torn_read, corrupt_read = history.begin_read(), history.begin_read()
    for read in (torn_read, corrupt_read):
        history.append(RecordKind.READ_ABANDONED, read)
    other = history.write(ACKNOWLEDGED) if overlaps_write else oldest
    history.end_read(torn_read, mix_blocks(other, old, 512), RecordKind.READ_LATE)
    history.end_read(corrupt_read, b"x" * LAYOUT.block_size, RecordKind.READ_LATE)
    kinds = [FindingKind.TORN_BLOCK, FindingKind.CORRUPT_BLOCK]
    assert history.get_kinds("linearizable") == kinds
    assert history.get_kinds("regular") == kinds[overlaps_write:]


@each_model
def test_misdirected_bytes_are_reported_during_a_write(history, consistency):
    history.read(generate_block(LAYOUT, 5, history.write()))
    assert history.get_kinds(consistency) == [FindingKind.MISDIRECTED_BLOCK]


def test_payloads_survive_any_division_into_chunks(history):
    history.append_control(RecordKind.NOTE, payload=b"")
    history.read(b"x" * LAYOUT.block_size)
    history.append_control(RecordKind.NOTE, payload=b"a note of more than sixteen bytes")
    history.rows += history.rows[2:-5]  # the read is sent again
    records = history.get_records()
    for size in (1, 2, 7, len(records)):
        judge, events = Judge(LAYOUT, "regular", None), []
        for start in range(0, len(records), size):
            events += judge.apply(records[start : start + size])
        first, violation, second = events
        assert (first, second) == (Note(0, b""), Note(69, b"a note of more than sixteen bytes"))
        assert (violation.position, violation.found_bytes) == (3, b"x" * LAYOUT.block_size)
        assert judge.position == len(records)


@each_model
def test_lost_history_causes_no_ordering_violation(history, consistency):
    history.write(ACKNOWLEDGED)
    history.read(history.write(ACKNOWLEDGED))
    history.write(ACKNOWLEDGED)
    history.read(b"x" * LAYOUT.block_size)
    records = history.get_records()

    judge = Judge(LAYOUT, consistency, None)
    judge.apply(records[:2])
    judge.skip_gap(4)
    assert [event.kind for event in judge.apply(records[4:])] == [FindingKind.CORRUPT_BLOCK]
    assert (judge.history_lost, judge.position) == (True, len(records))

    judge = Judge(LAYOUT, consistency, None)
    assert judge.apply(records[[0, 1, 3, 4, 5]]) == []  # record numbers reveal the gap
    assert judge.history_lost


def test_record_numbers_wrap_around(history):
    for _ in range(3):
        history.write(ACKNOWLEDGED)
    records = history.get_records()
    records["number"] = [2**31 - 1, 2**32 - 2, 2**32 - 1, 0, 1, 2]
    judge = Judge(LAYOUT, "regular", None)
    judge.apply(np.concatenate((records, records[2:])))
    assert judge.counts.writes_acknowledged == 3


@each_model
def test_prefill_of_two_petabytes_is_a_few_extents(history, consistency, tmp_path):
    half = LAYOUT.file_blocks // 2
    for kind in (RecordKind.PREFILL_INTENT, RecordKind.PREFILL_ACKNOWLEDGED):
        for start in [index << 40 | part for index in range(256) for part in (half, 0)]:
            history.append_control(kind, start + half, start)
    history.read(PREFILL_STAMP, address=255 << 40 | half)
    history.read(0, address=LAYOUT.file_blocks)
    history.read(0, address=7)
    judge = Judge(LAYOUT, consistency, tmp_path)
    (violation,) = judge.apply(history.get_records())
    assert (violation.address, violation.expected) == (7, [PREFILL_STAMP])
    assert judge.counts.blocks_prefilled == 256 * LAYOUT.file_blocks
    assert len(judge.scan(np.array([0]), np.array([1 << 50]))) == 0
    assert sum(path.stat().st_size for path in judge.write_checkpoint()) < 20_000


@each_model
def test_prefill_is_a_write_of_blocks_in_use(history, consistency):
    overwritten = history.write(ACKNOWLEDGED, address=1)
    history.append_control(RecordKind.PREFILL_INTENT, 4)
    history.read(0, address=2)
    history.read(PREFILL_STAMP, address=2)
    judge, violations = history.judge(consistency)
    states = judge.get_block_states(np.array([0, 1, 4]))
    assert (violations, states.flags.tolist()) == ([], [WRITE_OPEN, WRITE_OPEN, 0])
    assert states.stamps.tolist() == [0, PREFILL_STAMP, PREFILL_STAMP, overwritten, 0]

    history.append_control(RecordKind.PREFILL_ACKNOWLEDGED, 4)
    history.append_control(RecordKind.PREFILL_INTENT, 4)  # sent again
    states = history.judge(consistency)[0].get_block_states(np.arange(4))
    assert (states.stamps.tolist(), states.flags.tolist()) == ([PREFILL_STAMP] * 4, [0] * 4)


def test_counts_are_per_block(history):
    first = history.write(ACKNOWLEDGED, count=4)
    history.read(first, count=1)
    history.write(ACKNOWLEDGED, count=3)
    history.write(UNKNOWN, REFUSED, count=2)
    history.append(RecordKind.READ_FAILED, history.begin_read(count=5))
    assert history.judge("regular")[0].counts == JudgeCounts(
        writes_acknowledged=7,
        writes_refused=2,
        reads_judged=1,
        reads_failed=5,
        writes_read=1,
        writes_overwritten_unread=2,
    )


@each_model
@pytest.mark.parametrize("outcomes", [(), (UNKNOWN,), (UNKNOWN, FENCED)])
@pytest.mark.parametrize("is_read_first", [False, True])
def test_write_that_was_not_issued_must_not_be_read(history, consistency, outcomes, is_read_first):
    old, cancelled = history.write(ACKNOWLEDGED), history.write(*outcomes)
    history.read(cancelled if is_read_first else old)
    history.append(RecordKind.WRITE_NOT_ISSUED, cancelled)
    if not is_read_first:
        judge, violations = history.judge(consistency)
        assert (violations, get_legal_stamps(judge)) == ([], [old])
        assert judge.counts == JudgeCounts(writes_acknowledged=1, reads_judged=1, writes_read=1)
    history.read(cancelled)
    assert history.get_kinds(consistency) == [FindingKind.FOREIGN_BLOCK]


@pytest.mark.parametrize(
    ("offset", "kind"), [(512, FindingKind.TORN_BLOCK), (700, FindingKind.CORRUPT_BLOCK)]
)
def test_mix_must_not_outlast_the_call_of_an_unknown_write(history, offset, kind):
    old, new = history.write(ACKNOWLEDGED), history.write(UNKNOWN)
    mix = mix_blocks(new, old, offset)
    history.read(mix)
    history.read(mix)  # the call has timed out, but is still running
    overlapping_read = history.begin_read()
    history.append(UNKNOWN, new, flags=FLAG_CALL_RETURNED)
    history.end_read(overlapping_read, mix)
    for read in [history.begin_read(), history.begin_read()]:  # the write may be landing now
        history.end_read(read, mix)
    assert history.get_kinds("regular") == []

    history.read(mix, has_payload=False)
    _, (violation,) = history.judge("regular")
    assert (violation.kind, violation.found_bytes, violation.expected) == (kind, mix, [old, new])


@pytest.mark.parametrize("outcomes", [(), (UNKNOWN,)])
def test_mix_must_not_outlast_the_fence_of_a_dead_writer(history, outcomes):
    old, new = history.write(ACKNOWLEDGED), history.write(*outcomes, writer=5)
    mix = mix_blocks(new, old, 512)
    history.append_control(RecordKind.WRITER_CLOSED, content=6)
    history.read(mix)
    history.read(mix)
    history.append_control(RecordKind.WRITER_CLOSED, content=5)
    for _ in range(3):  # the store may still be working on the dead client's call
        history.read(mix)
    assert history.get_kinds("regular") == []
    history.append_control(RecordKind.WRITER_FENCED, content=5)
    history.read(mix)
    assert history.get_kinds("regular") == [FindingKind.TORN_BLOCK]


@pytest.mark.parametrize("outcomes", [(), (UNKNOWN,)])
def test_running_call_of_another_write_excuses_a_repeated_mix(history, outcomes):
    old, new = history.write(ACKNOWLEDGED), history.write()
    history.append(UNKNOWN, new, flags=FLAG_CALL_RETURNED)
    history.write(*outcomes)
    for _ in range(3):
        history.read(mix_blocks(new, old, 512))
    assert history.get_kinds("regular") == []


def test_changing_content_is_an_event_only_after_the_write_fence(history):
    old, new = history.write(ACKNOWLEDGED), history.write(UNKNOWN)
    for content in (new, old, new):
        history.read(content)
    history.append(FENCED, new)
    for content in (old, old, new, new, old):
        history.read(content)
    events = Judge(LAYOUT, "regular", None).apply(history.get_records())
    assert [
        (item.previous_content, item.content, item.is_unacknowledged, item.first_begin)
        for item in events
    ] == [(old, new, True, 13), (new, old, False, 17)]
    assert [item.changed_position for item in events] == [10, 10]
