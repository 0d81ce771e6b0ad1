"""The faults, stalls and clock epochs of one log, and the one function that computes deadlines.

Times and durations are nanoseconds. `servers` is None if any server may be involved.
"""

import bisect
import itertools
from collections.abc import Iterator
from enum import Enum, auto
from functools import cached_property
from operator import itemgetter
from typing import Any, NamedTuple

from msgspec import Struct, field, structs

from stamphunt.clock.machine import NANOSECONDS_PER_SECOND
from stamphunt.judge.heal.records import NEVER, EpochChange
from stamphunt.model.fault_event import STALL_ACTION
from stamphunt.model.fault_log import FaultInterval, FaultTable, FaultUpdate, Instant

ServerScope = tuple[int, ...] | None

_ALL_SERVERS = -1
_MAX_CACHED_SCOPES = 1 << 14
_MIN_RESOLUTION = NANOSECONDS_PER_SECOND // 2
_RETENTION_MARGIN = 60 * NANOSECONDS_PER_SECOND


class Bound(Enum):
    """Which way every uncertainty about a time is resolved."""

    EARLIEST = auto()  # for MET
    LATEST = auto()  # for VIOLATED


class Deadline(NamedTuple):
    remaining: int  # negative once it has passed
    is_stalled: bool  # stalls take more than `max_stall_fraction` of the time until it


class _FaultTimes(NamedTuple):
    begin: int
    end: int
    window: int
    is_assumed: bool  # only for EARLIEST


