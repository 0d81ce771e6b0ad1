"""Reference times for an observer, and the real duration of the reference clock's failovers."""

import asyncio
from typing import NoReturn

from stamphunt.clock.client import ClockClient, Exchange
from stamphunt.clock.machine import create_machine_clock
from stamphunt.judge.heal.records import EpochChange
from stamphunt.model.fault_log import Instant
from stamphunt.runtime.context import NodeContext

_EXCHANGE_INTERVAL_SECONDS = 1.0
_DRIFT_DIVISOR = 5000  # 200 ppm, as in the ordering stage


class ObserverClock:
    def __init__(self, context: NodeContext) -> None:
        clock = create_machine_clock(context, "checker")
        self._client = ClockClient(context, clock)
        self._last = Exchange(0, 0, 0, 0)
        self.read_local_time = clock.read_time
        self.epoch_change: EpochChange | None = None

    @property
    def is_synchronized(self) -> bool:
        return self._last.epoch > 0

    async def run(self) -> NoReturn:
        while True:
            await self._exchange_timestamps()
            await asyncio.sleep(_EXCHANGE_INTERVAL_SECONDS)

    def estimate_time(self) -> int:
        """Return a reference time that has passed, unless the local clock has stepped."""
        elapsed = self.read_local_time() - self._last.received_at
        return self._last.reference_time + elapsed - elapsed // _DRIFT_DIVISOR

    async def measure_interval(self, estimate: int, local_time: int) -> tuple[int, Instant]:
        """Return bounds of the time since `estimate_time` and `read_local_time` returned these.

        It waits for as long as there is no reference clock.
        """
        exchange = await self._exchange_timestamps()
        elapsed = exchange.received_at - local_time
        begin = exchange.reference_time - elapsed - elapsed // _DRIFT_DIVISOR
        return min(estimate, begin), Instant(exchange.reference_time, exchange.epoch)

    async def _exchange_timestamps(self) -> Exchange:
        new = await self._client.exchange_timestamps()
        old = self._last
        if old.epoch and new.epoch == old.epoch + 1:
            elapsed = max(new.sent_at - old.received_at, 0)
            if (skipped := new.reference_time - old.reference_time - elapsed) > elapsed:
                boundary = (old.reference_time + new.reference_time) // 2
                self.epoch_change = EpochChange(new.epoch, boundary, skipped)
        if new.reference_time > old.reference_time:
            self._last = new
        return new
