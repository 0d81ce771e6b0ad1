"""Collects the findings of a run in the coordinator.

The notes are the only durable state. A finding enters the ledger once its note is committed, and
a restarted coordinator reads all notes, and then investigates the violations that none covers.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path

from stamphunt.findings.content_changes import ContentChangeFilter
from stamphunt.findings.inherited_damage import (
    InheritedDamage,
    RemainingDamage,
    ScriptDamage,
    list_comparable_damage,
)
from stamphunt.findings.ledger import BriefFindings, FindingLedger, summarize_finding
from stamphunt.findings.notes import (
    FindingNote,
    compress_note,
    decode_note,
    encode_note,
    partition_violations,
    split_into_notes,
)
from stamphunt.findings.requests import find_request
from stamphunt.findings.violations import build_finding
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.protocol import EventBatch, EventRequest
from stamphunt.judge.results import ContentChange, Note, Violation
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.findings import Finding
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import replace_file

_POLL_SECONDS = 5.0
_CONCURRENT_INVESTIGATIONS = 32
# After this long without catching up, violations are reported without replica evidence.
_MAX_BACKLOG_SECONDS = 60.0
_VIOLATIONS_PER_NOTE = 256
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
        investigate: Callable[[Violation], Awaitable[Finding]],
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
        self._slots = asyncio.Semaphore(_CONCURRENT_INVESTIGATIONS)
        self._load_lock = asyncio.Lock()
        self._has_action_waiver = any(item.action for item in self._spec.scenario.waivers)
        self._is_loaded = note_directory is not None and not self._has_action_waiver
        self._stored_verified_seconds = StoredValue(context.metadata, _VERIFIED_SECONDS_KEY, float)
        # Only in `verify`: see `Finding.verified_seconds`.
        self._verified_seconds: float | None = None
        self._stored_remaining = StoredValue(
            context.metadata, _REMAINING_DAMAGE_KEY, RemainingDamage
        )
        self._stored_script_damage = StoredValue(context.metadata, _SCRIPT_DAMAGE_KEY, ScriptDamage)
        self._script_damage = ScriptDamage()  # the stored value
        self._inherited_damage = InheritedDamage(
            context.spec.scenario.waivers, context.spec.continuation_index
        )
        self._repaired_addresses: set[int] = set()  # not reported since `begin_last_comparison`
        self.ledger = FindingLedger(
            self._layout, context.spec.scenario.waivers, context.spec.continuation_index
        )
        paths = sorted(note_directory.glob("*.note")) if note_directory else []
        self._note_numbers = itertools.count(int(paths[-1].stem) + 1 if paths else 0)
        self._counted_findings: list[BriefFindings] = []  # only in `verify`, with an action waiver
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

        After an unwaived finding, the audit skips data. A counted one has no attribution.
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
            remaining = self._inherited_damage.compute_remaining(
                self.ledger.findings, self._counted_findings
            )
            await self._stored_remaining.save_value(remaining)
        await self._stored_verified_seconds.save_value(begin_seconds)

    def begin_last_comparison(self) -> None:
        """Call it before a run compares all replicas again."""
        if self._has_action_waiver and self._spec.contract.compare_replicas:
            self._repaired_addresses = list_comparable_damage(self._layout, self.ledger.findings)

    async def record_repairs(self) -> None:
        """End the waivers of the blocks that the complete last comparison has found correct."""
        if not self._repaired_addresses or self.ledger.count != self.ledger.waived_count:
            return
        comparable = list_comparable_damage(self._layout, self.ledger.findings)
        remaining, index = await self._stored_remaining.load_value(), self._spec.continuation_index
        remaining.repair_indexes |= dict.fromkeys(self._repaired_addresses & comparable, index)
        await self._stored_remaining.save_value(remaining)

    async def import_notes(self, note_directory: Path) -> None:
        """Report the findings of a verification as this run's own."""
        ledger = FindingLedger(self._layout, self._spec.scenario.waivers)
        brief: list[BriefFindings] = []
        for path in sorted(note_directory.glob("*.note")):
            (note := decode_note(path.read_bytes())).add_to_ledger(ledger)
            brief += (item for item in note.brief if not item.is_duplicate)
        if ledger.count:
            await self.report(ledger.findings, brief, is_imported=True)

    async def report(
        self, findings: Sequence[Finding], brief: Sequence[BriefFindings], is_imported: bool = False
    ) -> None:
        """Return once the findings are durable and in the ledger."""
        await self.load()
        if self._note_directory is None and any(map(self._script_damage.is_outdated_by, findings)):
            await self._save_script_damage(ScriptDamage())
        self._repaired_addresses.difference_update(finding.address for finding in findings)
        for item in brief if self._repaired_addresses else ():
            self._repaired_addresses.difference_update(item.addresses.tolist())
        for finding in findings if self._verified_seconds else ():
            if not self._inherited_damage.is_known(finding):
                finding.verified_seconds = self._verified_seconds
        get_shard = self._layout.get_shard
        brief = [
            item.select_entries(self.ledger.select_new(item.kind, item.addresses, item.contents))
            for item in brief
        ]

        async def report_shard(shard: int) -> None:
            for note in split_into_notes(
                (item for item in findings if get_shard(item.address) == shard),
                (item.select_entries(get_shard(item.addresses) == shard) for item in brief),
            ):
                note.is_imported = is_imported
                await self._commit_note(shard, note)

        await asyncio.gather(*map(report_shard, self._shards))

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
            for finding in note.findings:
                self._inherited_damage.add_finding(finding, note.is_imported)
            if self._note_directory is None:
                self._apply_note(shard, note)
                continue
            for finding in note.findings:
                self._inherited_damage.add_script_finding(finding)
            for item in (*map(summarize_finding, note.findings), *note.brief):
                self._inherited_damage.add_known_damage(item)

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
        backlog_seconds = 0.0
        while True:
            required = self._required_positions[shard]
            wait_seconds = 0.0 if self._complete_positions[shard] < required else _POLL_SECONDS
            request = EventRequest(shard, position, required, False, wait_seconds)
            start = time.monotonic()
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
            backlog_seconds = max(backlog_seconds - (time.monotonic() - start), 0.0)
            start = time.monotonic()
            violations = await self._select_violations(shard, batch)
            deadline = start + _MAX_BACKLOG_SECONDS - backlog_seconds
            await self._handle_violations(shard, violations, deadline)
            backlog_seconds += time.monotonic() - start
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

    async def _handle_violations(
        self, shard: int, violations: list[Violation], deadline: float
    ) -> None:
        """Work in steps, so that findings appear early and the ledger's capacity is current."""
        start = 0
        while start < len(violations):
            has_capacity = self.ledger.has_shared_capacity()
            end = (
                min(start + _VIOLATIONS_PER_NOTE, len(violations))
                if has_capacity
                else len(violations)
            )
            detailed, brief = partition_violations(self.ledger, violations[start:end])
            findings = await asyncio.gather(
                *(self._create_finding(item, deadline) for item in detailed)
            )
            notes = list(split_into_notes(findings, brief)) or [FindingNote()]
            last_position = violations[end - 1].position
            is_whole = end == len(violations) or violations[end].position > last_position
            notes[-1].handled_position = last_position + is_whole
            await asyncio.gather(*(self._commit_note(shard, note) for note in notes))
            start = end

    async def _create_finding(self, violation: Violation, deadline: float) -> Finding:
        async with self._slots:
            if time.monotonic() < deadline:
                finding = await self._investigate(violation)
            else:
                await asyncio.sleep(0)
                finding = build_finding(self._layout, violation)
        if violation.reader:
            finding.request = find_request(self._spec, violation.reader, finding.operations)
        return finding

    async def _commit_note(self, shard: int, note: FindingNote) -> None:
        findings = note.findings
        for finding in findings:
            finding.inherited_actions = self._inherited_damage.list_actions(finding)
        note.admit_findings(self.ledger)
        if self._has_action_waiver and self._note_directory is None:
            # No ledger counts these, but later runs and verifications need their faults.
            duplicates = filter(self.ledger.is_duplicate, findings)
            admit_duplicate = self._inherited_damage.admit_duplicate
            note.findings += [
                item for item in duplicates if admit_duplicate(item, note.is_imported)
            ]
        if self._note_directory is None:
            await asyncio.shield(self._journal.append(shard, encode_note(note)))
        else:
            path = self._note_directory / f"{next(self._note_numbers):09}.note"
            with contextlib.suppress(OSError):  # the verdict has reserved space on a full disk
                self._note_directory.mkdir(exist_ok=True)
                replace_file(path, compress_note(note))
        self._apply_note(shard, note)

    def _add_note(self, note: FindingNote) -> None:
        note.add_to_ledger(self.ledger)
        for finding in note.findings if note.is_imported else ():
            self._inherited_damage.add_finding(finding, is_imported=True)
        if self._has_action_waiver and self._note_directory is not None:
            self._counted_findings += note.brief
        elif self._has_action_waiver:
            for finding in note.findings:
                self._inherited_damage.add_script_finding(finding)

    def _apply_note(self, shard: int, note: FindingNote) -> None:
        self._add_note(note)
        self._handled_positions[shard] = max(self._handled_positions[shard], note.handled_position)
