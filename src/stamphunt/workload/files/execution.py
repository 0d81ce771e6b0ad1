"""Runs one script, and has other clients observe it meanwhile.

The writer asks for each observation itself. So the order of steps and observations follows from the
request and its answer, and needs no common clock.
"""

import asyncio
import contextlib
import errno
import posixpath
import time
from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from typing import Any

from msgspec import structs

from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import (
    FileAnswer,
    FileQuery,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    ScriptOutcome,
    SyncWindow,
    TimeSpan,
)
from stamphunt.judge.files.protocol import QUERY_FILES, ClientQueries
from stamphunt.judge.files.script import DATA_STEPS, NAME_STEPS, StepKind
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.file_protocol import FileSession
from stamphunt.transport.method import RpcError
from stamphunt.transport.task_set import TaskSet
from stamphunt.workload.files.control import ScriptControlLink
from stamphunt.workload.files.observer import FileObserver
from stamphunt.workload.files.recorder import EntryRecorder
from stamphunt.workload.files.steps import StepIssuer

_SYNC_KINDS = dict.fromkeys(DATA_STEPS, StepKind.SYNC) | dict.fromkeys(
    NAME_STEPS, StepKind.SYNC_DIRECTORY
)
_ERROR_OUTCOMES: dict[int | None, ScriptOutcome] = {
    errno.ENOSPC: ScriptOutcome.REFUSED,
    errno.EDQUOT: ScriptOutcome.REFUSED,
    errno.EOPNOTSUPP: ScriptOutcome.UNSUPPORTED,
}
_QUERY_KINDS = (QueryKind.READ, QueryKind.READ, QueryKind.STAT, QueryKind.LIST)
_RACE_PROBABILITY = 0.4  # that a query starts together with a step that changes something
_OWN_ROUTE_PROBABILITY = 0.25  # that a query shares the writer's mount, and so its caches
_PAUSE_PROBABILITY = 0.6  # after a sync, so that scripts span faults and cache windows
_MAX_PAUSE_SECONDS = 4.0
_PAUSE_TICK_SECONDS = 0.1  # scripts that resume together share their wake-ups
_TIMEOUT_ERROR = TimeoutError(errno.ETIMEDOUT, "no reply within workload.operation_timeout")
_TAIL_LENGTH = 64 << 10
_LATE_ANSWER_SECONDS = 5.0  # beyond `operation_timeout`


@dataclass(frozen=True)
class ScriptEnvironment:
    """What the scripts of one process share."""

    context: NodeContext
    link: ScriptControlLink
    recorder: EntryRecorder
    random: Random
    route_count: int  # clients 0 to route_count - 1 cover all hosts and mounts
    observer: FileObserver
    step_tasks: TaskSet


