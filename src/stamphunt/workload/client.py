"""The client process: issues the calls of its spool when they are due."""

import asyncio
import random

from stamphunt.clock.machine import read_raw_time
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.output_files import get_spool_directory
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.targets.protocol import Session, Target
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import ConnectError
from stamphunt.workload.fences import WriteFencer
from stamphunt.workload.messages import (
    ABANDON_SPOOL,
    GET_FENCE_DELAYS,
    REGISTER,
    SHIP,
    WAKE,
    UnfencedWrite,
)
from stamphunt.workload.operations import FULL_SPOOL_RETRY, OperationTracker
from stamphunt.workload.pacing import ConcurrencyWindow
from stamphunt.workload.requests import NEVER, SECOND
from stamphunt.workload.spool.file import DamagedSpoolError
from stamphunt.workload.spool.writer import SpoolWriter

_TOTAL_WINDOW_CALLS = 32_768  # of all unthrottled clients together
_BEHIND_SCHEDULE = SECOND // 10
_TIMER_RESOLUTION = SECOND // 1000
_DUE_MARGIN = 3 * _TIMER_RESOLUTION
_MAX_BATCHES_PER_STEP = 8
_FENCE_QUERY_TIMEOUT_SECONDS = 15.0


async def run_client(context: NodeContext, target: Target, writer: int) -> None:
    host_index = context.index % context.spec.scenario.workload.host_count
    directory = get_spool_directory(context.machine_directory, host_index)
    session = await target.open_session(context.index, writer)
    spool = SpoolWriter(context.spec, directory, writer)
    try:
        await _Client(context, host_index, session, spool).run()
    finally:
        session.close()
        spool.close()


class _Client:
    """Implements `operations.CallListener`."""

    def __init__(
        self, context: NodeContext, host_index: int, session: Session, spool: SpoolWriter
    ) -> None:
        workload = context.spec.scenario.workload
        self._context = context
        self._network = context.network
        self._host_index = host_index
        self._spool = spool
        self._loop = asyncio.get_running_loop()
        self._failure: asyncio.Future[None] = self._loop.create_future()
        self._relay: Connection | None = None
        self._fencer = WriteFencer(context.spec.contract, session, spool, self._get_fence_delays)
        self._operations = OperationTracker(context.spec, session, spool, self._fencer, self)
        self._window = None
        if not workload.block_writes_per_second:
            max_size = min(max(_TOTAL_WINDOW_CALLS // workload.client_count, 8), 2048)
            self._window = ConcurrencyWindow(
                min(max_size, session.max_outstanding_requests), workload.operation_timeout
            )
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due_at = NEVER
        self._is_step_pending = False
        self._needs_step = False  # since the last batch was issued
        self._lacks_capacity = False  # for a due call, as of the last step

    async def run(self) -> None:
        self._network.register(WAKE, lambda *_: self._run_step())
        self._network.register(
            ABANDON_SPOOL,
            lambda *_: self.handle_error(DamagedSpoolError("the relay cannot read the spool")),
        )
        tasks = [asyncio.create_task(self._maintain_connection()), self._failure]
        try:
            done, _ = await asyncio.wait(tasks, return_when="FIRST_COMPLETED")
            done.pop().result()
        finally:
            for task in tasks:
                task.cancel()
            self._fencer.close()
            self._operations.close()

    def handle_end(self, call_count: int, seconds: float, needs_step: bool) -> None:
        if self._window:
            self._window.record_latency(call_count, seconds)
        self._needs_step |= needs_step or self._lacks_capacity or self._window is not None
        if self._needs_step and not self._is_step_pending:
            self._is_step_pending = True
            self._loop.call_soon(self._run_step)

    def handle_invalid_content(self) -> None:
        if self._relay:
            self._relay.notify(SHIP, None)

    def handle_exemption(self, reason: UncheckedReason) -> None:
        count_exemption(self._context, reason)

    def handle_error(self, error: Exception) -> None:
        if not self._failure.done():
            self._failure.set_exception(error)

    async def _maintain_connection(self) -> None:
        delay = 0.02
        while True:
            try:
                relay = await self._network.connect(ProcessKind.RELAY.get_name(self._host_index))
            except ConnectError:
                await asyncio.sleep(delay * random.uniform(0.5, 1.5))
                delay = min(1.5 * delay, 1.0)
                continue
            self._relay, delay, closed = relay, 0.02, asyncio.Event()
            relay.add_close_callback(closed.set)
            relay.notify(REGISTER, self._spool.writer)
            try:
                await closed.wait()
            finally:
                relay.close()
            await asyncio.sleep(delay)

    async def _get_fence_delays(self, writes: list[UnfencedWrite]) -> list[float]:
        assert self._relay is not None  # it has sent the plan
        request = self._host_index, writes
        return await self._relay.call(GET_FENCE_DELAYS, request, _FENCE_QUERY_TIMEOUT_SECONDS)

    def _handle_timer(self) -> None:
        now = read_raw_time()
        self._spool.set_cpu_bound(now - self._timer_due_at > _BEHIND_SCHEDULE)
        self._timer, self._timer_due_at = None, NEVER
        self._run_step(expired_by=now)

    def _run_step(self, expired_by: int = 0) -> None:
        if not self._failure.done():
            self._is_step_pending = True
            try:
                self._operations.expire_calls(expired_by)
                self._issue_due_calls()
            except Exception as error:
                self.handle_error(error)

    def _issue_due_calls(self) -> None:
        operations = self._operations
        for _ in range(_MAX_BATCHES_PER_STEP):
            now, self._needs_step = read_raw_time(), False
            call_count, next_due_at = operations.issue_calls(
                now, now + _DUE_MARGIN, self._get_window_capacity()
            )
            lacks_capacity = next_due_at <= now + _DUE_MARGIN
            if not (call_count and (lacks_capacity or self._needs_step)):
                break
        else:
            self._set_timer(NEVER, now)
            self._loop.call_soon(self._run_step)
            return
        self._is_step_pending, self._lacks_capacity = False, lacks_capacity
        if lacks_capacity:  # a due call waits for a reply, or for space in the spool
            next_due_at = now + FULL_SPOOL_RETRY if operations.is_spool_full else NEVER
        self._set_timer(next_due_at, now)

    def _set_timer(self, next_due_at: int, now: int) -> None:
        """One timer serves the plan and the timeouts, so a call that returns in time sets none."""
        due_at = min(next_due_at, self._operations.get_next_deadline() + 2 * _TIMER_RESOLUTION)
        if due_at < self._timer_due_at:
            if self._timer:
                self._timer.cancel()
            delay = (due_at - now - _TIMER_RESOLUTION) / SECOND
            self._timer = self._loop.call_later(delay, self._handle_timer)
            self._timer_due_at = due_at

    def _get_window_capacity(self) -> int:
        """An unthrottled client waits until it can start a large batch."""
        if self._window is None:
            return _TOTAL_WINDOW_CALLS
        size, running_count = int(self._window.size), self._operations.running_count
        self._spool.set_cpu_bound(not running_count)
        return size - running_count if 4 * running_count <= 3 * size else 0
