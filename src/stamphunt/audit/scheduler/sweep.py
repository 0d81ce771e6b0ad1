"""One pass of the final audit over a scope, in batches: on the replicas, or through the clients."""

import asyncio
import logging
import math
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass

import numpy as np

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.hung_reads import HungReadError
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.scheduler.comparator import Comparator, ComparisonOutcome, UndecidedBlocks
from stamphunt.audit.scheduler.cursors import Cursors
from stamphunt.audit.scheduler.environment import AuditEnvironment, FloatArray, Generation
from stamphunt.audit.scheduler.progress import ProgressDeadline
from stamphunt.audit.scheduler.routes import RoutePool
from stamphunt.audit.scheduler.unreadable import UnreadableBlockCheck
from stamphunt.audit.scheduler.verified_copies import VerifiedCopies
from stamphunt.audit.scheduler.verified_ranges import VerifiedRange
from stamphunt.audit.scope import Ranges, merge_addresses
from stamphunt.audit.worker.protocol import BatchLimits, ComparisonRequest
from stamphunt.audit.worker.sources import SourceError
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

BATCH_BLOCKS = 1 << 18  # written blocks; also the prefilled blocks of the first batch
RETRY_SECONDS = 0.5

_BATCH_BYTES = 4 << 30
_BATCH_SECONDS = 8.0  # a restart repeats the running batch
_MAX_GROWTH_FACTOR = 4
_MIN_BATCH_COUNT = 32  # batches grow to this share of a sweep, so that its progress is visible
_MAX_OPEN_BLOCKS = 1 << 20
_MAX_REPEATED_BLOCKS = 1 << 16  # per step
_TICK_SECONDS = 0.1
_MAX_SLEEP_SECONDS = 0.5
# Work that was repeated this often is no progress, so the deadline also ends a livelock.
_MAX_ATTEMPTS = 3


@dataclass(frozen=True, kw_only=True)
class SweepServices:
    environment: AuditEnvironment
    comparator: Comparator
    generation: Generation  # the start generation of the final audit
    deadline: ProgressDeadline
    routes: RoutePool
    unreadable: UnreadableBlockCheck
    note_scan_begin: Callable[[], None]
    clears_early: bool  # blocks that match need not wait for the generation's heal window
    copies: VerifiedCopies | None  # None if everything is read
    is_repetition: bool  # otherwise only what was verified during the load may be skipped

    @property
    def window_start_seconds(self) -> float:
        """The start of the heal window that precedes the first read."""
        return -math.inf if self.clears_early else self.generation.seconds


