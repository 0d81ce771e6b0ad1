"""The heal rule. An obligation is opened by a log record, and closed only by a log record.

It has no I/O and no clock. Its results do not depend on how the log is divided, or on checkpoints.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field, structs

from stamphunt.judge.heal.changes import BlockChanges
from stamphunt.judge.heal.copies import (
    BlockState,
    has_equal_legal_copies,
    lacks_copy,
    list_wrong_copies,
)
from stamphunt.judge.heal.deadlines import (
    Bound,
    FaultHistory,
    compute_resolution,
    compute_retention,
    convert_seconds,
)
from stamphunt.judge.heal.fault_heals import FaultHeal, has_heal, list_initial_faults
from stamphunt.judge.heal.obligation import BlockObligation, HealResult
from stamphunt.judge.heal.records import (
    NEVER,
    NO_SERVER,
    BlockObservation,
    ObservationPeriod,
    ReplicaObservation,
)
from stamphunt.judge.heal.scripts import (
    CopyState,
    ScriptComparisons,
    ScriptObligations,
    apply_script_read,
)
from stamphunt.judge.heal.violations import (
    ReplicaViolation,
    ViolationTable,
    compute_watch_duration,
)
from stamphunt.judge.results import UNFENCED_UNKNOWN
from stamphunt.model.arrays import RecordArray
from stamphunt.model.content import ZEROS
from stamphunt.model.fault_log import FaultInterval, FaultUpdate
from stamphunt.model.obligations import (
    AccountName,
    ObligationAccount,
    ObligationResult,
    Obligations,
    UnobservedReason,
)

# One row for each block of a write's outcome or fence.
WRITE_DTYPE = np.dtype(
    [("address", "<i8"), ("position", "<i8"), ("log_position", "<i8"), ("is_acknowledged", "?")]
)
MAX_OBLIGATIONS = 1 << 17  # of blocks that have not matched. Further ones are UNOBSERVED.

_HARMLESS_RESULTS = ObligationResult.MET, ObligationResult.SUPERSEDED
_MAX_UNREAD_WRITES = 1 << 18
# The sample of the writes that were not acknowledged: this many at once, and one per interval.
_UNACKNOWLEDGED_BURST = 1024
_UNACKNOWLEDGED_INTERVAL = convert_seconds(0.04)
# Per fault update, of the closed blocks that wait for the watermark. A new fault can excuse one.
_MAX_EARLY_DECISIONS = 128
_MAX_COUNTED_EXTENTS = 1 << 16  # that are remembered, so that a missing copy counts once


class JudgedObservation(NamedTuple):
    observation: ReplicaObservation
    states: Sequence[BlockState]  # of `observation.blocks`, at `position`
    position: int


class PeriodChange(NamedTuple):
    period: ObservationPeriod
    log_position: int


HealRecord = (
    RecordArray
    | FaultUpdate
    | JudgedObservation
    | PeriodChange
    | ReplicaViolation
    | ScriptComparisons
)


class HealState(Struct):
    """Everything that the rule derives from a log."""

    faults: FaultHistory = field(default_factory=FaultHistory)
    period: ObservationPeriod | None = None
    failure: UnobservedReason | None = None  # it replaces every further result of the period
    summarized_log_position: int = 0  # the end of the furthest MatchSummary
    unread_writes: bytearray = bytearray()  # rows of WRITE_DTYPE that no read has covered
    open_blocks: dict[int, BlockObligation] = {}  # by address
    closed_blocks: list[BlockObligation] = []  # whose results wait for the fault watermark
    fault_heals: dict[str, FaultHeal] = {}
    swept_at: int = 0
    next_sample_position: int = 0  # from which an unacknowledged write is in the sample
    accounts: Obligations = {}  # of the blocks
    heal_results: list[tuple[str, str, HealResult | None]] = []  # with a fault's ID and action
    violations: ViolationTable = field(default_factory=ViolationTable)
    counted_extents: dict[int, HealResult] = {}  # the last result of each in MISSING_COPIES
    scripts: ScriptObligations = field(default_factory=ScriptObligations)
    covered_write_count: int = 0  # of the writes that an observation has covered
    sampled_write_count: int = 0  # of those that were in its sample


class HealChecker:
    def __init__(self, state: HealState | None = None) -> None:
        self.state = state or HealState()
        # It must get each block whose obligation or violation is new, changed or gone.
        self.changes = BlockChanges()
        self._results: list[HealResult] = []
        self._heals_by_server: dict[int, list[FaultHeal]] = {}
        self._index_heals()

    @property
    def is_observing(self) -> bool:
        return self.state.period is not None and self.state.period.is_open

    @property
    def window(self) -> int:
        return convert_seconds(self.state.period.heal_window_seconds if self.state.period else 0)

    def apply_record(self, record: HealRecord) -> list[HealResult]:
        """Return the results that `record` decides, apart from those that only add to a count."""
        if isinstance(record, PeriodChange):
            self._apply_period(*record)
        elif isinstance(record, FaultUpdate):
            self._apply_faults(record)
        elif self.is_observing and isinstance(record, JudgedObservation):
            self._apply_observation(*record)
        elif self.is_observing and isinstance(record, ReplicaViolation):
            self._apply_audit_violation(record)
            self.changes.add_address(record.found.address)
        elif self.is_observing and isinstance(record, ScriptComparisons):
            self._apply_scripts(record)
        elif self.is_observing and isinstance(record, np.ndarray):
            self.state.unread_writes += record.tobytes()
        results, self._results = self._results, []
        return results

    def replace_state(self, state: HealState) -> None:
        self.state = state
        self.changes.drop_readers()
        self._index_heals()

    def get_unread_writes(self) -> RecordArray:
        return np.frombuffer(bytes(self.state.unread_writes), WRITE_DTYPE)

    def list_healing_servers(self) -> list[int]:
        """Return those with a fault whose heal is not decided."""
        return list(self._heals_by_server)

    def _apply_period(self, period: ObservationPeriod, log_position: int) -> None:
        state, current = self.state, self.state.period
        state.faults.record_instant(period.created_at)
        self.changes.drop_readers()
        if current is None or period.continuation_index > current.continuation_index:
            self.state = HealState(state.faults, period, summarized_log_position=log_position)
            state.faults.max_stall_fraction = period.max_stall_fraction
            self._update_heals(list_initial_faults(state.faults, period))
        elif period.continuation_index == current.continuation_index and not period.is_open:
            state.period = period
            if current.is_open:
                self._close_all(period.created_at.time)

    def _apply_faults(self, update: FaultUpdate) -> None:
        state, now = self.state, update.created_at.time
        intervals = state.faults.apply_update(update)
        if not self.is_observing:
            return
        self._update_heals(intervals)
        for address in list(state.violations.repaired):
            self._decide_late_heal(address)
        self._decide_blocks()
        self._open_unacknowledged_writes()
        if now >= state.swept_at + compute_resolution(self.window):
            state.swept_at, writes = now, self.get_unread_writes()
            # A failover of the reference clock skips minutes, in which no write has aged.
            epoch_begin = state.faults.epochs[update.created_at.epoch][0]
            ages = now - np.maximum(writes["position"], epoch_begin)
            is_expired = ages > compute_retention(self.window)
            is_expired[:-_MAX_UNREAD_WRITES] = True
            self._expire_writes(writes[is_expired])
            state.unread_writes = bytearray(writes[~is_expired].tobytes())
            self.changes.drop_readers(MAX_OBLIGATIONS)
            self._expire_watches(now - compute_watch_duration(self.window))
            self._decide_heals(state.faults.table.watermark.time)
            state.faults.remove_expired(state.faults.get_watermark(None), self.window)

    def _apply_scripts(self, comparisons: ScriptComparisons) -> None:
        scripts, (earliest, latest) = self.state.scripts, comparisons.origins
        if comparisons.created_at <= scripts.last.created_at:
            return
        scripts.last = structs.replace(comparisons, reads=[])
        self.state.faults.record_instant(comparisons.created_at)
        self._add_count(AccountName.SCRIPTED_COPIES, ObligationResult.MET, comparisons.match_count)
        for read in comparisons.reads:
            key, now = read.script_id, latest + convert_seconds(read.end_seconds)
            if read.entry and key not in scripts.open_scripts:
                start = earliest + convert_seconds(read.changed_seconds)
                address = -1 - (key.writer << 32 | key.number)
                scripts.open_scripts[key] = read.entry, BlockObligation(address, start, start, now)
            if key not in scripts.open_scripts:
                continue
            apply_script_read(block := scripts.open_scripts[key][1], read, now)
            if read.state == CopyState.RIGHT:
                self._close_obligation(block, now, is_overwritten=False)
            elif read.state == CopyState.REPORTED:
                result = HealResult(block.account, block.address, ObligationResult.VIOLATED)
                self._record_result(block, result)
            elif read.state == CopyState.ABANDONED:
                self._abandon_block(block, block.reason, now)
            if read.state.is_final:
                del scripts.open_scripts[key]

    def _list_open_obligations(self) -> list[BlockObligation]:
        scripts = self.state.scripts.open_scripts.values()
        return [*self.state.open_blocks.values(), *(item for _, item in scripts)]

    def _apply_observation(
        self, read: ReplicaObservation, states: Sequence[BlockState], position: int
    ) -> None:
        state = self.state
        state.faults.record_instant(read.end, read.epoch_change)
        self._open_unacknowledged_writes()
        writes, blocks = self.get_unread_writes(), {item.address: item for item in read.blocks}
        start, end = read.expired_times
        is_expired = (start <= writes["position"]) & (writes["position"] < end)
        is_listed = np.isin(writes["address"], np.fromiter(blocks, np.int64)) & ~is_expired
        if read.summary and is_expired.any():
            is_kept = ~(is_expired & read.summary.select_covered(writes["log_position"]))
            writes, is_listed = writes[is_kept], is_listed[is_kept]
        state.covered_write_count += int(is_listed.sum())
        state.sampled_write_count += int(is_listed.sum())
        for address, write_position, *_ in writes[is_listed].tolist():
            start = min(write_position, blocks[address].acknowledged_at)
            self._open_block(address, start, write_position)
        for block, block_state in zip(read.blocks, states, strict=True):
            self.changes.add_address(block.address)
            self._apply_block(read, block, block_state, position)
        state.unread_writes = bytearray(self._apply_summary(read, writes[~is_listed]).tobytes())
        for address in read.skipped:
            self.changes.add_address(address)
            self._remove_from_sample(address, read.begin)
        for server, match_count in read.server_samples.items():
            for heal in self._heals_by_server.get(server, ()):
                heal.record_sample(read.begin, read.end.time, match_count)

    def _remove_from_sample(self, address: int, now: int) -> None:
        """A block stays in it if it was wrong, was missed in a fault, or is overdue already."""
        state, block = self.state, self.state.open_blocks.get(address)
        if block and not (block.suspects or block.wrong_reads or block.was_overdue):
            if block.is_write and self._list_heals(block):
                return
            remaining = block.compute_deadline(state.faults, self.window, now).remaining
            if remaining >= -compute_resolution(self.window):
                del state.open_blocks[address]

    def _apply_summary(self, read: ReplicaObservation, writes: RecordArray) -> RecordArray:
        """Return the `writes` that stay unread."""
        if (summary := read.summary) is None:
            return writes
        self.state.summarized_log_position = max(self.state.summarized_log_position, summary.end)
        is_covered = summary.select_covered(writes["log_position"])
        is_covered &= ~np.isin(writes["address"], summary.deferred)
        sampled = writes[is_covered]
        sampled = sampled[summary.select_sampled(sampled["address"].copy())]
        self.state.covered_write_count += int(is_covered.sum())
        self.state.sampled_write_count += len(sampled)
        oldest = read.end.time - self.window - compute_resolution(self.window)
        self._count_unread_writes(sampled[sampled["position"] < oldest])
        addresses = sampled["address"][sampled["position"] >= oldest]
        met_count = len(np.unique(addresses))
        self._add_count(AccountName.SAMPLED_WRITES, ObligationResult.MET, met_count)
        superseded_count = len(addresses) - met_count
        self._add_count(AccountName.SAMPLED_WRITES, ObligationResult.SUPERSEDED, superseded_count)
        return writes[~is_covered]

    def _open_unacknowledged_writes(self) -> None:
        """No summary covers them, because they do not say what the copies must hold.

        Beyond a rate, only a sample opens new obligations, since nobody could read them all.
        """
        state, writes = self.state, self.get_unread_writes()
        if not writes["is_acknowledged"].all():
            columns = (writes[name][~writes["is_acknowledged"]] for name in ("address", "position"))
            for address, position in zip(*(column.tolist() for column in columns), strict=True):
                block = state.open_blocks.get(address)
                if block and not block.is_unfenced:  # it may have replaced nothing
                    block.changed_position = max(block.changed_position, position)
                elif block:
                    self._open_block(address, position, position)
                elif state.next_sample_position <= position:
                    oldest = position - _UNACKNOWLEDGED_BURST * _UNACKNOWLEDGED_INTERVAL
                    state.next_sample_position = (
                        max(state.next_sample_position, oldest) + _UNACKNOWLEDGED_INTERVAL
                    )
                    self._open_block(address, position, position)
            state.unread_writes = bytearray(writes[writes["is_acknowledged"]].tobytes())

    def _open_block(self, address: int, start: int, position: int) -> BlockObligation | None:
        """Open the obligation of a change at `position`. Return None beyond the limit."""
        state = self.state
        self.changes.add_address(address)
        if previous := state.open_blocks.get(address):
            if position <= previous.changed_position:
                return previous
            block = previous.create_successor(start, position)
            self._close_block(previous, position, is_overwritten=True)
        else:
            block = BlockObligation(address, start, position, start)
            if len(state.open_blocks) + len(state.closed_blocks) >= MAX_OBLIGATIONS:
                self._abandon_block(block, UnobservedReason.LIMIT, position)
                return None
        state.open_blocks[address] = block
        return block

    def _apply_block(
        self, read: ReplicaObservation, found: BlockObservation, history: BlockState, position: int
    ) -> None:
        state, period = self.state, self.state.period
        assert period is not None
        # The judge does not date the prefill, which ended before the period.
        changed = max(history.changed_position, period.created_at.time)
        history = history._replace(changed_position=changed)
        is_short = lacks_copy(found, history, period.replica_count)
        is_match = has_equal_legal_copies(found, history) and not is_short
        if found.address in state.violations.watched:
            self._follow_violation(read, found, history, is_match)
        block = previous = state.open_blocks.get(found.address)
        if previous.is_outdated(read.begin, is_match) if previous else is_match:
            return
        if previous and is_match:
            previous.record_location(found, position, is_recent=False)
            is_overwritten = changed > previous.changed_position
            if previous.awaits_query() and not is_overwritten:
                return
            previous.is_unfenced |= bool(history.flags & UNFENCED_UNKNOWN) and not is_overwritten
            self._close_block(
                previous, changed if is_overwritten else read.end.time, is_overwritten
            )
            return
        wrong, servers = list_wrong_copies(found, history), found.location.servers
        if not (previous or wrong or is_short):  # an unread copy reopens nothing
            query = changed, self.window, servers, read.end.time
            remaining, is_stalled = state.faults.compute_deadline(Bound.EARLIEST, *query)
            if remaining <= 0 or is_stalled:
                return
        if (block := self._open_block(found.address, changed, changed)) is None:
            return
        if not previous:
            block.opened_at, block.is_write = read.begin, False
        is_unchanged = block.location == found.location and not found.may_move_unseen
        is_recent = read.begin - block.read_at <= self.window // 2
        # With a new server or version, the extent may have had all its copies between two reads.
        known_servers = block.location.servers if block.location else ()
        is_subset = {*servers} <= {*known_servers} and not found.location.version
        is_continuous = is_unchanged or (is_recent and is_subset)
        block.read_at, block.is_unfenced = read.begin, bool(history.flags)
        if found.list_read_servers() or is_short:
            block.copies_read_at = read.begin
        if not block.record_location(found, position, is_recent):
            return
        block.record_shortage(is_short, position, is_continuous)
        block.record_copies(found, history, wrong, position)
        wrong_servers = [copy.server for copy in wrong] + [NO_SERVER] * is_short
        if any(self._is_reported(block, key, block.suspects[key].content) for key in wrong_servers):
            del state.open_blocks[found.address]
        else:
            arguments = found, history, read, position, wrong_servers, state.faults, self.window
            block.record_wrong_reads(*arguments)

    def _is_reported(self, block: BlockObligation, server: int, content: int) -> bool:
        """A heal, a later fault, or a write that can cause `content` anew, ends a violation."""
        violation = self.state.violations.by_address.get(block.address)
        if violation is None or violation.healed_at:
            return False
        position = violation.position
        is_rewritten = (
            content <= ZEROS and server != NO_SERVER and block.changed_position > position
        )
        has_fault = self.state.faults.has_fault_between(block.servers, position, block.read_at)
        return violation.has_copy(server, content) and not (is_rewritten or has_fault)

    def _apply_audit_violation(self, violation: ReplicaViolation) -> None:
        """It counts in an account only for an open obligation that lacks a write fence."""
        state, address = self.state, violation.found.address
        assert state.period is not None
        if state.failure or address in state.violations.watched:
            return
        fault_ids: tuple[str, ...] = ()
        if (block := state.open_blocks.get(address)) and not violation.lacks_copy:
            if not block.is_unfenced or block.changed_position > violation.position:
                return
            del state.open_blocks[address]
            account, violated = AccountName.SAMPLED_WRITES, ObligationResult.VIOLATED
            result = HealResult(account, address, violated, time=violation.position)
            fault_ids = self._record_result(block, result)
        since = max(violation.since, state.period.created_at.time)
        state.violations.add_violation(structs.replace(violation, since=since, fault_ids=fault_ids))

    def _follow_violation(
        self, read: ReplicaObservation, found: BlockObservation, history: BlockState, is_match: bool
    ) -> None:
        """A write, or the recovery from another fault, can repair a copy that would never heal."""
        violations = self.state.violations
        if (violation := violations.by_address[found.address]).healed_at:
            return
        is_written = history.flags or history.changed_position > violation.position
        read_contents = {found.get_content(server) for server in found.list_read_servers()}
        if {*violation.wrong_servers} <= {*found.list_read_servers()}:  # a peer may be unread
            is_match = len(read_contents) == 1 and read_contents <= {*history.stamps}
        if violation.lacks_copy:
            assert self.state.period is not None
            is_written = False
            is_match = len(found.location.servers) >= self.state.period.replica_count
        if self.state.faults.has_fault_during(violation.scope, violation.position, read.end.time):
            violations.end_watch(found.address)
        elif is_written:
            self._record_repair(violation, None)
        elif is_match and read.begin > violation.position:
            violations.mark_repaired(found.address, read.end.time)
            self._decide_late_heal(found.address)

    def _decide_late_heal(self, address: int) -> None:
        """It waits until the log has every fault that began before the block was right."""
        faults, violation = self.state.faults, self.state.violations.by_address[address]
        scope, healed_at = violation.scope, violation.healed_at
        if faults.has_fault_during(scope, violation.position, healed_at):
            self.state.violations.end_watch(address)
        elif faults.get_watermark(scope) >= healed_at:
            duration = faults.compute_heal_duration(violation.since, scope, healed_at)
            self._record_repair(violation, duration)

    def _record_repair(self, violation: ReplicaViolation, heal_duration: int | None) -> None:
        """Without `heal_duration`, a write has replaced the block."""
        self.state.violations.end_watch(violation.found.address, heal_duration)
        for heal in filter(None, map(self.state.fault_heals.get, violation.fault_ids)):
            heal.unhealed_count -= 1
            if heal_duration is not None:
                heal.has_late_heal = True
                heal.record_duration(heal_duration)

    def _expire_watches(self, oldest_position: int) -> None:
        violations = self.state.violations
        while (address := next(iter(violations.watched), None)) is not None:
            if violations.by_address[address].position >= oldest_position:
                break
            violations.end_watch(address)

    def _close_block(self, block: BlockObligation, time: int, is_overwritten: bool) -> None:
        del self.state.open_blocks[block.address]
        self._close_obligation(block, time, is_overwritten)

    def _close_obligation(self, block: BlockObligation, time: int, is_overwritten: bool) -> None:
        block.closed_at, block.is_overwritten = time, is_overwritten
        if not self._decide_block(block):
            self.state.closed_blocks.append(block)

    def _decide_blocks(self, is_final: bool = False) -> None:
        state = self.state
        stride = 1 if is_final else len(state.closed_blocks) // _MAX_EARLY_DECISIONS + 1
        first_index = state.faults.table.updated_at.time // convert_seconds(0.001)
        state.closed_blocks = [
            block
            for index, block in enumerate(state.closed_blocks, first_index)
            if (index % stride and block.awaits_watermark(state.faults))
            or not self._decide_block(block, is_final)
        ]
        for block in [item for item in state.open_blocks.values() if item.wrong_reads]:
            if self._decide_block(block):
                del state.open_blocks[block.address]

    def _decide_block(self, block: BlockObligation, is_final: bool = False) -> bool:
        state = self.state
        if (result := block.decide_result(state.faults, self.window, is_final)) is None:
            return False
        self.changes.add_address(block.address)
        proof = None if state.failure else result.proof
        if not (proof and self._is_reported(block, proof.server, proof.content)):
            fault_ids = self._record_result(block, result)
            if proof:
                state.violations.add_violation(structs.replace(proof.evidence, fault_ids=fault_ids))
        return True

    def _abandon_block(self, block: BlockObligation, reason: UnobservedReason, time: int) -> None:
        unobserved = ObligationResult.UNOBSERVED
        self._record_result(
            block, HealResult(block.account, block.address, unobserved, reason, time)
        )

    def _record_result(self, block: BlockObligation, result: HealResult) -> tuple[str, ...]:
        """Return the IDs of the faults whose heals `result` violates."""
        if failure := self.state.failure:
            unobserved = ObligationResult.UNOBSERVED
            result = HealResult(result.account, result.subject, unobserved, failure, result.time)
        self._results.append(result)
        if result.account == AccountName.MISSING_COPIES:
            self._count_missing_copy(block, result)
        # Stored blocks that are right would dilute the account of the writes.
        elif block.is_write or result.result not in _HARMLESS_RESULTS:
            self._add_count(result.account, result.result, 1, result.reason)
        if result.result == ObligationResult.SUPERSEDED:  # it says nothing about a heal
            return ()
        faults, heals = self.state.faults, self._list_heals(block)
        return tuple(heal.fault.id for heal in heals if heal.record_block(faults, block, result))

    def _count_missing_copy(self, block: BlockObligation, result: HealResult) -> None:
        """The blocks of one extent share an obligation, so each distinct result counts once."""
        counted = self.state.counted_extents
        last = counted.pop(block.extent, None)
        is_same = last and (block.start <= last.time or last.result == ObligationResult.VIOLATED)
        if last and is_same and result.result in (last.result, ObligationResult.SUPERSEDED):
            counted[block.extent] = last
            return
        counted[block.extent] = structs.replace(result, proof=None)
        if len(counted) > _MAX_COUNTED_EXTENTS:
            del counted[next(iter(counted))]
        self._add_count(result.account, result.result, 1, result.reason)

    def _expire_writes(self, writes: RecordArray) -> None:
        """No sample was drawn beyond the last summary, so those count at the mean sample rate.

        The unobserved share of the account is then their share of all writes.
        """
        state = self.state
        is_summarized = writes["log_position"] < state.summarized_log_position
        self._count_unread_writes(writes[is_summarized])
        fraction = max(state.sampled_write_count, 1) / max(state.covered_write_count, 1)
        self._count_unread_writes(writes[~is_summarized], fraction)

    def _count_unread_writes(self, writes: RecordArray, fraction: float = 1.0) -> None:
        """Their servers are not known, so they count against every fault in their heal windows."""
        count = math.ceil(fraction * len(writes))
        self._add_count(AccountName.SAMPLED_WRITES, ObligationResult.UNOBSERVED, count)
        if len(writes):
            start = int(writes["position"].min())
            end = int(writes["position"].max()) + self.window
            for heal in self._list_heals(BlockObligation(0, start, start, start, closed_at=end)):
                heal.record_result(ObligationResult.UNOBSERVED, UnobservedReason.NOT_READ)

    def _add_count(
        self,
        name: AccountName,
        result: ObligationResult,
        count: int,
        reason: UnobservedReason = UnobservedReason.NOT_READ,
    ) -> None:
        if failure := self.state.failure:
            result, reason = ObligationResult.UNOBSERVED, failure
        account = ObligationAccount.from_result(result, count, reason)
        self.state.accounts[name] = self.state.accounts.get(name, ObligationAccount()) + account

    def _update_heals(self, intervals: list[FaultInterval]) -> None:
        heals = self.state.fault_heals
        for fault in intervals:
            if fault.role == "server" and not has_heal(fault):
                heals.pop(fault.id, None)
            elif fault.role == "server":
                heals.setdefault(fault.id, FaultHeal(fault)).fault = fault
        self._index_heals()

    def _index_heals(self) -> None:
        self._heals_by_server = {}
        for heal in self.state.fault_heals.values():
            for server in heal.servers:
                self._heals_by_server.setdefault(server, []).append(heal)

    def _list_heals(self, block: BlockObligation) -> list[FaultHeal]:
        servers = block.servers or self._heals_by_server
        heals = {
            heal.fault.id: heal
            for server in servers
            for heal in self._heals_by_server.get(server, ())
        }
        return [heal for heal in heals.values() if heal.concerns_block(block)]

    def _decide_heals(self, now: int) -> None:
        """A fault is decided a window after its deadline, unless one of its blocks is undecided."""
        state, margin = self.state, self.window + compute_resolution(self.window)
        unread_since = self.get_unread_writes()["position"].min(initial=now)
        ends = {
            key: end.latest.time
            for key, heal in state.fault_heals.items()
            if (end := heal.fault.end) and end.latest.time < unread_since
            if end.latest.time + convert_seconds(heal.fault.heal_window_seconds) < now - margin
        }
        if not ends:
            return
        starts, last_end = dict[int, int](), max(ends.values())  # of the oldest block, by server
        for block in self._list_open_obligations():
            if block.start <= last_end:
                for server in block.servers or (NO_SERVER,):
                    starts[server] = min(block.start, starts.get(server, NEVER))
        closed = (block for block in state.closed_blocks if block.start <= last_end)
        undecided = {heal.fault.id for block in closed for heal in self._list_heals(block)}
        for address in state.violations.watched:
            undecided.update(state.violations.by_address[address].fault_ids)
        decidable = []
        for key, end_time in ends.items():
            heal = state.fault_heals[key]
            servers = heal.servers and (NO_SERVER, *heal.servers)
            if key in undecided or any(starts.get(item, NEVER) <= end_time for item in servers):
                continue
            if heal.compute_deadline(state.faults, Bound.LATEST, now).remaining < -margin:
                decidable.append(key)
        self._close_heals(decidable)

    def _close_heals(self, keys: list[str]) -> None:
        for key in keys:
            heal = self.state.fault_heals.pop(key)
            result = heal.decide_result(self.state.faults)
            if self.state.failure and not (result and result.result == ObligationResult.VIOLATED):
                unobserved = ObligationResult.UNOBSERVED
                result = HealResult(AccountName.HEALS, key, unobserved, self.state.failure)
            self.state.heal_results.append((key, heal.fault.action, result))
            self._results += filter(None, [result])
        self._index_heals()

    def _close_all(self, now: int) -> None:
        """A block that is not due yet is left to the final audit, and counts nowhere."""
        state = self.state
        self._decide_blocks(is_final=True)
        for block in self._list_open_obligations():
            is_due = block.compute_deadline(state.faults, self.window, now).remaining <= 0
            if is_due or block.was_overdue:
                is_excused = block.is_unfenced and not block.was_overdue
                reason = UnobservedReason.UNFENCED_WRITE if is_excused else block.reason
                self._abandon_block(block, reason, now)
            elif self._list_heals(block):
                self._abandon_block(block, UnobservedReason.NOT_DUE, now)
        writes = self.get_unread_writes()
        self._expire_writes(writes[writes["position"] < now - self.window])
        state.open_blocks, state.scripts.open_scripts, state.unread_writes = {}, {}, bytearray()
        self._expire_watches(NEVER)
        self._close_heals(list(state.fault_heals))
