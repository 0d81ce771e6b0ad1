"""Writes the verdict so far, the load samples and the final verdict to the output directory."""

import asyncio
import contextlib
import time
from dataclasses import dataclass, field

from msgspec import json, msgpack, structs

from stamphunt.agent.protocol import STATUS_KEY, CpuUsage
from stamphunt.audit.auditor import Auditor, AuditProgress
from stamphunt.coordinator.monitor import MachineMonitor
from stamphunt.coordinator.state import CoordinatorState, save_state
from stamphunt.coordinator.status import (
    compute_counts,
    compute_coverage,
    compute_timings,
    create_verdict,
)
from stamphunt.coordinator.verdict import (
    Evidence,
    decide_verdict,
    describe_paused_load,
    describe_unconfirmed_faults,
    describe_weak_settings,
    has_effect,
)
from stamphunt.coordinator.watchdog import HistoryWatch
from stamphunt.faults.timeline import Timeline
from stamphunt.findings.ledger import FindingLedger
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.output_files import (
    FINDINGS_FILE,
    INJECTIONS_FILE,
    SAMPLES_FILE,
    STATUS_FILE,
    VERDICT_FILE,
    VERIFY_DIRECTORY,
)
from stamphunt.model.verdict import Sample, Verdict
from stamphunt.runtime import run_directory as files
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import replace_file
from stamphunt.targets.registry import load_adapter
from stamphunt.workload.controller import LoadController

_STATUS_INTERVAL_SECONDS = 0.5
_SAMPLE_INTERVAL_SECONDS = 1.0
_SHARED_STATUS_INTERVAL_SECONDS = 2.0
_MAX_LISTED_ITEMS = 50  # of each list in a status before the verdict, and in etcd

_PHASE_REASONS = {
    "starting": "the nodes are starting",
    "prefill": "the prefill is running",
    "load": "the load is running",
    "drain": "the last operations are finishing",
    "heal_window": "the heal window has not passed",
    "final_audit": "the final audit has not finished",
}