class Sweep(ABC):
    def __init__(self, services: SweepServices, cursors: Cursors, slot: int) -> None:
        self._services = services
        self._environment = services.environment
        self._faults = services.environment.faults
        self._slot = slot
        layout = self._environment.context.spec.layout
        self._written_limit = min(BATCH_BLOCKS, _BATCH_BYTES // layout.block_size)
        self._batch_limit = self._get_first_limit()
        # A tree has no entry for an intact prefilled block, so these cost only the disks' time.
        share = cursors.scope.select_prefilled(layout).count_blocks() // _MIN_BATCH_COUNT
        self._prefilled_limit = max(self._written_limit, share)
        self._undecided: list[UndecidedBlocks] = []  # a part of the open addresses
        self._attempt_count = 0  # consecutive steps that read data, but finished no block
        self._has_read = False
        self.cursors = cursors
        self.has_started = False  # it has sent a comparison to a worker
        self.is_reading = False
        self.due_seconds = math.inf  # of the next step, while the sweep waits for it
        self.problem = ""  # why it does not advance

    @property
    def is_complete(self) -> bool:
        return self.cursors.record.is_complete

    def count_finished_blocks(self) -> int:
        return self.cursors.passed_count - len(self.cursors.record.open_addresses)

    def set_problem(self, problem: str) -> None:
        """Say why `run` is not called."""
        self.problem = problem

    def reset_extents(self, mask: BoolArray) -> bool:
        """Compare these extents again, and return whether that undoes any progress."""
        if not self.cursors.reset_extents(mask):
            return False
        extent_group = self.cursors.scope.extent_group
        self._undecided = [
            item
            for item in self._undecided
            if not mask[extent_group.get_extent_indexes(item.observation.addresses)].any()
        ]
        return True

    async def run(self, locate_extents: Callable[["Sweep"], Awaitable[ExtentMap]]) -> None:
        """Return once complete, or hung. `locate_extents` may reset extents of this sweep."""
        while True:
            finished_count, self._has_read = self.count_finished_blocks(), False
            try:
                extent_map = await locate_extents(self)
                if self.is_complete:
                    self.problem = ""
                    return
                finished_count = self.count_finished_blocks()
                await self._take_step(extent_map)
            except HungReadError:
                return
            except (SourceError, RpcError) as error:
                if self.problem != str(error):
                    logger.warning("final audit: %s", error)
                self.problem = str(error)
                await self._handle_error(error)
            if self.count_finished_blocks() > finished_count:
                self._attempt_count, self.problem = 0, ""
                self._services.deadline.note_progress()
            else:
                self._attempt_count += self._has_read

    @abstractmethod
    def _get_first_limit(self) -> int:
        """Return the number of prefilled blocks in the first batch."""

    @abstractmethod
    def _compute_due_times(self, extent_map: ExtentMap) -> FloatArray:
        """Return from when each extent can be read: infinity if nobody knows when."""

    @abstractmethod
    def _reserve_route(self) -> AbstractAsyncContextManager[int | None]:
        """Yield the index of the client to read through, or None to read the replicas."""

    @abstractmethod
    def _classify_extents(self, extent_map: ExtentMap) -> Int64Array:
        """Return equal numbers for the extents that can share a batch."""

    @abstractmethod
    async def _advance_extents(
        self, extent_map: ExtentMap, mask: BoolArray, ranges: Ranges
    ) -> None:
        """Compare a prefix of `ranges` in the extents of `mask`, which `extent_map` has."""

    @abstractmethod
    async def _repeat_blocks(self, extent_map: ExtentMap, addresses: Int64Array) -> None:
        """Compare some open addresses from the start."""

    async def _handle_error(self, error: Exception) -> None:
        await asyncio.sleep(RETRY_SECONDS)

    async def _handle_blocked_extents(self, extent_map: ExtentMap) -> None:
        """Called when nothing is due, with the extents that cannot be read."""

    async def _take_step(self, extent_map: ExtentMap) -> None:
        now, cursors = self._faults.get_time(), self.cursors
        due_times = self._compute_due_times(extent_map)
        # A fault voids an observation's heal window, so those blocks are compared from the start.
        get_recheck_time = self._compute_recheck_time
        self._undecided = [item for item in self._undecided if get_recheck_time(item) < math.inf]
        recheck_time = min(map(get_recheck_time, self._undecided), default=math.inf)
        is_eligible = cursors.is_pending & (due_times <= now)
        undecided = merge_addresses([item.observation.addresses for item in self._undecided])
        repeated = np.setdiff1d(cursors.record.open_addresses, undecided, True)
        is_due = due_times[extent_map.extent_group.get_extent_indexes(repeated)] <= now
        if is_eligible.any() and self._has_capacity():
            self._services.note_scan_begin()
            mask, scope = cursors.select_batch(is_eligible, self._classify_extents(extent_map))
            await self._advance_extents(extent_map.select_extents(mask), mask, scope.ranges)
        elif recheck_time <= now:
            await self._recheck_blocks(min(self._undecided, key=get_recheck_time))
        elif len(addresses := repeated[is_due][:_MAX_REPEATED_BLOCKS]):
            await asyncio.sleep(min(self._attempt_count * _TICK_SECONDS, RETRY_SECONDS))
            self._has_read = True
            await self._repeat_blocks(extent_map.select_holding(addresses), addresses)
        else:
            is_waiting = cursors.is_pending & ~is_eligible | extent_map.extent_group.mark_holding(
                repeated
            )
            await self._wait_for_extents(
                extent_map.select_extents(is_waiting), due_times[is_waiting], recheck_time
            )

    def _compute_recheck_time(self, undecided: UndecidedBlocks) -> float:
        """Every writer was closed before the start generation, so no client's fault counts."""
        comparator = self._services.comparator
        unfenced_deadline = comparator.compute_unfenced_deadline(undecided, hosts=())
        return max(comparator.get_recheck_time(undecided), unfenced_deadline)

    async def _wait_for_extents(
        self, extent_map: ExtentMap, due_times: FloatArray, recheck_time: float
    ) -> None:
        self.problem = ""
        self.due_seconds = float(due_times.min(initial=math.inf))
        if self._attempt_count < _MAX_ATTEMPTS:
            self.due_seconds = min(self.due_seconds, recheck_time)
        elif self._undecided:
            self.problem = "they are being written, or an unknown write may still change them"
        if self.due_seconds < math.inf:
            self._services.deadline.note_progress(self.due_seconds)
        if (is_blocked := due_times == math.inf).any():
            await self._handle_blocked_extents(extent_map.select_extents(is_blocked))
        remaining_seconds = min(self.due_seconds, recheck_time) - self._faults.get_time()
        await asyncio.sleep(min(remaining_seconds, _MAX_SLEEP_SECONDS))

    def _has_capacity(self) -> bool:
        return len(self.cursors.record.open_addresses) < _MAX_OPEN_BLOCKS

    def _note_read(self) -> None:
        self._has_read = True
        if self._attempt_count < _MAX_ATTEMPTS:
            self._services.deadline.note_progress()

    def _skip_range(self, mask: BoolArray, verified: VerifiedRange) -> None:
        """`mask` marks the extents that `verified.extent_mask` refers to."""
        skipped = np.zeros_like(mask)
        skipped[mask] = verified.extent_mask
        self.has_started = True
        self.cursors.advance_extents(skipped, verified.end, verified.read_counts)
        self._services.deadline.note_progress()

    async def _compare_batch(
        self, extent_map: ExtentMap, ranges: Ranges, options: ScanOptions
    ) -> tuple[int, ComparisonOutcome]:
        """Compare a prefix of `ranges` that takes a few seconds, and return its end."""
        # After a failure or an early end, the next batch is a small one again.
        limit, self._batch_limit = (
            self._batch_limit,
            min(self._batch_limit, self._get_first_limit()),
        )
        async with self._reserve_route() as client_index:
            limits = BatchLimits(limit, min(limit, self._written_limit))
            outcome = await self._compare_ranges(extent_map, ranges, options, limits, client_index)
        factor = min(_BATCH_SECONDS / max(outcome.result.scan_seconds, 1e-3), _MAX_GROWTH_FACTOR)
        largest = self._batch_limit if outcome.result.has_ended_early else self._prefilled_limit
        smallest = -(-self._get_first_limit() // _MIN_BATCH_COUNT)
        self._batch_limit = max(smallest, min(int(limit * factor), largest))
        return min(outcome.result.end, int(ranges.ends[-1])), outcome

    async def _compare_ranges(
        self,
        extent_map: ExtentMap,
        ranges: Ranges,
        options: ScanOptions,
        limits: BatchLimits | None = None,
        client_index: int | None = None,
    ) -> ComparisonOutcome:
        generation = self._services.generation
        plan = self._environment.plan_sources(extent_map, client_index)
        request = ComparisonRequest(plan, ranges, generation.positions, options, limits)
        self.has_started = self.is_reading = True
        try:
            comparison = self._services.comparator.compare_blocks(
                request, generation, self._slot, self._note_read
            )
            if plan.is_read_back:
                return await self._services.unreadable.read_unless_hung(comparison)
            return await comparison
        finally:
            self.is_reading = False

    async def _recheck_blocks(self, undecided: UndecidedBlocks) -> None:
        # After a failure the blocks stay open, and are compared wherever they are by then.
        self._undecided = [item for item in self._undecided if item is not undecided]
        self._has_read = True
        comparator, deadline = self._services.comparator, self._compute_recheck_time(undecided)
        async with self._reserve_route() as client_index:
            outcome = await comparator.recheck_blocks(undecided, deadline, client_index)
        self._apply_outcome(outcome, undecided.observation.addresses)

    def _apply_outcome(
        self, outcome: ComparisonOutcome, compared: Int64Array | None = None
    ) -> None:
        """`compared` are the open addresses that the comparison covered."""
        still_open = outcome.list_open_addresses()
        if compared is not None:
            self.cursors.close_addresses(np.setdiff1d(compared, still_open, True))
        self.cursors.open_addresses(still_open)
        if outcome.undecided:
            self._undecided.append(outcome.undecided)
