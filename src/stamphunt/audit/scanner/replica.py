"""The scanner of one server: reads its replicas past the page cache and verifies every byte.

It trusts one statement of the file system: where the holes are, outside the prefilled ranges.
"""

import asyncio
import contextlib
import errno
import mmap
import threading
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import cache

import numpy as np

from stamphunt.audit.protocol import INSPECT_FILES, Excess, FilesRequest, FileStatus
from stamphunt.audit.scanner.scan import Scan, ScanService
from stamphunt.audit.scope import Chunk, Ranges, Scope
from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.model.content import MISSING, UNREADABLE
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, Layout
from stamphunt.runtime.context import NodeContext
from stamphunt.stamp.kernels import identify_range
from stamphunt.targets.protocol import (
    PAGE_SIZE,
    IdentifiedReplicaFile,
    ReplicaFile,
    ReplicaReader,
    Target,
    allocate_buffer,
)
from stamphunt.transport.method import RemoteError

_HUGE_PAGE_SIZE = 2 << 20  # direct I/O pins one much faster than 512 small pages
_BUFFER_SIZE = 4 * _HUGE_PAGE_SIZE  # see journal/scanner.md
_READS_PER_CHUNK = 64
_MAX_HOLE_READ_SIZE = 64 << 10  # a hole up to this size costs less to read than another request
_DATA_RANGES_PER_STEP = 256
_MAX_THREADS = 64
# What file systems return for bad media and failed checksums. Other errors fail the scan.
_MEDIA_ERRORS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.ENODATA, errno.EILSEQ)


def serve_scanner(context: NodeContext, target: Target) -> None:
    executor = ThreadPoolExecutor(_MAX_THREADS, "scanner")
    get_reader = cache(lambda: target.open_replica(context.index))
    ScanService(context, lambda scan: scan_replica(scan, get_reader(), executor))

    async def inspect_files(request: FilesRequest) -> list[FileStatus]:
        try:
            return await asyncio.get_running_loop().run_in_executor(
                executor, _inspect_files, context.spec.layout, get_reader(), request
            )
        except Exception as error:
            raise RemoteError(f"the scan failed: {type(error).__name__}: {error}") from error

    context.network.register(INSPECT_FILES, lambda request, _: inspect_files(request))


async def scan_replica(scan: Scan, reader: ReplicaReader, executor: Executor) -> None:
    """Each thread reads and verifies whole chunks, so that reads overlap with verification."""
    loop = asyncio.get_running_loop()
    worker = _ReplicaScan(scan, reader)
    depth = scan.request.queue_depth
    await asyncio.gather(*(loop.run_in_executor(executor, worker.run) for _ in range(depth)))


def _inspect_files(
    layout: Layout, reader: ReplicaReader, request: FilesRequest
) -> list[FileStatus]:
    """Skip the files that are missing or unreadable, which the scan of their blocks reports."""
    statuses = []
    for file_index in request.file_indexes:
        try:
            with contextlib.closing(reader.open_file(layout.get_path(file_index))) as file:
                status = FileStatus(file_index, None, _read_excess(layout, file))
                if request.include_identities and isinstance(file, IdentifiedReplicaFile):
                    status.identity = file.get_identity()
        except (FileNotFoundError, NotADirectoryError):
            continue
        except OSError as error:
            if error.errno not in _MEDIA_ERRORS:
                raise
            continue
        if status.identity or status.excess:
            statuses.append(status)
    return statuses


