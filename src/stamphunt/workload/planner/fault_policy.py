"""What the fault timeline means for the load: steering, writes to holes, and fence windows."""

import math
import random
from collections import defaultdict
from collections.abc import Iterable

from stamphunt.model.placement import Placement
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultEvent, FaultView
from stamphunt.workload.planner.planner import MAX_STEERED_FAULTS

# Steering ends even without an audit, for example if another server of the set never returns.
_MAX_STEERING_HEAL_WINDOWS = 4
_MAX_STEERING_EXTRA_SECONDS = 60.0


def get_steering_limit(heal_window_seconds: float) -> float:
    """Return for how many seconds writes avoid evidence at most."""
    return _MAX_STEERING_HEAL_WINDOWS * heal_window_seconds + _MAX_STEERING_EXTRA_SECONDS


class FaultPolicy:
    def __init__(self, spec: RunSpec, placement: Placement, faults: FaultView) -> None:
        self._spec = spec
        self._faults = faults
        self._all_sets = list(range(len(placement.replica_sets)))
        # A set without known servers may be on any server.
        self._opaque_sets = [i for i, servers in enumerate(placement.replica_sets) if not servers]
        self._sets_by_server: defaultdict[int, list[int]] = defaultdict(list)
        for set_index, servers in enumerate(placement.replica_sets):
            for server in servers:
                self._sets_by_server[server].append(set_index)
        self._window = spec.contract.late_write_window or 0.0
        self._start_seconds = self._now_seconds = faults.get_time()
        self._recent_events: dict[int, FaultEvent] = {}  # by index: active, or within a window
        self._event_count = 0
        self.is_placement_stale = False  # then a write may be on any server

    def refresh_events(self) -> None:
        events = self._faults.get_events()
        self._now_seconds = self._faults.get_time()
        indexes = [*self._recent_events, *range(self._event_count, len(events))]
        self._event_count = len(events)
        self._recent_events = {
            index: events[index]
            for index in indexes
            if self._is_unsettled(events[index])
            or self._now_seconds < events[index].heal_deadline_seconds
        }

    def get_active_faults(self) -> dict[str, list[int]]:
        return {
            event.id: set_indexes
            for event in self._recent_events.values()
            if event.end_seconds is None and (set_indexes := self._get_sets(event))
        }

    def get_faulty_servers(self) -> list[int]:
        events = self._recent_events.values()
        return sorted({e.index for e in events if e.role == "server" and e.end_seconds is None})

    def get_healing_servers(self) -> list[int]:
        events = (event for event in self._recent_events.values() if event.role == "server")
        now = self._now_seconds
        return sorted({e.index for e in events if now < e.heal_deadline_seconds < math.inf})

    def get_full_sets(self) -> list[int]:
        return self._merge_sets(
            event
            for event in self._recent_events.values()
            if event.end_seconds is None and event.action == "fill_disk"
        )

    def get_unsettled_sets(self) -> list[int]:
        if self._spec.contract.confirms_fences:
            return []
        if self._now_seconds < self._start_seconds + self._window:
            return self._all_sets  # the timeline may lack faults from before this coordinator
        events = list(filter(self._is_unsettled, self._recent_events.values()))
        if self.is_placement_stale and any(event.role == "server" for event in events):
            return self._all_sets
        return self._merge_sets(events)

    def get_unsettled_hosts(self) -> list[int]:
        """A write can wait in the mount or the sockets of a host that is paused or cut off."""
        if self._spec.contract.confirms_fences:
            return []
        events = filter(self._is_unsettled, self._recent_events.values())
        return sorted({event.index for event in events if event.role == "client"})

    def get_steering_salts(self, unaudited_faults: Iterable[FaultEvent]) -> dict[int, list[int]]:
        """Steer for the faults of each set that ended last."""
        scenario = self._spec.scenario
        salts: dict[int, list[int]] = {}
        if not scenario.workload.steering_fraction:
            return salts
        ended = [(e.end_seconds, e) for e in unaudited_faults if e.end_seconds is not None]
        for end_seconds, event in sorted(ended, key=lambda pair: pair[0], reverse=True):
            if self._now_seconds - end_seconds > get_steering_limit(event.heal_window_seconds):
                continue
            salt = random.Random(f"{scenario.seed}/{event.id}").getrandbits(62) | 1
            for set_index in self._get_sets(event):
                if len(salts.setdefault(set_index, [])) < MAX_STEERED_FAULTS:
                    salts[set_index].append(salt)
        return salts

    def _is_unsettled(self, event: FaultEvent) -> bool:
        return event.end_seconds is None or self._now_seconds < event.end_seconds + self._window

    def _get_sets(self, event: FaultEvent) -> list[int]:
        if event.role == "metadata":
            return self._all_sets
        if event.role == "server":
            return self._sets_by_server[event.index] + self._opaque_sets
        return []

    def _merge_sets(self, events: Iterable[FaultEvent]) -> list[int]:
        return sorted({set_index for event in events for set_index in self._get_sets(event)})
