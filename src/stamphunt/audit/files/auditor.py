"""The coordinator's passes over a log of scripted files: judge, compare the copies, read back."""

import asyncio
import functools
import logging
import math
from collections import deque
from collections.abc import AsyncIterator
from random import Random

from msgspec import Struct, field, structs

from stamphunt.audit.files.comparison_log import ComparisonLog
from stamphunt.audit.files.deferral import (
    MAX_DEFERRED_ENTRY_COUNT,
    MAX_REFERENCE_COUNT,
    SuspectReference,
    load_suspects,
)
from stamphunt.audit.files.environment import FileAuditEnvironment
from stamphunt.audit.files.errors import count_errors, has_failed_step
from stamphunt.audit.files.inspection import SuspectScript
from stamphunt.audit.files.read_back import ReadBackResolver
from stamphunt.audit.files.recheck import ScriptRecheckQueue
from stamphunt.audit.files.suspects import resolve_observation
from stamphunt.audit.files.worker import (
    COMPARE_SCRIPTS,
    READ_BACK_SCRIPTS,
    READ_SCRIPTS,
    PageRequest,
    ScriptCheck,
    ScriptPage,
    read_log_page,
)
from stamphunt.audit.timeouts import compute_landing_deadline, get_read_timeout
from stamphunt.journal.client import JournalClient
from stamphunt.judge.files.counts import count_replies, count_steps, count_syncs, count_totals
from stamphunt.judge.files.entries import CallCounts, FaultSpans, ScriptEntry, ScriptOutcome
from stamphunt.judge.files.identity import SCRIPTS_PER_DIRECTORY
from stamphunt.judge.files.log import ScriptCursor
from stamphunt.judge.files.observations import UNKNOWN_FAULTS
from stamphunt.metadata.store import MetadataStore
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.accounting import Account, Accounting, UncheckedReason
from stamphunt.model.obligations import UnobservedReason
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import Method, Request, Response, RpcError

logger = logging.getLogger(__name__)

_POLL_SECONDS = 1.0
_RETRY_SECONDS = 0.2
_PAGE_TIMEOUT_SECONDS = 10.0
_CHECK_SECONDS = 5.0  # of one request to a worker
_EARLY_CHECK_SECONDS = 0.5  # per poll; where that is too short, the early checks sample
_MAX_EARLY_SCRIPTS = 256  # that wait for their early check
_SAMPLE_SCRIPTS = 128  # per shard
_SAVE_INTERVAL_SECONDS = 10.0
_MAX_SAVED_SCRIPTS = 1000  # a cursor with more running scripts could exceed a request of etcd


class _ShardProgress(Struct):
    cursor: ScriptCursor = field(default_factory=ScriptCursor)  # of the pass that judges
    continuation_index: int = 0  # of `counts`
    counts: FileEvidence = field(default_factory=FileEvidence)
    # By continuation index: the position of the FaultSpans that follow that load's entries.
    end_positions: dict[int, int] = {}
    audit_position: int = 0  # the audit covers the log up to here; 0 means up to the cursor
    deferred_suspects: list[ScriptEntry] = []  # before the cursor; they wait for their placement
    # Run seconds by which every unknown step of this run has failed or timed out, or 0 without any.
    unknown_step_seconds: float = 0.0
    deferred_references: list[SuspectReference] = []  # those beyond `deferred_suspects`

    def list_deferred_flags(self) -> list[bool]:
        """Return `is_during_fault` of each deferred reply."""
        observations = [entry.observations[0] for entry in self.deferred_suspects]
        return [item.is_during_fault for item in observations] + [
            item.is_during_fault for item in self.deferred_references
        ]


class ScriptAuditRecord(Struct):
    """The result of a shard's first audit, if that has found nothing."""

    evidence: FileEvidence
    read_back_seconds: float
    read_back_fault_times: tuple[float, float] | None


def _open_progress(metadata: MetadataStore, shard: int) -> StoredValue[_ShardProgress]:
    return StoredValue(metadata, f"files/shards/{shard}", _ShardProgress)


async def load_judged_position(metadata: MetadataStore, shard: int) -> int:
    return (await _open_progress(metadata, shard).load_value()).cursor.position


