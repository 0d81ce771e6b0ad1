"""Plans a scanner's reads with Python integers.

A sparse file has only a few ranges, for which the NumPy calls of `Scope` cost more than the reads.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator

from stamphunt.audit.scope import Chunk, Scope
from stamphunt.model.layout import make_address
from stamphunt.model.placement import compute_extent

Span = tuple[int, int]  # the addresses [start, end), within one file


class ScopeSpans:
    def __init__(self, scope: Scope) -> None:
        self._starts: list[int] = scope.ranges.starts.tolist()
        self._ends: list[int] = scope.ranges.ends.tolist()
        self._numbers: list[int] = scope.extent_group.numbers.tolist()
        self._geometry = scope.extent_group.geometry

    def clip_ranges(self, start: int, end: int) -> list[Span]:
        """Return the parts of the scope's ranges in [start, end), whatever their extents."""
        starts, ends = self._starts, self._ends
        indexes = range(bisect_right(ends, start), bisect_left(starts, end)) if start < end else ()
        return [(max(starts[index], start), min(ends[index], end)) for index in indexes]

    def select_extents(self, spans: Iterable[Span]) -> Iterator[Span]:
        """Yield the parts of `spans` that are in the scope's extents."""
        (extent_blocks, extents_per_file, period), numbers = self._geometry, self._numbers
        if len(numbers) == period:
            yield from spans
            return
        for start, end in spans:
            cycle, phase = divmod(compute_extent(start, extent_blocks, extents_per_file), period)
            rank = cycle * len(numbers) + bisect_left(numbers, phase)
            while True:
                cycle, index = divmod(rank, len(numbers))
                file_index, offset = divmod(cycle * period + numbers[index], extents_per_file)
                if (extent_start := make_address(file_index, offset * extent_blocks)) >= end:
                    break
                yield max(start, extent_start), min(end, extent_start + extent_blocks)
                rank += 1


def pack_chunks(
    spans: Iterable[Span], max_gap: int, buffer_blocks: int, max_count: int
) -> Iterator[Chunk]:
    """Yield chunks of at most `buffer_blocks` in `max_count` ranges.

    `spans` ascend, and may overlap. Those at most `max_gap` blocks apart are joined.
    """
    chunk: Chunk = []
    free_blocks, packed_end = buffer_blocks, -max_gap - 1
    for start, end in spans:
        if start <= packed_end + max_gap:
            start = packed_end
        elif len(chunk) == max_count:
            yield chunk
            chunk, free_blocks = [], buffer_blocks
        while start < end:
            count = min(end - start, free_blocks)
            address, joined_count = chunk.pop() if chunk and start == packed_end else (start, 0)
            chunk.append((address, joined_count + count))
            start = packed_end = start + count
            if not (free_blocks := free_blocks - count):
                yield chunk
                chunk, free_blocks = [], buffer_blocks
    if chunk:
        yield chunk
