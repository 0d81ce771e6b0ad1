"""The client process: paces requests, and keeps its connection to the relay."""

import asyncio
import math
import random
import time

from stamphunt.model.placement import Placement
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.scenario import MIB
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.protocol import Session, Target
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import ConnectError
from stamphunt.workload.fences import WriteFencer
from stamphunt.workload.messages import (
    CONFIRM,
    CONTROL_TIMEOUT_SECONDS,
    REGISTER,
    UPDATE,
    Confirmation,
    ControlUpdate,
    Lease,
    LoadControl,
)
from stamphunt.workload.operations import OperationTracker
from stamphunt.workload.outbox import Outbox
from stamphunt.workload.pacing import (
    ArrivalSchedule,
    ConcurrencyWindow,
    WriteLookahead,
    compute_group_interval,
)
from stamphunt.workload.planner.mix import compute_lookahead_rate, compute_mix
from stamphunt.workload.planner.planner import Planner
from stamphunt.workload.requests import ANY_ADDRESS, READ

_BATCH_BYTES = MIB
# Budgets of all clients together. Open requests widen the intervals that the judge sees.
_TOTAL_WINDOW_REQUESTS = 32_768
_TOTAL_BUFFER_BYTES = 1024 * MIB
_BEHIND_SCHEDULE_SECONDS = 0.1
_TIMER_RESOLUTION_SECONDS = 0.001


async def run_client(context: NodeContext, target: Target, writer: int) -> None:
    session = await target.open_session(context.index, writer)
    try:
        await _Client(context, session, writer).run()
    finally:
        session.close()


