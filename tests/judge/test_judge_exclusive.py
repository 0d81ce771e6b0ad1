"""Exclusive operations live in cache slots, which must not show in any result."""

import numpy as np
import pytest

from stamphunt.judge.judge import Judge
from stamphunt.judge.results import WRITE_OPEN
from stamphunt.judge.rule import cache, heap
from stamphunt.model.records import RecordKind
from tests.support.judge_histories import LAYOUT, MODELS, History, get_legal_stamps

BLOCK_COUNT = 60_000


@pytest.mark.parametrize("consistency", MODELS)
def test_one_record_fences_many_exclusive_operations_of_a_checkpoint(consistency, tmp_path):
    history = History()
    stamp = history.write(count=BLOCK_COUNT, writer=2)
    history.begin_read(address=BLOCK_COUNT, count=BLOCK_COUNT, writer=2)
    judge = Judge(LAYOUT, consistency, tmp_path, cache_blocks=0)
    judge.apply(history.get_records())
    assert judge._state.heap[heap.BLOCK_COUNT] == 0
    judge = Judge.restore(LAYOUT, consistency, tmp_path, judge.write_checkpoint())
    assert judge.get_block_states(np.array([7, BLOCK_COUNT])).flags.tolist() == [WRITE_OPEN, 0]

    history.append_control(RecordKind.WRITER_FENCED, 2)
    assert judge.apply(history.get_records()[judge.position :]) == []
    assert (judge.counts.writes_unknown, judge.counts.reads_abandoned) == (BLOCK_COUNT,) * 2
    states = judge.get_block_states(np.arange(BLOCK_COUNT))
    assert states.stamps.tolist() == [0, stamp] * BLOCK_COUNT
    assert not states.flags.any()


def test_queries_leave_the_cache_as_it_was(tmp_path):
    history = History()
    saved = history.write(RecordKind.WRITE_ACKNOWLEDGED, count=1000)
    fenced = history.write(RecordKind.WRITE_FENCED, count=500)
    judge = Judge(LAYOUT, "regular", tmp_path)
    judge.apply(history.get_records())
    judge = Judge.restore(LAYOUT, "regular", tmp_path, judge.write_checkpoint())
    judge._state.evict_blocks()
    opened = history.write(address=5000, count=1000)
    judge.apply(history.get_records()[judge.position :])

    for _ in range(2):
        states = judge.get_block_states(np.arange(2000))
        assert states.stamps.tolist() == [saved, fenced] * 500 + [saved] * 500 + [0] * 1000
    state = judge._state
    assert (state.slots[0, cache.ENTRY_COUNT], state.heap[heap.BLOCK_COUNT]) == (1000, 0)
    assert all(get_legal_stamps(judge, address) == [0, opened] for address in range(5000, 6000))
