"""Measures how long each server takes to heal after a fault. No verdict depends on it.

A fault has healed when the replicas agree on a sample of the blocks that were written during it,
and no extent lacks a copy because of it.
"""

import asyncio
import contextlib
import math
from dataclasses import dataclass, field
from typing import NamedTuple, NoReturn

import numpy as np
from msgspec import Struct, msgpack

from stamphunt.audit.scheduler.environment import AuditEnvironment
from stamphunt.audit.scope import NO_ADDRESSES, merge_addresses
from stamphunt.audit.worker.sources import SourceError, SourceGroup
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.arrays import Int64Array
from stamphunt.model.heal_times import HealTimes
from stamphunt.transport.method import RpcError

_KEY = "audit/heal_times"
_TICK_SECONDS = 0.1
_SAVE_SECONDS = 2.0
_POLL_SHARE_OF_AGE = 0.2  # also the relative error of a measured time
_SAMPLE_BLOCKS = 32
_MAX_MEASUREMENTS = 64
_MAX_MEASURED_WINDOWS = 10


class _Histogram(Struct):
    counts: dict[float, int] = {}  # by seconds, rounded up to two significant digits
    unhealed_count: int = 0


class _HealResult(NamedTuple):
    fault_end: float
    bucket: float  # of the histogram


@dataclass
class _Measurement:
    addresses: Int64Array = field(default_factory=lambda: NO_ADDRESSES)  # not yet seen healed
    peers: set[int] = field(default_factory=set)  # the servers that hold those blocks
    is_running: bool = False


