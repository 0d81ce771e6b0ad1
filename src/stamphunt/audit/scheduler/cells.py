"""The unit of verification. A cell has the blocks of one extent number in one file. No I/O.

Where the placement table does not repeat, a cell is one extent.
"""

from dataclasses import dataclass

import numpy as np

from stamphunt.audit.scope import ADDRESS_LIMIT, ExtentGroup, Geometry, Ranges
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.layout import FILE_SHIFT, Layout

NO_DIGEST = 0

# What is known about a cell. Offsets count blocks from the cell's first address.
ROW_DTYPE = np.dtype(
    [
        (name, "<i8")
        for name in (
            "digest",  # of the location and the copies' tokens, taken before the first read
            "compared_offset",  # below it, all copies have matched the history
            "read_back_offset",  # below it, a client has then read the right content
            "position",  # the reads cover the history before it
            "milliseconds",  # run time before the first read
            "compared_count",  # blocks that were read, on all copies together
            "read_back_count",
            "is_from_load",
        )
    ]
)

PAGE_CELLS = 1024  # that are stored together, and whose tokens are read together


def count_cells_per_file(geometry: Geometry) -> int:
    return min(geometry.extents_per_file, geometry.period)


@dataclass
class Cells:
    """The cells of some extents below the address `limit`, by extent and then by address."""

    geometry: Geometry
    limit: int
    numbers: Int64Array  # unique in the run
    extent_indexes: Int64Array
    starts: Int64Array
    ends: Int64Array
    digests: Int64Array  # as of now
    rows: np.ndarray
    milliseconds: int = 0  # run time before the digests were taken

    @classmethod
    def from_ranges(cls, layout: Layout, extent_group: ExtentGroup, ranges: Ranges) -> "Cells":
        """Return the cells that overlap a prefix of `ranges`, which have no gap but file ends."""
        geometry, extents = extent_group.geometry, extent_group.numbers
        extent_blocks, per_file, period = geometry
        limit = ADDRESS_LIMIT
        if period >= layout.file_count * per_file:
            files, indexes = extents // per_file, np.arange(len(extents))
            if len(extents) > PAGE_CELLS:
                first_extent = int(geometry.get_extents(ranges.starts[:1])[0])
                index = int(extents.searchsorted(first_extent)) + PAGE_CELLS
                if index < len(extents):
                    limit = geometry.get_start_address(extents.item(index))
        else:
            all_files = np.unique(ranges.starts >> FILE_SHIFT)
            count = max(1, PAGE_CELLS // len(extents)) * -(-period // per_file)
            if count < len(all_files):
                limit = int(all_files[count]) << FILE_SHIFT
            files = np.tile(all_files[:count], len(extents))
            indexes = np.arange(len(extents)).repeat(len(files) // len(extents))
        first = (extents[indexes] - files * per_file) % period
        last = first + (per_file - 1 - first) // period * period
        starts = (files << FILE_SHIFT) + first * extent_blocks
        ends = (files << FILE_SHIFT) + np.minimum((last + 1) * extent_blocks, layout.file_blocks)
        mask = (first < per_file) & (starts < min(limit, ranges.ends[-1]))
        mask &= ends > ranges.starts[0]
        numbers = (files * count_cells_per_file(geometry) + first)[mask]
        digests, rows = np.full(len(numbers), NO_DIGEST), np.zeros(len(numbers), ROW_DTYPE)
        return cls(geometry, limit, numbers, indexes[mask], starts[mask], ends[mask], digests, rows)

    def select_unchanged(self) -> BoolArray:
        """Mark the cells whose row describes the copies that exist now."""
        mask: BoolArray = (self.digests != NO_DIGEST) & (self.digests == self.rows["digest"])
        return mask

    def get_cursors(self, is_read_back: bool) -> Int64Array:
        """Return the address below which each cell is verified."""
        offsets = self.rows["read_back_offset" if is_read_back else "compared_offset"]
        cursors: Int64Array = self.starts + offsets * self.select_unchanged()
        return cursors

    def locate_addresses(self, addresses: Int64Array) -> Int64Array:
        """Return the index of each address's cell, which must be among these."""
        files, geometry = addresses >> FILE_SHIFT, self.geometry
        first = geometry.get_extents(addresses) - files * geometry.extents_per_file
        numbers = files * count_cells_per_file(geometry) + first % geometry.period
        order = np.argsort(self.numbers)
        return order[self.numbers[order].searchsorted(numbers)]

    def record_batch(
        self,
        start: int,
        end: int,
        wrong_addresses: Int64Array,
        read_counts: Int64Array,
        position: int,
        is_read_back: bool = False,
    ) -> BoolArray:
        """Update the rows after a read of [start, end), and mark those that have changed.

        `read_counts` is by extent index. It cannot be divided, so a cell with a block of
        `wrong_addresses` does not advance, and loses its row if that covers the block.
        """
        ends = np.minimum(self.ends, end)
        wrong_cells, is_refuted = self.locate_addresses(wrong_addresses), np.zeros(len(ends), bool)
        ends[wrong_cells] = start
        is_refuted[wrong_cells[wrong_addresses < self.get_cursors(is_read_back)[wrong_cells]]] = (
            True
        )
        self.rows[is_refuted] = 0
        mask: BoolArray = (self.digests != NO_DIGEST) & (ends > np.maximum(self.starts, start))
        mask &= start <= self.get_cursors(is_read_back)
        rows, name = self.rows, "read_back" if is_read_back else "compared"
        if is_read_back:
            mask &= self.select_unchanged()
        else:
            is_new = mask & (start <= self.starts)
            rows[is_new] = 0
            rows["digest"][is_new], rows["position"][is_new] = self.digests[is_new], position
            rows["milliseconds"][is_new] = self.milliseconds
        rows["position"][mask] = np.minimum(rows["position"][mask], position)
        rows[f"{name}_offset"][mask] = (ends - self.starts)[mask]
        # A batch across files has one count per extent, which goes to its first cell.
        indexes, firsts = np.unique(self.extent_indexes[mask], return_index=True)
        rows[f"{name}_count"][np.flatnonzero(mask)[firsts]] += read_counts[indexes]
        mask |= is_refuted
        return mask
