"""The coordinator's side of the load: control for all relays, and their statistics."""

import asyncio
import contextlib
import math
import secrets
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable

from msgspec import structs

from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.histogram import create_histogram
from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Phase
from stamphunt.model.timeline import FaultView
from stamphunt.model.verdict import Sample
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.connection import Connection
from stamphunt.workload.late_writes import LateWriteWindows
from stamphunt.workload.messages import (
    GET_FENCE_DELAYS,
    MAX_QUARANTINED_BLOCKS,
    QUARANTINE,
    QUARANTINE_LEASE_SECONDS,
    SYNC,
    SYNC_INTERVAL_SECONDS,
    SYNC_TIMEOUT_SECONDS,
    HostStatus,
    LoadControl,
    LoadCounts,
    QuarantineUpdate,
    RelayControl,
    SyncReply,
    SyncRequest,
)
from stamphunt.workload.placement_tracker import PlacementTracker
from stamphunt.workload.planner.fault_policy import FaultPolicy
from stamphunt.workload.samples import SampleInterval
from stamphunt.workload.statistics import add_packed_histogram

_TICK_SECONDS = 0.02
_MAX_FAILED_ADDRESS_COUNT = 256
_REFRESH_INTERVAL_SECONDS = 0.2  # of the control, while the timeline does not change
_REFRESH_PAUSE_FACTOR = 6  # of a refresh's CPU time, which grows with the replica sets and stalls
_MAX_SYNC_GAP_SECONDS = 2 * SYNC_INTERVAL_SECONDS
_STATUS_POLL_SECONDS = 0.05  # while waiting for the relays


