"""Pieces: the parts of a block that short replies return.

A piece of one version has that version's content ID. Only the history can tell whether any other
piece is legal, so it has a content ID for which `is_piece` holds, and a payload.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from stamphunt.model.content import SECTOR_SIZE, ZEROS, encode_piece_digest
from stamphunt.model.layout import Layout
from stamphunt.stamp.blocks import generate_block
from stamphunt.stamp.kernels import HEADER_WORDS, decode_payload_stamp

_WORD_SIZE = 8
_STAMP_OFFSET = (HEADER_WORDS - 1) * _WORD_SIZE
# At any offset, such a piece has two whole words that depend on the version. One word decodes to
# some stamp whatever its bytes are, so the second must confirm it.
MIN_IDENTIFYING_SIZE = _STAMP_OFFSET + 3 * _WORD_SIZE


class BlockPiece(NamedTuple):
    start: int  # in bytes, from the start of the block
    data: bytes

    @property
    def end(self) -> int:
        return self.start + len(self.data)

    def encode_payload(self) -> bytes:
        return self.start.to_bytes(_WORD_SIZE, "little") + self.data

    @classmethod
    def decode_payload(cls, payload: bytes) -> "BlockPiece":
        return cls(int.from_bytes(payload[:_WORD_SIZE], "little"), payload[_WORD_SIZE:])


def identify_piece(layout: Layout, address: int, piece: BlockPiece) -> int:
    """Return the content ID of `piece`, which is a part of the block at `address`."""
    stamp = _decode_stamp(layout, address, piece)
    if stamp is not None:
        return stamp
    return encode_piece_digest(xxh3_64_intdigest(piece.encode_payload(), seed=address))


def list_edge_stamps(layout: Layout, address: int, piece: BlockPiece) -> list[int]:
    """Return the versions that the first and the last bytes of `piece` identify."""
    size = MIN_IDENTIFYING_SIZE
    edges = (
        BlockPiece(piece.start, piece.data[:size]),
        BlockPiece(piece.end - size, piece.data[-size:]),
    )
    return [stamp for edge in edges if (stamp := _decode_stamp(layout, address, edge)) is not None]


def find_contained_stamp(layout: Layout, address: int, block: bytes) -> int | None:
    """Return the last version of which `block` has MIN_IDENTIFYING_SIZE consecutive bytes."""
    for start in range(len(block) - MIN_IDENTIFYING_SIZE, -1, -_WORD_SIZE):
        piece = BlockPiece(start, block[start : start + MIN_IDENTIFYING_SIZE])
        if (stamp := _decode_stamp(layout, address, piece)) is not None:
            return stamp
    return None


def complete_piece(layout: Layout, address: int, piece: BlockPiece, stamps: Sequence[int]) -> bytes:
    """Return a block with `piece`, continued at each end by the best match among `stamps`.

    The block is one of `stamps`, or a mix of them, if and only if `piece` is part of such a block.
    """
    found = np.frombuffer(piece.data, np.uint8)
    first = last = bytes(layout.block_size)
    first_length = last_length = -1
    for stamp in stamps:
        block = generate_block(layout, address, stamp)
        offsets = np.flatnonzero(found != np.frombuffer(block[piece.start : piece.end], np.uint8))
        if not len(offsets):
            return block
        if offsets[0] > first_length:
            first, first_length = block, offsets[0]
        if len(found) - 1 - offsets[-1] > last_length:
            last, last_length = block, len(found) - 1 - offsets[-1]
    return first[: piece.start] + piece.data + last[piece.end :]


def _decode_stamp(layout: Layout, address: int, piece: BlockPiece) -> int | None:
    """Return None unless `piece` is part of exactly one version."""
    if len(piece.data) < MIN_IDENTIFYING_SIZE:
        return None
    if not any(piece.data):
        return ZEROS
    offset = piece.start + -piece.start % _WORD_SIZE
    sector_start = offset - offset % SECTOR_SIZE
    offset = max(offset, sector_start + _STAMP_OFFSET)
    stamp = int.from_bytes(piece.data[offset - piece.start :][:_WORD_SIZE], "little")
    if offset > sector_start + _STAMP_OFFSET:
        header = generate_block(layout, address, 1)[sector_start:][:_STAMP_OFFSET]
        stamp = decode_payload_stamp(header, (offset - sector_start) // _WORD_SIZE, stamp)
    if stamp >> 63 or generate_block(layout, address, stamp)[piece.start : piece.end] != piece.data:
        return None
    return stamp
