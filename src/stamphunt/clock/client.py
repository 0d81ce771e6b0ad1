"""Exchanges of timestamps with the reference clock."""

import asyncio
import logging
import statistics
from collections import deque
from typing import NamedTuple

from stamphunt.clock import protocol as clock_protocol
from stamphunt.clock.machine import MachineClock
from stamphunt.clock.protocol import ClockEpoch, ClockReading
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RemoteError, RpcError

logger = logging.getLogger(__name__)

_FIRST_TIMEOUT_SECONDS = 0.4
_MAX_TIMEOUT_SECONDS = 3.2
_RETRY_SECONDS = 0.05
_FORWARDING_SECONDS = 5.0  # for which a node that did not answer is reached through another one
_RECENT_ROUND_TRIPS = 16
_SLOW_ROUND_TRIP_FACTOR = 1.2  # of the recent median


class Exchange(NamedTuple):
    """The reference clock showed `reference_time` between the two times of the local clock."""

    sent_at: int
    reference_time: int
    received_at: int
    epoch: int
    is_exact: bool = False  # the local clock is the reference's, and the two times are equal

    @property
    def round_trip(self) -> int:
        return self.received_at - self.sent_at


def _create_exact_exchange(reading: ClockReading) -> Exchange:
    local_time = reading.reference_time - reading.epoch.offset
    return Exchange(local_time, reading.reference_time, local_time, reading.epoch.number, True)


class ClockClient:
    def __init__(self, context: NodeContext, clock: MachineClock) -> None:
        self._network = context.network
        self._node_count = context.spec.scenario.checker.node_count
        self._clock = clock
        self._node = 0
        self._avoided_until = [0.0] * self._node_count
        self._only_epoch: ClockEpoch | None = None
        self._round_trips: deque[int] = deque(maxlen=_RECENT_ROUND_TRIPS)

    async def exchange_timestamps(self, max_sample_count: int = 1) -> Exchange:
        """Return an exchange that took place during this call, in the epoch that was the newest.

        A slow round trip is repeated, and the shortest of `max_sample_count` is returned. The call
        waits for as long as no history node answers.
        """
        if epoch := self._only_epoch:
            now = self._clock.read_time() + epoch.offset
            if now < epoch.limit:
                return _create_exact_exchange(ClockReading(now, epoch))
        timeout, failure_count = _FIRST_TIMEOUT_SECONDS, 0
        while True:
            node = self._node
            try:
                return await self._exchange_with_node(node, timeout, max_sample_count)
            except RpcError as error:
                failure_count += 1
                if failure_count.bit_count() == 1:
                    logger.info("reference clock, attempt %d: %s", failure_count, error)
            self._avoided_until[node] = asyncio.get_running_loop().time() + _FORWARDING_SECONDS
            if self._node == node:
                self._node = (node + 1) % self._node_count
            timeout = min(2 * timeout, _MAX_TIMEOUT_SECONDS)
            if failure_count >= self._node_count:
                await asyncio.sleep(_RETRY_SECONDS)

    async def _exchange_with_node(
        self, node: int, timeout: float, max_sample_count: int
    ) -> Exchange:
        name = ProcessKind.CLOCK.get_name(node)
        limit = _SLOW_ROUND_TRIP_FACTOR * statistics.median(self._round_trips or [0])
        samples = [await self._read_sample(name, timeout)]
        while samples[-1][0].round_trip > limit and len(samples) < max_sample_count:
            samples.append(await self._read_sample(name, timeout))
        exchange, epoch = min(samples, key=lambda sample: sample[0].round_trip)
        self._round_trips.append(exchange.round_trip)
        if not epoch.is_only_clock:
            newest = await self._network.call(name, clock_protocol.CONFIRM_EPOCH, None, 2 * timeout)
            if newest != epoch.number:
                raise RemoteError(f"{name} answered in epoch {epoch.number}, expected {newest}")
        elif exchange.is_exact:
            self._only_epoch = epoch
        if asyncio.get_running_loop().time() >= self._avoided_until[epoch.node]:
            self._node = epoch.node
        return exchange

    async def _read_sample(self, name: str, timeout: float) -> tuple[Exchange, ClockEpoch]:
        sent_at = self._clock.read_time()
        reading = await self._network.call(name, clock_protocol.READ_CLOCK, None, timeout)
        received_at, epoch = self._clock.read_time(), reading.epoch
        if epoch.clock_id == self._clock.id:
            return _create_exact_exchange(reading), epoch
        return Exchange(sent_at, reading.reference_time, received_at, epoch.number), epoch
