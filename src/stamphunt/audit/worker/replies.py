"""Tells the judges which of a block's several legal contents the read-back was given."""

import numpy as np

from stamphunt.audit.worker.judges import Judges
from stamphunt.audit.worker.observation import Observation
from stamphunt.judge.results import ReadBackReplies
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.runtime.context import NodeContext

_BLOCKS_PER_MESSAGE = 1024


async def journal_replies(
    context: NodeContext, judges: Judges, found: Observation, start_positions: list[int]
) -> None:
    """Under `linearizable`, an unknown write that a client has read must not be reverted."""
    if context.spec.contract.consistency != "linearizable":
        return
    history, contents = found.history, found.rows[0]
    mask = (np.diff(history.states.offsets) > 1) & (contents > 0)
    mask &= history.select_legal(found.contents)[0] & history.is_quiescent & ~history.is_lost
    shards = context.spec.layout.get_shard(found.addresses)
    for shard in np.unique(shards[mask]).tolist():
        indexes = np.flatnonzero(mask & (shards == shard))
        for start in range(0, len(indexes), _BLOCKS_PER_MESSAGE):
            part = indexes[start : start + _BLOCKS_PER_MESSAGE]
            replies = ReadBackReplies(
                start_positions[shard], found.addresses[part].tolist(), contents[part].tolist()
            )
            await judges.append_records(
                shard, encode_message(MessageType.READ_BACK_REPLIES, replies)
            )
