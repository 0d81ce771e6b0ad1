"""A history node's work on the logs of scripted files, one page at a time.

It keeps no state between pages, so any node can take the next one.
"""

import asyncio
from collections import Counter

from msgspec import Struct

from stamphunt.audit.files.inspection import ScriptInspector
from stamphunt.journal.client import HistoryLostError, JournalClient
from stamphunt.judge.files.entries import EntryBatch, LogMessage, ScriptEntry, ScriptOutcome
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.log import FrameDecoder, ScriptCursor
from stamphunt.judge.files.observations import NO_FAULTS, is_suspect
from stamphunt.model.run import RunSpec
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import Method

_PAGE_RECORDS = 8192
_CONCURRENT_INSPECTIONS = 16
_PAGE_SECONDS = 20.0  # after this long, the rest of a page is left to the coordinator


class ScriptPage(Struct):
    cursor: ScriptCursor  # after the page
    counts: FileEvidence
    is_last: bool  # of the log, when it was read
    suspects: list[ScriptEntry] = []  # not known to be correct, unless faults are considered
    failed: list[ScriptEntry] = []  # scripts that an error has ended


# The request is a shard and a cursor.
JUDGE_SCRIPTS: Method[tuple[int, ScriptCursor], ScriptPage] = Method(
    "files.judge", tuple[int, ScriptCursor], ScriptPage
)
AUDIT_SCRIPTS: Method[tuple[int, ScriptCursor], ScriptPage] = Method(
    "files.audit", tuple[int, ScriptCursor], ScriptPage
)


class LogPage(Struct):
    messages: list[LogMessage]
    next_position: int
    has_gap: bool
    is_last: bool


async def read_log_page(journal: JournalClient, shard: int, position: int) -> LogPage:
    decoder = FrameDecoder(position)
    try:
        while True:
            chunk = await journal.read(shard, decoder.next_position, _PAGE_RECORDS)
            messages = list(decoder.decode_records(chunk.records))
            is_last = not len(chunk.records) or decoder.next_position >= chunk.committed_position
            if messages or is_last:
                return LogPage(messages, decoder.position, bool(decoder.skipped_count), is_last)
    except HistoryLostError as error:
        return LogPage([], error.resume_position, has_gap=True, is_last=False)


def judge_batch(spec: RunSpec, batch: EntryBatch, page: ScriptPage) -> None:
    """Add the batch's suspects and counts to `page`, and advance its cursor."""
    page.suspects += [entry for entry in batch.entries if is_suspect(spec, entry)]
    entries = batch.entries if page.cursor.is_new_batch(batch) else []
    ended = page.cursor.apply_batch(batch)
    counts = count_steps(spec, ended)
    counts.observations_judged = sum(len(entry.observations) for entry in entries)
    counts.observations_failed = sum(entry.failed_observation_count for entry in entries)
    page.counts = page.counts.merge_evidence(counts)
    page.failed += [
        entry for entry in ended if entry.outcome in (ScriptOutcome.FAILED, ScriptOutcome.REFUSED)
    ]


def count_steps(spec: RunSpec, last_entries: list[ScriptEntry]) -> FileEvidence:
    counts, kinds = FileEvidence(), Counter[str]()
    for entry in last_entries:
        steps = generate_script(spec.layout.run_id, entry.script_id).steps
        kinds.update(step.kind.value for step in steps[: entry.completed_count])
        if entry.error:
            counts.steps_failed += 1
            counts.steps_skipped += len(steps) - entry.completed_count - 1
            kind = steps[entry.completed_count].kind.value
            counts.last_error = f"{kind}: {entry.error}"
            if entry.outcome is not ScriptOutcome.UNSUPPORTED:
                counts.step_errors[kind] = counts.step_errors.get(kind, 0) + 1
    counts.steps_acknowledged = dict(kinds)
    return counts


class ScriptLogWorker:
    def __init__(self, context: NodeContext) -> None:
        self._spec = context.spec
        self._journal = JournalClient(context)
        self._inspector = ScriptInspector(context)
        context.network.register(JUDGE_SCRIPTS, lambda request, _: self._judge_page(*request))
        context.network.register(AUDIT_SCRIPTS, lambda request, _: self._audit_page(*request))

    async def _read_page(
        self, shard: int, cursor: ScriptCursor
    ) -> tuple[ScriptPage, list[EntryBatch]]:
        log_page = await read_log_page(self._journal, shard, cursor.position)
        gaps = [f"records of scripted files were lost, in shard {shard}"] * log_page.has_gap
        page = ScriptPage(
            ScriptCursor(log_page.next_position, cursor.hosts),
            FileEvidence(gaps=gaps),
            log_page.is_last,
        )
        return page, [item for item in log_page.messages if isinstance(item, EntryBatch)]

    async def _judge_page(self, shard: int, cursor: ScriptCursor) -> ScriptPage:
        page, batches = await self._read_page(shard, cursor)
        for batch in batches:
            judge_batch(self._spec, batch, page)
            await asyncio.sleep(0)
        return page

    async def _audit_page(self, shard: int, cursor: ScriptCursor) -> ScriptPage:
        page, batches = await self._read_page(shard, cursor)
        entries = iter([entry for batch in batches for entry in page.cursor.apply_batch(batch)])
        loop = asyncio.get_running_loop()
        deadline = loop.time() + _PAGE_SECONDS

        async def inspect_scripts() -> None:
            while loop.time() < deadline and (entry := next(entries, None)):
                inspection = await self._inspector.inspect_script(entry, NO_FAULTS)
                if inspection.is_clean():
                    page.counts.scripts_audited += 1
                    page.counts.copies_audited += inspection.count_copies()
                else:
                    page.suspects.append(entry)

        await asyncio.gather(*(inspect_scripts() for _ in range(_CONCURRENT_INSPECTIONS)))
        page.suspects += entries
        return page
