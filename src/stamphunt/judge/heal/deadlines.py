"""The faults, stalls and clock epochs of one log, and the one function that computes deadlines.

Times and durations are nanoseconds. `servers` is None if any server may be involved.
"""

import itertools
from collections.abc import Iterator
from enum import Enum, auto
from functools import cached_property
from typing import NamedTuple

from msgspec import Struct, field

from stamphunt.clock.machine import NANOSECONDS_PER_SECOND
from stamphunt.judge.heal.records import NEVER, EpochChange
from stamphunt.model.fault_event import STALL_ACTION
from stamphunt.model.fault_log import FaultInterval, FaultTable, FaultUpdate, Instant

ServerScope = tuple[int, ...] | None

_ALL_SERVERS = -1
_MIN_RESOLUTION = NANOSECONDS_PER_SECOND // 2
_RETENTION_MARGIN = 60 * NANOSECONDS_PER_SECOND


class Bound(Enum):
    """Which way every uncertainty about a time is resolved."""

    EARLIEST = auto()  # for MET
    LATEST = auto()  # for VIOLATED


class Deadline(NamedTuple):
    remaining: int  # negative once it has passed
    is_stalled: bool  # stalls have more than doubled its window


class _Report(Struct, array_like=True):
    reported_at: int
    interval: FaultInterval


def convert_seconds(seconds: float) -> int:
    return round(seconds * NANOSECONDS_PER_SECOND)


