"""Answers queries about scripted files through this host's routes to the store."""

import asyncio
import errno
import itertools
import math
import secrets
import time
from collections.abc import Callable
from typing import cast

from msgspec import structs

from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import (
    CallCounts,
    FileAnswer,
    FileQuery,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    TimeSpan,
)
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.log import escape_surrogates
from stamphunt.judge.files.observations import is_suspect, select_own_names
from stamphunt.judge.files.protocol import (
    APPEND_AS_PEER,
    LOCATE_FILES,
    OBSERVE_FILE,
    QUERY_FILES,
    ClientAnswers,
    ClientQueries,
    FileQueryError,
    NamedLocations,
    ObservationRequest,
    PeerAppend,
)
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.accounting import UncheckedReason
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.file_protocol import FileSession, UncachedFileSession
from stamphunt.targets.protocol import Target
from stamphunt.transport.task_set import TaskSet
from stamphunt.workload.files.control import ScriptControlLink
from stamphunt.workload.files.locations import locate_script
from stamphunt.workload.files.open_calls import OpenCalls
from stamphunt.workload.files.recorder import EntryRecorder
from stamphunt.workload.files.steps import issue_peer_append

_MAX_OPEN_OBSERVATIONS = 1024
_TIMER_MARGIN_SECONDS = 1.0  # a reply this close to its timeout is recorded on both sides

# The last argument is the duration of the call, in seconds. The result says whether the answer is
# illegal unless a fault explains it.
_ReadBackCallback = Callable[[ClientQueries, FileQuery, FileAnswer, float], bool]


class FileObserver:
    def __init__(self, context: NodeContext, target: Target) -> None:
        self._context = context
        self._layout = context.spec.layout
        self._target = target
        # Then a location says nothing about the moment before.
        self.moves_extents = isinstance(target, ExtentTarget)
        self._sessions: dict[int, FileSession] = {}  # by client index
        self._session_lock = asyncio.Lock()
        self.store_calls = TaskSet()  # that may outlast their timeout
        self.open_calls = OpenCalls()
        self.on_read_back: _ReadBackCallback = lambda *_: False
        context.network.register(QUERY_FILES, lambda request, _: self.answer_queries(request))
        context.network.register(LOCATE_FILES, lambda script_id, _: self.locate_files(script_id))
        context.network.register(APPEND_AS_PEER, lambda request, _: self._append_as_peer(request))

    async def get_session(self, client_index: int) -> FileSession:
        async with self._session_lock:
            if client_index not in self._sessions:
                session_id = 1 << 32 | secrets.randbits(62)
                session = await self._target.open_file_session(client_index, session_id)
                self._sessions[client_index] = session
        return self._sessions[client_index]

    async def answer_queries(self, request: ClientQueries) -> ClientAnswers:
        """The call that times out goes on, and its reply goes to `on_read_back`."""
        result, entry = ClientAnswers([]), request.entry

        async def call_store() -> None:
            for query in itertools.takewhile(lambda _: not result.error, request.queries):
                start_time = time.monotonic()
                try:
                    answer = await self.answer_query(
                        request.client_index, entry.script_id, query, request.timeout
                    )
                    self._count_foreign_names(request.listed_entries or [entry], query, answer)
                    seconds = time.monotonic() - start_time
                    is_suspect_answer = self.on_read_back(request, query, answer, seconds)
                    uncached = await self._repeat_uncached(request, query, answer)
                except OSError as error:
                    result.error = errno.errorcode.get(error.errno or 0, repr(error))
                else:
                    result.answers.append(answer if is_suspect_answer else uncached)

        call = self.store_calls.start_task(call_store())
        await asyncio.wait([call], timeout=request.timeout)
        if call.done():
            call.result()
        else:
            result.error = "ETIMEDOUT"
        return ClientAnswers(list(result.answers), result.error)

    async def _repeat_uncached(
        self, request: ClientQueries, query: FileQuery, cached: FileAnswer
    ) -> FileAnswer:
        """Read the same bytes from the servers. A different answer goes to `on_read_back` too."""
        index = request.client_index
        session_type = type(self._sessions[index])  # a proxy object may claim any method
        if not cached.byte_count or not issubclass(session_type, UncachedFileSession):
            return cached
        start_time, part = time.monotonic(), structs.replace(query, length=cached.byte_count)
        answer = await self.answer_query(
            index, request.entry.script_id, part, request.timeout, is_uncached=True
        )
        if answer != cached:
            self.on_read_back(request, query, answer, time.monotonic() - start_time)
        return answer

    async def answer_query(
        self,
        client_index: int,
        script_id: ScriptId,
        query: FileQuery,
        timeout: float,
        is_uncached: bool = False,
    ) -> FileAnswer:
        """After `timeout` seconds the call is overdue, and goes on. Raises OSError."""
        with self.open_calls.track_call(timeout):
            return await self._issue_query(client_index, script_id, query, is_uncached)

    async def _issue_query(
        self, client_index: int, script_id: ScriptId, query: FileQuery, is_uncached: bool
    ) -> FileAnswer:
        session = self._sessions.get(client_index) or await self.get_session(client_index)
        path = script_id.get_path(self._layout, query.name)
        try:
            if query.kind is QueryKind.STAT:
                return FileAnswer(size=await session.get_size(path))
            if query.kind is QueryKind.LIST:
                # The store's own names, such as those of unlinked open files, start with a dot.
                names = await session.list_directory(path)
                numbered = sorted(escape_surrogates(name) for name in names if name[:1].isdigit())
                count_exemption(
                    self._context, UncheckedReason.FOREIGN_NAME, len(names) - len(numbered)
                )
                return FileAnswer(names=numbered)
            read = session.read_file
            if is_uncached:
                read = cast(UncachedFileSession, session).read_uncached
            data = await read(path, query.offset, query.length)
        except FileNotFoundError:
            return FileAnswer(exists=False)
        except (IsADirectoryError, NotADirectoryError) as error:
            return FileAnswer(error="EISDIR" if isinstance(error, IsADirectoryError) else "ENOTDIR")
        return ScriptContent(self._layout.run_id, script_id).encode_read(query.offset, data)

    def _count_foreign_names(
        self, entries: list[ScriptEntry], query: FileQuery, answer: FileAnswer
    ) -> None:
        judged = (select_own_names(entry, query, answer).names for entry in entries)
        count = len(set(answer.names).difference(*judged))
        count_exemption(self._context, UncheckedReason.FOREIGN_NAME, count)

    async def _append_as_peer(self, request: PeerAppend) -> int:
        content = ScriptContent(self._layout.run_id, request.script_id)
        timeout = self._context.spec.scenario.workload.operation_timeout

        async def call_store() -> int:
            try:
                with self.open_calls.track_call(timeout):
                    session = await self.get_session(request.client_index)
                    await issue_peer_append(self._layout, session, content, request.step_number)
            except OSError as error:
                return error.errno or errno.EIO
            return 0

        return await asyncio.shield(self.store_calls.start_task(call_store()))

    async def locate_files(self, script_id: ScriptId) -> NamedLocations:
        try:
            return await locate_script(self._target, script_id)
        except (OSError, MetadataUnavailableError) as error:
            raise FileQueryError(repr(error)) from error


