"""Answers queries about scripted files through this host's routes to the store."""

import asyncio
import secrets

from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import FileAnswer, FileQuery, QueryKind
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.protocol import LOCATE_FILES, QUERY_FILES, ClientQueries, FileQueryError
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.scripted_files import FileLocation
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.file_protocol import FileSession
from stamphunt.targets.protocol import Target


class FileObserver:
    def __init__(self, context: NodeContext, target: Target) -> None:
        self._layout = context.spec.layout
        self._target = target
        self._sessions: dict[int, FileSession] = {}  # by client index
        self._session_lock = asyncio.Lock()
        context.network.register(QUERY_FILES, lambda request, _: self.answer_queries(request))
        context.network.register(LOCATE_FILES, lambda paths, _: self._locate_files(paths))

    async def get_session(self, client_index: int) -> FileSession:
        async with self._session_lock:
            if client_index not in self._sessions:
                session_id = 1 << 32 | secrets.randbits(62)
                session = await self._target.open_file_session(client_index, session_id)
                self._sessions[client_index] = session
        return self._sessions[client_index]

    async def answer_queries(self, request: ClientQueries) -> list[FileAnswer]:
        try:
            async with asyncio.timeout(request.timeout):
                session = await self.get_session(request.client_index)
                return [
                    await self._answer_query(session, request.script_id, query)
                    for query in request.queries
                ]
        except OSError as error:
            raise FileQueryError(repr(error)) from error

    async def _answer_query(
        self, session: FileSession, script_id: ScriptId, query: FileQuery
    ) -> FileAnswer:
        path = script_id.get_path(self._layout, query.name)
        try:
            if query.kind is QueryKind.STAT:
                return FileAnswer(size=await session.get_size(path))
            if query.kind is QueryKind.LIST:
                names, prefix = await session.list_directory(path), f"{script_id.number}."
                return FileAnswer(names=sorted(name for name in names if name.startswith(prefix)))
            data = await session.read_file(path, query.offset, query.length)
        except FileNotFoundError:
            return FileAnswer(exists=False)
        return ScriptContent(self._layout.run_id, script_id).encode_read(query.offset, data)

    async def _locate_files(self, paths: list[str]) -> list[FileLocation | None]:
        try:
            return [await self._target.locate_file(path) for path in paths]
        except (OSError, MetadataUnavailableError) as error:
            raise FileQueryError(repr(error)) from error