def compute_resolution(window: int) -> int:
    """Return by how much a breach outlasts its deadline."""
    return max(window // 100, _MIN_RESOLUTION)


def compute_retention(window: int) -> int:
    """Return a doubled `window`, one more without stalls, and a margin for late decisions."""
    return 3 * window + _RETENTION_MARGIN


class FaultHistory(Struct, dict=True):
    table: FaultTable = field(default_factory=FaultTable)
    # By server and ID, in the order of their last reports.
    faults: dict[int, dict[str, _Report]] = {}
    stalls: dict[int, dict[str, _Report]] = {}
    epochs: dict[int, tuple[int, int]] = {}  # the first and the last known time of each
    epoch_changes: dict[int, EpochChange] = {}  # by new epoch

    def apply_update(self, update: FaultUpdate) -> list[FaultInterval]:
        """Return the new and the changed intervals."""
        self.record_instant(update.created_at)
        self._fault_times.clear()
        intervals = self.table.apply_update(update)
        for item in intervals:
            index = self.stalls if item.action == STALL_ACTION else self.faults
            for server in [_ALL_SERVERS] if item.servers is None else item.servers:
                reports = index.setdefault(server, {})
                reports.pop(item.id, None)
                reports[item.id] = _Report(update.created_at.time, item)
        return intervals

    def record_instant(self, instant: Instant) -> None:
        first, last = self.epochs.get(instant.epoch, (instant.time, instant.time))
        self.epochs[instant.epoch] = min(first, instant.time), max(last, instant.time)

    def compute_deadline(
        self,
        bound: Bound,
        start: int,
        window: int,
        servers: ServerScope,
        now: int,
        opened_at: int = NEVER,
    ) -> Deadline:
        """Return the deadline, as of `now`, of what `servers` must complete `window` after `start`.

        A fault that began before `now` moves it to the end of that fault's own window. But one
        that began after `opened_at` does so only if the deadline had not been breached by then.
        The result can still grow until `table.get_watermark(servers)` has reached `now`.
        """
        end, is_stalled = self._extend_window(bound, start, window, servers, now)
        resolution, first = compute_resolution(window), min(opened_at, now)
        ends: dict[int, int] = {}  # by window; of the faults that count in any case
        later = []
        for begin, fault_end, fault_window in self._list_fault_times(bound, servers):
            if begin <= first:
                ends[fault_window] = max(fault_end, ends.get(fault_window, 0))
            elif begin <= now:
                later.append((begin, fault_end, fault_window))
        for begin, fault_end, fault_window in (*((0, *x[::-1]) for x in ends.items()), *later):
            if begin and self._convert_time(begin, bound) > end + resolution:
                break
            if fault_end > start or fault_window > window:
                extended = self._extend_window(bound, fault_end, fault_window, servers, now)
                end, is_stalled = max((end, is_stalled), extended)
        return Deadline(end - self._convert_time(now, bound), is_stalled)

    def has_fault_between(self, servers: ServerScope, start: int, end: int) -> bool:
        """Return whether a fault of `servers` began after `start`, and not after `end`."""
        return any(start < item[0] <= end for item in self._list_fault_times(Bound.LATEST, servers))

    def iterate_faults(self, servers: ServerScope) -> Iterator[FaultInterval]:
        """A fault of several `servers` is repeated."""
        for reports in _select_reports(self.faults, servers):
            yield from (report.interval for report in reports.values())

    def remove_expired(self, now: int, window: int) -> None:
        """Forget what cannot affect a deadline at `now` any more. `window` is that of a write."""
        self._fault_times.clear()
        now, longest = self._convert_time(now, Bound.LATEST), window

        def is_expired(item: FaultInterval, own_window: int) -> bool:
            end = self._convert_time(item.end.latest.time if item.end else NEVER, Bound.LATEST)
            return end + compute_retention(own_window) < now

        for reports in self.faults.values():
            for key, report in list(reports.items()):
                own_window = convert_seconds(report.interval.heal_window_seconds)
                longest = max(longest, own_window)
                if is_expired(report.interval, own_window):
                    del reports[key]
        for reports in self.stalls.values():
            while reports and is_expired(reports[key := next(iter(reports))].interval, longest):
                del reports[key]

    @cached_property
    def _fault_times(self) -> dict[tuple[Bound, ServerScope], list[tuple[int, int, int]]]:
        return {}

    def _list_fault_times(self, bound: Bound, servers: ServerScope) -> list[tuple[int, int, int]]:
        """Return the begin, the end and the window of each fault, ascending."""
        if (bound, servers) not in self._fault_times:
            times, watermark = set(), self._get_end_watermark(servers)
            for fault in self.iterate_faults(servers):
                begin, bounds = fault.begin.earliest.time, fault.end
                end = bounds and (bounds.latest if bound == Bound.LATEST else bounds.earliest).time
                times.add(
                    (
                        begin,
                        end or max(begin, watermark),
                        convert_seconds(fault.heal_window_seconds),
                    )
                )
            self._fault_times[bound, servers] = sorted(times)
        return self._fault_times[bound, servers]

    def _get_end_watermark(self, servers: ServerScope) -> int:
        """Return a time before which no open fault of `servers` has ended."""
        watermark = self.table.watermark
        times = watermark.server_times.items()
        return min([watermark.end_time, *(t for s, t in times if servers is None or s in servers)])

    def _extend_window(
        self, bound: Bound, start: int, window: int, servers: ServerScope, now: int
    ) -> tuple[int, bool]:
        """Return when `window` has passed outside stalls, and whether they were longer than it.

        From then on, only a whole `window` without a stall counts.
        """
        spans = []
        for reports in _select_reports(self.stalls, servers):
            for report in reversed(reports.values()):
                if report.reported_at < start:
                    break
                begin, end = report.interval.begin, report.interval.end
                assert end is not None
                times = (
                    (begin.earliest.time, end.latest.time)
                    if bound == Bound.LATEST
                    else (begin.latest.time, end.earliest.time)
                )
                spans.append([self._convert_time(min(time, now), bound) for time in times])
        counted_until = self._convert_time(start, bound)
        if bound == Bound.LATEST:  # older stalls are forgotten
            oldest = self._convert_time(now, bound) - compute_retention(window)
            counted_until = max(counted_until, oldest)
        deadline, stalled = counted_until + window, 0
        for span_begin, span_end in sorted(spans):
            if span_begin > deadline:
                break
            if (length := span_end - max(span_begin, counted_until)) > 0:
                stalled, counted_until = stalled + length, span_end
                deadline = deadline + length if stalled <= window else span_end + window
        return deadline, stalled > window

    def _convert_time(self, time: int, bound: Bound) -> int:
        """Return `time` without what the failovers of the reference clock before it have skipped.

        For LATEST, an unmeasured failover took no time. For EARLIEST, it skipped nothing.
        """
        if len(self.epochs) < 2:
            return time
        skipped = 0
        for previous, epoch in itertools.pairwise(sorted(self.epochs)):
            last, first = self.epochs[previous][1], self.epochs[epoch][0]
            if (change := self.epoch_changes.get(epoch)) and epoch == previous + 1:
                skipped += change.skipped * (time > change.boundary)
            elif bound == Bound.LATEST:
                skipped += max(min(time, first) - last, 0)
        return time - skipped


def _select_reports(
    index: dict[int, dict[str, _Report]], servers: ServerScope
) -> list[dict[str, _Report]]:
    if servers is None:
        return list(index.values())
    return [index[server] for server in (*servers, _ALL_SERVERS) if server in index]
