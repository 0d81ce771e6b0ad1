"""The coordinator's passes over the logs of scripted files: one that judges, and the audit."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from msgspec import Struct, field, structs

from stamphunt.audit.files.suspects import SuspectResolver
from stamphunt.audit.files.worker import (
    AUDIT_SCRIPTS,
    JUDGE_SCRIPTS,
    ScriptPage,
    count_steps,
    read_log_page,
)
from stamphunt.audit.timeouts import get_read_timeout
from stamphunt.journal.client import JournalClient
from stamphunt.judge.files.bounds import overlaps_any
from stamphunt.judge.files.entries import FaultSpans, ScriptEntry, TimeSpan
from stamphunt.judge.files.log import ScriptCursor, encode_frame
from stamphunt.judge.files.observations import UNKNOWN_FAULTS
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import Method, RpcError

logger = logging.getLogger(__name__)

_POLL_SECONDS = 1.0
_RETRY_SECONDS = 0.2
_JUDGE_TIMEOUT_SECONDS = 10.0
_SAVE_INTERVAL_SECONDS = 10.0
_MAX_SAVED_SCRIPTS = 2000  # a cursor with more running scripts could exceed a request of etcd
_MAX_SUSPECTS = 500  # that the audit collects before it resolves them


class _ShardProgress(Struct):
    cursor: ScriptCursor = field(default_factory=ScriptCursor)  # of the pass that judges
    continuation_index: int = 0  # of `counts`
    counts: FileEvidence = field(default_factory=FileEvidence)
    # By continuation index: the position of the FaultSpans that follow that load's entries.
    end_positions: dict[int, int] = {}


class ScriptShardAuditor:
    def __init__(
        self,
        context: NodeContext,
        shard: int,
        journal: JournalClient,
        resolver: SuspectResolver,
        get_fault_spans: Callable[[], Awaitable[FaultSpans]],
    ) -> None:
        """`get_fault_spans` covers every fault that began before it was called."""
        self._context = context
        self._spec = context.spec
        self._shard = shard
        self._journal = journal
        self._resolver = resolver
        self._get_fault_spans = get_fault_spans
        self._stored = StoredValue(context.metadata, f"files/shards/{shard}", _ShardProgress)
        self._progress = _ShardProgress()
        self._is_loaded = False
        self._lock = asyncio.Lock()
        self._node_index = shard
        self._audit = FileEvidence()

    def get_evidence(self) -> FileEvidence:
        counts = self._progress.counts
        if self._context.is_verify:
            counts = FileEvidence(gaps=counts.gaps)
        return counts.merge_evidence(self._audit)

    async def get_end_position(self) -> int:
        """Return how much of the log has been judged."""
        await self._load_progress()
        return self._progress.cursor.position

    async def follow_log(self) -> None:
        """Judge new entries until cancelled."""
        await self._load_progress()
        loop = asyncio.get_running_loop()
        while True:
            save_time = loop.time() + _SAVE_INTERVAL_SECONDS
            while loop.time() < save_time:
                if await self._judge_page():
                    await asyncio.sleep(_POLL_SECONDS)
            if len(self._progress.cursor.list_running_scripts()) <= _MAX_SAVED_SCRIPTS:
                await self._stored.save_value(self._progress)

    async def finish_judging(self) -> None:
        """After the drain: journal the load's faults, and judge everything before them."""
        await self._load_progress()
        progress, index = self._progress, self._spec.continuation_index
        if self._context.is_verify or index in progress.end_positions:
            return
        frame = encode_frame(await self._get_fault_spans())
        position = await self._journal.append(self._shard, frame)
        while progress.cursor.position <= position:
            await self._judge_page()
        orphans = count_steps(self._spec, progress.cursor.list_running_scripts())
        progress.counts = progress.counts.merge_evidence(orphans)
        progress.cursor = ScriptCursor(progress.cursor.position)
        progress.end_positions[index] = position
        await self._stored.save_value(progress)

    async def audit_files(self) -> None:
        """Audit every script of the log, also those of the runs that this one continues."""
        await self._load_progress()
        spans, current_spans = await self._read_fault_spans(), await self._get_fault_spans()
        end_position = self._progress.cursor.position
        cursor, suspects, is_at_end = ScriptCursor(), list[ScriptEntry](), False
        while not (is_at_end or self._audit.pending_reasons):
            page = await self._call_worker(AUDIT_SCRIPTS, cursor, 10 * get_read_timeout(self._spec))
            cursor, suspects = page.cursor, suspects + page.suspects
            self._audit = self._audit.merge_evidence(page.counts)
            if is_at_end := page.is_last and cursor.position >= end_position:
                suspects += cursor.list_running_scripts()
            if is_at_end or len(suspects) >= _MAX_SUSPECTS:
                await gather_results(
                    self._audit_suspect(entry, spans.get(entry.continuation_index, current_spans))
                    for entry in suspects
                )
                suspects = []

    async def _audit_suspect(self, entry: ScriptEntry, spans: FaultSpans) -> None:
        result = await self._resolver.audit_script(entry, spans)
        self._audit = self._audit.merge_evidence(result)

    async def _load_progress(self) -> None:
        async with self._lock:
            if self._is_loaded:
                return
            progress, index = await self._stored.load_value(), self._spec.continuation_index
            if progress.continuation_index != index:
                counts = FileEvidence(gaps=progress.counts.gaps)
                progress = structs.replace(progress, continuation_index=index, counts=counts)
            self._progress, self._is_loaded = progress, True

    async def _judge_page(self) -> bool:
        """Return whether it was the last page. The cursor moves once findings are durable."""
        async with self._lock:
            progress = self._progress
            page = await self._call_worker(JUDGE_SCRIPTS, progress.cursor, _JUDGE_TIMEOUT_SECONDS)
            unexplained_count = 0
            if page.suspects or page.failed:
                spans = await self._get_fault_spans()
                await gather_results(
                    self._resolver.report_observations(entry, spans)
                    for entry in page.suspects
                    if entry.continuation_index == spans.continuation_index
                )
                unexplained_count = sum(not self._is_in_fault(item, spans) for item in page.failed)
            counts = structs.replace(page.counts, steps_failed_outside_faults=unexplained_count)
            progress.cursor, progress.counts = page.cursor, progress.counts.merge_evidence(counts)
            return page.is_last

    def _is_in_fault(self, failed: ScriptEntry, spans: FaultSpans) -> bool:
        begin_seconds = failed.seconds - 2 * self._spec.scenario.workload.operation_timeout
        return overlaps_any(TimeSpan(begin_seconds, failed.seconds), spans.outages)

    async def _read_fault_spans(self) -> dict[int, FaultSpans]:
        """If a load's spans are lost, any of its unsynced steps may have been lost."""
        spans = {}
        for index, position in self._progress.end_positions.items():
            messages = (await read_log_page(self._journal, self._shard, position)).messages
            found = (item for item in messages[:1] if isinstance(item, FaultSpans))
            spans[index] = next(found, UNKNOWN_FAULTS)
        return spans

    async def _call_worker(
        self,
        method: Method[tuple[int, ScriptCursor], ScriptPage],
        cursor: ScriptCursor,
        timeout: float,
    ) -> ScriptPage:
        """Stay with a history node until it fails."""
        node_count = self._spec.get_node_count("checker")
        while True:
            name = ProcessKind.JUDGE.get_name(self._node_index % node_count)
            try:
                return await self._context.network.call(
                    name, method, (self._shard, cursor), timeout
                )
            except RpcError as error:
                logger.info("%s failed on %s: %s", method.name, name, error)
                self._node_index += 1
                await asyncio.sleep(_RETRY_SECONDS)
