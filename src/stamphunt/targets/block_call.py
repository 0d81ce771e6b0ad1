"""One call on one block, outside the load."""

import asyncio
from collections.abc import Container

import numpy as np

from stamphunt.model.layout import Layout
from stamphunt.stamp.blocks import generate_block, identify_bytes
from stamphunt.targets.protocol import BlockStatus, IoBatch, Session, allocate_buffer


async def call_block(
    session: Session, layout: Layout, address: int, sequence: int, stamp: int | None
) -> IoBatch:
    """Write `stamp`, or read if it is None. Return the completed batch."""
    batch = IoBatch(
        addresses=np.array([address], np.int64),
        offsets=np.array([0, 1], np.int64),
        is_write=np.array([stamp is not None]),
        sequences=np.array([sequence], np.int64),
        buffer=allocate_buffer(layout.block_size),
        statuses=np.zeros(1, np.uint8),
        served_by=np.full(1, -1, np.int64),
    )
    if stamp is not None:
        batch.buffer[:] = np.frombuffer(generate_block(layout, address, stamp), np.uint8)
    completed = asyncio.Event()
    session.submit(batch, lambda indexes: completed.set() if len(indexes) else None)
    await completed.wait()
    return batch


def select_read_bytes(layout: Layout, batch: IoBatch, expected: Container[int]) -> bytes:
    """Return the block to judge. If its pieces had two versions, prefer one not in `expected`.

    A failed read has one only if `batch.further_contents` has the version of a piece.
    """
    address, data = batch.addresses.item(0), batch.buffer.tobytes()
    further = batch.further_contents.get(0, {}).get(address)
    has_failed = batch.statuses[0] != BlockStatus.OK
    if further is not None and (has_failed or identify_bytes(layout, address, data) in expected):
        return generate_block(layout, address, further)
    return data
