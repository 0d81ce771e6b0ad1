"""The coordinator's side of the load: control for all relays, and their statistics."""

import asyncio
import math
import secrets
import time
from collections import Counter, deque
from collections.abc import Callable, Collection
from typing import NamedTuple, cast

from msgspec import Raw, structs

from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import Int64Array
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.histogram import create_histogram
from stamphunt.model.load_override import LoadOverride
from stamphunt.model.scenario import Phase
from stamphunt.model.timeline import FaultView
from stamphunt.model.verdict import Sample
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.targets.placement_cache import PlacementCache
from stamphunt.transport.codec import ENCODER
from stamphunt.transport.method import Receiver
from stamphunt.workload.expired_calls import OVERDUE_CALL_MARGIN_SECONDS, ExpiredCalls
from stamphunt.workload.held_blocks import HeldBlocks
from stamphunt.workload.late_writes import LateWriteWindows
from stamphunt.workload.messages import (
    GET_FENCE_DELAYS,
    SYNC,
    SYNC_INTERVAL_SECONDS,
    SYNC_TIMEOUT_SECONDS,
    FailedBlocks,
    HostStatus,
    LoadControl,
    LoadCounts,
    RelayControl,
    Steering,
    SyncReply,
    SyncRequest,
    UnlocatedOutcomes,
)
from stamphunt.workload.planner.fault_policy import FaultPolicy
from stamphunt.workload.samples import SampleInterval
from stamphunt.workload.statistics import add_packed_histogram

_TICK_SECONDS = 0.02
_MAX_FAILED_ADDRESS_COUNT = 256
_PLACEMENT_POLL_SECONDS = 1.0
_MAX_WOKEN_HOSTS = 20  # more hosts learn of held blocks with their next regular poll
_REFRESH_INTERVAL_SECONDS = 0.1  # of the control, while the timeline does not change
_REFRESH_PAUSE_FACTOR = 6  # of a refresh's CPU time, which grows with the recent faults
_MAX_SYNC_GAP_SECONDS = 2 * SYNC_INTERVAL_SECONDS
_MAX_OUTAGE_WAIT_SECONDS = 120.0  # for a server that may hold overdue calls, from its failure
_MAX_OVERDUE_WAIT_EXTENSIONS = 8  # so that a server that keeps crashing cannot block the drain
_STORE_ROLES = ("server", "metadata")
_STATUS_POLL_SECONDS = 0.05  # while waiting for the relays


class _Poll(NamedTuple):
    request: SyncRequest
    receiver: Receiver[SyncReply]
    timer: asyncio.TimerHandle


