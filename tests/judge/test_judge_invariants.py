"""Damage to the heap or the cache is detected, and never reaches a checkpoint."""

import random

import pytest

from stamphunt.judge.judge import Judge
from stamphunt.judge.rule import cache
from stamphunt.judge.rule import heap as h
from stamphunt.judge.rule.invariants import InvariantError, check_invariants
from stamphunt.model.records import RecordKind
from tests.judge.test_judge_properties import generate_history
from tests.support.judge_histories import LAYOUT, History


@pytest.mark.parametrize(
    ("node_name", "field"),
    [
        *(("header", field) for field in (h.NODE_COUNT, h.BLOCK_COUNT, h.BUCKETS, h.WRITERS)),
        *(("version", field) for field in (h.KEY, h.BLOCK, h.APPLIED, h.BLOCK_LINK, h.WRITER_LINK)),
        *(("block", field) for field in (h.SLOT, h.VERSION_COUNT, h.OPEN_COUNT, h.UNKNOWN_COUNT)),
        *(("cache", field) for field in (cache.ENTRY_COUNT, cache.DIRTY_COUNT, cache.SLOT_MASK)),
    ],
)
def test_damaged_state_is_not_checkpointed(tmp_path, node_name, field):
    history, judge = History(), Judge(LAYOUT, "regular", tmp_path)
    stamp = history.write(RecordKind.WRITE_UNKNOWN)
    history.write(address=1)
    judge.apply(history.get_records())
    judge.check_invariants()
    heap = judge._state.heap
    version = h.look_up_node(heap, stamp, 0)
    nodes = {
        "header": heap,
        "version": heap[version:],
        "block": heap[heap[version + h.BLOCK] :],
        "cache": judge._state.slots[0],
    }
    nodes[node_name][field] += 1
    with pytest.raises(InvariantError):
        judge.write_checkpoint()
    assert list(tmp_path.iterdir()) == []


def test_arbitrary_damage_neither_crashes_nor_hangs_the_check():
    state = generate_history(1, 1000, 20, 30).judge("linearizable")[0]._state
    rng, top, detected_count = random.Random(1), state.heap[h.TOP], 0
    indexes = [*range(h.FLAG_COUNTS), *(state.heap[h.HEADER_SIZE :].nonzero()[0] + h.HEADER_SIZE)]
    for _ in range(5000):
        heap = state.heap[:top].copy()
        heap[rng.choice(indexes)] = rng.choice([rng.choice(indexes), rng.getrandbits(63), -5])
        try:
            check_invariants(heap, state.slots, state.dirty)
        except InvariantError:
            detected_count += 1
    assert detected_count > 1000
