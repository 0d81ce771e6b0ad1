"""What the placement queries so far have shown, and the heal deadlines that follow. No I/O.

A missing copy is due at the heal deadline of the last fault, however often its extent moves
meanwhile. That fault may be on any server, because the store does not say where it will put the
copy. Only a change that no recorded fault explains, such as a replaced disk, gets a heal window of
its own. Extents are those of `Geometry`, and times are run seconds.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec import Struct

from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.placement import ExtentState, LocatedExtent, Servers
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView

_MAX_CONFIRMATION_DELAY_SECONDS = 600.0  # from a read until its placement query


@dataclass(eq=False)
class PlacementChange:
    seconds: float  # when a query first showed it
    departed: Servers | None  # the servers that had a copy before; None if any server may have
    has_fault: bool  # those were in a fault or a heal window at `seconds`
    location: LocatedExtent  # the latest one
    end_seconds: float | None = None  # of an under-replication: when all copies were listed again
    seen_seconds: float = math.inf  # of an under-replication: when a query last showed it
    has_restarted: bool = False  # its heal window began again after a gap in the queries
    is_reported: bool | None = None  # None before its deadline; False if the extent holds no data
    was_empty: bool = False  # a search found no acknowledged data in the under-replicated extent
    has_data: bool = False  # a search found some
    written_seconds: float = -math.inf  # with `has_data`: by when the first write was acknowledged
    restart_seconds: float = -math.inf  # from when it has a window although `has_fault` is set

    def get_window_start(self) -> float:
        """Return from when it has a heal window of its own: -infinity if it has none."""
        return self.restart_seconds if self.has_fault else self.seconds


class SavedArrival(Struct, array_like=True):
    start_seconds: float  # of its own heal window
    departed: Servers | None


class SavedExtent(Struct, array_like=True):
    """What a restarted coordinator needs to know about a tracked extent."""

    servers: Servers
    version: int
    first_query_seconds: float  # every arrival since then was seen
    arrivals: dict[int, SavedArrival]  # by new server
    is_due_with_fault: bool  # it lacks a copy that has no heal window of its own

    def has_location(self, location: LocatedExtent) -> bool:
        return (self.servers, self.version) == (location.servers, location.version)


class PlacementHistory:
    """Implements PlacementObserver."""

    def __init__(self, spec: RunSpec, faults: FaultView, index: PlacementIndex) -> None:
        self._index = index
        self._contract = spec.contract
        self._planned_server_count = len(spec.server_names)
        self._faults = faults
        self._arrivals: dict[tuple[int, int], PlacementChange] = {}  # by extent and new server
        self.reshaped_seconds = -math.inf
        # With the keys of `_arrivals`, for a read that is confirmed over a heal window later.
        self.expired_arrival_deadlines: dict[tuple[int, int], float] = {}
        self.located_seconds: dict[int, float] = {}  # by tracked extent: since when it is unchanged
        self._next_expiry_seconds = -math.inf
        self._first_query_seconds = math.inf
        self._earlier_query_seconds: dict[
            int, float
        ] = {}  # by extent that a restart left as it was
        self._unrestored: dict[int, SavedExtent] = {}  # until a query locates the extent
        self.under_replications: dict[int, PlacementChange] = {}  # of lost extents too
        self.excused_heal_count = 0  # late ones, that only a fault on another server explains
        self.restarted_window_count = 0  # after gaps in the queries
        for extent, location in index.locations.items():
            self._record_change(extent, None, location)
            self.located_seconds[extent] = faults.get_time()

    @property
    def _health(self) -> ReplicaSetHealth:
        return self._faults.health

    def lacks_copies(self, location: LocatedExtent) -> bool:
        is_under_replicated = 0 < len(location.servers) < self._contract.replica_count
        return is_under_replicated or location.state == ExtentState.LOST

    def reset_geometry(self) -> None:
        """The extents have a new meaning, so any copy may have moved just now."""
        self._arrivals, self.under_replications = {}, {}
        self._earlier_query_seconds, self._unrestored = {}, {}
        self.record_reshape()

    def record_reshape(self) -> None:
        self.reshaped_seconds = self._faults.get_time()

    def list_changed_extents(self) -> set[int]:
        """Return the tracked extents with a recent new copy or a missing one."""
        extents = {extent for extent, _ in self._arrivals}.union(self.under_replications)
        return {extent for extent in extents if extent < self._index.tracked_count}

    def export_extents(self, extents: range) -> dict[int, SavedExtent]:
        saved = {}
        for extent in extents:
            if extent in self._unrestored:
                saved[extent] = self._unrestored[extent]
            elif location := self._index.locations.get(extent):
                saved[extent] = self._export_extent(extent, location)
        return saved

    def restore_extents(self, extents: dict[int, SavedExtent]) -> None:
        """Continue from an earlier coordinator's `export_extents`, before or after a query."""
        for extent, saved in extents.items():
            if location := self._index.locations.get(extent):
                self._restore_extent(extent, saved, location)
            else:
                self._unrestored[extent] = saved

    def record_query(self, extents: Sequence[int], locations: Sequence[LocatedExtent]) -> None:
        """Keep the arrivals of the tracked extents, and the under-replications of all."""
        now = self._faults.get_time()
        self._first_query_seconds = min(self._first_query_seconds, now)
        for extent, location in zip(extents, locations, strict=True):
            previous = self._index.locations.get(extent)
            if location != previous and location.state != ExtentState.UNKNOWN:
                self._record_change(extent, previous, location)
                if extent < self._index.tracked_count:
                    self.located_seconds[extent] = now
                if saved := self._unrestored.pop(extent, None):
                    self._restore_extent(extent, saved, location)
            if (
                open_change := self.under_replications.get(extent)
            ) and location.state != ExtentState.UNKNOWN:
                self._confirm_under_replication(open_change, previous not in (None, location), now)
        if now >= self._next_expiry_seconds:
            window = self._contract.heal_window
            self._next_expiry_seconds = now + window
            for key, change in list(self._arrivals.items()):
                if (deadline := self.get_change_deadline(change)) <= now - window:
                    del self._arrivals[key]
                    self.expired_arrival_deadlines[key] = deadline
            self.expired_arrival_deadlines = {
                key: deadline
                for key, deadline in self.expired_arrival_deadlines.items()
                if deadline > now - _MAX_CONFIRMATION_DELAY_SECONDS
            }

    def record_data(self, extent: int, change: PlacementChange, seconds: float) -> None:
        """Note that the under-replicated `extent` held acknowledged data at `seconds`."""
        if change.has_fault and not change.was_empty and extent < self._index.tracked_count:
            seconds = -math.inf  # the fault cost this data a copy, so only its deadline applies
        change.written_seconds = (
            min(seconds, change.written_seconds) if change.has_data else seconds
        )
        change.has_data = True

    def list_moved_extents(self, server: int) -> list[int]:
        """Return the extents with a recent new copy that may replace one on `server`."""
        items = self._arrivals.items()
        return sorted({key[0] for key, change in items if server in (change.departed or [server])})

    def get_involved_servers(self, extent: int, location: LocatedExtent) -> Servers | None:
        """Return the servers whose faults concern the extent, or None for all servers."""
        return None if extent in self.under_replications else location.servers or None

    def get_heal_deadline(
        self, extent: int, location: LocatedExtent, ended_only: bool = False
    ) -> float:
        """Return from when the extent may be compared. See `ReplicaSetHealth.get_heal_deadline`."""
        servers = self.get_involved_servers(extent, location)
        deadline = self._health.get_heal_deadline(servers, ended_only)
        if not ended_only and (open_change := self.under_replications.get(extent)):
            return max(deadline, self.get_change_deadline(open_change))
        return deadline

    def get_arrival_deadline(self, extent: int, server: int) -> float:
        """Return from when the copy on `server` must be right, given when it was first listed."""
        change = self._arrivals.get((extent, server))
        window = self._contract.heal_window
        reshaped = self._health.compute_deadline([server], self.reshaped_seconds, window)
        return max(reshaped, self.get_change_deadline(change) if change else -math.inf)

    def may_have_unseen_arrival(self, extent: int, seconds: float) -> bool:
        """Return whether a copy can be new at `seconds`, although no query has shown a change."""
        window = self._contract.heal_window
        query_seconds = self._earlier_query_seconds.get(extent, self._first_query_seconds)
        deadline = self._health.compute_deadline(None, query_seconds, window)
        return extent >= self._index.tracked_count or seconds < deadline

    def get_change_deadline(self, change: PlacementChange) -> float:
        window = self._contract.heal_window
        write_deadline = self._health.compute_deadline(None, change.written_seconds, window)
        return max(self._get_placement_deadline(change), write_deadline)

    def is_in_first_write_window(self, change: PlacementChange, seconds: float) -> bool:
        """Return whether only the extent's first write keeps `change` from being due."""
        return self._get_placement_deadline(change) <= seconds < self.get_change_deadline(change)

    def _get_placement_deadline(self, change: PlacementChange) -> float:
        servers = None if self.lacks_copies(change.location) else change.departed
        window = self._contract.heal_window
        own = self._health.compute_deadline(None, change.get_window_start(), window)
        return max(self._health.get_heal_deadline(servers), own)

    def get_change_origin(self, change: PlacementChange) -> float:
        """Return the time from which an under-replication's heal window counts."""
        fault_end = self._health.get_last_fault_end(None)
        return max(fault_end, change.get_window_start(), change.written_seconds)

    def _export_extent(self, extent: int, location: LocatedExtent) -> SavedExtent:
        arrivals = {
            server: self._export_change(change)
            for server in location.servers
            if (change := self._arrivals.get((extent, server)))
        }
        is_due_with_fault = False
        if (change := self.under_replications.get(extent)) and (
            change.has_data or not change.was_empty
        ):
            is_due_with_fault = self._export_change(change).start_seconds == -math.inf
        query_seconds = self._earlier_query_seconds.get(extent, self._first_query_seconds)
        return SavedExtent(
            location.servers, location.version, query_seconds, arrivals, is_due_with_fault
        )

    def _export_change(self, change: PlacementChange) -> SavedArrival:
        return SavedArrival(max(change.get_window_start(), change.written_seconds), change.departed)

    def _restore_extent(self, extent: int, saved: SavedExtent, location: LocatedExtent) -> None:
        """What differs from `saved` has changed at an unknown time, and gets a window from now."""
        now = self._faults.get_time()
        if saved.has_location(location):
            self._earlier_query_seconds[extent] = saved.first_query_seconds
        open_change = self.under_replications.get(extent)
        if open_change and not saved.is_due_with_fault:
            open_change.restart_seconds = now
        for server in location.servers:
            arrival = saved.arrivals.get(server)
            if server not in saved.servers:
                arrival = SavedArrival(now, self._list_departed_servers(saved, location))
            if arrival is None:
                continue
            if open_change:
                open_change.restart_seconds = max(
                    open_change.restart_seconds, arrival.start_seconds
                )
            self._arrivals[extent, server] = open_change or PlacementChange(
                arrival.start_seconds, arrival.departed, False, location
            )

    def _list_departed_servers(self, saved: SavedExtent, location: LocatedExtent) -> Servers:
        """If `saved` lacks a copy, any server in a fault or a heal window may have had it."""
        departed = set(saved.servers)
        if len(saved.servers) < self._contract.replica_count:
            now, health = self._faults.get_time(), self._health
            if health.get_heal_deadline(None) > now:
                servers = range(self._planned_server_count)
                departed.update(item for item in servers if health.get_heal_deadline([item]) > now)
        return tuple(sorted(departed.difference(location.servers)))

    def _was_overdue(self, change: PlacementChange, location: LocatedExtent) -> bool:
        """Judge an ended under-replication by the servers that have lost, kept or got a copy."""
        servers = _merge(change.departed or (), location.servers)
        origin = max(change.seconds, change.written_seconds)
        own = self._health.compute_deadline(servers, origin, self._contract.heal_window)
        return max(own, self._health.get_heal_deadline(servers)) < change.seen_seconds < math.inf

    def _confirm_under_replication(
        self, open_change: PlacementChange, has_moved: bool, now: float
    ) -> None:
        """An extent that moved during a gap in the queries may have had all its copies.

        Without versions, two moves can leave the same location, so one gap counts as a move.
        """
        may_have_moved = has_moved or not (
            open_change.location.version or open_change.has_restarted
        )
        gap_seconds = now - open_change.seen_seconds
        if may_have_moved and gap_seconds >= self._contract.heal_window:
            open_change.seconds, open_change.has_fault, open_change.has_restarted = now, False, True
            self.restarted_window_count += 1
        open_change.seen_seconds = now

    def _create_change(
        self, previous: LocatedExtent | None, location: LocatedExtent
    ) -> PlacementChange:
        now = self._faults.get_time()
        departed: Servers | None = _subtract(previous, location) if previous else ()
        if not departed and self.lacks_copies(location):
            departed = None
        has_fault = departed != () and self._health.get_heal_deadline(departed) > now
        if previous and self.lacks_copies(location):
            # A copy that goes missing after the fault has ended may belong to an ordinary move.
            has_fault = self._health.get_last_fault_end(departed) > now
        return PlacementChange(now, departed, has_fault, location)

    def _record_change(
        self, extent: int, previous: LocatedExtent | None, location: LocatedExtent
    ) -> None:
        open_change, is_tracked = (
            self.under_replications.get(extent),
            extent < self._index.tracked_count,
        )
        if not (is_tracked or open_change or self.lacks_copies(location)):
            return
        change = open_change or self._create_change(previous, location)
        if open_change and open_change.is_reported is None and not self.lacks_copies(location):
            self.excused_heal_count += self._was_overdue(open_change, location)
        if open_change and not open_change.has_fault and _subtract(location, open_change.location):
            # That copy was made, and the next move may have begun since the last query.
            change.seconds = self._faults.get_time()
        change.location = location
        if self.lacks_copies(location):
            self.under_replications[extent] = change
            if open_change and previous and change.departed is not None:
                change.departed = _merge(change.departed, _subtract(previous, location))
        elif open_change:
            self.under_replications.pop(extent).end_seconds = self._faults.get_time()
        if previous is None:
            arrived = [item for item in location.servers if item >= self._planned_server_count]
        else:
            arrived = list(_subtract(location, previous)) if previous.servers else []
        for server in arrived if is_tracked else ():
            self._arrivals[extent, server] = change


def _subtract(first: LocatedExtent, second: LocatedExtent) -> Servers:
    return tuple(server for server in first.servers if server not in second.servers)


def _merge(first: Servers, second: Servers) -> Servers:
    return tuple(sorted({*first, *second}))