class ScriptShardAuditor:
    def __init__(
        self,
        environment: FileAuditEnvironment,
        shard: int,
        journal: JournalClient,
        queue: ScriptRecheckQueue,
        resolver: ReadBackResolver,
        comparisons: ComparisonLog,
    ) -> None:
        self._environment = environment
        self._context = context = environment.context
        self._spec = context.spec
        self._shard = shard
        self._journal = journal
        self._queue = queue
        self._resolver = resolver
        self._comparisons = comparisons
        self._stored = _open_progress(context.metadata, shard)
        self._progress = _ShardProgress()
        self._is_loaded = False
        self._lock = asyncio.Lock()
        self._node_index = shard
        self._check_timeout = _CHECK_SECONDS + 4 * get_read_timeout(context.spec)
        # Each with whether it was in the log before this process first reached its end.
        self._ended = deque[tuple[ScriptEntry, bool]](maxlen=_MAX_EARLY_SCRIPTS)
        self._has_caught_up = False
        self._audit = FileEvidence()
        self._sample: list[ScriptEntry] = []  # of the scripts that were read back
        self._read_count = 0
        self._read_back_fault_times: tuple[float, float] | None = None  # when the last one began
        self._read_back_seconds = -math.inf
        self._random = Random(self._spec.scenario.seed)
        self.compared_count = 0  # of scripts
        # At the end of the audited part of the log. A lost host can journal more about them later.

    def get_evidence(self) -> FileEvidence:
        if self._context.is_verify:
            empty, gaps = Accounting(), self._progress.counts.gaps
            audit = structs.replace(self._audit, accounting=empty, accounting_during_faults=empty)
            return FileEvidence(gaps=gaps).merge_evidence(audit)
        flags = self._progress.list_deferred_flags()
        deferred = count_replies(
            flags, UnobservedReason.UNKNOWN_LOCATION, UncheckedReason.AUDIT_PENDING
        )
        return self._progress.counts.merge_evidence(self._audit).merge_evidence(deferred)

    def get_audit_record(self) -> ScriptAuditRecord:
        return ScriptAuditRecord(self._audit, self._read_back_seconds, self._read_back_fault_times)

    async def restore_audit(self, record: ScriptAuditRecord) -> None:
        await self.load_fault_spans()
        self._audit, self._read_back_seconds = record.evidence, record.read_back_seconds
        self._read_back_fault_times = record.read_back_fault_times

    def compute_step_deadline(self) -> float:
        """Return when `late_write_window` ends for all unknown steps, or -infinity without any."""
        if not (since_seconds := self._progress.unknown_step_seconds):
            return -math.inf
        return compute_landing_deadline(self._spec, self._environment.faults.health, since_seconds)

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
                self._environment.record_data_servers()
                if await self._judge_page():
                    await self._retry_deferred_suspects()
                    await asyncio.sleep(_POLL_SECONDS)
            if len(self._progress.cursor.list_running_scripts()) <= _MAX_SAVED_SCRIPTS:
                await self._stored.save_value(self._progress)

    async def check_ended_scripts(self) -> None:
        """Compare the copies of the scripts that have just ended, until cancelled."""
        await self._comparisons.is_restored.wait()
        while True:
            ended, entries = list(self._ended), [entry for entry, _ in self._ended]
            self._ended.clear()
            if ended:
                check = ScriptCheck(entries, _EARLY_CHECK_SECONDS, is_early=True)
                result = await self._call_worker(COMPARE_SCRIPTS, check, self._check_timeout)
                self._record_comparisons(ended[: result.script_count], result.suspects)
            self._comparisons.record_progress(self._shard, entries)
            await asyncio.sleep(_POLL_SECONDS)

    def _record_comparisons(
        self, compared: list[tuple[ScriptEntry, bool]], suspects: list[SuspectScript]
    ) -> None:
        by_id = {item.entry.script_id: item for item in suspects}
        for entry, is_inherited in compared:
            end_seconds = self._comparisons.compute_end_time(entry, is_inherited)
            if suspect := by_id.get(entry.script_id):
                self._queue.add_early_suspect(suspect, end_seconds)
            elif not self._comparisons.record_match(self._shard, entry, is_inherited):
                self._queue.add_early_suspect(SuspectScript(entry, []), end_seconds, is_late=True)

    async def finish_judging(self) -> None:
        """After the drain: journal the load's faults, and judge everything before them."""
        await self._load_progress()
        progress, index = self._progress, self._spec.continuation_index
        if self._context.is_verify or index in progress.end_positions:
            return
        position = await self._journal.append(self._shard, await self._environment.load_frame)
        while progress.cursor.position <= position:
            await self._judge_page()
        async with self._lock:
            orphans = progress.cursor.remove_running_scripts()
            self._record_unknown_steps(orphans)
            progress.counts = progress.counts.merge_evidence(count_steps(self._spec, orphans))
            progress.end_positions[index] = position
            progress.audit_position = progress.cursor.position
        await self._stored.save_value(progress)

    async def judge_late_entries(self) -> None:
        """Judge the replies that arrived after the drain, as from a client host that came back."""
        position = await self.get_end_position()
        while not await self._judge_page():
            pass
        if await self._retry_deferred_suspects() or self._progress.cursor.position > position:
            await self._stored.save_value(self._progress)
        for entry in self._progress.deferred_suspects:
            cause = "a reply is legal only if its servers had a fault, and the placement is unknown"
            reason = self._environment.describe_pending(entry, cause)
            self._add_results([FileEvidence(pending_reasons=[reason])])

    async def load_fault_spans(self) -> None:
        await self._load_progress()
        for index, position in self._progress.end_positions.items():
            messages = (await read_log_page(self._journal, self._shard, position)).messages
            found = (item for item in messages[:1] if isinstance(item, FaultSpans))
            spans = self._environment.journaled_spans
            spans[index] = next(found, spans.get(index, UNKNOWN_FAULTS))

    async def compare_copies(self) -> None:
        """Compare every script of the log, also those of the runs that this one continues."""
        async for entries in self._iterate_scripts():
            if not await self._compare_entries(entries, is_counted=True):
                return

    async def compare_copies_again(self) -> None:
        """The read-back, a move or a fault may have changed any copy since its comparison.

        A fault can also remove names and leave the copies, and a file without servers has no copies
        to compare. Both need another read-back, and so does an unknown step that was not yet due.
        """
        now = self._environment.faults.get_time()
        needs_read_back = self._read_back_seconds < self.compute_step_deadline() <= now
        async for ended in self._iterate_scripts():
            await self._update_copy_digests(ended)
            entries = [item for item in ended if item.script_id not in self._queue.reported_ids]
            if not await self._compare_entries(entries, is_counted=False):
                return
            await self._queue.wait_until_empty()
            for entry in entries:
                if cause := self._queue.uncompared_causes.get(entry.script_id):
                    reason = self._environment.describe_pending(entry, cause)
                    self._add_results([FileEvidence(pending_reasons=[reason])])
                    return
                if entry.script_id in self._queue.unplaced_names and not self._is_reported(entry):
                    needs_read_back = True
        needs_read_back |= self._read_back_fault_times != self._get_fault_times()
        has_stopped = (
            self._context.stops_at_finding and self._environment.ledger.has_final_failure()
        )
        if needs_read_back and not has_stopped:
            await asyncio.sleep(self._spec.contract.metadata_cache_window)
            await self.read_back_scripts(is_repeat=True)

    async def _update_copy_digests(self, entries: list[ScriptEntry]) -> None:
        """The read-back may have changed or repaired the damage of a reported script."""
        if self._environment.ledger.count == self._environment.ledger.waived_count:
            entries = [item for item in entries if item.script_id in self._queue.reported_ids]
            inspections = await gather_results(map(self._environment.inspect_copies, entries))
            for entry, inspection in zip(entries, inspections, strict=True):
                self._queue.update_digests(entry.script_id, inspection)

    def _get_fault_times(self) -> tuple[float, float]:
        health = self._environment.faults.health
        return health.get_last_fault_begin(None), health.get_last_fault_end(None)

    async def compare_sample(self) -> None:
        """Compare some scripts again, because the read-back may have damaged their copies."""
        entries = [item for item in self._sample if item.script_id not in self._queue.reported_ids]
        other_count = self._read_count - len(entries)
        count_exemption(self._context, UncheckedReason.OUTSIDE_SAMPLE, other_count)
        await self._compare_entries(entries, is_counted=False)
        await self._queue.wait_until_empty()
        causes = self._queue.uncompared_causes
        for entry in (item for item in self._sample if item.script_id in causes):
            reason = self._environment.describe_pending(entry, causes[entry.script_id])
            self._add_results([FileEvidence(pending_reasons=[reason])])

    async def _compare_entries(self, entries: list[ScriptEntry], is_counted: bool) -> bool:
        """Return whether the audit should go on."""
        while entries:
            healing_servers = self._environment.list_healing_servers()
            check = ScriptCheck(entries, _CHECK_SECONDS, healing_servers=healing_servers)
            result = await self._call_worker(COMPARE_SCRIPTS, check, self._check_timeout)
            entries = entries[result.script_count :]
            self.compared_count += result.script_count
            self._add_results([result.counts] * is_counted)
            if not await self._queue.add_final_suspects(result.suspects):
                reason = "the audit of scripted files ended early: too many were wrong or unread"
                self._add_results([FileEvidence(pending_reasons=[reason])])
                return False
        return True

    async def read_back_scripts(self, is_repeat: bool = False) -> None:
        """Skip the directories with an uncompared script: a listing could repair its copies."""
        self._read_back_fault_times = self._get_fault_times()
        self._read_back_seconds = self._environment.faults.get_time()
        layout, causes = self._spec.layout, self._queue.uncompared_causes
        directory_causes = {key.get_path(layout): cause for key, cause in causes.items()}
        async for ended in self._iterate_directories():
            entries = []
            for entry in ended:
                if cause := directory_causes.get(entry.script_id.get_path(layout)):
                    self._skip_script(entry, cause, is_repeat)
                else:
                    entries.append(entry)
            count = 0
            while count < len(entries) and not self._resolver.has_timed_out:
                neighbors = entries[max(0, count - SCRIPTS_PER_DIRECTORY) : count]
                count += await self._read_back_entries(entries[count:], neighbors, is_repeat)
            for entry in entries[count:]:
                self._skip_script(entry, "the read-back of another script timed out", is_repeat)

    def _skip_script(self, entry: ScriptEntry, cause: str, is_repeat: bool) -> None:
        counts = count_syncs(self._spec, entry, UncheckedReason.AUDIT_PENDING)
        counts.pending_reasons = [self._environment.describe_pending(entry, cause)]
        self._add_results([counts], is_repeat)

    async def _read_back_entries(
        self, entries: list[ScriptEntry], neighbors: list[ScriptEntry], is_repeat: bool
    ) -> int:
        """Return how many of the first `entries` are done."""
        names, begin_seconds = self._queue.unplaced_names, self._environment.faults.get_time()
        unplaced = [entry.script_id for entry in entries if entry.script_id in names]
        check = ScriptCheck(entries, _CHECK_SECONDS, unplaced=unplaced, neighbors=neighbors)
        result = await self._resolver.read_unless_hung(
            self._call_worker(READ_BACK_SCRIPTS, check, self._check_timeout)
        )
        if result is None:
            return 0
        resolved = await gather_results(
            self._resolver.resolve_script(item, begin_seconds, names.get(item.entry.script_id, ""))
            for item in result.read_backs
            if not (is_repeat and self._is_reported(item.entry))
        )
        self._add_results([result.counts, *resolved], is_repeat)
        if is_repeat:
            return result.script_count
        count_exemption(self._context, UncheckedReason.LARGE_HOLE, result.hole_count)
        for entry in entries[: result.script_count]:  # reservoir sampling
            self._read_count += 1
            if len(self._sample) < _SAMPLE_SCRIPTS:
                self._sample.append(entry)
            elif (index := self._random.randrange(self._read_count)) < _SAMPLE_SCRIPTS:
                self._sample[index] = entry
        return result.script_count

    def _is_reported(self, entry: ScriptEntry) -> bool:
        script_id = entry.script_id
        return script_id in self._queue.reported_ids or script_id in self._resolver.reported_ids

    def _add_results(self, results: list[FileEvidence], is_repeat: bool = False) -> None:
        if is_repeat:  # the scripts have been counted
            results = [FileEvidence(pending_reasons=item.pending_reasons) for item in results]
        self._audit = functools.reduce(FileEvidence.merge_evidence, results, self._audit)

    async def _iterate_directories(self) -> AsyncIterator[list[ScriptEntry]]:
        """Like `_iterate_scripts`, but the scripts of a directory are adjacent in one list."""
        incomplete: dict[str, list[ScriptEntry]] = {}  # by directory
        async for ended in self._iterate_scripts():
            complete = []
            for entry in ended:
                directory = entry.script_id.get_path(self._spec.layout)
                incomplete.setdefault(directory, []).append(entry)
                if len(incomplete[directory]) == SCRIPTS_PER_DIRECTORY:
                    complete += incomplete.pop(directory)
            yield complete
        yield [entry for entries in incomplete.values() for entry in entries]

    async def _iterate_scripts(self) -> AsyncIterator[list[ScriptEntry]]:
        """Yield the last entry of every script."""
        cursor = ScriptCursor()
        end_position = self._progress.audit_position or self._progress.cursor.position
        while cursor.position < end_position:
            request = PageRequest(self._shard, cursor, end_position)
            page = await self._call_worker(READ_SCRIPTS, request, _PAGE_TIMEOUT_SECONDS)
            cursor = page.cursor
            self._add_results([page.counts])
            yield page.ended
        yield cursor.list_running_scripts()

    async def _load_progress(self) -> None:
        async with self._lock:
            if self._is_loaded:
                return
            progress, index = await self._stored.load_value(), self._spec.continuation_index
            if progress.continuation_index != index:
                counts = FileEvidence(gaps=progress.counts.gaps)
                if flags := progress.list_deferred_flags():  # this run decides and counts them
                    calls = CallCounts(read_count=len(flags), fault_read_count=sum(flags))
                    counts = counts.merge_evidence(count_totals(calls))
                progress = structs.replace(
                    progress,
                    continuation_index=index,
                    counts=counts,
                    audit_position=0,
                    unknown_step_seconds=0.0,
                )
            self._progress, self._is_loaded = progress, True

    async def _judge_page(self) -> bool:
        """Return whether it was the last page. The cursor moves once findings are durable."""
        async with self._lock:
            progress, environment = self._progress, self._environment
            request = PageRequest(self._shard, progress.cursor)
            page = await self._call_worker(READ_SCRIPTS, request, _PAGE_TIMEOUT_SECONDS)
            if page.suspects or page.failed_observations or any(map(has_failed_step, page.ended)):
                await environment.refresh_faults()
            counts, undecided = await self._resolve_suspects(page.suspects)
            results = [counts, await count_errors(environment, page)]
            results.append(self._defer_suspects(undecided))  # with no wait until the cursor moves
            if self._spec.continuation_index in progress.end_positions:
                results.append(_count_late_syncs(page.counts))
            else:  # the audit does not cover later entries
                self._record_unknown_steps(page.ended)
            counts = functools.reduce(FileEvidence.merge_evidence, results, page.counts)
            progress.cursor, progress.counts = page.cursor, progress.counts.merge_evidence(counts)
            self._ended += ((entry, not self._has_caught_up) for entry in page.ended)
            self._has_caught_up |= page.is_last
            return page.is_last

    def _record_unknown_steps(self, last_entries: list[ScriptEntry]) -> None:
        """A script that ends as RUNNING has lost its writer, possibly just after a call began."""
        progress, now = self._progress, self._environment.faults.get_time()
        timeout = self._spec.scenario.workload.operation_timeout
        delays = {ScriptOutcome.RUNNING: timeout, ScriptOutcome.FAILED: 0.0}
        for outcome in delays.keys() & {entry.outcome for entry in last_entries}:
            seconds = now + delays[outcome]
            progress.unknown_step_seconds = max(progress.unknown_step_seconds, seconds)

    def _defer_suspects(self, suspects: dict[int, ScriptEntry]) -> FileEvidence:
        """`suspects` are by index in the page at the cursor. Count those beyond the limits."""
        progress, excess_flags = self._progress, []
        for index, entry in suspects.items():
            is_during_fault = entry.observations[0].is_during_fault
            if len(progress.deferred_suspects) < MAX_DEFERRED_ENTRY_COUNT:
                progress.deferred_suspects.append(entry)
            elif len(progress.deferred_references) < MAX_REFERENCE_COUNT:
                reference = SuspectReference(progress.cursor.position, index, is_during_fault)
                progress.deferred_references.append(reference)
            else:
                excess_flags.append(is_during_fault)
        return count_replies(
            excess_flags, UnobservedReason.UNKNOWN_LOCATION, UncheckedReason.FILE_OUTAGE
        )

    async def _retry_deferred_suspects(self) -> bool:
        """Return whether any was decided. References remain only beside a full list of entries."""
        async with self._lock:
            progress, is_changed = self._progress, False
            while progress.deferred_suspects:
                await self._environment.refresh_faults()
                counts, undecided = await self._resolve_suspects(progress.deferred_suspects, True)
                is_changed |= len(undecided) < len(progress.deferred_suspects)
                entries, lost_counts = await self._load_references(len(undecided))
                progress.counts = progress.counts.merge_evidence(counts).merge_evidence(lost_counts)
                progress.deferred_suspects = [*undecided.values(), *entries]
                if not entries:
                    break
            return is_changed

    async def _load_references(self, entry_count: int) -> tuple[list[ScriptEntry], FileEvidence]:
        """Remove the references that fit beside `entry_count` entries, and count the lost ones."""
        references, entries = self._progress.deferred_references, list[ScriptEntry]()
        lost_flags: list[bool] = []
        end = 0
        while batch := references[
            end : end + MAX_DEFERRED_ENTRY_COUNT - entry_count - len(entries)
        ]:
            pairs = list(zip(batch, await load_suspects(batch, self._read_page), strict=True))
            entries += [entry for _, entry in pairs if entry]
            lost_flags += [item.is_during_fault for item, entry in pairs if not entry]
            end += len(batch)
        del references[:end]
        return entries, count_replies(
            lost_flags, UnobservedReason.HISTORY_LOST, UncheckedReason.HISTORY_LOST
        )

    async def _read_page(self, position: int) -> ScriptPage:
        request = PageRequest(self._shard, ScriptCursor(position))
        return await self._call_worker(READ_SCRIPTS, request, _PAGE_TIMEOUT_SECONDS)

    async def _resolve_suspects(
        self, suspects: list[ScriptEntry], is_deferred: bool = False
    ) -> tuple[FileEvidence, dict[int, ScriptEntry]]:
        """Return the counts of the decided `suspects`, and the others by index."""
        results = await gather_results(
            resolve_observation(self._environment, entry, is_deferred) for entry in suspects
        )
        counts = functools.reduce(
            FileEvidence.merge_evidence, filter(None, results), FileEvidence()
        )
        return counts, {i: entry for i, entry in enumerate(suspects) if results[i] is None}

    async def _call_worker(
        self, method: Method[Request, Response], request: Request, timeout: float
    ) -> Response:
        """Stay with a history node until it fails."""
        node_count = self._spec.get_node_count("checker")
        while True:
            name = ProcessKind.JUDGE.get_name((node_index := self._node_index) % node_count)
            try:
                return await self._context.network.call(name, method, request, timeout)
            except RpcError as error:
                logger.info("%s failed on %s: %s", method.name, name, error)
                self._node_index = node_index + 1
                await asyncio.sleep(_RETRY_SECONDS)


def _count_late_syncs(counts: FileEvidence) -> FileEvidence:
    """The audit does not cover the syncs that a lost client host journals after the drain."""
    overall, during_faults = (
        Accounting(
            file_syncs=Account(unchecked={UncheckedReason.CLIENT_HOST_LOST: item.file_syncs.total})
        )
        for item in (counts.accounting, counts.accounting_during_faults)
    )
    return FileEvidence(accounting=overall, accounting_during_faults=during_faults)
