"""Owns the heap, the cache and the indexes, and moves blocks between them."""

from concurrent.futures import Executor
from pathlib import Path

import numpy as np

from stamphunt.judge.block_index.extents import ExtentSet
from stamphunt.judge.block_index.files import IndexDirectory
from stamphunt.judge.block_index.outcomes import OutcomeIndex
from stamphunt.judge.block_index.sorted_index import SortedIndex
from stamphunt.judge.results import BlockStates, JudgeCounts, LastRead
from stamphunt.judge.rule import cache, versions
from stamphunt.judge.rule import heap as h
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import PREFILL_STAMP, ZEROS

_MIN_TABLE_SIZE = 64
_MAX_LOAD_FACTOR = 0.55
_BUCKETS_PER_NODE = 8  # prefetching reaches only the first node of a bucket
_TOMBSTONE_BATCH = 4096
# One record can create, for each block, the block, its base version, an open prefill, a restored
# version and the operation itself.
_WORDS_PER_BLOCK = h.BLOCK_SIZE + 4 * h.OPERATION_SIZE
# Closing a writer activates the block of each of its exclusive operations.
_WORDS_PER_ACTIVATION = h.BLOCK_SIZE + 2 * h.OPERATION_SIZE
# An idle block with several versions needs about this many times the memory of a quiescent one.
_ACTIVE_BLOCK_WEIGHT = 8


