"""A relay's long poll of the load controller."""

import asyncio
from collections.abc import Callable

from stamphunt.clock.machine import read_raw_time
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.terms import call_coordinator
from stamphunt.transport.method import RpcError
from stamphunt.workload.held_blocks import HeldBlocks
from stamphunt.workload.messages import (
    CONTROL_TIMEOUT_SECONDS,
    SYNC,
    SYNC_INTERVAL_SECONDS,
    SYNC_TIMEOUT_SECONDS,
    HostStatus,
    RelayControl,
    SyncRequest,
)
from stamphunt.workload.requests import SECOND

_MAX_POLLS_PER_SECOND = 1000  # of all relays together
_MAX_STATUSES_PER_SECOND = 400  # of all relays together, during the load
_MIN_RETRY_DELAY_SECONDS = 0.1


class ControlLink:
    def __init__(
        self,
        context: NodeContext,
        create_status: Callable[[], HostStatus],
        on_control: Callable[[RelayControl, float], None],
    ) -> None:
        """`on_control` is called after each change. It gets the previous control, and the seconds
        of this host's clock at which the run seconds were 0.
        """
        self._context = context
        self._create_status = create_status
        self._on_control = on_control
        self._has_control = asyncio.Event()
        self.control = RelayControl()
        self.placement = PlacementIndex(context.spec.layout)
        self.held = HeldBlocks()
        self.valid_until = 0  # clients may act on `control` until this time

    async def wait_for_control(self) -> None:
        await self._has_control.wait()

    async def run(self) -> None:
        context = self._context
        host_count = context.spec.scenario.workload.host_count
        min_interval = min(host_count / _MAX_POLLS_PER_SECOND, SYNC_INTERVAL_SECONDS)
        status_interval = min(host_count / _MAX_STATUSES_PER_SECOND, 0.9 * SYNC_INTERVAL_SECONDS)
        status_due_at = 0
        while True:
            sent_at, previous, status = read_raw_time(), self.control, None
            if sent_at >= status_due_at or not previous.load.is_loading:
                status, status_due_at = (
                    self._create_status(),
                    sent_at + int(status_interval * SECOND),
                )
            request = SyncRequest(
                context.index,
                previous.version,
                self.placement.cursor,
                self.held.version,
                status,
            )
            try:
                reply = await call_coordinator(context, SYNC, request, SYNC_TIMEOUT_SECONDS)
            except RpcError:
                await asyncio.sleep(max(_MIN_RETRY_DELAY_SECONDS, 4 * min_interval))
                continue
            now = read_raw_time()
            # The reply was computed after `sent_at`, however long it was delayed.
            self.valid_until = sent_at + int(CONTROL_TIMEOUT_SECONDS * SECOND)
            if reply.placement:
                self.placement.apply_delta(reply.placement)
            if reply.held:
                self.held.apply_delta(reply.held)
            if reply.control or reply.placement or reply.held:
                self.control = reply.control or previous
                self._on_control(previous, now / SECOND - reply.run_seconds)
                self._has_control.set()
            if (delay := min_interval - (now - sent_at) / SECOND) > 0:
                await asyncio.sleep(delay)
