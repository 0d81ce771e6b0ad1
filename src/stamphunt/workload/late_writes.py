"""When unknown writes can no longer land in a store that does not confirm write fences."""

import asyncio
import math
from collections.abc import Callable

from stamphunt.model.timeline import FaultView
from stamphunt.targets.placement_cache import PlacementCache
from stamphunt.workload.messages import SYNC_TIMEOUT_SECONDS, UnfencedWrite

_MIN_REFRESH_INTERVAL_SECONDS = 0.5
_MIN_DELAY_SECONDS = 0.05
_QUERIES_PER_WINDOW = 4


async def wait_for_late_writes(
    faults: FaultView, host_index: int, operation_timeout: float
) -> None:
    """Return once the writes that the host has ended or abandoned by now can no longer land.

    An abandoned call may have just begun, so `late_write_window` follows `operation_timeout`.
    """
    since = faults.get_time() + operation_timeout

    def has_passed(now: float) -> bool:
        return now >= faults.health.get_late_write_deadline(None, [host_index], since)

    while True:
        await asyncio.sleep(_MIN_REFRESH_INTERVAL_SECONDS)
        if has_passed(now := faults.get_time()):
            await faults.refresh()
            if has_passed(now):
                return


class LateWriteWindows:
    """Answers the queries of live clients."""

    def __init__(
        self,
        window: float,
        faults: FaultView,
        placement: PlacementCache,
        on_postponed: Callable[[], None],
    ) -> None:
        """`on_postponed` reports that a write with unknown servers waits for a server's fault."""
        self._on_postponed = on_postponed
        self._max_delay = max(window / _QUERIES_PER_WINDOW, _MIN_DELAY_SECONDS)
        self._faults = faults
        self._placement = placement
        self._contacts: dict[int, tuple[float, float]] = {}  # by host: first and last without a gap
        self._refresh_lock = asyncio.Lock()
        self._refreshed_at = -math.inf

    def record_contact(self, host_index: int) -> None:
        """A host without contact may have been paused or cut off, with writes in its sockets."""
        now = self._faults.get_time()
        self._contacts[host_index] = min(self._get_contact_start(host_index), now), now

    async def get_fence_delays(self, host_index: int, writes: list[UnfencedWrite]) -> list[float]:
        """The writes' ages were measured before this call, so the returns seem later than true."""
        asked_at = self._faults.get_time()
        deadlines = [self._compute_deadline(host_index, write, asked_at) for write in writes]
        if min(deadlines) <= asked_at:
            await self._refresh_faults(asked_at)
            deadlines = [self._compute_deadline(host_index, write, asked_at) for write in writes]
        return [min(max(deadline - asked_at, 0.0), self._max_delay) for deadline in deadlines]

    def _get_contact_start(self, host_index: int) -> float:
        first, last = self._contacts.get(host_index, (math.inf, -math.inf))
        return first if self._faults.get_time() - last < SYNC_TIMEOUT_SECONDS else math.inf

    def _compute_deadline(self, host_index: int, write: UnfencedWrite, asked_at: float) -> float:
        returned_at = asked_at - write.seconds_since_return
        delay = self._faults.get_time() - asked_at
        ages = write.seconds_since_issue + delay, write.seconds_since_return + delay
        servers = self._placement.get_stable_servers(write.address, write.block_count, *ages)
        since = max(returned_at, self._get_contact_start(host_index))
        deadline = self._faults.health.get_late_write_deadline(servers, [host_index], since)
        if servers is None and asked_at < deadline:
            own_deadline = self._faults.health.get_late_write_deadline([], [host_index], since)
            if own_deadline <= asked_at:
                self._on_postponed()
        return deadline

    async def _refresh_faults(self, min_seconds: float) -> None:
        """Return once the timeline has every crash and stall before `min_seconds`."""
        async with self._refresh_lock:
            if self._refreshed_at < min_seconds:
                next_seconds = self._refreshed_at + _MIN_REFRESH_INTERVAL_SECONDS
                await asyncio.sleep(max(next_seconds - self._faults.get_time(), 0))
                started_at = self._faults.get_time()
                await self._faults.refresh()
                self._refreshed_at = started_at
