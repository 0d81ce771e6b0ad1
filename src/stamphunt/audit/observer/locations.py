"""Where an observer reads: the store's last answer about each extent, and since when it holds."""

import asyncio
import itertools
from functools import partial
from typing import NamedTuple

import numpy as np

from stamphunt.audit.observer.clock import ObserverClock
from stamphunt.judge.heal.records import NO_SERVER
from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import ExtentGeometry, ExtentState, LocatedExtent, Servers
from stamphunt.model.placement_index import PlacementCursor
from stamphunt.runtime.shared_call import SharedCall
from stamphunt.targets.placement_cache import PlacementCache
from stamphunt.targets.placement_client import PlacementUnavailableError

_MAX_EXTENTS = 1 << 18
_MAX_DEPARTED_SERVERS = 4


class KnownLocation(NamedTuple):
    location: LocatedExtent
    since: int = 0  # the reference time from which every answer was `location`
    queried_at: int = -1  # the local time at which the last fresh query began
    departed: Servers = ()  # the last ones that were listed before `location`


class Locations(NamedTuple):
    extents: list[KnownLocation]
    indexes: Int64Array  # into `extents`, by address

    def is_complete(self) -> bool:
        return _UNKNOWN not in self.extents

    def build_server_matrix(self) -> Int64Array:
        """Return one row per address, padded with NO_SERVER."""
        rows = [item.location.servers for item in self.extents]
        width = max([1, *map(len, rows)])
        padded = [row + (NO_SERVER,) * (width - len(row)) for row in rows]
        return np.array(padded, np.int64).reshape(-1, width)[self.indexes]


_UNKNOWN = KnownLocation(LocatedExtent((), ExtentState.UNKNOWN))


class LocationTable:
    """At most one cached and one fresh query run at a time, on behalf of all shards."""

    def __init__(self, cache: PlacementCache, clock: ObserverClock) -> None:
        self._cache = cache
        self._clock = clock
        self._geometry: ExtentGeometry | None = None
        self._known: dict[int, KnownLocation] = {}  # by extent, the least recently used first
        self._table_cursor: PlacementCursor | None = None
        self._requested: dict[bool, list[Int64Array]] = {False: [], True: []}
        self._queries = {key: SharedCall(partial(self._run_query, key)) for key in self._requested}

    def may_move_unseen(self, location: LocatedExtent) -> bool:
        return self._cache.moves_data and not location.version

    def get_extent(self, address: int) -> int:
        return self._geometry.get_extents(address) if self._geometry else 0

    async def locate_blocks(
        self, addresses: Int64Array, timeout: float, is_fresh: bool = False
    ) -> Locations:
        """After `timeout` or a failed query, the last known locations are returned."""
        self._requested[is_fresh].append(addresses)
        await asyncio.wait([asyncio.create_task(self._queries[is_fresh]())], timeout=timeout)
        return self.get_locations(addresses)

    def get_locations(self, addresses: Int64Array) -> Locations:
        if self._geometry is None:
            return Locations([_UNKNOWN], np.zeros_like(addresses))
        extents, indexes = np.unique(self._geometry.get_extents(addresses), return_inverse=True)
        return Locations([self._known.get(item, _UNKNOWN) for item in extents.tolist()], indexes)

    async def _run_query(self, is_fresh: bool) -> None:
        if not self._requested[is_fresh]:  # the previous query has taken this request too
            return
        addresses, self._requested[is_fresh] = np.concatenate(self._requested[is_fresh]), []
        begin, cache = self._clock.read_local_time(), self._cache
        try:
            geometry = await cache.get_geometry()
            extents = np.unique(geometry.get_extents(addresses))
            locations = await cache.locate_extents(extents, is_fresh)
        except PlacementUnavailableError:
            return
        if geometry != self._geometry:
            self._geometry, self._known = geometry, {}
        if cache.has_table and cache.index.cursor != self._table_cursor:
            self._table_cursor, table = cache.index.cursor, cache.index.locations
            self._record_answers(list(table), list(table.values()), -1)
        is_exact = is_fresh and not (cache.has_table and cache.index.is_sample)
        self._record_answers(extents.tolist(), locations, begin if is_exact else -1)

    def _record_answers(
        self, extents: list[int], locations: list[LocatedExtent], queried_at: int
    ) -> None:
        known, now = self._known, self._clock.estimate_time()
        for extent, location in zip(extents, locations, strict=True):
            if location.state != ExtentState.UNKNOWN:
                old = known.pop(extent, _UNKNOWN)
                if old.location != location:
                    departed = dict.fromkeys((*old.departed, *old.location.servers))
                    servers = tuple(item for item in departed if item not in location.servers)
                    old = KnownLocation(location, now, -1, servers[-_MAX_DEPARTED_SERVERS:])
                known[extent] = old._replace(queried_at=max(old.queried_at, queried_at))
        for extent in list(itertools.islice(known, max(len(known) - _MAX_EXTENTS, 0))):
            del known[extent]
