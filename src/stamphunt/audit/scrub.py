"""Compares data that no sample has, in batches, and hands the differences to the observers.

That is all data in turn at `audit.scrub_rate`, and all data of a server after a destructive fault.
"""

import asyncio
import contextlib
import logging
import math
from dataclasses import dataclass
from typing import NamedTuple, NoReturn

import numpy as np

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.heal_follower import HealFollower
from stamphunt.audit.occupied_extents import find_occupied_extents
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.recovery import RecoveryTracker
from stamphunt.audit.scheduler.environment import AuditEnvironment, visit_readable_extents
from stamphunt.audit.scope import ADDRESS_LIMIT, Ranges, merge_addresses
from stamphunt.audit.worker.protocol import BatchLimits, ComparisonRequest
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import ExtentState
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.targets.extents import EXTENTS_PER_QUERY
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_SCATTERED_READ_BYTES = 256 << 10  # a read of one written block costs as much as this in sequence
_MIN_WRITTEN_BLOCKS = 4096  # per batch
_MAX_BATCH_BYTES = 256 << 20  # of a damaged server
_FIRST_BATCH_BYTES = 4 << 20
# With more differences in a batch, the heal is still running, and the batch is repeated.
_MAX_QUEUED_DIFFERENCES = 256
_BACKOFF_SHARE_OF_AGE = 0.2
_MAX_BACKOFF_SECONDS = 4.0
# These limit the comparison of one server after its heal deadline.
_OVERDUE_BATCH_BYTES = 32 << 20
_MAX_OVERDUE_BYTES = 256 << 20
_MAX_OVERDUE_SECONDS = 10.0


class _ScrubResult(NamedTuple):
    end: int  # the address at which the next one starts
    differences: Int64Array
    is_complete: bool  # every server answered


@dataclass
class _OverdueBudget:
    byte_count: int = _MAX_OVERDUE_BYTES
    seconds: float = _MAX_OVERDUE_SECONDS
    has_flood: bool = False  # of differences, which ends the comparison too


