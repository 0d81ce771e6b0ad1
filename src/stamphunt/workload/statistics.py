"""Load statistics: a relay counts them from its records, and the controller adds them up."""

from collections import Counter

import numpy as np

from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.histogram import create_histogram, get_bucket
from stamphunt.model.placement import Placement
from stamphunt.model.records import RECORD_SIZE, RecordKind
from stamphunt.workload.messages import LoadCounts, Submission
from stamphunt.workload.relay_kernels import count_intents_by_set, count_records


def pack_histogram(histogram: Int64Array) -> Int64Array:
    buckets = np.flatnonzero(histogram)
    return np.column_stack((buckets, histogram[buckets])).ravel()


def add_packed_histogram(histogram: Int64Array, packed: Int64Array) -> None:
    if len(packed):
        histogram[packed[::2]] += packed[1::2]


class RelayStatistics:
    """For display only: records that a client resends are counted again."""

    def __init__(self) -> None:
        self.kind_blocks = np.zeros(256, np.int64)  # since the start, by record kind
        self._reported_kind_blocks = self.kind_blocks.copy()
        self._placement: Placement | None = None
        self._active_faults: dict[str, list[int]] = {}
        self._set_blocks = np.zeros(0, np.int64)
        self._start_interval()

    def _start_interval(self) -> None:
        self._submission_count = self._checker_bound_count = 0
        self._longest_wait_seconds = 0.0
        self._write_latencies = create_histogram()
        self._journal_waits = create_histogram()
        self._blind_intervals = create_histogram()
        self._fault_block_writes: Counter[str] = Counter()

    def set_active_faults(self, placement: Placement, active_faults: dict[str, list[int]]) -> None:
        self._attribute_writes()
        self._placement = placement
        self._active_faults = active_faults
        self._set_blocks = np.zeros(len(placement.replica_sets), np.int64)

    def add_records(self, records: RecordArray) -> None:
        count_records(records, self.kind_blocks, self._write_latencies)
        if self._active_faults and (placement := self._placement):
            count_intents_by_set(
                records,
                placement.unit_blocks,
                placement.units_per_file,
                placement.table,
                self._set_blocks,
            )

    def add_durable_submission(self, submission: Submission, now: float) -> None:
        seconds = now - submission.created_at
        bucket, weight = get_bucket(seconds), len(submission.records) // RECORD_SIZE
        if submission.has_begins:
            self._journal_waits[bucket] += weight
            self._longest_wait_seconds = max(self._longest_wait_seconds, seconds)
            self._submission_count += 1
            self._checker_bound_count += submission.is_checker_bound
        if submission.has_outcomes:
            self._blind_intervals[bucket] += weight

    def take_counts(self, current_wait_seconds: float) -> LoadCounts:
        """Return the counts since the previous call."""
        self._attribute_writes()
        blocks = (self.kind_blocks - self._reported_kind_blocks).tolist()
        self._reported_kind_blocks = self.kind_blocks.copy()
        counts = LoadCounts(
            acknowledged_blocks=blocks[RecordKind.WRITE_ACKNOWLEDGED],
            unknown_blocks=blocks[RecordKind.WRITE_UNKNOWN],
            refused_blocks=blocks[RecordKind.WRITE_REFUSED],
            read_blocks=blocks[RecordKind.READ_RESULT],
            submission_count=self._submission_count,
            checker_bound_count=self._checker_bound_count,
            longest_journal_wait_seconds=max(self._longest_wait_seconds, current_wait_seconds),
            write_latencies=pack_histogram(self._write_latencies),
            journal_waits=pack_histogram(self._journal_waits),
            blind_intervals=pack_histogram(self._blind_intervals),
            fault_block_writes=dict(self._fault_block_writes),
        )
        self._start_interval()
        return counts

    def _attribute_writes(self) -> None:
        for event_id, set_indexes in self._active_faults.items():
            self._fault_block_writes[event_id] += int(self._set_blocks[set_indexes].sum())
        self._set_blocks[:] = 0
