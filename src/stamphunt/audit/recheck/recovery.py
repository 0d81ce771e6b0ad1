"""Decides from the backlogs when a server is verified after a fault, and times its heal. No I/O."""

import logging
import math
from dataclasses import dataclass

import numpy as np
from msgspec import Struct

from stamphunt.audit.placement_history import PlacementHistory
from stamphunt.audit.recheck.subjects import Backlog
from stamphunt.model.heal_times import HealTimes
from stamphunt.model.timeline import FaultView

logger = logging.getLogger(__name__)

_LOG_DELAY_SECONDS = 10.0
# A difference that cannot be confirmed, for example beside a dead server, must not stop all faults.
_MAX_SUSPECT_WINDOWS = 4
_MAX_SUSPECT_EXTRA_SECONDS = 30.0


class HealHistogram(Struct):
    counts: dict[float, int] = {}  # by seconds, rounded up to two significant digits
    unhealed_count: int = 0  # these are in `counts` too, with a lower bound

    def add_time(self, seconds: float, count: int = 1) -> None:
        step = 10.0 ** (math.floor(math.log10(max(seconds, 0.001))) - 1)
        bucket = round(math.ceil(seconds / step) * step, 4)
        self.counts[bucket] = self.counts.get(bucket, 0) + count

    def get_heal_times(self) -> HealTimes:
        if not (times := sorted(item for item in self.counts.items() if item[1])):
            return HealTimes()
        totals = np.cumsum([count for _, count in times])

        def get_quantile(share: float) -> float:
            return times[int(totals.searchsorted(share * totals[-1]))][0]

        return HealTimes(
            fault_count=int(totals[-1]) - self.unhealed_count,
            unhealed_fault_count=self.unhealed_count,
            p50_seconds=get_quantile(0.5),
            p90_seconds=get_quantile(0.9),
            p99_seconds=get_quantile(0.99),
            max_seconds=get_quantile(1.0),
        )


@dataclass
class _Recovery:
    """The faults of one server since it was last verified."""

    begin_seconds: float
    compared_seconds: float = -math.inf  # when a complete comparison of its data began
    healed_seconds: float = -math.inf  # since when it has had all writes up to its fault's end
    heal_seconds: float | None = None  # None while no copy was seen to heal
    timed_fault_end: float = -math.inf  # a difference after that fault's heal is not a part of it
    logged_cause: str = ""


