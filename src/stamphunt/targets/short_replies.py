"""Turns the replies of a read that took several calls into reads of single blocks."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from stamphunt.model.layout import Layout
from stamphunt.stamp.blocks import generate_block, identify_bytes
from stamphunt.stamp.pieces import (
    MIN_IDENTIFYING_SIZE,
    BlockPiece,
    find_contained_stamp,
    identify_piece,
)
from stamphunt.targets.protocol import BlockStatus, IoBatch, ShortReply


class BlockRead(NamedTuple):
    """What one reply returned of one block."""

    address: int
    content: int
    start: int  # in bytes, from the start of the block
    end: int
    payload: bytes  # for negative `content`: the block, or an encoded BlockPiece


def identify_reply(layout: Layout, reply: ShortReply) -> list[BlockRead]:
    size, address, start = layout.block_size, reply.address, reply.start
    reads, offset = [], 0
    while data := reply.data[offset : offset + size - start]:
        if len(data) == size:
            content, payload = identify_bytes(layout, address, data), data
        else:
            piece = BlockPiece(start, data)
            content, payload = identify_piece(layout, address, piece), piece.encode_payload()
        payload = payload if content < 0 else b""
        reads.append(BlockRead(address, content, start, start + len(data), payload))
        address, start, offset = address + 1, 0, offset + len(data)
    return reads


def resolve_joined_blocks(
    layout: Layout, batch: IoBatch, request_index: int, reads: Iterable[BlockRead]
) -> None:
    """Remove the mixes that joining `reads`, which are judged separately, has put into `batch`.

    A write can land between two replies. Such a block gets a version that one piece identifies, or
    else several adjacent ones, or the status UNKNOWN. One with a piece that is invalid in itself
    stays.
    """
    joined: dict[int, list[BlockRead]] = {}
    for read in reads:
        if not read.start:
            joined[read.address] = []
        joined[read.address].append(read)
    for address, pieces in joined.items():
        index = batch.offsets.item(request_index) + address - batch.addresses.item(request_index)
        block = batch.buffer[index * layout.block_size :][: layout.block_size]
        if (
            len(pieces) == 1
            or batch.statuses[index] != BlockStatus.OK
            or identify_bytes(layout, address, block.tobytes()) >= 0
            or any(p.content < 0 and p.end - p.start >= MIN_IDENTIFYING_SIZE for p in pieces)
        ):
            continue
        stamps = [piece.content for piece in pieces if piece.content >= 0]
        stamp = stamps[-1] if stamps else find_contained_stamp(layout, address, block.tobytes())
        if stamp is not None:
            block[:] = np.frombuffer(generate_block(layout, address, stamp), np.uint8)
        else:
            batch.statuses[index] = BlockStatus.UNKNOWN
