"""The obligation of a server fault: what its server held or missed is right by its deadline."""

from msgspec import Struct, structs

from stamphunt.judge.heal.deadlines import (
    Bound,
    Deadline,
    FaultHistory,
    compute_resolution,
    convert_seconds,
)
from stamphunt.judge.heal.obligation import BlockObligation, HealResult
from stamphunt.judge.heal.records import NEVER, ObservationPeriod
from stamphunt.model.fault_log import FaultInterval, TimeBounds
from stamphunt.model.obligations import AccountName, ObligationResult, UnobservedReason

# The result of a fault is the last of these that any of its blocks has, in any shard.
_RANKS = (
    ObligationResult.MET,
    ObligationResult.SUPERSEDED,
    ObligationResult.UNOBSERVED,
    ObligationResult.VIOLATED,
)
_TIMED_RESULTS = ObligationResult.MET, ObligationResult.VIOLATED


def has_heal(fault: FaultInterval) -> bool:
    """An assumed outage without a known time has no deadline that anybody could observe."""
    if fault.is_assumed and (end := fault.end) and end.earliest <= fault.begin.earliest:
        return end.latest.time - end.earliest.time <= convert_seconds(fault.heal_window_seconds)
    return not fault.skipped


def select_worse(first: HealResult | None, second: HealResult | None) -> HealResult | None:
    """None is the result of a shard that has no data on the server."""
    if first is None or second is None:
        return first or second
    durations = [item.heal_duration for item in (first, second) if item.heal_duration is not None]
    return structs.replace(
        max(first, second, key=lambda item: (_RANKS.index(item.result), item.reason)),
        heal_duration=max(durations, default=None),
        is_unhealed=first.is_unhealed or second.is_unhealed,
    )


def list_initial_faults(faults: FaultHistory, period: ObservationPeriod) -> list[FaultInterval]:
    """Return the open faults, and those of the prefill, which count as ending with it.

    The writes of the prefill have no times, so no heal window can begin earlier.
    """
    end = TimeBounds(period.created_at, period.created_at)
    return [
        structs.replace(fault, end=end) if fault.end else fault
        for fault in faults.iterate_faults(None)
        if not fault.end or fault.id.startswith(f"{period.continuation_index}/")
    ]


