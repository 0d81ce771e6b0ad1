"""Decides from the backlogs when a server is verified after a fault. No I/O.

Times are run seconds. Nothing here decides a verdict: it only releases further faults.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec import Struct

from stamphunt.judge.heal.deadlines import compute_resolution, convert_seconds
from stamphunt.model.fault_event import collect_servers
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.timeline import FaultView

# A difference that cannot be confirmed, for example beside a dead server, must not stop all faults.
_MAX_SUSPECT_WINDOWS = 4
_MAX_SUSPECT_EXTRA_SECONDS = 30.0


class Backlog(Struct, frozen=True):
    """What one source, such as a shard or the scripted files, knows about the servers."""

    checked_seconds: float = -math.inf  # every change up to this time is accounted for
    # By server: the time of the oldest change whose copy on it has not matched yet.
    pending_seconds: dict[int, float] = {}
    suspect_servers: list[int] = []  # a difference on them waits for a fault-free heal window


@dataclass
class _Recovery:
    """The faults of one server since it was last verified."""

    compared_seconds: float = -math.inf  # when a complete comparison of its data began
    healed_seconds: float = -math.inf  # since when it has had all writes up to its fault's end
    missed_deadline: float = -math.inf  # the last one that a comparison of its data has missed


class RecoveryTracker:
    def __init__(self, faults: FaultView, heal_window: float) -> None:
        self._faults = faults
        self._heal_window = heal_window
        self._health_revision = 0
        # These three are by server.
        self._recoveries: dict[int, _Recovery] = {}
        self._damage_deadlines: dict[int, float] = {}  # of those that are verified, but damaged
        self._suspect_since: dict[int, float] = {}

    def record_faults(self, server_count: int) -> None:
        """Apply the new events of the timeline."""
        health = self._faults.health
        events, self._health_revision = health.list_changes(self._health_revision), health.revision
        servers = collect_servers(events)
        if any(event.role == "metadata" for event in events):
            servers.update(range(server_count))
        for server in servers:
            if not health.is_verified(server):
                self._recoveries.setdefault(server, _Recovery())
                self._damage_deadlines.pop(server, None)

    def apply_backlogs(self, backlogs: Sequence[Backlog]) -> None:
        health, now = self._faults.health, self._faults.get_time()
        self._update_suspects({server for item in backlogs for server in item.suspect_servers})
        checked_seconds = min(item.checked_seconds for item in backlogs)

        def get_pending_time(server: int) -> float:
            return min(item.pending_seconds.get(server, math.inf) for item in backlogs)

        for server in [item for item, time in self._damage_deadlines.items() if time < now]:
            self._end_recovery(server, min(get_pending_time(server), checked_seconds))
        for server, recovery in list(self._recoveries.items()):
            if (fault_end := health.get_last_fault_end([server])) == math.inf:
                continue
            pending_seconds = get_pending_time(server)
            if pending_seconds <= fault_end or self.needs_comparison(server):
                recovery.healed_seconds = -math.inf
            elif recovery.healed_seconds < fault_end:
                recovery.healed_seconds = now
            # A heal can overwrite the writes that race with it, so those must match too.
            elif (seconds := min(pending_seconds, checked_seconds)) > recovery.healed_seconds:
                self._end_recovery(server, seconds)

    def trust_heal_deadlines(self, index: PlacementIndex) -> None:
        """Without observers, only the contract says that a server has healed at its deadline."""
        health, now = self._faults.health, self._faults.get_time()
        for server in self.list_recovering_servers():
            if health.get_heal_deadline([server]) <= now:
                peers = index.get_peers(server) if index.is_complete else None
                if health.get_heal_deadline({server, *peers} if peers else None) <= now:
                    self._end_recovery(server, now)

    def list_recovering_servers(self) -> list[int]:
        return list(self._recoveries)

    def needs_comparison(self, server: int) -> bool:
        """Return whether a fault may have destroyed blocks on `server` that no sample has."""
        if (recovery := self._recoveries.get(server)) is None:
            return False
        health = self._faults.health
        known_seconds = max(recovery.compared_seconds, health.get_verified_time(server))
        return health.get_last_damage_end(server) > known_seconds

    def record_missed_deadline(self, server: int, is_cut: bool = False) -> bool:
        """Return True, once per fault, if a read that ends now is too late, or with `is_cut`."""
        health, recovery = self._faults.health, self._recoveries.get(server)
        if recovery is None or recovery.missed_deadline >= health.get_last_damage_end(server):
            return False
        deadline = health.get_heal_deadline([server])
        resolution = compute_resolution(convert_seconds(self._heal_window)) / convert_seconds(1)
        if is_missed := is_cut or self._faults.get_time() > deadline + resolution:
            recovery.missed_deadline = deadline
        return is_missed

    def record_comparison(self, server: int, begin_seconds: float) -> None:
        """The data of `server` has been compared, and the observers have the differences."""
        if recovery := self._recoveries.get(server):
            recovery.compared_seconds = begin_seconds

    def _update_suspects(self, servers: set[int]) -> None:
        health, now, window = self._faults.health, self._faults.get_time(), self._heal_window
        self._suspect_since = {item: self._suspect_since.get(item, now) for item in servers}
        earliest = now - _MAX_SUSPECT_EXTRA_SECONDS
        is_healing = health.get_heal_deadline(servers, ended_only=True) + window > earliest
        health.suspect_servers = {
            server
            for server, seconds in self._suspect_since.items()
            if is_healing or seconds + _MAX_SUSPECT_WINDOWS * window > earliest
        }

    def _end_recovery(self, server: int, verified_seconds: float) -> None:
        health = self._faults.health
        self._recoveries.pop(server, None)
        health.mark_verified(server, verified_seconds)
        self._damage_deadlines.pop(server, None)
        if health.is_damaged(server):
            self._damage_deadlines[server] = health.get_damage_deadline(server)
