"""A relay's load statistics, counted from its clients' events."""

from collections import Counter, defaultdict, deque

import numpy as np
from numpy.typing import NDArray

from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.histogram import create_histogram, get_bucket
from stamphunt.model.placement import Placement, compute_extent
from stamphunt.model.records import RecordKind
from stamphunt.model.scan_interval import MAX_SCAN_INTERVAL_SECONDS
from stamphunt.model.scenario import WorkloadSettings
from stamphunt.runtime.jit import kernel, subroutine
from stamphunt.workload.messages import (
    FailedBlocks,
    FaultState,
    Hint,
    LoadCounts,
    UnlocatedOutcomes,
)
from stamphunt.workload.requests import SECOND
from stamphunt.workload.server_table import ServerTable
from stamphunt.workload.spool.layout import EventArray

_KIND_COUNT = RecordKind.READ_LATE + 1
_UNTHROTTLED_CLIENT_RATE = 100.0  # blocks per second
_MAX_FAILED_ADDRESS_COUNT = 4  # per report
_INTERVAL_DTYPE = np.dtype(
    [("begin", "<f8"), ("end", "<f8"), ("server", "<i8"), ("block_writes", "<i8")]
)
_ALL_SERVERS = -1
_WRITE_FAILURES = [RecordKind.WRITE_REFUSED, RecordKind.WRITE_UNKNOWN]
_READ_FAILURES = [RecordKind.READ_FAILED, RecordKind.READ_ABANDONED]
_FAILURES = np.array([*_WRITE_FAILURES, *_READ_FAILURES])
_WRITE_OUTCOMES = [RecordKind.WRITE_ACKNOWLEDGED, *_WRITE_FAILURES]
_READ_OUTCOMES = [RecordKind.READ_RESULT, *_READ_FAILURES]

_compute_extent = subroutine(compute_extent)
_get_bucket = subroutine(get_bucket)


def pack_histogram(histogram: Int64Array) -> Int64Array:
    buckets = histogram.nonzero()[0]
    return np.array((buckets, histogram[buckets])).ravel("F")


def add_packed_histogram(histogram: Int64Array, packed: Int64Array) -> None:
    if len(packed):
        histogram[packed[::2]] += packed[1::2]


def _count_outcomes(kind_blocks: Int64Array) -> OutcomeCounts:
    blocks = kind_blocks.tolist()
    return OutcomeCounts(
        writes_acknowledged=blocks[RecordKind.WRITE_ACKNOWLEDGED],
        writes_failed=sum(blocks[kind] for kind in _WRITE_FAILURES),
        reads_served=blocks[RecordKind.READ_RESULT],
        reads_failed=sum(blocks[kind] for kind in _READ_FAILURES),
    )


