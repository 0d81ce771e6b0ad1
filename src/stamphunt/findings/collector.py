"""Collects the findings of a run in the coordinator.

The notes are the only durable state. A finding enters the ledger once its note is committed, and
a restarted coordinator reads all notes, and then investigates the violations that none covers.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from pathlib import Path

import numpy as np
from msgspec import structs

from stamphunt.findings.attribution import is_server_cut_off
from stamphunt.findings.batch import FindingBatch
from stamphunt.findings.content_changes import ContentChangeFilter
from stamphunt.findings.fault_index import FaultIndex
from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.manifest import (
    DamageFacts,
    DamageManifest,
    ManifestBuilder,
    inherit_actions,
)
from stamphunt.findings.notes import (
    FindingNote,
    compress_note,
    decode_note,
    encode_note,
    split_into_notes,
)
from stamphunt.findings.table import (
    AuditStage,
    FindingFacts,
    FindingTable,
    concatenate_tables,
    extract_facts,
)
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.protocol import EventBatch, EventRequest
from stamphunt.judge.results import ContentChange, Note, Violation
from stamphunt.metadata.chunked_value import ChunkedValue
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.findings import Finding
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import replace_file

_POLL_SECONDS = 5.0
_CONCURRENT_BATCHES = 8
_MAX_BATCH_VIOLATIONS = 4096
_MAX_BATCH_BYTES = 16 << 20  # a scanner keeps as many invalid bytes per scan
_TEMPLATES_PER_STEP = 128
_VERIFIED_SECONDS_KEY = "audit/verified_seconds"
_MANIFEST_KEY = "findings/manifest"


class FindingCollector:
    def __init__(
        self,
        context: NodeContext,
        history: HistoryClient,
        journal: JournalClient,
        investigate: Callable[[Sequence[Violation]], Awaitable[FindingBatch]],
        note_directory: Path | None = None,
        content_changes: ContentChangeFilter | None = None,
        fault_index: FaultIndex | None = None,
    ) -> None:
        """With `note_directory`, notes are files there, and the ledger lacks the journal's."""
        self._spec = context.spec
        self._layout = context.spec.layout
        self._history = history
        self._journal = journal
        self._investigate = investigate
        self._note_directory = note_directory
        self._content_changes = content_changes
        self._fault_index = fault_index
        self._shards = range(self._layout.shard_count)
        self._handled_positions = [0 for _ in self._shards]
        self._complete_positions = [0 for _ in self._shards]
        self._required_positions = [0 for _ in self._shards]
        self._polls: dict[int, asyncio.Future[EventBatch]] = {}
        self._progress = asyncio.Condition()
        self._slots = asyncio.Semaphore(_CONCURRENT_BATCHES)
        self._load_lock = asyncio.Lock()
        self._is_loaded = False
        self._stored_verified_seconds = StoredValue(context.metadata, _VERIFIED_SECONDS_KEY, float)
        # Only in `verify`: see `Finding.verified_seconds`.
        self._verified_seconds: float | None = None
        self._stored_manifest = ChunkedValue(context.metadata, _MANIFEST_KEY, DamageManifest)
        self._manifest = DamageManifest()  # from before this process
        self._manifest_builder = ManifestBuilder(self._layout, context.spec.continuation_index)
        self.audit_stage = AuditStage.LOAD  # of the findings that are reported now
        self.ledger = FindingLedger(
            self._layout, context.spec.scenario.waivers, context.spec.continuation_index
        )
        paths = sorted(note_directory.glob("*.note")) if note_directory else []
        self._note_numbers = itertools.count(int(paths[-1].stem) + 1 if paths else 0)
        for path in paths:
            self._add_note(decode_note(path.read_bytes()))

    async def run(self) -> None:
        """Follow the judges until cancelled."""
        await self.load()
        async with asyncio.TaskGroup() as group:
            if self._content_changes:
                group.create_task(self._content_changes.run())
            for shard in self._shards:
                group.create_task(self._follow_shard(shard))

    async def load(self) -> None:
        """Return once the ledger has the findings of all earlier coordinators."""
        async with self._load_lock:
            if self._is_loaded:
                return
            if self._note_directory is not None or self._spec.continuation_index:
                self._manifest = await self._stored_manifest.load_value()
            if self._note_directory is not None:
                self._verified_seconds = await self._stored_verified_seconds.load_value()
            else:
                positions = await self._history.take_generation()
                await asyncio.gather(*map(self._load_notes, self._shards, positions))
            self._is_loaded = True

    async def record_complete_audit(
        self, begin_seconds: float, script_digests: Mapping[int, set[int]]
    ) -> None:
        """Save the manifest, once `audit_stage` has checked all data since `begin_seconds`.

        `script_digests` are those of the wrong copies that it found, by the script's address.
        """
        await self.load()
        await self._stored_manifest.save_value(
            self._manifest_builder.build_manifest(self._manifest, script_digests, self.audit_stage)
        )
        await self._stored_verified_seconds.save_value(begin_seconds)

    async def import_notes(self, note_directory: Path) -> None:
        """Report the findings of a verification as this run's own."""
        for path in sorted(note_directory.glob("*.note")):
            note = decode_note(path.read_bytes())
            batch = FindingBatch.from_findings(list(note.samples.values()))
            await self.report_batch(batch, [note.table], AuditStage.EARLIER_VERIFICATION)

    async def report(
        self, findings: Sequence[Finding], tables: Sequence[FindingTable] = ()
    ) -> None:
        """Like `report_batch`, for complete findings, and for rows that cannot be sampled."""
        await self.report_batch(FindingBatch.from_findings(findings), tables)

    async def report_batch(
        self,
        batch: FindingBatch,
        tables: Sequence[FindingTable] = (),
        stage: AuditStage | None = None,
    ) -> None:
        """Return once the findings are durable and in the ledger. `stage` is `audit_stage`."""
        stage = self.audit_stage if stage is None else stage
        await self.load()
        table = concatenate_tables([await self._create_table(batch), *tables])
        notes = await self._create_notes(batch, table, stage)
        await asyncio.gather(*itertools.starmap(self._commit_note, notes))

    async def wait_until_caught_up(self, positions: Sequence[int]) -> None:
        """Return once every violation before the generation `positions` is in the ledger."""
        for shard, position in enumerate(positions):
            self._required_positions[shard] = max(self._required_positions[shard], position)
            if poll := self._polls.get(shard):
                poll.cancel()
        async with self._progress:
            await self._progress.wait_for(
                lambda: all(self._complete_positions[s] >= positions[s] for s in self._shards)
            )

    async def _load_notes(self, shard: int, generation: int) -> None:
        async for note in self._iterate_notes(shard, generation):
            self._apply_note(shard, note)

    async def _iterate_notes(self, shard: int, generation: int) -> AsyncIterator[FindingNote]:
        request = EventRequest(shard, 0, generation + 1, notes_only=True, wait_seconds=0.0)
        while True:
            batch = await self._history.get_events(request)
            for event in batch.events:
                assert isinstance(event, Note)
                yield decode_note(event.data)
            if batch.complete_position > generation:
                return
            request.position = batch.next_position

    async def _follow_shard(self, shard: int) -> None:
        position = self._handled_positions[shard]
        while True:
            required = self._required_positions[shard]
            wait_seconds = 0.0 if self._complete_positions[shard] < required else _POLL_SECONDS
            request = EventRequest(shard, position, required, False, wait_seconds)
            poll = asyncio.ensure_future(self._history.get_events(request))
            if wait_seconds:
                self._polls[shard] = poll
            try:
                await asyncio.wait([poll])
            finally:
                poll.cancel()
            if poll.cancelled():
                continue
            batch = poll.result()
            await self._handle_violations(shard, await self._select_violations(shard, batch))
            position = batch.next_position
            async with self._progress:
                self._complete_positions[shard] = max(
                    self._complete_positions[shard], batch.complete_position
                )
                self._progress.notify_all()

    async def _select_violations(self, shard: int, batch: EventBatch) -> list[Violation]:
        """Also apply the notes of `batch`: a dead coordinator's note may be committed late."""
        violations, changes = [], []
        for event in batch.events:
            if isinstance(event, Violation):
                violations.append(event)
            elif isinstance(event, ContentChange):
                changes.append(event)
            else:
                self._apply_note(shard, decode_note(event.data))
        if self._content_changes:
            violations += await self._content_changes.select_violations(shard, changes)
        return sorted(violations, key=lambda item: item.position)

    async def _handle_violations(self, shard: int, violations: list[Violation]) -> None:
        """Investigate batches concurrently, and commit them in the order of their positions."""
        size = min(_MAX_BATCH_VIOLATIONS, _MAX_BATCH_BYTES // self._layout.block_size)

        async def handle_batch(start: int, previous: asyncio.Task[None] | None) -> None:
            end = min(start + size, len(violations))
            async with self._slots:
                batch = await self._investigate(violations[start:end])
                table = await self._create_table(batch)
                if previous:
                    await previous
                notes = await self._create_notes(batch, table, AuditStage.LOAD)
            notes = notes or [(shard, FindingNote(table=concatenate_tables([])))]
            last_position = violations[end - 1].position
            is_whole = end == len(violations) or violations[end].position > last_position
            notes[-1][1].handled_position = last_position + is_whole
            await asyncio.gather(*itertools.starmap(self._commit_note, notes))

        async with asyncio.TaskGroup() as group:
            task = None
            for start in range(0, len(violations), size):
                task = group.create_task(handle_batch(start, task))

    async def _create_table(self, batch: FindingBatch) -> FindingTable:
        if self._fault_index:
            await self._fault_index.update(batch.templates)
        facts = []
        for index, template in enumerate(batch.templates):
            facts.append(extract_facts(self._keep_related_faults(template)))
            if (index + 1) % _TEMPLATES_PER_STEP == 0:
                await asyncio.sleep(0)
        table = FindingTable(facts, batch.template_indexes, batch.addresses, batch.contents)
        if not self._verified_seconds:
            return table

        def create_facts(index: int, is_known: int) -> FindingFacts:
            seconds = None if is_known else self._verified_seconds
            return extract_facts(structs.replace(batch.templates[index], verified_seconds=seconds))

        is_known = np.array(list(map(bool, self._manifest.match_rows(table))), np.int64)
        return table.replace_facts(is_known, create_facts)

    def _keep_related_faults(self, finding: Finding) -> Finding:
        if self._fault_index:
            self._fault_index.add_earlier_faults(finding)
        finding.faults = [e for e in finding.faults if is_server_cut_off(self._spec, e, finding)]
        return finding

    def _add_inherited_actions(self, table: FindingTable) -> FindingTable:
        if not self._manifest.facts:
            return table
        numbers: dict[frozenset[DamageFacts], int] = {}
        variants = [numbers.setdefault(i, len(numbers)) for i in self._manifest.match_rows(table)]
        matches = list(numbers)
        return table.replace_facts(
            np.array(variants, np.int64),
            lambda index, number: inherit_actions(table.facts[index], matches[number]),
        )

    async def _create_notes(
        self, batch: FindingBatch, table: FindingTable, stage: AuditStage
    ) -> list[tuple[int, FindingNote]]:
        """Return the shards and the notes of the new rows. `table` begins with those of `batch`."""
        table = self.ledger.number_rows(self._add_inherited_actions(table), stage)
        rows = np.flatnonzero(self.ledger.select_unrecorded(table))
        candidates = rows[rows < len(batch.addresses)]
        sampled = candidates[self.ledger.admit_samples(table.select_rows(candidates))]
        samples = dict(
            zip(sampled.tolist(), await batch.build_samples(sampled.tolist()), strict=True)
        )
        for row, finding in samples.items():
            facts = table.get_facts(row)
            finding.recurrence, finding.continuation_index = (
                facts.recurrence,
                facts.continuation_index,
            )
            finding.inherited_actions = list(facts.inherited_actions)
            self._keep_related_faults(finding)
        if self._verified_seconds:
            matches = self._manifest.match_rows(table.select_rows(sampled))
            for finding, match in zip(samples.values(), matches, strict=True):
                finding.verified_seconds = None if match else self._verified_seconds
        shards = self._layout.get_shard(table.addresses[rows])
        return [
            (shard, note)
            for shard in np.unique(shards).tolist()
            for note in split_into_notes(table, samples, rows[shards == shard])
        ]

    async def _commit_note(self, shard: int, note: FindingNote) -> None:
        if self._note_directory is None:
            await asyncio.shield(self._journal.append(shard, encode_note(note)))
        else:
            path = self._note_directory / f"{next(self._note_numbers):09}.note"
            with contextlib.suppress(OSError):  # the verdict has reserved space on a full disk
                self._note_directory.mkdir(exist_ok=True)
                replace_file(path, compress_note(note))
        self._apply_note(shard, note)

    def _add_note(self, note: FindingNote) -> None:
        if not self.ledger.select_unrecorded(note.table).any():
            return  # a coordinator also reads its own notes from the journal
        self.ledger.add_table(note.table, note.samples)
        self._manifest_builder.add_table(note.table)

    def _apply_note(self, shard: int, note: FindingNote) -> None:
        self._add_note(note)
        self._handled_positions[shard] = max(self._handled_positions[shard], note.handled_position)
