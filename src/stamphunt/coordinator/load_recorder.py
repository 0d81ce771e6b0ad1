"""Samples the load, and keeps what only the coordinator knows about it across restarts."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable

from msgspec import Struct, field, json, structs

from stamphunt.coordinator.accounting import count_judged_blocks
from stamphunt.coordinator.undisturbed_outcomes import ErrorCounter
from stamphunt.coordinator.unlocated_errors import UnlocatedErrors
from stamphunt.coordinator.watchdog import Watchdog
from stamphunt.faults.timeline import Timeline
from stamphunt.judge.client import ShardStatus
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.arrays import Int64Array
from stamphunt.model.evidence import BoundCounts, JudgedCounts, OutcomeCounts
from stamphunt.model.histogram import create_histogram
from stamphunt.model.output_files import SAMPLES_FILE
from stamphunt.model.verdict import Sample
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.targets.registry import load_adapter
from stamphunt.workload.controller import LoadController
from stamphunt.workload.messages import OverdueCalls

_STATISTICS_KEY = "coordinator/load"
_SAMPLE_INTERVAL_SECONDS = 1.0
_MAX_REPORT_DELAY_SECONDS = 60.0  # of the writes that a relay counted during a fault


class LoadStatistics(Struct, kw_only=True):
    journal_wait_histogram: Int64Array = field(default_factory=create_histogram)
    journal_wait_max_seconds: float = 0.0
    paused_seconds: float = 0.0  # while the judge lag exceeded its limit
    outcomes_outside_faults: OutcomeCounts = field(default_factory=OutcomeCounts)
    bounds_during_faults: BoundCounts = field(default_factory=BoundCounts)
    judged_during_faults: JudgedCounts = field(default_factory=JudgedCounts)
    indirect_error_count: int = 0
    healthy_call_count: int = 0
    failed_write_addresses: list[int] = []  # of the latest ones, for the closing probes
    expired_calls: dict[int, OverdueCalls] = {}  # by writer; see `ExpiredCalls`


def count_bounds(shards: Iterable[ShardStatus]) -> BoundCounts:
    statuses = [shard.ordering for shard in shards]
    return BoundCounts(
        narrow=sum(status.operations_with_narrow_bounds for status in statuses),
        wide=sum(status.operations_with_wide_bounds for status in statuses),
    )


class LoadRecorder:
    def __init__(self, context: NodeContext, timeline: Timeline, watchdog: Watchdog) -> None:
        self._timeline = timeline
        self._watchdog = watchdog
        self._samples_path = context.machine_directory / SAMPLES_FILE
        self._stored = StoredValue(context.metadata, _STATISTICS_KEY, LoadStatistics)
        self._earlier = LoadStatistics()  # as saved by earlier coordinators
        adapter = load_adapter(context.spec.scenario.target.adapter)
        self._errors = ErrorCounter(
            context.spec, timeline.health, issubclass(adapter, ExtentTarget)
        )
        self._unlocated = UnlocatedErrors(context.spec, get_placement_cache(context), timeline)
        self._bounds_during_faults = BoundCounts()
        self._judged_during_faults = JudgedCounts()
        self._paused_seconds = 0.0
        self._recorded_seconds = timeline.get_time()
        self.statistics = LoadStatistics()
        self.sample: Sample | None = None  # the newest

    async def load_statistics(self) -> None:
        self.statistics = self._earlier = await self._stored.load_value()

    def add_paused_seconds(self, seconds: float) -> None:
        self._paused_seconds += seconds

    async def run(self, controller: LoadController, is_loading: Callable[[], bool]) -> None:
        """Sampling goes on while the metadata store is unavailable."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._take_samples(controller, is_loading))
            group.create_task(self._unlocated.run(controller))
            while True:
                await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
                await self.save_statistics(controller, is_final=False)

    async def save_statistics(self, controller: LoadController, is_final: bool = True) -> None:
        """Unless `is_final`, the write count of an open fault is saved only when it has doubled."""
        earlier, timeline = self._earlier, self._timeline
        self.statistics = LoadStatistics(
            journal_wait_histogram=earlier.journal_wait_histogram
            + controller.journal_wait_histogram,
            journal_wait_max_seconds=max(
                earlier.journal_wait_max_seconds, controller.journal_wait_max_seconds
            ),
            paused_seconds=earlier.paused_seconds + self._paused_seconds,
            outcomes_outside_faults=earlier.outcomes_outside_faults
            + self._errors.outside_faults.total,
            indirect_error_count=earlier.indirect_error_count
            + self._errors.count_indirect_errors()
            + round(self._unlocated.error_count),
            healthy_call_count=earlier.healthy_call_count
            + self._errors.count_healthy_calls()
            + round(self._unlocated.call_count),
            bounds_during_faults=earlier.bounds_during_faults + self._bounds_during_faults,
            judged_during_faults=earlier.judged_during_faults + self._judged_during_faults,
            failed_write_addresses=list(controller.failed_write_addresses)
            or earlier.failed_write_addresses,
            expired_calls=dict(controller.expired_calls.by_writer),
        )
        since_seconds = self._recorded_seconds - _MAX_REPORT_DELAY_SECONDS
        self._recorded_seconds = timeline.get_time()
        await asyncio.gather(
            *(
                timeline.update_event(event.id, block_writes=count)
                for event in timeline.health.get_recent_events(since_seconds)
                if (count := controller.get_fault_block_writes(event.id)) > event.block_writes
                if is_final or event.end_seconds is not None or count >= 2 * event.block_writes
            )
        )
        await self._stored.save_value(self.statistics)

    async def _take_samples(
        self, controller: LoadController, is_loading: Callable[[], bool]
    ) -> None:
        health, seconds = self._timeline.health, self._timeline.get_time()
        outcomes, judged, bounds = OutcomeCounts(), JudgedCounts(), None
        while True:
            await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
            previous_seconds, seconds = seconds, self._timeline.get_time()
            previous_outcomes, outcomes = outcomes, controller.outcomes_outside_faults
            failures, controller.new_failures = controller.new_failures, []
            self._errors.add_interval(
                previous_seconds, seconds, outcomes - previous_outcomes, failures
            )
            if self._watchdog.shards:
                previous_bounds, bounds = bounds, count_bounds(self._watchdog.shards)
                previous_judged, judged = judged, count_judged_blocks(self._watchdog.shards)
                if previous_bounds and health.get_last_fault_end(None) > previous_seconds:
                    self._bounds_during_faults += bounds - previous_bounds
                    self._judged_during_faults += judged - previous_judged
            sample = controller.take_sample(seconds)
            if is_loading():
                self._append_sample(sample)

    def _append_sample(self, sample: Sample) -> None:
        lag_ms = round(self._watchdog.get_lag_seconds() * 1000, 3)
        self.sample = structs.replace(sample, judge_lag_ms=lag_ms)
        with contextlib.suppress(OSError), self._samples_path.open("ab", buffering=0) as stream:
            line = json.encode(self.sample) + b"\n"
            if (count := stream.write(line)) < len(line):  # the disk is full
                stream.truncate(stream.tell() - count)
