"""The bugs that last for `bug_window` after an acknowledgement.

The window starts at the commit. An operation of the session that wrote counts from when that
session issued it, so the window is visible to the writer even if it is shorter than a round trip.
"""

import math
import time
from dataclasses import dataclass

from stamphunt.filestore.bugs import BugName
from stamphunt.filestore.data_files import DataFiles, split_blocks
from stamphunt.filestore.injector import Injector
from stamphunt.filestore.messages import Write
from stamphunt.filestore.request_queue import QueuedOperation

_MAX_FLUSH_INTERVAL_SECONDS = 0.02
_RETENTION_SECONDS = 1.0  # after the window, for operations that are still in transit


@dataclass
class _RecentWrite:
    session_id: int
    committed_at: float = math.inf
    bug: BugName | None = None  # if set, reads in the window return `old_data`
    old_data: bytes = b""
    injection_id: str = ""  # of the entry in the injection log, if there is one
    was_read: bool = False


class WindowBugs:
    def __init__(self, injector: Injector, files: DataFiles) -> None:
        self._injector = injector
        self._files = files
        self._window = injector.bug_window
        self._flush_delay = injector.write_back_seconds
        self._recent_writes: dict[int, _RecentWrite] = {}  # by address, oldest first
        self._uncommitted_writes: dict[int, _RecentWrite] = {}
        self._buffered_blocks: dict[int, bytes] = {}  # of early_ack, by address
        self._flushed_writes: list[_RecentWrite] = []

    def get_round_interval(self) -> float:
        """Return the longest time between two rounds that still flushes the buffer in time."""
        if self._buffered_blocks:
            return min(self._flush_delay, _MAX_FLUSH_INTERVAL_SECONDS)
        return math.inf

    def alter_read(self, read: QueuedOperation, data: bytes) -> bytes:
        """Return the old content of the blocks that are stale for `read`."""
        if not self._recent_writes:
            return data
        blocks = dict(split_blocks([(read.operation.address, data)], self._files.block_size))
        for address, stored in blocks.items():
            write = self._recent_writes.get(address)
            if write is None or write.bug is None or not self._is_in_window(write, read):
                blocks[address] = self._buffered_blocks.get(address, stored)
                continue
            blocks[address] = write.old_data
            if read.arrived_at >= write.committed_at:  # otherwise the old content is legal
                write.was_read = True
                self._log_stale_block(address, write)
        return b"".join(blocks.values())

    def alter_writes(self, writes: list[QueuedOperation], blocks: dict[int, bytes]) -> list[Write]:
        """Return the blocks to replicate in place of `blocks`, which is the effect of `writes`."""
        if not self._injector.is_active("early_ack", "stale_replica", "dropped_overwrite"):
            return list(blocks.items())
        replicated = self._flush_buffer(blocks)
        last_writes = {
            write.operation.address + index: write
            for write in writes
            for index in range(write.operation.block_count)
        }
        for address, write in last_writes.items():
            if self._admit_block(address, write, blocks[address], replicated.get(address)):
                replicated[address] = blocks[address]
        return list(replicated.items())

    def finish_round(self, committed_at: float) -> None:
        """Start the windows of the writes of the last `alter_writes`."""
        for write in self._flushed_writes:
            flush_deadline = write.committed_at + self._flush_delay + _RETENTION_SECONDS
            if not write.was_read and committed_at < flush_deadline:
                self._injector.retract_injection(write.injection_id)
                write.injection_id = ""
        for address, write in self._uncommitted_writes.items():
            write.committed_at = committed_at
            self._recent_writes[address] = write
        self._flushed_writes, self._uncommitted_writes = [], {}
        expired_addresses = []
        for address, write in self._recent_writes.items():
            if committed_at < write.committed_at + self._window + _RETENTION_SECONDS:
                break
            if address not in self._buffered_blocks:
                expired_addresses.append(address)
        for address in expired_addresses:
            del self._recent_writes[address]

    def abort_round(self) -> None:
        """Forget the writes of the last `alter_writes`, which were not acknowledged."""
        for address, write in self._uncommitted_writes.items():
            if self._buffered_blocks.pop(address, None):
                self._injector.retract_injection(write.injection_id)
        self._flushed_writes, self._uncommitted_writes = [], {}

    def _is_in_window(self, write: _RecentWrite, later: QueuedOperation) -> bool:
        issued_at = later.arrived_at
        if later.operation.session_id == write.session_id:
            issued_at = min(issued_at, later.operation.issued_at)
        return issued_at < write.committed_at + self._window

    def _flush_buffer(self, blocks: dict[int, bytes]) -> dict[int, bytes]:
        """Remove and return the buffered blocks that are due, or that `blocks` overwrites."""
        due_commit_time = time.monotonic() - self._flush_delay
        addresses = [
            address
            for address in self._buffered_blocks
            if self._recent_writes[address].committed_at <= due_commit_time or address in blocks
        ]
        self._flushed_writes = [self._recent_writes[address] for address in addresses]
        return {address: self._buffered_blocks.pop(address) for address in addresses}

    def _admit_block(
        self, address: int, queued: QueuedOperation, data: bytes, flushed_data: bytes | None
    ) -> bool:
        """Draw the bugs for one written block, and return whether this round replicates it."""

        def read_old_data() -> bytes:
            return flushed_data or self._files.read_unverified(address, 1)

        injector = self._injector
        previous = self._recent_writes.get(address)
        if (
            previous is not None
            and queued.arrived_at >= previous.committed_at
            and self._is_in_window(previous, queued)
            and injector.should_inject("dropped_overwrite", address)
        ):
            injector.log_injection("dropped_overwrite", [(address, read_old_data())])
            return False
        self._recent_writes.pop(address, None)
        write = self._uncommitted_writes[address] = _RecentWrite(queued.operation.session_id)
        if injector.should_inject("early_ack", address):
            write.bug, write.old_data = "early_ack", read_old_data()
            # Logged now, because a kill may lose the block. Retracted if that has no effect.
            self._log_stale_block(address, write)
            self._buffered_blocks[address] = data
            return False
        if injector.should_inject("stale_replica", address):
            write.bug, write.old_data = "stale_replica", read_old_data()
        return True

    def _log_stale_block(self, address: int, write: _RecentWrite) -> None:
        if write.bug is not None and not write.injection_id:
            blocks = [(address, write.old_data)]
            write.injection_id = self._injector.log_injection(write.bug, blocks)
