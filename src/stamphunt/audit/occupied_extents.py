"""The extents that are prefilled, written or stored. The audit need not locate the others.

The written ones come from the history, so an extent that the store has lost is among them.
"""

import logging
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np
import zstandard

from stamphunt.audit.scheduler.environment import AuditEnvironment
from stamphunt.audit.scope import ADDRESS_LIMIT, ALL_EXTENTS_GROUP, Geometry, Ranges, Scope
from stamphunt.model.arrays import Int64Array
from stamphunt.model.layout import Layout
from stamphunt.targets.extents import EXTENTS_PER_QUERY
from stamphunt.targets.placement_client import PlacementClient, PlacementUnavailableError

logger = logging.getLogger(__name__)

_BLOCKS_PER_SEARCH = 1 << 14
_EXTENTS_PER_LISTING = 1 << 21  # holes included
_MAX_ENCODED_BYTES = 768 << 10  # the metadata store's limit is 1 MiB


@dataclass(frozen=True)
class ExtentRuns:
    runs: Ranges  # of extent numbers

    @classmethod
    def from_runs(cls, parts: list[Ranges]) -> "ExtentRuns":
        """The runs may overlap, in any order."""
        starts = np.sort(np.concatenate([part.starts for part in parts]))
        ends = np.sort(np.concatenate([part.ends for part in parts]))
        return cls(Ranges(starts, ends).coalesce())

    @cached_property
    def _ranks(self) -> Int64Array:
        return np.append(0, np.cumsum(self.runs.ends - self.runs.starts))

    def __len__(self) -> int:
        return int(self._ranks[-1])

    def includes(self, other: "ExtentRuns") -> bool:
        return self.runs.intersect(other.runs).count_blocks() == len(other)

    def get_numbers(self, first_rank: int, end_rank: int) -> Int64Array:
        ranks = np.arange(first_rank, min(end_rank, len(self)))
        indexes = self._ranks.searchsorted(ranks, "right") - 1
        numbers: Int64Array = self.runs.starts[indexes] + ranks - self._ranks[indexes]
        return numbers

    def count_blocks(self, geometry: Geometry, layout: Layout) -> int:
        """The set must have the last extent of each file, which may be shorter."""
        excess = geometry.extents_per_file * geometry.extent_blocks - layout.file_blocks
        return len(self) * geometry.extent_blocks - layout.file_count * excess

    def iterate_pages(self) -> Iterator[list[int]]:
        for rank in range(0, len(self), EXTENTS_PER_QUERY):
            yield self.get_numbers(rank, rank + EXTENTS_PER_QUERY).tolist()

    def encode(self) -> bytes:
        """If that is too long, the narrowest gaps between the runs are added to the set."""
        runs, max_gap = self.runs, 1
        while True:
            steps = np.diff(np.column_stack([runs.starts, runs.ends]).ravel(), prepend=0)
            if len(data := zstandard.compress(steps.astype("<i8").tobytes())) <= _MAX_ENCODED_BYTES:
                return data
            runs, max_gap = runs.coalesce(max_gap), 2 * max_gap


@lru_cache(maxsize=1)
def decode_extent_runs(data: bytes) -> ExtentRuns:
    bounds = np.cumsum(np.frombuffer(zstandard.decompress(data), "<i8"))
    return ExtentRuns(Ranges(bounds[::2], bounds[1::2]))


async def find_occupied_extents(
    environment: AuditEnvironment,
    geometry: Geometry,
    needs_listing: bool,
    on_reply: Callable[[], None] = lambda: None,
) -> ExtentRuns | None:
    """Return None if all extents are tracked or occupied, or without an ExtentLister.

    The set has each file's first and last extent, and may have further holes. Without
    `needs_listing`, it lacks the unwritten extents of the files that the store fails to list.
    Raises RpcError.
    """
    client = environment.context.get_singleton(PlacementClient)
    if geometry.period <= environment.locator.cache.index.tracked_count:
        return None
    if environment.locator.has_table or not await client.is_lister():
        return None
    written, per_file = (
        await _find_written_extents(environment, geometry, on_reply),
        geometry.extents_per_file,
    )
    parts = [written.runs]
    step = min(max(_EXTENTS_PER_LISTING // per_file, 1), EXTENTS_PER_QUERY) * per_file
    for start in range(0, geometry.period, step):
        end = min(start + step, geometry.period)
        runs = written.runs.clip(start, end)
        if 2 * runs.count_blocks() > end - start:  # a listing would cost more than the holes
            parts.append(Ranges(np.array([start]), np.array([end])))
            continue
        try:
            numbers = await client.list_other_extents(runs.get_addresses())
        except PlacementUnavailableError as error:
            if needs_listing:
                raise
            logger.warning("cannot list the stored extents: %s", error)
            break
        parts.append(Ranges(numbers, numbers + 1))
        on_reply()
    occupied = ExtentRuns.from_runs(parts)
    return occupied if len(occupied) < geometry.period else None


async def _find_written_extents(
    environment: AuditEnvironment, geometry: Geometry, on_reply: Callable[[], None]
) -> ExtentRuns:
    """After each search, some extents count as written. Their number doubles in a dense area."""
    layout, judges = environment.context.spec.layout, environment.judges
    firsts = np.arange(0, geometry.period, per_file := geometry.extents_per_file)
    prefilled_count = max(1, -(-layout.prefill_blocks // geometry.extent_blocks))
    parts = [
        Ranges(firsts, firsts + prefilled_count),
        Ranges(firsts + per_file - 1, firsts + per_file),
    ]
    files = Ranges.from_files(layout, layout.file_blocks)
    remaining = Ranges(files.starts + layout.prefill_blocks, files.ends)
    generation, skipped_count = await judges.take_generation(), EXTENTS_PER_QUERY
    while len(remaining) and prefilled_count < per_file:
        scope = Scope(remaining, ALL_EXTENTS_GROUP)
        end, batch = await judges.plan_batch(scope, generation, 1, _BLOCKS_PER_SEARCH, True)
        first_numbers, last_numbers = map(
            geometry.get_extents, (batch.ranges.starts, batch.ranges.ends - 1)
        )
        found = ExtentRuns.from_runs([Ranges(first_numbers, last_numbers + 1)])
        parts.append(found.runs)
        on_reply()
        if not len(remaining := remaining.clip(end, ADDRESS_LIMIT)):
            break
        first = geometry.get_extents(int(remaining.starts[0]))
        is_dense = 2 * len(found) > first - geometry.get_extents(int(scope.ranges.starts[0]))
        skipped_count = 2 * skipped_count if is_dense else EXTENTS_PER_QUERY
        end_extent = min(first + skipped_count, geometry.period)
        parts.append(Ranges(np.array([first]), np.array([end_extent])))
        remaining = remaining.clip(geometry.get_start_address(end_extent), ADDRESS_LIMIT)
    return ExtentRuns.from_runs(parts)
