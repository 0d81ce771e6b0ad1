"""One call on one block, outside the load."""

import asyncio
from collections.abc import Awaitable, Callable

import numpy as np

from stamphunt.model.layout import Layout
from stamphunt.stamp.blocks import generate_block
from stamphunt.targets.protocol import IoBatch, Session, ShortReply, allocate_buffer
from stamphunt.targets.short_replies import BlockRead, identify_reply, resolve_joined_blocks


async def call_block(
    session: Session,
    layout: Layout,
    address: int,
    sequence: int,
    stamp: int | None,
    on_piece: Callable[[BlockRead], Awaitable[None]],
) -> IoBatch:
    """Write `stamp`, or read if it is None. Return the completed batch.

    `on_piece` gets each reply with only a part of the block, before the next call.
    """
    pieces: list[BlockRead] = []

    async def handle_short_reply(reply: ShortReply) -> None:
        pieces.extend(identify_reply(layout, reply))
        await on_piece(pieces[-1])

    batch = IoBatch(
        addresses=np.array([address], np.int64),
        offsets=np.array([0, 1], np.int64),
        is_write=np.array([stamp is not None]),
        sequences=np.array([sequence], np.int64),
        buffer=allocate_buffer(layout.block_size),
        statuses=np.zeros(1, np.uint8),
        served_by=np.full(1, -1, np.int64),
        on_short_reply=handle_short_reply,
    )
    if stamp is not None:
        batch.buffer[:] = np.frombuffer(generate_block(layout, address, stamp), np.uint8)
    completed = asyncio.Event()
    session.submit(batch, lambda indexes: completed.set() if len(indexes) else None)
    await completed.wait()
    resolve_joined_blocks(layout, batch, 0, pieces)
    return batch
