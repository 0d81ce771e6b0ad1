"""Seeded property tests. Set JUDGE_SEED_FACTOR to run that many times more histories."""

import os
import random
import shutil

import numpy as np
import pytest

from stamphunt.judge import sorted_runs
from stamphunt.judge.block_index import outcomes, sorted_index
from stamphunt.judge.judge import Judge
from stamphunt.judge.results import UNFENCED_UNKNOWN, WRITE_OPEN, Violation
from stamphunt.model.findings import FindingKind
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from tests.support.judge_histories import (
    LAYOUT,
    MODELS,
    RandomHistory,
    SimulatedStore,
    get_legal_stamps,
    get_writer_sequences,
)
from tests.support.judge_oracles import BlockOracle

SEED_FACTOR = int(os.environ.get("JUDGE_SEED_FACTOR", "1"))


def generate_history(seed, step_count, block_count=1, concurrency=4, **store_options):
    rng = random.Random(seed)
    history = RandomHistory(rng, SimulatedStore(rng, **store_options), block_count, concurrency)
    for _ in range(step_count):
        history.add_step()
    return history


def compare_with_oracle(history, consistency):
    """Compare the verdict and the block's state after each record. Return the kinds found."""
    judge, oracle = Judge(LAYOUT, consistency, None), BlockOracle(consistency)
    records, reported = history.get_records(), {}
    previous_stamps, changed_position = [0], -1
    for position, row in enumerate(history.rows):
        _, content, operation, _, _, kind, _ = row
        read_begin = oracle.open_reads.get(operation)
        running_writes = oracle.get_running_writes()
        events = judge.apply(records[position : position + 1])
        violations = [event for event in events if isinstance(event, Violation)]
        assert events == violations or consistency == "regular"
        judge.check_invariants()
        if not oracle.apply_row(position, row):
            assert violations == []
        elif kind != RecordKind.READ_RESULT:
            if kind == RecordKind.WRITE_REFUSED:
                assert violations or operation in reported
            else:  # the finding names the older content that a read returned after the fence
                assert violations or FindingKind.LOST_WRITE in map(
                    reported.get, [read.stamp for read in oracle.reads]
                )
            break  # no legal history remains to continue from
        else:
            assert violations or content in reported
            for violation in violations:
                assert (violation.position, violation.content) == (position, content)
                assert violation.expected == oracle.get_legal_stamps(read_begin, position)
                reported[content] = violation.kind

        states = judge.get_block_states(np.array([0]))
        stamps = oracle.get_legal_stamps(position + 1, position + 2)
        assert states.get_stamps(0) == stamps
        is_write_record = kind <= RecordKind.WRITE_FENCED
        if is_write_record or stamps != previous_stamps:
            changed_position = position
        if running_writes != oracle.get_running_writes():
            changed_position = position
        previous_stamps = stamps
        assert states.changed_positions[0] == changed_position
        flags = {
            UNFENCED_UNKNOWN if write.is_unknown else WRITE_OPEN
            for write in oracle.get_running_writes().values()
        }
        assert states.flags[0] == sum(flags)
    return set(reported.values())


@pytest.mark.parametrize("consistency", MODELS)
@pytest.mark.parametrize(("step_count", "concurrency"), [(40, 3), (50, 7)])
def test_judge_equals_oracle(consistency, step_count, concurrency):
    kinds = set()
    for seed in range(400 * SEED_FACTOR):
        history = generate_history(seed, step_count, 1, concurrency, error_rate=seed % 4 * 0.2)
        try:
            kinds |= compare_with_oracle(history, consistency)
        except AssertionError as error:
            error.add_note(f"seed={seed}")
            raise
    assert kinds >= {FindingKind.LOST_WRITE, FindingKind.REFUSED_WRITE_APPLIED}
    assert (FindingKind.REVERTED_WRITE in kinds) == (consistency == "linearizable")


def test_reads_of_a_refused_write_order_nothing():
    """The oracle continues without those reads."""
    refusal_count = 0
    for seed in range(600):
        history = generate_history(seed, 70, 1, 3 + seed % 5, error_rate=0.2 + seed % 3 * 0.2)
        judge, oracle = Judge(LAYOUT, "linearizable", None), BlockOracle("linearizable")
        records, has_refusal = history.get_records(), False
        for position, row in enumerate(history.rows):
            _, _, operation, _, _, kind, _ = row
            is_running = operation in oracle.get_running_writes()
            judge.apply(records[position : position + 1])
            if oracle.apply_row(position, row) and kind != RecordKind.READ_RESULT:
                if kind != RecordKind.WRITE_REFUSED or not is_running:
                    break
                oracle.reads = [read for read in oracle.reads if read.stamp != operation]
                refusal_count, has_refusal = refusal_count + 1, True
            if has_refusal:
                judge.check_invariants()
                expected = oracle.get_legal_stamps(position + 1, position + 2)
                assert get_legal_stamps(judge) == expected, f"seed={seed}"
    assert refusal_count > 100


