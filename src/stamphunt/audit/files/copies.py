"""A scanner's side of the audit: reads the copies of scripted files on its servers."""

import asyncio
import contextlib
from functools import cache

from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import FileAnswer, FileQuery, QueryKind
from stamphunt.judge.files.protocol import QUERY_COPIES, CopyQueries, FileQueryError
from stamphunt.model.layout import Layout
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.extents import ExtentReader, ExtentTarget, open_copy
from stamphunt.targets.protocol import (
    PAGE_SIZE,
    ReplicaReader,
    ReplicaUnavailableError,
    Target,
    allocate_buffer,
)


def serve_file_copies(context: NodeContext, target: Target) -> None:
    open_replica = cache(target.open_replica)

    def answer_queries(request: CopyQueries) -> list[FileAnswer]:
        reader = open_replica(request.server_index)
        if request.extent_keys and isinstance(reader, ExtentReader):
            reader.list_extents(list(request.extent_keys.values()))
        return [_read_copy(context.spec.layout, reader, request, item) for item in request.queries]

    async def handle_queries(request: CopyQueries) -> list[FileAnswer]:
        if isinstance(target, ExtentTarget):
            await target.server_registry.load_indexes([request.server_index])
        try:
            return await asyncio.to_thread(answer_queries, request)
        except (OSError, ReplicaUnavailableError) as error:
            raise FileQueryError(repr(error)) from error

    context.network.register(QUERY_COPIES, lambda request, _: handle_queries(request))


def _read_copy(
    layout: Layout, reader: ReplicaReader, request: CopyQueries, query: FileQuery
) -> FileAnswer:
    """Reads start at offset 0. An extent holds zeros where it is absent or short."""
    key, data = request.extent_keys.get(query.name, ""), b""
    path = request.script_id.get_path(layout, query.name)
    try:
        with contextlib.closing(open_copy(reader, path, key)) as file:
            if query.kind is QueryKind.STAT:
                return FileAnswer(size=file.get_size())
            buffer = allocate_buffer(query.length + -query.length % PAGE_SIZE)
            data = buffer[: min(file.read_into(0, buffer), query.length)].tobytes()
    except FileNotFoundError:
        if not key:
            return FileAnswer(exists=False)
    content = ScriptContent(layout.run_id, request.script_id)
    return content.encode_read(0, data.ljust(query.length, b"\0") if key else data)
