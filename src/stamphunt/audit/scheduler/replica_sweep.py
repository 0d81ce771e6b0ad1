"""The sweep that reads every stored byte of the replicas, unless its copy is verified."""

import asyncio
import math
from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.scheduler.acknowledged import find_acknowledged_blocks
from stamphunt.audit.scheduler.cells import NO_DIGEST, Cells
from stamphunt.audit.scheduler.comparator import ComparisonOutcome
from stamphunt.audit.scheduler.cursors import Cursors
from stamphunt.audit.scheduler.environment import FloatArray
from stamphunt.audit.scheduler.replica_files import check_replica_files
from stamphunt.audit.scheduler.sweep import RETRY_SECONDS, Sweep, SweepServices
from stamphunt.audit.scheduler.verified_copies import VerifiedCopies
from stamphunt.audit.scheduler.verified_ranges import (
    VerifiedRange,
    clip_before_verified,
    iterate_verified_ranges,
    join_verified_files,
    list_outdated_blocks,
    sample_replica_blocks,
    select_verified_files,
    split_by_files,
)
from stamphunt.audit.scope import ADDRESS_LIMIT, NO_ADDRESSES, Ranges, Scope, merge_addresses
from stamphunt.audit.worker.protocol import ComparisonRequest
from stamphunt.audit.worker.sources import SourceError, SourceGroup
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.placement import ExtentState
from stamphunt.targets.placement_client import LocatedExtent

_SERVER_QUEUE_DEPTH = 8


class _ComparedBatch(NamedTuple):
    end: int
    outcome: ComparisonOutcome
    has_file_defect: bool