class ScriptExecution:
    def __init__(
        self, environment: ScriptEnvironment, intent: ScriptEntry, session: FileSession
    ) -> None:
        """`intent` must be durable."""
        self._environment = environment
        self._spec = spec = environment.context.spec
        self._link = environment.link
        self._random = environment.random
        self._entry = intent
        self._content = ScriptContent(spec.layout.run_id, intent.script_id)
        self._issuer = StepIssuer(spec.layout, session, self._content)
        self._file_names = self._content.script.list_names()
        self._recent_names = self._file_names[:1]  # of the last step that concerned a file
        self._issued_count = 0
        self._failure: asyncio.Future[OSError] = asyncio.get_running_loop().create_future()
        self._completion_times: list[float] = []
        self._open_windows: dict[StepKind, SyncWindow] = {}  # by the kind of the awaited sync
        self._queries = TaskSet()

    async def run_script(self) -> ScriptEntry:
        """Return the last entry, which is recorded after every observation."""
        steps = self._environment.step_tasks.start_task(self._run_steps())
        futures: list[asyncio.Future[Any]] = [steps, self._failure]
        await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        outcome, error_text = ScriptOutcome.FINISHED, ""
        if self._failure.done():
            error = self._failure.result()
            outcome = _ERROR_OUTCOMES.get(error.errno, ScriptOutcome.FAILED)
            error_text = error.strerror or repr(error)
            self._start_query()
        else:
            steps.result()
        seconds = self._link.get_latest_seconds()
        await asyncio.gather(*self._queries)
        entry = structs.replace(self._entry, outcome=outcome, error=error_text, seconds=seconds)
        self._environment.recorder.add_entry(entry)
        return entry

    async def _run_steps(self) -> None:
        """A call that times out goes on, and its file is closed only after it has returned."""
        try:
            for number, step in enumerate(self._content.script.steps, 1):
                await self._run_step(number)
                if step.kind in _SYNC_KINDS.values() and not self._open_windows:
                    await self._observe_synced_state()
        except OSError as error:
            self._end_script(error)
            await self._issuer.release_handle()

    def _end_script(self, error: OSError) -> None:
        if not self._failure.done():
            self._failure.set_result(error)

    async def _run_step(self, number: int) -> None:
        step = self._content.script.get_step(number)
        await self._link.wait_for_lease()
        if step.name in self._file_names:
            self._recent_names = [*filter(None, (step.name, step.new_name))]
        if sync_kind := _SYNC_KINDS.get(step.kind):
            begin = self._link.get_earliest_seconds()
            self._open_windows.setdefault(sync_kind, SyncWindow(number, TimeSpan(begin, begin)))
            if self._random.random() < _RACE_PROBABILITY:
                self._start_query()
        self._issued_count = number
        if step.kind is StepKind.READ:
            query = FileQuery(QueryKind.OWN_READ, step.name, step.offset, step.length)
            record_answer = self._begin_observation(query, self._entry.client_index)
            record_answer(self._content.encode_read(step.offset, await self._call_store(number)))
        else:
            await self._call_store(number)
        self._completion_times.append(time.monotonic())
        self._entry = structs.replace(self._entry, completed_count=number)
        if window := self._open_windows.pop(step.kind, None):
            span = TimeSpan(window.span.begin, self._link.get_latest_seconds())
            windows = [*self._entry.sync_windows, SyncWindow(window.first_step, span)]
            self._entry = structs.replace(self._entry, sync_windows=windows, seconds=span.end)
            self._environment.recorder.add_entry(self._entry)

    async def _call_store(self, number: int) -> bytes:
        timeout = self._spec.scenario.workload.operation_timeout
        timer = self._failure.get_loop().call_later(timeout, self._end_script, _TIMEOUT_ERROR)
        try:
            data = await self._issuer.issue_step(number)
        finally:
            timer.cancel()
        if self._failure.done():
            raise TimeoutError
        return data

    async def _observe_synced_state(self) -> None:
        """Query before the next step can overwrite the evidence."""
        if self._random.random() < _PAUSE_PROBABILITY:
            seconds = _MAX_PAUSE_SECONDS * self._random.random() ** 2
            seconds += -(time.monotonic() + seconds) % _PAUSE_TICK_SECONDS
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    await self._link.drain_requested.wait()
        timeout = self._spec.scenario.workload.operation_timeout
        await asyncio.wait([self._start_query()], timeout=timeout)

    def _start_query(self) -> asyncio.Task[None]:
        return self._queries.start_task(self._send_query(self._draw_query()))

    def _draw_query(self) -> FileQuery:
        random = self._random
        kind = random.choice(_QUERY_KINDS)
        name = random.choice(self._file_names if random.random() < 0.1 else self._recent_names)
        if kind is not QueryKind.READ:
            return FileQuery(kind, posixpath.dirname(name) if kind is QueryKind.LIST else name)
        state = self._content.script.states[self._entry.completed_count]
        size = state.images[state.inodes[name]].size if name in state.inodes else 0
        return FileQuery(kind, name, max(0, size - _TAIL_LENGTH), 2 * _TAIL_LENGTH)

    async def _send_query(self, query: FileQuery) -> None:
        environment, workload = self._environment, self._spec.scenario.workload
        client_index = self._random.randrange(environment.route_count)
        if self._random.random() < _OWN_ROUTE_PROBABILITY:
            client_index = self._entry.client_index
        name = ProcessKind.FILES.get_name(client_index % workload.host_count)
        timeout = workload.operation_timeout + _LATE_ANSWER_SECONDS
        request = ClientQueries(self._entry.script_id, client_index, [query], timeout)
        record_answer = self._begin_observation(query, client_index)
        try:
            if name == environment.context.name:
                answers = await environment.observer.answer_queries(request)
            else:
                answers = await environment.context.network.call(
                    name, QUERY_FILES, request, timeout
                )
        except RpcError:
            environment.recorder.add_entry(structs.replace(self._entry, failed_observation_count=1))
        else:
            record_answer(answers[0])

    def _begin_observation(
        self, query: FileQuery, client_index: int
    ) -> Callable[[FileAnswer], None]:
        """Take the lower bounds now. The returned function takes the upper ones."""
        cache_time = time.monotonic() - self._spec.contract.metadata_cache_window
        cached_count = bisect_right(self._completion_times, cache_time)
        completed_count = self._entry.completed_count
        begins = [window.span.begin for window in self._open_windows.values()]
        begin = min([*begins, self._link.get_earliest_seconds()])

        def record_answer(answer: FileAnswer) -> None:
            observation = ScriptObservation(
                query=query,
                answer=answer,
                client_index=client_index,
                cached_count=cached_count,
                completed_count=completed_count,
                issued_count=self._issued_count,
                has_failed_step=self._failure.done(),
                span=TimeSpan(begin, self._link.get_latest_seconds()),
            )
            recorder = self._environment.recorder
            recorder.add_entry(structs.replace(self._entry, observations=[observation]))
            if any(isinstance(piece, bytes) for piece in answer.pieces):
                recorder.send_entries()

        return record_answer