class _StallSpans(NamedTuple):
    begins: list[int]
    ends: list[int]
    totals: list[int]  # of the lengths before each index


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
    faults: dict[int, dict[str, FaultInterval]] = {}
    stalls: dict[int, dict[str, FaultInterval]] = {}
    epochs: dict[int, tuple[int, int]] = {}  # the first and the last known time of each
    epoch_changes: dict[int, EpochChange] = {}  # by new epoch
    max_stall_fraction: float = 0.5

    def apply_update(self, update: FaultUpdate) -> list[FaultInterval]:
        """Return the new and the changed intervals."""
        self.record_instant(update.created_at)
        changed = [*self.table.open_faults.values()]  # their ends follow the watermark
        intervals = self.table.apply_update(update)
        self._watermarks.clear()
        self._invalidate_caches([*changed, *intervals])
        for item in intervals:
            index = self.stalls if item.action == STALL_ACTION else self.faults
            for server in [_ALL_SERVERS] if item.servers is None else item.servers:
                intervals_by_id = index.setdefault(server, {})
                intervals_by_id.pop(item.id, None)
                intervals_by_id[item.id] = item
        return intervals

    def create_copy(self) -> "FaultHistory":
        """The copy shares only what is never modified."""
        table = self.table
        copy = FaultHistory(
            structs.replace(
                table, open_faults={**table.open_faults}, ended_ids={**table.ended_ids}
            ),
            {server: {**intervals} for server, intervals in self.faults.items()},
            {server: {**intervals} for server, intervals in self.stalls.items()},
            {**self.epochs},
            {**self.epoch_changes},
            self.max_stall_fraction,
        )
        copy._fault_times.update(self._fault_times)
        copy._stall_spans.update(self._stall_spans)
        return copy

    def record_instant(self, instant: Instant, change: EpochChange | None = None) -> None:
        if change and change.epoch not in self.epoch_changes:
            self.epoch_changes[change.epoch] = change
            self._stall_spans.clear()
        known = self.epochs.get(instant.epoch)
        first, last = known or (instant.time, instant.time)
        self.epochs[instant.epoch] = min(first, instant.time), max(last, instant.time)
        # The last time of the newest epoch is no part of a conversion.
        if not known or instant.time < first or instant.epoch < max(self.epochs):
            self._stall_spans.clear()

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
        that began after `opened_at` does so only if the deadline had not been breached by then,
        and for EARLIEST only if it is more than assumed.
        The result can still grow until `table.get_watermark(servers)` has reached `now`.
        """
        end, is_stalled = self._extend_window(bound, start, window, servers, now)
        resolution, first = compute_resolution(window), min(opened_at, now)
        ends: dict[int, int] = {}  # by window; of the faults that count in any case
        later, unstalled_end = [], self._convert_time(start, bound) + window
        for begin, fault_end, fault_window, is_assumed in self._list_fault_times(bound, servers):
            if begin <= first:
                ends[fault_window] = max(fault_end, ends.get(fault_window, 0))
            elif begin <= now and not is_assumed:
                later.append((begin, fault_end, fault_window))
        for begin, fault_end, fault_window in (*((0, *x[::-1]) for x in ends.items()), *later):
            if begin and self._convert_time(begin, bound) > end + resolution:
                break
            if fault_end > start or fault_window > window:
                extended = self._extend_window(bound, fault_end, fault_window, servers, now)
                end, is_stalled = max((end, is_stalled), extended)
                if not begin or self._convert_time(begin, bound) <= unstalled_end + resolution:
                    own_end = self._convert_time(fault_end, bound) + fault_window
                    unstalled_end = max(unstalled_end, own_end)
        time = self._convert_time(now, bound)
        return Deadline(end - time, is_stalled and time > unstalled_end + resolution)

    def compute_replacement_deadline(
        self,
        bound: Bound,
        former_servers: ServerScope,
        lost_at: int,
        servers: ServerScope,
        now: int,
    ) -> Deadline | None:
        """Return the deadline of a copy that replaces one on faulty `former_servers`.

        Only their faults that began by `lost_at` count, and the stalls of `servers`.
        """
        times = self._list_fault_times(bound, former_servers) if former_servers != () else []
        ends = {
            window: end
            for _, end, window, _ in sorted(
                (x for x in times if x[0] <= lost_at), key=itemgetter(1)
            )
        }
        for fault in self.table.open_faults.values() if bound == Bound.LATEST and times else ():
            is_former = (
                fault.affects_servers(former_servers) if former_servers else fault.servers != ()
            )
            if is_former and fault.begin.earliest.time <= lost_at:  # no watermark bounds its end
                ends[convert_seconds(fault.heal_window_seconds)] = now
        deadlines = (
            self._extend_window(bound, end, key, servers, now) for key, end in ends.items()
        )
        end, is_stalled = max(deadlines, default=(None, False))
        return None if end is None else Deadline(end - self._convert_time(now, bound), is_stalled)

    def compute_heal_duration(self, start: int, servers: ServerScope, now: int) -> int:
        """Return the time until `now` from `start`, or from a later end of a fault of `servers`."""
        ends = (end for _, end, *_ in self._list_fault_times(Bound.LATEST, servers) if end <= now)
        origin = max([min(start, now), *ends])
        return self._convert_time(now, Bound.LATEST) - self._convert_time(origin, Bound.LATEST)

    def get_watermark(self, servers: ServerScope) -> int:
        """Return that of `table`, without a pass over all open faults."""
        if servers not in self._watermarks:
            self._watermarks[servers] = self.table.get_watermark(
                servers, self.iterate_faults(servers)
            )
        return self._watermarks[servers]

    def has_fault_between(self, servers: ServerScope, start: int, end: int) -> bool:
        """Return whether a fault of `servers` began after `start`, and not after `end`."""
        return any(start < item[0] <= end for item in self._list_fault_times(Bound.LATEST, servers))

    def has_fault_during(self, servers: ServerScope, start: int, end: int) -> bool:
        """Like `has_fault_between`, but a fault that lasted beyond `start` counts too."""
        times = self._list_fault_times(Bound.LATEST, servers)
        return any(item.begin <= end and item.end > start for item in times)

    def iterate_faults(self, servers: ServerScope) -> Iterator[FaultInterval]:
        """A fault of several `servers` is repeated."""
        for intervals_by_id in _select_intervals(self.faults, servers):
            yield from intervals_by_id.values()

    def remove_expired(self, now: int, window: int) -> None:
        """Forget what cannot affect a deadline at `now` any more. `window` is that of a write."""
        now, longest, removed = self._convert_time(now, Bound.LATEST), window, []

        def is_expired(item: FaultInterval, own_window: int) -> bool:
            end = self._convert_time(item.end.latest.time if item.end else NEVER, Bound.LATEST)
            return end + compute_retention(own_window) < now

        for intervals_by_id in self.faults.values():
            for key, fault in list(intervals_by_id.items()):
                own_window = convert_seconds(fault.heal_window_seconds)
                longest = max(longest, own_window)
                if is_expired(fault, own_window):
                    removed.append(intervals_by_id.pop(key))
        for intervals_by_id in self.stalls.values():
            while intervals_by_id and is_expired(
                intervals_by_id[key := next(iter(intervals_by_id))], longest
            ):
                removed.append(intervals_by_id.pop(key))
        self._invalidate_caches(removed)

    @cached_property
    def _fault_times(self) -> dict[tuple[Bound, ServerScope], list[_FaultTimes]]:
        return {}

    @cached_property
    def _stall_spans(self) -> dict[tuple[Bound, ServerScope], _StallSpans]:
        return {}

    @cached_property
    def _watermarks(self) -> dict[ServerScope, int]:
        return {}

    def _invalidate_caches(self, changed: list[FaultInterval]) -> None:
        _remove_scopes(self._stall_spans, [x.servers for x in changed if x.action == STALL_ACTION])
        _remove_scopes(self._fault_times, [x.servers for x in changed if x.action != STALL_ACTION])

    def _list_fault_times(self, bound: Bound, servers: ServerScope) -> list[_FaultTimes]:
        """Return the begin, the end and the window of each fault, ascending."""
        if (bound, servers) not in self._fault_times:
            times, watermark = set(), self._get_end_watermark(servers)
            for fault in self.iterate_faults(servers):
                if bound == Bound.EARLIEST and fault.skipped:
                    continue
                is_assumed = bound == Bound.EARLIEST and fault.is_assumed
                is_early = bound == Bound.LATEST or is_assumed
                begin = (fault.begin.earliest if is_early else fault.begin.latest).time
                bounds = fault.end
                end = bounds and (bounds.latest if bound == Bound.LATEST else bounds.earliest).time
                window = convert_seconds(fault.heal_window_seconds)
                times.add(_FaultTimes(begin, end or max(begin, watermark), window, is_assumed))
            self._fault_times[bound, servers] = sorted(times)
        return self._fault_times[bound, servers]

    def _list_stall_spans(self, bound: Bound, servers: ServerScope) -> _StallSpans:
        """Return the union of the stalls, ascending, in converted times."""
        if (bound, servers) not in self._stall_spans:
            times = set()
            for stalls in _select_intervals(self.stalls, servers):
                for item in stalls.values():
                    assert item.end is not None
                    outer = item.begin.earliest.time, item.end.latest.time
                    inner = item.begin.latest.time, item.end.earliest.time
                    times.add(outer if bound == Bound.LATEST else inner)
            spans: list[tuple[int, int]] = []
            for begin, end in sorted(times):
                begin, end = self._convert_time(begin, bound), self._convert_time(end, bound)
                if spans and begin <= spans[-1][1]:
                    spans[-1] = spans[-1][0], max(end, spans[-1][1])
                elif begin < end:
                    spans.append((begin, end))
            self._stall_spans[bound, servers] = _StallSpans(
                [begin for begin, _ in spans],
                [end for _, end in spans],
                [0, *itertools.accumulate(end - begin for begin, end in spans)],
            )
        return self._stall_spans[bound, servers]

    def _get_end_watermark(self, servers: ServerScope) -> int:
        """Return a time before which no open fault of `servers` has ended."""
        watermark = self.table.watermark
        times = watermark.server_times.items()
        return min([watermark.end_time, *(t for s, t in times if servers is None or s in servers)])

    def _extend_window(
        self, bound: Bound, start: int, window: int, servers: ServerScope, now: int
    ) -> tuple[int, bool]:
        """Return when `window` has passed outside stalls, and `Deadline.is_stalled`.

        Once the stalls are longer than it, only a whole `window` without a stall counts.
        """
        counted_until = self._convert_time(start, bound)
        if bound == Bound.LATEST:  # older stalls are forgotten
            oldest = self._convert_time(now, bound) - compute_retention(window)
            counted_until = max(counted_until, oldest)
        deadline, stalled = counted_until + window, 0
        begins, ends, totals = self._list_stall_spans(bound, servers)
        limit = self._convert_time(now, bound)
        first = stop = bisect.bisect(ends, counted_until)
        # Each iteration adds all spans that begin by `deadline`, and before `limit`.
        while counted_until < limit and stop < (
            stop := bisect.bisect(begins, min(deadline, limit - 1))
        ):
            last_end = min(ends[stop - 1], limit)
            stalled = totals[stop] - totals[first] - (ends[stop - 1] - last_end)
            stalled -= max(counted_until - begins[first], 0)
            deadline = (counted_until + stalled if stalled <= window else last_end) + window
        return deadline, stalled > self.max_stall_fraction * (stalled + window)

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


def _remove_scopes(cache: dict[tuple[Bound, ServerScope], Any], scopes: list[ServerScope]) -> None:
    """Remove the entries that have a server of `scopes`."""
    if None in scopes or len(cache) > _MAX_CACHED_SCOPES:
        cache.clear()
    elif servers := {server for scope in scopes for server in scope or ()}:
        for key in [key for key in cache if key[1] is None or not servers.isdisjoint(key[1])]:
            del cache[key]


def _select_intervals(
    index: dict[int, dict[str, FaultInterval]], servers: ServerScope
) -> list[dict[str, FaultInterval]]:
    if servers is None:
        return list(index.values())
    return [index[server] for server in (*servers, _ALL_SERVERS) if server in index]
