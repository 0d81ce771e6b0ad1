"""Runs an observer for each shard that a judge process serves, while its period is open."""

import asyncio
import logging
import time
from collections import Counter

import numpy as np

from stamphunt.audit.observer.budget import WorkBudget
from stamphunt.audit.observer.clock import ObserverClock
from stamphunt.audit.observer.locations import LocationTable
from stamphunt.audit.observer.protocol import (
    MAX_VIOLATIONS_PER_POLL,
    POLL_OBSERVER,
    ObserverRequest,
    ObserverStatus,
)
from stamphunt.audit.observer.reader import ScannerReader
from stamphunt.audit.observer.shard import ObserverServices, ShardObserver
from stamphunt.judge.heal.backlog import HealBacklog, compute_backlog
from stamphunt.judge.heal.holds import HoldPolicy
from stamphunt.judge.heal.index import ObligationIndex
from stamphunt.judge.server_blocks import LIST_SERVER_BLOCKS, MAX_SERVER_BLOCKS
from stamphunt.judge.service import JudgeService
from stamphunt.judge.shard_state import ShardState
from stamphunt.model.arrays import Int64Array
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_cache import get_placement_cache

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.1
_RETRY_SECONDS = 1.0
_IDLE_SECONDS_PER_SCAN_SECOND = 20  # a scan visits every watched violation and missing copy
_MAX_SCAN_AGE_SECONDS = 2.0


class ObserverService:
    """Two judges may observe one shard at once. A failed observer leaves obligations unobserved."""

    def __init__(self, context: NodeContext, judges: JudgeService) -> None:
        self._context = context
        self._judges = judges
        self._holds = HoldPolicy.from_spec(context.spec)
        self._observers: dict[int, ShardObserver] = {}  # the running ones, by shard
        self._scans: dict[int, tuple[float, list[int], HealBacklog]] = {}  # with their expiry times
        context.network.register(POLL_OBSERVER, lambda request, _: self._poll_shard(request))
        context.network.register(LIST_SERVER_BLOCKS, lambda request, _: self._list_blocks(*request))

    async def run(self) -> None:
        if self._context.is_verify:
            return
        tasks: dict[tuple[int, ShardState], asyncio.Task[None]] = {}
        services = None
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(_POLL_SECONDS)
                served = [
                    (shard, state)
                    for shard, state in self._judges.list_served_states()
                    if self._has_period(state) and state.heal.checker.is_observing
                ]
                for key in [key for key in tasks if key not in served or tasks[key].done()]:
                    tasks.pop(key).cancel()
                    self._observers.pop(key[0], None)
                if served and services is None:
                    services = self._create_services()
                    group.create_task(services.clock.run())
                for key in served:
                    if key not in tasks and services and services.clock.is_synchronized:
                        tasks[key] = group.create_task(self._observe_shard(services, *key))

    def _has_period(self, state: ShardState) -> bool:
        period, spec = state.heal.checker.state.period, self._context.spec
        return period is not None and period.continuation_index == spec.continuation_index

    def _create_services(self) -> ObserverServices:
        context, judges = self._context, self._judges
        clock = ObserverClock(context)
        locations = LocationTable(get_placement_cache(context), clock)
        budget = WorkBudget(judges.get_lag_seconds, context.spec.scenario.checker.max_judge_lag)
        reader = ScannerReader(context, budget)
        return ObserverServices(context.spec, judges.journal, clock, locations, reader, budget)

    async def _observe_shard(
        self, services: ObserverServices, shard: int, state: ShardState
    ) -> None:
        """`run` starts it again. A loop here would outlast a cancellation that meets an error."""
        try:
            self._observers[shard] = ShardObserver(services, shard, state)
            await self._observers[shard].run()
        except Exception:
            logger.exception("the observer of shard %d has failed", shard)
        await asyncio.sleep(_RETRY_SECONDS)

    async def _poll_shard(self, request: ObserverRequest) -> ObserverStatus:
        shard_state = await self._judges.get_state(request.shard)
        consumer, has_period = shard_state.heal, self._has_period(shard_state)
        state = consumer.checker.state
        is_observing = has_period and consumer.checker.is_observing
        first_sequence = request.first_sequence * (request.instance_id == consumer.instance_id)
        violations = state.violations.list_changes(first_sequence) if has_period else []
        held, backlog = self._query_index(request.shard, consumer.index)
        held = [*held] if is_observing and not state.failure else []
        read_counts = Counter[int]()
        if observer := self._observers.get(request.shard):
            observer.add_suspects(request.suspects)
            held += observer.list_held_blocks()
            read_counts, observer.read_counts = observer.read_counts, read_counts
        return ObserverStatus(
            instance_id=consumer.instance_id,
            is_observing=is_observing,
            violations=violations[:MAX_VIOLATIONS_PER_POLL],
            has_dropped_violations=has_period and first_sequence < state.violations.first_sequence,
            backlog=backlog if is_observing else HealBacklog(),
            held_addresses=held,
            open_block_count=len(state.open_blocks),
            read_counts=dict(read_counts),
        )

    def _query_index(self, shard: int, index: ObligationIndex) -> tuple[list[int], HealBacklog]:
        """Return the held blocks and the backlog. An older backlog only delays a release."""
        if shard not in self._scans or self._scans[shard][0] <= time.monotonic():
            start = time.monotonic()
            held, backlog = self._holds.list_held_blocks(index), compute_backlog(index)
            lifetime = _IDLE_SECONDS_PER_SCAN_SECOND * (time.monotonic() - start)
            self._scans[shard] = start + min(lifetime, _MAX_SCAN_AGE_SECONDS), held, backlog
        return self._scans[shard][1:]

    def _list_blocks(self, shard: int, server: int) -> Int64Array:
        observer = self._observers.get(shard)
        addresses = observer.list_recent_writes(server, MAX_SERVER_BLOCKS) if observer else []
        return np.array(addresses, np.int64)