class _Client:
    def __init__(self, context: NodeContext, session: Session, writer: int) -> None:
        spec = context.spec
        workload, block_size = spec.scenario.workload, spec.layout.block_size
        self._context = context
        self._host_index = context.index % workload.host_count
        self._loop = asyncio.get_running_loop()
        self._failure: asyncio.Future[None] = self._loop.create_future()
        self._outbox = Outbox(spec.layout, writer)
        self._planner = Planner(spec.scenario, spec.layout, writer)
        self._follow_ups = self._planner.follow_ups
        self._fencer = WriteFencer(spec.contract, session, self._outbox)
        self._operations = OperationTracker(
            spec,
            session,
            self._outbox,
            self._fencer,
            self._follow_ups,
            self._handle_end,
            self._fail,
        )

        mix = compute_mix(workload)
        self._base_rate = mix.arrivals_per_second / workload.client_count
        group_interval = compute_group_interval(workload.client_count)
        self._lookahead = WriteLookahead(
            self._base_rate * mix.write_probability, compute_lookahead_rate(spec), group_interval
        )
        self._schedule = ArrivalSchedule(
            random.Random(f"{spec.scenario.seed}/{writer}/schedule"), group_interval
        )
        self._max_calls = session.max_outstanding_requests
        self._max_waiting = min(max(_TOTAL_WINDOW_REQUESTS // workload.client_count, 8), 2048)
        self._window = ConcurrencyWindow(
            min(self._max_waiting, self._max_calls), workload.operation_timeout
        )
        self._batch_blocks = max(_BATCH_BYTES // block_size, 1)
        buffer_bytes = min(max(_TOTAL_BUFFER_BYTES // workload.client_count, 4 * MIB), 32 * MIB)
        longest_request = max(workload.write_blocks[1], workload.read_blocks[1])
        self._max_blocks = max(buffer_bytes // block_size, 4 * longest_request)

        self._control = LoadControl()
        self._multiplier = 0.0
        self._placement: Placement | None = None
        self._valid_at = -math.inf
        self._connected_since = math.inf
        self._reported_drain_token = 0
        self._requested_hint_count = 0
        self._timer: asyncio.TimerHandle | None = None
        self._is_step_pending = False

    async def run(self) -> None:
        self._context.network.register(CONFIRM, self._handle_confirmation)
        self._context.network.register(UPDATE, self._handle_update)
        link = asyncio.create_task(self._maintain_connection())
        try:
            done, _ = await asyncio.wait((link, self._failure), return_when="FIRST_COMPLETED")
            done.pop().result()
        finally:
            self._failure.cancel()
            link.cancel()
            self._fencer.close()

    async def _maintain_connection(self) -> None:
        delay = 0.02
        while True:
            try:
                connection = await self._context.network.connect(
                    ProcessKind.RELAY.get_name(self._host_index)
                )
            except ConnectError:
                await asyncio.sleep(delay * random.uniform(0.5, 1.5))
                delay = min(1.5 * delay, 1.0)
                continue
            delay = 0.02
            closed = asyncio.Event()
            connection.add_close_callback(closed.set)
            self._reported_drain_token = self._requested_hint_count = 0
            connection.notify(REGISTER, self._context.index)
            self._outbox.attach(connection)
            try:
                await closed.wait()
            finally:
                connection.close()
            await asyncio.sleep(delay)

    def _fail(self, error: Exception) -> None:
        if not self._failure.done():
            self._failure.set_exception(error)

    def _handle_confirmation(self, confirmation: Confirmation, _: Connection) -> None:
        self._outbox.confirm(confirmation.number)
        if confirmation.hint_count:
            self._requested_hint_count = max(
                self._requested_hint_count - confirmation.hint_count, 0
            )
            for address, block_count in confirmation.hints:
                self._follow_ups.append(READ, address, block_count)
            for _index in range(confirmation.hint_count - len(confirmation.hints)):
                self._follow_ups.append(READ, ANY_ADDRESS, 0)
        self._renew_lease(confirmation.lease)
        self._run_step()

    def _handle_update(self, update: ControlUpdate, _: Connection) -> None:
        self._placement = update.placement or self._placement
        if update.control is not None:
            assert self._placement is not None
            self._control = update.control
            self._planner.apply_control(update.control, self._placement)
        self._renew_lease(update.lease)
        self._run_step()

    def _renew_lease(self, lease: Lease) -> None:
        if lease.valid_at <= self._valid_at or self._placement is None:
            return
        if lease.valid_at - self._valid_at > CONTROL_TIMEOUT_SECONDS:
            self._connected_since = time.monotonic()
        self._valid_at = lease.valid_at
        # Only the control of a running load lists the faults.
        if self._control.is_loading and self._host_index not in self._control.unsettled_hosts:
            connected_since = max(self._connected_since, lease.connected_since)
            self._fencer.fence_after_window(
                self._control, self._placement, connected_since, lease.valid_at
            )

    def _handle_end(self, request_count: int, seconds: float) -> None:
        self._window.record_latency(request_count, seconds)
        if not self._is_step_pending:
            self._is_step_pending = True
            self._loop.call_soon(self._run_step)

    def _handle_timer(self) -> None:
        self._timer = None
        self._run_step()

    def _run_step(self) -> None:
        """Issue what is confirmed, plan what is due, and send all new records in one message."""
        if self._failure.done():
            return
        self._is_step_pending = True
        try:
            self._operations.issue_confirmed_requests()
            self._start_requests(time.monotonic())
            if self._control.drain_token:
                self._report_drain()
            self._outbox.flush()
        except Exception as error:
            self._fail(error)
        self._is_step_pending = False

    def _start_requests(self, now: float) -> None:
        schedule, operations = self._schedule, self._operations
        is_stale = now - self._valid_at > CONTROL_TIMEOUT_SECONDS
        multiplier = 0.0 if is_stale else self._control.rate_multiplier
        if multiplier != self._multiplier:
            self._multiplier = multiplier
            schedule.set_rate(self._base_rate * multiplier, now)
            if self._timer is not None:
                self._timer.cancel()
                self._timer = None
        if not multiplier:
            self._follow_ups.count = 0
            return
        is_cpu_bound = now - schedule.next_at > _BEHIND_SCHEDULE_SECONDS
        if schedule.due_count or schedule.next_at <= now + _TIMER_RESOLUTION_SECONDS:
            schedule.advance(now + _TIMER_RESOLUTION_SECONDS)
        while True:
            arrival_count = schedule.due_count if self._base_rate else self._get_window_capacity()
            if not (arrival_count or self._follow_ups.count):
                break
            if (capacity := self._get_capacity()) <= 0:
                break
            scheduled_at = schedule.get_oldest_time(now)
            plan = self._planner.plan_requests(
                arrival_count, scheduled_at, capacity, self._batch_blocks
            )
            if self._base_rate:
                schedule.consume(plan.arrival_count)
            if plan.request_count:
                operations.begin_requests(plan)
            submission = self._outbox.get_submission()
            submission.needs_confirmation = True
            submission.hint_count += plan.hint_count
            self._requested_hint_count += plan.hint_count
            if self._planner.write_count >= self._lookahead.due_count:
                upcoming = self._lookahead.take_range(self._planner.write_count)
                submission.upcoming_writes = self._planner.preview_writes(*upcoming)
            if not self._base_rate or now - scheduled_at > _BEHIND_SCHEDULE_SECONDS:
                call_count = operations.running_count + operations.late_count
                submission.is_checker_bound = is_cpu_bound or operations.waiting_count > call_count
        if self._timer is None and self._base_rate:
            self._timer = self._loop.call_later(schedule.next_at - now, self._handle_timer)

    def _get_capacity(self) -> int:
        """Return how many more requests may begin now."""
        operations = self._operations
        if operations.reserved_blocks >= self._max_blocks or self._outbox.is_full:
            return 0
        call_count = operations.waiting_count + operations.running_count + operations.late_count
        waiting_count = operations.waiting_count + self._requested_hint_count
        return min(self._max_calls - call_count, self._max_waiting - waiting_count)

    def _get_window_capacity(self) -> int:
        """Return the arrivals of an unthrottled client: none until they make a large batch."""
        operations, size = self._operations, int(self._window.size)
        open_count = operations.waiting_count + operations.running_count
        room = size - open_count - self._follow_ups.count - self._requested_hint_count
        return room if 4 * room >= size else 0

    def _report_drain(self) -> None:
        token, operations = self._control.drain_token, self._operations
        if token == self._reported_drain_token:
            return
        if not (operations.waiting_count or operations.running_count):
            self._outbox.get_submission().drain_token = self._reported_drain_token = token