class FaultHeal(Struct, array_like=True):
    """One shard's part of the obligation."""

    fault: FaultInterval
    worst: HealResult | None = None  # of its blocks so far
    healed_count: int = 0  # blocks that were right after its end
    sampled_at: int | None = None  # the end of the first read of its sample
    has_data: bool = False  # a block of that sample matched
    heal_duration: int | None = None  # as in HealResult
    unhealed_count: int = 0  # violated blocks that are neither healed nor overwritten
    has_late_heal: bool = False
    has_violated_block: bool = False  # the heals of scripted files are not timed

    @property
    def servers(self) -> tuple[int, ...]:
        return self.fault.servers or ()

    def has_ended_by(self, time: int) -> bool:
        return self.fault.end is not None and self.fault.end.earliest.time <= time

    def concerns_block(self, block: BlockObligation) -> bool:
        """Return whether the fault, if it is one of the block's servers, can have delayed it."""
        is_closed = block.closed_at is not None and block.closed_at < self.fault.begin.earliest.time
        end = self.fault.end
        return not is_closed and (end is None or block.start <= end.latest.time)

    def compute_deadline(self, faults: FaultHistory, bound: Bound, now: int) -> Deadline:
        """Return the deadline that this fault sets, without later ones. It must have ended."""
        assert self.fault.end is not None
        end = self.fault.end.earliest if bound == Bound.EARLIEST else self.fault.end.latest
        window = convert_seconds(self.fault.heal_window_seconds)
        return faults.compute_deadline(bound, end.time, window, self.servers, now, end.time)

    def is_superseded(self, faults: FaultHistory) -> bool:
        """Return whether its server had a new fault before both its sample and its deadline."""
        if self.fault.end is None:
            return False
        window = convert_seconds(self.fault.heal_window_seconds)
        limit = self.fault.end.latest.time + window + compute_resolution(window)
        begin = self.fault.begin.earliest.time
        return faults.has_fault_between(self.servers, begin, min(self.sampled_at or NEVER, limit))

    def record_sample(self, begin: int, end: int, match_count: int) -> None:
        if self.has_ended_by(begin) and self.sampled_at is None:
            self.sampled_at, self.has_data = end, match_count > 0

    def record_block(self, faults: FaultHistory, block: BlockObligation, of: HealResult) -> bool:
        """`of` is the result of `block`. Return whether it violates this heal."""
        if (result := self._convert_result(faults, block, of)) is None:
            return False
        self.record_result(result, of.reason)
        is_violated = result == ObligationResult.VIOLATED and not block.is_script
        self.has_violated_block |= is_violated
        if is_violated or (of.result == ObligationResult.MET and block.was_pending):
            self.record_duration(faults.compute_heal_duration(block.start, block.servers, of.time))
        self.unhealed_count += is_violated
        return is_violated

    def record_duration(self, duration: int) -> None:
        self.heal_duration = max(duration, self.heal_duration or 0)

    def _convert_result(
        self, faults: FaultHistory, block: BlockObligation, of: HealResult
    ) -> ObligationResult | None:
        """A later fault of the servers of `block` answers for it alone."""
        result, end = of.result, self.fault.end
        if result == ObligationResult.SUPERSEDED or (
            result == ObligationResult.MET and not self.has_ended_by(of.time)
        ):
            return None
        self.healed_count += result == ObligationResult.MET
        if end is None:
            return result
        if faults.has_fault_between(block.servers, end.earliest.time, block.opened_at):
            return None
        window = convert_seconds(self.fault.heal_window_seconds)
        limit = end.earliest.time + window + compute_resolution(window)
        reads = [block.right_reads.get(server, (NEVER, 0)) for server in self.servers]
        was_right = all(first <= limit and last >= end.earliest.time for first, last in reads)
        if (result == ObligationResult.MET and of.time <= limit) or (
            was_right and result != ObligationResult.VIOLATED
        ):
            return ObligationResult.MET
        last_begin = of.time if result == ObligationResult.MET else limit
        has_later_fault = any(
            item.begin.earliest.time <= last_begin
            and (not item.end or item.end.latest > end.latest)
            for item in faults.iterate_faults(block.servers)
            if not item.is_assumed or item.begin.earliest.time <= block.opened_at
        )
        if has_later_fault:
            return ObligationResult.MET if was_right else ObligationResult.SUPERSEDED
        return result

    def record_result(self, result: ObligationResult, reason: UnobservedReason) -> None:
        if not (self.worst and (self.worst.result, self.worst.reason) == (result, reason)):
            added = HealResult(AccountName.HEALS, self.fault.id, result, reason)
            self.worst = select_worse(self.worst, added)

    def decide_result(self, faults: FaultHistory) -> HealResult | None:
        """Call it when all its blocks are recorded. None means that there was nothing to heal."""
        reason = UnobservedReason.NOT_READ if self.fault.end else UnobservedReason.NOT_DUE
        result: ObligationResult | None = ObligationResult.UNOBSERVED
        window = convert_seconds(self.fault.heal_window_seconds)
        if self.is_superseded(faults):
            result = ObligationResult.SUPERSEDED
        elif self.sampled_at is not None:
            remaining, is_stalled = self.compute_deadline(faults, Bound.EARLIEST, self.sampled_at)
            if is_stalled:
                reason = UnobservedReason.STALLED
            elif remaining >= -compute_resolution(window):
                result = ObligationResult.MET if self.has_data else None
        if result:
            self.record_result(result, reason)
        if self.worst is None or self.worst.result not in _TIMED_RESULTS:
            return self.worst
        is_unhealed = self.has_violated_block and (
            self.unhealed_count > 0 or not self.has_late_heal
        )
        return structs.replace(
            self.worst, heal_duration=self.heal_duration, is_unhealed=is_unhealed
        )
