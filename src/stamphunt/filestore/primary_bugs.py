"""The bugs in a primary's request path. Without them, each hook returns its input."""

import time
from dataclasses import dataclass

from stamphunt.filestore.data_files import DataFiles, split_blocks
from stamphunt.filestore.injector import Injector
from stamphunt.filestore.messages import Result, StoreOperation, Write
from stamphunt.model.scenario import Contract

_WRITE_BACK_SECONDS = 0.5
_STALE_COPY_SECONDS = 0.5  # from the first read of a stale copy to its eviction
_LATE_WRITE_MARGIN_SECONDS = 0.25  # a write that arrives this long after a fence began after it
_MAX_RETAINED_BLOCKS = 1024


@dataclass
class _BufferedBlock:
    data: bytes
    injection_id: str
    due_time: float
    was_read: bool = False


@dataclass
class _StaleCopy:
    data: bytes
    eviction_time: float | None = None


@dataclass
class _StuckBlock:
    data: bytes
    session_id: int
    sequence: int
    fence_time: float | None = None


class PrimaryBugs:
    def __init__(self, injector: Injector, files: DataFiles, contract: Contract) -> None:
        self._injector = injector
        self._files = files
        # Far shorter than the heal window, so that only a read can observe a buffered block.
        self._write_back_seconds = min(_WRITE_BACK_SECONDS, contract.heal_window / 8)
        self._buffered: dict[int, _BufferedBlock] = {}  # early_ack
        self._flushing: list[_BufferedBlock] = []
        self._stale_copies: dict[int, _StaleCopy] = {}  # stale_replica
        self._stuck: dict[int, _StuckBlock] = {}  # late_write
        self._refused: dict[int, list[Write]] = {}  # refused_write_applied, by server index
        self._adopted: list[Write] = []  # reverse_heal

    def get_round_interval(self, heartbeat_seconds: float) -> float:
        """Return the longest time between two rounds."""
        return 0.02 if self._buffered or self._adopted else heartbeat_seconds

    def alter_read(self, address: int, data: bytes) -> bytes:
        """Inject stale_replica, and note the reads that miss a write of early_ack."""
        if not self._stale_copies and not self._buffered:
            return data
        blocks = dict(split_blocks([(address, data)], self._files.block_size))
        now = time.monotonic()
        for block_address in blocks:
            if buffered := self._buffered.get(block_address):
                buffered.was_read = True
            if copy := self._stale_copies.get(block_address):
                if copy.eviction_time is None:
                    copy.eviction_time = now + _STALE_COPY_SECONDS
                    self._injector.log_injection("stale_replica", [(block_address, copy.data)])
                if now < copy.eviction_time:
                    blocks[block_address] = copy.data
                else:
                    del self._stale_copies[block_address]
        return b"".join(blocks.values())

    def select_writes(
        self, tasks: list[tuple[StoreOperation, Result]]
    ) -> tuple[list[tuple[StoreOperation, Result]], list[Write]]:
        """Return the writes to acknowledge after the round, and the data to replicate in it."""
        if not self._injector.has_bugs:
            return tasks, [(operation.address, operation.data) for operation, _ in tasks]
        for operation, _ in tasks:
            self._injector.observe_write(operation.session_id)
        tasks = [task for task in tasks if not self._stall_write(task[0])]
        writes = [(operation.address, operation.data) for operation, _ in tasks]
        adopted, self._adopted = self._adopted, []
        if not self._injector.is_active("early_ack", "stale_replica", "late_write"):
            return tasks, adopted + writes
        blocks = dict(split_blocks(writes, self._files.block_size))
        flushed = self._flush_buffer(blocks)
        for address in list(blocks):
            self._alter_block(blocks, address)
        return tasks, [*adopted, *flushed, *blocks.items()]

    def finish_round(self, fences: dict[int, int]) -> None:
        """Observe the commit of the round of the last `select_writes`."""
        if not self._injector.has_bugs:
            return
        now = time.monotonic()
        for buffered in self._flushing:
            if not buffered.was_read and now < buffered.due_time + 2 * self._write_back_seconds:
                self._injector.retract_injection(buffered.injection_id)
        self._flushing = []
        for stuck in self._stuck.values() if fences else ():
            if stuck.fence_time is None and fences.get(stuck.session_id, -1) >= stuck.sequence:
                stuck.fence_time = now

    def observe_refusal(self, operation: StoreOperation, server_indexes: list[int]) -> None:
        """Inject refused_write_applied: the replicas that had space do not roll the block back."""
        self._injector.observe_write(operation.session_id)
        if not server_indexes or not self._injector.is_active("refused_write_applied"):
            return
        for block in split_blocks([(operation.address, operation.data)], self._files.block_size):
            if self._injector.should_inject("refused_write_applied", block[0]):
                self._injector.log_injection("refused_write_applied", [block], server_indexes[0])
                for index in server_indexes:
                    self._refused.setdefault(index, []).append(block)

    def add_refused_writes(self, server_index: int, writes: list[Write]) -> list[Write]:
        return self._refused.pop(server_index, []) + writes if self._refused else writes

    def adopt_blocks(self, stale_blocks: list[Write]) -> None:
        """Complete reverse_heal: the next round writes a follower's stale blocks everywhere."""
        self._adopted += stale_blocks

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
        while len(self._stuck) > _MAX_RETAINED_BLOCKS:
            del self._stuck[next(iter(self._stuck))]
        return is_stalled

    def _flush_buffer(self, blocks: dict[int, bytes]) -> list[Write]:
        """Return the buffered blocks that are due, or that `blocks` is about to overwrite."""
        now = time.monotonic()
        addresses = [
            a for a, block in self._buffered.items() if block.due_time < now or a in blocks
        ]
        self._flushing = [self._buffered.pop(address) for address in addresses]
        return [(a, block.data) for a, block in zip(addresses, self._flushing, strict=True)]

    def _alter_block(self, blocks: dict[int, bytes], address: int) -> None:
        injector, now = self._injector, time.monotonic()
        self._stale_copies.pop(address, None)
        stuck = self._stuck.get(address)
        if stuck and stuck.fence_time and now > stuck.fence_time + _LATE_WRITE_MARGIN_SECONDS:
            # A later write of the block releases the stuck one, which then lands on top of it.
            injector.log_injection("late_write", [(address, stuck.data)])
            blocks[address] = self._stuck.pop(address).data
        elif injector.should_inject("early_ack", address):
            # Logged now, because a kill may lose the block. Retracted if that has no effect.
            injection_id = injector.log_injection("early_ack", [self._read_block(address)])
            due_time = now + self._write_back_seconds
            self._buffered[address] = _BufferedBlock(blocks.pop(address), injection_id, due_time)
        elif injector.should_inject("stale_replica", address):
            self._stale_copies[address] = _StaleCopy(self._read_block(address)[1])
            if len(self._stale_copies) > _MAX_RETAINED_BLOCKS:
                del self._stale_copies[next(iter(self._stale_copies))]

    def _read_block(self, address: int) -> Write:
        return address, self._files.read_blocks(address, 1)
