"""Runs one script, and has other clients observe it meanwhile.

The writer asks for each observation itself. So the order of steps and observations follows from the
request and its answer, and needs no common clock.
"""

import asyncio
import contextlib
import errno
import os
import posixpath
import time
from bisect import bisect_right
from dataclasses import dataclass
from random import Random
from typing import Any

from msgspec import structs

from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import (
    STEP_TIMEOUT_TEXT,
    CallCounts,
    FileAnswer,
    FileQuery,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    ScriptOutcome,
    SyncWindow,
    TimeSpan,
)
from stamphunt.judge.files.fault_scope import list_replica_sets, may_lose_steps
from stamphunt.judge.files.log import escape_surrogates
from stamphunt.judge.files.observations import SHARED_LISTING, is_suspect, select_own_names
from stamphunt.judge.files.protocol import (
    APPEND_AS_PEER,
    OBSERVE_FILE,
    FileQueryError,
    ObservationRequest,
    PeerAppend,
)
from stamphunt.judge.files.script import (
    DATA_STEPS,
    NAME_STEPS,
    OPTIONAL_STEPS,
    PATH_STEPS,
    REMOVING_STEPS,
    StepKind,
)
from stamphunt.judge.files.step_errors import get_name_error
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.file_protocol import FileSession
from stamphunt.transport.method import RpcError
from stamphunt.transport.task_set import TaskSet
from stamphunt.workload.files.control import ScriptControlLink
from stamphunt.workload.files.observer import FileObserver, LoadObserver
from stamphunt.workload.files.pauses import draw_pause_seconds
from stamphunt.workload.files.recorder import EntryRecorder
from stamphunt.workload.files.steps import StepIssuer

_SYNC_KINDS = dict.fromkeys(DATA_STEPS, StepKind.SYNC) | dict.fromkeys(
    NAME_STEPS, StepKind.SYNC_DIRECTORY
)
_QUERY_KINDS = (QueryKind.READ, QueryKind.READ, QueryKind.STAT, QueryKind.LIST)
_RACE_PROBABILITY = 0.4  # that a query starts together with a step that changes something
_OWN_ROUTE_PROBABILITY = 0.25  # that a query shares the writer's mount, and so its caches
_MAX_PEER_CACHE_SECONDS = 3.0  # a longer wait for caches would delay the drain
_PAUSE_TICK_SECONDS = 0.1  # scripts that resume together share their wake-ups
_TIMEOUT_ERROR = TimeoutError(errno.ETIMEDOUT, STEP_TIMEOUT_TEXT)
_TAIL_LENGTH = 64 << 10
_LOCATION_TIMEOUT_SECONDS = 1.0
_LATE_ANSWER_SECONDS = 5.0  # beyond `operation_timeout`
_REPLY_MARGIN_SECONDS = 1.0  # for another host to report that the store's call has timed out


@dataclass(frozen=True)
class ScriptEnvironment:
    """What the scripts of one process share."""

    context: NodeContext
    link: ScriptControlLink
    recorder: EntryRecorder
    random: Random
    route_count: int  # clients 0 to route_count - 1 cover all hosts and mounts
    observer: FileObserver
    load_observer: LoadObserver
    acknowledged_kinds: set[tuple[int, StepKind]]  # with the client index


