"""Incremental audit rounds during the load.

A round compares a replica set's queued blocks once their generation is a heal window old and the
set's last heal window has ended. So a finding is made before a later write erases it.
"""

import asyncio
import contextlib
import logging
import math
from dataclasses import replace
from typing import NoReturn

import numpy as np

from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.scheduler.backlog import WrittenBatch
from stamphunt.audit.scheduler.comparator import Comparator, ComparisonOutcome
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scheduler.write_queues import (
    ANY_SERVERS,
    MAX_ROUND_BLOCKS,
    SetQueue,
    WriteQueues,
)
from stamphunt.audit.scope import ADDRESS_LIMIT, Ranges
from stamphunt.audit.worker.protocol import BatchLimits, ComparisonRequest
from stamphunt.audit.worker.sources import SourceError
from stamphunt.model.arrays import BoolArray
from stamphunt.model.placement import ExtentState
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

# What rounds may read from one server, so that the load keeps the disks.
_BLOCKS_PER_SECOND = 1000
_BYTES_PER_SECOND = 32 << 20
_URGENT_FACTOR = 8
_MAX_UNDECIDED_BLOCKS = 1 << 14  # per set
_CALLS_PER_SECOND = 1000  # with many sets and shards, this lengthens the time between rounds
_MIN_URGENT_PERIOD_SECONDS = 0.2
_MAX_SCRUBBED_EXTENTS = 256  # per round, of an ExtentTarget
_TICK_SECONDS = 0.1
_PLACEMENT_POLL_SECONDS = 1.0


