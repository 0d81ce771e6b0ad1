"""Sets of blocks: sorted address ranges, restricted to some extents.

A scope names 2 PB in a few kilobytes, because its extents are enumerated only on demand.
"""

from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from stamphunt.model.arrays import BoolArray, Int64Array, expand_ranges
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, Layout
from stamphunt.model.placement import ExtentGeometry, compute_extent

ADDRESS_LIMIT = 1 << 62
NO_ADDRESSES: Int64Array = np.zeros(0, np.int64)

_RANGES_PER_STEP = 4096
_MAX_LOOKUP_TABLE_SIZE = 1 << 16


def merge_addresses(parts: list[Int64Array]) -> Int64Array:
    """Return the sorted union of `parts`."""
    # For sorted parts this is many times faster than np.unique, which hashes.
    addresses = np.sort(np.concatenate([NO_ADDRESSES, *parts]), kind="stable")
    is_first: BoolArray = np.diff(addresses, prepend=-1) != 0
    return addresses[is_first]


class Ranges(Struct, array_like=True, eq=False):
    """Ascending, disjoint, non-empty address ranges [start, end), each within one file."""

    starts: Int64Array
    ends: Int64Array

    def __len__(self) -> int:
        return len(self.starts)

    @classmethod
    def from_addresses(cls, addresses: Int64Array) -> "Ranges":
        return cls(addresses, addresses + 1).coalesce()

    @classmethod
    def from_files(cls, layout: Layout, block_count: int) -> "Ranges":
        """Return the first `block_count` blocks of every file."""
        starts = np.arange(layout.file_count if block_count else 0, dtype=np.int64) << FILE_SHIFT
        return cls(starts, starts + block_count)

    def count_blocks(self) -> int:
        return int((self.ends - self.starts).sum())

    def get_addresses(self) -> Int64Array:
        return expand_ranges(self.starts, self.ends - self.starts)

    def contains(self, addresses: Int64Array) -> BoolArray:
        indexes = np.searchsorted(self.ends, addresses, "right")
        result: BoolArray = np.append(self.starts, ADDRESS_LIMIT)[indexes] <= addresses
        return result

    def clip(self, start: int, end: int) -> "Ranges":
        if start >= end:
            return Ranges(NO_ADDRESSES, NO_ADDRESSES)
        window = slice(
            np.searchsorted(self.ends, start, "right"), np.searchsorted(self.starts, end)
        )
        return Ranges(np.maximum(self.starts[window], start), np.minimum(self.ends[window], end))

    def intersect(self, other: "Ranges") -> "Ranges":
        firsts = np.searchsorted(other.ends, self.starts, "right")
        counts = np.searchsorted(other.starts, self.ends) - firsts
        indexes = expand_ranges(firsts, counts)
        return Ranges(
            np.maximum(np.repeat(self.starts, counts), other.starts[indexes]),
            np.minimum(np.repeat(self.ends, counts), other.ends[indexes]),
        )

    def coalesce(self, max_gap: int = 0) -> "Ranges":
        """Join ranges that are at most `max_gap` blocks apart. They may overlap."""
        if not len(self):
            return self
        is_break = self.starts[1:] - self.ends[:-1] > max_gap
        is_break |= self.starts[1:] >> FILE_SHIFT != self.starts[:-1] >> FILE_SHIFT
        return Ranges(self.starts[np.append(True, is_break)], self.ends[np.append(is_break, True)])

    def split(self, buffer_blocks: int, max_blocks: int, max_count: int) -> Iterator["Chunk"]:
        """Yield chunks of at most `buffer_blocks` in `max_count` ranges of `max_blocks` each."""
        chunk: Chunk = []
        free_blocks = buffer_blocks
        for start, end in zip(self.starts.tolist(), self.ends.tolist(), strict=True):
            while start < end:
                count = min(end - start, max_blocks, free_blocks)
                chunk.append((start, count))
                start += count
                free_blocks -= count
                if not free_blocks or len(chunk) == max_count:
                    yield chunk
                    chunk, free_blocks = [], buffer_blocks
        if chunk:
            yield chunk


Chunk = list[tuple[int, int]]  # (address, block count) of ranges that share one buffer


