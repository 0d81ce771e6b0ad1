"""Verifies the files that have become read-only, while the load and the faults go on.

It records only what matches, which needs no heal window. A difference goes to the observers, and
leaves its cell to a later attempt or to the final audit.
"""

import asyncio
import contextlib
import heapq
import logging
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field, replace
from typing import NoReturn

import numpy as np

from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.heal_follower import HealFollower
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.scheduler.cells import NO_DIGEST, PAGE_CELLS, Cells, count_cells_per_file
from stamphunt.audit.scheduler.comparator import Comparator
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scheduler.replica_files import check_replica_files
from stamphunt.audit.scheduler.routes import RoutePool
from stamphunt.audit.scheduler.sweep import BATCH_BLOCKS, RETRY_SECONDS
from stamphunt.audit.scheduler.verified_copies import VerifiedCopies
from stamphunt.audit.scope import NO_ADDRESSES, Geometry, Ranges, Scope
from stamphunt.audit.worker.protocol import BatchLimits, ComparisonRequest, ComparisonResult
from stamphunt.audit.worker.sources import SourceError
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.layout import make_address
from stamphunt.model.placement import ExtentState
from stamphunt.model.verification import VerificationPlan
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_TICK_SECONDS = 0.1
_MIN_LANE_COUNT = 12  # a batch also waits for the judges, for a second or more
_MAX_CONCURRENT_COMPARISONS = 32
_QUEUE_DEPTH = 2  # the reads overlap only if the disk cannot keep up
# A batch has what the rate allows in this time.
_MIN_BATCH_SECONDS, _MAX_BATCH_SECONDS = 1.0, 8.0
_BATCH_SECONDS_PER_SERVER = 0.02
_MIN_BATCH_BYTES, _MAX_READ_BACK_BYTES = 1 << 20, 1 << 30
_REVISIT_COUNT = 4  # of a verified page during the steps, to notice new tokens
_MAX_BACKOFF_SHARE = 0.1  # of the steps' duration


@dataclass(order=True)
class _Page:
    """At most PAGE_CELLS cells of one file."""

    due_seconds: float  # of the load
    file_index: int
    first_cell: int
    is_finished: bool = field(default=False, compare=False)  # its next visit reads all its tokens
    backoff_seconds: float = field(default=0.0, compare=False)
    # Cells that gave a client wrong content. Each further read would report that again.
    failed_cells: set[int] = field(default_factory=set, compare=False)


