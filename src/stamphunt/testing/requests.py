"""Submits requests to a session, and waits for them."""

import asyncio
import itertools
from collections.abc import Sequence

import numpy as np

from stamphunt.model.arrays import Int64Array
from stamphunt.targets.protocol import IoBatch, Session, allocate_buffer

BLOCK_SIZE = 4096

_UNREAD_BYTE = 0xEE

# (address, bytes) for a write, or (address, block count) for a read.
BlockRequest = tuple[int, bytes | int]

_sequences = itertools.count(1)


def create_batch(requests: Sequence[BlockRequest], checks_file_sizes: bool = False) -> IoBatch:
    contents = [
        item if isinstance(item, bytes) else bytes([_UNREAD_BYTE]) * item * BLOCK_SIZE
        for _, item in requests
    ]
    offsets = np.cumsum([0, *(len(data) // BLOCK_SIZE for data in contents)])
    buffer = allocate_buffer(sum(map(len, contents)))
    buffer[:] = np.frombuffer(b"".join(contents), np.uint8)
    return IoBatch(
        addresses=np.array([address for address, _ in requests], np.int64),
        offsets=offsets,
        is_write=np.array([isinstance(item, bytes) for _, item in requests]),
        sequences=np.array([next(_sequences) for _ in requests], np.int64),
        buffer=buffer,
        statuses=np.zeros(offsets[-1], np.uint8),
        served_by=np.full(len(requests), -1, np.int64),
        checks_file_sizes=checks_file_sizes,
    )


async def run_requests(
    session: Session, *requests: BlockRequest, checks_file_sizes: bool = False
) -> IoBatch:
    """Return the batch once each request has been reported, and check that none is repeated."""
    batch, is_complete = create_batch(requests, checks_file_sizes), asyncio.Event()
    reported: list[int] = []

    def record_completion(indexes: Int64Array) -> None:
        reported.extend(indexes.tolist())
        if len(reported) >= len(requests):
            is_complete.set()

    session.submit(batch, record_completion)
    await is_complete.wait()
    await asyncio.sleep(0)
    assert sorted(reported) == list(range(len(requests))), (
        f"on_complete got the indexes {reported} for {len(requests)} requests"
    )
    return batch
