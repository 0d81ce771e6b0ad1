"""Locates extents for the audit, alike for a placement table and for an ExtentTarget."""

import numpy as np

from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.placement_history import MAX_TRACKED_EXTENTS, PlacementHistory
from stamphunt.audit.scope import Geometry, Units, merge_addresses
from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import Placement
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_client import (
    LocatedExtent,
    PlacementClient,
    PlacementUnavailableError,
)


class Locator:
    """Every coroutine raises PlacementUnavailableError."""

    def __init__(self, context: NodeContext, faults: FaultView) -> None:
        self._layout = context.spec.layout
        self._client = PlacementClient(context)
        self._table: Placement | None = None
        self.compares_replicas = context.spec.contract.compare_replicas
        self.registry = self._client.registry
        self.history = PlacementHistory(context.spec, faults)
        self.geometry: Geometry | None = None
        self.has_table = True  # False once the adapter is known to be an ExtentTarget

    async def get_geometry(self) -> Geometry:
        if self.geometry is None:
            if self.compares_replicas and (unit_blocks := await self._client.get_extent_blocks()):
                per_file = -(-self._layout.file_blocks // unit_blocks)
                self.geometry = Geometry(unit_blocks, per_file, self._layout.file_count * per_file)
                self.has_table = False
            else:
                await self._query_table()
        assert self.geometry is not None
        return self.geometry

    def is_tracked(self, units: Units) -> bool:
        """Return whether `get_locations` can answer from `history`."""
        return self.has_table or int(units.members[-1]) < MAX_TRACKED_EXTENTS

    async def query_replica_sets(self) -> set[Servers]:
        """Return the store's replica sets, also if its replicas are not compared."""
        table = await self._client.query_placement()
        return {tuple(sorted(set(servers))) for servers in table.replica_sets}

    async def query_tracked_extents(self) -> None:
        """Bring `history` up to date."""
        geometry = await self.get_geometry()
        tracked = np.arange(min(geometry.period, MAX_TRACKED_EXTENTS))
        short = np.fromiter(self.history.shortages, np.int64)
        await self.query_locations(geometry.create_units(merge_addresses([tracked, short])))
        self.history.forget_expired_arrivals()

    async def query_locations(self, units: Units) -> ExtentMap:
        """Return the answer to a query that began during this call."""
        if not self.has_table:
            extent_map = ExtentMap(units, await self._client.locate_extents(units.members))
            self.history.record_query(extent_map, MAX_TRACKED_EXTENTS)
            return extent_map
        await self._query_table()
        return await self.get_locations(units)

    async def get_locations(self, units: Units) -> ExtentMap:
        """Return the last known locations. They tell where to read, and confirm nothing."""
        if units.geometry != self.geometry:
            raise PlacementUnavailableError("the placement table has changed its dimensions")
        known = self.history.locations
        if all(member in known for member in units.members.tolist()):
            return ExtentMap(units, [known[member] for member in units.members.tolist()])
        return await self.query_locations(units)

    async def locate_blocks(self, addresses: Int64Array) -> ExtentMap:
        """Like `get_locations`, for blocks that may have been written into a hole since."""
        geometry = await self.get_geometry()
        units = geometry.create_units(np.unique(geometry.get_members(addresses)))
        extent_map = await self.get_locations(units)
        if self.has_table or extent_map.count_copies().all():
            return extent_map
        return await self.query_locations(units)

    async def _query_table(self) -> None:
        if self.compares_replicas:
            table = await self._client.query_placement()
        else:
            table = Placement([[]], self._layout.file_blocks, 1, np.zeros(1, np.int64))
        if self._table is not None and table.is_equal(self._table):
            return
        period = min(len(table.table), self._layout.file_count * table.units_per_file)
        geometry = Geometry(table.unit_blocks, table.units_per_file, period)
        if self.geometry not in (None, geometry):
            self.history.reset_geometry()
        self._table, self.geometry = table, geometry
        versions = table.set_versions or [0] * len(table.replica_sets)
        by_set = [
            LocatedExtent(tuple(sorted(set(servers))), version=version)
            for servers, version in zip(table.replica_sets, versions, strict=True)
        ]
        locations = [by_set[index] for index in table.table[:period].tolist()]
        units = geometry.create_units(np.arange(period))
        self.history.record_query(ExtentMap(units, locations), period)
