"""The coordinator's side of the load: control for all relays, and their statistics."""

import asyncio
import contextlib
import secrets
import time
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from msgspec import structs

from stamphunt.model.arrays import Int64Array
from stamphunt.model.histogram import create_histogram, get_percentile_ms
from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Phase
from stamphunt.model.timeline import FaultEvent, FaultView
from stamphunt.model.verdict import Sample
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.connection import Connection
from stamphunt.workload.messages import (
    MAX_QUARANTINED_BLOCKS,
    QUARANTINE,
    QUARANTINE_LEASE_SECONDS,
    SYNC,
    SYNC_INTERVAL_SECONDS,
    LoadControl,
    LoadCounts,
    QuarantineUpdate,
    RelayControl,
    RelayStatus,
)
from stamphunt.workload.planner.fault_policy import FaultPolicy
from stamphunt.workload.statistics import add_packed_histogram

_REFRESH_INTERVAL_SECONDS = 0.05
_STALLED_JOURNAL_SECONDS = 0.25
_ON_SCHEDULE_FRACTION = 0.9


@dataclass
class _Interval:
    """Totals since the last sample."""

    started_at: float = field(default_factory=time.monotonic)
    offered_blocks: float = 0.0
    acknowledged_blocks: int = 0
    unknown_blocks: int = 0
    refused_blocks: int = 0
    read_blocks: int = 0
    submission_count: int = 0
    checker_bound_count: int = 0
    was_paused: bool = False
    was_stalled: bool = False
    write_latencies: Int64Array = field(default_factory=create_histogram)
    journal_waits: Int64Array = field(default_factory=create_histogram)