class Rounds:
    def __init__(
        self, environment: AuditEnvironment, comparator: Comparator, writes: WriteQueues
    ) -> None:
        self._environment = environment
        self._comparator = comparator
        self._writes = writes
        self._faults = environment.faults
        self._locator = environment.locator
        spec = environment.context.spec
        self._layout = spec.layout
        self._settings = spec.scenario.audit
        self._is_enabled = bool(
            self._settings.interval and spec.contract.compare_replicas and spec.server_names
        )
        self._unaudited_sets: list[Servers] = []
        self._revisions = -1, -1  # of the faults and the placement, for `_unaudited_sets`
        self.verified_count = 0  # written replica blocks

    async def run(self) -> NoReturn:
        if not self._is_enabled:
            await self._trust_heal_deadlines()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._writes.run())
            while True:
                self._writes.apply_placement()
                if generation := self._writes.get_settled_generation():
                    self._start_rounds(group, generation)
                self._mark_audited_sets()
                await asyncio.sleep(_TICK_SECONDS)

    def _list_unaudited_sets(self) -> list[Servers]:
        health, history = self._faults.health, self._locator.history
        if self._revisions != (revisions := (health.revision, history.revision)):
            self._revisions, self._unaudited_sets = revisions, list(history.member_counts)
        self._unaudited_sets = [s for s in self._unaudited_sets if not health.is_audited(s)]
        return self._unaudited_sets

    def _mark_audited_sets(self) -> None:
        health, now = self._faults.health, self._faults.get_time()
        for servers in self._list_unaudited_sets():
            fault_end = health.get_last_fault_end(servers)
            is_compared = fault_end <= self._writes.get_audited_time(servers)
            if is_compared and health.get_heal_deadline(servers) <= now:
                health.mark_audited(servers, fault_end)

    async def _trust_heal_deadlines(self) -> NoReturn:
        """Without rounds, only the contract says that a replica set has healed at its deadline."""
        health = self._faults.health
        while True:
            with contextlib.suppress(RpcError):
                if health.get_last_fault_begin(None) > -math.inf:
                    for servers in await self._locator.query_replica_sets():
                        if health.get_heal_deadline(servers) <= self._faults.get_time():
                            health.mark_audited(servers, health.get_last_fault_end(servers))
            await asyncio.sleep(_PLACEMENT_POLL_SECONDS)

    def _start_rounds(self, group: asyncio.TaskGroup, generation: Generation) -> None:
        now, queues = self._faults.get_time(), self._writes.queues
        call_count = 3 * len(queues) * (self._layout.shard_count + 6)
        period = max(self._settings.interval, call_count / _CALLS_PER_SECOND)
        for queue in queues.values():
            is_due = now - queue.last_round_seconds >= period or (
                now - queue.last_urgent_seconds >= _MIN_URGENT_PERIOD_SECONDS
                and queue.urgent.has_due_blocks(generation.seconds)
            )
            # The blocks of a set that holds no extent any more have moved to other servers.
            if (
                is_due
                and not queue.is_running
                and (
                    queue.servers not in self._writes.members
                    or self._faults.health.get_heal_deadline(queue.servers) <= now
                )
            ):
                queue.task = group.create_task(self._run_round(queue, generation, period))

    async def _run_round(self, queue: SetQueue, generation: Generation, period: float) -> None:
        now, block_size = self._faults.get_time(), self._layout.block_size
        share = self._writes.get_budget_share(queue.servers)
        rate = min(_BLOCKS_PER_SECOND, _BYTES_PER_SECOND / block_size) * share
        urgent_count = rate * _URGENT_FACTOR * min(period, now - queue.last_urgent_seconds)
        queue.last_urgent_seconds = now
        if is_whole_round := now - queue.last_round_seconds >= period:
            queue.last_round_seconds = now
        try:
            urgent = queue.urgent.take_blocks(generation.seconds, _limit_count(urgent_count))
            queue.running_since_seconds = urgent.since_seconds
            try:
                await self._compare_writes(queue, generation, urgent, is_urgent=True)
            finally:
                queue.running_since_seconds = math.inf
            if is_whole_round:
                await self._recheck_blocks(queue)
                ordinary = queue.ordinary.take_blocks(
                    generation.seconds, _limit_count(rate * period)
                )
                await self._compare_writes(queue, generation, ordinary, is_urgent=False)
                if scrub_bytes := self._settings.scrub_rate * share * period:
                    await self._scrub_blocks(
                        queue, generation, _limit_count(scrub_bytes / block_size)
                    )
        except (SourceError, RpcError) as error:
            logger.info("the round of the servers %s failed: %s", queue.servers, error)

    async def _compare_writes(
        self, queue: SetQueue, generation: Generation, batch: WrittenBatch, is_urgent: bool
    ) -> None:
        """Compare the blocks where they are now. Queue those that a fault or a move holds up."""
        if not len(addresses := batch.addresses):
            return
        is_queued = np.full(len(addresses), is_urgent)
        try:
            located = await self._locator.locate_blocks(addresses)
            is_due = self._mark_due_members(located, generation)
            indexes = located.units.get_member_indexes(addresses)
            is_queued = ~is_due[indexes] | (is_queued & (located.count_copies()[indexes] > 0))
            for extent_map in located.select_members(is_due).split_by_copy_count():
                is_held = extent_map.units.contains(addresses)
                ranges = Ranges.from_addresses(addresses[is_held])
                outcome = await self._compare_ranges(
                    queue, generation, extent_map, ranges, ScanOptions()
                )
                is_queued[is_held] = np.isin(addresses[is_held], outcome.void_addresses)
                self.verified_count += int(outcome.result.read_counts.sum())
        finally:
            self._writes.add_urgent_blocks(batch._replace(addresses=addresses[is_queued]))

    def _mark_due_members(self, extent_map: ExtentMap, generation: Generation) -> BoolArray:
        due_times = self._environment.compute_due_times(extent_map, generation.seconds)
        is_known = extent_map.mark_members(lambda _, item: item.state != ExtentState.UNKNOWN)
        return is_known & (due_times <= self._faults.get_time())

    async def _scrub_blocks(self, queue: SetQueue, generation: Generation, count: int) -> None:
        """With a table each replica set scrubs its own blocks. Otherwise one queue scrubs all."""
        geometry, end = await self._locator.get_geometry(), ADDRESS_LIMIT
        if self._locator.has_table and queue.servers in self._writes.members:
            members = np.array(self._writes.members[queue.servers])
        elif not self._locator.has_table and queue.servers == ANY_SERVERS:
            first = int(geometry.get_members(np.array([queue.scrub_cursor]))[0])
            members = np.arange(first, min(first + _MAX_SCRUBBED_EXTENTS, geometry.period))
            end = geometry.get_start_address((int(members[-1]) + 1) % geometry.period) or end
        else:
            return
        located = await self._locator.get_locations(geometry.create_units(members))
        due = located.select_members(self._mark_due_members(located, generation))
        files = Ranges.from_files(self._layout, self._layout.file_blocks)
        options = ScanOptions(
            skip_holes=True, may_end_early=True, max_read_bytes=2 * count * self._layout.block_size
        )
        for extent_map in due.split_by_copy_count():
            ranges, limits = files.clip(queue.scrub_cursor, end), BatchLimits(count, count)
            outcome = await self._compare_ranges(
                queue, generation, extent_map, ranges, options, limits
            )
            end = min(end, outcome.result.end)
        queue.scrub_cursor = end if end < files.ends[-1] else 0

    async def _compare_ranges(
        self,
        queue: SetQueue,
        generation: Generation,
        extent_map: ExtentMap,
        ranges: Ranges,
        options: ScanOptions,
        limits: BatchLimits | None = None,
    ) -> ComparisonOutcome:
        plan = self._environment.plan_sources(extent_map)
        request = ComparisonRequest(plan, ranges, generation.positions, options, limits)
        outcome = await self._comparator.compare_blocks(request, generation)
        if undecided := outcome.undecided:
            queued_count = sum(len(item.observation.addresses) for item in queue.undecided)
            is_kept = undecided.observation.select_suspects()
            is_kept &= np.cumsum(is_kept) <= _MAX_UNDECIDED_BLOCKS - queued_count
            if is_kept.any():
                suspects = undecided.observation.select_blocks(is_kept)
                queue.undecided.append(replace(undecided, observation=suspects))
        return outcome

    async def _recheck_blocks(self, queue: SetQueue) -> None:
        """Blocks that stay undecided were written again, so a later round has them."""
        now = self._faults.get_time()
        for _ in range(len(queue.undecided)):
            if self._comparator.get_recheck_time(queue.undecided[0]) <= now:
                await self._comparator.recheck_blocks(queue.undecided.popleft())
            else:
                queue.undecided.rotate(-1)


def _limit_count(block_count: float) -> int:
    return min(math.ceil(block_count), MAX_ROUND_BLOCKS)