class RelayStatistics:
    """The events that a restarted relay ships again are counted again. Times are in seconds."""

    def __init__(self, host_index: int, now: float) -> None:
        self._host_index = host_index
        self.kind_blocks = np.zeros(_KIND_COUNT, np.int64)  # since the start, by record kind
        self._reported_kind_blocks = self.kind_blocks.copy()
        self._counted_until = now
        self._unblocked_client_seconds = 0.0  # weighted by the rate multiplier
        self._unissued_blocks = np.zeros(2)  # the fractions of a write and a read not yet counted
        self._min_client_rates = np.zeros(2)  # of written and read blocks
        self._start_interval()
        # Until the first control, any error may be due to a fault.
        self._fault_ids: list[str] = []
        unknown_placement = ServerTable(Placement([[]], 1, 1, np.zeros(1, np.int64)), 1)
        self.set_faults(FaultState(excused_hosts=[host_index]), unknown_placement, 0.0)

    def _start_interval(self) -> None:
        self._counted_since = self._counted_until
        self._longest_wait_seconds = 0.0
        self._unexcused_blocks = np.zeros(_KIND_COUNT, np.int64)
        self._unlocated_blocks = np.zeros(_KIND_COUNT, np.int64)
        self._failed_ranges: list[Hint] = []
        self._failures: defaultdict[tuple[int, ...], OutcomeCounts] = defaultdict(OutcomeCounts)
        self._write_latencies = create_histogram()
        self._journal_waits = create_histogram()
        self._fault_block_writes: Counter[str] = Counter()
        self._failed_write_addresses: deque[int] = deque(maxlen=_MAX_FAILED_ADDRESS_COUNT)

    def set_faults(self, faults: FaultState, table: ServerTable, run_origin: float) -> None:
        """`run_origin` is the time on this host's clock at which the run seconds were 0."""
        self._collect_fault_writes()
        self._table = table
        self._is_excused = table.select_entries(faults.excused_servers)
        self._is_excused |= faults.excuses_all_servers or self._host_index in faults.excused_hosts
        self._is_unlocated = faults.lacks_locations and self._host_index not in faults.excused_hosts
        self._fault_ids = list(faults.intervals)
        self._intervals = np.zeros(len(self._fault_ids), _INTERVAL_DTYPE)
        for index, item in enumerate(faults.intervals.values()):
            begin, end = item.begin_seconds + run_origin, item.end_seconds + run_origin
            server = _ALL_SERVERS if item.server is None else item.server
            self._intervals[index] = begin * SECOND, end * SECOND, server, 0

    def assume_offered_rates(self, workload: WorkloadSettings) -> None:
        """For a restarted relay, whose clients may be blocked before it can measure their rates."""
        rate = workload.block_writes_per_second / workload.client_count or _UNTHROTTLED_CLIENT_RATE
        fractions = np.array([1 - workload.read_fraction, workload.read_fraction])
        self._min_client_rates = rate * fractions / (fractions[0] or 1)

    def add_client_time(
        self, client_count: int, blocked_count: int, rate_multiplier: float, now: float
    ) -> None:
        """Count as failed what blocked clients would have issued, at the mean rate of the others.

        A fault of any server may block a client. Call this before `add_events`.
        """
        seconds = rate_multiplier * min(now - self._counted_until, MAX_SCAN_INTERVAL_SECONDS)
        self._unblocked_client_seconds += (client_count - blocked_count) * seconds
        if not blocked_count or self._is_excused.any():
            return
        issued_blocks = np.array(
            [self.kind_blocks[kinds].sum() for kinds in (_WRITE_OUTCOMES, _READ_OUTCOMES)]
        )
        rates = issued_blocks / (self._unblocked_client_seconds or np.inf)
        new_blocks = blocked_count * seconds * np.maximum(rates, self._min_client_rates)
        counts, self._unissued_blocks = np.divmod(self._unissued_blocks + new_blocks, 1)
        write_count, read_count = map(int, counts)
        self._unexcused_blocks[RecordKind.WRITE_UNKNOWN] += write_count
        self._unexcused_blocks[RecordKind.READ_ABANDONED] += read_count
        self._failures[()] += OutcomeCounts(writes_failed=write_count, reads_failed=read_count)

    def add_events(self, events: EventArray, now: float) -> None:
        """`events` are all those since the previous call, up to `now`."""
        self._counted_until = now
        failed_count = self._unexcused_blocks[_FAILURES].sum()
        is_unexcused = np.zeros(len(events), np.bool_)
        failed_address = _count_events(
            events,
            self._table.placement.unit_blocks,
            self._table.placement.units_per_file,
            self._table.servers,
            self._table.any_server,
            self._is_excused,
            self._intervals,
            self.kind_blocks,
            self._unexcused_blocks,
            self._write_latencies,
            is_unexcused,
        )
        if failed_address >= 0:
            self._failed_write_addresses.append(failed_address)
        if self._unexcused_blocks[_FAILURES].sum() > failed_count:
            self._add_failures(events[np.isin(events["kind"], _FAILURES) & is_unexcused])
        if self._is_unlocated:
            self._add_unlocated_events(events[events["is_late"] == 0])

    def add_journal_wait(self, seconds: float) -> None:
        self._journal_waits[get_bucket(seconds)] += 1
        self._longest_wait_seconds = max(self._longest_wait_seconds, seconds)

    def take_counts(self, current_wait_seconds: float, is_cpu_bound: bool) -> LoadCounts:
        """Return the counts since the previous call."""
        self._collect_fault_writes()
        blocks = (self.kind_blocks - self._reported_kind_blocks).tolist()
        self._reported_kind_blocks = self.kind_blocks.copy()
        counts = LoadCounts(
            seconds=self._counted_until - self._counted_since,
            acknowledged_blocks=blocks[RecordKind.WRITE_ACKNOWLEDGED],
            unknown_blocks=blocks[RecordKind.WRITE_UNKNOWN],
            refused_blocks=blocks[RecordKind.WRITE_REFUSED],
            read_blocks=blocks[RecordKind.READ_RESULT],
            outcomes_outside_faults=_count_outcomes(self._unexcused_blocks),
            failures_outside_faults=[
                FailedBlocks(self._host_index, *item) for item in self._failures.items()
            ],
            is_cpu_bound=is_cpu_bound,
            longest_journal_wait_seconds=max(self._longest_wait_seconds, current_wait_seconds),
            write_latencies=pack_histogram(self._write_latencies),
            journal_waits=pack_histogram(self._journal_waits),
            fault_block_writes=dict(self._fault_block_writes),
            failed_write_addresses=list(self._failed_write_addresses),
        )
        if self._unlocated_blocks.any():
            outcomes = _count_outcomes(self._unlocated_blocks)
            counts.unlocated = UnlocatedOutcomes(outcomes, self._failed_ranges)
        self._start_interval()
        return counts

    def _add_unlocated_events(self, events: EventArray) -> None:
        np.add.at(self._unlocated_blocks, events["kind"], events["count"])
        if len(failures := events[np.isin(events["kind"], _FAILURES)]):
            call = failures[failures["operation"] == failures["operation"][-1]]
            self._failed_ranges = call[["address", "count"]].tolist()

    def _add_failures(self, events: EventArray) -> None:
        calls: defaultdict[tuple[int, ...], list[int]] = defaultdict(list)
        rows = events[["address", "count", "kind", "operation", "issued_at"]].tolist()
        for address, count, *call in rows:
            calls[tuple(call)] += range(address, address + count)
        for (kind, *_), addresses in calls.items():
            entries = self._table.get_entries(np.array(addresses))
            servers = set(self._table.servers[entries].ravel().tolist())
            key = () if self._table.any_server in servers else tuple(sorted(servers))
            field = "writes_failed" if kind in _WRITE_FAILURES else "reads_failed"
            self._failures[key] += OutcomeCounts(**{field: len(addresses)})

    def _collect_fault_writes(self) -> None:
        if self._fault_ids:
            block_writes = self._intervals["block_writes"]
            for index in block_writes.nonzero()[0].tolist():
                self._fault_block_writes[self._fault_ids[index]] += block_writes.item(index)
            block_writes[:] = 0


