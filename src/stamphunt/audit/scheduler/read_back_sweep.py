"""The sweep that reads every written or prefilled block through the client interface."""

import math
from contextlib import AbstractAsyncContextManager

import numpy as np

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.scheduler.cells import Cells
from stamphunt.audit.scheduler.environment import FloatArray
from stamphunt.audit.scheduler.sweep import Sweep
from stamphunt.audit.scheduler.verified_copies import VerifiedCopies
from stamphunt.audit.scheduler.verified_ranges import (
    VerifiedRange,
    clip_before_verified,
    iterate_verified_ranges,
    list_outdated_blocks,
    sample_client_blocks,
)
from stamphunt.audit.scope import Ranges, Scope, merge_addresses
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.layout import split_address

_FIRST_BATCH_DIVISOR = 4  # smaller first batches spread better over the hosts
_GROWTH_FACTOR = 16
_SCAN_OPTIONS = ScanOptions(keep_invalid_bytes=True, may_end_early=True)


class ReadBackSweep(Sweep):
    _has_slow_failures = False
    _slow_repeat_count = 1  # the blocks to read again in one step, where errors take seconds

    def _get_first_limit(self) -> int:
        return max(1, self._written_limit // _FIRST_BATCH_DIVISOR)

    def _reserve_route(self) -> AbstractAsyncContextManager[int]:
        return self._services.routes.reserve_route()

    def _classify_extents(self, extent_map: ExtentMap) -> Int64Array:
        return np.zeros_like(extent_map.extent_group.numbers)

    def _compute_due_times(self, extent_map: ExtentMap) -> FloatArray:
        """Clients must be served during a fault too, so only ended faults delay a read-back."""
        start_seconds = self._services.window_start_seconds
        return self._environment.compute_due_times(extent_map, start_seconds, ended_only=True)

    def _has_capacity(self) -> bool:
        """Where each error takes seconds, the failed blocks are examined before any others."""
        has_failed_blocks = self._has_slow_failures and len(self.cursors.record.open_addresses) > 0
        return super()._has_capacity() and not has_failed_blocks

    async def _advance_extents(
        self, extent_map: ExtentMap, mask: BoolArray, ranges: Ranges
    ) -> None:
        copies = self._services.copies
        if copies and copies.get_first_load_time() < math.inf:
            cells = await copies.load_cells(extent_map, ranges)
            is_read = cells.rows["read_back_offset"] > 0
            cells.digests = await copies.read_digests(extent_map, cells, is_read)
            count = len(extent_map.locations)
            if skipped := list(iterate_verified_ranges(cells, count, ranges, True, True)):
                for verified in skipped:
                    part = extent_map.extent_group.select_extents(verified.extent_mask)
                    scope = Scope(ranges.clip(0, verified.end), part)
                    await self._skip_read_back(copies, cells, mask, verified, scope)
                return
            ranges = clip_before_verified(cells, ranges, True, True)
        end, outcome = await self._compare_batch(extent_map, ranges, _SCAN_OPTIONS)
        self._has_slow_failures = outcome.result.has_ended_early and bool(outcome.failed_reads)
        self._apply_outcome(outcome)
        self.cursors.advance_extents(mask, end, outcome.result.read_counts)
        self._services.deadline.note_progress()

    async def _skip_read_back(
        self,
        copies: VerifiedCopies,
        cells: Cells,
        mask: BoolArray,
        verified: VerifiedRange,
        scope: Scope,
    ) -> None:
        """The store's metadata may have lost an extent since, so one block of each stays open."""
        outdated = await list_outdated_blocks(self._environment, cells, verified.cell_mask, scope)
        if outdated is None:
            copies.discard_rows(cells, verified.cell_mask)
            return
        sample = await sample_client_blocks(self._environment, scope)
        self.cursors.open_addresses(merge_addresses([outdated, sample]))
        self._skip_range(mask, verified)

    async def _repeat_blocks(self, extent_map: ExtentMap, addresses: Int64Array) -> None:
        if self._has_slow_failures:
            addresses = addresses[: self._slow_repeat_count]
        async with self._reserve_route() as client_index:
            outcome = await self._compare_ranges(
                extent_map, Ranges.from_addresses(addresses), _SCAN_OPTIONS, None, client_index
            )
        self._apply_outcome(outcome, addresses[addresses < outcome.result.end])
        self._slow_repeat_count = 1 if outcome.failed_reads else _GROWTH_FACTOR * len(addresses)
        if outcome.failed_reads is None:
            return
        self._note_read()
        self._has_slow_failures |= outcome.result.has_ended_early
        failed = outcome.failed_reads.addresses[: 1 if self._has_slow_failures else None]
        file_index, block = split_address(int(failed[0]))
        path = self._environment.context.spec.layout.get_path(file_index)
        self.problem = f"the store answers their reads with errors, as in {path}, block {block}"
        unreadable, generation = self._services.unreadable, self._services.generation
        resolved = await unreadable.resolve_blocks(extent_map, failed, generation, self._note_read)
        self.cursors.close_addresses(resolved)
        if self._has_slow_failures:
            unreadable.stop_after_proven_loss()
