"""What the judge returns. This module does not import Numba."""

import numpy as np
from msgspec import Struct

from stamphunt.model.arrays import Int64Array
from stamphunt.model.findings import FindingKind

# Bits of BlockStates.flags.
WRITE_OPEN = 1  # a write or prefill has an intent and no outcome
UNFENCED_UNKNOWN = 2  # an unknown write has no write fence, and may still change the block


class Violation(Struct, kw_only=True, tag=True):
    """Content that the history forbids. Positions are in the block's shard."""

    position: int  # of the record that completes the proof: a read result or a refusal
    address: int
    kind: FindingKind
    content: int  # content ID of what the read returned
    expected: list[int]  # stamps that were legal for the read, ascending; a long list is truncated
    # For negative content that came with a payload. With a stamp as `content`: the mix that
    # contained a part of that write, or no bytes if they were evicted.
    found_bytes: bytes | None = None
    reader: int = 0  # the read's operation; 0 if an outcome contradicts a read of a whole stamp
    read_begin: int = -1  # position of the read's registration; -1 if there is no open read
    witness: int = 0  # stamp of the version that proves the violation; 0 if none is needed
    log_position: int = -1  # index in the journal of the record at `position`, if it is known
    record_flags: int = 0  # of that record


class ContentChange(Struct, kw_only=True, tag=True):
    """Two reads returned different legal contents, although no write could land between them.

    Under `regular`, an unknown write may appear and disappear while replicas heal. The judge does
    not know the heal windows, so `findings.content_changes` decides whether this is a violation.
    """

    position: int  # of the result of the second read
    address: int
    content: int  # the stamp that the second read returned
    previous_content: int
    reader: int  # the operation of the second read
    read_begin: int
    first_begin: int  # the earlier begin of the two reads
    changed_position: int  # as in BlockStates; it is before `first_begin`
    is_unacknowledged: bool  # `content` is the stamp of an unknown write
    log_position: int = -1  # as in Violation
    record_flags: int = 0


class LastRead(Struct, array_like=True):
    """The latest read of a block with several legal contents, after every write to it had ended."""

    address: int
    changed_position: int  # as in BlockStates
    begin: int
    content: int = 0  # the stamp that it returned


class ReadBackReplies(Struct, array_like=True):
    """The stamps that reads returned which began after `start_position`. It is stored."""

    start_position: int
    addresses: list[int]  # distinct
    stamps: list[int]


class MixedRead(Struct, array_like=True):
    """The first read whose legal mix contained a part of the unacknowledged write `stamp`."""

    address: int
    stamp: int
    operation: int
    begin: int  # -1 if the read was abandoned
    content: int


class Note(Struct, tag=True):
    """The payload of a NOTE record."""

    position: int
    data: bytes


Event = Violation | ContentChange | Note


class JudgeCounts(Struct, kw_only=True):
    """Counts of blocks. A write that gets a late outcome moves out of `writes_unknown`."""

    writes_acknowledged: int = 0
    writes_unknown: int = 0
    writes_refused: int = 0
    reads_judged: int = 0  # including reads_mixed
    reads_not_replayed: int = 0  # late results that wait for a replay, or are too old for one
    reads_failed: int = 0
    reads_abandoned: int = 0
    reads_mixed: int = 0  # legal byte-wise mixes under `regular`
    reads_assumed_mixed: int = 0  # a part of reads_mixed, whose bytes were not journaled
    blocks_prefilled: int = 0
    writes_read: int = 0  # acknowledged, and returned by a read
    writes_overwritten_unread: int = 0  # acknowledged, and retired before any read returned them
    unknown_writes_applied: int = 0  # returned by a read
    unknown_writes_not_applied: int = 0  # fenced and retired before any read returned them


class BlockStates(Struct):
    """Block `i` may hold `stamps[offsets[i] : offsets[i + 1]]`, in ascending order.

    These are the contents that a read beginning at the judge's position may return.
    """

    addresses: Int64Array
    # Position of the last record that concerned a write of the block or changed its legal
    # contents, or -1. Prefill records do not count.
    changed_positions: Int64Array
    flags: Int64Array
    offsets: Int64Array
    stamps: Int64Array

    def __len__(self) -> int:
        return len(self.addresses)

    def get_stamps(self, index: int) -> list[int]:
        stamps: list[int] = self.stamps[self.offsets[index] : self.offsets[index + 1]].tolist()
        return stamps

    def list_undecided_addresses(self) -> Int64Array:
        """Return the blocks with several legal contents, and no write that can still land."""
        addresses: Int64Array = self.addresses[(np.diff(self.offsets) > 1) & (self.flags == 0)]
        return addresses

    def select_blocks(self, indexes: Int64Array) -> "BlockStates":
        """Return the states of the blocks at `indexes`, in that order."""
        starts = self.offsets[indexes]
        lengths = self.offsets[indexes + 1] - starts
        offsets = np.concatenate((np.zeros(1, np.int64), np.cumsum(lengths)))
        sources = np.repeat(starts - offsets[:-1], lengths) + np.arange(offsets[-1])
        return BlockStates(
            self.addresses[indexes],
            self.changed_positions[indexes],
            self.flags[indexes],
            offsets,
            self.stamps[sources],
        )


def concatenate_states(parts: list[BlockStates]) -> BlockStates:
    empty = np.zeros(0, np.int64)
    lengths = np.concatenate([np.zeros(1, np.int64), *(np.diff(part.offsets) for part in parts)])
    return BlockStates(
        np.concatenate([empty, *(part.addresses for part in parts)]),
        np.concatenate([empty, *(part.changed_positions for part in parts)]),
        np.concatenate([empty, *(part.flags for part in parts)]),
        np.cumsum(lengths),
        np.concatenate([empty, *(part.stamps for part in parts)]),
    )