class ReplicaSweep(Sweep):
    def __init__(
        self, services: SweepServices, cursors: Cursors, slot: int, sweeps_per_server: int
    ) -> None:
        super().__init__(services, cursors, slot)
        self._queue_depth = max(2, _SERVER_QUEUE_DEPTH // sweeps_per_server)
        self._scanner_errors: dict[int, str] = {}  # by server
        # The extents with data for which the adapter names no server.
        self.lacks_servers = np.zeros(len(cursors.scope.extent_group.numbers), np.bool_)

    def reset_extents(self, mask: BoolArray) -> bool:
        self.lacks_servers[mask] = False
        return super().reset_extents(mask)

    def _get_first_limit(self) -> int:
        return self._written_limit

    def _reserve_route(self) -> AbstractAsyncContextManager[None]:
        return nullcontext()

    def _classify_extents(self, extent_map: ExtentMap) -> Int64Array:
        return extent_map.count_copies()

    def _compute_due_times(self, extent_map: ExtentMap) -> FloatArray:
        start_seconds = self._services.window_start_seconds
        times = self._environment.compute_due_times(extent_map, start_seconds)
        # An extent that was never written has nothing to heal, whichever server is down.
        is_unallocated = extent_map.mark_extents(
            lambda _, item: not item.servers and item.state != ExtentState.LOST
        )
        times[is_unallocated] = self._environment.compute_window_end(None, start_seconds)
        times[extent_map.mark_extents(lambda _, item: bool(self._get_read_error(item)))] = math.inf
        return times

    def _get_read_error(self, location: LocatedExtent) -> str:
        if location.state == ExtentState.UNKNOWN:
            return "the store does not answer the placement query for their extents"
        errors = (self._scanner_errors.get(server) for server in location.servers)
        return next(filter(None, errors), "")

    async def _advance_extents(
        self, extent_map: ExtentMap, mask: BoolArray, ranges: Ranges
    ) -> None:
        # Within the heal window a batch counts only if all of it matches: a write that has not
        # reached a replica yet can still damage its neighbors there.
        window_end = self._environment.compute_window_end(None, self._services.generation.seconds)
        is_early = self._services.clears_early and self._faults.get_time() < window_end
        comparator = self._services.comparator
        if not await comparator.report_missing_copies(extent_map, self._services.generation):
            await asyncio.sleep(RETRY_SECONDS)
            return
        if not extent_map.locations[0].servers:
            scope = Scope(self.cursors.scope.ranges, extent_map.extent_group)
            blocks = await find_acknowledged_blocks(self._environment.judges, scope)
            if blocks and is_early:
                await self._delay_batch(window_end)
                return
            self.lacks_servers[mask] = np.isin(extent_map.extent_group.numbers, list(blocks))
            self.cursors.advance_extents(mask, ADDRESS_LIMIT)
            return
        if copies := self._services.copies:
            await self._advance_cells(copies, extent_map, mask, ranges, is_early, window_end)
        elif batch := await self._read_batch(extent_map, ranges, is_early, window_end):
            self._apply_outcome(batch.outcome)
            self.cursors.advance_extents(mask, batch.end, batch.outcome.result.read_counts)

    async def _read_batch(
        self, extent_map: ExtentMap, ranges: Ranges, is_early: bool, window_end: float
    ) -> _ComparedBatch | None:
        """Compare a prefix of `ranges`. Return None if that has to be repeated."""
        services = self._services
        options = ScanOptions(queue_depth=self._queue_depth, skip_holes=True, may_end_early=True)
        end, outcome = await self._compare_batch(extent_map, ranges, options)
        if is_early and len(outcome.list_open_addresses()):
            await self._delay_batch(window_end)
            return None
        has_file_defect = await check_replica_files(
            self._environment,
            services.generation,
            extent_map,
            ranges.clip(0, end),
            services.comparator,
        )
        return _ComparedBatch(end, outcome, has_file_defect)

    async def _advance_cells(
        self,
        copies: VerifiedCopies,
        extent_map: ExtentMap,
        mask: BoolArray,
        ranges: Ranges,
        is_early: bool,
        window_end: float,
    ) -> None:
        """Skip what is verified at the cursor. Or else read one batch, around verified files."""
        cells = await copies.load_cells(extent_map, ranges)
        cells.digests = await copies.read_digests(extent_map, cells)
        needs_load, count = not self._services.is_repetition, len(extent_map.locations)
        if skipped := list(iterate_verified_ranges(cells, count, ranges, False, needs_load)):
            for verified in skipped:
                if await self._confirm_range(copies, extent_map, ranges, cells, verified):
                    self._skip_range(mask, verified)
            return
        is_verified = select_verified_files(cells, needs_load)
        others = replace(cells, digests=np.where(is_verified, NO_DIGEST, cells.digests))
        verified_ranges, ranges = split_by_files(
            clip_before_verified(others, ranges, False, needs_load), cells.starts[is_verified]
        )
        if (batch := await self._read_batch(extent_map, ranges, is_early, window_end)) is None:
            return
        result = batch.outcome.result
        if not batch.has_file_defect:
            wrong = NO_ADDRESSES if result.first is None else result.first.addresses
            start, position = int(ranges.starts[0]), min(self._services.generation.positions)
            is_changed = others.record_batch(start, batch.end, wrong, result.read_counts, position)
            copies.save_rows(others, is_changed)
        verified = join_verified_files(cells, is_verified, count, batch.end)
        if not verified.cell_mask.any() or await self._confirm_range(
            copies, extent_map, verified_ranges, cells, verified
        ):
            self._apply_outcome(batch.outcome)
            self.cursors.advance_extents(mask, batch.end, result.read_counts + verified.read_counts)

    async def _confirm_range(
        self,
        copies: VerifiedCopies,
        extent_map: ExtentMap,
        ranges: Ranges,
        cells: Cells,
        verified: VerifiedRange,
    ) -> bool:
        """Read its outdated blocks and a sample. Return False if some of it must be read again."""
        environment, part = self._environment, extent_map.select_extents(verified.extent_mask)
        scope = Scope(ranges.clip(0, verified.end), part.extent_group)
        outdated = await list_outdated_blocks(environment, cells, verified.cell_mask, scope)
        if outdated is None:
            copies.discard_rows(cells, verified.cell_mask)
            return False
        addresses = merge_addresses([outdated, await sample_replica_blocks(environment, scope)])
        if not len(addresses):
            return True
        request = ComparisonRequest(
            environment.plan_sources(part),
            Ranges.from_addresses(addresses),
            self._services.generation.positions,
            ScanOptions(queue_depth=self._queue_depth),
        )
        result = await environment.workers.run_comparison(request, self._slot, self._note_read)
        if result.first is None and not len(outdated):
            return True
        # An outdated block's write may have landed, and damaged another block, since the tokens.
        is_stale = await copies.read_digests(extent_map, cells) != cells.digests
        if result.second is not None:
            wrong = result.second.addresses[result.second.select_suspects()]
            if not is_stale[cells.locate_addresses(np.setdiff1d(wrong, outdated))].all():
                await copies.revoke_tokens()
        if result.first is not None:
            is_stale[cells.locate_addresses(result.first.addresses)] = True
        copies.discard_rows(cells, is_stale & verified.cell_mask)
        return not (is_stale & verified.cell_mask).any()

    async def _delay_batch(self, window_end: float) -> None:
        """The delays double, up to the end of the heal window."""
        now = self._faults.get_time()
        await asyncio.sleep(min(now - self._services.generation.seconds, window_end - now))

    async def _repeat_blocks(self, extent_map: ExtentMap, addresses: Int64Array) -> None:
        has_no_copy = (
            extent_map.count_copies()[extent_map.extent_group.get_extent_indexes(addresses)] == 0
        )
        self.reset_extents(self.cursors.scope.extent_group.mark_holding(addresses[has_no_copy]))
        for part in extent_map.split_by_copy_count():
            held = addresses[part.extent_group.contains(addresses)]
            options = ScanOptions(queue_depth=self._queue_depth)
            outcome = await self._compare_ranges(part, Ranges.from_addresses(held), options)
            self._apply_outcome(outcome, held)
            if len(outcome.void_addresses) == len(held):
                self.problem = "the store does not confirm the location that they were read at"

    async def _handle_error(self, error: Exception) -> None:
        """A scanner that fails holds up only the extents of its server."""
        if isinstance(error, SourceError):
            self._scanner_errors[error.source_index] = str(error)
        await asyncio.sleep(RETRY_SECONDS)

    async def _handle_blocked_extents(self, extent_map: ExtentMap) -> None:
        health, lacks_copies = self._faults.health, self._environment.locator.arrivals.lacks_copies
        involved = {() if lacks_copies(item) else item.servers for item in extent_map.locations}
        self.problem = ", ".join(
            f"{event.node} has not come back from {event.action}"
            for event in health.get_open_events()
            if any(event.affects_servers(servers or [event.index]) for servers in involved)
        ) or next(filter(None, map(self._get_read_error, extent_map.locations)), "")
        held = extent_map.group_by_server()
        for server in list(self._scanner_errors):
            if server in held:
                await self._read_first_block(extent_map, int(held[server][0]), server)
            else:
                del self._scanner_errors[server]

    async def _read_first_block(self, extent_map: ExtentMap, index: int, server: int) -> None:
        """Test a scanner. While it is down, a batch would only keep the other disks busy."""
        extent_group = extent_map.extent_group.select_extents(np.array([index]))
        location = LocatedExtent((server,), key=extent_map.locations[index].key)
        plan = self._environment.plan_sources(ExtentMap(extent_group, [location]))
        try:
            group = SourceGroup(self._environment.context, plan)
            await group.read_blocks(extent_group.intersect(self.cursors.scope.ranges, 1).starts)
        except SourceError as error:
            self._scanner_errors[server] = str(error)
        else:
            del self._scanner_errors[server]