class LoadController:
    """Relays poll it, so it needs no state from a previous coordinator."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        faults: FaultView,
        get_unaudited_faults: Callable[[], Iterable[FaultEvent]],
    ) -> None:
        self._workload = context.spec.scenario.workload
        self._phases = sorted(self._workload.phases, key=lambda phase: phase.at)
        self._placement = placement
        self._policy = FaultPolicy(context.spec, placement, faults)
        self._get_unaudited_faults = get_unaudited_faults
        self._phase: Phase | None = None  # None without load
        self._is_paused = False
        self._drain_token = 0
        self._control = RelayControl(version=0, load=LoadControl(), active_faults={})
        self._poll_ended = asyncio.Event()
        self._statuses: dict[int, RelayStatus] = {}
        self._quarantine_expiries: dict[int, float] = {}  # by address
        self._interval = _Interval()
        self._offered_until = time.monotonic()
        self._fault_block_writes = Counter({e.id: e.block_writes for e in faults.get_events()})
        self.journal_wait_histogram = create_histogram()
        self.blind_interval_histogram = create_histogram()
        self.journal_wait_max_seconds = 0.0
        self._refresh_control()
        context.network.register(SYNC, self._handle_sync)
        context.network.register(QUARANTINE, self._handle_quarantine)

    async def run(self) -> None:
        while True:
            self._refresh_control()
            await asyncio.sleep(_REFRESH_INTERVAL_SECONDS)

    async def wait_for_clients(self) -> None:
        """Return once every client is connected to its relay, and no relay is connecting."""
        statuses = self._statuses.values()
        while sum(s.client_count for s in statuses) < self._workload.client_count or any(
            status.is_connecting for status in statuses
        ):
            await self._poll_relays()

    def mark_placement_stale(self) -> None:
        self._policy.is_placement_stale = True

    def set_load(self, elapsed_seconds: float | None, is_paused: bool) -> None:
        """`elapsed_seconds` selects the phase, and None stops the load."""
        phase = None
        if elapsed_seconds is not None:
            begun = (phase for phase in reversed(self._phases) if phase.at <= elapsed_seconds)
            phase = next(begun, Phase())
        self._interval.was_paused |= is_paused and phase is not None
        if (phase, is_paused) != (self._phase, self._is_paused):
            self._count_offered_blocks()
            self._phase, self._is_paused = phase, is_paused
            if phase is not None:
                self._drain_token = 0
            self._refresh_control()

    async def drain(self, timeout: float) -> bool:
        """Stop the load. Return whether every operation has ended and every record is durable.

        A call past its timeout has ended. Unknown writes may still lack their fences.
        """
        self.set_load(None, is_paused=False)
        token = self._drain_token = _create_token()
        self._refresh_control()
        deadline = time.monotonic() + timeout
        host_count = min(self._workload.host_count, self._workload.client_count)
        drained_hosts: set[int] = set()
        while not drained_hosts.issuperset(range(host_count)):
            if time.monotonic() > deadline:
                return False
            await self._poll_relays()
            drained_hosts.update(i for i, s in self._statuses.items() if s.drain_token == token)
        return True

    def take_sample(self, seconds: float) -> Sample:
        """Return the load since the previous call. `seconds` is the sample's run time."""
        self._count_offered_blocks()
        interval, self._interval = self._interval, _Interval()
        duration = max(self._interval.started_at - interval.started_at, 1e-3)
        return Sample(
            seconds=seconds,
            offered_block_writes_per_second=round(interval.offered_blocks / duration, 1),
            block_writes_per_second=round(interval.acknowledged_blocks / duration, 1),
            block_reads_per_second=round(interval.read_blocks / duration, 1),
            unknown_block_writes_per_second=round(interval.unknown_blocks / duration, 1),
            refused_block_writes_per_second=round(interval.refused_blocks / duration, 1),
            write_latency_p50_ms=get_percentile_ms(interval.write_latencies, 50),
            write_latency_p99_ms=get_percentile_ms(interval.write_latencies, 99),
            journal_wait_p99_ms=get_percentile_ms(interval.journal_waits, 99),
            checker_limits_load=_is_limited_by_checker(interval),
        )

    def get_fault_block_writes(self, event_id: str) -> int:
        """Return the block writes that were issued to the fault's replica sets while it lasted."""
        return self._fault_block_writes[event_id]

    def _count_offered_blocks(self) -> None:
        now = time.monotonic()
        if self._phase is not None and self._workload.read_fraction < 1:
            rate = self._workload.block_writes_per_second * self._phase.rate_multiplier
            self._interval.offered_blocks += rate * (now - self._offered_until)
        self._offered_until = now

    def _refresh_control(self) -> None:
        policy, phase = self._policy, self._phase
        policy.refresh_events()
        now = time.monotonic()
        self._quarantine_expiries = {
            address: expiry for address, expiry in self._quarantine_expiries.items() if expiry > now
        }
        # Without load, faults change nothing for clients, so idle clients get no messages.
        load = LoadControl(drain_token=self._drain_token)
        if phase is not None:
            load = LoadControl(
                is_loading=True,
                rate_multiplier=0.0 if self._is_paused else phase.rate_multiplier,
                files=phase.files or (0, self._workload.file_count - 1),
                full_sets=policy.get_full_sets(),
                steering_salts=policy.get_steering_salts(self._get_unaudited_faults()),
                quarantined=sorted(self._quarantine_expiries),
                unsettled_sets=policy.get_unsettled_sets(),
                unsettled_hosts=policy.get_unsettled_hosts(),
            )
        control = structs.replace(
            self._control,
            load=load,
            active_faults=policy.get_active_faults(),
            faulty_servers=policy.get_faulty_servers(),
            healing_servers=policy.get_healing_servers(),
        )
        if control != self._control or not control.version:
            control.version = _create_token()
            self._control = control
            self._end_polls()

    def _end_polls(self) -> None:
        self._poll_ended.set()
        self._poll_ended = asyncio.Event()

    async def _poll_relays(self) -> None:
        self._end_polls()
        await asyncio.sleep(_REFRESH_INTERVAL_SECONDS)

    async def _handle_sync(self, status: RelayStatus, _: Connection) -> RelayControl | None:
        self._statuses[status.host_index] = status
        self._add_counts(status.counts)
        if status.control_version == self._control.version:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SYNC_INTERVAL_SECONDS):
                    await self._poll_ended.wait()
        if not status.control_version:
            return structs.replace(self._control, placement=self._placement)
        return None if status.control_version == self._control.version else self._control

    def _handle_quarantine(self, update: QuarantineUpdate, _: Connection) -> None:
        expiries = self._quarantine_expiries
        for address in update.released:
            expiries.pop(address, None)
        previous_count = len(expiries)
        for address in update.held:
            if address in expiries or len(expiries) < MAX_QUARANTINED_BLOCKS:
                expiries[address] = time.monotonic() + QUARANTINE_LEASE_SECONDS
        if len(expiries) > previous_count:
            self._refresh_control()

    def _add_counts(self, counts: LoadCounts) -> None:
        interval = self._interval
        interval.acknowledged_blocks += counts.acknowledged_blocks
        interval.unknown_blocks += counts.unknown_blocks
        interval.refused_blocks += counts.refused_blocks
        interval.read_blocks += counts.read_blocks
        interval.submission_count += counts.submission_count
        interval.checker_bound_count += counts.checker_bound_count
        wait_seconds = counts.longest_journal_wait_seconds
        interval.was_stalled |= wait_seconds > _STALLED_JOURNAL_SECONDS
        self.journal_wait_max_seconds = max(self.journal_wait_max_seconds, wait_seconds)
        add_packed_histogram(interval.write_latencies, counts.write_latencies)
        add_packed_histogram(interval.journal_waits, counts.journal_waits)
        add_packed_histogram(self.journal_wait_histogram, counts.journal_waits)
        add_packed_histogram(self.blind_interval_histogram, counts.blind_intervals)
        self._fault_block_writes.update(counts.fault_block_writes)


def _create_token() -> int:
    """Return a positive number that no other coordinator of the run uses."""
    return secrets.randbits(62) + 1


def _is_limited_by_checker(interval: _Interval) -> bool:
    ended_blocks = interval.acknowledged_blocks + interval.unknown_blocks + interval.refused_blocks
    if 0 < _ON_SCHEDULE_FRACTION * interval.offered_blocks <= ended_blocks:
        return False
    is_checker_bound = 2 * interval.checker_bound_count > interval.submission_count
    return interval.was_paused or interval.was_stalled or is_checker_bound
