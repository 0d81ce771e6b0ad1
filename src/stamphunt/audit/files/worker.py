"""A history node's work on the logs of scripted files, one page at a time.

It keeps no state between pages, so any node can take the next one.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec import Struct, field, structs

from stamphunt.audit.files.inspection import (
    ScriptInspector,
    ScriptReadBack,
    SharedListings,
    SuspectScript,
)
from stamphunt.journal.client import HistoryLostError, JournalClient
from stamphunt.judge.files.bounds import get_final_bounds
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.counts import count_replies, count_steps, count_syncs, count_totals
from stamphunt.judge.files.entries import (
    CallCounts,
    EntryBatch,
    LogMessage,
    QueryKind,
    ScriptEntry,
    TimeSpan,
)
from stamphunt.judge.files.final_state import (
    judge_read_back,
    list_client_queries,
    list_unconfirmed_violations,
)
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.log import FrameDecoder, ScriptCursor
from stamphunt.judge.files.observations import NO_FAULTS, is_suspect
from stamphunt.model.obligations import ObligationResult
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import Method

_PAGE_RECORDS = 8192
_CONCURRENT_INSPECTIONS = 16
_CONCURRENT_EARLY_INSPECTIONS = 2


class PageRequest(Struct):
    shard: int
    cursor: ScriptCursor
    end_position: int | None = None  # without it, the page is also judged


class ScriptPage(Struct):
    cursor: ScriptCursor  # after the page
    counts: FileEvidence
    is_last: bool  # of the log, when it was read
    ended: list[ScriptEntry] = []  # the last entries of scripts
    suspects: list[ScriptEntry] = []  # each with one observation that is illegal without faults
    failed_observations: list[ScriptEntry] = []  # each with one observation that has no answer
    answered_calls: list[tuple[TimeSpan, list[int]]] = []  # this load's, with their clients


class ScriptCheck(Struct):
    entries: list[ScriptEntry]
    seconds: float  # after this long, no further script is started
    is_early: bool = False  # read through the page cache
    unplaced: list[ScriptId] = []  # return their read-back in any case
    neighbors: list[ScriptEntry] = []  # already read back, but a listing may show their names
    healing_servers: set[int] = set()  # a script with a copy on one of them is a suspect


class ScriptCheckResult(Struct):
    """It covers the first `script_count` entries. Those that it does not list are correct."""

    script_count: int = 0
    counts: FileEvidence = field(default_factory=FileEvidence)
    hole_count: int = 0  # that the read-back has skipped
    suspects: list[SuspectScript] = []
    read_backs: list[ScriptReadBack] = []


READ_SCRIPTS: Method[PageRequest, ScriptPage] = Method("files.read_page", PageRequest, ScriptPage)
COMPARE_SCRIPTS: Method[ScriptCheck, ScriptCheckResult] = Method(
    "files.compare", ScriptCheck, ScriptCheckResult
)
READ_BACK_SCRIPTS: Method[ScriptCheck, ScriptCheckResult] = Method(
    "files.read_back", ScriptCheck, ScriptCheckResult
)


class LogPage(Struct):
    messages: list[LogMessage]
    next_position: int
    has_gap: bool
    is_last: bool


async def read_log_page(
    journal: JournalClient, shard: int, position: int, end_position: int | None = None
) -> LogPage:
    """`end_position` is that of a frame, and is larger than `position`."""
    decoder = FrameDecoder(position)
    try:
        while True:
            limit = end_position or decoder.next_position + _PAGE_RECORDS
            count = min(_PAGE_RECORDS, limit - decoder.next_position)
            chunk = await journal.read(shard, decoder.next_position, count)
            messages = list(decoder.decode_records(chunk.records))
            is_last = not len(chunk.records) or decoder.next_position >= (
                end_position or chunk.committed_position
            )
            if messages or is_last:
                return LogPage(messages, decoder.position, bool(decoder.skipped_count), is_last)
    except HistoryLostError as error:
        return LogPage([], error.resume_position, has_gap=True, is_last=False)


class ScriptLogWorker:
    def __init__(self, context: NodeContext) -> None:
        self._spec = context.spec
        self._journal = JournalClient(context)
        self._inspector = ScriptInspector(context)
        context.network.register(READ_SCRIPTS, lambda request, _: self._read_page(request))
        context.network.register(
            COMPARE_SCRIPTS, lambda check, _: _run_check(check, self._compare_copies)
        )
        context.network.register(READ_BACK_SCRIPTS, lambda check, _: self._read_back_scripts(check))

    async def _read_page(self, request: PageRequest) -> ScriptPage:
        shard, cursor, spec = request.shard, request.cursor, self._spec
        log_page = await read_log_page(self._journal, shard, cursor.position, request.end_position)
        gaps = [f"records of scripted files were lost, in shard {shard}"] * log_page.has_gap
        cursor = ScriptCursor(log_page.next_position, cursor.hosts)
        page = ScriptPage(cursor, FileEvidence(gaps=gaps), log_page.is_last)
        calls, legal_flags = CallCounts(), []
        for batch in (item for item in log_page.messages if isinstance(item, EntryBatch)):
            is_new, entries = cursor.is_new_batch(batch), batch.entries + batch.detached_entries
            page.ended += cursor.apply_batch(batch)
            if request.end_position is not None:
                continue
            if is_new:
                is_current = entries[0].continuation_index == spec.continuation_index
                read_count = sum(len(entry.observations) for entry in entries)
                batch_calls = batch.calls or CallCounts(read_count=read_count)
                no_syncs = structs.replace(batch_calls, sync_count=0, fault_sync_count=0)
                calls += batch_calls if is_current else no_syncs
                page.counts.observations_failed += sum(e.failed_observation_count for e in entries)
                page.failed_observations += [
                    structs.replace(entry, observations=[item], failed_observations=[])
                    for entry in entries
                    for item in entry.failed_observations
                ]
                page.answered_calls += [
                    (item.span, [entry.client_index, item.client_index])
                    for entry in batch.entries * is_current
                    for item in entry.observations
                    if item.query.kind not in (QueryKind.OWN_READ, QueryKind.STEP)
                ]
            singles = (
                structs.replace(e, observations=[o]) for e in entries for o in e.observations
            )
            for single in singles:
                (item,) = single.observations
                if is_suspect(spec, single):
                    page.suspects.append(single)
                    if not is_new:  # perhaps only overtaken by the host's next process
                        calls += CallCounts(
                            read_count=1, fault_read_count=int(item.is_during_fault)
                        )
                elif is_new:
                    legal_flags.append(item.is_during_fault)
            await asyncio.sleep(0)
        if request.end_position is None:
            for counts in (
                count_steps(spec, page.ended),
                count_totals(calls),
                count_replies(legal_flags, ObligationResult.MET),
            ):
                page.counts = page.counts.merge_evidence(counts)
        return page

    async def _compare_copies(
        self, check: ScriptCheck, entry: ScriptEntry, result: ScriptCheckResult
    ) -> None:
        inspection = await self._inspector.inspect_copies(entry, NO_FAULTS, check.is_early)
        result.counts.copies_audited += len(inspection.copies)
        if check.is_early:
            inspection.unplaced_name = ""  # only the read-back can decide about it
        if not inspection.is_clean() or inspection.list_servers() & check.healing_servers:
            result.suspects.append(SuspectScript(entry, inspection.list_corrupt_extents()))

    async def _read_back_scripts(self, check: ScriptCheck) -> ScriptCheckResult:
        listings = SharedListings(self._spec.layout, check.entries + check.neighbors)
        return await _run_check(check, partial(self._read_back_script, listings))

    async def _read_back_script(
        self,
        listings: SharedListings,
        check: ScriptCheck,
        entry: ScriptEntry,
        result: ScriptCheckResult,
    ) -> None:
        item = await self._inspector.read_back_script(entry, listings)
        content = ScriptContent(self._spec.layout.run_id, entry.script_id)
        contract = self._spec.get_script_contract(entry.continuation_index)
        bounds = get_final_bounds(content.script, entry, contract, NO_FAULTS)
        result.hole_count += sum(query.offset > 0 for query in list_client_queries(content.script))
        if (
            item.reply.error
            or entry.script_id in check.unplaced
            or judge_read_back(content, bounds, item.reply, item.client_index)
            or list_unconfirmed_violations(content, bounds, item.reply, item.client_index)
        ):
            result.read_backs.append(item)
        else:
            result.counts = result.counts.merge_evidence(count_syncs(self._spec, entry))
            result.counts.scripts_audited += 1


async def _run_check(
    check: ScriptCheck,
    check_script: Callable[[ScriptCheck, ScriptEntry, ScriptCheckResult], Awaitable[None]],
) -> ScriptCheckResult:
    result, loop = ScriptCheckResult(), asyncio.get_running_loop()
    deadline = loop.time() + check.seconds

    async def check_scripts() -> None:
        while loop.time() < deadline and result.script_count < len(check.entries):
            result.script_count += 1
            await check_script(check, check.entries[result.script_count - 1], result)

    task_count = _CONCURRENT_EARLY_INSPECTIONS if check.is_early else _CONCURRENT_INSPECTIONS
    await asyncio.gather(*(check_scripts() for _ in range(task_count)))
    return result