class RecoveryTracker:
    def __init__(self, faults: FaultView, placement: PlacementHistory, heal_window: float) -> None:
        self._faults = faults
        self._placement = placement
        self._max_suspect_seconds = _MAX_SUSPECT_WINDOWS * heal_window + _MAX_SUSPECT_EXTRA_SECONDS
        # These four are by server.
        self._recoveries: dict[int, _Recovery] = {}
        self._damage_deadlines: dict[int, float] = {}  # of those that are verified, but damaged
        self._suspect_since: dict[int, float] = {}
        self._unhealed: dict[int, tuple[float, float]] = {}  # the fault's end, and the counted time
        self.histogram = HealHistogram()
        self.queue_start_seconds = -math.inf  # the queues have seen no earlier write

    def record_fault(self, server: int) -> None:
        """Call after each change of an event of `server`, before `apply_backlog`."""
        health = self._faults.health
        if not health.is_verified(server):
            self._recoveries.setdefault(server, _Recovery(health.get_last_fault_begin([server])))
            self._damage_deadlines.pop(server, None)

    def apply_backlog(self, backlog: Backlog) -> None:
        health, now = self._faults.health, self._faults.get_time()
        since = {item: self._suspect_since.get(item, now) for item in backlog.suspect_servers}
        self._suspect_since, earliest = since, now - self._max_suspect_seconds
        health.suspect_servers = {server for server, seconds in since.items() if seconds > earliest}

        def get_matched_time(server: int) -> float:
            return min(backlog.pending_seconds.get(server, math.inf), backlog.checked_seconds)

        for server in [item for item, time in self._damage_deadlines.items() if time < now]:
            self.end_recovery(server, get_matched_time(server))
        incomplete_servers = self._list_incomplete_servers()
        for server, recovery in list(self._recoveries.items()):
            if (fault_end := health.get_last_fault_end([server])) == math.inf:
                continue
            if lacks_copies := server in incomplete_servers:
                self.record_heal_time(server, now - fault_end)
            causes = {
                "an extent lacks a copy": lacks_copies,
                "a queued copy has not matched": backlog.pending_seconds.get(server, math.inf)
                <= fault_end,
                "its data is not compared": self.needs_comparison(server),
            }
            if cause := ", ".join(text for text, applies in causes.items() if applies):
                if cause != recovery.logged_cause and now > fault_end + _LOG_DELAY_SECONDS:
                    recovery.logged_cause = cause
                    logger.info("server=%d is not verified: %s", server, cause)
                recovery.healed_seconds = -math.inf
                continue
            if backlog.checked_seconds > fault_end:
                recovery.timed_fault_end = fault_end
            if recovery.healed_seconds < fault_end:
                recovery.healed_seconds = now
            # A heal can overwrite the writes that race with it, so those must match too.
            elif get_matched_time(server) > recovery.healed_seconds:
                self.end_recovery(server, get_matched_time(server))

    def end_recovery(self, server: int, verified_seconds: float) -> None:
        health, recovery = self._faults.health, self._recoveries.pop(server, None)
        if recovery and recovery.heal_seconds is not None and not self._is_unhealed(server):
            self.histogram.add_time(recovery.heal_seconds)
        health.mark_verified(server, verified_seconds)
        self._damage_deadlines.pop(server, None)
        if health.is_damaged(server):
            self._damage_deadlines[server] = health.get_damage_deadline(server)

    def list_recovering_servers(self) -> list[int]:
        return list(self._recoveries)

    def find_earliest_fault_begin(self, min_deadline: float) -> float:
        """Among the unverified servers with a heal deadline after `min_deadline`, or infinity."""
        begins = (
            recovery.begin_seconds
            for server, recovery in self._recoveries.items()
            if self._faults.health.get_heal_deadline([server]) > min_deadline
        )
        return min(filter(math.isfinite, begins), default=math.inf)

    def needs_comparison(self, server: int) -> bool:
        """Return whether the queues do not know all the blocks that `server` may lack."""
        if (recovery := self._recoveries.get(server)) is None:
            return False
        health = self._faults.health
        if recovery.begin_seconds < self.queue_start_seconds > recovery.compared_seconds:
            return True
        known_seconds = max(recovery.compared_seconds, health.get_verified_time(server))
        return health.get_last_damage_end(server) > known_seconds

    def record_comparison(self, server: int, begin_seconds: float) -> None:
        """All data of `server` has been compared, and the differences are queued."""
        if recovery := self._recoveries.get(server):
            recovery.compared_seconds = begin_seconds

    def record_heal_time(self, server: int, seconds: float) -> None:
        recovery = self._recoveries.get(server)
        if recovery and recovery.timed_fault_end < self._faults.health.get_last_fault_end([server]):
            recovery.heal_seconds = max(seconds, recovery.heal_seconds or 0.0)

    def record_finding(self, server: int) -> None:
        """Count the server's fault as unhealed, if it is not verified since."""
        fault_end = self._faults.health.get_last_fault_end([server])
        if server in self._recoveries and fault_end < math.inf and not self._is_unhealed(server):
            self._unhealed[server] = fault_end, self._faults.get_time() - fault_end
            self.histogram.add_time(self._unhealed[server][1])
            self.histogram.unhealed_count += 1

    def record_late_heal(self, server: int, healed_seconds: float) -> None:
        """All copies on `server` that were reported have been read right by `healed_seconds`."""
        if self._is_unhealed(server):
            fault_end, counted_seconds = self._unhealed.pop(server)
            self.histogram.add_time(counted_seconds, -1)
            self.histogram.unhealed_count -= 1
            self.histogram.add_time(max(healed_seconds - fault_end, counted_seconds))
            if recovery := self._recoveries.get(server):
                recovery.heal_seconds, recovery.timed_fault_end = None, fault_end

    def _is_unhealed(self, server: int) -> bool:
        fault_end = self._faults.health.get_last_fault_end([server])
        return server in self._unhealed and self._unhealed[server][0] == fault_end

    def _list_incomplete_servers(self) -> set[int]:
        """Return those whose fault has cost an extent a copy, until its deadline has decided."""
        changes = self._placement.under_replications.values()
        incomplete_servers = set[int]()
        for departed, has_fault, is_reported in {
            (c.departed, c.has_fault, c.is_reported) for c in changes
        }:
            for server in departed or (self._recoveries if has_fault else ()):
                if is_reported is None:
                    incomplete_servers.add(server)
                elif is_reported:
                    self.record_finding(server)
        return incomplete_servers
