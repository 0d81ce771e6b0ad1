"""Since when the store has listed each copy, so that the final audit gives a new one its window.

No I/O: before its first query, this process may have missed any move.
Times are run seconds.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from stamphunt.model.placement import ExtentState, LocatedExtent, Servers
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView


class LocationChange(NamedTuple):
    seconds: float  # when a query first showed it
    departed: Servers | None  # the servers that had a copy before; None if any may have


class CopyArrivals:
    """Implements PlacementObserver."""

    def __init__(self, spec: RunSpec, faults: FaultView, index: PlacementIndex) -> None:
        self._index = index
        self._contract = spec.contract
        self._server_count = len(spec.server_names)
        self._faults = faults
        self._first_query = self._describe_first_query() if index.locations else None
        self._arrivals: dict[int, dict[int, LocationChange]] = {}  # by tracked extent and server
        self._shortages: dict[int, tuple[LocatedExtent, LocationChange]] = {}  # by any extent
        for extent, location in index.locations.items():
            self._record_shortage(extent, None, location)

    def lacks_copies(self, location: LocatedExtent) -> bool:
        is_under_replicated = 0 < len(location.servers) < self._contract.replica_count
        return is_under_replicated or location.state == ExtentState.LOST

    def reset_geometry(self) -> None:
        self._arrivals, self._shortages, self._first_query = {}, {}, None

    def record_query(self, extents: Sequence[int], locations: Sequence[LocatedExtent]) -> None:
        self._first_query = self._first_query or self._describe_first_query()
        for extent, location in zip(extents, locations, strict=True):
            previous = self._index.locations.get(extent)
            if location != previous and location.state != ExtentState.UNKNOWN:
                if previous and previous.servers:
                    self._record_arrivals(extent, previous, location)
                self._record_shortage(extent, previous, location)

    def get_unhealed_servers(self) -> Servers:
        """Return those whose copies the store may have replaced before the first query."""
        return (self._first_query.departed or ()) if self._first_query else ()

    def restore_first_query(self, unhealed_servers: Servers) -> None:
        """An earlier process got the same table, and this result of `get_unhealed_servers`.

        Without versions, a copy may have moved to an unlisted server and back since.
        """
        assert self._first_query is not None
        is_versioned = all(item.version for item in self._index.locations.values())
        listed = set(self._index.get_servers())
        departed = tuple(
            server
            for server in self.get_unhealed_servers()
            if server in unhealed_servers or not (is_versioned or server in listed)
        )
        self._first_query = self._first_query._replace(departed=departed)

    def is_tracked(self, extent: int) -> bool:
        return extent < self._index.tracked_count

    def involves_other_servers(self, extent: int, location: LocatedExtent) -> bool:
        """Return whether a server outside `location` can affect a deadline of `extent`."""
        is_changed = extent in self._shortages or bool(self._arrivals.get(extent))
        return is_changed or not location.servers

    def get_shortage(self, extent: int) -> LocationChange | None:
        """Return since when `extent` has certainly lacked a copy, if it does."""
        return self._shortages[extent][1] if extent in self._shortages else None

    def list_moved_extents(self, server: int, since_seconds: float) -> list[int]:
        """Return the extents with a new copy that may replace one on `server`."""
        return sorted(
            extent
            for extent, arrivals in self._arrivals.items()
            if any(
                item.seconds >= since_seconds and server in (item.departed or [server])
                for item in arrivals.values()
            )
        )

    def compute_deadline(
        self, extent: int, server: int, has_source: bool = True, has_stamp: bool = False
    ) -> float:
        """Return from when the copy on `server` must be right.

        Without `has_source`, no copy is right, so a move before the first query explains nothing.
        With `has_stamp`, the copy has an old stamp, which no unfinished replacement leaves.
        """
        change = self._arrivals.get(extent, {}).get(server)
        location = self._index.locations.get(extent)
        servers = location.servers if location else None
        may_move = servers is None or len(servers) < self._server_count
        if change is None and not (may_move and has_source):
            return -math.inf
        seconds, departed = change or self._first_query or (math.inf, ())
        health, window = self._faults.health, self._contract.heal_window
        deadline = health.compute_deadline(None if change else servers, seconds, window)
        if departed == () or (has_stamp and change is None):
            return deadline
        return max(deadline, health.get_heal_deadline(departed))

    def _describe_first_query(self) -> LocationChange:
        """Any copy may replace one of a server that has not healed yet."""
        now, health = self._faults.get_time(), self._faults.health
        servers = range(self._server_count)
        return LocationChange(now, tuple(x for x in servers if health.get_heal_deadline([x]) > now))

    def _record_arrivals(self, extent: int, previous: LocatedExtent, new: LocatedExtent) -> None:
        """Under a new version with the same servers, any copy may have left and returned."""
        arrived = set(new.servers) - set(previous.servers)
        if new.servers == previous.servers and new.version != previous.version:
            arrived = set(new.servers)
        departed: Servers | None = _list_departed(previous, new)
        if shortage := self.get_shortage(extent):
            departed = shortage.departed
        change = LocationChange(self._faults.get_time(), departed)
        known = self._arrivals.get(extent, {})
        self._arrivals[extent] = {
            server: change if server in arrived else known[server]
            for server in new.servers
            if server in arrived or server in known
        }

    def _record_shortage(
        self, extent: int, previous: LocatedExtent | None, location: LocatedExtent
    ) -> None:
        """After any change of its location, the extent may have had all its copies meanwhile."""
        known, change = self._shortages.pop(extent, (None, None))
        if not self.lacks_copies(location):
            return
        if change is None or known != location:
            departed = {*_list_departed(known or previous or location, location)}
            departed.update((change and change.departed) or ())
            change = LocationChange(self._faults.get_time(), tuple(sorted(departed)) or None)
        self._shortages[extent] = location, change


def _list_departed(previous: LocatedExtent, location: LocatedExtent) -> Servers:
    return tuple(server for server in previous.servers if server not in location.servers)