@dataclass(kw_only=True)
class Publisher:
    context: NodeContext
    state: CoordinatorState
    timeline: Timeline
    monitor: MachineMonitor
    watch: HistoryWatch
    auditor: Auditor
    ledger: FindingLedger
    is_verify: bool
    checker_failures: list[str] = field(default_factory=list)

    def __post_init__(self) -> None:
        root = self.context.machine_directory
        self._directory = root / VERIFY_DIRECTORY if self.is_verify else root
        self._template = create_verdict(self.context.spec)
        self._earlier = structs.replace(self.state)  # as saved by earlier coordinators
        self._sample: Sample | None = None
        self._prefill_fraction = 0.0
        self._cpu_usage = CpuUsage()
        self._verdict_seconds: float | None = None
        metrics = self.context.metrics
        metrics.add_counter("findings", "Findings, waived ones included", lambda: self.ledger.count)
        metrics.add_gauge("judge_lag_seconds", "Largest judge lag", self.watch.get_lag_seconds)

    def set_progress(self, prefill_fraction: float) -> None:
        self._prefill_fraction = prefill_fraction

    async def run(self) -> None:
        await asyncio.gather(self._write_status(), self._share_status())

    async def sample_load(self, controller: LoadController) -> None:
        async def record_forever() -> None:
            while True:
                await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
                await self.record_load(controller)

        async def sample_forever() -> None:
            while True:
                await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
                sample = controller.take_sample(self.timeline.get_time())
                sample.judge_lag_ms = round(self.watch.get_lag_seconds() * 1000, 3)
                if self.state.phase == "load":
                    self._sample = sample
                    with (self._directory / SAMPLES_FILE).open("ab") as stream:
                        stream.write(json.encode(sample) + b"\n")

        async with asyncio.TaskGroup() as group:
            group.create_task(record_forever())
            group.create_task(sample_forever())

    async def record_load(self, controller: LoadController) -> None:
        """Make durable what only `controller` knows, so that it outlives this coordinator."""
        state, earlier = self.state, self._earlier
        state.journal_wait_histogram = (
            earlier.journal_wait_histogram + controller.journal_wait_histogram
        )
        state.blind_interval_histogram = (
            earlier.blind_interval_histogram + controller.blind_interval_histogram
        )
        state.journal_wait_max_seconds = max(
            earlier.journal_wait_max_seconds, controller.journal_wait_max_seconds
        )
        for event in list(self.timeline.get_events()):
            if (count := controller.get_fault_block_writes(event.id)) > event.block_writes:
                await self.timeline.update_event(event.id, block_writes=count)
        await save_state(self.context.metadata, state)

    async def stop_timers(self) -> None:
        """Called when the verdict is known, before the history is copied to the directory."""
        self._verdict_seconds = self.timeline.get_time()
        self._cpu_usage = await self.monitor.get_cpu_usage()

    async def write_verdict(self) -> None:
        if self._verdict_seconds is None:
            await self.stop_timers()
        self.state.phase_begin_seconds["done"] = self._verdict_seconds or 0.0
        verdict = self._build_verdict()
        self.ledger.write_jsonl(self._directory / FINDINGS_FILE)
        adapter = load_adapter(self.context.spec.scenario.target.adapter)
        if adapter.logs_injections and not self.is_verify:
            injections = await self.monitor.collect_injections()
            replace_file(self._directory / INJECTIONS_FILE, injections)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(10):
                await retry_until_available(lambda: self._put_status(verdict))
        files.write_json(self._directory / STATUS_FILE, verdict)
        files.write_json(self._directory / VERDICT_FILE, verdict)

    async def _write_status(self) -> None:
        written_count, next_write_time = 0, 0.0
        while True:
            count = len(self.ledger.findings)
            if count > written_count and time.monotonic() >= next_write_time:
                start = time.monotonic()
                self.ledger.write_jsonl(self._directory / FINDINGS_FILE)
                written_count, next_write_time = count, start + 20 * (time.monotonic() - start)
            status = _shorten_lists(self._build_verdict())
            files.write_json(self._directory / STATUS_FILE, status, durable=False)
            await asyncio.sleep(_STATUS_INTERVAL_SECONDS)

    async def _share_status(self) -> None:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                await self._put_status(self._build_verdict())
            await asyncio.sleep(_SHARED_STATUS_INTERVAL_SECONDS)

    async def _put_status(self, verdict: Verdict) -> None:
        """Let the other machines of a cluster read the status."""
        if len(self.context.spec.machine_names) > 1:
            await self.context.metadata.put(STATUS_KEY, msgpack.encode(_shorten_lists(verdict)))

    def _build_verdict(self) -> Verdict:
        spec, phase, now = self.context.spec, self.state.phase, self.timeline.get_time()
        audit = self.auditor.get_progress()
        shards = [] if self.is_verify else self.watch.shards
        faults = [] if self.is_verify else list(self.timeline.get_events())
        is_audited = phase == "done" and audit.is_complete and not audit.pending_reasons
        is_clean = is_audited and self.ledger.count == self.ledger.waived_count
        counts = compute_counts(shards, audit, sum(map(has_effect, faults)) if is_clean else 0)
        pending = [*audit.pending_reasons]
        if phase != "done" or not (is_audited or pending):
            pending.insert(0, _PHASE_REASONS.get(phase, _PHASE_REASONS["final_audit"]))
        if self.monitor.is_starting:
            pending += self.monitor.describe_unreachable()[:3]
        lost = ["part of the history was lost"] if self.watch.history_lost else []
        groups = self.ledger.get_groups()
        outcome, reasons = decide_verdict(
            spec,
            Evidence(
                groups=groups,
                counts=counts,
                faults=faults,
                pending_reasons=pending,
                checker_failures=[*self.checker_failures, *lost],
                judges_load=phase == "done" and not self.is_verify,
            ),
        )
        timings = compute_timings(self.state, shards, audit, now)
        timings.checker_cpu_seconds = round(self._cpu_usage.checker_seconds, 2)
        timings.target_cpu_seconds = round(self._cpu_usage.target_seconds, 2)
        fraction, seconds_left = self._get_progress(audit, timings.load_seconds)
        warnings = [
            *describe_weak_settings(spec),
            *describe_paused_load(self.state.paused_load_seconds, timings.load_seconds),
            *self.monitor.get_warnings(),
            *describe_unconfirmed_faults(faults),
        ]
        return structs.replace(
            self._template,
            verdict=outcome,
            reasons=reasons,
            finding_count=self.ledger.count,
            waived_finding_count=self.ledger.waived_count,
            finding_groups=groups,
            counts=counts,
            timings=timings,
            coverage=compute_coverage(shards, audit, faults),
            faults=faults,
            phase=phase,
            phase_begin_seconds=self.state.phase_begin_seconds,
            seconds=round(now, 3),
            phase_fraction=fraction,
            phase_seconds_left=seconds_left,
            sample=self._sample if phase == "load" else None,
            warnings=warnings[:_MAX_LISTED_ITEMS],
        )

    def _get_progress(
        self, audit: AuditProgress, load_seconds: float
    ) -> tuple[float, float | None]:
        duration = self.context.spec.scenario.duration
        match self.state.phase:
            case "prefill":
                return self._prefill_fraction, None
            case "load" if duration:
                return min(1.0, load_seconds / duration), max(0.0, duration - load_seconds)
            case "heal_window" | "final_audit":
                return audit.fraction, audit.seconds_left
            case "done":
                return 1.0, None
        return 0.0, None


def _shorten_lists(verdict: Verdict) -> Verdict:
    """Keep the size of a status independent of the length of the run."""
    faults = sorted(verdict.faults, key=lambda event: event.end_seconds is None)
    return structs.replace(
        verdict,
        reasons=verdict.reasons[:_MAX_LISTED_ITEMS],
        finding_groups=verdict.finding_groups[:_MAX_LISTED_ITEMS],
        faults=sorted(faults[-_MAX_LISTED_ITEMS:], key=lambda event: event.begin_seconds),
    )