class Scrubber:
    def __init__(
        self,
        environment: AuditEnvironment,
        recoveries: RecoveryTracker,
        heals: HealFollower,
    ) -> None:
        self._environment = environment
        self._faults = environment.faults
        self._locator = environment.locator
        self._spec = spec = environment.context.spec
        self._files = Ranges.from_files(spec.layout, spec.layout.file_blocks)
        self._recoveries = recoveries
        self._heals = heals

    async def run(self, is_loading: bool) -> NoReturn:
        """After the load, the final audit replaces the comparison of all data."""
        tasks: dict[int, asyncio.Task[None]] = {}  # by server
        async with asyncio.TaskGroup() as group:
            if is_loading and self._spec.scenario.audit.scrub_rate:
                group.create_task(self._scrub_forever())
            while True:
                tasks = {server: task for server, task in tasks.items() if not task.done()}
                for server in set(self._recoveries.list_recovering_servers()) - tasks.keys():
                    if self._recoveries.needs_comparison(server) and not self._is_faulty((server,)):
                        tasks[server] = group.create_task(self._compare_server(server))
                await asyncio.sleep(self._heals.poll_interval / 2)

    def _is_faulty(self, servers: tuple[int, ...]) -> bool:
        return self._faults.health.get_last_fault_end(servers) == math.inf

    async def _scrub_forever(self) -> NoReturn:
        settings, first_extent, cursor = self._spec.scenario.audit, 0, 0
        while True:
            await asyncio.sleep(settings.interval)
            with contextlib.suppress(RpcError):
                geometry = await self._locator.get_geometry()
                first_extent = first_extent if first_extent < geometry.period else 0
                end_extent = min(first_extent + EXTENTS_PER_QUERY, geometry.period)
                extent_group = geometry.create_extent_group(np.arange(first_extent, end_extent))
                located = await self._locator.get_locations(extent_group)
                recovering = set(self._recoveries.list_recovering_servers())
                is_healthy = [recovering.isdisjoint(item.servers) for item in located.locations]
                healthy = located.select_extents(np.array(is_healthy))
                set_count = len(healthy.group_by_server()) / self._spec.contract.replica_count
                server_bytes = settings.scrub_rate * settings.interval
                batch = await self._compare_batch(healthy, cursor, server_bytes, set_count)
                self._heals.add_suspects(batch.differences)
                if (cursor := batch.end) == ADDRESS_LIMIT:
                    first_extent, cursor = end_extent, 0

    async def _compare_server(self, server: int) -> None:
        """Compare the extents that it holds, and those that have just left it."""
        locator, begin_seconds = self._locator, self._faults.get_time()
        fault_seconds = self._faults.health.get_last_fault_begin([server])
        budget = _OverdueBudget()
        try:
            geometry = await locator.get_geometry()
            occupied = await find_occupied_extents(self._environment, geometry, needs_listing=False)
            pages = occupied.iterate_pages() if occupied else None
            async for extents, _ in locator.cache.iterate_server_extents([server], pages):
                await self._compare_extents(server, extents, budget)
            if moved := locator.arrivals.list_moved_extents(server, fault_seconds):
                await self._compare_extents(server, np.array(moved), budget)
        except RpcError as error:
            logger.info("cannot compare the data of server=%d: %s", server, error)
        else:
            self._count_missed_deadline(server, budget.byte_count <= 0 and not budget.has_flood)
            await self._heals.wait_for_suspects()
            self._recoveries.record_comparison(server, begin_seconds)

    def _count_missed_deadline(self, server: int, is_cut: bool = False) -> None:
        """The verdict states it, because a block that is right now may have healed late."""
        if self._recoveries.record_missed_deadline(server, is_cut):
            count_exemption(self._environment.context, UncheckedReason.RECHECK_LIMIT)

    async def _compare_extents(
        self, server: int, extents: Int64Array, budget: _OverdueBudget
    ) -> None:
        """The batches trail the heal. After its deadline, the rest may be terabytes."""
        extent_group = (await self._locator.get_geometry()).create_extent_group(extents)
        cursor, batch_bytes = 0, _FIRST_BATCH_BYTES
        while cursor < ADDRESS_LIMIT and budget.byte_count > 0:
            self._count_missed_deadline(server)
            located, now = await self._locator.get_locations(extent_group), self._faults.get_time()
            age = now - self._faults.health.get_last_fault_end([server])
            is_known = located.mark_extents(lambda _, item: item.state != ExtentState.UNKNOWN)
            if is_known.all() and age >= 0:
                # A peer's fault delays only that peer's verification.
                readable = located.remove_servers(lambda peer: self._is_faulty((peer,)))
                is_overdue = self._environment.compute_due_times(located).max() <= now
                batch_bytes = min(batch_bytes, _OVERDUE_BATCH_BYTES) if is_overdue else batch_bytes
                batch = await self._compare_batch(readable, cursor, batch_bytes, 1)
                is_healed = len(batch.differences) <= _MAX_QUEUED_DIFFERENCES
                if batch.is_complete and (is_healed or is_overdue):
                    self._heals.add_suspects(batch.differences)
                    if is_overdue:
                        budget.byte_count -= batch_bytes
                        budget.seconds -= self._faults.get_time() - now
                        budget.has_flood = not is_healed
                        budget.byte_count *= is_healed and budget.seconds > 0
                    cursor, batch_bytes = batch.end, min(4 * batch_bytes, _MAX_BATCH_BYTES)
                    continue
            batch_bytes = _FIRST_BATCH_BYTES
            backoff = min(_BACKOFF_SHARE_OF_AGE * age, _MAX_BACKOFF_SECONDS)
            await asyncio.sleep(max(self._heals.poll_interval, backoff))

    async def _compare_batch(
        self, extent_map: ExtentMap, cursor: int, server_bytes: float, set_count: float
    ) -> _ScrubResult:
        """Read about `server_bytes` from each server of `set_count` disjoint replica sets."""
        environment, block_size = self._environment, self._spec.layout.block_size
        byte_count = server_bytes * max(set_count, 1)
        block_count = math.ceil(byte_count / block_size)
        written_count = max(int(byte_count / _SCATTERED_READ_BYTES), _MIN_WRITTEN_BLOCKS)
        limits = BatchLimits(block_count, min(block_count, written_count))
        options = ScanOptions(
            skip_holes=True,
            may_end_early=True,
            max_read_bytes=2 * max(int(server_bytes), block_size),
        )
        ranges, end, differences = self._files.clip(cursor, ADDRESS_LIMIT), ADDRESS_LIMIT, []
        positions = await environment.judges.take_generation()

        async def compare_extents(part: ExtentMap) -> None:
            nonlocal end
            plan = environment.plan_sources(part)
            request = ComparisonRequest(plan, ranges, positions, options, limits)
            result = await environment.workers.run_comparison(request)
            end = min(end, result.end)
            if result.second is not None:  # the other blocks are being written
                differences.append(result.second.addresses[result.second.select_suspects()])

        is_complete = not await visit_readable_extents(extent_map, compare_extents)
        end = end if end < self._files.ends[-1] else ADDRESS_LIMIT
        return _ScrubResult(end, merge_addresses(differences), is_complete)
