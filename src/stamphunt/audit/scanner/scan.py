"""The result of reading a scope, and the service that replica and client scans share."""

import asyncio
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

import numpy as np

from stamphunt.audit import protocol
from stamphunt.audit.protocol import (
    Contents,
    ContentsRequest,
    Handle,
    ScanRequest,
    ScanStatus,
    TreeRequest,
)
from stamphunt.audit.scope import ADDRESS_LIMIT, NO_ADDRESSES, Chunk, Ranges
from stamphunt.audit.slots import SlotTable, serve_trees
from stamphunt.audit.tree import HashTree, get_baseline
from stamphunt.model.arrays import ByteArray, Int64Array, expand_ranges
from stamphunt.model.content import MISSING, PREFILL_STAMP, ZEROS
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, Layout
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RemoteError

# Twice the written blocks of a batch, so that only damage ends a scan early.
MAX_ENTRIES = 1 << 19

_MAX_SCAN_SECONDS = 20.0  # bounds the work that a crash repeats
# What a file without data counts against `max_read_bytes`. See journal/many-nodes.md.
_EMPTY_FILE_COST_BYTES = 1 << 20
_MAX_KEPT_BYTES = 16 << 20
_PACED_CHUNK_SIZE = 256 << 10
_MIN_HOLE_READ_BYTES = 4 << 20  # fewer zeros may be the file system's unit of allocation


