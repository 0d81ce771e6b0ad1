"""Content IDs: one signed 64-bit integer that names what a block holds.

* 0 is zeros, which equals a hole.
* A positive value is a stamp: `writer << 40 | sequence`.
* A negative value is anything else: `-(digest << 3 | defect)`. Equal bytes have equal IDs.
"""

from enum import IntEnum

SECTOR_SIZE = 512
SEQUENCE_BITS = 40
SEQUENCE_MASK = (1 << SEQUENCE_BITS) - 1
WRITER_LIMIT = 1 << 23

ZEROS = 0
PREFILL_WRITER = 1
PREFILL_STAMP = PREFILL_WRITER << SEQUENCE_BITS | 1
FIRST_CLIENT_WRITER = 2


class Defect(IntEnum):
    """Why a block is not one valid stamp. Of the first four, the largest that applies is used."""

    TORN = 1  # each sector is zeros or valid for its location, but they differ
    CORRUPT = 2  # a sector matches no stamp
    MISDIRECTED = 3  # a sector is valid for another location of this run
    FOREIGN = 4  # a sector is valid for another run
    UNREADABLE = 5  # the read failed
    MISSING = 6  # the replica file is absent or ends before the block


UNREADABLE = -int(Defect.UNREADABLE)
MISSING = -int(Defect.MISSING)


def make_stamp(writer: int, sequence: int) -> int:
    return writer << SEQUENCE_BITS | sequence


def split_stamp(stamp: int) -> tuple[int, int]:
    """Return (writer, sequence)."""
    return stamp >> SEQUENCE_BITS, stamp & SEQUENCE_MASK


def get_defect(content: int) -> Defect:
    """Return the defect of a negative content ID."""
    return Defect(-content & 7)