class LoadObserver:
    """Answers the scripts' writers. A call is never cancelled, so a late reply is judged too."""

    def __init__(
        self,
        context: NodeContext,
        observer: FileObserver,
        link: ScriptControlLink,
        recorder: EntryRecorder,
    ) -> None:
        self._spec = context.spec
        self._observer = observer
        self._link = link
        self._recorder = recorder
        self.calls = TaskSet()
        observer.on_read_back = self._spool_read_back
        context.network.register(OBSERVE_FILE, lambda request, _: self.observe_file(request, True))

    async def observe_file(self, request: ObservationRequest, is_remote: bool) -> FileAnswer:
        if len(self.calls) >= _MAX_OPEN_OBSERVATIONS:
            raise FileQueryError(f"{len(self.calls)} calls to the store have not returned")
        call = self.calls.start_task(self._call_store(request, is_remote))
        await asyncio.wait([call], timeout=request.timeout)
        if not call.done() or (answer := call.result()) is None:
            raise FileQueryError("the store returned an error, or no reply in time")
        return answer

    async def _call_store(self, request: ObservationRequest, is_remote: bool) -> FileAnswer | None:
        """Record a reply that may not reach the writer, with bounds that hold whatever it did."""
        entry, item = request.entry, request.observation
        deadline = time.monotonic() + request.timeout
        try:
            answer = await self._observer.answer_query(
                item.client_index, entry.script_id, item.query, request.timeout
            )
        except OSError:
            return None
        if (is_late := time.monotonic() >= deadline - _TIMER_MARGIN_SECONDS) or is_remote:
            self._spool_answer(entry, item, answer, is_late)
        return answer

    def _spool_read_back(
        self, request: ClientQueries, query: FileQuery, answer: FileAnswer, call_seconds: float
    ) -> bool:
        is_spooled = False
        for entry in (request.listed_entries or [request.entry]) if request.is_read_back else ():
            count, span = entry.completed_count, TimeSpan(entry.begin_seconds, math.inf)
            if query.kind is QueryKind.LIST:  # only an outage during the call excuses it
                begin_seconds = self._link.get_earliest_seconds() - call_seconds
                span = TimeSpan(begin_seconds, self._link.get_latest_seconds())
            item = ScriptObservation(
                query,
                answer,
                request.client_index,
                count,
                count,
                count,
                True,
                span,
                is_read_back=True,
                is_duplicate=is_spooled,
            )
            is_spooled |= self._spool_answer(entry, item, answer, is_late=False)
        return is_spooled

    def _spool_answer(
        self, entry: ScriptEntry, item: ScriptObservation, answer: FileAnswer, is_late: bool
    ) -> bool:
        item = structs.replace(
            item,
            answer=select_own_names(entry, item.query, answer),
            issued_count=len(generate_script(self._spec.layout.run_id, entry.script_id).steps),
            has_failed_step=True,
            span=TimeSpan(item.span.begin, max(item.span.end, self._link.get_latest_seconds())),
        )
        entry = structs.replace(entry, observations=[item], failed_observation_count=0)
        if is_spooled := is_late or is_suspect(self._spec, entry):
            calls = CallCounts(read_count=1, fault_read_count=int(item.is_during_fault))
            self._recorder.add_detached_entry(entry, calls)
        return is_spooled