class Scan:
    """The blocks of a scope that differ from the baseline. Several threads may add to it."""

    def __init__(self, layout: Layout, request: ScanRequest) -> None:
        self.layout = layout
        self.request = request
        self.is_cancelled = False
        self.read_bytes = 0
        self.entry_count = 0
        self.end = ADDRESS_LIMIT
        self.invalid_bytes: dict[int, bytes] = {}
        self.file_defects: dict[int, int] = {}
        self.addresses = NO_ADDRESSES
        self.contents = NO_ADDRESSES
        self._deadline = time.monotonic() + _MAX_SCAN_SECONDS
        self._planned_bytes = 0
        self._next_read_time = 0.0
        self._file_index = -1  # of the last `try_to_end`
        self._is_file_empty = False  # no chunk of that file has been planned
        self._zero_bytes = 0  # of the chunks outside the prefill that held only zeros
        self.has_found_hole = False  # then any zeros that were read are the store's own
        self._read_ranges: Chunk = []
        self._parts: list[tuple[Int64Array, Int64Array]] = []
        self._tails: list[tuple[int, int, int]] = []  # start, end and content ID
        self._lock = threading.Lock()

    def get_status(self, is_done: bool) -> ScanStatus:
        has_read_holes = (
            self.request.options.skip_holes
            and not self.has_found_hole
            and self._zero_bytes >= max(_MIN_HOLE_READ_BYTES, self.read_bytes // 4)
        )
        return ScanStatus(self.read_bytes, self.end if is_done else None, has_read_holes)

    def request_early_end(self) -> None:
        self._deadline = 0.0

    def try_to_end(self, address: int) -> bool:
        """End at `address` if the scan has reached a limit, and return whether it has ended."""
        options = self.request.options
        if address >> FILE_SHIFT > self._file_index:
            self._planned_bytes += self._is_file_empty * _EMPTY_FILE_COST_BYTES
            self._file_index, self._is_file_empty = address >> FILE_SHIFT, True
        is_full = (
            self.entry_count >= MAX_ENTRIES
            or self._planned_bytes >= (options.max_read_bytes or ADDRESS_LIMIT)
            or time.monotonic() > self._deadline
        )
        if is_full and options.may_end_early and address > self.request.scope.ranges.starts[0]:
            self.end = min(self.end, address)
        return self.end <= address

    def limit_chunks(self, chunks: Iterator[Chunk]) -> Iterator[Chunk]:
        """Yield the ascending `chunks` until the scan reaches a limit."""
        for chunk in chunks:
            if self.try_to_end(chunk[0][0]):
                return
            self._planned_bytes += sum(count for _, count in chunk) * self.layout.block_size
            self._is_file_empty = False
            yield chunk

    def limit_chunk_size(self, size: int) -> int:
        """A request of the load waits behind a whole chunk."""
        is_paced = self.request.options.bytes_per_second
        return min(size, max(_PACED_CHUNK_SIZE, self.layout.block_size)) if is_paced else size

    def reserve_read_time(self, chunk: Chunk) -> float:
        """Return the seconds to wait before reading `chunk`."""
        if not (rate := self.request.options.bytes_per_second):
            return 0.0
        with self._lock:
            now = time.monotonic()
            start_time = max(self._next_read_time, now)
            byte_count = sum(count for _, count in chunk) * self.layout.block_size
            self._next_read_time = start_time + byte_count / rate
        return start_time - now

    def add_chunk(self, chunk: Chunk, contents: Int64Array, buffer: ByteArray) -> None:
        """Record the blocks that were read into `buffer`."""
        layout = self.layout
        first, last = chunk[0][0], sum(chunk[-1]) - 1
        is_prefilled = first & BLOCK_MASK < layout.prefill_blocks
        is_uniform = first >> FILE_SHIFT == last >> FILE_SHIFT and is_prefilled == (
            last & BLOCK_MASK < layout.prefill_blocks
        )
        read_count, zero_count = len(contents), 0 if is_prefilled else len(contents)
        if not is_uniform or (contents != (PREFILL_STAMP if is_prefilled else ZEROS)).any():
            addresses = expand_ranges(*np.array(chunk, np.int64).T)
            zero_count = 0
            differs = contents != get_baseline(layout, addresses)
            self.add_entries(addresses[differs], contents[differs])
            # UNREADABLE and MISSING are the only negative IDs without a digest, and without bytes.
            read_count -= int(np.count_nonzero((contents < 0) & (contents >= MISSING)))
            if (is_missing := contents == MISSING).any():
                read = Ranges.from_addresses(np.unique(addresses[~is_missing]))
                chunk = list(
                    zip(read.starts.tolist(), (read.ends - read.starts).tolist(), strict=True)
                )
            if self.request.options.keep_invalid_bytes:
                self._keep_bytes(addresses, np.flatnonzero(contents < MISSING), buffer)
        with self._lock:
            self.read_bytes += read_count * layout.block_size
            self._zero_bytes += zero_count * layout.block_size
            self._read_ranges += chunk

    def add_entries(self, addresses: Int64Array, contents: Int64Array) -> None:
        with self._lock:
            self._parts.append((addresses, contents))
            self.entry_count += len(addresses)

    def add_tail(self, start: int, end: int, content: int, may_be_hole: bool) -> None:
        """A copy has no readable block in the addresses [start, end). Add earlier blocks first.

        The cost must not follow the nominal size. So the entries are the prefilled blocks and,
        unless `may_be_hole`, the first block. Written blocks differ from the expected tree anyway.
        """
        if self.try_to_end(start):
            return
        self._tails.append((start, end, content))
        scope = self.request.scope
        tail = Ranges(np.array([start]), np.array([end]))
        first = NO_ADDRESSES if may_be_hole else scope.extent_group.intersect(tail, 1).starts
        prefilled = scope.clip(start, end).select_prefilled(self.layout)
        if self.request.options.may_end_early:
            self.end = min(self.end, prefilled.find_end(MAX_ENTRIES))
        addresses = np.concatenate((first, prefilled.clip(0, self.end).get_addresses()))
        self.add_entries(addresses, np.full(len(addresses), content))

    def finish(self) -> None:
        """Sort the entries, and drop those outside the scope, which aligned reads add."""
        addresses = np.concatenate([NO_ADDRESSES, *(part[0] for part in self._parts)])
        contents = np.concatenate([NO_ADDRESSES, *(part[1] for part in self._parts)])
        self._parts = []
        order = np.argsort(addresses, kind="stable")
        addresses = addresses[order]
        is_kept = self.request.scope.contains(addresses) & (np.diff(addresses, prepend=-1) != 0)
        self.addresses, self.contents = addresses[is_kept], contents[order[is_kept]]

    def get_contents(self, addresses: Int64Array) -> Int64Array:
        """`addresses` must ascend."""
        contents = get_baseline(self.layout, addresses)
        for start, end, content in self._tails:
            first, last = addresses.searchsorted([start, end])
            contents[first:last] = content
        indexes = self.addresses.searchsorted(addresses)
        has_entry = np.append(self.addresses, -1)[indexes] == addresses
        contents[has_entry] = self.contents[indexes[has_entry]]
        return contents

    def count_read_blocks(self, end: int) -> Int64Array:
        """Return how many blocks of the scope below `end` were read, by extent."""
        starts, counts = np.array(sorted(self._read_ranges), np.int64).reshape(-1, 2).T
        scope = self.request.scope.clip(0, end)
        read = Ranges(starts, np.maximum.accumulate(starts + counts)).coalesce()
        return scope.extent_group.count_by_extent(read.intersect(scope.ranges))

    def _keep_bytes(self, addresses: Int64Array, indexes: Int64Array, buffer: ByteArray) -> None:
        size = self.layout.block_size
        with self._lock:
            for index in indexes[: _MAX_KEPT_BYTES // size - len(self.invalid_bytes)].tolist():
                data = buffer[index * size : (index + 1) * size].tobytes()
                self.invalid_bytes[int(addresses[index])] = data


class ScanService:
    """Runs `read_scope` for each request. An exception from it fails that scan only."""

    def __init__(
        self, context: NodeContext, read_scope: Callable[[Scan], Coroutine[Any, Any, None]]
    ) -> None:
        self._layout = context.spec.layout
        self._read_scope = read_scope
        self._scans: SlotTable[tuple[Scan, asyncio.Task[None]]] = SlotTable(self._cancel_scan)
        self._read_bytes = 0
        network = context.network
        self._trees = serve_trees(network)
        network.register(protocol.START_SCAN, lambda request, _: self._start_scan(request))
        network.register(protocol.POLL_SCAN, lambda handle, _: self._poll_scan(handle))
        network.register(protocol.CANCEL_SCAN, lambda handle, _: self._scans.release_handle(handle))
        network.register(protocol.GET_CONTENTS, lambda request, _: self._get_contents(request))
        network.register(protocol.BUILD_TREE, lambda request, _: self._build_tree(request))
        context.metrics.add_counter(
            "audit_read_bytes", "Bytes that finished scans have verified", lambda: self._read_bytes
        )

    def _start_scan(self, request: ScanRequest) -> Coroutine[Any, Any, ScanStatus]:
        scan = Scan(self._layout, request)
        task = asyncio.create_task(self._run_scan(scan))
        task.add_done_callback(lambda done: done.cancelled() or done.exception())
        self._scans.put(request.handle, (scan, task))
        return self._poll_scan(request.handle)

    async def _run_scan(self, scan: Scan) -> None:
        try:
            await self._read_scope(scan)
        finally:
            scan.is_cancelled = True  # stops the other threads after a failure
        scan.finish()
        self._read_bytes += scan.read_bytes

    async def _poll_scan(self, handle: Handle) -> ScanStatus:
        scan, task = self._scans.get(handle)
        await asyncio.wait([task], timeout=protocol.POLL_SECONDS)
        if not task.done():
            return scan.get_status(is_done=False)
        if task.cancelled():
            raise RemoteError("the scan was replaced by a newer one")
        if error := task.exception():
            raise RemoteError(f"the scan failed: {type(error).__name__}: {error}")
        return scan.get_status(is_done=True)

    def _get_contents(self, request: ContentsRequest) -> Contents:
        scan, _ = self._scans.get(request.handle)
        contents = scan.get_contents(request.addresses)
        read_counts = scan.count_read_blocks(request.end)
        self._scans.release(request.handle.slot)
        return Contents(contents, scan.invalid_bytes, read_counts, scan.file_defects)

    def _build_tree(self, request: TreeRequest) -> Int64Array:
        scan, _ = self._scans.get(request.handle)
        is_compared = np.isin(scan.addresses, request.left_out, assume_unique=True, invert=True)
        tree = HashTree(scan.addresses[is_compared], scan.contents[is_compared], request.key)
        self._trees.put(request.handle, tree)
        return tree.get_nodes(request.root)

    def _cancel_scan(self, entry: tuple[Scan, asyncio.Task[None]]) -> None:
        scan, task = entry
        scan.is_cancelled = True
        task.cancel()
        self._trees.release(scan.request.handle.slot)
