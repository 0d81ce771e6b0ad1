"""Rechecks the scripts whose copies differ, until they match or their heal deadline has passed.

Nobody tracks the placement of scripted files, so a wrong copy may have just arrived, or may still
get an unknown step. Unless earlier reads rule that out, it gets a heal window from when it was
first seen. That concerns only findings: the heal rule decides whether a heal was in time.
"""

import asyncio
import itertools
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import msgpack, structs

from stamphunt.audit.files.comparison_log import ComparisonLog
from stamphunt.audit.files.environment import FileAuditEnvironment
from stamphunt.audit.files.inspection import FileExtent, ScriptInspection, SuspectScript
from stamphunt.audit.timeouts import (
    MAX_CONFIRMING_READS,
    UNVERSIONED_CONFIRMATIONS,
    BoundedHealDeadline,
    get_final_timeout,
)
from stamphunt.findings.ledger import HEALABLE_KINDS
from stamphunt.judge.files.entries import ScriptEntry, ScriptOutcome
from stamphunt.judge.files.final_state import is_within_file
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.observations import IllegalAnswer
from stamphunt.judge.files.rule import ViolationKind
from stamphunt.judge.heal.scripts import CopyState, ScriptRead
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.findings import Finding, FindingKind
from stamphunt.model.scripted_files import FileLocation
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.transport.method import RpcError

_MAX_SUSPECTS = 4_000
_MAX_EARLY_SUSPECTS = 2_000  # the final audit finds those that do not fit
_MAX_UNREAD_SUSPECTS = _MAX_EARLY_SUSPECTS // 2  # beyond it, no further one waits for its server
_MIN_READ_SPACING_SECONDS = 0.2  # around a deadline
_MIN_DELAY_SECONDS = 0.5
_MAX_DELAY_SECONDS = 30.0
_DELAY_FRACTION = 0.25  # of the time for which a copy has been wrong
_UNFINISHED_STEP_KINDS = ViolationKind.DIVERGED, ViolationKind.TOO_FEW_COPIES  # it can cause them


class _CopyKey(NamedTuple):
    """A heal window starts again when this changes."""

    extent: FileExtent
    server: int | None
    kind: ViolationKind
    state: bytes


@dataclass
class _WrongCopy:
    illegal: IllegalAnswer
    location: FileLocation
    first_seconds: float
    # The copy may replace one of a server that was in a fault or a heal window at that time.
    event_ids: list[str]
    earlier_deadline: float
    follows_command: bool  # which may have moved it, although the shared files stayed
    call_deadline: float = -math.inf  # until when a running step can explain it
    read_seconds: float = -math.inf  # when the last inspection that saw it began
    confirmation_count: int = 0  # by consecutive reads after the deadline, at one location
    finding: Finding | None = None
    is_beyond_file: bool = False  # so it is legal

    @property
    def window_start_seconds(self) -> float:
        return max(self.first_seconds, self.call_deadline)


@dataclass
class _Suspect:
    entry: ScriptEntry
    corrupt_extents: set[FileExtent]  # in the last inspection without errors
    copies: dict[_CopyKey, _WrongCopy] = field(default_factory=dict)
    inspection: ScriptInspection = field(default_factory=ScriptInspection)
    needs_direct_reads: bool = False  # its copies could not be read through the page cache
    call_deadline: float = -math.inf  # when the last step of its killed writer has timed out
    located_seconds: float = math.inf  # every inspection since has returned the same locations
    end_seconds: float = 0.0  # of the script, for the heal rule
    needs_obligation: bool = False  # even if it is right, because it is compared late
    has_obligation: bool = False  # the heal rule waits for its reads

    def get_state(self) -> CopyState:
        copies = self.list_unreported()
        if any(copy.finding for copy in self.copies.values()):
            return CopyState.REPORTED
        if not copies:
            return CopyState.UNREAD if self.inspection.errors else CopyState.RIGHT
        has_unknown_step = self.entry.outcome in (ScriptOutcome.RUNNING, ScriptOutcome.FAILED)
        if all(
            item.is_tail or (has_unknown_step and item.violation.kind in _UNFINISHED_STEP_KINDS)
            for item in (copy.illegal for copy in copies)
        ):
            return CopyState.UNDECIDED
        return CopyState.MISSING if self.inspection.unlisted_counts else CopyState.WRONG

    def list_unreported(self) -> list[_WrongCopy]:
        return [copy for copy in self.copies.values() if not (copy.finding or copy.is_beyond_file)]


