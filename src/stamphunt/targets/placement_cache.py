"""A process's one view of the placement, alike for a table and for an ExtentTarget.

Every query's result reaches all users. A cached location tells where to read or to aim a fault.
Only a `fresh` one confirms anything.
"""

import asyncio
import logging
import math
from collections.abc import AsyncIterator, Collection, Iterable, Sequence
from typing import NoReturn, Protocol

import numpy as np

from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import ExtentGeometry, ExtentState, LocatedExtent, Placement
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.run import RunSpec
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.shared_call import SharedCall
from stamphunt.targets.extents import EXTENTS_PER_QUERY
from stamphunt.targets.placement_client import PlacementClient, PlacementUnavailableError

logger = logging.getLogger(__name__)

MAX_TRACKED_EXTENTS = 1 << 16  # of an ExtentTarget; the others are located on demand

_LOCATION_LIFETIME_SECONDS = 10.0  # of a location that no poll keeps current
_POLL_INTERVAL_SECONDS = 0.5
_RETRY_DELAY_SECONDS = 0.5
_IDLE_SECONDS_PER_QUERY_SECOND = 4  # so that a slow query leaves the store to the load


class PlacementSource(Protocol):
    """See PlacementClient."""

    async def get_extent_blocks(self) -> int: ...

    async def query_placement(self) -> Placement: ...

    async def locate_extents(self, extent_numbers: Int64Array) -> list[LocatedExtent]: ...


class TableSource:
    """A PlacementSource that answers with `table`."""

    def __init__(self, table: Placement) -> None:
        self.table = table

    async def get_extent_blocks(self) -> int:
        return 0

    async def query_placement(self) -> Placement:
        return self.table

    async def locate_extents(self, extent_numbers: Int64Array) -> list[LocatedExtent]:
        raise TypeError("a placement table is queried as a whole")


class PlacementObserver(Protocol):
    def record_query(self, extents: Sequence[int], locations: Sequence[LocatedExtent]) -> None:
        """Called before the index takes the result."""

    def reset_geometry(self) -> None:
        """Called when the extent numbers have a new meaning."""


