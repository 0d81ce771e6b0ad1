"""Faults, stalls and their watermark, as the coordinator appends them to every shard's log.

All times are nanoseconds of the reference clock. `FaultTable` is the reader's side.
"""

from collections.abc import Collection, Iterable

from msgspec import Struct, structs

from stamphunt.model.fault_event import STALL_ACTION, EventRole

_MAX_ENDED_IDS = 4096


class Instant(Struct, frozen=True, array_like=True, order=True):
    """A reference time. Any two compare, but their difference is a duration only in one `epoch`.

    A new epoch skips up to ten minutes.
    """

    time: int
    epoch: int


class TimeBounds(Struct, frozen=True, array_like=True):
    earliest: Instant
    latest: Instant


class FaultInterval(Struct, frozen=True, array_like=True):
    """One fault or stall. A later interval with the same `id` replaces it."""

    id: str  # unique among the runs that share a log
    action: str  # as in FaultEvent
    role: EventRole
    index: int  # of the node, or of a stalled machine
    servers: tuple[int, ...] | None  # whose heal windows it affects; None for all
    hosts: tuple[int, ...]  # the client hosts that it affects
    heal_window_seconds: float
    begin: TimeBounds  # `latest` advances while a planned fault is not applied yet
    end: TimeBounds | None  # None while it lasts. A stall always has an end, which may advance.
    planned: bool = True  # these three are as in FaultEvent
    confirmed: bool = False
    skipped: bool = False

    @property
    def is_assumed(self) -> bool:
        """Whether only the silence of an agent suggests it. The store may have had no outage."""
        return self.action == "unreachable" and not self.planned

    def affects_servers(self, servers: Collection[int]) -> bool:
        return self.servers is None or any(server in servers for server in self.servers)


class FaultWatermark(Struct, frozen=True, array_like=True):
    """Every fault and stall of a server or a client host that began before `time` is in the log.

    One that overlaps an "unreachable" or a "crash" of its machine may come later, or never.
    """

    time: int = 0
    end_time: int = 0  # every fault that ended before this time is in the log with its end
    # Earlier times than these two, for the servers and client hosts whose machines are silent.
    server_times: dict[int, int] = {}
    host_times: dict[int, int] = {}


class FaultUpdate(Struct, frozen=True, array_like=True):
    """The value of a message of the type FAULT_UPDATE. There is one about every second."""

    created_at: Instant  # ascends strictly, also from one coordinator to the next
    intervals: list[FaultInterval]  # the new and the changed ones
    watermark: FaultWatermark  # holds once `intervals` are applied
    is_first: bool = False  # of its coordinator process: `intervals` has every open fault


class FaultTable(Struct):
    """The open faults and the watermark of one log. MessagePack can encode it for a checkpoint."""

    updated_at: Instant = Instant(0, 0)
    open_faults: dict[str, FaultInterval] = {}
    watermark: FaultWatermark = FaultWatermark()
    ended_ids: dict[str, None] = {}  # of the latest faults, the oldest first

    def apply_update(self, update: FaultUpdate) -> list[FaultInterval]:
        """Return the intervals of `update`, without those that were resent.

        A fault is returned with an end once, and its earliest begin never changes. A stall may
        be returned again, or overlap another one: the stalled time is their union.
        """
        if update.created_at <= self.updated_at:
            return []
        intervals = [item for item in update.intervals if item.id not in self.ended_ids]
        if update.is_first:  # the other faults are of a coordinator that did not save them
            listed_ids = {item.id for item in intervals}
            intervals += [
                structs.replace(item, end=TimeBounds(item.begin.earliest, update.created_at))
                for item in self.open_faults.values()
                if item.id not in listed_ids
            ]
        self.updated_at, self.watermark = update.created_at, update.watermark
        return [
            item if item.action == STALL_ACTION else self._apply_fault(item) for item in intervals
        ]

    def get_watermark(
        self, servers: Collection[int] | None, faults: Iterable[FaultInterval] | None = None
    ) -> int:
        """Return the time before which the log has every begin and end that affects `servers`.

        None stands for all servers. After a restart of the coordinator the result may decrease,
        but an earlier result stays true. `faults` includes the open ones of `servers`.
        """
        watermark = self.watermark
        times = [
            time
            for server, time in watermark.server_times.items()
            if servers is None or server in servers
        ]
        if any(
            item.servers != () if servers is None else item.affects_servers(servers)
            for item in (self.open_faults.values() if faults is None else faults)
            if item.end is None
        ):
            times.append(watermark.end_time)
        return min([watermark.time, *times])

    def _apply_fault(self, fault: FaultInterval) -> FaultInterval:
        if known := self.open_faults.pop(fault.id, None):  # a successor does not know its begin
            earliest, latest = known.begin.earliest, fault.begin.latest
            if known.confirmed:
                latest = min(latest, known.begin.latest)
            fault = structs.replace(
                fault,
                begin=_raise_bounds(TimeBounds(earliest, latest), earliest),
                end=fault.end and _raise_bounds(fault.end, earliest),
            )
        if fault.end is None:
            self.open_faults[fault.id] = fault
        else:
            self.ended_ids[fault.id] = None
            if len(self.ended_ids) > _MAX_ENDED_IDS:
                del self.ended_ids[next(iter(self.ended_ids))]
        return fault


def _raise_bounds(bounds: TimeBounds, minimum: Instant) -> TimeBounds:
    return TimeBounds(max(bounds.earliest, minimum), max(bounds.latest, minimum))
