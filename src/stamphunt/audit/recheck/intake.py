"""Collects the blocks that a shard's log names, and samples them if the load exceeds the budget."""

import math
import time
from collections import deque
from typing import NamedTuple

import numpy as np

from stamphunt.audit.scope import merge_addresses
from stamphunt.judge.ordering.sorting import OrderedRecords
from stamphunt.model.arrays import BoolArray, Int64Array, RecordArray, expand_ranges
from stamphunt.model.layout import FILE_SHIFT, Layout
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from stamphunt.model.run import RunSpec
from stamphunt.model.timing import MIN_PLAN_SECONDS

# What first reads may take from one server, so that the load keeps its disk and CPU.
_BLOCKS_PER_SECOND = 2000
_BYTES_PER_SECOND = 32 << 20
_FAULT_BUDGET_FACTOR = 4
_MAX_BUFFERED_RECORDS = 1 << 16
_MAX_BURST_SECONDS = 4.0
# Damage at rest is lost only on the share of the blocks that a run overwrites.
_MIN_OVERWRITTEN_SHARE = 0.02
_HOLD_DELAY_SECONDS = 0.3  # from a read until the relays avoid the block
_UNJUDGED_STEP_NANOSECONDS = 100_000_000  # to which the end of an unjudged write is rounded up

_IS_OUTCOME = np.zeros(256, np.bool_)
_IS_OUTCOME[RecordKind.WRITE_ACKNOWLEDGED : RecordKind.WRITE_FENCED + 1] = True


class NewBlocks(NamedTuple):
    """Ascending addresses."""

    written: Int64Array  # with any outcome
    acknowledged: Int64Array  # a part of `written`
    planned: Int64Array  # about to be overwritten


class _RecordBuffer:
    """Drops its oldest records when it is full."""

    def __init__(self, delay_seconds: float) -> None:
        self._delay_seconds = delay_seconds
        self._parts: deque[tuple[float, RecordArray]] = deque()
        self._record_count = self.added_block_count = 0

    def add_records(self, records: RecordArray, mask: BoolArray) -> None:
        if len(records := records.compress(mask)):
            self._parts.append((time.monotonic() + self._delay_seconds, records))
            self._record_count += len(records)
            self.added_block_count += _count_blocks(records)
        while len(self._parts) > 1 and self._record_count > _MAX_BUFFERED_RECORDS:
            self._record_count -= len(self._parts.popleft()[1])

    def take_due_records(self) -> RecordArray:
        parts = [np.zeros(0, RECORD_DTYPE)]
        while self._parts and self._parts[0][0] <= time.monotonic():
            parts.append(self._parts.popleft()[1])
            self._record_count -= len(parts[-1])
        return np.concatenate(parts, dtype=RECORD_DTYPE)


class _Budget:
    """A token bucket of `rate` blocks per second."""

    def __init__(self, rate: float) -> None:
        self._rate = rate
        self._spent_until = -math.inf
        self._random = np.random.default_rng(0)

    def sample_records(self, records: RecordArray) -> RecordArray:
        if not self._rate:
            return records[:0]
        now = time.monotonic()
        start = max(self._spent_until, now - _MAX_BURST_SECONDS)
        if _count_blocks(records) > (limit := (now - start) * self._rate):
            records = records.take(self._random.permutation(len(records)))
            records = records.compress(np.cumsum(records["count"]) - records["count"] < limit)
        self._spent_until = start + _count_blocks(records) / self._rate
        return records


