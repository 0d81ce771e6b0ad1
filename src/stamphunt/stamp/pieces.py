"""Identifies the version of a part of a block."""

import contextlib
import itertools

from stamphunt.model.content import SECTOR_SIZE, ZEROS
from stamphunt.model.layout import Layout
from stamphunt.stamp.blocks import generate_block
from stamphunt.stamp.kernels import HEADER_WORDS, decode_payload_stamp

_WORD_SIZE = 8
_STAMP_OFFSET = (HEADER_WORDS - 1) * _WORD_SIZE
_MIN_ZERO_COUNT = 2 * _WORD_SIZE  # a written version can have fewer zeros in a row
_TAIL_SIZE = 2 * HEADER_WORDS * _WORD_SIZE  # so that it has whole payload words at any offset


class CorruptPieceError(Exception):
    """The bytes are part of no version of their block."""


def identify_piece(layout: Layout, address: int, start: int, piece: bytes) -> int | None:
    """Return the content ID of `piece`, which is at byte `start` of the block at `address`.

    Return None if it is too short to identify a version. Raises CorruptPieceError.
    """
    if not any(piece):
        return ZEROS if len(piece) >= _MIN_ZERO_COUNT else None
    end, template = start + len(piece), generate_block(layout, address, 1)
    for offset in range(start + -start % _WORD_SIZE, end - _WORD_SIZE + 1, _WORD_SIZE):
        sector_offset = offset % SECTOR_SIZE
        if sector_offset < _STAMP_OFFSET:
            continue
        stamp = int.from_bytes(piece[offset - start :][:_WORD_SIZE], "little")
        if sector_offset > _STAMP_OFFSET:
            header = template[offset - sector_offset :][:_STAMP_OFFSET]
            stamp = decode_payload_stamp(header, sector_offset // _WORD_SIZE, stamp)
        if stamp >> 63 or generate_block(layout, address, stamp)[start:end] != piece:
            raise CorruptPieceError
        return stamp
    for offset, value in enumerate(piece, start):
        if offset % SECTOR_SIZE < _STAMP_OFFSET and value != template[offset]:
            raise CorruptPieceError
    return None


def identify_pieces(
    layout: Layout, address: int, data: bytes, ends: list[int]
) -> list[tuple[slice, int]]:
    """Return the span and content ID of each identifiable piece. Raises CorruptPieceError."""
    return [
        (slice(start, end), content)
        for start, end in itertools.pairwise([0, *ends])
        if (content := identify_piece(layout, address, start, data[start:end])) is not None
    ]


def _find_last_stamped_word(piece: bytes) -> int:
    """Return the offset of the last whole word of `piece` that depends on the version."""
    offset = len(piece) - len(piece) % _WORD_SIZE - _WORD_SIZE
    while offset % SECTOR_SIZE < _STAMP_OFFSET:
        offset -= _WORD_SIZE
    return offset


def pad_invalid_piece(layout: Layout, address: int, piece: bytes) -> bytes | None:
    """Return a block that starts with `piece`, and is a legal mix if `piece` is part of one.

    Return None if `piece` has one version, or if the padding could cause a false finding.
    """
    with contextlib.suppress(CorruptPieceError):
        identify_piece(layout, address, 0, piece)
        return None
    with contextlib.suppress(CorruptPieceError):
        start = max(len(piece) - _TAIL_SIZE, 0)
        if (content := identify_piece(layout, address, start, piece[start:])) is not None:
            return piece + generate_block(layout, address, content)[len(piece) :]
    with contextlib.suppress(CorruptPieceError):
        # One word decodes to some version even if it is corrupt, so it must repeat the first one.
        if (content := identify_piece(layout, address, 0, piece[:_TAIL_SIZE])) is not None:
            block, start = generate_block(layout, address, content), _find_last_stamped_word(piece)
            if piece[start:] == block[start : len(piece)]:
                return piece + block[len(piece) :]
    template = generate_block(layout, address, 1)
    has_wrong_header = any(
        offset % SECTOR_SIZE < _STAMP_OFFSET and value not in (0, template[offset])
        for offset, value in enumerate(piece)
    )
    return piece.ljust(layout.block_size, b"\0") if has_wrong_header else None
