"""The locations of some extents, as one placement query gave them."""

import operator
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np
from msgspec import Struct

from stamphunt.audit.scope import Units
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.targets.placement_client import LocatedExtent

Servers = tuple[int, ...]  # a replica set: ascending server indexes


class ExtentMap(Struct, array_like=True, eq=False):
    units: Units
    locations: list[LocatedExtent]  # of each of `units.members`

    def select_members(self, mask: BoolArray) -> "ExtentMap":
        indexes = np.flatnonzero(mask)
        locations = [self.locations[index] for index in indexes.tolist()]
        return ExtentMap(self.units.select_members(indexes), locations)

    def select_holding(self, addresses: Int64Array) -> "ExtentMap":
        """Return the part that holds `addresses`."""
        return self.select_members(self.units.mark_holding(addresses))

    def mark_members(self, predicate: Callable[[int, LocatedExtent], bool]) -> BoolArray:
        """Return `predicate(member, location)` for each member."""
        values = map(predicate, self.units.members.tolist(), self.locations)
        return np.fromiter(values, np.bool_, len(self.locations))

    def mark_unchanged(self, current: "ExtentMap") -> BoolArray:
        """Mark the members that a later query for the same units gave the same location."""
        return np.fromiter(map(operator.eq, self.locations, current.locations), np.bool_)

    def count_copies(self) -> Int64Array:
        return np.array([len(location.servers) for location in self.locations], np.int64)

    def split_by_copy_count(self) -> Iterator["ExtentMap"]:
        """Yield the parts that one comparison can cover. Extents without a server are left out."""
        counts = self.count_copies()
        for count in np.unique(counts[counts > 0]):
            yield self.select_members(counts == count)

    def group_by_server(self) -> dict[int, Int64Array]:
        """Return the indexes of the members that each server holds, by ascending server."""
        indexes = defaultdict(list)
        for index, location in enumerate(self.locations):
            for server in location.servers:
                indexes[server].append(index)
        return {server: np.array(indexes[server]) for server in sorted(indexes)}

    def group_addresses(self, addresses: Int64Array) -> Iterator[tuple[Servers, BoolArray]]:
        """Yield each replica set that holds some of `addresses`, and mark those."""
        numbers: dict[Servers, int] = {}
        by_member = [numbers.setdefault(item.servers, len(numbers)) for item in self.locations]
        by_address = np.array(by_member)[self.units.get_member_indexes(addresses)]
        replica_sets = list(numbers)
        for number in np.unique(by_address).tolist():
            yield replica_sets[number], by_address == number

    def get_holders(self, addresses: Int64Array) -> Int64Array:
        """Return the servers of `addresses`, one row per copy. All copy counts must be equal."""
        servers = np.array([location.servers for location in self.locations], np.int64)
        return servers[self.units.get_member_indexes(addresses)].T
