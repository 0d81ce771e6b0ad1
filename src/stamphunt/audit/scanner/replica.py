"""The scanner of one server: reads its replicas past the page cache and verifies every byte.

It trusts one statement of the file system: where the holes are, outside the prefilled ranges.
"""

import asyncio
import contextlib
import mmap
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import cache, partial
from typing import NamedTuple, TypeVar, cast

import numpy as np

from stamphunt.audit.protocol import (
    INSPECT_FILES,
    READ_CACHED,
    CachedContents,
    CachedReadRequest,
    FilesRequest,
)
from stamphunt.audit.scanner.cached import read_cached_blocks
from stamphunt.audit.scanner.files import inspect_files
from stamphunt.audit.scanner.scan import Scan, ScanService
from stamphunt.audit.scanner.spans import ScopeSpans, Span, pack_chunks
from stamphunt.audit.scope import Chunk
from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.model.content import MISSING, UNREADABLE
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, Layout
from stamphunt.runtime.call_pool import CallPool
from stamphunt.runtime.context import NodeContext
from stamphunt.stamp.kernels import identify_range
from stamphunt.targets.extents import ExtentReader, ExtentTarget, open_copy
from stamphunt.targets.protocol import (
    MEDIA_ERRORS,
    PAGE_SIZE,
    ReplicaFile,
    ReplicaReader,
    Target,
    allocate_buffer,
)
from stamphunt.transport.method import RemoteError, Response

_HUGE_PAGE_SIZE = 2 << 20  # direct I/O pins one much faster than 512 small pages
_BUFFER_SIZE = 4 * _HUGE_PAGE_SIZE  # see journal/scanner.md
_SMALL_BUFFER_SIZE = 256 << 10  # a thread that reads no more at once needs no huge page
_READS_PER_CHUNK = 64
_MAX_HOLE_READ_SIZE = 64 << 10  # a hole up to this size costs less to read than another request
_MAX_THREADS = 64
_MAX_CACHED_READS = _MAX_THREADS // 2

_Request = TypeVar("_Request", FilesRequest, CachedReadRequest)

# The kernel clears each new huge page, which costs more than the reads of a small round.
_spare_buffers: deque[ByteArray] = deque(maxlen=1)


def serve_scanner(context: NodeContext, target: Target) -> None:
    """Serve this node's server, and the servers that join on its machine."""
    executor = ThreadPoolExecutor(_MAX_THREADS, "scanner")
    pool = CallPool(_MAX_THREADS)
    weakref.finalize(context, pool.close)
    cached_read_slots = asyncio.Semaphore(_MAX_CACHED_READS)
    open_replica = cache(target.open_replica)

    async def get_reader(server_index: int) -> ReplicaReader:
        if isinstance(target, ExtentTarget):
            await target.server_registry.load_indexes([server_index])
        return open_replica(server_index)

    async def read_scope(scan: Scan) -> None:
        await scan_replica(scan, await get_reader(scan.request.source_index), executor)

    async def handle_request(
        function: Callable[[Layout, ReplicaReader, _Request], Response], request: _Request
    ) -> Response:
        try:
            reader = await get_reader(request.server_index)
            return await pool.run_call(partial(function, context.spec.layout, reader, request))
        except Exception as error:
            raise RemoteError(f"the scan failed: {type(error).__name__}: {error}") from error

    async def handle_cached_read(request: CachedReadRequest) -> CachedContents:
        """Reads that hang must not take all threads of `pool`."""
        if cached_read_slots.locked():
            raise RemoteError(f"{_MAX_CACHED_READS} cached reads are still running")
        async with cached_read_slots:
            return await handle_request(read_cached_blocks, request)

    ScanService(context, read_scope)
    context.network.register(
        INSPECT_FILES, lambda request, _: handle_request(inspect_files, request)
    )
    context.network.register(READ_CACHED, lambda request, _: handle_cached_read(request))


async def scan_replica(scan: Scan, reader: ReplicaReader, executor: Executor) -> None:
    """Each thread reads and verifies whole chunks, so that reads overlap with verification."""
    loop = asyncio.get_running_loop()
    worker = _ReplicaScan(scan, reader)
    depth = scan.request.options.queue_depth
    await asyncio.gather(*(loop.run_in_executor(executor, worker.run) for _ in range(depth)))


