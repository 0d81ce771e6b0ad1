"""Collects the findings of a run in the coordinator.

The notes are the only durable state. A finding enters the ledger once its note is committed, and
a restarted coordinator reads all notes, and then investigates the violations that none covers.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path

import numpy as np
from msgspec import structs

from stamphunt.findings.attribution import is_server_cut_off
from stamphunt.findings.batch import FindingBatch
from stamphunt.findings.content_changes import ContentChangeFilter
from stamphunt.findings.inherited_damage import (
    ComparableDamage,
    InheritedDamage,
    RemainingDamage,
    ScriptDamage,
)
from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.notes import (
    FindingNote,
    compress_note,
    decode_note,
    encode_note,
    split_into_notes,
)
from stamphunt.findings.table import FindingFacts, FindingTable, concatenate_tables, extract_facts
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
_REMAINING_DAMAGE_KEY = "findings/remaining_damage"
_SCRIPT_DAMAGE_KEY = "findings/script_damage"
_MAX_SCRIPT_DIGEST_COUNT = 100_000  # more could exceed a request of etcd


class FindingCollector:
    def __init__(
        self,
        context: NodeContext,
        history: HistoryClient,
        journal: JournalClient,
        investigate: Callable[[Sequence[Violation]], Awaitable[FindingBatch]],
        note_directory: Path | None = None,
        content_changes: ContentChangeFilter | None = None,
    ) -> None:
        """With `note_directory`, notes are files there, and the ledger lacks the journal's."""
        self._spec = context.spec
        self._layout = context.spec.layout
        self._history = history
        self._journal = journal
        self._investigate = investigate
        self._note_directory = note_directory
        self._content_changes = content_changes
        self._shards = range(self._layout.shard_count)
        self._handled_positions = [0 for _ in self._shards]
        self._complete_positions = [0 for _ in self._shards]
        self._required_positions = [0 for _ in self._shards]
        self._polls: dict[int, asyncio.Future[EventBatch]] = {}
        self._progress = asyncio.Condition()
        self._slots = asyncio.Semaphore(_CONCURRENT_BATCHES)
        self._load_lock = asyncio.Lock()
        self._has_action_waiver = any(item.action for item in self._spec.scenario.waivers)
        self._is_loaded = note_directory is not None and not self._has_action_waiver
        self._stored_verified_seconds = StoredValue(context.metadata, _VERIFIED_SECONDS_KEY, float)
        # Only in `verify`: see `Finding.verified_seconds`.
        self._verified_seconds: float | None = None
        self._stored_remaining = ChunkedValue(
            context.metadata, _REMAINING_DAMAGE_KEY, RemainingDamage
        )
        self._stored_script_damage = StoredValue(context.metadata, _SCRIPT_DAMAGE_KEY, ScriptDamage)
        self._script_damage = ScriptDamage()  # the stored value
        self._inherited_damage = InheritedDamage(
            context.spec.scenario.waivers, context.spec.continuation_index
        )
        self._comparable_damage = ComparableDamage(self._layout)  # only with an action waiver
        self._repaired_addresses: set[int] = set()  # not reported since `begin_last_comparison`
        self.ledger = FindingLedger(
            self._layout, context.spec.scenario.waivers, context.spec.continuation_index
        )
        paths = sorted(note_directory.glob("*.note")) if note_directory else []
        self._note_numbers = itertools.count(int(paths[-1].stem) + 1 if paths else 0)
        self._verified_tables: list[FindingTable] = []  # only in `verify`, with an action waiver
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
            if not self._is_loaded:
                if self._has_action_waiver:
                    self._inherited_damage.remaining = await self._stored_remaining.load_value()
                    self._script_damage = await self._stored_script_damage.load_value()
                    self._inherited_damage.script_damage = self._script_damage
                positions = await self._history.take_generation()
                await asyncio.gather(*map(self._load_notes, self._shards, positions))
                if self._note_directory is not None:
                    self._verified_seconds = await self._stored_verified_seconds.load_value()
                self._is_loaded = True

    def can_record_damage(self) -> bool:
        """Return whether a waiver has an `action`, and the ledger can show all remaining damage.

        After an unwaived finding, the audit skips data.
        """
        return self._has_action_waiver and not any(
            item.waiver is None or item.unattributed_count for item in self.ledger.get_groups()
        )

    async def record_script_damage(self, copy_digests: set[int]) -> None:
        """A complete audit of the scripted files has found only the wrong copies `copy_digests`."""
        if self.can_record_damage() and len(copy_digests) <= _MAX_SCRIPT_DIGEST_COUNT:
            await self._save_script_damage(ScriptDamage(set(copy_digests)))

    async def _save_script_damage(self, damage: ScriptDamage) -> None:
        await self._stored_script_damage.save_value(damage)
        self._script_damage = damage

    async def record_complete_audit(self, begin_seconds: float) -> None:
        """An audit has checked all data since `begin_seconds`, and its findings are durable."""
        if not self._has_action_waiver:
            return
        if self._note_directory is not None:
            await self.load()
            if not self.can_record_damage():
                return
            rows = concatenate_tables(self._verified_tables).iterate_rows()
            remaining = self._inherited_damage.compute_remaining(rows)
            await self._stored_remaining.save_value(remaining)
        await self._stored_verified_seconds.save_value(begin_seconds)

    def begin_last_comparison(self) -> None:
        """Call it before a run compares all replicas again."""
        if self._has_action_waiver and self._spec.contract.compare_replicas:
            self._repaired_addresses = self._comparable_damage.list_addresses(
                self.ledger.get_groups()
            )

    async def record_repairs(self) -> None:
        """End the waivers of the blocks that the complete last comparison has found correct."""
        if not self._repaired_addresses or self.ledger.count != self.ledger.waived_count:
            return
        comparable = self._comparable_damage.list_addresses(self.ledger.get_groups())
        remaining, index = await self._stored_remaining.load_value(), self._spec.continuation_index
        remaining.repair_indexes |= dict.fromkeys(self._repaired_addresses & comparable, index)
        await self._stored_remaining.save_value(remaining)

    async def import_notes(self, note_directory: Path) -> None:
        """Report the findings of a verification as this run's own."""
        for path in sorted(note_directory.glob("*.note")):
            note = decode_note(path.read_bytes())
            await self.report(list(note.samples.values()), [note.table], is_imported=True)

    async def report(
        self,
        findings: Sequence[Finding],
        tables: Sequence[FindingTable] = (),
        is_imported: bool = False,
    ) -> None:
        """Like `report_batch`, for complete findings, and for rows that cannot be sampled."""
        await self.report_batch(FindingBatch.from_findings(findings), tables, is_imported)

    async def report_batch(
        self, batch: FindingBatch, tables: Sequence[FindingTable] = (), is_imported: bool = False
    ) -> None:
        """Return once the findings are durable and in the ledger."""
        await self.load()
        table = concatenate_tables([await self._create_table(batch), *tables])
        if self._note_directory is None and any(
            map(self._script_damage.is_outdated_by, table.facts)
        ):
            await self._save_script_damage(ScriptDamage())
        if self._repaired_addresses:
            self._repaired_addresses.difference_update(table.addresses.tolist())
        notes = await self._create_notes(batch, table)
        for _, note in notes:
            note.is_imported = is_imported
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
            self._inherited_damage.add_table(note.table, note.is_imported)
            if self._note_directory is None:
                self._apply_note(shard, note)
            else:
                self._inherited_damage.add_script_rows(note.table)
                self._inherited_damage.add_known_damage(note.table)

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
                notes = await self._create_notes(batch, table)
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
        facts = []
        for index, template in enumerate(batch.templates):
            facts.append(extract_facts(self._drop_unrelated_faults(template)))
            if (index + 1) % _TEMPLATES_PER_STEP == 0:
                await asyncio.sleep(0)
        table = FindingTable(facts, batch.template_indexes, batch.addresses, batch.contents)
        if not self._verified_seconds:
            return table

        def create_facts(index: int, is_known: int) -> FindingFacts:
            seconds = None if is_known else self._verified_seconds
            return extract_facts(structs.replace(batch.templates[index], verified_seconds=seconds))

        is_known = self._inherited_damage.select_known(table)
        return table.replace_facts(is_known.astype(np.int64), create_facts)

    def _drop_unrelated_faults(self, finding: Finding) -> Finding:
        finding.faults = [e for e in finding.faults if is_server_cut_off(self._spec, e, finding)]
        return finding

    def _add_inherited_actions(self, table: FindingTable) -> FindingTable:
        if not self._inherited_damage.has_damage:
            return table
        numbers: dict[tuple[str, ...], int] = {}
        variants = [
            numbers.setdefault(tuple(self._inherited_damage.list_actions(row)), len(numbers))
            for row in table.iterate_rows()
        ]
        actions = list(numbers)
        return table.replace_facts(
            np.array(variants, np.int64),
            lambda index, number: structs.replace(
                table.facts[index], inherited_actions=actions[number]
            ),
        )

    async def _create_notes(
        self, batch: FindingBatch, table: FindingTable
    ) -> list[tuple[int, FindingNote]]:
        """Return the shards and the notes of the new rows. `table` begins with those of `batch`."""
        table = self.ledger.number_rows(self._add_inherited_actions(table))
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
            self._drop_unrelated_faults(finding)
        if self._verified_seconds:
            is_known = self._inherited_damage.select_known(table.select_rows(sampled))
            for row in sampled[~is_known].tolist():
                samples[row].verified_seconds = self._verified_seconds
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
        if note.is_imported:
            self._inherited_damage.add_table(note.table, is_imported=True)
        if self._has_action_waiver and self._note_directory is not None:
            self._verified_tables.append(note.table)
        elif self._has_action_waiver:
            self._inherited_damage.add_script_rows(note.table)
            self._comparable_damage.add_table(note.table)

    def _apply_note(self, shard: int, note: FindingNote) -> None:
        self._add_note(note)
        self._handled_positions[shard] = max(self._handled_positions[shard], note.handled_position)