class WriteIntake:
    def __init__(self, spec: RunSpec, placement: PlacementIndex, pass_interval: float) -> None:
        workload, layout = spec.scenario.workload, spec.layout
        self._layout = layout
        self._placement = placement
        rate = compute_read_rate(spec)
        self._fault_budget = _Budget(_FAULT_BUDGET_FACTOR * rate / layout.shard_count)
        write_rate = workload.spot_checks_per_second * workload.host_count
        rate = min(rate, write_rate * sum(workload.write_blocks) / 2)
        self._write_budget = _Budget(rate / layout.shard_count)
        self._intent_budget = _Budget(rate / layout.shard_count)
        block_write_count = workload.block_writes_per_second * spec.scenario.duration
        self._checks_intents = block_write_count >= _MIN_OVERWRITTEN_SHARE * count_load_blocks(spec)
        self._unjudged_budget = _Budget(rate / layout.shard_count)
        self._outcomes = _RecordBuffer(0.0)
        # Acknowledgements before both of these have been returned by `take_unjudged_blocks`.
        self._unjudged_position = self._unjudged_log_position = 0
        self._intents = _RecordBuffer(MIN_PLAN_SECONDS - pass_interval - _HOLD_DELAY_SECONDS)
        self.skipped_count = 0  # written blocks that the last `take_blocks` left out
        self.position = 0  # every outcome before it has been collected

    def add_records(self, logged: RecordArray, judged: OrderedRecords, position: int) -> None:
        """Implements RecordObserver. A judge that restarts repeats earlier records."""
        mask = (judged.positions >= self.position) & _IS_OUTCOME[judged.records["kind"]]
        self._outcomes.add_records(judged.records, mask)
        if self._checks_intents:
            self._intents.add_records(logged, logged["kind"] == RecordKind.WRITE_INTENT.value)
        self.position = max(self.position, position)

    def take_blocks(self, recovering_servers: list[int]) -> NewBlocks:
        """The writes to `recovering_servers` have a larger budget of their own."""
        outcomes, placement = self._outcomes.take_due_records(), self._placement
        extents = placement.geometry.get_extents(outcomes["address"])
        unique_extents, indexes = np.unique(extents, return_inverse=True)
        servers, is_near = set(recovering_servers), np.zeros(len(outcomes), np.bool_)
        if servers and len(outcomes):
            locations = map(placement.locations.get, unique_extents.tolist())
            flags = [item is None or not servers.isdisjoint(item.servers) for item in locations]
            is_near = np.array(flags)[indexes]
        samples = (
            self._fault_budget.sample_records(outcomes.compress(is_near)),
            self._write_budget.sample_records(outcomes.compress(~is_near)),
        )
        written = np.concatenate(samples, dtype=RECORD_DTYPE)
        self.skipped_count = self._outcomes.added_block_count - _count_blocks(written)
        self._outcomes.added_block_count = 0
        acknowledged = written.compress(written["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value)
        planned = self._intent_budget.sample_records(self._intents.take_due_records())
        parts = written, acknowledged, planned
        return NewBlocks(*(list_addresses(self._layout, part) for part in parts))

    def take_unjudged_blocks(self, events: RecordArray) -> list[tuple[int, Int64Array]]:
        """Return the blocks of the new `events`: acknowledgements that wait in the ordering stage.

        Each part has a position after its writes. `take_blocks` returns them again when judged.
        """
        if not len(events):
            return []
        times, log_positions = events["sort_key"] >> 1, events["log_position"]
        is_new = (times >= self._unjudged_position) | (log_positions >= self._unjudged_log_position)
        self._unjudged_position = int(times.max()) + 1
        self._unjudged_log_position = int(log_positions.max()) + 1
        events = self._unjudged_budget.sample_records(events.compress(is_new))
        steps = (events["sort_key"] >> 1) // _UNJUDGED_STEP_NANOSECONDS + 1
        return [
            (step * _UNJUDGED_STEP_NANOSECONDS, list_addresses(self._layout, events[steps == step]))
            for step in np.unique(steps).tolist()
        ]


def list_addresses(layout: Layout, records: RecordArray) -> Int64Array:
    """Return the ascending blocks of the data files that `records` cover."""
    addresses = expand_ranges(records["address"], records["count"].astype(np.int64))
    return merge_addresses([addresses[addresses >> FILE_SHIFT < layout.file_count]])


def compute_read_rate(spec: RunSpec) -> float:
    """Return the blocks per second whose copies all shards together may read for one purpose."""
    rate = min(_BLOCKS_PER_SECOND, _BYTES_PER_SECOND / spec.layout.block_size)
    return rate * len(spec.server_names) / max(spec.contract.replica_count, 1)


def _count_blocks(records: RecordArray) -> int:
    return int(records["count"].sum())


def count_load_blocks(spec: RunSpec) -> int:
    """Return the number of blocks that the load draws its addresses from."""
    working_set_blocks = spec.scenario.workload.working_set_size // spec.layout.block_size
    return spec.layout.file_count * (working_set_blocks or spec.layout.file_blocks)