@kernel
def _count_events(
    events: EventArray,
    extent_blocks: int,
    extents_per_file: int,
    entry_servers: Int64Array,
    any_server: int,
    is_excused: BoolArray,
    intervals: NDArray[np.void],
    kind_blocks: Int64Array,
    unexcused_blocks: Int64Array,
    latencies: Int64Array,
    is_unexcused: BoolArray,
) -> int:
    """Return the address of the last write that was not acknowledged, or -1."""
    failed_address, call_end, has_excuse = -1, 0, False
    for event_index, event in enumerate(events):
        # A call fails as a whole if one of its replica sets is down. Its events are adjacent.
        has_excuse &= event_index < call_end
        while (
            call_end < len(events)
            and events[call_end]["operation"] == event["operation"]
            and events[call_end]["issued_at"] == event["issued_at"]
        ):
            first_address = events[call_end]["address"]
            for address in range(first_address, first_address + events[call_end]["count"]):
                extent = _compute_extent(address, extent_blocks, extents_per_file)
                has_excuse |= is_excused[extent % len(entry_servers)]
            call_end += 1
        kind = event["kind"]
        if kind == RecordKind.WRITE_UNKNOWN.value or kind == RecordKind.WRITE_REFUSED.value:
            failed_address = event["address"]
        if kind == RecordKind.WRITE_ACKNOWLEDGED.value:
            seconds = (event["completed_at"] - event["scheduled_at"]) / SECOND
            latencies[_get_bucket(seconds)] += event["count"]
        if event["is_late"]:  # its call has been counted, with an earlier event
            is_outcome = kind <= RecordKind.WRITE_REFUSED.value
            kind_blocks[kind] += event["count"] * is_outcome
            continue
        kind_blocks[kind] += event["count"]
        for address in range(event["address"], event["address"] + event["count"]):
            extent = _compute_extent(address, extent_blocks, extents_per_file)
            entry = extent % len(entry_servers)
            if kind <= RecordKind.WRITE_UNKNOWN.value and is_excused[entry]:
                for index in range(len(intervals)):
                    interval = intervals[index]
                    is_affected = interval["server"] == _ALL_SERVERS
                    for server in entry_servers[entry]:
                        is_affected |= (server == interval["server"]) | (server == any_server)
                    interval["block_writes"] += (
                        is_affected
                        and interval["begin"] <= event["completed_at"]
                        and event["issued_at"] <= interval["end"]
                    )
        if not has_excuse:
            is_unexcused[event_index] = True
            unexcused_blocks[kind] += event["count"]
    return failed_address