class JudgeState:
    def __init__(self, is_linearizable: bool, directory: Path | None, cache_blocks: int) -> None:
        self.heap = np.zeros(h.HEADER_SIZE + _MIN_TABLE_SIZE, np.int64)
        self.heap[h.BUCKETS] = h.HEADER_SIZE
        self.heap[h.BUCKET_MASK] = _MIN_TABLE_SIZE - 1
        self.heap[h.TOP] = len(self.heap)
        self.heap[h.IS_LINEARIZABLE] = is_linearizable
        self.slots = _create_slots(0)
        self.dirty = np.empty(len(self.slots), np.int64)
        self.files = IndexDirectory(directory)
        self.blocks = SortedIndex(self.files, cache.ROW_WIDTH)
        self.outcomes = OutcomeIndex(self.files)
        self.prefill_begun = ExtentSet()
        self.prefill_acknowledged = ExtentSet()
        self._cache_blocks = cache_blocks
        self._retained_count = 0  # blocks that the last eviction had to keep
        self._reserved_word_count = 0  # by the last `reserve_nodes`
        self._tombstones = np.empty((_TOMBSTONE_BATCH, len(h.TOMBSTONE_FIELDS)), np.int64)

    def set_executor(self, executor: Executor) -> None:
        self.blocks.set_executor(executor)
        self.outcomes.index.set_executor(executor)

    def close(self) -> None:
        self.blocks.close()
        self.outcomes.index.close()
        self.files.close()
        self.slots = _create_slots(0)
        self.dirty = np.empty(len(self.slots), np.int64)

    def load_blocks(self, addresses: Int64Array, found_slots: Int64Array) -> Int64Array:
        """Cache the blocks at `addresses`, and return those that were not cached.

        They stay in `found_slots` until the next call.
        """
        evictable_count = max(
            self.slots[0, cache.ENTRY_COUNT] - self._retained_count,
            (self.heap[h.BLOCK_COUNT] - 2 * self._retained_count) * _ACTIVE_BLOCK_WEIGHT,
        )
        if evictable_count > self._cache_blocks and self.files.directory is not None:
            self.evict_blocks()
        required_count = int(self.slots[0, cache.ENTRY_COUNT]) + len(addresses)
        if required_count > _MAX_LOAD_FACTOR * (len(self.slots) - 1):
            self._replace_slots(self.slots[1:], required_count)
        missing = np.empty(len(addresses), np.int64)
        missing = missing[: cache.add_addresses(self.slots, addresses, found_slots, missing)]
        if len(missing) and (self.prefill_begun or self.blocks.run_count):
            missing.sort()
            if self.prefill_begun:
                cache.load_rows(self.heap, self.slots, self._get_prefill_rows(missing))
            rows = self.blocks.find_rows(missing)
            self._reserve_heap(len(rows) * h.OPERATION_SIZE)
            cache.load_rows(self.heap, self.slots, rows)
        return missing

    def query_blocks(self, addresses: Int64Array) -> BlockStates:
        """Like `export_states` for any blocks. An audit would fill the cache, so none is added."""
        missing = self.load_blocks(addresses, np.empty(len(addresses), np.int64))
        states = self.export_states(addresses)
        cache.unload_addresses(self.heap, self.slots, missing)
        return states

    def find_last_reads(self, addresses: Int64Array) -> list[LastRead]:
        """`addresses` have several legal contents, and no write that can still land."""
        slots = np.empty(len(addresses), np.int64)
        missing = self.load_blocks(addresses, slots)
        heap, reads = self.heap, []
        for block in self.slots.reshape(-1)[slots + cache.SLOT_VALUE].tolist():
            begin, stamp, link = h.BEFORE_ALL, 0, heap.item(block + h.APPLIED_LIST + h.NEXT)
            while link != block + h.APPLIED_LIST:
                version = link - h.BLOCK_LINK
                if heap.item(version + h.LAST_BEGIN) > begin:
                    begin, stamp = heap.item(version + h.LAST_BEGIN), heap.item(version + h.KEY)
                link = heap.item(link + h.NEXT)
            if begin > (changed_position := heap.item(block + h.CHANGED)):
                reads.append(LastRead(heap.item(block + h.ADDRESS), changed_position, begin, stamp))
        cache.unload_addresses(heap, self.slots, missing)
        return reads

    def reserve_nodes(self, record_count: int, block_count: int) -> None:
        """Grow the heap, so that applying that many records and blocks cannot overflow it."""
        node_count = int(self.heap[h.NODE_COUNT]) + block_count // 4
        if _BUCKETS_PER_NODE * node_count > self.heap[h.BUCKET_MASK]:
            bucket_count = _BUCKETS_PER_NODE << node_count.bit_length()
            if bucket_count > self.heap[h.BUCKET_MASK] + 1:
                self._reserve_heap(bucket_count)
                h.resize_buckets(self.heap, bucket_count)
        self._reserved_word_count = (
            (record_count + 1) * h.WRITER_SIZE
            + block_count * _WORDS_PER_BLOCK
            + self.heap.item(h.NODE_COUNT) * _WORDS_PER_ACTIVATION
        )
        self._reserve_heap(self._reserved_word_count)

    def flush_blocks(self) -> None:
        """Add the dirty blocks to the index."""
        addresses = np.sort(self.dirty[: self.slots[0, cache.DIRTY_COUNT]])
        if len(addresses):
            capacity = len(addresses) + len(cache.STORED_FIELDS) * self.heap[h.NODE_COUNT]
            rows = np.empty((capacity, cache.ROW_WIDTH), np.int64)
            self.blocks.add_rows(rows[: cache.store_rows(self.heap, self.slots, addresses, rows)])

    def evict_blocks(self) -> None:
        """Remove every idle block from the cache."""
        self.flush_blocks()
        active_slots = self.get_active_slots()
        self.slots[1:] = self.slots[0, cache.ENTRY_COUNT] = 0
        cache.move_slots(self.heap, active_slots, self.slots, True)
        self._retained_count = int(self.slots[0, cache.ENTRY_COUNT])

    def _replace_slots(self, source: Int64Array, entry_count: int) -> None:
        slots = _create_slots(entry_count)
        cache.move_slots(self.heap, source, slots, False)
        dirty_count = slots[0, cache.DIRTY_COUNT] = self.slots[0, cache.DIRTY_COUNT]
        dirty = np.empty(len(slots), np.int64)
        dirty[:dirty_count] = self.dirty[:dirty_count]
        self.slots, self.dirty = slots, dirty

    def get_active_slots(self) -> Int64Array:
        """Return the slots of active blocks and of exclusive operations."""
        rows = np.empty(self.heap[h.NODE_COUNT], np.int64)
        rows = np.sort(rows[: cache.list_used_slots(self.heap, self.slots, rows)])
        active: Int64Array = self.slots[rows[np.diff(rows, prepend=0) > 0]]
        if np.count_nonzero(active[:, cache.SLOT_FLAGS] & cache.ACTIVE) < self.heap[h.BLOCK_COUNT]:
            # A block with neither a version nor a read is found only by a scan of the cache.
            return self.scan_active_slots()
        return active

    def scan_active_slots(self) -> Int64Array:
        """Like `get_active_slots`, in a time that follows the cache's size and not the heap's."""
        slots = self.slots[1:]
        return slots.take(np.flatnonzero(slots[:, cache.SLOT_FLAGS] & cache.IN_HEAP), axis=0)

    def restore_memory(self, heap: Int64Array, active_slots: Int64Array) -> None:
        self.heap = heap
        self._replace_slots(active_slots, len(active_slots))

    def flush_tombstones(self) -> None:
        while self.heap[h.TOMBSTONES]:
            count = h.take_tombstones(self.heap, self._tombstones)
            self.outcomes.add_tombstones(rows := self._tombstones[:count])
            for address, stamp, flags, *_, successor in rows.tolist():
                if flags & h.REVERTIBLE and self.heap[h.IS_LINEARIZABLE]:
                    self.outcomes.add_predecessor(address, successor, stamp)

    def reinstate_predecessors(self, block: int, refused_stamp: int) -> None:
        """Make the versions legal again that only reads of `refused_stamp` have retired.

        Call `flush_tombstones` before. The space that `reserve_nodes` has reserved stays free.
        """
        address = self.heap.item(block + h.ADDRESS)
        for stamp in self.outcomes.list_predecessors(address, refused_stamp):
            tombstone = self.outcomes.find_tombstone(address, stamp)
            assert tombstone is not None
            if tombstone.flags & h.OUTCOME_MASK != h.REFUSED:
                self._reserve_heap(self._reserved_word_count + h.OPERATION_SIZE)
                versions.reinstate_version(self.heap, block, stamp, tombstone.flags)
                # The next retirement of the version may leave no tombstone that replaces this one.
                tombstone = tombstone._replace(flags=tombstone.flags & ~h.REVERTIBLE)
                self.outcomes.add_tombstones(np.array([(address, stamp, *tombstone)]))

    def compact_indexes(self) -> None:
        """Do a bounded amount of background work."""
        self.blocks.advance_merge()
        self.outcomes.index.advance_merge()
        self.files.delete_obsolete_file()

    def export_states(self, addresses: Int64Array, read: int = 0) -> BlockStates:
        """Describe cached blocks. The stamps of each block are not sorted yet."""
        columns = np.empty((3, len(addresses)), np.int64)
        capacity = 2 * len(addresses) + 64
        while True:
            stamps = np.empty(capacity, np.int64)
            count = cache.export_states(self.heap, self.slots, addresses, read, columns, stamps)
            if count <= capacity:
                changed_positions, flags, ends = columns
                offsets = np.concatenate(([0], ends))
                return BlockStates(addresses, changed_positions, flags, offsets, stamps[:count])
            capacity = count

    def get_writer_nodes(self) -> Int64Array:
        """Return the node of each writer, in ascending order of writer IDs."""
        found = []
        node = self.heap.item(h.WRITERS)
        while node:
            found.append(node)
            node = self.heap.item(node + h.NEXT_WRITER)
        nodes = np.array(found, np.int64)
        return nodes[np.argsort(self.heap[nodes + h.KEY])]

    def compute_counts(self) -> JudgeCounts:
        heap = self.heap
        counts = heap[h.FLAG_COUNTS : h.FLAG_COUNTS + h.FLAG_COMBINATIONS]
        flags = np.arange(h.FLAG_COMBINATIONS)

        def count_versions(outcome: int, required: int = 0, forbidden: int = 0) -> int:
            mask = h.OUTCOME_MASK | h.INITIAL | required | forbidden
            return int(counts[flags & mask == outcome | required].sum())

        return JudgeCounts(
            writes_acknowledged=count_versions(h.ACKNOWLEDGED),
            writes_unknown=count_versions(h.UNKNOWN),
            writes_refused=count_versions(h.REFUSED),
            reads_judged=heap.item(h.READS_JUDGED),
            reads_failed=heap.item(h.READS_FAILED),
            reads_abandoned=heap.item(h.READS_ABANDONED),
            blocks_prefilled=self.prefill_acknowledged.size,
            writes_read=count_versions(h.ACKNOWLEDGED, h.OBSERVED),
            writes_overwritten_unread=count_versions(h.ACKNOWLEDGED, h.RETIRED, h.OBSERVED),
            unknown_writes_applied=count_versions(h.UNKNOWN, h.OBSERVED),
            unknown_writes_not_applied=count_versions(h.UNKNOWN, h.RETIRED, h.OBSERVED),
        )

    def _get_prefill_rows(self, addresses: Int64Array) -> Int64Array:
        addresses = addresses[self.prefill_begun.contains(addresses)]
        is_acknowledged = self.prefill_acknowledged.contains(addresses)
        flags = h.BEFORE_ALL << cache.FLAG_BITS | h.INITIAL_FLAGS
        return np.column_stack(
            (
                addresses,
                np.where(is_acknowledged, PREFILL_STAMP, ZEROS),
                np.where(is_acknowledged, flags, flags | cache.PREFILL_OPEN),
            )
        )

    def _reserve_heap(self, word_count: int) -> None:
        top = self.heap[h.TOP]
        if top + word_count > len(self.heap):
            heap = np.zeros(2 * (top + word_count), np.int64)  # untouched pages cost nothing
            heap[:top] = self.heap[:top]
            self.heap = heap


def _create_slots(entry_count: int) -> Int64Array:
    slot_count = max(_MIN_TABLE_SIZE, 1 << int(entry_count / _MAX_LOAD_FACTOR).bit_length())
    words = np.zeros((2 + slot_count) * cache.SLOT_SIZE, np.int64)
    # Align the slots, so that none of them spans two cache lines.
    start = -words.ctypes.data // words.itemsize % cache.SLOT_SIZE
    slots = words[start : start + (1 + slot_count) * cache.SLOT_SIZE].reshape(-1, cache.SLOT_SIZE)
    slots[0, cache.SLOT_MASK] = slot_count - 1
    return slots
