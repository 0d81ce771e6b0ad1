"""A relay's load statistics, counted from its clients' events."""

from collections import Counter, deque

import numpy as np
from numpy.typing import NDArray

from stamphunt.judge.jit import kernel, subroutine
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.histogram import create_histogram, get_bucket
from stamphunt.model.placement import Placement, compute_unit
from stamphunt.model.records import RecordKind
from stamphunt.workload.messages import FaultState, LoadCounts
from stamphunt.workload.requests import SECOND
from stamphunt.workload.spool.layout import EventArray

_KIND_COUNT = RecordKind.READ_LATE + 1
_MAX_FAILED_ADDRESS_COUNT = 4  # per report
_INTERVAL_DTYPE = np.dtype([("begin", "<f8"), ("end", "<f8"), ("block_writes", "<i8")])

_compute_unit = subroutine(compute_unit)
_get_bucket = subroutine(get_bucket)


def pack_histogram(histogram: Int64Array) -> Int64Array:
    buckets = histogram.nonzero()[0]
    return np.array((buckets, histogram[buckets])).ravel("F")


def add_packed_histogram(histogram: Int64Array, packed: Int64Array) -> None:
    if len(packed):
        histogram[packed[::2]] += packed[1::2]


class RelayStatistics:
    """The events that a restarted relay ships again are counted again. Times are in seconds."""

    def __init__(self, host_index: int, now: float) -> None:
        self._host_index = host_index
        self.kind_blocks = np.zeros(_KIND_COUNT, np.int64)  # since the start, by record kind
        self._reported_kind_blocks = self.kind_blocks.copy()
        self._counted_until = now
        self._start_interval()
        # Until the first control, any error may be due to a fault.
        self._fault_ids: list[str] = []
        unknown_placement = Placement([[]], 1, 1, np.zeros(1, np.int64))
        self.set_faults(FaultState(excused_hosts=[host_index]), unknown_placement, 0.0)

    def _start_interval(self) -> None:
        self._counted_since = self._counted_until
        self._longest_wait_seconds = 0.0
        self._unexcused_blocks = np.zeros(_KIND_COUNT, np.int64)
        self._write_latencies = create_histogram()
        self._journal_waits = create_histogram()
        self._fault_block_writes: Counter[str] = Counter()
        self._failed_write_addresses: deque[int] = deque(maxlen=_MAX_FAILED_ADDRESS_COUNT)

    def set_faults(self, faults: FaultState, placement: Placement, run_origin: float) -> None:
        """`run_origin` is the time on this host's clock at which the run seconds were 0."""
        self._collect_fault_writes()
        self._placement = placement
        self._table = np.require(placement.table, np.int64, ["C", "W"])
        set_count = len(placement.replica_sets)
        self._is_excused = np.full(set_count, self._host_index in faults.excused_hosts)
        self._is_excused[faults.excused_sets] = True
        self._fault_ids = list(faults.intervals)
        self._intervals = np.zeros(len(self._fault_ids), _INTERVAL_DTYPE)
        self._is_affected = np.zeros((set_count, len(self._fault_ids)), np.bool_)
        for index, item in enumerate(faults.intervals.values()):
            begin, end = item.begin_seconds + run_origin, item.end_seconds + run_origin
            self._intervals[index] = begin * SECOND, end * SECOND, 0
            self._is_affected[item.set_indexes, index] = True

    def add_events(self, events: EventArray, now: float) -> None:
        """`events` are all those since the previous call, up to `now`."""
        self._counted_until = now
        failed_address = _count_events(
            events,
            self._placement.unit_blocks,
            self._placement.units_per_file,
            self._table,
            self._is_excused,
            self._is_affected,
            self._intervals,
            self.kind_blocks,
            self._unexcused_blocks,
            self._write_latencies,
        )
        if failed_address >= 0:
            self._failed_write_addresses.append(failed_address)

    def add_journal_wait(self, seconds: float) -> None:
        self._journal_waits[get_bucket(seconds)] += 1
        self._longest_wait_seconds = max(self._longest_wait_seconds, seconds)

    def take_counts(self, current_wait_seconds: float, is_cpu_bound: bool) -> LoadCounts:
        """Return the counts since the previous call."""
        self._collect_fault_writes()
        blocks = (self.kind_blocks - self._reported_kind_blocks).tolist()
        unexcused = self._unexcused_blocks.tolist()
        self._reported_kind_blocks = self.kind_blocks.copy()
        counts = LoadCounts(
            seconds=self._counted_until - self._counted_since,
            acknowledged_blocks=blocks[RecordKind.WRITE_ACKNOWLEDGED],
            unknown_blocks=blocks[RecordKind.WRITE_UNKNOWN],
            refused_blocks=blocks[RecordKind.WRITE_REFUSED],
            read_blocks=blocks[RecordKind.READ_RESULT],
            outcomes_outside_faults=OutcomeCounts(
                writes_acknowledged=unexcused[RecordKind.WRITE_ACKNOWLEDGED],
                writes_failed=unexcused[RecordKind.WRITE_REFUSED]
                + unexcused[RecordKind.WRITE_UNKNOWN],
                reads_served=unexcused[RecordKind.READ_RESULT],
                reads_failed=unexcused[RecordKind.READ_FAILED]
                + unexcused[RecordKind.READ_ABANDONED],
            ),
            is_cpu_bound=is_cpu_bound,
            longest_journal_wait_seconds=max(self._longest_wait_seconds, current_wait_seconds),
            write_latencies=pack_histogram(self._write_latencies),
            journal_waits=pack_histogram(self._journal_waits),
            fault_block_writes=dict(self._fault_block_writes),
            failed_write_addresses=list(self._failed_write_addresses),
        )
        self._start_interval()
        return counts

    def _collect_fault_writes(self) -> None:
        if self._fault_ids:
            block_writes = self._intervals["block_writes"]
            for index in block_writes.nonzero()[0].tolist():
                self._fault_block_writes[self._fault_ids[index]] += block_writes.item(index)
            block_writes[:] = 0


@kernel
def _count_events(
    events: EventArray,
    unit_blocks: int,
    units_per_file: int,
    placement_table: Int64Array,
    is_excused: BoolArray,
    is_affected: BoolArray,
    intervals: NDArray[np.void],
    kind_blocks: Int64Array,
    unexcused_blocks: Int64Array,
    latencies: Int64Array,
) -> int:
    """Return the address of the last write that was not acknowledged, or -1."""
    failed_address = -1
    for event in events:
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
        has_excuse = False  # a request fails as a whole if one of its replica sets is down
        for address in range(event["address"], event["address"] + event["count"]):
            unit = _compute_unit(address, unit_blocks, units_per_file)
            set_index = placement_table[unit % len(placement_table)]
            has_excuse |= is_excused[set_index]
            if kind <= RecordKind.WRITE_UNKNOWN.value and is_excused[set_index]:
                for index in range(len(intervals)):
                    interval = intervals[index]
                    interval["block_writes"] += (
                        is_affected[set_index, index]
                        and interval["begin"] <= event["completed_at"]
                        and event["issued_at"] <= interval["end"]
                    )
        if not has_excuse:
            unexcused_blocks[kind] += event["count"]
    return failed_address
