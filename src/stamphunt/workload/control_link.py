"""A relay's long poll of the load controller."""

import asyncio
from collections.abc import Callable

from stamphunt.judge.ordering.machine_clock import read_raw_time
from stamphunt.model.placement import Placement
from stamphunt.model.run import COORDINATOR
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RpcError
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
_MIN_RETRY_DELAY_SECONDS = 0.1


class ControlLink:
    def __init__(
        self,
        context: NodeContext,
        create_status: Callable[[], HostStatus],
        on_control: Callable[[RelayControl, RelayControl, Placement, float], None],
    ) -> None:
        """`on_control` gets the previous control, the new one, its placement, and the seconds of
        this host's clock at which the run seconds were 0.
        """
        self._context = context
        self._create_status = create_status
        self._on_control = on_control
        self._has_control = asyncio.Event()
        self.control = RelayControl()
        self.valid_until = 0  # clients may act on `control` until this time

    async def wait_for_control(self) -> None:
        await self._has_control.wait()

    async def run(self) -> None:
        context, placement = self._context, None
        host_count = context.spec.scenario.workload.host_count
        min_interval = min(host_count / _MAX_POLLS_PER_SECOND, SYNC_INTERVAL_SECONDS)
        while True:
            sent_at, previous = read_raw_time(), self.control
            request = SyncRequest(
                context.index, previous.version, previous.placement_version, self._create_status()
            )
            try:
                reply = await context.network.call(COORDINATOR, SYNC, request, SYNC_TIMEOUT_SECONDS)
            except RpcError:
                await asyncio.sleep(max(_MIN_RETRY_DELAY_SECONDS, 4 * min_interval))
                continue
            now = read_raw_time()
            # The reply was computed after `sent_at`, however long it was delayed.
            self.valid_until = sent_at + int(CONTROL_TIMEOUT_SECONDS * SECOND)
            if reply.control is not None:
                self.control, placement = reply.control, reply.placement or placement
                assert placement is not None
                origin = now / SECOND - reply.run_seconds
                self._on_control(previous, self.control, placement, origin)
                self._has_control.set()
            if (delay := min_interval - (now - sent_at) / SECOND) > 0:
                await asyncio.sleep(delay)
