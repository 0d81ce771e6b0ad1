"""Replies of the read-back, which are journaled after their reads and have no times.

A reply counts as a read at its message's position. That is sound only if the block has not changed
since the read began, so any other reply is ignored. See journal/read-back-replies.md.
"""

import numpy as np

from stamphunt.judge.results import WRITE_OPEN, ReadBackReplies
from stamphunt.judge.rule import cache
from stamphunt.judge.rule import heap as h
from stamphunt.judge.rule.state import JudgeState
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.records import RECORD_DTYPE, RecordKind


def create_reads(state: JudgeState, replies: ReadBackReplies) -> RecordArray:
    """Return the begins, and then the results, of the first reads of unknown writes."""
    addresses = np.array(replies.addresses, np.int64)
    missing = state.load_blocks(addresses, np.empty(len(addresses), np.int64))
    states, heap = state.export_states(addresses), state.heap
    is_candidate = (np.diff(states.offsets) > 1) & (states.flags & WRITE_OPEN == 0)
    is_candidate &= states.changed_positions < replies.start_position
    indexes = [
        index
        for index in np.flatnonzero(is_candidate).tolist()
        if _is_unobserved(heap, addresses.item(index), replies.stamps[index])
    ]
    cache.unload_addresses(heap, state.slots, missing)
    records = np.zeros((2, len(indexes)), RECORD_DTYPE)
    # The judge admits each unnumbered record of this operation.
    records["address"], records["operation"] = addresses[indexes], PREFILL_STAMP
    records["kind"], records["count"] = [[RecordKind.READ_BEGIN], [RecordKind.READ_RESULT]], 1
    records["content"][1] = [replies.stamps[index] for index in indexes]
    return records.ravel()


def _is_unobserved(heap: Int64Array, address: int, stamp: int) -> bool:
    version = h.look_up_node(heap, stamp, address)
    mask = h.OUTCOME_MASK | h.OBSERVED | h.RETIRED
    return version != 0 and heap.item(version + h.FLAGS) & mask == h.UNKNOWN
