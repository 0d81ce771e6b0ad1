"""What a sweep may skip because it is verified, and the blocks that it still reads there."""

import secrets
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from stamphunt.audit.scheduler.cells import Cells
from stamphunt.audit.scheduler.environment import AuditEnvironment
from stamphunt.audit.scope import ADDRESS_LIMIT, Ranges, Scope, merge_addresses
from stamphunt.model.arrays import BoolArray, Int64Array, expand_ranges
from stamphunt.model.layout import FILE_SHIFT, Layout

_MAX_CLIENT_READS = 50_000_000  # of the whole store; beyond it, the extents are sampled
_MAX_DIRECT_READS = 1_000_000  # of each copy of the prefilled blocks
_MIN_BLOCKS_PER_DIRECT_READ = 256
_DIRECT_READS_PER_SHARD = 2  # of written blocks, in each verified range


class VerifiedRange(NamedTuple):
    """Some extents are verified from their common cursor up to `end`."""

    extent_mask: BoolArray
    cell_mask: BoolArray
    end: int
    read_counts: Int64Array  # of the marked extents


def iterate_verified_ranges(
    cells: Cells, extent_count: int, ranges: Ranges, is_read_back: bool, needs_load: bool
) -> Iterator[VerifiedRange]:
    """With `needs_load`, only what was verified during the load counts."""
    start, cursors = int(ranges.starts[0]), get_verified_ends(cells, is_read_back, needs_load)
    ends = np.full(extent_count, min(cells.limit, int(ranges.ends[-1])))
    is_partial = cursors < cells.ends
    np.minimum.at(ends, cells.extent_indexes[is_partial], cursors[is_partial])
    is_covered = np.maximum(cells.starts, start) < ends[cells.extent_indexes]
    counts = cells.rows["read_back_count" if is_read_back else "compared_count"]
    read_counts = np.zeros(extent_count, np.int64)
    is_counted = is_covered & (cursors <= ends[cells.extent_indexes])
    np.add.at(read_counts, cells.extent_indexes[is_counted], counts[is_counted])
    has_range = np.bincount(cells.extent_indexes[is_covered], minlength=extent_count) > 0
    for end in np.unique(ends[has_range]).tolist():
        mask = has_range & (ends == end)
        yield VerifiedRange(mask, is_covered & mask[cells.extent_indexes], end, read_counts[mask])


def get_verified_ends(cells: Cells, is_read_back: bool, needs_load: bool) -> Int64Array:
    is_ignored = needs_load & (cells.rows["is_from_load"] == 0)
    return np.where(is_ignored, cells.starts, cells.get_cursors(is_read_back))


def select_verified_files(cells: Cells, needs_load: bool) -> BoolArray:
    """Mark the cells of the files in which all of `cells` are compared to their end."""
    files, is_partial = (
        cells.starts >> FILE_SHIFT,
        get_verified_ends(cells, False, needs_load) < cells.ends,
    )
    return ~np.isin(files, files[is_partial])


def split_by_files(ranges: Ranges, addresses: Int64Array) -> tuple[Ranges, Ranges]:
    """Return the ranges in the files of `addresses`, and the others."""
    mask = np.isin(ranges.starts >> FILE_SHIFT, addresses >> FILE_SHIFT)
    starts, ends = ranges.starts, ranges.ends
    return Ranges(starts[mask], ends[mask]), Ranges(starts[~mask], ends[~mask])


def join_verified_files(
    cells: Cells, mask: BoolArray, extent_count: int, end: int
) -> VerifiedRange:
    """Return the part below `end` of the cells that `select_verified_files` has marked."""
    is_counted, read_counts = mask & (cells.ends <= end), np.zeros(extent_count, np.int64)
    np.add.at(
        read_counts, cells.extent_indexes[is_counted], cells.rows["compared_count"][is_counted]
    )
    return VerifiedRange(
        np.ones(extent_count, np.bool_), mask & (cells.starts < end), end, read_counts
    )


def clip_before_verified(
    cells: Cells, ranges: Ranges, is_read_back: bool, needs_load: bool
) -> Ranges:
    """Return the prefix of `ranges` that the next batch has to read."""
    is_verified = get_verified_ends(cells, is_read_back, needs_load) > cells.starts
    later_starts = cells.starts[is_verified & (cells.starts > ranges.starts[0])]
    return ranges.clip(0, int(later_starts.min(initial=cells.limit)))


async def list_outdated_blocks(
    environment: AuditEnvironment, cells: Cells, mask: BoolArray, scope: Scope
) -> Int64Array | None:
    """Return the blocks of `scope` with a later history than their cell's.

    A lost write changes no token. Return None if they are too many.
    """
    files = scope.ranges.starts >> FILE_SHIFT
    positions = np.full(environment.context.spec.layout.file_count, ADDRESS_LIMIT)
    np.minimum.at(positions, cells.starts[mask] >> FILE_SHIFT, cells.rows["position"][mask])
    return await environment.judges.find_changed(scope, positions[files])


async def sample_replica_blocks(environment: AuditEnvironment, scope: Scope) -> Int64Array:
    """Return the blocks whose direct reads test the tokens: random ones, and reported ones."""
    layout = environment.context.spec.layout
    step = -(-layout.file_count * layout.prefill_blocks // _MAX_DIRECT_READS)
    prefilled = _sample_prefill(layout, scope, max(step, _MIN_BLOCKS_PER_DIRECT_READ))
    start = scope.find_end(secrets.randbelow(scope.count_blocks()))
    _, written = await environment.judges.find_written(scope.clip(start), _DIRECT_READS_PER_SHARD)
    return merge_addresses([prefilled, written, _list_reported_blocks(environment, scope)])


async def sample_client_blocks(environment: AuditEnvironment, scope: Scope) -> Int64Array:
    """Return a block with data of each extent, or of every n-th one in a very large store."""
    layout, geometry = environment.context.spec.layout, scope.extent_group.geometry
    stride = -(-layout.file_count * geometry.extents_per_file // _MAX_CLIENT_READS)
    parts = [_sample_prefill(layout, scope, stride * geometry.extent_blocks)]
    parts.append(_list_reported_blocks(environment, scope))
    files = Ranges.from_files(layout, layout.file_blocks)
    if layout.prefill_blocks < layout.file_blocks:
        sparse = Ranges(files.starts + layout.prefill_blocks, files.ends)
        scope = Scope(scope.ranges.intersect(sparse), scope.extent_group)
        while len(scope.ranges):
            end, written = await environment.judges.find_written(scope, extent_stride=stride)
            parts.append(written[geometry.select_extent_firsts(written)])
            scope = scope.clip(end)
    return merge_addresses(parts)


def _list_reported_blocks(environment: AuditEnvironment, scope: Scope) -> Int64Array:
    addresses = environment.reporter.list_reported_addresses()
    return addresses[scope.contains(addresses)]


def _sample_prefill(layout: Layout, scope: Scope, step: int) -> Int64Array:
    """Return one of each `step` prefilled blocks, and at least one of each range."""
    ranges = scope.select_prefilled(layout).ranges
    block_counts = scope.extent_group.count_blocks(ranges)
    counts = -(-block_counts // step)
    ranks = expand_ranges(np.zeros_like(counts), counts) * step
    ranks += secrets.randbits(62) % np.minimum(block_counts.repeat(counts) - ranks, step)
    return scope.extent_group.skip_blocks(ranges.starts.repeat(counts), ranks)
