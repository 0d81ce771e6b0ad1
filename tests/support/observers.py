"""Runs the heal rule on an AuditCluster. Its deadlines are in real time, so `advance` moves none.

A test either has a window that never passes, or damage that lasts until it is reported.
"""

import asyncio

from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NO_CLOCK
from stamphunt.coordinator.heal_accounts import HealAccounts
from stamphunt.model.fault_log import (
    FaultInterval,
    FaultUpdate,
    FaultWatermark,
    Instant,
    TimeBounds,
)
from stamphunt.model.messages import MessageType, encode_message
from tests.support.nodes import wait_until

LONG_WINDOW = {"heal_window": 1000.0, "scrub_rate": 0}
SHORT_WINDOW = {"heal_window": 0.5, "scrub_rate": 0}


async def start_observers(cluster):
    """Return the task of the coordinator's side, once every shard's observer runs."""
    if not hasattr(cluster, "heal_accounts"):
        cluster.heal_accounts = HealAccounts(cluster.context, cluster.journal, cluster.history)
        cluster.fault_log = _FaultLog(cluster)
        await cluster.heal_accounts.begin_period()
    cluster.auditor.heal_totals = cluster.heal_accounts.totals
    cluster.start_task(cluster.fault_log.run())
    cluster.start_task(cluster.heal_accounts.run())
    task = cluster.start_task(cluster.auditor.follow_heals())
    shards = set(range(cluster.layout.shard_count))
    await wait_until(
        lambda: shards == {key for item in cluster.observers.values() for key in item._observers}
    )
    await wait_for_polls(cluster)
    return task


async def wait_for_polls(cluster):
    """Return once each shard has judged a later time than now, and has been polled since."""
    seconds, follower = cluster.faults.get_time(), cluster.auditor._heals
    await wait_until(lambda: all(i.checked_seconds > seconds for i in follower.list_backlogs()))


def list_held_blocks(cluster):
    return cluster.auditor.list_held_blocks().tolist()


def list_open_blocks(cluster):
    """Return the rule's open obligations, by address."""
    states = (
        state.heal.checker.state
        for service in cluster.observers.values()
        for _, state in service._judges.list_served_states()
    )
    return {key: block for state in states for key, block in state.open_blocks.items()}


class _FaultLog:
    """Journals the faults of a ManualTimeline. Each time is between two of its updates."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._clock = ClockClient(cluster.context, NO_CLOCK)
        self._begins, self._ends = {}, {}
        self._previous = None

    async def run(self):
        cluster = self._cluster
        self._previous = self._previous or await self._get_instant()
        while True:
            before = await self._get_instant()
            events = list(cluster.faults.events)
            bounds = TimeBounds(self._previous, await self._get_instant())
            intervals = [self._convert_event(event, bounds) for event in events]
            update = FaultUpdate(bounds.latest, intervals, FaultWatermark(before.time, before.time))
            records, self._previous = encode_message(MessageType.FAULT_UPDATE, update), before
            shards = range(cluster.layout.shard_count)
            await asyncio.gather(*(cluster.history.append_records(i, records) for i in shards))
            await asyncio.sleep(0.1)

    async def _get_instant(self):
        exchange = await self._clock.exchange_timestamps()
        return Instant(exchange.reference_time, exchange.epoch)

    def _convert_event(self, event, bounds):
        begin = self._begins.setdefault(event.id, bounds)
        end = None if event.end_seconds is None else self._ends.setdefault(event.id, bounds)
        scope = event.index, (event.index,), ()
        return FaultInterval(
            event.id, event.action, event.role, *scope, event.heal_window_seconds, begin, end
        )
