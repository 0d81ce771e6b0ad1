"""The process `files-N`: starts scripts at the rate that the coordinator sets."""

import asyncio
import itertools
import logging
import time
from functools import partial
from random import Random

from msgspec import structs

from stamphunt.judge.files.entries import ScriptEntry, ScriptOutcome, SyncWindow, TimeSpan
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import (
    GENERATOR_VERSION,
    SCRIPTS_PER_DIRECTORY,
    ScriptId,
    make_operation_mask,
)
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import ABSENT, MetadataStore
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.protocol import Target
from stamphunt.workload.files.control import COMMIT_ENTRIES, CommitReply, ScriptControlLink
from stamphunt.workload.files.execution import ScriptEnvironment, ScriptExecution
from stamphunt.workload.files.observer import FileObserver, LoadObserver
from stamphunt.workload.files.recorder import EntryRecorder

logger = logging.getLogger(__name__)

_WRITER_KEY = "files/last_writer"
_MAX_RUNNING_SCRIPTS = 512  # each may have an open file
_MAX_BACKLOG_SECONDS = 1.0
_IDLE_SECONDS = 0.05


async def run_scripted_files(context: NodeContext, target: Target) -> None:
    """Without a load, as in `verify`, it still journals the read-back's wrong replies."""
    observer = FileObserver(context, target)
    allocate_writer = partial(_allocate_writer, context.metadata)
    while (writer := await retry_until_available(allocate_writer)) is None:
        await asyncio.sleep(_IDLE_SECONDS)
    await ScriptStarter(context, target, observer, writer).run()


async def _allocate_writer(metadata: MetadataStore) -> int | None:
    """Return None if another process was faster."""
    entry = await metadata.get(_WRITER_KEY)
    writer, version = (int(entry.value) + 1, entry.version) if entry else (1, ABSENT)
    new_version = await metadata.compare_and_swap(_WRITER_KEY, version, str(writer).encode())
    return None if new_version is None else writer


class ScriptStarter:
    def __init__(
        self, context: NodeContext, target: Target, observer: FileObserver, writer: int
    ) -> None:
        scenario = context.spec.scenario
        self._spec = context.spec
        self._observer = observer
        self._writer = writer
        self._link = ScriptControlLink(context)
        self._recorder = EntryRecorder(context, writer)
        route_count = max(target.get_distinct_client_count(scenario), scenario.workload.host_count)
        random = Random(scenario.seed << 32 | writer)
        load_observer = LoadObserver(context, observer, self._link, self._recorder)
        self._environment = ScriptEnvironment(
            context,
            self._link,
            self._recorder,
            random,
            route_count,
            observer,
            load_observer,
            set(),
        )
        context.network.register(COMMIT_ENTRIES, lambda *_: self._commit_entries())
        self._clients = range(context.index, route_count, scenario.workload.host_count)
        selected = scenario.workload.files.operations if scenario.workload.files else None
        self._operations = set(selected or target.get_file_operations(scenario))
        self._running_count = 0
        self._start_time = 0.0  # of the next script

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            collect_calls = self._observer.open_calls.collect_overdue_calls
            group.create_task(self._link.run(self._writer, self._is_idle, collect_calls))
            for number in itertools.count():
                await self._wait_for_turn()
                mask = make_operation_mask(self._operations)
                script_id = ScriptId(self._writer, number, mask, GENERATOR_VERSION)
                step_count = len(generate_script(self._spec.layout.run_id, script_id).steps)
                self._start_time += step_count / self._link.control.steps_per_second
                client_index = self._clients[number % len(self._clients)]
                intent = ScriptEntry(script_id, client_index, self._spec.continuation_index)
                intent.first_step_seconds = self._link.get_earliest_seconds()
                self._running_count += 1
                self._recorder.add_entry(intent)
                if number % SCRIPTS_PER_DIRECTORY == 0:
                    directory = group.create_task(self._make_directory(intent))
                    neighbors: list[ScriptExecution] = []
                group.create_task(self._run_script(intent, directory, neighbors))

    def _is_idle(self) -> bool:
        return not self._running_count and self._recorder.is_committed()

    async def _commit_entries(self) -> CommitReply:
        """Count first: the reply to a call that returns meanwhile may not be committed."""
        count = len(self._observer.store_calls) + len(self._environment.load_observer.calls)
        await self._recorder.wait_until_committed()
        return CommitReply(self._writer, count)

    async def _wait_for_turn(self) -> None:
        self._start_time = max(self._start_time, time.monotonic() - _MAX_BACKLOG_SECONDS)
        await asyncio.sleep(max(0.0, self._start_time - time.monotonic()))
        while not (
            self._link.has_lease()
            and self._link.control.steps_per_second
            and self._running_count < _MAX_RUNNING_SCRIPTS
        ):
            await asyncio.sleep(_IDLE_SECONDS)
            self._start_time = time.monotonic()

    async def _make_directory(self, intent: ScriptEntry) -> TimeSpan | OSError:
        """Return when the directory was not yet durable, or the error."""
        layout, timeout = self._spec.layout, 2 * self._spec.scenario.workload.operation_timeout
        await self._recorder.wait_until_committed()
        await self._link.wait_for_lease()
        begin = self._link.get_earliest_seconds()

        async def call_store() -> TimeSpan | OSError:
            try:
                with self._observer.open_calls.track_call(timeout):
                    session = await self._observer.get_session(intent.client_index)
                    await session.make_directory(intent.script_id.get_path(layout))
                    await session.sync_directory(layout.directory)
            except OSError as error:
                return error
            return TimeSpan(begin, self._link.get_latest_seconds())

        call = self._observer.store_calls.start_task(call_store())
        await asyncio.wait([call], timeout=timeout)
        return call.result() if call.done() else TimeoutError()

    async def _run_script(
        self,
        intent: ScriptEntry,
        directory: asyncio.Task[TimeSpan | OSError],
        neighbors: list[ScriptExecution],
    ) -> None:
        await self._recorder.wait_until_committed()
        try:
            if isinstance(span := await directory, OSError):
                raise span
            session = await self._observer.get_session(intent.client_index)
        except OSError as error:
            self._recorder.add_entry(
                structs.replace(
                    intent,
                    outcome=ScriptOutcome.FAILED,
                    error=f"the script's directory or session is not available: {error!r}",
                    seconds=self._link.get_latest_seconds(),
                )
            )
        else:
            intent = structs.replace(intent, sync_windows=[SyncWindow(1, span)])
            entry = await ScriptExecution(
                self._environment, intent, session, neighbors
            ).run_script()
            if entry.outcome is ScriptOutcome.UNSUPPORTED:
                self._drop_operation(entry)
        self._running_count -= 1

    def _drop_operation(self, entry: ScriptEntry) -> None:
        """Only a call tells whether a file system punches holes. The verdict lists what ran."""
        script = generate_script(self._spec.layout.run_id, entry.script_id)
        kind = script.get_step(entry.completed_count + 1).kind
        logger.warning("the store does not support the step %s", kind)
        self._operations = {name for name in self._operations if name != kind.value}