class PlacementCache:
    """Every coroutine but `follow` raises PlacementUnavailableError. Times are the event loop's."""

    def __init__(self, spec: RunSpec, source: PlacementSource) -> None:
        self._spec = spec
        self._source = source
        self._refresh_once = SharedCall(self._query_tracked_extents)
        self._poll_lock = asyncio.Lock()
        self._table: Placement | None = None
        self._refresh_end_time = -math.inf
        self._min_poll_pause = 0.0
        self._recent: dict[int, LocatedExtent] = {}  # the results of `locate_extents`
        self._recent_expiry_time = -math.inf
        # By tracked extent: every query between these two times gave the index's location.
        self._stable_since = self._stable_until = np.zeros(0)
        self.index = PlacementIndex(spec.layout)
        self.observers: list[PlacementObserver] = []
        self.geometry: ExtentGeometry | None = None
        self.has_table = True  # False once the adapter is known to be an ExtentTarget
        self.moves_data = False  # True for an ExtentTarget, and once a table has changed
        self.refresh_begin_time = -math.inf  # of the last refresh; -infinity if that failed

    async def get_geometry(self) -> ExtentGeometry:
        await self._detect_extents()
        if self.geometry is None:
            await self.refresh()
        return self.index.geometry

    async def refresh(self) -> None:
        """Bring `index` up to date, with queries that begin during this call."""
        await self._refresh_once()

    async def poll(self, interval: float = _POLL_INTERVAL_SECONDS) -> None:
        """Wait until a refresh is due, and run it unless another caller has done so meanwhile."""
        end_time = self._refresh_end_time
        await asyncio.sleep(max(0.0, end_time + max(interval, self._min_poll_pause) - _get_time()))
        async with self._poll_lock:
            if self._refresh_end_time == end_time:
                await self.refresh()

    async def follow(self, interval: float = _POLL_INTERVAL_SECONDS) -> NoReturn:
        while True:
            try:
                await self.poll(interval)
            except PlacementUnavailableError as error:
                logger.info("%s", error)

    def has_running_moves(self) -> bool:
        """Return what the last table said. An ExtentTarget does not tell."""
        return self._table is not None and self._table.has_running_moves

    def is_current(self, interval: float = _POLL_INTERVAL_SECONDS) -> bool:
        """Return False if the last refresh has failed, or if the next poll is overdue."""
        lifetime = 2 * max(interval, self._min_poll_pause) + _RETRY_DELAY_SECONDS
        is_overdue = _get_time() >= self._refresh_end_time + lifetime
        return self.refresh_begin_time > -math.inf and not is_overdue

    async def locate_extents(self, extents: Int64Array, fresh: bool = False) -> list[LocatedExtent]:
        """`extents` must ascend. A location without servers never comes from the cache."""
        geometry, numbers = await self.get_geometry(), extents.tolist()
        if _get_time() >= self._recent_expiry_time or len(self._recent) > MAX_TRACKED_EXTENTS:
            self._recent, self._recent_expiry_time = {}, _get_time() + _LOCATION_LIFETIME_SECONDS
        found: dict[int, LocatedExtent] = {}
        if not fresh:
            tracked, is_current = self.index.locations, self.is_current()
            for extent in numbers:
                location = tracked.get(extent) or self._recent.get(extent)
                if location and location.servers and (is_current or extent in self._recent):
                    found[extent] = location
        if missing := [extent for extent in numbers if extent not in found]:
            queried = dict(zip(missing, await self._query_extents(geometry, missing), strict=True))
            self._recent |= queried
            found |= queried
        return [found[extent] for extent in numbers]

    async def locate_addresses(
        self, addresses: Int64Array, fresh: bool = False
    ) -> list[LocatedExtent]:
        geometry = await self.get_geometry()
        extents, indexes = np.unique(geometry.get_extents(addresses), return_inverse=True)
        locations = await self.locate_extents(extents, fresh)
        return [locations[index] for index in indexes.tolist()]

    async def iterate_server_extents(
        self, servers: Collection[int], pages: Iterable[Sequence[int]] | None = None
    ) -> AsyncIterator[tuple[Int64Array, list[LocatedExtent]]]:
        """Yield the extents of `servers`, and the UNKNOWN ones, in `pages` or else among all."""
        geometry, selected_servers = await self.get_geometry(), set(servers)
        numbers = range(geometry.period)
        size = len(numbers) if self.has_table else EXTENTS_PER_QUERY
        for page in pages or (numbers[start : start + size] for start in numbers[::size]):
            if self.has_table:
                await self.refresh()
                page = sorted(set[int]().union(*map(self.index.get_extents, servers)))
            locations = await self._query_extents(geometry, page)
            selected = {
                extent: item
                for extent, item in zip(page, locations, strict=True)
                if item.state == ExtentState.UNKNOWN or selected_servers.intersection(item.servers)
            }
            if selected:
                yield np.fromiter(selected, np.int64), list(selected.values())

    def get_stable_servers(
        self, address: int, block_count: int, begin_age_seconds: float, end_age_seconds: float
    ) -> set[int] | None:
        """Return the servers that held a range throughout a past interval, or None if unknown."""
        index, now, servers = self.index, _get_time(), set[int]()
        if self.has_table and index.is_sample:
            return None
        addresses = np.arange(address, address + block_count)
        for extent in set(index.geometry.get_extents(addresses).tolist()):
            if (
                (location := index.locations.get(extent)) is None
                # Some stores omit a server from its locations while it is down.
                or len(location.servers) < max(self._spec.contract.replica_count, 1)
                or self._stable_since[extent] > now - begin_age_seconds
                or self._stable_until[extent] < now - end_age_seconds
            ):
                return None
            servers.update(location.servers)
        return servers

    async def _detect_extents(self) -> None:
        if self.geometry is None and (extent_blocks := await self._source.get_extent_blocks()):
            per_file = -(-self._spec.layout.file_blocks // extent_blocks)
            count, self.has_table = self._spec.layout.file_count * per_file, False
            self.moves_data = True
            geometry = ExtentGeometry(extent_blocks, per_file, count)
            self._set_geometry(geometry, min(count, MAX_TRACKED_EXTENTS))

    def _set_geometry(self, geometry: ExtentGeometry, tracked_count: int) -> None:
        if geometry == self.geometry:
            return
        if self.geometry is not None:
            for observer in self.observers:
                observer.reset_geometry()
        self.geometry, self._recent = geometry, {}
        self.index.reset(geometry, tracked_count)
        self._stable_since = np.full(tracked_count, math.inf)
        self._stable_until = np.full(tracked_count, -math.inf)

    async def _query_extents(
        self, geometry: ExtentGeometry, extents: Sequence[int]
    ) -> list[LocatedExtent]:
        if self.has_table:
            await self.refresh()
            if geometry != self.geometry:
                raise PlacementUnavailableError("the placement table has changed its dimensions")
            return [self.index.locations[extent] for extent in extents]
        locations: list[LocatedExtent] = []
        for start in range(0, len(extents), EXTENTS_PER_QUERY):
            page, begin_time = extents[start : start + EXTENTS_PER_QUERY], _get_time()
            locations += await self._source.locate_extents(np.array(page, np.int64))
            self._record_query(page, locations[start:], begin_time)
        return locations

    async def _query_tracked_extents(self) -> None:
        begin_time = _get_time()
        try:
            await self._detect_extents()
            if self.has_table:
                self._record_table(await self._source.query_placement(), begin_time)
            else:
                await self._query_extents(self.index.geometry, range(self.index.tracked_count))
        except PlacementUnavailableError:
            self._stable_since.fill(math.inf)
            self.refresh_begin_time, self._refresh_end_time = -math.inf, _get_time()
            self._min_poll_pause = _RETRY_DELAY_SECONDS
            raise
        self.refresh_begin_time, self._refresh_end_time = begin_time, _get_time()
        pause = _IDLE_SECONDS_PER_QUERY_SECOND * (self._refresh_end_time - begin_time)
        # The growth is limited, because one slow query may be due to a fault.
        self._min_poll_pause = min(pause, max(2 * self._min_poll_pause, _LOCATION_LIFETIME_SECONDS))

    def _record_table(self, table: Placement, begin_time: float) -> None:
        if self._table is None or not (table is self._table or table.is_equal(self._table)):
            self.moves_data |= self._table is not None
            geometry = table.get_geometry(self._spec.layout)
            self._set_geometry(geometry, geometry.period)
            self.index.is_sample = not table.is_exact
            locations = table.list_locations(geometry.period, len(self._spec.server_names))
            self._record_query(range(geometry.period), locations, begin_time)
        self._table = table
        self._confirm_locations(slice(None), begin_time)

    def _record_query(
        self, extents: Sequence[int], locations: Sequence[LocatedExtent], begin_time: float
    ) -> None:
        for observer in self.observers:
            observer.record_query(extents, locations)
        self._stable_since[self.index.update(extents, locations)] = math.inf
        numbers = np.array(extents, np.int64)
        is_tracked = numbers < self.index.tracked_count
        is_unknown = np.array([item.state == ExtentState.UNKNOWN for item in locations])
        self._confirm_locations(numbers[is_tracked], begin_time)
        self._stable_since[numbers[is_tracked & is_unknown]] = math.inf

    def _confirm_locations(self, extents: Int64Array | slice, begin_time: float) -> None:
        self._stable_since[extents] = np.minimum(self._stable_since[extents], _get_time())
        self._stable_until[extents] = begin_time


def get_placement_cache(context: NodeContext) -> PlacementCache:
    return context.get_singleton(_create_cache)


def _create_cache(context: NodeContext) -> PlacementCache:
    return PlacementCache(context.spec, context.get_singleton(PlacementClient))


def _get_time() -> float:
    return asyncio.get_running_loop().time()
