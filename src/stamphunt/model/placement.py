"""Which servers store which blocks.

A store cuts each file into extents of equal length, such as chunks, objects or shards, and places
each extent on a set of servers. In field names an extent is also called a unit.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from stamphunt.model.arrays import Int64Array
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, Addresses


def compute_unit(address: Addresses, unit_blocks: int, units_per_file: int) -> Addresses:
    """Number the extents of all files consecutively. Kernels compile this function too."""
    return (address >> FILE_SHIFT) * units_per_file + (address & BLOCK_MASK) // unit_blocks


class ExtentId(NamedTuple):
    file_index: int
    extent_index: int  # within the file


class ExtentState(IntEnum):
    """A PLACED extent with fewer than `contract.replica_count` servers is under-replicated."""

    PLACED = 0
    HOLE = 1  # the store has allocated nothing for it
    LOST = 2  # the store has allocated it, and knows no valid copy
    UNKNOWN = 3  # the query failed for this extent


class ExtentLocation(Struct, frozen=True, array_like=True, gc=False):
    """What the store says about one extent."""

    servers: tuple[str, ...] = ()  # the names of the servers that must hold a current copy
    state: ExtentState = ExtentState.PLACED
    # What a server needs to find its copy, such as a chunk ID or an object name. It is passed to
    # `ExtentReader`. Empty if the copy is a range of a whole file, which `open_file` opens.
    key: str = ""
    # Changes when the extent moves, but not with ordinary writes. It exposes a move away and back
    # between two queries. 0 if the store has no such number.
    version: int = 0


HOLE_EXTENT = ExtentLocation(state=ExtentState.HOLE)
LOST_EXTENT = ExtentLocation(state=ExtentState.LOST)
UNKNOWN_EXTENT = ExtentLocation(state=ExtentState.UNKNOWN)


class Placement(Struct, frozen=True, eq=False):
    """Files are cut into extents of `unit_blocks`. Extent `u` is on `table[u % len(table)]`.

    A store that places whole files has one extent per file. A short table repeats, so the size of
    a placement need not grow with the address space. The probe file is placed too.

    An index into `replica_sets` is valid for this placement only. Across placements, a replica
    set is identified by its sorted server indexes.
    """

    replica_sets: list[list[int]]  # server indexes; empty for holes, or without replica access
    unit_blocks: int
    units_per_file: int
    table: Int64Array  # indexes into replica_sets
    set_versions: list[int] = []  # optional, by replica set: see `ExtentLocation.version`
    # False if `table` covers only a sample of the extents, or some of them are UNKNOWN. Any block
    # may then be on any server.
    is_exact: bool = True

    def is_equal(self, other: "Placement") -> bool:
        return (
            np.array_equal(self.table, other.table)
            and all(
                getattr(self, name) == getattr(other, name)
                for name in ("unit_blocks", "units_per_file", "set_versions", "is_exact")
            )
            and [*map(set, self.replica_sets)] == [*map(set, other.replica_sets)]
        )

    def get_set_indexes(self, addresses: Int64Array) -> Int64Array:
        units = compute_unit(addresses, self.unit_blocks, self.units_per_file)
        return self.table[units % len(self.table)]

    def get_set_index(self, address: int) -> int:
        unit = compute_unit(address, self.unit_blocks, self.units_per_file)
        return int(self.table[unit % len(self.table)])

    def get_servers(self, address: int) -> list[int]:
        return self.replica_sets[self.get_set_index(address)]
