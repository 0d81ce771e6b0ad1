"""Compares data that no recent write has queued, in batches, and queues the differences.

That is all data in turn at `audit.scrub_rate`, and all data of a server after a destructive fault.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, NoReturn

import numpy as np

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.recheck.protocol import compute_pass_interval
from stamphunt.audit.recheck.recovery import RecoveryTracker
from stamphunt.audit.scheduler.environment import AuditEnvironment, visit_readable_extents
from stamphunt.audit.scope import ADDRESS_LIMIT, Ranges, Scope, merge_addresses
from stamphunt.audit.timeouts import get_late_heal_lifetime
from stamphunt.audit.worker.protocol import BatchLimits, ComparisonRequest
from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import ExtentState
from stamphunt.runtime.tasks import gather_results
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
_SAMPLE_COUNT = 8
_SAMPLE_BYTES = 1 << 20
_OVERDUE_BATCH_BYTES = 32 << 20
_MAX_OVERDUE_BYTES = 256 << 20
_MAX_OVERDUE_SECONDS = 10.0


class _ScrubResult(NamedTuple):
    end: int  # the address at which the next one starts
    differences: Int64Array
    is_complete: bool  # every server answered


class Scrubber:
    def __init__(
        self,
        environment: AuditEnvironment,
        recoveries: RecoveryTracker,
        queue_blocks: Callable[[Int64Array], None],
    ) -> None:
        self._environment = environment
        self._faults = environment.faults
        self._locator = environment.locator
        self._spec = spec = environment.context.spec
        self._files = Ranges.from_files(spec.layout, spec.layout.file_blocks)
        self._recoveries = recoveries
        self._queue_blocks = queue_blocks
        self._pass_interval = compute_pass_interval(spec)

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
                await asyncio.sleep(self._pass_interval / 2)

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
                self._queue_blocks(batch.differences)
                if (cursor := batch.end) == ADDRESS_LIMIT:
                    first_extent, cursor = end_extent, 0

    async def _compare_server(self, server: int) -> None:
        """Compare the extents that it holds, and those that have just left it."""
        locator, begin_seconds = self._locator, self._faults.get_time()
        remainders: list[Scope] = []
        record_comparison = partial(self._recoveries.record_comparison, server, begin_seconds)
        try:
            async for extents, _ in locator.cache.iterate_server_extents([server]):
                remainders += await self._compare_extents(server, extents)
            if moved := locator.history.list_moved_extents(server):
                remainders += await self._compare_extents(server, np.array(moved))
            # A restarted coordinator also compares the servers of all faults that ended long ago.
            deadline = self._faults.health.get_heal_deadline([server])
            if begin_seconds < deadline + get_late_heal_lifetime(self._spec):
                await self._compare_remainders(server, remainders, record_comparison)
            else:
                record_comparison()
        except RpcError as error:
            logger.info("cannot compare the data of server=%d: %s", server, error)

    async def _compare_extents(self, server: int, extents: Int64Array) -> list[Scope]:
        """Return the part that is not compared at the heal deadline, unless the heal is late."""
        extent_group = (await self._locator.get_geometry()).create_extent_group(extents)
        cursor, batch_bytes, is_healing = 0, _FIRST_BATCH_BYTES, False
        while cursor < ADDRESS_LIMIT:
            located, now = await self._locator.get_locations(extent_group), self._faults.get_time()
            age = now - self._faults.health.get_last_fault_end([server])
            is_known = located.mark_extents(lambda _, item: item.state != ExtentState.UNKNOWN)
            if is_known.all() and age >= 0:
                # A peer's fault delays only that peer's verification.
                readable = located.remove_servers(lambda peer: self._is_faulty((peer,)))
                batch = await self._compare_batch(readable, cursor, batch_bytes, 1)
                is_overdue = self._environment.compute_due_times(located).max() <= now
                is_healed = len(batch.differences) <= _MAX_QUEUED_DIFFERENCES
                if is_healing:
                    self._recoveries.record_heal_time(server, age)
                is_healing = not is_healed
                if batch.is_complete and (is_healed or is_overdue):
                    self._queue_blocks(batch.differences)
                    if is_overdue:
                        remainder = Scope(self._files, extent_group).clip(batch.end)
                        return [remainder] if is_healed and len(remainder.ranges) else []
                    cursor, batch_bytes = batch.end, min(4 * batch_bytes, _MAX_BATCH_BYTES)
                    continue
            batch_bytes = _FIRST_BATCH_BYTES
            backoff = min(_BACKOFF_SHARE_OF_AGE * age, _MAX_BACKOFF_SECONDS)
            await asyncio.sleep(max(self._pass_interval, backoff))
        return []

    async def _compare_remainders(
        self, server: int, remainders: list[Scope], on_sampled: Callable[[], None]
    ) -> None:
        """Compare a bounded part of `remainders`, which may be terabytes.

        The batches before the deadline have trailed the heal, so a late one is further ahead.
        Samples find it, and a sequential comparison finds single blocks. A new fault ends both.
        The next destructive fault waits for the verification, so only the samples delay that.
        """
        get_fault_end, get_time = self._faults.health.get_last_fault_end, self._faults.get_time
        fault_end, begin_seconds = get_fault_end([server]), get_time()
        difference_count, remaining_bytes = 0, _MAX_OVERDUE_BYTES

        def can_continue() -> bool:
            return (
                remaining_bytes > 0
                and difference_count <= _MAX_QUEUED_DIFFERENCES
                and get_time() - begin_seconds < _MAX_OVERDUE_SECONDS
                and get_fault_end([server]) == fault_end
            )

        async def compare_batch(scope: Scope, cursor: int, byte_count: int) -> int:
            nonlocal difference_count, remaining_bytes
            located = await self._locator.get_locations(scope.extent_group)
            readable = located.remove_servers(lambda peer: self._is_faulty((peer,)))
            batch = await self._compare_batch(readable, cursor, byte_count, 1)
            self._queue_blocks(batch.differences)
            difference_count += len(batch.differences)
            remaining_bytes -= byte_count
            return batch.end if batch.is_complete else cursor

        for scope in reversed(remainders):
            if can_continue():  # concurrently, because each batch waits for the judges
                addresses = self._list_sample_addresses(scope)
                await gather_results(compare_batch(scope, a, _SAMPLE_BYTES) for a in addresses)
        on_sampled()
        for scope in remainders:
            cursor = int(scope.ranges.starts[0])
            while cursor < ADDRESS_LIMIT and can_continue():
                byte_count = min(_OVERDUE_BATCH_BYTES, remaining_bytes)
                cursor = await compare_batch(scope, cursor, byte_count)
        if remainders:
            logger.info(
                "compared server=%d for %.1f s after its heal deadline: difference_count=%d",
                server,
                get_time() - begin_seconds,
                difference_count,
            )

    def _list_sample_addresses(self, scope: Scope) -> list[int]:
        """Return evenly spaced addresses, descending from the end of the prefilled data, if any."""
        prefilled = scope.select_prefilled(self._spec.layout)
        scope = prefilled if prefilled.count_blocks() else scope
        sample_blocks = math.ceil(_SAMPLE_BYTES / self._spec.layout.block_size)
        last_index = scope.count_blocks() - sample_blocks
        step = max(last_index // (_SAMPLE_COUNT - 1), sample_blocks)
        return [scope.find_end(index) for index in range(last_index, -1, -step)]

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
            if result.second is not None:  # the other blocks are being written, which queues them
                differences.append(result.second.addresses[result.second.select_suspects()])

        is_complete = not await visit_readable_extents(extent_map, compare_extents)
        end = end if end < self._files.ends[-1] else ADDRESS_LIMIT
        return _ScrubResult(end, merge_addresses(differences), is_complete)
