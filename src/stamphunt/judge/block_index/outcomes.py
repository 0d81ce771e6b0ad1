"""The outcome index: rarely used facts about a block, which must not accumulate in memory.

It holds tombstones (refused, fenced and revertible versions, and abandoned reads), the
revertible versions by successor, the findings that were reported, invalid contents that need no
bytes any more, mixes that were read while no call was running, and where a file's defect was first
seen.
A row is `(hash, address, key, tag, *values)`.
"""

from typing import NamedTuple

import numpy as np

from stamphunt.judge.block_index.files import IndexDirectory
from stamphunt.judge.block_index.sorted_index import SortedIndex
from stamphunt.model.arrays import Int64Array
from stamphunt.model.findings import FindingKind

MAX_BUFFERED_ENTRIES = 1 << 14
_ROW_WIDTH = 8
_TOMBSTONE_TAG = 0
_FIRST_VALUE_TAG = -1
_JUDGED_BYTES_TAG = -2
_MISSING_BYTES_TAG = -3
_FIRST_PREDECESSOR_TAG = -4  # further predecessors of one write have the tags below it
_FINDING_TAGS = {kind: 1 + index for index, kind in enumerate(FindingKind)}
_MULTIPLIER = 0x2545F4914F6CDD1D
_HASH_MASK = (1 << 62) - 1

_Identity = tuple[int, int, int]  # address, key, tag


class Tombstone(NamedTuple):
    flags: int
    last_begin: int
    expiry: int
    successor: int


class OutcomeIndex:
    def __init__(self, files: IndexDirectory) -> None:
        self.index = SortedIndex(files, _ROW_WIDTH)
        self._buffer: dict[_Identity, list[int]] = {}

    def add_tombstones(self, rows: Int64Array) -> None:
        """Add rows of `(address, key, *Tombstone)`."""
        for address, key, *values in rows.tolist():
            self._buffer[address, key, _TOMBSTONE_TAG] = values
        self._flush_if_full()

    def find_tombstone(self, address: int, key: int) -> Tombstone | None:
        values = self._find_values((address, key, _TOMBSTONE_TAG))
        return None if values is None else Tombstone(*values)

    def add_predecessor(self, address: int, successor: int, stamp: int) -> None:
        """Record that `stamp` was retired only because a read returned `successor`."""
        if stamp not in (stamps := self.list_predecessors(address, successor)):
            identity = address, successor, _FIRST_PREDECESSOR_TAG - len(stamps)
            self._buffer[identity] = [stamp] + [0] * (len(Tombstone._fields) - 1)
            self._flush_if_full()

    def list_predecessors(self, address: int, successor: int) -> list[int]:
        stamps: list[int] = []
        while values := self._find_values(
            (address, successor, _FIRST_PREDECESSOR_TAG - len(stamps))
        ):
            stamps.append(values[0])
        return stamps

    def add_finding(
        self, address: int, kind: FindingKind, content: int, position: int, repeat_interval: float
    ) -> bool:
        """Record a finding at `position`, unless an equal one is within `repeat_interval`."""
        identity = address, content, _FINDING_TAGS[kind]
        values = self._find_values(identity)
        if values is not None and position < values[0] + repeat_interval:
            return False
        self._buffer[identity] = [position] + [0] * (len(Tombstone._fields) - 1)
        self._flush_if_full()
        return True

    def keep_first_value(self, address: int, content: int, value: int) -> int:
        """Return the `value` of the first call with this `address` and `content`."""
        identity = address, content, _FIRST_VALUE_TAG
        first_value, *_ = self._find_values(identity) or [value]
        self._buffer[identity] = [first_value] + [0] * (len(Tombstone._fields) - 1)
        self._flush_if_full()
        return first_value

    def add_judged_bytes(self, content: int) -> None:
        self._buffer[0, content, _JUDGED_BYTES_TAG] = [0] * len(Tombstone._fields)
        self._flush_if_full()

    def add_missing_bytes(self, content: int, read_count: int) -> int:
        """Add to the number of reads of `content` that lacked its bytes, and return the sum."""
        identity = 0, content, _MISSING_BYTES_TAG
        total = (self._find_values(identity) or [0])[0] + read_count
        self._buffer[identity] = [total] + [0] * (len(Tombstone._fields) - 1)
        self._flush_if_full()
        return total

    def has_judged_bytes(self, content: int) -> bool:
        return self._find_values((0, content, _JUDGED_BYTES_TAG)) is not None

    def flush(self) -> None:
        if self._buffer:
            entries = self._buffer.items()
            rows = np.array([(_hash_identity(key), *key, *values) for key, values in entries])
            self.index.add_rows(rows[np.argsort(rows[:, 0])])
            self.index.advance_merge()
            self._buffer = {}

    def _flush_if_full(self) -> None:
        if len(self._buffer) >= MAX_BUFFERED_ENTRIES:
            self.flush()

    def _find_values(self, identity: _Identity) -> list[int] | None:
        values = self._buffer.get(identity)
        if values is None and self.index.run_count:
            rows = self.index.find_rows(np.array([_hash_identity(identity)]))
            for _, address, key, tag, *row_values in rows.tolist():
                if (address, key, tag) == identity:
                    values = row_values
        return values


def _hash_identity(identity: _Identity) -> int:
    hashed = 0
    for word in identity:
        hashed = (hashed ^ word) * _MULTIPLIER
        hashed = (hashed ^ hashed >> 61) & _HASH_MASK
    return hashed
