"""Keeps the plans of a host's clients filled, and revises requests shortly before they are due."""

import itertools
import random
from dataclasses import dataclass

import numpy as np

from stamphunt.clock.machine import read_raw_time
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import Defect, get_defect, is_piece, make_stamp, split_stamp
from stamphunt.model.layout import split_address
from stamphunt.model.load_override import LoadOverride
from stamphunt.model.run import RunSpec
from stamphunt.model.scan_interval import compute_watermark_delay
from stamphunt.model.timing import MIN_PLAN_SECONDS
from stamphunt.workload import requests
from stamphunt.workload.messages import Hint, LoadControl, PeerRequest, Steering
from stamphunt.workload.pacing import (
    MAX_BACKLOG_SECONDS,
    MAX_PLAN_SECONDS,
    ArrivalSchedule,
    compute_group_interval,
    compute_plan_fraction,
    list_duty_cycles,
)
from stamphunt.workload.planner.hints import HintQueue
from stamphunt.workload.planner.mix import compute_mix
from stamphunt.workload.planner.overrides import apply_overrides, list_override_reads
from stamphunt.workload.planner.planner import Planner
from stamphunt.workload.requests import SECOND, RequestArray, create_requests
from stamphunt.workload.server_table import ServerTable
from stamphunt.workload.spool.host import HostSpools, WriterSpool
from stamphunt.workload.spool.layout import EventArray
from stamphunt.workload.spool.relay_kernels import ScanTimes

# One scan may replace a request, and the next one announces the replacement to its peer. That is
# at least this long before it is due.
_MIN_REVISION_LEAD_SECONDS = 0.25
_MIN_HINT_LEAD_SECONDS = 0.03
_MAX_REPEATED_READS = 64  # per scan
_MAX_READ_REPEATS = 4  # of one block with the same invalid bytes
_MAX_REMEMBERED_READS = 4096
# An unthrottled client's plan holds what it has recently issued in this time.
_UNTHROTTLED_PLAN_SECONDS = 0.5
_MIN_UNTHROTTLED_REQUESTS = 256
# Masks by pattern. A peer's half of a probe is the only write that cannot be moved.
_ALL_WRITES = requests.WRITE_COUNTS > 0
_PEER_WRITES = np.arange(len(_ALL_WRITES)) == requests.PEER_WRITE


@dataclass(slots=True)
class _Consumption:
    """How fast an unthrottled client uses its plan."""

    measured_at: float
    planned_count: int = 0
    recent_count: float = 0.0  # decays over _UNTHROTTLED_PLAN_SECONDS


