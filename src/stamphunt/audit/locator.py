"""The process's placement cache in the audit's types, with the times of its changes."""

import numpy as np

from stamphunt.audit.arrivals import CopyArrivals
from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.scope import ExtentGroup, Geometry
from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import Placement
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_cache import PlacementCache, TableSource, get_placement_cache
from stamphunt.targets.placement_client import PlacementClient, PlacementUnavailableError


class Locator:
    """Every coroutine raises PlacementUnavailableError.

    Without `contract.compare_replicas`, the audit sees one extent without servers.
    """

    def __init__(self, context: NodeContext, faults: FaultView) -> None:
        spec = context.spec
        self.cache = get_placement_cache(context)
        if not spec.contract.compare_replicas:
            table = Placement([[]], spec.layout.file_blocks, 1, np.zeros(1, np.int64))
            self.cache = PlacementCache(spec, TableSource(table))
        self.registry = context.get_singleton(PlacementClient).registry
        self.arrivals = CopyArrivals(spec, faults, self.cache.index)
        self.cache.observers.append(self.arrivals)

    @property
    def geometry(self) -> Geometry | None:
        return Geometry(*self.cache.geometry) if self.cache.geometry else None

    @property
    def has_table(self) -> bool:
        return self.cache.has_table

    async def get_geometry(self) -> Geometry:
        return Geometry(*await self.cache.get_geometry())

    def is_tracked(self, extent_group: ExtentGroup) -> bool:
        """Return whether `get_locations` can answer without a query."""
        return int(extent_group.numbers[-1]) < self.cache.index.tracked_count

    async def query_locations(self, extent_group: ExtentGroup) -> ExtentMap:
        """Return the answer to a query that began during this call."""
        await self._require_geometry(extent_group)
        return ExtentMap(
            extent_group, await self.cache.locate_extents(extent_group.numbers, fresh=True)
        )

    async def get_locations(self, extent_group: ExtentGroup) -> ExtentMap:
        """Return the last known locations. They tell where to read, and confirm nothing."""
        await self._require_geometry(extent_group)
        known = self.cache.index.locations
        if all(extent in known for extent in extent_group.numbers.tolist()):
            return ExtentMap(
                extent_group, [known[extent] for extent in extent_group.numbers.tolist()]
            )
        return await self.query_locations(extent_group)

    async def locate_blocks(self, addresses: Int64Array) -> ExtentMap:
        """Like `get_locations`, for blocks that may have been written into a hole since."""
        geometry = await self.get_geometry()
        extent_group = geometry.create_extent_group(np.unique(geometry.get_extents(addresses)))
        extent_map = await self.get_locations(extent_group)
        if self.has_table or extent_map.count_copies().all():
            return extent_map
        return await self.query_locations(extent_group)

    async def _require_geometry(self, extent_group: ExtentGroup) -> None:
        if extent_group.geometry != await self.cache.get_geometry():
            raise PlacementUnavailableError("the placement table has changed its dimensions")
