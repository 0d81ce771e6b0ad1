"""Which servers store which blocks."""

from msgspec import Struct

from stamphunt.model.arrays import Int64Array
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, Addresses


def compute_unit(address: Addresses, unit_blocks: int, units_per_file: int) -> Addresses:
    """Number the placement units of all files consecutively. Kernels compile this function too."""
    return (address >> FILE_SHIFT) * units_per_file + (address & BLOCK_MASK) // unit_blocks


class Placement(Struct, frozen=True, eq=False):
    """Files are cut into units of `unit_blocks`. Unit `u` is on `table[u % len(table)]`.

    A store that places whole files has one unit per file. A short table repeats, so the size of
    a placement need not grow with the address space. The probe file is placed too.
    """

    replica_sets: list[list[int]]  # server indexes; an empty set means no replica access
    unit_blocks: int
    units_per_file: int
    table: Int64Array  # indexes into replica_sets

    def get_set_indexes(self, addresses: Int64Array) -> Int64Array:
        units = compute_unit(addresses, self.unit_blocks, self.units_per_file)
        return self.table[units % len(self.table)]

    def get_set_index(self, address: int) -> int:
        unit = compute_unit(address, self.unit_blocks, self.units_per_file)
        return int(self.table[unit % len(self.table)])

    def get_servers(self, address: int) -> list[int]:
        return self.replica_sets[self.get_set_index(address)]