class Dispatcher:
    """No I/O but the spools. Times are CLOCK_MONOTONIC_RAW nanoseconds."""

    def __init__(
        self, spec: RunSpec, host_index: int, start_id: int, spools: HostSpools, interval: float
    ) -> None:
        """`interval` is the seconds between two scans."""
        self._workload = workload = spec.scenario.workload
        mix = compute_mix(workload)
        self._host_index = host_index
        self._spools = spools
        self._is_regular = spec.contract.consistency == "regular"
        self._revision_lead = int((_MIN_REVISION_LEAD_SECONDS + 2 * interval) * SECOND)
        self._hint_lead = int((_MIN_HINT_LEAD_SECONDS + interval) * SECOND)
        self._watermark_delay = int(compute_watermark_delay(interval) * SECOND)
        self._generator = random.Random(f"{spec.scenario.seed}/{host_index}/{start_id}/schedule")
        self._planner = Planner(spec.scenario, spec.layout, host_index, start_id)
        self._base_rate = mix.arrivals_per_second / workload.client_count
        self._load = LoadControl()
        self._steering, self._held = Steering(), np.zeros(0, np.int64)
        self._table: ServerTable | None = None
        self._run_origin = 0.0
        self._schedules: dict[int, ArrivalSchedule] = {}  # by writer
        self._consumptions: dict[int, _Consumption] = {}
        self._planned_until = 0.0  # seconds
        self._read_counts: dict[tuple[int, int], int] = {}
        self.hints = HintQueue(mix, random.Random(self._generator.random()))
        self._outgoing_requests: list[PeerRequest] = []

    def set_load(self, load: LoadControl, run_origin: float) -> None:
        """`run_origin` is the time in seconds at which the run seconds were 0."""
        self._load, self._run_origin = load, run_origin
        self._spools.cancel_requests()
        self._schedules.clear()
        self._planned_until = 0.0
        self._planner.set_files(*load.files)

    def set_steering(
        self, steering: Steering, held: Int64Array, table: ServerTable, is_journal_slow: bool
    ) -> None:
        """Also apply a change to the requests that are upcoming already."""
        has_changed = table is not self._table or steering != self._steering
        if not has_changed and held is self._held:
            return
        if table is not self._table:
            self._planner.set_placement(table)
        if has_changed:
            self._planner.set_steering(steering)
        self._planner.set_held_blocks(held)
        self._steering, self._held, self._table = steering, held, table
        self._spools.mark_held_writes(held, self._requires_revision())
        has_new_heal = has_changed and self.hints.set_steering(steering, table)
        upcoming = self._spools.collect_upcoming()
        if is_journal_slow:
            self.cancel_forbidden_requests(upcoming)
            return
        is_moved = self._planner.steer_requests(upcoming)
        if has_new_heal:
            order = np.argsort(upcoming["due_at"])
            is_moved[self._add_rewrites(upcoming, order)] = True
        is_moved |= self._apply_overrides(upcoming) | self._cancel_held_writes(
            upcoming, _PEER_WRITES
        )
        self._spools.add_requests(upcoming[is_moved], is_ordered=False)

    def scan_plans(self, now: int) -> tuple[ScanTimes, RequestArray]:
        """Return the scan's times, and the requests that have become upcoming."""
        if not self._load.rate_multiplier:  # a request may have been between two of its calls
            self._spools.cancel_requests()
        times = ScanTimes(
            scanned_at=now,
            watermark=now - self._watermark_delay,
            expired_before=now - int(MAX_BACKLOG_SECONDS * SECOND) if self._base_rate else 0,
            upcoming_before=now + self._revision_lead,
            aimed_before=now + self._hint_lead,
        )
        return times, self._spools.scan_slots(times)

    def revise_requests(self, upcoming: RequestArray, now: int) -> None:
        """Replace those that need another range. A replacement is upcoming at the next scan."""
        if not len(upcoming):
            return
        is_moved = self._planner.steer_requests(upcoming)
        is_original = upcoming["sequence"] % requests.SEQUENCE_STRIDE == 0
        is_moved[self._add_rewrites(upcoming, is_original.nonzero()[0])] = True
        indexes = (upcoming["pattern"] == requests.AIMED_READ).nonzero()[0]
        if hints := self.hints.take_hints(len(indexes), now / SECOND):
            indexes = indexes[: len(hints)]
            _assign_ranges(upcoming, indexes.tolist(), hints)
            upcoming["pattern"][indexes], is_moved[indexes] = requests.READ, True
        is_moved |= self._apply_overrides(upcoming) | self._cancel_held_writes(
            upcoming, _PEER_WRITES
        )
        self._spools.add_requests(upcoming.compress(is_moved), is_ordered=False)
        self._invite_peers(upcoming.compress(~is_moved))

    def cancel_forbidden_requests(self, upcoming: RequestArray) -> None:
        """Apply holds and idle overrides without replacements, which would need the journal."""
        is_cancelled = self._apply_overrides(upcoming, includes_bursts=False)
        is_cancelled |= self._cancel_held_writes(upcoming, _ALL_WRITES)
        self._spools.add_requests(upcoming[is_cancelled], is_ordered=False)

    def extend_plans(self, now: int) -> None:
        if not self._load.rate_multiplier:
            return
        spools = self._list_open_spools()
        self._planner.set_time(now / SECOND - self._run_origin)
        self._add_override_reads(spools, now)
        if self._base_rate:
            self._extend_schedules(spools, now / SECOND)
            self._replace_aborted_writes(spools, now)
        else:
            self._refill_unthrottled(spools, now / SECOND)

    def take_outgoing_requests(self) -> list[PeerRequest]:
        """Return the halves of probes that are for another host."""
        outgoing, self._outgoing_requests = self._outgoing_requests, []
        return outgoing

    def add_peer_request(self, request: PeerRequest, now: int) -> None:
        own_writer = split_stamp(request.stamp)[0]
        writers = [spool.file.writer for spool in self._list_open_spools()]
        writers = [writer for writer in writers if writer != own_writer] or writers
        if writers and self._load.rate_multiplier:
            planned = create_requests(
                1,
                pattern=request.pattern,
                address=request.address,
                count=1,
                awaited_stamp=request.stamp,
                due_at=now + int(request.delay_seconds * SECOND),
                writer=self._generator.choice(writers),
            )
            self._cancel_held_writes(planned, _PEER_WRITES)  # it may be due before the next scan
            self._apply_overrides(planned, includes_bursts=False)
            self._spools.add_requests(planned, is_ordered=False)

    def repeat_mixed_reads(self, events: EventArray, now: int) -> None:
        """Under `regular`, a running write excuses mixed bytes, but not for the next read.

        A piece is no reason: a legal one can have a negative content ID, and so would those of the
        repetition. A mix in a piece of MIN_IDENTIFYING_SIZE also shows in its request's result.
        """
        if not (self._is_regular and self._load.rate_multiplier):
            return
        counts = self._read_counts
        invalid = events.compress(events["content"] < 0)
        blocks = (event for event in invalid if not is_piece(int(event["content"])))
        for event in itertools.islice(blocks, _MAX_REPEATED_READS):
            key = int(event["address"]), int(event["content"])
            counts[key] = counts.pop(key, 0) + 1
            if counts[key] <= _MAX_READ_REPEATS and get_defect(key[1]) <= Defect.CORRUPT:
                writer = split_stamp(event["operation"])[0]
                planned = create_requests(1, address=key[0], count=1, due_at=now, writer=writer)
                self._spools.add_requests(planned, is_ordered=False)
            if len(counts) > _MAX_REMEMBERED_READS:
                del counts[next(iter(counts))]

    def _list_open_spools(self) -> list[WriterSpool]:
        return [spool for spool in self._spools.by_writer.values() if not spool.is_closed]

    def _add_rewrites(self, upcoming: RequestArray, candidates: Int64Array) -> list[int]:
        """Send some of the writes at `candidates` to earlier ranges, and return their indexes."""
        if not (self._workload.steering_fraction and self.hints.has_rewrites):
            return []
        rewrites = self.hints.take_rewrites(upcoming[candidates], self._is_writable)
        rewrites = {candidates.item(index): hint for index, hint in rewrites.items()}
        if rewrites:
            _assign_ranges(upcoming, list(rewrites), list(rewrites.values()))
        return list(rewrites)

    def _is_writable(self, hint: Hint) -> bool:
        (address, count), (first_file, last_file) = hint, self._load.files
        first, end = self._held.searchsorted([address, address + count]).tolist()
        return bool(first == end) and first_file <= split_address(address)[0] <= last_file

    def _cancel_held_writes(self, upcoming: RequestArray, pattern_mask: BoolArray) -> BoolArray:
        """Return which requests were cancelled."""
        starts, held = upcoming["address"], self._held
        is_held: BoolArray = held.searchsorted(starts) < held.searchsorted(
            starts + upcoming["count"]
        )
        is_held &= pattern_mask[upcoming["pattern"]]
        upcoming["count"][is_held] = requests.CANCELLED
        return is_held

    def _list_overrides(self) -> list[LoadOverride]:
        host = self._host_index
        return [item for item in self._steering.overrides if host in (item.hosts or [host])]

    def _requires_revision(self) -> bool:
        """Return whether a scheduled request may be for a server that must be idle."""
        return bool(self._base_rate) and any(
            item.mode != "burst" for item in self._list_overrides()
        )

    def _apply_overrides(self, upcoming: RequestArray, includes_bursts: bool = True) -> BoolArray:
        overrides = [
            item for item in self._list_overrides() if includes_bursts or item.mode != "burst"
        ]
        if not (overrides and self._table):
            return np.zeros(len(upcoming), np.bool_)
        return apply_overrides(upcoming, overrides, self._table, self._planner)

    def _add_override_reads(self, spools: list[WriterSpool], now: int) -> None:
        if not ((overrides := self._list_overrides()) and self._table and spools):
            return
        if ranges := list_override_reads(overrides, self._table, self.hints.latest_writes):
            planned = create_requests(len(ranges), due_at=now, writer=spools[0].file.writer)
            _assign_ranges(planned, list(range(len(ranges))), ranges)
            self._spools.add_requests(planned, is_ordered=False)

    def _invite_peers(self, upcoming: RequestArray) -> None:
        now = read_raw_time()  # a delay counts from when it is sent
        for index in (upcoming["pattern"] > requests.LOCAL_PROBE).nonzero()[0]:
            probe = upcoming[index]
            if (pattern := probe["pattern"]) >= requests.PEER_READS:
                continue
            request = PeerRequest(
                requests.PEER_WRITE if pattern == requests.RACING_PROBE else requests.PEER_READS,
                int(probe["address"]),
                make_stamp(int(probe["writer"]), int(probe["sequence"])),
                (int(probe["due_at"]) - now) / SECOND,
            )
            if pattern == requests.CLIENT_PROBE:
                self.add_peer_request(request, now)
            else:
                self._outgoing_requests.append(request)

    def _extend_schedules(self, spools: list[WriterSpool], now: float) -> None:
        writers = [spool.file.writer for spool in spools]
        fraction = compute_plan_fraction(self._workload, self._load.rate_multiplier)
        if self._planned_until < now + fraction * MIN_PLAN_SECONDS:
            self._planned_until = now + fraction * MAX_PLAN_SECONDS
        elif writers == list(self._schedules):
            return
        self._schedules = {w: self._schedules.get(w) or self._create_schedule() for w in writers}
        times: list[float] = []
        counts, group_size = [], 1
        for schedule in self._schedules.values():
            group_times = schedule.take_group_times(now, self._planned_until)
            times += group_times
            group_size = schedule.group_size
            counts.append(len(group_times) * group_size)
        planned = self._planner.plan_requests(len(times) * group_size, group_size=group_size)
        planned["due_at"] = (np.array(times) * SECOND).repeat(group_size)
        planned["writer"] = np.repeat(writers, counts)
        planned["is_held"] = self._requires_revision()
        self._spools.add_requests(planned, is_ordered=True)

    def _create_schedule(self) -> ArrivalSchedule:
        return ArrivalSchedule(
            self._generator,
            self._base_rate * self._load.rate_multiplier,
            compute_group_interval(self._workload.client_count),
            list_duty_cycles(self._workload, self._host_index, self._run_origin),
        )

    def _replace_aborted_writes(self, spools: list[WriterSpool], now: int) -> None:
        """A write whose range could not be read first goes elsewhere, which keeps the rate."""
        for spool in spools:
            if spool.aborted_count:
                planned = self._planner.plan_requests(spool.aborted_count, requests.WRITE)
                planned["due_at"], planned["writer"] = now, spool.file.writer
                self._apply_overrides(planned, includes_bursts=False)
                self._spools.add_requests(planned, is_ordered=False)

    def _refill_unthrottled(self, spools: list[WriterSpool], now: float) -> None:
        previous, self._consumptions = self._consumptions, {}
        for spool in spools:
            writer = spool.file.writer
            usage = self._consumptions[writer] = previous.get(writer) or _Consumption(now)
            decay = max(1 - (now - usage.measured_at) / _UNTHROTTLED_PLAN_SECONDS, 0)
            used_count = max(usage.planned_count - spool.planned_count, 0)
            usage.measured_at, usage.recent_count = now, usage.recent_count * decay + used_count
            if not spool.planned_count:  # the plan was too short to measure the rate
                usage.recent_count = max(usage.recent_count, 2 * usage.planned_count)
            max_count = len(spool.seen_states) * 3 // 4
            target_count = min(int(usage.recent_count) + _MIN_UNTHROTTLED_REQUESTS, max_count)
            usage.planned_count = max(target_count, spool.planned_count)
            planned = self._planner.plan_requests(usage.planned_count - spool.planned_count)
            planned["writer"] = writer
            self._spools.add_requests(planned, is_ordered=True)


def _assign_ranges(planned: RequestArray, indexes: list[int], ranges: list[Hint]) -> None:
    planned["address"][indexes], planned["count"][indexes] = zip(*ranges, strict=True)
    planned["is_aimed"][indexes] = True
