"""The bugs in a primary's request path. Without them, each hook returns its input."""

import math
import time
from dataclasses import dataclass

from stamphunt.filestore.data_files import split_blocks
from stamphunt.filestore.injector import Injector
from stamphunt.filestore.messages import Content, StoreOperation, Write
from stamphunt.filestore.request_queue import QueuedOperation
from stamphunt.filestore.storage import Storage
from stamphunt.filestore.tree.bugs import PrimaryFileBugs
from stamphunt.filestore.window_bugs import WindowBugs

_ADOPTION_SECONDS = 0.02
_LATE_WRITE_MARGIN_SECONDS = 0.25  # a write that arrives this long after a fence began after it
_MAX_STUCK_BLOCKS = 1024


@dataclass
class _StuckBlock:
    data: bytes
    session_id: int
    sequence: int
    fence_time: float | None = None


class PrimaryBugs:
    def __init__(self, injector: Injector, storage: Storage) -> None:
        self._injector = injector
        self._files = storage.files
        self._window_bugs = WindowBugs(injector, storage.files)
        self._stuck: dict[int, _StuckBlock] = {}  # late_write
        self._refused: dict[int, list[Write]] = {}  # refused_write_applied, by server index
        self._adopted: list[Write] = []  # reverse_heal
        self.file_bugs = PrimaryFileBugs(injector, storage.tree)

    def get_due_time(self, last_round_time: float) -> float:
        """Return the monotonic time at which a bug needs the next round."""
        if not self._injector.has_bugs:
            return math.inf
        interval = _ADOPTION_SECONDS if self._adopted else self._window_bugs.get_round_interval()
        return min(last_round_time + interval, self.file_bugs.get_flush_time())

    def alter_read(self, read: QueuedOperation, data: bytes) -> bytes:
        return self._window_bugs.alter_read(read, data)

    def select_writes(
        self, writes: list[QueuedOperation]
    ) -> tuple[list[QueuedOperation], list[Write]]:
        """Return the writes to acknowledge after the round, and the data to replicate in it."""
        if not self._injector.has_bugs:
            return writes, _get_data(writes)
        writes = [write for write in writes if not self._stall_write(write.operation)]
        adopted, self._adopted = self._adopted, []
        if not self._injector.is_active(
            "early_ack", "stale_replica", "dropped_overwrite", "late_write"
        ):
            return writes, adopted + _get_data(writes)
        blocks = dict(split_blocks(_get_data(writes), self._files.block_size))
        self._release_stuck_blocks(blocks)
        return writes, adopted + self._window_bugs.alter_writes(writes, blocks)

    def finish_round(self, fences: dict[int, int], committed_at: float) -> None:
        """Observe the commit of the round of the last `select_writes`."""
        if not self._injector.has_bugs:
            return
        self._window_bugs.finish_round(committed_at)
        self.file_bugs.finish_round(is_committed=True)
        for stuck in self._stuck.values() if fences else ():
            if stuck.fence_time is None and fences.get(stuck.session_id, -1) >= stuck.sequence:
                stuck.fence_time = committed_at

    def abort_round(self) -> None:
        self._window_bugs.abort_round()
        self.file_bugs.finish_round(is_committed=False)

    def observe_refusal(self, operation: StoreOperation, server_indexes: list[int]) -> None:
        """Inject refused_write_applied: the replicas that had space do not roll the block back."""
        if not server_indexes or not self._injector.is_active("refused_write_applied"):
            return
        for block in split_blocks([(operation.address, operation.data)], self._files.block_size):
            if self._injector.should_inject("refused_write_applied", block[0]):
                self._injector.log_injection("refused_write_applied", [block], server_indexes[0])
                for index in server_indexes:
                    self._refused.setdefault(index, []).append(block)

    def add_refused_writes(self, server_index: int, writes: list[Write]) -> list[Write]:
        return self._refused.pop(server_index, []) + writes if self._refused else writes

    def adopt_content(self, stale_content: Content) -> None:
        """Complete reverse_heal and resurrected_file: the next round replicates the content."""
        self._adopted += stale_content.blocks
        self.file_bugs.adopt_files(stale_content.files)

    def _stall_write(self, operation: StoreOperation) -> bool:
        """Start late_write: the write fails, but a block stays in a queue that fences overlook."""
        if not self._injector.is_active("late_write"):
            return False
        is_stalled = False
        write = operation.address, operation.data
        for address, data in split_blocks([write], self._files.block_size):
            if self._injector.should_inject("late_write", address):
                self._stuck[address] = _StuckBlock(data, operation.session_id, operation.sequence)
                is_stalled = True
        while len(self._stuck) > _MAX_STUCK_BLOCKS:
            del self._stuck[next(iter(self._stuck))]
        return is_stalled

    def _release_stuck_blocks(self, blocks: dict[int, bytes]) -> None:
        """Complete late_write: a stuck block lands on top of a later write in `blocks`."""
        latest_fence_time = time.monotonic() - _LATE_WRITE_MARGIN_SECONDS
        for address in blocks.keys() & self._stuck.keys():
            stuck = self._stuck[address]
            if stuck.fence_time is not None and stuck.fence_time < latest_fence_time:
                self._injector.log_injection("late_write", [(address, stuck.data)])
                blocks[address] = self._stuck.pop(address).data


def _get_data(writes: list[QueuedOperation]) -> list[Write]:
    return [(write.operation.address, write.operation.data) for write in writes]