def test_no_refusal_makes_a_legal_content_illegal():
    """Also after the write's fence or retirement, where the judge may allow further contents."""
    late_refusal_count = 0
    for seed in range(1500 * SEED_FACTOR):
        history = generate_history(seed, 70, 1, 3 + seed % 5, error_rate=0.2 + seed % 3 * 0.2)
        judge, oracle = Judge(LAYOUT, "linearizable", None), BlockOracle("linearizable")
        records, has_refusal = history.get_records(), False
        for position, row in enumerate(history.rows):
            _, _, operation, _, _, kind, _ = row
            is_running = operation in oracle.get_running_writes()
            events = judge.apply(records[position : position + 1])
            if oracle.apply_row(position, row):
                if kind == RecordKind.WRITE_REFUSED:
                    oracle.reads = [read for read in oracle.reads if read.stamp != operation]
                    late_refusal_count, has_refusal = late_refusal_count + (not is_running), True
                elif kind != RecordKind.READ_RESULT or not events:
                    break  # the histories of the judge and the oracle may differ from here on
            if has_refusal:
                judge.check_invariants()
                expected = oracle.get_legal_stamps(position + 1, position + 2)
                assert set(get_legal_stamps(judge)) >= set(expected), f"seed={seed}"
    assert late_refusal_count > 20


@pytest.mark.parametrize(
    ("consistency", "shows_unacknowledged"),
    [("linearizable", False), ("regular", False), ("regular", True)],
)
def test_correct_store_has_no_violation(consistency, shows_unacknowledged):
    for seed in range(30 * SEED_FACTOR):
        history = generate_history(
            seed, 2000, 1 + seed % 5, 2 + seed % 40, shows_unacknowledged=shows_unacknowledged
        )
        judge, violations = history.judge(consistency)
        assert violations == [], f"seed={seed}"
        judge.check_invariants()
        assert judge.counts.reads_judged > 50
        if shows_unacknowledged and seed == 10:
            assert FindingKind.REVERTED_WRITE in history.get_kinds("linearizable")


def describe_judge(judge, block_count):
    states = judge.get_block_states(np.arange(block_count))
    changed = judge.scan(np.array([0]), np.array([block_count]), judge.position // 2)
    is_changed = states.changed_positions >= judge.position // 2
    assert changed.addresses.tolist() == states.addresses[is_changed].tolist()
    arrays = states.changed_positions, states.flags, states.offsets, states.stamps
    writers = judge.get_unsettled_writers(), *get_writer_sequences(judge)
    return judge.position, judge.counts, [array.tolist() for array in (*arrays, *writers)]


@pytest.mark.parametrize("consistency", MODELS)
def test_chunks_evictions_and_checkpoints_change_nothing(consistency, tmp_path, monkeypatch):
    monkeypatch.setattr(sorted_runs, "MERGE_STEP_ROWS", 16)
    monkeypatch.setattr(sorted_index, "SEGMENT_ROWS", 32)
    monkeypatch.setattr(sorted_index, "MAX_UNSAVED_ROWS", 24)
    monkeypatch.setattr(outcomes, "MAX_BUFFERED_ENTRIES", 3)
    for seed in range(20 * SEED_FACTOR):
        rng = random.Random(seed)
        block_count = rng.choice([2, 8, 60])
        history = generate_history(seed, 1200, block_count, rng.choice([2, 6, 20]), error_rate=0.2)
        for _ in range(10):
            history.append_control(RecordKind.NOTE, payload=rng.randbytes(rng.randrange(100)))
        records = history.get_records()
        expected_judge = Judge(LAYOUT, consistency, None)
        expected_events = expected_judge.apply(records)

        directory = tmp_path / str(seed)
        judge, events = Judge(LAYOUT, consistency, directory, cache_blocks=0), []
        while judge.position < len(records):
            end = judge.position + rng.choice([0, 1, 1, 2, 5, 20])
            events += judge.apply(records[judge.position : end])
            judge.check_invariants()
            if rng.random() < 0.1:
                describe_judge(judge, block_count)
            if rng.random() < 0.05:
                paths = judge.write_checkpoint()
                judge = Judge.restore(LAYOUT, consistency, directory, paths, cache_blocks=0)
        assert events == expected_events, f"seed={seed}"
        assert len(events) > 10
        assert describe_judge(judge, block_count) == describe_judge(expected_judge, block_count)
        shutil.rmtree(directory)


@pytest.mark.parametrize("consistency", MODELS)
def test_resent_records_change_nothing(consistency):
    for seed in range(20 * SEED_FACTOR):
        rng = random.Random(seed)
        history = generate_history(seed, 600, 3, error_rate=0.2)
        rows, padded_rows = [], []
        for index, row in enumerate(history.rows):
            resent = history.rows[max(0, index - rng.choice([0, 0, 0, 9])) : index]
            resent = [other for other in resent if other[2]]
            rows += [*resent, row]
            padded_rows += [*[(0, 0, 0, 0, 0, RecordKind.GENERATION, 0)] * len(resent), row]
        judge, expected_judge = (Judge(LAYOUT, consistency, None) for _ in range(2))
        events = judge.apply(np.array(rows, RECORD_DTYPE))
        assert events == expected_judge.apply(np.array(padded_rows, RECORD_DTYPE))
        assert describe_judge(judge, 3) == describe_judge(expected_judge, 3)
        assert not judge.history_lost


@pytest.mark.parametrize("consistency", MODELS)
def test_only_the_order_of_positions_matters(consistency):
    for seed in range(20 * SEED_FACTOR):
        records = generate_history(seed, 600, 3, error_rate=0.2).get_records()
        positions = np.random.default_rng(seed).integers(1, 10**12, len(records)).cumsum()
        judge, expected_judge = (Judge(LAYOUT, consistency, None) for _ in range(2))
        events = judge.apply(records[:100], positions[:100])
        events += judge.apply(records[100:], positions[100:])
        assert [(event.position, event.content) for event in events] == [
            (positions[event.position], event.content) for event in expected_judge.apply(records)
        ]
        assert (judge.position, judge.counts) == (positions[-1] + 1, expected_judge.counts)
        with pytest.raises(ValueError, match="strictly ascending"):
            judge.apply(records[-1:], positions[-1:])