class HealTimer:
    def __init__(self, environment: AuditEnvironment, is_durable: bool) -> None:
        self._environment = environment
        self._faults = environment.faults
        self._is_durable = is_durable
        self._is_loaded = not is_durable
        self._histogram = _Histogram()
        self._measurements: dict[int, _Measurement] = {}  # by server
        self._last_results: dict[int, _HealResult] = {}  # by server

    def add_fault_writes(self, server: int, addresses: Int64Array) -> None:
        """Sample from `addresses`, which were written while `server` had a fault."""
        if server in self._measurements or len(self._measurements) < _MAX_MEASUREMENTS:
            measurement = self._measurements.setdefault(server, _Measurement())
            # A direct read writes dirty pages back, which hides a missing fsync in the heal.
            merged = merge_addresses([measurement.addresses, _select_sample(addresses[::2])])
            measurement.addresses = _select_sample(merged)

    def add_mismatch(self, server: int, addresses: Int64Array) -> None:
        """Resume the measurement of the server's last fault, whose sample missed `addresses`."""
        result = self._last_results.pop(server, None)
        if result and result.fault_end == self._faults.health.get_last_fault_end([server]):
            self._histogram.counts[result.bucket] -= 1
            self._measurements.setdefault(server, _Measurement())
        if server in self._measurements:
            self.add_fault_writes(server, addresses)

    def get_heal_times(self) -> HealTimes:
        now, health = self._faults.get_time(), self._faults.health
        overdue_count = sum(
            health.get_heal_deadline([server, *item.peers]) < now
            for server, item in self._measurements.items()
        )
        unhealed_count = self._histogram.unhealed_count + overdue_count
        if not (times := sorted(item for item in self._histogram.counts.items() if item[1])):
            return HealTimes(unhealed_fault_count=unhealed_count)
        totals = np.cumsum([count for _, count in times])

        def get_quantile(share: float) -> float:
            return times[int(totals.searchsorted(share * totals[-1]))][0]

        return HealTimes(
            fault_count=int(totals[-1]),
            unhealed_fault_count=unhealed_count,
            p50_seconds=get_quantile(0.5),
            p90_seconds=get_quantile(0.9),
            p99_seconds=get_quantile(0.99),
            max_seconds=get_quantile(1.0),
        )

    async def run(self) -> NoReturn:
        metadata = self._environment.context.metadata
        if not self._is_loaded:
            if entry := await retry_until_available(lambda: metadata.get(_KEY)):
                self._histogram = msgpack.decode(entry.value, type=_Histogram)
            self._is_loaded = True
        async with asyncio.TaskGroup() as group:
            group.create_task(self._save_histogram())
            while True:
                for server, measurement in self._measurements.items():
                    if not measurement.is_running:
                        group.create_task(self._measure_heal(server, measurement))
                await asyncio.sleep(_TICK_SECONDS)

    async def _save_histogram(self) -> None:
        saved = msgpack.encode(_Histogram())
        while self._is_durable:
            with contextlib.suppress(MetadataUnavailableError):
                if (value := msgpack.encode(self._histogram)) != saved:
                    await self._environment.context.metadata.put(_KEY, value)
                    saved = value
            await asyncio.sleep(_SAVE_SECONDS)

    async def _measure_heal(self, server: int, measurement: _Measurement) -> None:
        measurement.is_running = True
        try:
            seconds = await self._wait_until_healed(server, measurement)
        finally:
            measurement.is_running = False
        del self._measurements[server]
        if seconds is None:
            self._histogram.unhealed_count += 1
        else:
            counts, bucket = self._histogram.counts, _round_up(seconds)
            counts[bucket] = counts.get(bucket, 0) + 1
            fault_end = self._faults.health.get_last_fault_end([server])
            self._last_results[server] = _HealResult(fault_end, bucket)

    async def _wait_until_healed(self, server: int, measurement: _Measurement) -> float | None:
        """Return the seconds since the last fault of the server or a peer, if it heals."""
        health, polled_seconds = self._faults.health, -math.inf
        limit = _MAX_MEASURED_WINDOWS * max(self._environment.context.spec.contract.heal_window, 1)
        while True:
            now, fault_end = (
                self._faults.get_time(),
                health.get_last_fault_end([server, *measurement.peers]),
            )
            if fault_end < now and now - polled_seconds >= _POLL_SHARE_OF_AGE * (now - fault_end):
                polled_seconds = now
                with contextlib.suppress(SourceError, RpcError):
                    if not self._lacks_copies(server) and await self._poll_sample(measurement):
                        ends = (health.get_last_fault_end([peer]) for peer in measurement.peers)
                        return self._faults.get_time() - max(
                            [fault_end, *filter(math.isfinite, ends)]
                        )
                if now - fault_end > limit:
                    return None
            await asyncio.sleep(_TICK_SECONDS)

    def _lacks_copies(self, server: int) -> bool:
        return any(
            change.has_fault if change.departed is None else server in change.departed
            for change in self._environment.locator.history.shortages.values()
        )

    async def _poll_sample(self, measurement: _Measurement) -> bool:
        """Drop the blocks on which the replicas agree, and return whether none is left."""
        environment, sample = self._environment, measurement.addresses
        if len(sample):
            located = await environment.locator.locate_blocks(sample)
            measurement.peers = set(located.group_by_server())
            for extent_map in located.split_by_copy_count():
                addresses = sample[extent_map.units.contains(sample)]
                plan = environment.plan_sources(extent_map)
                if plan.copy_count >= environment.context.spec.contract.replica_count:
                    found = await SourceGroup(environment.context, plan).read_blocks(addresses)
                    equal = addresses[(found.contents == found.contents[0]).all(axis=0)]
                    measurement.addresses = np.setdiff1d(measurement.addresses, equal)
        return not len(measurement.addresses)


def _select_sample(addresses: Int64Array) -> Int64Array:
    return addresses[:: -(-len(addresses) // _SAMPLE_BLOCKS)]


def _round_up(seconds: float) -> float:
    """Keep two significant digits."""
    seconds = max(seconds, 0.001)
    step = 10.0 ** (math.floor(math.log10(seconds)) - 1)
    return round(math.ceil(seconds / step) * step, 4)