class ScriptRecheckQueue:
    def __init__(self, environment: FileAuditEnvironment, comparisons: ComparisonLog) -> None:
        self._environment = environment
        self._comparisons = comparisons
        self._spec = environment.spec
        self._faults = environment.faults
        self._suspects: dict[ScriptId, _Suspect] = {}
        self._tasks: dict[ScriptId, asyncio.Task[None]] = {}  # one that has raised stays
        self._final_audit_begun = asyncio.Event()
        # The results of the final audit, by script.
        self.uncompared_causes: dict[ScriptId, str] = {}
        self.unplaced_names: dict[ScriptId, str] = {}
        self.retried_copy_count = 0
        self.reported_ids: set[ScriptId] = set()
        self.copy_digests: dict[ScriptId, set[int]] = {}  # of the wrong copies of `reported_ids`

    def update_digests(self, script_id: ScriptId, inspection: ScriptInspection) -> None:
        """Damage that has been repaired is new damage if it returns."""
        known = self.copy_digests[script_id] if inspection.errors else set()
        self.copy_digests[script_id] = known | inspection.compute_digests(script_id)

    @property
    def is_busy(self) -> bool:
        return bool(self._tasks)

    @property
    def _is_final(self) -> bool:
        return self._final_audit_begun.is_set()

    def add_early_suspect(
        self, script: SuspectScript, end_seconds: float, is_late: bool = False
    ) -> None:
        if len(self._tasks) >= _MAX_EARLY_SUSPECTS:
            count_exemption(self._environment.context, UncheckedReason.OUTSIDE_SAMPLE)
        elif suspect := self._add_suspect(script):
            suspect.end_seconds, suspect.needs_obligation = end_seconds, is_late

    def resume_scripts(self, entries: list[ScriptEntry]) -> None:
        """Continue with the open obligations of an earlier coordinator."""
        for entry in entries:
            if not self._is_final:
                self._add_suspect(SuspectScript(entry, []))
            if suspect := self._suspects.get(entry.script_id):
                suspect.has_obligation = True

    def begin_final_audit(self) -> None:
        """From now on, reads bypass the page cache, and each recheck has a timeout."""
        self._final_audit_begun.set()

    async def add_final_suspects(self, entries: list[SuspectScript]) -> bool:
        """Return whether the audit should go on: so many results rule out `pass`."""
        for entry in entries:
            self._add_suspect(entry)
        if len(self._tasks) >= _MAX_SUSPECTS:
            await self.wait_until_empty()
        ledger, count = self._environment.ledger, len(self.uncompared_causes | self.unplaced_names)
        return count + len(self.reported_ids) * (ledger.count > ledger.waived_count) < _MAX_SUSPECTS

    async def wait_until_empty(self) -> None:
        await asyncio.gather(*self._tasks.values())

    def cancel_rechecks(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    def get_pending_seconds(self) -> dict[int, float]:
        """Return, by server, since when it has had a wrong copy that is not yet reported."""
        seconds: dict[int, float] = {}
        for suspect in self._suspects.values():
            for copy in suspect.list_unreported():
                for server in copy.location.servers if self._get_deadline(copy) < math.inf else ():
                    seconds[server] = min(seconds.get(server, math.inf), suspect.entry.seconds)
        return seconds

    def _add_suspect(self, script: SuspectScript) -> _Suspect | None:
        """Return None if the queue has the script already."""
        if (script_id := script.entry.script_id) in self._tasks:
            return None
        suspect = self._suspects[script_id] = _Suspect(script.entry, set(script.corrupt_extents))
        if script.entry.outcome is ScriptOutcome.RUNNING:
            timeout = self._spec.scenario.workload.operation_timeout
            suspect.call_deadline = self._faults.get_time() + timeout
        self._tasks[script_id] = asyncio.create_task(self._resolve_suspect(suspect))
        return suspect

    async def _resolve_suspect(self, suspect: _Suspect) -> None:
        while not self._is_final:
            await self._inspect_suspect(suspect, is_final=False)
            self._record_read(suspect, suspect.get_state(), self._opens_obligation(suspect))
            if not all(copy.is_beyond_file for copy in suspect.copies.values()):
                await self._wait_for_recheck(suspect)
            elif not suspect.inspection.errors:
                break
            elif suspect.needs_direct_reads and not (
                suspect.has_obligation and self._is_healing(suspect)
            ):
                count = not suspect.has_obligation
                count_exemption(self._environment.context, UncheckedReason.OUTSIDE_SAMPLE, count)
                self._record_read(suspect, CopyState.ABANDONED)
                break
            else:
                suspect.needs_direct_reads = True
                await self._wait_for_direct_read(suspect)
        if self._is_final:
            await self._audit_suspect(suspect)
        del self._suspects[suspect.entry.script_id], self._tasks[suspect.entry.script_id]

    def _is_healing(self, suspect: _Suspect) -> bool:
        servers = suspect.inspection.list_servers() or None
        return self._faults.health.get_heal_deadline(servers) > self._faults.get_time()

    def _opens_obligation(self, suspect: _Suspect) -> bool:
        """A script that merely could not be read joins the sample only on a faulty server."""
        if suspect.has_obligation or suspect.get_state() == CopyState.REPORTED:
            return False
        if suspect.needs_obligation or suspect.list_unreported():
            return True
        is_unread = bool(suspect.inspection.errors and suspect.inspection.locations)
        return is_unread and len(self._tasks) <= _MAX_UNREAD_SUSPECTS and self._is_healing(suspect)

    def _record_read(self, suspect: _Suspect, state: CopyState, is_first: bool = False) -> None:
        if is_first or suspect.has_obligation:
            entry, servers = suspect.entry, tuple(sorted(suspect.inspection.list_servers()))
            times = self._faults.get_time(), suspect.end_seconds
            read = ScriptRead(entry.script_id, state, servers, *times, entry if is_first else None)
            self._comparisons.record_read(read)
            suspect.has_obligation = not state.is_final

    async def _wait_for_direct_read(self, suspect: _Suspect) -> None:
        """It could hide a missing fsync, so it waits like that of a block."""
        health, window = self._faults.health, self._spec.contract.heal_window
        start_seconds, servers = self._faults.get_time(), suspect.inspection.list_servers() or None
        while not self._is_final:
            await asyncio.sleep(_MIN_DELAY_SECONDS)
            due_seconds = start_seconds + window
            if suspect.has_obligation:
                fault_end = health.get_last_fault_end(servers)
                due_seconds = max(start_seconds + window / 4, fault_end + window / 2)
            if self._faults.get_time() >= due_seconds:
                return

    async def _audit_suspect(self, suspect: _Suspect) -> None:
        health, script_id = self._faults.health, suspect.entry.script_id
        heal_deadline = BoundedHealDeadline(health, self._faults.get_time())
        move_count, healed_seconds, digests = 0, -math.inf, set[int]()
        for read_count in itertools.count():
            locations, read_seconds = suspect.inspection.locations, self._faults.get_time()
            await self._inspect_suspect(suspect, is_final=True)
            self._record_read(suspect, suspect.get_state())
            inspection, is_waiting = suspect.inspection, bool(suspect.list_unreported())
            servers = inspection.list_servers()
            digests |= inspection.compute_digests(script_id)
            # A copy that is right now can still be damaged by the heal.
            is_healing = bool(servers) and health.get_heal_deadline(servers) > read_seconds
            move_count += bool(locations and inspection.locations not in (locations, {}))
            if not (is_waiting or is_healing or inspection.errors):
                break
            call_deadlines = (copy.call_deadline for copy in suspect.list_unreported())
            healed_seconds = max([healed_seconds, heal_deadline.refresh_seconds(), *call_deadlines])
            window = self._spec.contract.heal_window + self._spec.contract.metadata_cache_window
            timeout = get_final_timeout(self._spec) + is_waiting * window
            is_late = self._faults.get_time() > health.compute_deadline(
                None, healed_seconds, timeout
            )
            # Among many suspects, a confirmation may have had to wait for its turn.
            is_confirmable = not inspection.errors and self._is_due(suspect)
            if is_late and not (is_confirmable and read_count < 2 * UNVERSIONED_CONFIRMATIONS):
                cause = "a mismatch is within a fault or its heal window"
                if not is_waiting:
                    cause = "one of its servers is in a fault or its heal window"
                elif 2 * move_count > read_count:
                    cause = "its copies kept moving while they were read"
                self.uncompared_causes[script_id] = next(iter(inspection.errors), cause)
                return
            await self._wait_for_recheck(suspect)
        self.retried_copy_count += len(inspection.copies)
        if any(copy.finding for copy in suspect.copies.values()):
            self.reported_ids.add(script_id)
            self.copy_digests.setdefault(script_id, set()).update(digests)
        if inspection.unplaced_name:
            self.unplaced_names[script_id] = inspection.unplaced_name

    async def _wait_for_recheck(self, suspect: _Suspect) -> None:
        """During the load, nothing is read while all wrong copies are in a fault."""
        is_confirming = any(copy.confirmation_count for copy in suspect.list_unreported())
        if is_confirming and not suspect.inspection.errors and self._is_due(suspect):
            return
        is_final, start_seconds = self._is_final, self._faults.get_time()
        while is_final == self._is_final:
            due_times = (self._get_recheck_time(copy) for copy in suspect.copies.values())
            due_seconds = min(due_times, default=start_seconds)
            if is_final:
                due_seconds = min(due_seconds, start_seconds + get_final_timeout(self._spec) / 8)
            deadlines = map(self._get_deadline, () if is_final else suspect.list_unreported())
            remaining = min(deadlines, default=math.inf) - self._faults.get_time()
            await asyncio.sleep(min(max(remaining, _MIN_READ_SPACING_SECONDS), _MIN_DELAY_SECONDS))
            if self._faults.get_time() >= due_seconds:
                return

    def _is_due(self, suspect: _Suspect) -> bool:
        now = self._faults.get_time()
        return any(self._get_deadline(copy) <= now for copy in suspect.list_unreported())

    def _get_recheck_time(self, copy: _WrongCopy) -> float:
        fault_end = self._faults.health.get_last_fault_end(copy.location.servers)
        origin = max(copy.first_seconds, fault_end)
        delay = min(max(0.0, copy.read_seconds - origin) * _DELAY_FRACTION, _MAX_DELAY_SECONDS)
        due_seconds = max(origin, copy.read_seconds) + delay
        is_decided = copy.finding or copy.is_beyond_file
        return due_seconds if is_decided else min(due_seconds, self._get_deadline(copy))

    def _get_deadline(self, copy: _WrongCopy) -> float:
        """Return from when the copy must be right: infinity during a fault."""
        health, is_final = self._faults.health, self._is_final
        is_unlisted = copy.illegal.violation.kind is ViolationKind.TOO_FEW_COPIES
        servers = None if is_unlisted else copy.location.servers
        may_have_moved = is_final or copy.follows_command or self._environment.may_move_copies()
        contract = self._spec.contract
        window = contract.heal_window + copy.illegal.is_tail * contract.metadata_cache_window
        deadlines = [
            copy.earlier_deadline if may_have_moved else 0.0,
            health.get_heal_deadline(servers),
            health.compute_deadline(servers, copy.window_start_seconds, window),
        ]
        if max(deadlines) == math.inf:
            return math.inf
        for event in filter(None, map(health.get_event, copy.event_ids)):
            if event.role == "server" and not may_have_moved:
                continue
            if (end := event.end_seconds) is not None:
                deadlines.append(health.compute_deadline(servers, end, event.heal_window_seconds))
            elif not is_final or event.action == "command":  # otherwise it may never end
                return math.inf
        return max(deadlines)

    async def _read_copies(self, suspect: _Suspect, is_cached: bool) -> ScriptInspection:
        """Corrupt bytes may show only in some reads, so one correct read does not clear them."""
        for _ in range(MAX_CONFIRMING_READS if suspect.corrupt_extents else 1):
            inspection = await self._environment.inspect_copies(suspect.entry, is_cached)
            if inspection.errors:
                return inspection
            if suspect.corrupt_extents.intersection(inspection.list_corrupt_extents()):
                break
        suspect.corrupt_extents = set(inspection.list_corrupt_extents())
        return inspection

    async def _inspect_suspect(self, suspect: _Suspect, is_final: bool) -> None:
        """Report a copy that two reads after its deadline found wrong, at the same location."""
        environment, begin_seconds = self._environment, self._faults.get_time()
        is_cached = not (is_final or suspect.needs_direct_reads or self._is_due(suspect))
        inspection = await self._read_copies(suspect, is_cached)
        if is_final or inspection.locations != suspect.inspection.locations:
            suspect.located_seconds = self._faults.get_time()
        suspect.inspection = inspection
        previous, suspect.copies = suspect.copies, {}
        candidates: list[tuple[_WrongCopy, float]] = []
        items = [(key, item) for key, answers in inspection.copies.items() for item in answers]
        for (extent, server), illegal in items:
            location = inspection.locations[extent]
            if (key := _make_key(extent, location, server, illegal)) in suspect.copies:
                continue
            copy = previous.pop(key, None) or self._create_copy(suspect, illegal, location)
            if copy.is_beyond_file and copy.illegal != illegal:
                copy = self._create_copy(suspect, illegal, location)
            is_extended = illegal.violation.start < copy.illegal.violation.start
            if copy.finding and is_extended and self._has_later_fault(copy.finding, location):
                copy.finding = None  # the new fault may have caused another kind of damage
            if copy.location == location and not (copy.finding or copy.is_beyond_file or is_cached):
                candidates.append((copy, copy.read_seconds))
            else:
                copy.confirmation_count = 0
            copy.illegal, copy.location, copy.read_seconds = illegal, location, begin_seconds
            suspect.copies[key] = copy
        findings: list[Finding] = []
        if inspection.errors or suspect.copies:  # a script heals as a whole, like its findings
            kept = {
                key: copy for key, copy in previous.items() if copy.finding or inspection.errors
            }
            suspect.copies |= kept
            for copy in kept.values():
                copy.read_seconds = begin_seconds if copy.finding else copy.read_seconds
        else:
            if any(copy.finding for copy in previous.values()):
                await environment.refresh_faults()  # an unreported crash may have repaired it
            heals = (self._build_late_heal(suspect.entry, copy) for copy in previous.values())
            findings = list(filter(None, heals))
        if any(self._get_deadline(copy) <= seconds for copy, seconds in candidates):
            await environment.refresh_faults()
            confirmed = []
            for copy in (item for item, at in candidates if self._get_deadline(item) <= at):
                copy.confirmation_count += 1
                may_have_moved = not copy.location.version and (
                    environment.moves_extents or not copy.illegal.answer.exists
                )
                if not may_have_moved or copy.confirmation_count >= UNVERSIONED_CONFIRMATIONS:
                    confirmed.append(copy)
            for copy in await self._select_within_files(suspect, confirmed):
                copy.finding = environment.reporter.build_finding(
                    suspect.entry, copy.illegal, "audit", inspection
                )
                findings.append(structs.replace(copy.finding))
                suspect.needs_direct_reads = True  # only those search the holes
        if findings:
            await environment.reporter.report_findings(findings)

    async def _select_within_files(
        self, suspect: _Suspect, confirmed: list[_WrongCopy]
    ) -> list[_WrongCopy]:
        """A tail needs a `stat`, which may repair the script. So all copies are confirmed first."""
        selected = [copy for copy in confirmed if not copy.illegal.is_tail]
        if suspect.inspection.errors or len(confirmed) < len(suspect.list_unreported()):
            return selected
        for copy in (item for item in confirmed if item.illegal.is_tail):
            name = copy.illegal.query.name
            try:
                size = await self._environment.inspector.query_size(suspect.entry, name)
            except RpcError as error:
                suspect.inspection.errors.append(f"the stat of {name} failed: {error}")
                break
            copy.is_beyond_file = not is_within_file(copy.illegal, size)
            if copy.is_beyond_file:
                count_exemption(self._environment.context, UncheckedReason.BEYOND_FILE_SIZE)
            else:
                selected.append(copy)
        return selected

    def _create_copy(
        self, suspect: _Suspect, illegal: IllegalAnswer, location: FileLocation
    ) -> _WrongCopy:
        """The writer's host counts too, because an unknown step can wait there."""
        entry = suspect.entry
        health, host = self._faults.health, entry.client_index % self._spec.get_node_count("client")
        is_diverged = illegal.violation.kind is ViolationKind.DIVERGED
        event_ids = [
            event.id
            for event in health.get_open_events()
            if event.role == "server"
            or (is_diverged and (event.role, event.index) == ("client", host))
        ]
        earlier_deadline = health.get_heal_deadline(None, ended_only=True)
        actions = {event.action for event in health.get_recent_events(entry.begin_seconds)}
        follows_command, first_seconds = "command" in actions, self._faults.get_time()
        may_be_running = illegal.violation.kind in _UNFINISHED_STEP_KINDS
        call_deadline = suspect.call_deadline if may_be_running else -math.inf
        may_be_new = not location.version and (
            follows_command or self._environment.may_move_copies()
        )
        if not (may_be_new or may_be_running or illegal.is_tail):
            first_seconds = min(first_seconds, suspect.located_seconds)
        return _WrongCopy(
            illegal,
            location,
            first_seconds,
            event_ids,
            earlier_deadline,
            follows_command,
            call_deadline,
        )

    def _has_later_fault(self, finding: Finding, location: FileLocation) -> bool:
        """The counts of an event still change after its end, so only IDs are compared."""
        last_events = self._faults.health.get_last_events(location.servers, 1)
        return [item.id for item in last_events] != [item.id for item in finding.faults[-1:]]

    def _build_late_heal(self, entry: ScriptEntry, copy: _WrongCopy) -> Finding | None:
        """A copy that is right only after another fault has not healed by itself."""
        finding, health, servers = copy.finding, self._faults.health, copy.location.servers
        if not finding or finding.kind not in HEALABLE_KINDS:
            return None
        is_lost = len(finding.list_wrong_servers()) == len(servers)
        if is_lost or self._has_later_fault(finding, copy.location):
            return None
        is_current = entry.continuation_index == self._spec.continuation_index
        origin = max(
            entry.seconds if is_current else copy.first_seconds, health.get_last_fault_end(servers)
        )
        heal_seconds = round(self._faults.get_time() - origin, 3)
        summary = f"{finding.summary} The copy was correct after {heal_seconds:.1f} s."
        return structs.replace(
            finding, kind=FindingKind.LATE_HEAL, heal_seconds=heal_seconds, summary=summary
        )


def _make_key(
    extent: FileExtent, location: FileLocation, server: int, illegal: IllegalAnswer
) -> _CopyKey:
    """Each unknown step that lands makes a new divergence. Corrupt bytes stay so when they move."""
    kind = illegal.violation.kind
    if kind is ViolationKind.TOO_FEW_COPIES:
        # Between two locations, the extent may have had all of its copies.
        return _CopyKey(extent, server, kind, msgpack.encode(location))
    if illegal.violation.has_unknown_bytes:  # each tail may lie within the file or beyond it
        offset = illegal.violation.start * illegal.is_tail
        return _CopyKey(extent, None, kind, msgpack.encode(offset))
    is_diverged = kind is ViolationKind.DIVERGED
    return _CopyKey(extent, server, kind, msgpack.encode(illegal.answer) if is_diverged else b"")
