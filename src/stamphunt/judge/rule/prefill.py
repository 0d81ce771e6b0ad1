"""Apply prefill records to the extent sets."""

import numpy as np

from stamphunt.judge.block_index.extents import ExtentSet
from stamphunt.judge.rule import cache
from stamphunt.judge.rule import heap as h
from stamphunt.judge.rule.state import JudgeState
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.records import RecordKind


def count_leading_prefills(records: RecordArray) -> int:
    kinds = records["kind"]
    is_other = (kinds != RecordKind.PREFILL_INTENT) & (kinds != RecordKind.PREFILL_ACKNOWLEDGED)
    return int(is_other.argmax()) if is_other.any() else len(records)


def find_used_blocks(state: JudgeState, records: RecordArray) -> Int64Array:
    """Return the written or active blocks that `records` cover, and empty the cache of others.

    There are none if the prefill precedes the load, as it does in a run.
    """
    covered = ExtentSet()
    covered.add(records["address"], records["content"])
    active = np.zeros(0, np.int64)
    if state.slots[0, cache.ENTRY_COUNT]:
        state.evict_blocks()
        active = state.get_active_slots()[:, cache.SLOT_KEY] - 1
    written = state.blocks.scan_keys(covered.starts, covered.ends, 0, h.NEVER)
    return np.union1d(active[covered.contains(active)], written)


def add_extents(state: JudgeState, records: RecordArray) -> None:
    state.prefill_begun.add(records["address"], records["content"])
    acknowledged = records[records["kind"] == RecordKind.PREFILL_ACKNOWLEDGED]
    state.prefill_acknowledged.add(acknowledged["address"], acknowledged["content"])