class LoadController:
    """Relays poll it, so it needs no state from a previous coordinator."""

    def __init__(
        self,
        context: NodeContext,
        placement: PlacementCache,
        faults: FaultView,
        list_held_blocks: Callable[[], Int64Array],
    ) -> None:
        self._spec = context.spec
        self._workload = context.spec.scenario.workload
        self._phases = sorted(self._workload.phases, key=lambda phase: phase.at)
        self._faults = faults
        self._placement = placement
        self._list_held_blocks = list_held_blocks
        self._held = HeldBlocks()
        self._overrides: list[LoadOverride] = []
        self._policy = FaultPolicy(context.spec, placement.index, faults)
        window = context.spec.contract.late_write_window or 0.0
        self._late_writes = LateWriteWindows(
            window,
            faults,
            placement,
            lambda: count_exemption(context, UncheckedReason.UNFENCED_WRITE),
        )
        self._phase: Phase | None = None  # None without load
        self._is_paused = False
        self._first_file = 0
        self._drain_token = 0
        self._drain_begin_seconds = 0.0
        self._drain_fault_ends: set[float] = set()
        self._overdue_start_seconds = 0.0
        self._overdue_wait_seconds = self._workload.operation_timeout + OVERDUE_CALL_MARGIN_SECONDS
        self.expired_calls = ExpiredCalls(faults, self._workload.operation_timeout)
        self._control = RelayControl()
        self._encoded_control = Raw()
        self._polls: dict[int, _Poll] = {}  # by host
        self._statuses: dict[int, HostStatus] = {}
        self._status_times: dict[int, float] = {}
        # By host: how many more reports cover a time in which its relay could not hear of faults.
        self._uninformed_report_counts: dict[int, int] = {}
        self._interval = SampleInterval()
        self._offered_until = time.monotonic()
        self._fault_block_writes: dict[str, int] = {}  # by event ID, until the event has the count
        # Blocks whose replica set and host had no fault, and had recovered from the last one.
        self.outcomes_outside_faults = OutcomeCounts()
        self.new_failures: list[FailedBlocks] = []  # among those; the reader removes them
        # Other outcomes, with the servers that were excused then. The reader removes them too.
        self.new_unlocated: list[tuple[UnlocatedOutcomes, list[int]]] = []
        self.failed_write_addresses: deque[int] = deque(maxlen=_MAX_FAILED_ADDRESS_COUNT)
        self.journal_wait_histogram = create_histogram()
        self.journal_wait_max_seconds = 0.0
        self._refresh_control()
        context.network.register_deferred(SYNC, self._handle_sync)
        context.network.register(
            GET_FENCE_DELAYS, lambda request, _: self._late_writes.get_fence_delays(*request)
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._placement.follow(_PLACEMENT_POLL_SECONDS))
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

    def set_first_file(self, file_index: int) -> None:
        """Keep new requests away from the files before `file_index`."""
        if file_index != self._first_file:
            self._first_file = file_index
            self._refresh_control()

    def set_overrides(self, overrides: list[LoadOverride]) -> None:
        if overrides != self._overrides:
            self._overrides = overrides
            self._set_control(self._control, self._control.steering)

    def begin_drain(self) -> None:
        """Stop the load, and ask the relays for the reports of `get_undrained_hosts`."""
        self._drain_token, self._drain_begin_seconds = _create_token(), self._faults.get_time()
        self.set_load(None, is_paused=False)
        self._refresh_control()

    def get_undrained_hosts(self) -> dict[int, str]:
        """Return the hosts that may have an open call or an unjournaled result, with the cause.

        Calls past their timeout are left to `count_overdue_calls`. Unknown writes may still lack
        their fences.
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

    def count_overdue_calls(self) -> dict[int, int]:
        """Return by host the calls past their timeout, unless a fault without an end holds them.

        An unplanned fault of the store counts as such once it has lasted _MAX_OUTAGE_WAIT_SECONDS.
        """
        events = self._faults.health.get_open_events()
        latest_begin = self._faults.get_time() - _MAX_OUTAGE_WAIT_SECONDS
        if any(
            item.planned or item.begin_seconds <= latest_begin
            for item in events
            if item.role in _STORE_ROLES
        ):
            return {}
        excused_hosts = {item.index for item in events if item.role == "client" and item.planned}
        return {
            host_index: count
            for host_index, status in self._statuses.items()
            if (count := sum(calls.count for calls in status.overdue_calls.values() if calls))
            if host_index not in excused_hosts
        }

    def count_incomplete_calls(self, lost_hosts: Collection[int]) -> dict[int, int]:
        """Count by host the overdue calls of live clients, and all other expired calls."""
        overdue_counts = self.count_overdue_calls()
        counts = Counter(
            {host: overdue_counts[host] for host in overdue_counts.keys() - lost_hosts}
        )
        counted = {writer for host in counts for writer in self._statuses[host].overdue_calls}
        for writer, calls in self.expired_calls.by_writer.items():
            if writer not in counted:
                counts[self._spec.get_writer_host(writer)] += calls.count
        return dict(counts)

    def is_waiting_for_overdue_calls(self, lost_hosts: Collection[int] = ()) -> bool:
        """Return whether the store has calls to complete, and still has time to do so."""
        if not (hosts := self.count_overdue_calls().keys() - lost_hosts):
            return False
        health = self._faults.health
        events = [item for item in health.get_open_events() if item.role in _STORE_ROLES]
        self._drain_fault_ends.add(health.get_last_fault_end(None))
        if len(self._drain_fault_ends) <= _MAX_OVERDUE_WAIT_EXTENSIONS:
            self._overdue_start_seconds = max(
                self._drain_begin_seconds,
                health.get_heal_deadline(None, ended_only=True),
                self._faults.get_time() if events else 0.0,
            )
        deadline = health.compute_deadline(
            None, self._overdue_start_seconds, self._overdue_wait_seconds, hosts
        )
        return self._faults.get_time() < deadline

    def take_sample(self, seconds: float) -> Sample:
        """Return the load since the previous call. `seconds` is the sample's run time."""
        self._count_offered_blocks()
        counts, get_event = self._fault_block_writes, self._faults.health.get_event
        for event_id, count in list(counts.items()):
            if (event := get_event(event_id)) is None or event.block_writes >= count:
                del counts[event_id]
        interval, self._interval = self._interval, SampleInterval(self._interval)
        return interval.create_sample(seconds)

    def get_fault_block_writes(self, event_id: str) -> int:
        """Return the block writes to the fault's replica sets whose calls overlapped it."""
        event = self._faults.health.get_event(event_id)
        return self._fault_block_writes.get(event_id, event.block_writes if event else 0)

    def _count_offered_blocks(self) -> None:
        now = time.monotonic()
        if self._phase is not None and self._workload.read_fraction < 1:
            rate = self._workload.block_writes_per_second * self._phase.rate_multiplier
            self._interval.add_offered_blocks(rate * (now - self._offered_until))
        self._offered_until = now

    def _refresh_control(self) -> None:
        phase = self._phase
        load = LoadControl(drain_token=self._drain_token)
        if phase is not None:
            first, last = phase.files or (0, self._workload.file_count - 1)
            load = LoadControl(
                is_loading=True,
                rate_multiplier=0.0 if self._is_paused else phase.rate_multiplier,
                files=(max(first, self._first_file), max(last, self._first_file)),
            )
        has_new_holds = self._held.set_addresses(self._list_held_blocks())
        steering, faults = self._policy.compute_steering(), self._policy.compute_fault_state()
        self._set_control(structs.replace(self._control, load=load, faults=faults), steering)
        if has_new_holds and self._workload.host_count <= _MAX_WOKEN_HOSTS:
            self._end_polls()

    def _set_control(self, control: RelayControl, steering: Steering) -> None:
        steering = structs.replace(steering, overrides=self._overrides)
        control = structs.replace(control, steering=steering)
        if control != self._control or not control.version:
            self._control = structs.replace(control, version=_create_token())
            self._encoded_control = Raw(ENCODER.encode(self._control))
            self._end_polls()

    def _end_polls(self) -> None:
        for host_index in list(self._polls):
            self._end_poll(host_index)

    def _end_poll(self, host_index: int) -> None:
        if poll := self._polls.pop(host_index, None):
            poll.timer.cancel()
            poll.receiver.set_result(self._create_reply(poll.request))

    def _handle_sync(self, request: SyncRequest, receiver: Receiver[SyncReply]) -> None:
        host_index, status, now = request.host_index, request.status, time.monotonic()
        self._end_poll(host_index)
        self._late_writes.record_contact(host_index)
        status_age = now - self._status_times.get(host_index, -math.inf)
        if status:
            if status_age > _MAX_SYNC_GAP_SECONDS:
                # This request may have been delayed, and the next one then covers that delay.
                self._uninformed_report_counts[host_index] = 2
            self._statuses[host_index], self._status_times[host_index], status_age = status, now, 0
            self._add_counts(host_index, status.counts)
            self.expired_calls.apply_report(
                host_index, status.overdue_calls, self._drain_token != 0
            )
        lacks_holds = request.held_version != self._held.version
        if (
            request.control_version != self._control.version
            or request.placement_cursor != self._placement.index.cursor
            or (lacks_holds and self._workload.host_count <= _MAX_WOKEN_HOSTS)
        ):
            receiver.set_result(self._create_reply(request))
            return
        is_draining = status and (status.undrained_cause or status.drain_token != self._drain_token)
        delay = _STATUS_POLL_SECONDS if is_draining else max(SYNC_INTERVAL_SECONDS - status_age, 0)
        timer = asyncio.get_running_loop().call_later(delay, self._end_poll, host_index)
        self._polls[host_index] = _Poll(request, receiver, timer)

    def _create_reply(self, request: SyncRequest) -> SyncReply:
        index, cursor = self._placement.index, request.placement_cursor
        lacks_control = request.control_version != self._control.version
        return SyncReply(
            self._faults.get_time(),
            cast(RelayControl, self._encoded_control) if lacks_control else None,
            index.get_delta(cursor) if cursor != index.cursor else None,
            self._held.get_delta(request.held_version),
        )

    def _add_counts(self, host_index: int, counts: LoadCounts) -> None:
        self._interval.add_counts(host_index, counts)
        if self._uninformed_report_counts[host_index]:
            self._uninformed_report_counts[host_index] -= 1
        elif host_index not in self._control.faults.excused_hosts:
            self.outcomes_outside_faults += counts.outcomes_outside_faults
            self.new_failures += counts.failures_outside_faults
            if counts.unlocated and self._control.faults.lacks_locations:
                self.new_unlocated.append((counts.unlocated, self._control.faults.excused_servers))
        self.failed_write_addresses += counts.failed_write_addresses
        wait_seconds = counts.longest_journal_wait_seconds
        self.journal_wait_max_seconds = max(self.journal_wait_max_seconds, wait_seconds)
        add_packed_histogram(self.journal_wait_histogram, counts.journal_waits)
        totals = self._fault_block_writes
        for event_id, count in counts.fault_block_writes.items():
            totals[event_id] = (
                totals.get(event_id) or self.get_fault_block_writes(event_id)
            ) + count


def _create_token() -> int:
    """Return a positive number that no other coordinator of the run uses."""
    return secrets.randbits(62) + 1