class Verifier:
    def __init__(
        self,
        environment: AuditEnvironment,
        copies: VerifiedCopies,
        comparator: Comparator,
        heals: HealFollower,
        plan: VerificationPlan,
        get_load_seconds: Callable[[], float],
    ) -> None:
        self._environment = environment
        self._faults = environment.faults
        self._spec = spec = environment.context.spec
        self._copies = copies
        self._comparator = comparator
        self._heals = heals
        self._plan = plan
        self._get_load_seconds = get_load_seconds
        self._routes = RoutePool(
            self._faults, spec.get_node_count("client"), environment.route_count
        )
        self._comparisons = asyncio.Semaphore(_MAX_CONCURRENT_COMPARISONS)
        self._queue: list[_Page] = []
        # These two are by file index. A client may read a file only if it has no uncompared page.
        self._uncompared: list[set[int]] = []
        self._waiting: list[list[_Page]] = []
        self._paced_seconds = 0.0  # of the load: until then, the rate is used up
        seconds = _BATCH_SECONDS_PER_SERVER * len(spec.server_names)
        self._batch_seconds = min(max(seconds, _MIN_BATCH_SECONDS), _MAX_BATCH_SECONDS)

    async def run(self) -> NoReturn:
        await self._sleep_until(self._plan.get_scan_time(0))
        while True:
            with contextlib.suppress(RpcError):
                await self._follow_geometry(await self._environment.locator.get_geometry())
            await asyncio.sleep(RETRY_SECONDS)

    async def _sleep_until(self, load_seconds: float) -> None:
        while (remaining := load_seconds - self._get_load_seconds()) > 0:
            await asyncio.sleep(min(max(remaining, _TICK_SECONDS / 10), 1.0))

    async def _follow_geometry(self, geometry: Geometry) -> None:
        """Return when the placement table changes its dimensions."""
        files, cell_count = range(self._plan.file_count), count_cells_per_file(geometry)
        firsts = range(0, cell_count, PAGE_CELLS)
        self._queue = [_Page(self._plan.get_scan_time(i), i, j) for i in files for j in firsts]
        self._uncompared, self._waiting = [set(firsts) for _ in files], [[] for _ in files]
        # Where a file is on few servers, several files must be read at the same time.
        lane_count = len(self._spec.server_names) // (
            self._spec.contract.replica_count * cell_count
        )

        async def run_lane() -> None:
            while self._environment.locator.geometry == geometry:
                if self._queue and self._queue[0].due_seconds <= self._get_load_seconds():
                    await self._visit_page(geometry, heapq.heappop(self._queue))
                else:
                    await asyncio.sleep(_TICK_SECONDS)

        await gather_results(run_lane() for _ in range(_MIN_LANE_COUNT + lane_count))

    async def _visit_page(self, geometry: Geometry, page: _Page) -> None:
        """Work on `page` while that advances it, and then queue it again."""
        steps_seconds = self._plan.step_count * self._plan.step_seconds
        try:
            while await self._advance_page(geometry, page):
                page.backoff_seconds = 0.0
        except RpcError as error:
            logger.info("cannot verify file_index=%d: %s", page.file_index, error)
        uncompared, waiting = self._uncompared[page.file_index], self._waiting[page.file_index]
        while waiting and not uncompared:
            heapq.heappush(self._queue, waiting.pop())
        if uncompared and page.first_cell not in uncompared:
            waiting.append(page)
            return
        backoff = min(2 * page.backoff_seconds, _MAX_BACKOFF_SHARE * steps_seconds)
        page.backoff_seconds = max(backoff, RETRY_SECONDS)
        delay = steps_seconds / _REVISIT_COUNT if page.is_finished else page.backoff_seconds
        page.due_seconds = self._get_load_seconds() + delay
        heapq.heappush(self._queue, page)

    async def _advance_page(self, geometry: Geometry, page: _Page) -> bool:
        """Read one batch of each cell that can be read, and return whether any has advanced."""
        environment, start = self._environment, make_address(page.file_index, 0)
        ranges = Ranges(np.array([start]), np.array([start + self._spec.layout.file_blocks]))
        end_cell = min(page.first_cell + PAGE_CELLS, count_cells_per_file(geometry))
        extents = page.file_index * geometry.extents_per_file + np.arange(page.first_cell, end_cell)
        extent_group = geometry.create_extent_group(np.sort(extents % geometry.period))
        extent_map = await environment.locator.get_locations(extent_group)
        cells = await self._copies.load_cells(extent_map, ranges)
        has_data = extent_map.mark_extents(
            lambda _, item: (
                bool(item.servers) or item.state in (ExtentState.LOST, ExtentState.UNKNOWN)
            )
        )

        def select_unfinished(is_read_back: bool) -> BoolArray:
            """Some server is always down, so a cell without a digest is what its row says."""
            offsets = cells.rows["read_back_offset" if is_read_back else "compared_offset"]
            cursors = np.where(
                cells.digests != NO_DIGEST, cells.get_cursors(is_read_back), cells.starts + offsets
            )
            mask: BoolArray = has_data & (cursors < cells.ends)
            return mask

        if not (mask := select_unfinished(is_read_back=False)).any():
            mask = select_unfinished(is_read_back=True)
        mask |= page.is_finished
        mask &= extent_map.mark_extents(lambda _, item: self._is_running(item.servers))
        cells.digests = await self._copies.read_digests(extent_map, cells, mask)
        is_readable, page.is_finished = cells.digests != NO_DIGEST, False
        uncompared = self._uncompared[page.file_index]
        if (mask := select_unfinished(is_read_back=False)).any():
            uncompared.add(page.first_cell)
            return await self._compare_cells(extent_map, cells, ranges, mask & is_readable)
        uncompared.discard(page.first_cell)
        mask = select_unfinished(is_read_back=True) & ~np.isin(cells.numbers, [*page.failed_cells])
        if uncompared or not mask.any():
            page.is_finished = not uncompared
            return False
        return await self._read_back_cells(page, extent_map, cells, ranges, mask & is_readable)

    def _is_running(self, servers: Servers) -> bool:
        return self._faults.health.get_last_fault_end(servers) < math.inf

    async def _compare_cells(
        self, extent_map: ExtentMap, cells: Cells, ranges: Ranges, mask: BoolArray
    ) -> bool:
        environment, cursors = self._environment, _get_batch_starts(cells, is_read_back=False)
        rate = self._plan.bytes_per_second / len(self._spec.server_names)
        options = ScanOptions(
            queue_depth=_QUEUE_DEPTH, skip_holes=True, may_end_early=True, bytes_per_second=rate
        )

        async def compare_batch(members: BoolArray) -> bool:
            part, start = extent_map.select_extents(members), int(cursors[members][0])
            set_count = len(part.group_by_server()) / len(part.locations[0].servers)
            generation, remaining = (
                await environment.take_generation(),
                ranges.clip(start, cells.limit),
            )
            request = ComparisonRequest(
                environment.plan_sources(part),
                remaining,
                generation.positions,
                options,
                self._create_limits(rate * self._batch_seconds * set_count),
            )
            reserved_count = await self._reserve_rate(request)
            result = await environment.workers.run_comparison(request)
            self._use_rate(int(result.read_counts.sum()) - reserved_count)
            if (found := result.second) is not None:
                is_due = environment.compute_due_times(part) <= self._faults.get_time()
                is_due = is_due[part.extent_group.get_extent_indexes(found.addresses)]
                self._heals.add_suspects(found.addresses[found.select_suspects() & is_due])
            if await check_replica_files(
                environment, generation, part, remaining.clip(0, result.end)
            ):
                return False
            return self._record_batch(cells, members, start, result, generation, False)

        async def try_batch(members: BoolArray) -> bool:
            async with self._comparisons:
                return await _catch_failure(compare_batch(members))

        keys = np.stack((cursors, extent_map.count_copies()), axis=1)
        groups = (mask & (keys == key).all(axis=1) for key in np.unique(keys[mask], axis=0))
        return any(await gather_results(map(try_batch, groups)))

    async def _read_back_cells(
        self, page: _Page, extent_map: ExtentMap, cells: Cells, ranges: Ranges, mask: BoolArray
    ) -> bool:
        environment, cursors = self._environment, _get_batch_starts(cells, is_read_back=True)
        # Each client gets whole cells, so that a finished batch leaves few of them half read.
        shares = np.cumsum(mask) * self._routes.size // (int(mask.sum()) + 1)
        keys = np.stack((cursors, shares), axis=1)
        groups = [mask & (keys == key).all(axis=1) for key in np.unique(keys[mask], axis=0)]
        rate = self._plan.bytes_per_second / max(len(groups), 1)
        limits = self._create_limits(min(rate * self._batch_seconds, _MAX_READ_BACK_BYTES))
        options = ScanOptions(keep_invalid_bytes=True, may_end_early=True, bytes_per_second=rate)

        async def read_batch(members: BoolArray) -> bool:
            start = int(cursors[members][0])
            async with self._routes.reserve_route() as client_index:
                generation = await environment.take_generation()
                request = ComparisonRequest(
                    environment.plan_sources(extent_map.select_extents(members), client_index),
                    ranges.clip(start, cells.limit),
                    generation.positions,
                    options,
                    limits,
                )
                reserved_count = await self._reserve_rate(request)
                outcome = await self._comparator.compare_blocks(request, generation)
            result = outcome.result
            self._use_rate(int(result.read_counts.sum()) - reserved_count)
            if result.file_defects:
                page.failed_cells.update(cells.numbers[members].tolist())
                return False
            if result.first is not None:
                wrong = np.setdiff1d(result.first.addresses, outcome.list_open_addresses())
                is_wrong = extent_map.extent_group.mark_holding(wrong)
                page.failed_cells.update(cells.numbers[is_wrong].tolist())
            return self._record_batch(cells, members, start, result, generation, True)

        return any(await gather_results(_catch_failure(read_batch(item)) for item in groups))

    def _record_batch(
        self,
        cells: Cells,
        members: BoolArray,
        start: int,
        result: ComparisonResult,
        generation: Generation,
        is_read_back: bool,
    ) -> bool:
        """In a page, each extent has one cell."""
        part = replace(
            cells,
            numbers=cells.numbers[members],
            extent_indexes=np.arange(members.sum()),
            starts=cells.starts[members],
            ends=cells.ends[members],
            digests=cells.digests[members],
            rows=cells.rows[members],
        )
        wrong = NO_ADDRESSES if result.first is None else result.first.addresses
        position = min(generation.positions)
        mask = part.record_batch(
            start, result.end, wrong, result.read_counts, position, is_read_back
        )
        self._copies.save_rows(part, mask, is_from_load=True)
        return bool(mask.any())

    def _create_limits(self, byte_count: float) -> BatchLimits:
        block_count = math.ceil(max(byte_count, _MIN_BATCH_BYTES) / self._spec.layout.block_size)
        return BatchLimits(block_count, min(block_count, BATCH_BLOCKS))

    async def _reserve_rate(self, request: ComparisonRequest) -> int:
        """Wait for the batch's turn, so that batches do not overlap. Return its expected reads."""
        assert request.limits is not None
        scope = Scope(request.ranges, request.plan.extent_map.extent_group)
        block_count = scope.select_prefilled(self._spec.layout).count_blocks()
        block_count = min(block_count, request.limits.prefilled_count) * request.plan.copy_count
        start_seconds = self._paced_seconds
        self._use_rate(block_count)
        await self._sleep_until(start_seconds)
        return block_count

    def _use_rate(self, block_count: int) -> None:
        seconds = block_count * self._spec.layout.block_size / self._plan.bytes_per_second
        self._paced_seconds = max(self._paced_seconds, self._get_load_seconds()) + seconds


def _get_batch_starts(cells: Cells, is_read_back: bool) -> Int64Array:
    """Return each cell's cursor, or 0 without progress, so that those cells share a batch."""
    cursors = cells.get_cursors(is_read_back)
    return np.where(cursors > cells.starts, cursors, 0)


async def _catch_failure(batch: Awaitable[bool]) -> bool:
    try:
        return await batch
    except (SourceError, RpcError) as error:
        logger.info("a batch of the verification has failed: %s", error)
        return False