class Geometry(ExtentGeometry):
    """An extent is what the store places: one range, or one entry of a repeating table."""

    def create_extent_group(self, extents: Int64Array) -> "ExtentGroup":
        return ExtentGroup(*self, extents)

    def select_extent_firsts(self, addresses: Int64Array, stride: int = 1) -> BoolArray:
        """Mark the first of the ascending `addresses` in every `stride`-th contiguous extent."""
        extents = compute_extent(addresses, self.extent_blocks, self.extents_per_file)
        is_sampled = extents // self.period % stride == extents % self.period % stride
        mask: BoolArray = is_sampled & (np.diff(extents, prepend=-1) != 0)
        return mask


class ExtentGroup(Struct, array_like=True, eq=False):
    """The extents with `numbers`, which ascend and are not empty. See `Geometry`."""

    extent_blocks: int
    extents_per_file: int
    period: int
    numbers: Int64Array

    @property
    def geometry(self) -> Geometry:
        return Geometry(self.extent_blocks, self.extents_per_file, self.period)

    def select_extents(self, selection: Int64Array | BoolArray) -> "ExtentGroup":
        return self.geometry.create_extent_group(self.numbers[selection])

    def get_extent_indexes(self, addresses: Int64Array) -> Int64Array:
        """Return the index in `numbers` of each of `addresses`, which must be in these extents."""
        return self.numbers.searchsorted(self.geometry.get_extents(addresses))

    def mark_holding(self, addresses: Int64Array) -> BoolArray:
        """Mark the extents that hold any of `addresses`, which must be in these extents."""
        return np.bincount(self.get_extent_indexes(addresses), minlength=len(self.numbers)) > 0

    def contains(self, addresses: Int64Array) -> BoolArray:
        extents = self.geometry.get_extents(addresses)
        if self.period > _MAX_LOOKUP_TABLE_SIZE:
            found = np.append(self.numbers, -1)[self.numbers.searchsorted(extents)]
            is_found: BoolArray = found == extents
            return is_found
        is_extent = np.zeros(self.period, np.bool_)
        is_extent[self.numbers] = True
        return is_extent[extents]

    def count_by_extent(self, ranges: Ranges) -> Int64Array:
        """Return the number of blocks that `ranges` have in each extent. Enumerates the extents."""
        if len(self.numbers) == 1:
            return np.array([self.count_blocks(ranges).sum()])
        ranks, pieces = self._cut_ranges(ranges, ADDRESS_LIMIT)
        counts = np.zeros(len(self.numbers), np.int64)
        np.add.at(counts, ranks % len(self.numbers), pieces.ends - pieces.starts)
        return counts

    def count_blocks(self, ranges: Ranges) -> Int64Array:
        """Return the number of blocks that each of `ranges` has in these extents."""
        first, last = ranges.starts, ranges.ends - 1
        whole = self._count_before(self._get_extent_numbers(last) + 1)
        whole -= self._count_before(self._get_extent_numbers(first))
        head = self.contains(first) * self._get_offsets(first)
        tail = self.contains(last) * (self.extent_blocks - 1 - self._get_offsets(last))
        counts: Int64Array = whole * self.extent_blocks - head - tail
        return counts

    def skip_blocks(self, addresses: Int64Array, count: int | Int64Array) -> Int64Array:
        """Return the block in these extents that has `count` of them before it, from each address.

        It must be in the same file.
        """
        steps, offsets = np.divmod(
            self.contains(addresses) * self._get_offsets(addresses) + count, self.extent_blocks
        )
        ranks = self._count_before(self._get_extent_numbers(addresses)) + steps
        result: Int64Array = self._get_starts(ranks) + offsets
        return result

    def select_overlapping(self, ranges: Ranges) -> BoolArray:
        """Mark the ranges that have a block in these extents."""
        first_ranks = self._count_before(self._get_extent_numbers(ranges.starts))
        result: BoolArray = (
            self._count_before(self._get_extent_numbers(ranges.ends - 1) + 1) > first_ranks
        )
        return result

    def intersect(self, ranges: Ranges, limit: int) -> Ranges:
        """Return a prefix of the intersection, of at most `limit` ranges. Empty means none."""
        if len(self.numbers) == self.period:
            return Ranges(ranges.starts[:limit], ranges.ends[:limit])
        return self._cut_ranges(ranges, limit)[1].coalesce()

    def _cut_ranges(self, ranges: Ranges, limit: int) -> tuple[Int64Array, Ranges]:
        """Return the rank of each overlapped extent and its part of `ranges`, at most `limit`."""
        first_ranks = self._count_before(self._get_extent_numbers(ranges.starts))
        counts = self._count_before(self._get_extent_numbers(ranges.ends - 1) + 1) - first_ranks
        counts = np.diff(np.minimum(np.cumsum(counts), limit), prepend=0)
        ranks = expand_ranges(first_ranks, counts)
        starts = self._get_starts(ranks)
        return ranks, Ranges(
            np.maximum(starts, np.repeat(ranges.starts, counts)),
            np.minimum(starts + self.extent_blocks, np.repeat(ranges.ends, counts)),
        )

    def _get_starts(self, ranks: Int64Array) -> Int64Array:
        """Return the first address of each extent that has `ranks[i]` of these before it."""
        cycles, indexes = np.divmod(ranks, len(self.numbers))
        files, file_offsets = np.divmod(
            cycles * self.period + self.numbers[indexes], self.extents_per_file
        )
        starts: Int64Array = (files << FILE_SHIFT) + file_offsets * self.extent_blocks
        return starts

    def _get_extent_numbers(self, addresses: Int64Array) -> Int64Array:
        return compute_extent(addresses, self.extent_blocks, self.extents_per_file)

    def _get_offsets(self, addresses: Int64Array) -> Int64Array:
        return (addresses - (addresses >> FILE_SHIFT << FILE_SHIFT)) % self.extent_blocks

    def _count_before(self, extent_numbers: Int64Array) -> Int64Array:
        cycles, phases = np.divmod(extent_numbers, self.period)
        result: Int64Array = cycles * len(self.numbers) + np.searchsorted(self.numbers, phases)
        return result