@contextlib.contextmanager
def _borrow_buffer() -> Iterator[ByteArray]:
    try:
        buffer = _spare_buffers.pop()
    except IndexError:
        buffer = _allocate_huge_pages()
    yield buffer
    _spare_buffers.append(buffer)


def _allocate_huge_pages() -> ByteArray:
    memory = mmap.mmap(-1, _BUFFER_SIZE + _HUGE_PAGE_SIZE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with contextlib.suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    array = np.frombuffer(memory, np.uint8)
    return array[-array.ctypes.data % _HUGE_PAGE_SIZE :][:_BUFFER_SIZE]


class _Copy(NamedTuple):
    """A stored file that holds the addresses [start, end): a whole file, or one extent."""

    start: int
    end: int
    key: str  # empty for a whole file


class _ReplicaScan:
    def __init__(self, scan: Scan, reader: ReplicaReader) -> None:
        self._scan = scan
        self._layout = scan.layout
        self._reader = reader
        self._page_blocks = max(1, PAGE_SIZE // scan.layout.block_size)
        self._spans = ScopeSpans(scan.request.scope)
        self._planned_copy = _Copy(0, 0, "")  # of the chunk that `_chunks` yielded last
        self._chunks = scan.limit_chunks(self._plan_chunks())
        self._lock = threading.Lock()

    def run(self) -> None:
        """Process chunks until none is left."""
        buffer = opened_copy = file = None
        with contextlib.ExitStack() as buffer_stack, contextlib.ExitStack() as stack:
            while not self._scan.is_cancelled:
                with self._lock:
                    chunk = next(self._chunks, None)
                    copy = self._planned_copy
                if chunk is None:
                    return
                if copy != opened_copy:
                    stack.close()
                    opened_copy, file = copy, self._open_copy(copy, stack)
                byte_count = sum(count for _, count in chunk) * self._layout.block_size
                if buffer is None or len(buffer) < byte_count:
                    buffer = (
                        allocate_buffer(_SMALL_BUFFER_SIZE)
                        if byte_count <= _SMALL_BUFFER_SIZE
                        else buffer_stack.enter_context(_borrow_buffer())
                    )
                if delay := self._scan.reserve_read_time(chunk):
                    time.sleep(delay)
                self._read_chunk(copy, file, chunk, buffer)

    def _open_copy(self, copy: _Copy, stack: contextlib.ExitStack) -> ReplicaFile | None:
        """Return None if the server does not have it. A store may move it away at any time."""
        try:
            file = open_copy(
                self._reader, self._layout.get_path(copy.start >> FILE_SHIFT), copy.key
            )
        except (FileNotFoundError, NotADirectoryError):
            return None
        stack.callback(file.close)
        return file

    def _iterate_copies(self) -> Iterator[tuple[_Copy, list[Span]]]:
        """Yield the copies that the scan may need, each with its part of the scope's ranges."""
        scope, keys = self._scan.request.scope, self._scan.request.keys
        file_blocks, extent_group = self._layout.file_blocks, scope.extent_group
        clip_ranges = self._spans.clip_ranges
        if not keys:
            for start in np.unique(scope.ranges.starts & ~BLOCK_MASK).tolist():
                yield _Copy(start, start + file_blocks, ""), clip_ranges(start, start + file_blocks)
            return
        for extent, key in zip(extent_group.numbers.tolist(), keys, strict=True):
            file_index, extent_index = divmod(extent, extent_group.extents_per_file)
            file = _Copy(file_index << FILE_SHIFT, (file_index << FILE_SHIFT) + file_blocks, "")
            start = file.start + extent_index * extent_group.extent_blocks
            end = min(start + extent_group.extent_blocks, file.end)
            yield _Copy(start, end, key) if key else file, clip_ranges(start, end)

    def _plan_chunks(self) -> Iterator[Chunk]:
        listed_keys = {""}
        if keys := [key for key in self._scan.request.keys if key]:
            listed_keys.update(cast(ExtentReader, self._reader).list_extents(keys))
        for copy, spans in self._iterate_copies():
            if not spans:
                continue
            if self._scan.is_cancelled or self._scan.try_to_end(spans[0][0]):
                return
            if copy.key not in listed_keys:
                self._scan.add_tail(copy.start, copy.end, MISSING, may_be_hole=True)
            elif any(self._spans.select_extents(spans)):
                self._planned_copy = copy
                yield from self._plan_copy(copy, spans)

    def _plan_copy(self, copy: _Copy, spans: list[Span]) -> Iterator[Chunk]:
        layout, size = self._layout, self._layout.block_size
        with contextlib.ExitStack() as stack:
            try:
                file = self._open_copy(copy, stack)
                byte_count = file.get_size() if file else 0
            except FileNotFoundError:  # an adapter may open a copy only at its first use
                file, byte_count = None, 0
            except OSError as error:
                if error.errno not in MEDIA_ERRORS:
                    raise
                self._scan.add_tail(copy.start, copy.end, UNREADABLE, may_be_hole=False)
                return
            end = min(copy.start + _count_stored_blocks(copy, byte_count, size), copy.end)
            # A hole in a prefilled range is lost data, and is read like any other block.
            prefill_end = (copy.start & ~BLOCK_MASK) + layout.prefill_blocks
            sparse_start = prefill_end if self._scan.request.options.skip_holes else end
            first, last = spans[0][0], min(spans[-1][1], end)
            if dense := self._spans.clip_ranges(first, min(sparse_start, last)):
                yield from self._pack_chunks(copy, dense, max_gap=0)
            if file and (sparse := self._spans.clip_ranges(max(sparse_start, first), last)):
                data = self._find_data(copy, file, sparse)
                yield from self._pack_chunks(copy, data, _MAX_HOLE_READ_SIZE // size)
            if end < copy.end:
                self._scan.add_tail(end, copy.end, MISSING, may_be_hole=bool(copy.key))

    def _pack_chunks(self, copy: _Copy, spans: Iterable[Span], max_gap: int) -> Iterator[Chunk]:
        page, buffer_blocks = (
            self._page_blocks,
            self._scan.limit_chunk_size(_BUFFER_SIZE) // self._layout.block_size,
        )
        aligned = (
            (start - (start - copy.start) % page, end + (copy.start - end) % page)
            for start, end in self._spans.select_extents(spans)
        )
        return pack_chunks(aligned, max_gap, buffer_blocks, _READS_PER_CHUNK)

    def _find_data(self, copy: _Copy, file: ReplicaFile, spans: list[Span]) -> Iterator[Span]:
        size = self._layout.block_size
        for cursor, end in spans:
            while cursor < end and (data := file.find_data((cursor - copy.start) * size)):
                start = max(cursor, copy.start + data[0] // size)
                self._scan.has_found_hole |= start > cursor
                cursor = max(start + 1, copy.start - (-data[1] // size))
                if start < end:
                    yield start, min(cursor, end)

    def _read_chunk(
        self, copy: _Copy, file: ReplicaFile | None, chunk: Chunk, buffer: ByteArray
    ) -> None:
        size = self._layout.block_size
        contents = np.full(sum(count for _, count in chunk), MISSING)
        index = 0
        if file:
            for address, count in chunk:
                data = buffer[index * size : (index + count) * size]
                self._read_range(copy, file, address, data, contents[index : index + count])
                index += count
        if copy.key and (excess_count := sum(chunk[-1]) - copy.end) > 0:  # of the next extent
            chunk = [*chunk[:-1], (chunk[-1][0], chunk[-1][1] - excess_count)]
            contents = contents[:-excess_count]
        self._scan.add_chunk(chunk, contents, buffer)

    def _read_range(
        self, copy: _Copy, file: ReplicaFile, address: int, buffer: ByteArray, contents: Int64Array
    ) -> None:
        """Set `contents` of the blocks before the end of the copy.

        After a media error, bisect the range, so that only the failing blocks are unreadable.
        """
        size = self._layout.block_size
        try:
            byte_count = file.read_into((address - copy.start) * size, buffer)
        except FileNotFoundError:
            return
        except OSError as error:
            if error.errno not in MEDIA_ERRORS:
                raise
        else:
            buffer = buffer[: _count_stored_blocks(copy, byte_count, size) * size]
            buffer[byte_count:] = 0
            identify_range(buffer, size, self._layout.run_id, address, contents)
            return
        half = len(contents) // self._page_blocks // 2 * self._page_blocks
        if half:
            self._read_range(copy, file, address, buffer[: half * size], contents[:half])
            self._read_range(copy, file, address + half, buffer[half * size :], contents[half:])
        else:
            contents[:] = UNREADABLE


def _count_stored_blocks(copy: _Copy, byte_count: int, block_size: int) -> int:
    """The copy of an extent may omit trailing zeros, so its partial last block counts."""
    return -(-byte_count // block_size) if copy.key else byte_count // block_size
