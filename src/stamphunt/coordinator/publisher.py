"""Publishes the verdict so far, and the final verdict."""

import asyncio
import contextlib
import time

from msgspec import msgpack, structs

from stamphunt.agent.protocol import STATUS_KEY
from stamphunt.coordinator.components import Components
from stamphunt.coordinator.evidence import EvidenceCollector
from stamphunt.coordinator.phases import PhaseMachine
from stamphunt.coordinator.recorded_findings import RecordedFindings, set_finding_groups
from stamphunt.coordinator.result_files import ResultFiles
from stamphunt.coordinator.shared_files import RESULT_FILES, SharedFiles
from stamphunt.coordinator.status import (
    compute_counts,
    compute_coverage,
    compute_timings,
    create_verdict,
)
from stamphunt.coordinator.status_metrics import collect_status_metrics
from stamphunt.coordinator.warnings import (
    describe_lost_hosts,
    describe_paused_load,
    describe_stalls,
    describe_unconfirmed_faults,
    describe_weak_settings,
)
from stamphunt.faults.timeline import RETAINED_EVENT_COUNT
from stamphunt.findings.ledger import write_findings
from stamphunt.findings.verdict import decide_verdict
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.evidence import FaultEvidence, RunEvidence
from stamphunt.model.findings import Finding, FindingGroup
from stamphunt.model.obligations import AccountName, ObligationAccount
from stamphunt.model.output_files import (
    FAULTS_FILE,
    FINDINGS_FILE,
    INJECTIONS_FILE,
    REPLAY_FILE,
    VERDICT_FILE,
)
from stamphunt.model.timeline import FaultEvent
from stamphunt.model.verdict import ARCHIVE_PENDING, Verdict
from stamphunt.runtime.disk import open_replacement, replace_file
from stamphunt.runtime.run_directory import encode_json, has_final_verdict, read_verdict
from stamphunt.targets.registry import load_adapter

_STATUS_INTERVAL_SECONDS = 0.5
_SHARED_STATUS_INTERVAL_SECONDS = 2.0
_SHARED_VERDICT_TIMEOUT_SECONDS = 10.0
_MIN_SHOWN_WAIT_SECONDS = 3.0
_MAX_LISTED_ITEMS = 50  # of each list in a status before the verdict, and in etcd
# Writing the findings is followed by a pause this many times as long.
_PAUSE_FACTOR = 50


