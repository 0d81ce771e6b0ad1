"""What the placement queries so far have shown, and the heal deadlines that follow. No I/O.

A missing copy is due at the heal deadline of the last fault, however often its extent moves
meanwhile. That fault may be on any server, because the store does not say where it will put the
copy. Only a change that no recorded fault explains, such as a replaced disk, gets a heal window of
its own. Members are those of `Geometry`, and times are run seconds.
"""

import math
from collections import Counter
from dataclasses import dataclass

from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.placement import ExtentState
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView
from stamphunt.targets.placement_client import LocatedExtent

MAX_TRACKED_EXTENTS = 1 << 16


@dataclass(eq=False)
class PlacementChange:
    seconds: float  # when a query first showed it
    departed: Servers | None  # the servers that had a copy before; None if any server may have
    has_fault: bool  # those were in a fault or a heal window at `seconds`
    location: LocatedExtent  # the latest one
    end_seconds: float | None = None  # of a shortage: when all copies were listed again


class PlacementHistory:
    def __init__(self, spec: RunSpec, faults: FaultView) -> None:
        self._contract = spec.contract
        self._planned_server_count = len(spec.server_names)
        self._faults = faults
        self._arrivals: dict[tuple[int, int], PlacementChange] = {}  # by member and new server
        self._reshaped_seconds = -math.inf
        self.locations: dict[int, LocatedExtent] = {}  # the latest, of the tracked members
        self.member_counts: Counter[Servers] = Counter()  # of `locations`, by replica set
        self.shortages: dict[int, PlacementChange] = {}  # of under-replicated and lost members
        self.revision = 0  # grows with each change of `locations`

    @property
    def _health(self) -> ReplicaSetHealth:
        return self._faults.health

    def lacks_copies(self, location: LocatedExtent) -> bool:
        is_under_replicated = 0 < len(location.servers) < self._contract.replica_count
        return is_under_replicated or location.state == ExtentState.LOST

    def reset_geometry(self) -> None:
        """The members have a new meaning, so any copy may have moved just now."""
        self._arrivals, self.locations, self.shortages = {}, {}, {}
        self.member_counts = Counter()
        self._reshaped_seconds = self._faults.get_time()

    def record_query(self, extent_map: ExtentMap, tracked_count: int) -> None:
        """Keep the locations of the members below `tracked_count`, and the shortages of all."""
        members = extent_map.units.members.tolist()
        for member, location in zip(members, extent_map.locations, strict=True):
            previous = self.locations.get(member)
            if location == previous or location.state == ExtentState.UNKNOWN:
                continue
            shortage = self.shortages.get(member)
            change = shortage or self._create_change(previous, location)
            change.location = location
            if self.lacks_copies(location):
                self.shortages[member] = change
                if shortage and previous and change.departed is not None:
                    change.departed = _merge(change.departed, _subtract(previous, location))
            elif shortage:
                self.shortages.pop(member).end_seconds = self._faults.get_time()
            if member < tracked_count:
                self._track_location(member, previous, change)

    def forget_expired_arrivals(self) -> None:
        cutoff_seconds = self._faults.get_time() - self._contract.heal_window
        self._arrivals = {
            key: change
            for key, change in self._arrivals.items()
            if self.get_change_deadline(change) > cutoff_seconds
        }

    def get_involved_servers(self, member: int, location: LocatedExtent) -> Servers | None:
        """Return the servers whose faults concern the member, or None for all servers."""
        return None if member in self.shortages else location.servers or None

    def get_heal_deadline(
        self, member: int, location: LocatedExtent, ended_only: bool = False
    ) -> float:
        """Return from when the member may be compared. See `ReplicaSetHealth.get_heal_deadline`."""
        servers = self.get_involved_servers(member, location)
        deadline = self._health.get_heal_deadline(servers, ended_only)
        if not ended_only and (shortage := self.shortages.get(member)):
            return max(deadline, self.get_change_deadline(shortage))
        return deadline

    def get_arrival_deadline(self, member: int, server: int) -> float:
        """Return from when the copy on `server` must be right, given when it was first listed."""
        change = self._arrivals.get((member, server))
        window = self._contract.heal_window
        reshaped = self._health.compute_deadline([server], self._reshaped_seconds, window)
        return max(reshaped, self.get_change_deadline(change) if change else -math.inf)

    def get_change_deadline(self, change: PlacementChange) -> float:
        servers = None if self.lacks_copies(change.location) else change.departed
        deadline = self._health.get_heal_deadline(servers)
        if change.has_fault:
            return deadline
        own = self._health.compute_deadline(None, change.seconds, self._contract.heal_window)
        return max(deadline, own)

    def get_change_origin(self, change: PlacementChange) -> float:
        """Return the time from which a shortage's heal window counts."""
        fault_end = self._health.get_last_fault_end(None)
        return fault_end if change.has_fault else max(fault_end, change.seconds)

    def _create_change(
        self, previous: LocatedExtent | None, location: LocatedExtent
    ) -> PlacementChange:
        now = self._faults.get_time()
        departed: Servers | None = _subtract(previous, location) if previous else ()
        if not departed and self.lacks_copies(location):
            departed = None
        has_fault = departed != () and self._health.get_heal_deadline(departed) > now
        return PlacementChange(now, departed, has_fault, location)

    def _track_location(
        self, member: int, previous: LocatedExtent | None, change: PlacementChange
    ) -> None:
        location = self.locations[member] = change.location
        self.revision += 1
        self.member_counts[location.servers] += 1
        if previous is None:
            arrived = [item for item in location.servers if item >= self._planned_server_count]
        else:
            arrived = list(_subtract(location, previous)) if previous.servers else []
            self.member_counts[previous.servers] -= 1
            if not self.member_counts[previous.servers]:
                del self.member_counts[previous.servers]
        for server in arrived:
            self._arrivals[member, server] = change


def _subtract(first: LocatedExtent, second: LocatedExtent) -> Servers:
    return tuple(server for server in first.servers if server not in second.servers)


def _merge(first: Servers, second: Servers) -> Servers:
    return tuple(sorted({*first, *second}))
