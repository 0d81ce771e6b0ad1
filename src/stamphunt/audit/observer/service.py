"""Runs an observer for each shard that a judge process serves, while its period is open."""

import asyncio
import logging
from typing import NoReturn

from stamphunt.audit.observer.budget import WorkBudget
from stamphunt.audit.observer.clock import ObserverClock
from stamphunt.audit.observer.locations import LocationTable
from stamphunt.audit.observer.reader import ScannerReader
from stamphunt.audit.observer.shard import ObserverServices, ShardObserver
from stamphunt.judge.service import JudgeService
from stamphunt.judge.shard_state import ShardState
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_cache import get_placement_cache

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.1
_RETRY_SECONDS = 1.0


async def run_observers(context: NodeContext, judges: JudgeService) -> None:
    """Two judges may observe one shard at once. A failed observer leaves obligations unobserved."""
    if context.is_verify or not context.spec.scenario.audit.interval:
        return
    observers: dict[tuple[int, ShardState], asyncio.Task[None]] = {}
    services = None
    async with asyncio.TaskGroup() as group:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            served = [
                item for item in judges.list_served_states() if _is_observed(context, item[1])
            ]
            for key in [key for key in observers if key not in served]:
                observers.pop(key).cancel()
            if served and services is None:
                services = _create_services(context, judges)
                group.create_task(services.clock.run())
            for key in served:
                if key not in observers and services and services.clock.is_synchronized:
                    observers[key] = group.create_task(_observe_shard(services, *key))


def _is_observed(context: NodeContext, state: ShardState) -> bool:
    period = state.heal.checker.state.period
    index = context.spec.continuation_index
    return period is not None and period.is_open and period.continuation_index == index


def _create_services(context: NodeContext, judges: JudgeService) -> ObserverServices:
    clock = ObserverClock(context)
    locations = LocationTable(get_placement_cache(context), clock)
    budget = WorkBudget(judges.get_lag_seconds, context.spec.scenario.checker.max_judge_lag)
    return ObserverServices(
        context.spec, judges.journal, clock, locations, ScannerReader(context), budget
    )


async def _observe_shard(services: ObserverServices, shard: int, state: ShardState) -> NoReturn:
    while True:
        try:
            await ShardObserver(services, shard, state).run()
        except Exception:
            logger.exception("the observer of shard %d has failed", shard)
        await asyncio.sleep(_RETRY_SECONDS)