class ScriptExecution:
    def __init__(
        self,
        environment: ScriptEnvironment,
        intent: ScriptEntry,
        session: FileSession,
        neighbors: list["ScriptExecution"],
    ) -> None:
        """`intent` must be durable. The scripts of one directory add themselves to `neighbors`."""
        self._neighbors = neighbors
        neighbors.append(self)
        self._environment = environment
        self._spec = spec = environment.context.spec
        self._link = environment.link
        self._random = environment.random
        self._entry = intent
        self._content = ScriptContent(spec.layout.run_id, intent.script_id)
        self._issuer = StepIssuer(spec.layout, session, self._content, self._call_peer)
        self._file_names = self._content.script.list_names()
        self._recent_names = self._file_names[:1]  # of the last step that concerned a file
        self._issued_count = 0
        self._step_client_index = intent.client_index  # the route of the current step
        self._failure: asyncio.Future[OSError] = asyncio.get_running_loop().create_future()
        self._open_call: asyncio.Future[None] | None = None  # done when the issued step returns
        self._completion_times: list[float] = []
        self._open_windows: dict[StepKind, SyncWindow] = {}  # by the kind of the awaited sync
        self._opened_seconds = 0.0  # run seconds, not after the oldest open file was opened
        self._queries = TaskSet()
        self._has_exempt_sync = self._has_ended = False

    async def run_script(self) -> ScriptEntry:
        """Return the last entry. A reply that arrives afterwards is recorded by itself."""
        steps = self._environment.observer.store_calls.start_task(self._run_steps())
        futures: list[asyncio.Future[Any]] = [steps, self._failure]
        await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        seconds = self._link.get_latest_seconds()
        is_finished = self._entry.completed_count == len(self._content.script.steps)
        outcome, error_text = ScriptOutcome.FINISHED if is_finished else ScriptOutcome.STOPPED, ""
        if self._failure.done():
            self._start_query()
            await asyncio.wait([steps], timeout=_LATE_ANSWER_SECONDS)
        else:
            steps.result()
        await asyncio.gather(*self._queries)
        if self._failure.done():
            error = self._failure.result()
            error_text = escape_surrogates(error.strerror or repr(error))
            if self._entry.completed_count < self._issued_count:
                outcome = self._classify_error(error)
        seconds = max(seconds, self._entry.seconds)
        entry = structs.replace(self._entry, outcome=outcome, error=error_text, seconds=seconds)
        self._environment.recorder.add_entry(entry)
        self._has_ended = True
        return entry

    def _classify_error(self, error: OSError) -> ScriptOutcome:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            return ScriptOutcome.REFUSED
        kind = self._content.script.get_step(self._issued_count).kind
        is_supported = (self._entry.client_index, kind) in self._environment.acknowledged_kinds
        if error.errno == errno.EOPNOTSUPP and kind in OPTIONAL_STEPS and not is_supported:
            return ScriptOutcome.UNSUPPORTED
        return ScriptOutcome.FAILED

    async def _run_steps(self) -> None:
        """A call that times out goes on, and its file is closed only after it has returned."""
        try:
            for number, step in enumerate(self._content.script.steps, 1):
                await self._run_step(number)
                if self._failure.done():
                    break
                if step.kind in _SYNC_KINDS.values() and not self._open_windows:
                    await self._observe_synced_state()
                    await self._link.wait_while_paused()
                if self._has_exempt_sync:
                    break
        except OSError as error:
            self._end_script(error)
        self._environment.observer.store_calls.start_task(self._close_files())

    async def _close_files(self) -> None:
        timeout = self._spec.scenario.workload.operation_timeout
        with self._environment.observer.open_calls.track_call(timeout):
            await self._issuer.release_handle()

    def _end_script(self, error: OSError) -> None:
        if not self._failure.done():
            self._failure.set_result(error)

    async def _run_step(self, number: int) -> None:
        step = self._content.script.get_step(number)
        await self._wait_for_peer_caches(number)
        await self._link.wait_for_lease()
        if step.name in self._file_names:
            self._recent_names = [*filter(None, (step.name, step.new_name))]
        if sync_kind := _SYNC_KINDS.get(step.kind):
            begin = self._link.get_earliest_seconds()
            self._open_windows.setdefault(sync_kind, SyncWindow(number, TimeSpan(begin, begin)))
            if self._random.random() < _RACE_PROBABILITY:
                self._start_query()
        if not self._issuer.has_open_files():
            self._opened_seconds = self._link.get_earliest_seconds()
        self._issued_count = number
        if step.kind is StepKind.READ:
            query = FileQuery(QueryKind.OWN_READ, step.name, step.offset, step.length)
            observation = self._begin_observation(query, self._entry.client_index)
            data = await self._call_store(number)
            self._record_answer(observation, self._content.encode_read(step.offset, data))
        elif step.kind in _SYNC_KINDS.values():
            begin = self._link.get_earliest_seconds()
            self._open_windows.setdefault(step.kind, SyncWindow(number, TimeSpan(begin, begin)))
            await self._call_store(number)
        else:
            await self._call_store(number)
        self._completion_times.append(time.monotonic())
        self._environment.acknowledged_kinds.add((self._entry.client_index, step.kind))
        self._entry = structs.replace(self._entry, completed_count=number)
        if window := self._open_windows.pop(step.kind, None):
            self._record_sync(window)
            if not self._spec.contract.sync_reports_loss:
                check = self._queries.start_task(self._check_crashes())
                if self._list_exempt_windows():
                    await check

    def _record_sync(self, window: SyncWindow) -> None:
        if self._has_ended:  # the last entry says that the outcome is unknown
            return
        span = TimeSpan(window.span.begin, self._link.get_latest_seconds())
        is_during_fault, synced_at = self._link.control.is_during_fault, self._completion_times[-1]
        window = SyncWindow(window.first_step, span, self._issued_count, synced_at, is_during_fault)
        windows = [*self._entry.sync_windows, window]
        self._entry = structs.replace(self._entry, sync_windows=windows, seconds=span.end)
        calls = CallCounts(sync_count=1, fault_sync_count=int(is_during_fault))
        self._environment.recorder.add_entry(self._entry, calls)

    def _list_exempt_windows(self) -> list[SyncWindow]:
        faults, entry = self._link.control.recent_faults, self._entry
        return [item for item in entry.sync_windows if may_lose_steps(faults, entry, item)]

    async def _check_crashes(self) -> None:
        """Record where the files are while that is known, and stop after an exempt sync."""
        await self._link.wait_for_update()
        if unlocated := [item for item in self._list_exempt_windows() if not item.replica_sets]:
            sets = await self._locate_files(self._spec.scenario.workload.operation_timeout)
            windows = [
                structs.replace(item, replica_sets=sets) if sets and item in unlocated else item
                for item in self._entry.sync_windows
            ]
            self._entry = structs.replace(self._entry, sync_windows=windows)
        self._has_exempt_sync |= bool(self._list_exempt_windows())

    async def _locate_files(self, timeout: float) -> tuple[tuple[int, ...], ...]:
        """Return the replica sets of the script's files, or none if any server may hold them."""
        try:
            async with asyncio.timeout(timeout):
                locations = await self._environment.observer.locate_files(self._entry.script_id)
        except (RpcError, TimeoutError):
            return ()
        copy_count = min(self._spec.contract.replica_count, len(self._spec.server_names))
        return list_replica_sets([item for _, item in locations], copy_count)

    async def _call_store(self, number: int) -> bytes:
        timeout = self._spec.scenario.workload.operation_timeout
        timer = self._failure.get_loop().call_later(timeout, self._end_script, _TIMEOUT_ERROR)
        step = self._content.script.get_step(number)
        query = FileQuery(QueryKind.STEP, step.name or self._recent_names[-1])
        observation = self._begin_observation(query, self._step_client_index)
        if step.kind not in PATH_STEPS:
            observation.opened_seconds = self._opened_seconds
        self._open_call = open_call = self._failure.get_loop().create_future()
        try:
            if step.kind is StepKind.PEER_APPEND:  # the peer tracks that call
                return await self._issuer.issue_step(number)
            with self._environment.observer.open_calls.track_call(timeout):
                return await self._issuer.issue_step(number)
        except OSError as error:
            if symbol := get_name_error(step, error):
                self._record_answer(observation, FileAnswer(error=symbol))
            raise
        finally:
            timer.cancel()
            open_call.set_result(None)

    async def _wait_for_peer_caches(self, number: int) -> None:
        """Before and after a PEER_APPEND on another route, cached sizes and names must expire."""
        seconds, own_index = self._spec.contract.metadata_cache_window, self._entry.client_index
        previous_index, self._step_client_index = self._step_client_index, own_index
        max_seconds = 0.0 if self._link.drain_requested.is_set() else _MAX_PEER_CACHE_SECONDS
        kind = self._content.script.get_step(number).kind
        if kind is StepKind.PEER_APPEND and seconds <= max_seconds:
            self._step_client_index = (own_index + 1) % self._environment.route_count
        if self._step_client_index != previous_index:
            await asyncio.sleep(seconds)

    async def _call_peer(self, number: int) -> None:
        workload, client_index = self._spec.scenario.workload, self._step_client_index
        name = ProcessKind.FILES.get_name(client_index % workload.host_count)
        request = PeerAppend(self._entry.script_id, client_index, number)
        network = self._environment.context.network
        try:
            timeout = workload.operation_timeout + _LATE_ANSWER_SECONDS
            error_number = await network.call(name, APPEND_AS_PEER, request, timeout)
        except RpcError as error:
            raise OSError(errno.EIO, f"{name} did not confirm the append: {error}") from error
        if error_number:
            raise OSError(error_number, os.strerror(error_number))

    async def _observe_synced_state(self) -> None:
        """Query before the next step can overwrite the evidence."""
        rate = self._link.control.steps_per_second
        if seconds := draw_pause_seconds(self._random, self._spec.scenario.duration, rate):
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
        observation = self._begin_observation(query, client_index)
        request = ObservationRequest(self._entry, observation, timeout)
        neighbors = {
            item: item._begin_observation(query, client_index)
            for item in self._neighbors
            if query == SHARED_LISTING and item is not self
        }
        try:
            if name == environment.context.name:
                answer = await environment.load_observer.observe_file(request, is_remote=False)
            else:
                answer = await environment.context.network.call(
                    name, OBSERVE_FILE, request, timeout + _REPLY_MARGIN_SECONDS
                )
        except RpcError as error:
            self._record_failure(observation, isinstance(error, FileQueryError))
        else:
            observation = self._end_observation(observation, answer)
            is_recorded = False
            for neighbor, item in neighbors.items():
                if neighbor._is_suspect(item := neighbor._end_observation(item, answer)):
                    neighbor._record_observation(structs.replace(item, is_duplicate=is_recorded))
                    is_recorded = True
            observation.is_duplicate = is_recorded
            await self._record_after_open_step(observation)

    async def _record_after_open_step(self, item: ScriptObservation) -> None:
        """A reader may see the effect of a step's failure before the writer gets the error."""
        failed = structs.replace(item, has_failed_step=True)
        call = self._open_call
        if call and not call.done() and self._is_suspect(item) and not self._is_suspect(failed):
            futures: list[asyncio.Future[Any]] = [call, self._failure]
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        self._record_observation(failed if self._failure.done() else item)

    def _begin_observation(self, query: FileQuery, client_index: int) -> ScriptObservation:
        """Take the lower bounds now. `_end_observation` takes the upper ones."""
        now = time.monotonic()
        cache_time = now - self._spec.contract.metadata_cache_window
        begins = [window.span.begin for window in self._open_windows.values()]
        begin = min([*begins, earliest := self._link.get_earliest_seconds()])
        if query.kind is QueryKind.LIST:  # an earlier outage does not make it incomplete
            begin = max(begin, earliest - self._spec.contract.metadata_cache_window)
        return ScriptObservation(
            query=query,
            answer=FileAnswer(),
            client_index=client_index,
            cached_count=bisect_right(self._completion_times, cache_time),
            completed_count=self._entry.completed_count,
            issued_count=self._issued_count,
            has_failed_step=False,
            span=TimeSpan(begin, begin),
            requested_at=now,
            is_during_fault=self._link.control.is_during_fault,
        )

    def _record_failure(self, observation: ScriptObservation, is_store_error: bool) -> None:
        """A store may fail a call on a file that is being renamed or deleted, as with ESTALE."""
        steps = self._content.script.steps[observation.cached_count : self._issued_count]
        is_counted = is_store_error and not any(step.kind in REMOVING_STEPS for step in steps)
        span = TimeSpan(observation.span.begin, self._link.get_latest_seconds())
        seconds = time.monotonic() - observation.requested_at
        is_timeout = seconds >= self._spec.scenario.workload.operation_timeout
        answer = FileAnswer(error="ETIMEDOUT" if is_timeout else "EIO")
        failures = [
            structs.replace(observation, answer=answer, issued_count=self._issued_count, span=span)
        ]
        self._environment.recorder.add_entry(
            structs.replace(
                self._entry, failed_observation_count=1, failed_observations=failures * is_counted
            )
        )

    def _record_answer(self, observation: ScriptObservation, answer: FileAnswer) -> None:
        self._record_observation(self._end_observation(observation, answer))

    def _end_observation(
        self, observation: ScriptObservation, answer: FileAnswer
    ) -> ScriptObservation:
        return structs.replace(
            observation,
            answer=select_own_names(self._entry, observation.query, answer),
            issued_count=self._issued_count,
            has_failed_step=self._failure.done(),
            span=TimeSpan(observation.span.begin, self._link.get_latest_seconds()),
        )

    def _is_suspect(self, observation: ScriptObservation) -> bool:
        return is_suspect(self._spec, structs.replace(self._entry, observations=[observation]))

    def _record_observation(self, observation: ScriptObservation) -> None:
        calls = CallCounts(read_count=1, fault_read_count=int(observation.is_during_fault))
        recorder = self._environment.recorder
        add_entry = recorder.add_detached_entry if self._has_ended else recorder.add_entry
        add_entry(structs.replace(self._entry, observations=[observation]), calls)
        if any(isinstance(piece, bytes) for piece in observation.answer.pieces):
            recorder.send_entries()
        elif not self._environment.observer.moves_extents and self._is_suspect(observation):
            self._queries.start_task(self._add_servers(observation))

    async def _add_servers(self, observation: ScriptObservation) -> None:
        """Complete the spooled `observation`. Its batch does not wait, and may go without them."""
        sets = await self._locate_files(_LOCATION_TIMEOUT_SECONDS)
        observation.servers = tuple(sorted(set[int]().union(*sets)))
