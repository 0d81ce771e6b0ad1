"""Slow, direct statements of both consistency models for one block. They never retire anything."""

import math
from dataclasses import dataclass, field, replace

from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.records import RecordKind


@dataclass(frozen=True)
class Write:
    begin: float
    acknowledged: float = math.inf
    fenced: float = math.inf
    is_refused: bool = False
    is_unknown: bool = False


@dataclass(frozen=True)
class Read:
    begin: float
    end: float
    stamp: int


def is_linearizable(writes, reads):
    """Search all orders. A write without an acknowledgement may be left out."""
    operations = [
        (write.begin, min(write.acknowledged, write.fenced), stamp, True)
        for stamp, write in writes.items()
        if stamp
        and not write.is_refused
        and (write.acknowledged < math.inf or any(read.stamp == stamp for read in reads))
    ] + [(read.begin, read.end, read.stamp, False) for read in reads]
    visited = set()
    stack = [(frozenset(operations), 0)]
    while stack:
        remaining, content = stack.pop()
        if not remaining:
            return True
        first_end = min(end for _, end, _, _ in remaining)
        for operation in remaining:
            begin, _, stamp, is_write = operation
            if begin <= first_end and (is_write or stamp == content):
                state = remaining - {operation}, stamp
                if state not in visited:
                    visited.add(state)
                    stack.append(state)
    return False


def is_regular(writes, reads):
    """Check each promise of `regular` for each read."""
    for read in reads:
        write = writes.get(read.stamp)
        if write is None or write.is_refused or write.begin > read.end:
            return False
        ends = [other.end for other in reads if other.stamp == read.stamp]
        landed_by = min(write.acknowledged, write.fenced, *ends)
        for stamp, newer in writes.items():
            if stamp == read.stamp or newer.acknowledged > read.begin:
                continue
            if landed_by < newer.begin:
                return False
            if any(other.stamp == stamp and write.acknowledged < other.begin for other in reads):
                return False
    return True


@dataclass
class BlockOracle:
    """Follows one block's records. A read that is a violation is left out of the history."""

    consistency: str
    address: int = 0
    writes: dict = field(default_factory=lambda: {0: Write(-2, acknowledged=-1)})
    reads: list = field(default_factory=list)
    open_reads: dict = field(default_factory=dict)

    def is_legal(self, *reads):
        check = is_linearizable if self.consistency == "linearizable" else is_regular
        return check(self.writes, [*self.reads, *reads])

    def get_legal_stamps(self, begin, end):
        return sorted(stamp for stamp in self.writes if self.is_legal(Read(begin, end, stamp)))

    def get_running_writes(self):
        return {
            stamp: write
            for stamp, write in self.writes.items()
            if min(write.acknowledged, write.fenced) == math.inf and not write.is_refused
        }

    def apply_row(self, position, row):
        """Return whether the record completes a violation."""
        address, content, operation, _, count, kind, _ = row
        if kind in (RecordKind.WRITER_CLOSED, RecordKind.WRITER_FENCED):
            for stamp in self.get_running_writes():
                if stamp >> SEQUENCE_BITS == content:
                    fenced = position if kind == RecordKind.WRITER_FENCED else math.inf
                    self._update_write(stamp, is_unknown=True, fenced=fenced)
            for read in [read for read in self.open_reads if read >> SEQUENCE_BITS == content]:
                del self.open_reads[read]
        if not address <= self.address < address + count:
            return False
        if kind == RecordKind.WRITE_INTENT:
            self.writes[operation] = Write(position)
        elif kind == RecordKind.WRITE_UNKNOWN:
            self._update_write(operation, is_unknown=True)
        elif kind == RecordKind.WRITE_FENCED:
            self._update_write(operation, fenced=position)
        elif kind == RecordKind.WRITE_ACKNOWLEDGED:
            self._update_write(operation, acknowledged=position)
            return not self.is_legal()
        elif kind == RecordKind.WRITE_REFUSED:
            self._update_write(operation, is_refused=True)
            return not self.is_legal()
        elif kind == RecordKind.READ_BEGIN:
            self.open_reads[operation] = position
        elif operation in self.open_reads:
            read = Read(self.open_reads.pop(operation), position, content)
            if kind == RecordKind.READ_RESULT:
                if not self.is_legal(read):
                    return True
                self.reads.append(read)
        return False

    def _update_write(self, stamp, **changes):
        self.writes[stamp] = replace(self.writes[stamp], **changes)
