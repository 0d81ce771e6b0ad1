"""A scanner's side of the audit: reads the copies of scripted files on its servers."""

import asyncio
import contextlib
import errno
from functools import cache

from msgspec import structs

from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import FileAnswer, QueryKind
from stamphunt.judge.files.final_state import NO_STORED_SIZE
from stamphunt.judge.files.protocol import QUERY_COPIES, CopyQueries, CopyQuery, FileQueryError
from stamphunt.model.layout import Layout
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.extents import (
    ExtentReader,
    ExtentTarget,
    has_cached_reads,
    open_copy,
    read_cached_copy,
    read_stored_attributes,
)
from stamphunt.targets.protocol import (
    MEDIA_ERRORS,
    PAGE_SIZE,
    IdentifiedReplicaFile,
    ReplicaFile,
    ReplicaReader,
    ReplicaUnavailableError,
    Target,
    allocate_buffer,
)

_MAX_SEARCHED_BYTES = 1 << 20  # per hole, because some file systems report holes as data


def serve_file_copies(context: NodeContext, target: Target) -> None:
    open_replica = cache(target.open_replica)

    may_lose_power = "power_loss" in context.spec.scenario.get_fault_actions("server")

    def answer_queries(request: CopyQueries) -> list[FileAnswer]:
        reader = open_replica(request.server_index)
        keys = sorted({item.key for item in request.queries if item.key})
        # A direct read makes a copy durable, which only a power loss could reveal.
        if not may_lose_power and not has_cached_reads(reader, max(keys, default="")):
            request = structs.replace(request, is_cached=False)
        if keys and isinstance(reader, ExtentReader) and not request.is_cached:
            reader.list_extents(keys)
        answers, absent_names = [], set[str]()
        for item in request.queries:
            if item.query.name in absent_names:
                answers.append(FileAnswer(exists=False))
                continue
            answers.append(_read_copy(context.spec.layout, reader, request, item))
            if not (answers[-1].exists or item.key):
                absent_names.add(item.query.name)
        return answers

    async def handle_queries(request: CopyQueries) -> list[FileAnswer]:
        if isinstance(target, ExtentTarget):
            await target.server_registry.load_indexes([request.server_index])
        try:
            return await asyncio.to_thread(answer_queries, request)
        except (OSError, ReplicaUnavailableError) as error:
            raise FileQueryError(repr(error)) from error

    context.network.register(QUERY_COPIES, lambda request, _: handle_queries(request))


def _read_copy(
    layout: Layout, reader: ReplicaReader, request: CopyQueries, item: CopyQuery
) -> FileAnswer:
    """Reads start at a page boundary. An extent holds zeros where it is absent or short.

    The `stat` of an extent gives the file size that is stored with it, or else NO_STORED_SIZE.
    A server that stores sizes must have the first extent of each of its files.
    """
    query, key, data = item.query, item.key, b""
    path, offset = request.script_id.get_path(layout, query.name), query.offset - item.extent_offset

    def is_corrupt(position: int, data: bytes) -> bool:
        answer = _encode_read(layout, request, item.extent_offset + position, data)
        return any(isinstance(piece, bytes) for piece in answer.pieces)

    try:
        if key and query.kind is QueryKind.STAT:
            is_first = not item.extent_offset
            stored = read_stored_attributes(reader, key, is_first, is_corrupt, request.is_cached)
            size = NO_STORED_SIZE if stored.size is None else stored.size
            return FileAnswer(
                size=size,
                identity=_read_extent_identity(reader, path, key),
                attributes=stored.description,
                rejection=stored.rejection,
            )
        if request.is_cached and query.kind is QueryKind.READ:
            data = read_cached_copy(reader, path, key, offset, query.length)
        else:
            with contextlib.closing(open_copy(reader, path, key)) as file:
                if query.kind is QueryKind.STAT:
                    return FileAnswer(size=file.get_size(), identity=_get_identity(file))
                if query.kind is QueryKind.SEARCH:
                    found = _find_nonzero_page(file, offset, offset + query.length)
                    return FileAnswer(size=0 if found is None else item.extent_offset + found)
                buffer = allocate_buffer(query.length + -query.length % PAGE_SIZE)
                data = buffer[: min(file.read_into(offset, buffer), query.length)].tobytes()
    except (FileNotFoundError, NotADirectoryError):
        if not key or query.kind is not QueryKind.READ:
            return FileAnswer(exists=query.kind is QueryKind.SEARCH and bool(key))
    except OSError as error:
        if error.errno is None or error.errno not in MEDIA_ERRORS:
            raise
        return FileAnswer(error=errno.errorcode[error.errno])
    data = data.ljust(query.length, b"\0") if key else data
    return _encode_read(layout, request, query.offset, data)


def _encode_read(layout: Layout, request: CopyQueries, offset: int, data: bytes) -> FileAnswer:
    return ScriptContent(layout.run_id, request.script_id).encode_read(offset, data)


def _get_identity(file: ReplicaFile) -> tuple[int, int] | None:
    return file.get_identity() if isinstance(file, IdentifiedReplicaFile) else None


def _read_extent_identity(reader: ReplicaReader, path: str, key: str) -> tuple[int, int] | None:
    """Return None for a copy that is absent or unreadable. The reads of the extent judge that."""
    try:
        with contextlib.closing(open_copy(reader, path, key)) as file:
            return _get_identity(file)
    except OSError as error:
        if isinstance(error, FileNotFoundError | NotADirectoryError) or error.errno in MEDIA_ERRORS:
            return None
        raise


def _find_nonzero_page(file: ReplicaFile, offset: int, end: int) -> int | None:
    """Read what the copy stores from `offset` to `end`, up to _MAX_SEARCHED_BYTES."""
    remaining_count = _MAX_SEARCHED_BYTES
    while remaining_count > 0 and (span := file.find_data(offset)):
        start = max(offset, span[0] - span[0] % PAGE_SIZE)
        if (length := min(min(span[1], end) - start, remaining_count)) <= 0:
            break
        buffer = allocate_buffer(length + -length % PAGE_SIZE)
        try:
            data = buffer[: file.read_into(start, buffer)]
        except OSError as error:
            if error.errno not in MEDIA_ERRORS or len(buffer) > PAGE_SIZE:
                raise
            return start
        if data.any():
            return start + int((data != 0).argmax()) // PAGE_SIZE * PAGE_SIZE
        offset, remaining_count = start + len(buffer), remaining_count - len(buffer)
    return None