ALL_EXTENTS_GROUP = ExtentGroup(1 << FILE_SHIFT, 1, 1, np.zeros(1, np.int64))


class Scope(Struct, array_like=True, eq=False):
    """The blocks that are in `ranges` and in `extent_group`."""

    ranges: Ranges
    extent_group: ExtentGroup

    def count_blocks(self) -> int:
        return int(self.extent_group.count_blocks(self.ranges).sum())

    def contains(self, addresses: Int64Array) -> BoolArray:
        return self.ranges.contains(addresses) & self.extent_group.contains(addresses)

    def clip(self, start: int, end: int = ADDRESS_LIMIT) -> "Scope":
        return Scope(self.ranges.clip(start, end), self.extent_group)

    def select_prefilled(self, layout: Layout) -> "Scope":
        starts = self.ranges.starts
        limits = (starts >> FILE_SHIFT << FILE_SHIFT) + layout.prefill_blocks
        ends = np.minimum(self.ranges.ends, limits)
        return Scope(Ranges(starts[starts < ends], ends[starts < ends]), self.extent_group)

    def split_by_shard(self, layout: Layout) -> list["Scope"]:
        """Return for each shard a part that has all of that shard's blocks."""
        starts, ends, size = self.ranges.starts, self.ranges.ends, layout.region_blocks
        is_shared = (starts & BLOCK_MASK) // size != (ends - 1 & BLOCK_MASK) // size
        if is_shared.all():
            return [self] * layout.shard_count
        shards = layout.get_shard(starts)
        indexes = (np.flatnonzero(is_shared | (shards == n)) for n in range(layout.shard_count))
        return [Scope(Ranges(starts[part], ends[part]), self.extent_group) for part in indexes]

    def iterate_ranges(self) -> Iterator[Ranges]:
        """Yield exactly the blocks of the scope, in ascending steps of bounded size."""
        remaining = self.ranges
        while len(remaining) and len(
            step := self.extent_group.intersect(remaining, _RANGES_PER_STEP)
        ):
            yield step
            remaining = remaining.clip(int(step.ends[-1]), ADDRESS_LIMIT)

    def get_addresses(self) -> Int64Array:
        steps = (step.get_addresses() for step in self.iterate_ranges())
        return np.concatenate([NO_ADDRESSES, *steps])

    def find_end(self, block_count: int) -> int:
        """Return the address after the first `block_count` blocks; ADDRESS_LIMIT if no more."""
        totals = np.append(0, np.cumsum(self.extent_group.count_blocks(self.ranges)))
        index = int(np.searchsorted(totals, block_count, "right")) - 1
        if index == len(self.ranges):
            return ADDRESS_LIMIT
        start = self.ranges.starts[index : index + 1]
        return int(self.extent_group.skip_blocks(start, block_count - int(totals[index]))[0])


def list_files(scope: Scope) -> Int64Array:
    """Return the ascending indexes of the files that have a block in `scope`."""
    starts = scope.ranges.starts[scope.extent_group.select_overlapping(scope.ranges)]
    return np.unique(starts >> FILE_SHIFT)