class Publisher:
    def __init__(
        self,
        components: Components,
        machine: PhaseMachine,
        evidence: EvidenceCollector,
        files: ResultFiles,
        shared_files: SharedFiles | None = None,
    ) -> None:
        self._components = components
        self._spec = components.context.spec
        self._ledger = components.collector.ledger
        self._machine = machine
        self._evidence = evidence
        self._files = files
        self._shared_files = shared_files
        self._recorded = RecordedFindings(files.directory, self._spec, components.collector)
        self._findings_lock = asyncio.Lock()
        self._written_groups: list[FindingGroup] = []
        self._template = create_verdict(self._spec)
        self._status = self._full_status = self._template
        self._is_final = asyncio.Event()
        self.prefill_fraction = 0.0
        self.audit_progress = components.auditor.get_progress()  # as of the last status
        metrics = components.context.metrics
        metrics.add_collector(lambda: collect_status_metrics(self._full_status))
        metrics.add_counter(
            "findings", "Findings, waived ones included", lambda: self._ledger.count
        )
        metrics.add_gauge(
            "judge_lag_seconds", "Largest judge lag", components.watchdog.get_lag_seconds
        )

    def set_prefill_fraction(self, fraction: float) -> None:
        self.prefill_fraction = fraction

    async def run(self) -> None:
        """Publish the verdict so far until `write_verdict` is called."""
        if self._machine.job == "archive":
            return
        self._files.reserve_space()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._write_new_findings())
            group.create_task(self._share_statuses())
            if self._shared_files:
                group.create_task(self._shared_files.upload_periodically())
            while not self._is_final.is_set():
                await self._write_status()
                await asyncio.sleep(_STATUS_INTERVAL_SECONDS)

    async def _write_status(self) -> None:
        """Its cost does not grow with the length of the run."""
        if self._machine.state.phase == "done":
            return  # no status may show a verdict before verdict.json is durable
        timeline = self._components.timeline
        events = timeline.get_latest_events(_MAX_LISTED_ITEMS)
        faults = FaultEvidence(effective_count=timeline.effective_count)
        evidence = self._build_evidence(None if self._machine.job == "verify" else faults)
        self._full_status = self._build_verdict(evidence, events)
        status = shorten_lists(self._full_status)
        if status.verdict == "fail" and self._status.verdict != "fail":
            await self._update_findings_file()  # `status.json` does not survive a power loss
        if not self._is_final.is_set():
            self._status = status
            self._files.write_status(status)

    async def write_verdict(self) -> None:
        """`verdict.json` is the last file, so the others are complete once it exists."""
        components, directory = self._components, self._files.directory
        self._is_final.set()
        cpu_usage = await components.monitor.get_cpu_usage()
        if self._machine.job == "run":
            await self._write_run_files()
        async with self._findings_lock:  # no older content may replace the final file
            pass
        evidence = self._build_evidence(self._evidence.build_fault_evidence())
        evidence.sequence_counts = self._ledger.list_sequence_counts()
        events = components.timeline.get_latest_events(RETAINED_EVENT_COUNT)
        verdict = self._build_verdict(evidence, events)
        verdict.timings.checker_cpu_seconds = round(cpu_usage.checker_seconds, 2)
        verdict.timings.target_cpu_seconds = round(cpu_usage.target_seconds, 2)
        verdict.waiting_for = ""
        if self._machine.job == "run":
            verdict.fault_coverage = components.injector.get_coverage()
        elif has_final_verdict(directory.parent):
            verdict.warnings += _describe_run_verdict(read_verdict(directory.parent))
        if self._machine.job == "run" and verdict.phase == "done":
            verdict.archive_error = ARCHIVE_PENDING
        try:
            if self._recorded.is_restored:
                self._ledger.write_jsonl(directory / FINDINGS_FILE)
        except OSError as error:
            verdict.warnings.append(f"{FINDINGS_FILE} is incomplete: {error.strerror}")
        if self._machine.job == "run":
            await self._write_injections()
        self._files.release_space()
        self._files.write_evidence(evidence)
        if self._shared_files and verdict.phase == "done":  # it fails if the term has ended
            await self._shared_files.upload_files(
                RESULT_FILES, {VERDICT_FILE: encode_json(verdict)}
            )
        self._files.write_verdict(verdict)
        self._full_status = verdict
        self._files.reserve_space()  # for the reports, which follow the archive
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_SHARED_VERDICT_TIMEOUT_SECONDS):
                await retry_until_available(lambda: self._share_status(shorten_lists(verdict)))

    def amend_verdict(self, archive_error: str) -> None:
        self._files.amend_verdict(self._spec, archive_error)

    async def _write_run_files(self) -> None:
        directory, replay = self._files.directory, None
        sequence_ids = {e.sequence_id for item in self._ledger.findings for e in item.faults}
        try:
            replay = await self._components.injector.format_replay(sequence_ids)
            await self._components.timeline.complete_archive()
        except OSError as error:
            self._machine.warnings.append(f"{FAULTS_FILE} is incomplete: {error}")
        if replay is not None:
            with contextlib.suppress(OSError):  # the verdict needs neither file
                replace_file(directory / REPLAY_FILE, replay.encode())

    async def _write_injections(self) -> None:
        """Call it once the verdict is decided: an outage during the copy says nothing about it."""
        if load_adapter(self._spec.scenario.target.adapter).logs_injections:
            with (
                contextlib.suppress(OSError),
                open_replacement(self._files.directory / INJECTIONS_FILE) as stream,
            ):
                await self._components.monitor.copy_injections(stream)

    async def _write_new_findings(self) -> None:
        await self._recorded.restore_ledger()
        while not self._is_final.is_set():
            pause_seconds = _PAUSE_FACTOR * await self._update_findings_file()
            await asyncio.sleep(max(_STATUS_INTERVAL_SECONDS, pause_seconds))

    async def _update_findings_file(self) -> float:
        """Return the CPU seconds that it took."""

        def write_file(findings: list[Finding]) -> float:
            start = time.thread_time()
            write_findings(self._files.directory / FINDINGS_FILE, findings)
            return time.thread_time() - start

        async with self._findings_lock:
            start, groups = time.monotonic(), self._ledger.get_groups()
            if groups == self._written_groups or not self._recorded.is_restored:
                return 0.0
            findings = self._ledger.get_sorted_findings()
            seconds = time.monotonic() - start
            with contextlib.suppress(OSError):
                seconds += await asyncio.to_thread(write_file, findings)
                self._written_groups = groups
            return seconds

    async def _share_statuses(self) -> None:
        while not self._is_final.is_set():
            with contextlib.suppress(MetadataUnavailableError):
                await self._share_status(self._status)
            await asyncio.sleep(_SHARED_STATUS_INTERVAL_SECONDS)

    async def _share_status(self, status: Verdict) -> None:
        """Let the other machines of a cluster read the status. A `verify` can only fail it."""
        is_run_status = self._machine.job != "verify" or status.verdict == "fail"
        if is_run_status and len(self._spec.machine_names) > 1:
            await self._components.context.metadata.put(STATUS_KEY, msgpack.encode(status))

    def _build_evidence(self, faults: FaultEvidence | None) -> RunEvidence:
        evidence = self._evidence.build_evidence(faults)
        evidence.finding_groups = self._recorded.merge_groups(evidence.finding_groups)
        return evidence

    def _build_verdict(self, evidence: RunEvidence, events: list[FaultEvent]) -> Verdict:
        components, machine, state = self._components, self._machine, self._machine.state
        now, statistics = components.timeline.get_time(), components.recorder.statistics
        self.audit_progress = audit = components.auditor.get_progress()
        shards = components.watchdog.shards
        if machine.job == "verify":
            shards, events = [], []
        outcome, reasons = decide_verdict(self._spec, evidence)
        if evidence.audit is None:
            reasons += audit.pending_reasons
        if components.monitor.is_starting:
            reasons += components.monitor.describe_unreachable()[:3]
        effective_count = evidence.faults.effective_count if evidence.faults else 0
        heals = evidence.obligations.get(AccountName.HEALS, ObligationAccount())
        timings = compute_timings(state, statistics, shards, audit, now)
        fraction, seconds_left = self._get_phase_progress(timings.load_seconds)
        open_events = components.timeline.get_open_events()
        has_audit_loss = bool(self._evidence.exemptions.get(UncheckedReason.CLIENT_HOST_LOST))
        warnings = [
            *describe_weak_settings(self._spec),
            *describe_paused_load(statistics.paused_seconds, timings.load_seconds),
            *describe_lost_hosts(evidence.drain, open_events, has_audit_loss),
            *describe_stalls(
                components.timeline.health.get_stall_seconds(), statistics.indirect_error_count
            ),
            *machine.warnings,
            *audit.warnings,
            *components.monitor.get_warnings(),
            *describe_unconfirmed_faults(events),
        ]
        verdict = structs.replace(
            self._template,
            verdict=outcome,
            reasons=reasons,
            scenario_updates=evidence.scenario_updates,
            audit_basis="incremental" if audit.is_incremental else "full",
            oldest_verification_seconds=round(audit.oldest_verification_seconds, 3),
            counts=compute_counts(shards, audit, heals.met),
            accounting=evidence.sum_accounting(),
            accounting_during_faults=evidence.sum_accounting(during_faults=True),
            obligations=evidence.obligations,
            exemptions=self._evidence.exemptions,
            timings=timings,
            coverage=compute_coverage(shards, audit, effective_count),
            heal_times=audit.heal_times,
            faults=events,
            omitted_fault_count=components.timeline.event_count - len(events) if events else 0,
            wall_clock_anchors=components.timeline.wall_clock_anchors,
            phase=state.phase,
            phase_begin_seconds=dict(state.phase_begin_seconds),
            seconds=round(now, 3),
            phase_fraction=fraction,
            phase_seconds_left=seconds_left,
            waiting_for=components.watchdog.service_monitor.wait_description
            or machine.describe_wait(_MIN_SHOWN_WAIT_SECONDS),
            sample=components.recorder.sample if state.phase == "load" else None,
            warnings=warnings[:_MAX_LISTED_ITEMS],
        )
        set_finding_groups(verdict, evidence.finding_groups)
        if evidence.history and evidence.load:
            excused = evidence.history.outcomes - evidence.load.outcomes_outside_faults
            verdict.counts.block_errors_excused = max(
                excused.writes_failed + excused.reads_failed, 0
            )
        return components.files.add_counts(verdict)

    def _get_phase_progress(self, load_seconds: float) -> tuple[float, float | None]:
        """Return the completed fraction of the phase, and the seconds that are left of it."""
        duration = self._spec.scenario.duration
        match self._machine.state.phase:
            case "prefill":
                return self.prefill_fraction, None
            case "load" if duration:
                return min(1.0, load_seconds / duration), max(0.0, duration - load_seconds)
            case "heal_window" | "final_audit":
                return self.audit_progress.fraction, self.audit_progress.seconds_left
            case "done":
                return 1.0, None
        return 0.0, None


def _describe_run_verdict(run: Verdict) -> list[str]:
    text = f"`verify` covers only the stored bytes. The run's own verdict stays {run.verdict}"
    return [] if run.verdict == "pass" else [text]


def shorten_lists(verdict: Verdict) -> Verdict:
    """Keep the size of a status independent of the length of the run."""
    faults = sorted(verdict.faults, key=lambda event: event.end_seconds is None)
    groups = sorted(verdict.finding_groups, key=lambda group: group.waiver is not None)
    return structs.replace(
        verdict,
        reasons=verdict.reasons[:_MAX_LISTED_ITEMS],
        finding_groups=groups[:_MAX_LISTED_ITEMS],
        faults=sorted(faults[-_MAX_LISTED_ITEMS:], key=lambda event: event.begin_seconds),
        omitted_fault_count=verdict.omitted_fault_count + len(faults[:-_MAX_LISTED_ITEMS]),
    )
