"""Content IDs: one signed 64-bit integer that names what a block holds.

* 0 is zeros, which equals a hole.
* A positive value is a stamp: `writer << 40 | sequence`.
* A negative value is anything else: `-(digest << 3 | defect)`. Equal bytes have equal IDs.

The digest of `Defect.FILE` says what a client saw: 0 for no file, 1 for an end of file at an
unknown offset, and otherwise the file's size plus 2. The defect 0 marks a piece of a block, which
may be legal; see `stamp.pieces`.
"""

from enum import IntEnum

from stamphunt.model.file_observation import FileObservation, FileObservationKind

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
    FILE = 7  # a client found the file absent, or of a wrong size


_DEFECT_BITS = 3
_FIRST_SIZE_DIGEST = 2
_MAX_DIGEST = (1 << 63 - _DEFECT_BITS) - 1

UNREADABLE = -int(Defect.UNREADABLE)
MISSING = -int(Defect.MISSING)
FILE_NOT_FOUND = -int(Defect.FILE)  # the store told a client that the file does not exist
END_OF_FILE = -(1 << _DEFECT_BITS | Defect.FILE)  # a client's read ended before the block's end


def make_stamp(writer: int, sequence: int) -> int:
    return writer << SEQUENCE_BITS | sequence


def split_stamp(stamp: int) -> tuple[int, int]:
    """Return (writer, sequence)."""
    return stamp >> SEQUENCE_BITS, stamp & SEQUENCE_MASK


def get_defect(content: int) -> Defect:
    """Return the defect of a negative content ID. That of a piece is CORRUPT."""
    return Defect(-content & 7 or Defect.CORRUPT)


def encode_piece_digest(digest: int) -> int:
    """Return the content ID of a piece that identifies no version."""
    return -(digest % _MAX_DIGEST + 1 << _DEFECT_BITS)


def is_piece(content: int) -> bool:
    return content < 0 and not content & 7


def encode_file_size(size: int) -> int:
    """Return the content ID of a file that a client found to have the wrong `size`, in bytes."""
    return -(min(size + _FIRST_SIZE_DIGEST, _MAX_DIGEST) << _DEFECT_BITS | Defect.FILE)


def encode_file_observation(observation: FileObservation) -> int:
    if observation.kind == FileObservationKind.WRONG_SIZE:
        return encode_file_size(observation.size)
    return END_OF_FILE if observation.kind == FileObservationKind.END_OF_FILE else FILE_NOT_FOUND


def decode_file_size(content: int) -> int | None:
    """Return the argument of `encode_file_size`, or None for any other content ID."""
    if content >= END_OF_FILE or get_defect(content) != Defect.FILE:
        return None
    return (-content >> _DEFECT_BITS) - _FIRST_SIZE_DIGEST