class LoadController:
    """Relays poll it, so it needs no state from a previous coordinator."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        faults: FaultView,
        query_placement: Callable[[], Awaitable[Placement]],
    ) -> None:
        self._workload = context.spec.scenario.workload
        self._phases = sorted(self._workload.phases, key=lambda phase: phase.at)
        self._faults = faults
        self._placement = placement  # that of `_control`
        self._placements = PlacementTracker(
            placement, context.spec.contract.replica_count, query_placement, faults.get_time
        )
        self._policy = FaultPolicy(context.spec, placement, faults)
        window = context.spec.contract.late_write_window or 0.0
        self._late_writes = LateWriteWindows(window, faults, self._placements)
        self._phase: Phase | None = None  # None without load
        self._is_paused = False
        self._drain_token = 0
        self._control = RelayControl(placement_version=_create_token())
        self._poll_ended = asyncio.Event()
        self._statuses: dict[int, HostStatus] = {}
        self._status_times: dict[int, float] = {}
        # By host: how many more reports cover a time in which its relay could not hear of faults.
        self._uninformed_report_counts: dict[int, int] = {}
        self._quarantine_expiries: dict[int, float] = {}  # by address
        self._interval = SampleInterval()
        self._offered_until = time.monotonic()
        self._fault_block_writes = Counter({e.id: e.block_writes for e in faults.get_events()})
        # Blocks whose replica set and host had neither a fault nor an open heal window.
        self.outcomes_outside_faults = OutcomeCounts()
        self.failed_write_addresses: deque[int] = deque(maxlen=_MAX_FAILED_ADDRESS_COUNT)
        self.journal_wait_histogram = create_histogram()
        self.journal_wait_max_seconds = 0.0
        self._refresh_control()
        context.network.register(SYNC, self._handle_sync)
        context.network.register(QUARANTINE, self._handle_quarantine)
        context.network.register(
            GET_FENCE_DELAYS, lambda request, _: self._late_writes.get_fence_delays(*request)
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._placements.run())
            while True:
                cpu_seconds = time.thread_time()
                self._refresh_control()
                revision = self._faults.health.revision
                deadline = time.monotonic() + _REFRESH_INTERVAL_SECONDS
                await asyncio.sleep(_REFRESH_PAUSE_FACTOR * (time.thread_time() - cpu_seconds))
                while revision == self._faults.health.revision and time.monotonic() < deadline:
                    await asyncio.sleep(_TICK_SECONDS)

    async def wait_for_clients(self) -> None:
        """Return once every client is connected to its relay, and no relay is connecting."""
        statuses = self._statuses.values()
        while sum(s.client_count for s in statuses) < self._workload.client_count or any(
            status.is_connecting for status in statuses
        ):
            self._end_polls()
            await asyncio.sleep(_STATUS_POLL_SECONDS)

    def set_load(self, elapsed_seconds: float | None, is_paused: bool) -> None:
        """`elapsed_seconds` selects the phase, and None stops the load."""
        phase = None
        if elapsed_seconds is not None:
            begun = (phase for phase in reversed(self._phases) if phase.at <= elapsed_seconds)
            phase = next(begun, Phase())
        if is_paused and phase is not None:
            self._interval.mark_paused()
        if (phase, is_paused) != (self._phase, self._is_paused):
            self._count_offered_blocks()
            self._phase, self._is_paused = phase, is_paused
            if phase is not None:
                self._drain_token = 0
            self._refresh_control()

    def begin_drain(self) -> None:
        """Stop the load, and ask the relays for the reports of `get_undrained_hosts`."""
        self.set_load(None, is_paused=False)
        self._drain_token = _create_token()
        self._refresh_control()

    def get_undrained_hosts(self) -> dict[int, str]:
        """Return the hosts that may have an open call or an unjournaled result, with the cause.

        A call past its timeout has ended. Unknown writes may still lack their fences.
        """
        causes, now = {}, time.monotonic()
        for host_index in range(self._workload.host_count):
            status = self._statuses.get(host_index)
            is_current = status is not None and status.drain_token == self._drain_token != 0
            if status and is_current and not status.undrained_cause:
                continue
            if status is None or now - self._status_times[host_index] > SYNC_TIMEOUT_SECONDS:
                causes[host_index] = "the relay does not answer"
            else:
                causes[host_index] = status.undrained_cause or "the relay has not stopped the load"
        return causes

    def take_sample(self, seconds: float) -> Sample:
        """Return the load since the previous call. `seconds` is the sample's run time."""
        self._count_offered_blocks()
        interval, self._interval = self._interval, SampleInterval(self._interval)
        return interval.create_sample(seconds)

    def get_fault_block_writes(self, event_id: str) -> int:
        """Return the block writes to the fault's replica sets whose calls overlapped it."""
        return self._fault_block_writes[event_id]

    def _count_offered_blocks(self) -> None:
        now = time.monotonic()
        if self._phase is not None and self._workload.read_fraction < 1:
            rate = self._workload.block_writes_per_second * self._phase.rate_multiplier
            self._interval.add_offered_blocks(rate * (now - self._offered_until))
        self._offered_until = now

    def _refresh_control(self) -> None:
        control, phase, now = self._control, self._phase, time.monotonic()
        self._quarantine_expiries = {
            address: expiry for address, expiry in self._quarantine_expiries.items() if expiry > now
        }
        if self._placements.placement is not self._placement:
            self._placement = self._placements.placement
            self._policy.set_placement(self._placement)
            control = structs.replace(control, placement_version=_create_token())
        load = LoadControl(drain_token=self._drain_token)
        if phase is not None:
            load = LoadControl(
                is_loading=True,
                rate_multiplier=0.0 if self._is_paused else phase.rate_multiplier,
                files=phase.files or (0, self._workload.file_count - 1),
            )
        control = structs.replace(
            control,
            load=load,
            steering=self._policy.compute_steering(sorted(self._quarantine_expiries)),
            faults=self._policy.compute_fault_state(),
        )
        self._publish_control(control)

    def _publish_control(self, control: RelayControl) -> None:
        if control != self._control or not control.version:
            self._control = structs.replace(control, version=_create_token())
            self._end_polls()

    def _end_polls(self) -> None:
        self._poll_ended.set()
        self._poll_ended = asyncio.Event()

    async def _handle_sync(self, request: SyncRequest, _: Connection) -> SyncReply:
        host_index, status = request.host_index, request.status
        if time.monotonic() - self._status_times.get(host_index, -math.inf) > _MAX_SYNC_GAP_SECONDS:
            # This request may have been delayed, and the next one then covers that delay.
            self._uninformed_report_counts[host_index] = 2
        self._statuses[host_index], self._status_times[host_index] = status, time.monotonic()
        self._late_writes.record_contact(host_index)
        self._add_counts(host_index, status.counts)
        if request.control_version == self._control.version:
            is_draining = status.undrained_cause or status.drain_token != self._drain_token
            with contextlib.suppress(TimeoutError):
                timeout = _STATUS_POLL_SECONDS if is_draining else SYNC_INTERVAL_SECONDS
                async with asyncio.timeout(timeout):
                    await self._poll_ended.wait()
        control = self._control
        return SyncReply(
            self._faults.get_time(),
            control if request.control_version != control.version else None,
            self._placement if request.placement_version != control.placement_version else None,
        )

    def _handle_quarantine(self, update: QuarantineUpdate, _: Connection) -> None:
        expiries = self._quarantine_expiries
        for address in update.released:
            expiries.pop(address, None)
        previous_count = len(expiries)
        for address in update.held:
            if address in expiries or len(expiries) < MAX_QUARANTINED_BLOCKS:
                expiries[address] = time.monotonic() + QUARANTINE_LEASE_SECONDS
        if len(expiries) > previous_count:
            steering = structs.replace(self._control.steering, quarantined=sorted(expiries))
            self._publish_control(structs.replace(self._control, steering=steering))

    def _add_counts(self, host_index: int, counts: LoadCounts) -> None:
        self._interval.add_counts(host_index, counts)
        if self._uninformed_report_counts[host_index]:
            self._uninformed_report_counts[host_index] -= 1
        elif host_index not in self._control.faults.excused_hosts:
            self.outcomes_outside_faults += counts.outcomes_outside_faults
        self.failed_write_addresses += counts.failed_write_addresses
        wait_seconds = counts.longest_journal_wait_seconds
        self.journal_wait_max_seconds = max(self.journal_wait_max_seconds, wait_seconds)
        add_packed_histogram(self.journal_wait_histogram, counts.journal_waits)
        self._fault_block_writes.update(counts.fault_block_writes)


def _create_token() -> int:
    """Return a positive number that no other coordinator of the run uses."""
    return secrets.randbits(62) + 1