def _read_excess(layout: Layout, file: ReplicaFile) -> Excess | None:
    if (file_size := file.get_size()) <= layout.file_size:
        return None
    excess = Excess(file_size, layout.file_blocks, b"")
    with contextlib.suppress(OSError):  # the size alone proves the finding
        if data := file.find_data(layout.file_size):
            excess.block = min(data[0] // layout.block_size, BLOCK_MASK)
        offset = excess.block * layout.block_size
        start = offset % PAGE_SIZE
        buffer = allocate_buffer(max(layout.block_size, PAGE_SIZE))
        buffer[file.read_into(offset - start, buffer) :] = 0
        excess.data = buffer[start : start + layout.block_size].tobytes()
    return excess


def _allocate_huge_pages() -> ByteArray:
    memory = mmap.mmap(-1, _BUFFER_SIZE + _HUGE_PAGE_SIZE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with contextlib.suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    array = np.frombuffer(memory, np.uint8)
    return array[-array.ctypes.data % _HUGE_PAGE_SIZE :][:_BUFFER_SIZE]


class _ReplicaScan:
    def __init__(self, scan: Scan, reader: ReplicaReader) -> None:
        self._scan = scan
        self._layout = scan.layout
        self._reader = reader
        self._page_blocks = max(1, PAGE_SIZE // scan.layout.block_size)
        self._chunks = scan.limit_chunks(self._plan_chunks())
        self._lock = threading.Lock()

    def run(self) -> None:
        """Process chunks until none is left."""
        buffer = None
        file_index = -1
        with contextlib.ExitStack() as stack:
            while not self._scan.is_cancelled:
                with self._lock:
                    chunk = next(self._chunks, None)
                if chunk is None:
                    return
                if chunk[0][0] >> FILE_SHIFT != file_index:
                    file_index = chunk[0][0] >> FILE_SHIFT
                    stack.close()
                    file = self._reader.open_file(self._layout.get_path(file_index))
                    stack.callback(file.close)
                if buffer is None:
                    buffer = _allocate_huge_pages()
                self._read_chunk(file, chunk, buffer)

    def _plan_chunks(self) -> Iterator[Chunk]:
        scope = self._scan.request.scope
        buffer_blocks = _BUFFER_SIZE // self._layout.block_size
        for file_index in np.unique(scope.ranges.starts >> FILE_SHIFT).tolist():
            start = file_index << FILE_SHIFT
            for ranges in self._plan_file(scope.clip(start, start + BLOCK_MASK + 1), start):
                page = self._page_blocks
                aligned = Ranges(ranges.starts // page * page, -(-ranges.ends // page) * page)
                yield from aligned.coalesce().split(buffer_blocks, buffer_blocks, _READS_PER_CHUNK)

    def _plan_file(self, scope: Scope, start: int) -> Iterator[Ranges]:
        """Yield the ranges to read of the file at address `start`."""
        layout = self._layout
        with contextlib.ExitStack() as stack:
            try:
                file = self._reader.open_file(layout.get_path(start >> FILE_SHIFT))
                stack.callback(file.close)
                end = start + min(file.get_size() // layout.block_size, layout.file_blocks)
            except (FileNotFoundError, NotADirectoryError):
                self._scan.add_tail(scope, start, MISSING)
                return
            except OSError as error:
                if error.errno not in _MEDIA_ERRORS:
                    raise
                self._scan.add_tail(scope, start, UNREADABLE)
                return
            # A hole in a prefilled range is lost data, and is read like any other block.
            sparse_start = start + layout.prefill_blocks if self._scan.request.skip_holes else end
            yield from scope.clip(start, min(sparse_start, end)).iterate_ranges()
            for data in self._find_data(file, scope.ranges.clip(sparse_start, end)):
                for ranges in Scope(data, scope.units).iterate_ranges():
                    yield ranges.coalesce(_MAX_HOLE_READ_SIZE // layout.block_size)
            if end < start + layout.file_blocks:
                self._scan.add_tail(scope, end, MISSING)

    def _find_data(self, file: ReplicaFile, ranges: Ranges) -> Iterator[Ranges]:
        size = self._layout.block_size
        found: list[tuple[int, int]] = []
        for cursor, end in zip(ranges.starts.tolist(), ranges.ends.tolist(), strict=True):
            file_start = cursor & ~BLOCK_MASK
            while cursor < end and (data := file.find_data((cursor - file_start) * size)):
                start = max(cursor, file_start + data[0] // size)
                cursor = max(start + 1, file_start - (-data[1] // size))
                if start < end:
                    found.append((start, min(cursor, end)))
                if len(found) == _DATA_RANGES_PER_STEP:
                    yield Ranges(*np.array(found, np.int64).T)
                    found = []
        if found:
            yield Ranges(*np.array(found, np.int64).T)

    def _read_chunk(self, file: ReplicaFile, chunk: Chunk, buffer: ByteArray) -> None:
        size = self._layout.block_size
        contents = np.empty(sum(count for _, count in chunk), np.int64)
        index = 0
        for address, count in chunk:
            end = index + count
            self._read_range(file, address, buffer[index * size : end * size], contents[index:end])
            index = end
        self._scan.add_chunk(chunk, contents, buffer)

    def _read_range(
        self, file: ReplicaFile, address: int, buffer: ByteArray, contents: Int64Array
    ) -> None:
        """After a media error, bisect the range, so that only the failing blocks are unreadable."""
        size = self._layout.block_size
        try:
            byte_count = file.read_into((address & BLOCK_MASK) * size, buffer)
        except OSError as error:
            if error.errno not in _MEDIA_ERRORS:
                raise
        else:
            if byte_count < len(buffer):
                contents[byte_count // size :] = MISSING
                buffer = buffer[:byte_count]
            identify_range(buffer, size, self._layout.run_id, address, contents)
            return
        half = len(contents) // self._page_blocks // 2 * self._page_blocks
        if half:
            self._read_range(file, address, buffer[: half * size], contents[:half])
            self._read_range(file, address + half, buffer[half * size :], contents[half:])
        else:
            contents[:] = UNREADABLE
