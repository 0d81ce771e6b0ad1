"""The coordinator's part in scripted files. Without them, every method returns at once."""

import functools

from msgspec import structs

from stamphunt.agent.protocol import MAX_UNNOTICED_OUTAGE_SECONDS
from stamphunt.archive.script_logs import save_script_log
from stamphunt.audit.files.auditor import ScriptShardAuditor
from stamphunt.audit.files.suspects import SuspectResolver
from stamphunt.findings.collector import FindingCollector
from stamphunt.journal.client import JournalClient
from stamphunt.judge.files.bounds import compute_fault_spans
from stamphunt.judge.files.entries import FaultSpans
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.model.timeline import FaultView
from stamphunt.model.verdict import Verdict
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.shared_call import SharedCall
from stamphunt.runtime.tasks import gather_results
from stamphunt.workload.files.control import GET_SCRIPT_CONTROL, ScriptControl, ScriptHostReport


class ScriptedFiles:
    def __init__(
        self,
        context: NodeContext,
        journal: JournalClient,
        collector: FindingCollector,
        faults: FaultView,
    ) -> None:
        self._context = context
        self._journal = journal
        self._faults = faults
        workload = context.spec.scenario.workload
        settings = workload.files if context.spec.layout.script_shard_count else None
        self._rate = settings.steps_per_second / workload.host_count if settings else 0
        self._undrained_hosts = set(range(workload.host_count if settings else 0))
        self._is_loading = self._is_draining = False
        resolver = SuspectResolver(context, collector, faults)
        get_fault_spans = SharedCall(self._compute_fault_spans)
        self._auditors = {
            shard: ScriptShardAuditor(context, shard, journal, resolver, get_fault_spans)
            for shard in context.spec.layout.script_shards
        }
        self.final_evidence: FileEvidence | None = None
        context.network.register(GET_SCRIPT_CONTROL, lambda report, _: self._get_control(report))

    def begin_load(self) -> None:
        self._is_loading = True

    def begin_drain(self) -> None:
        """Scripts that have begun run to their end, without their pauses."""
        self._is_loading, self._is_draining = False, True

    def get_undrained_hosts(self) -> dict[int, str]:
        return dict.fromkeys(self._undrained_hosts, "its scripted files are not journaled")

    def get_evidence(self) -> FileEvidence:
        """Return the counts so far."""
        parts = (auditor.get_evidence() for auditor in self._auditors.values())
        return functools.reduce(FileEvidence.merge_evidence, parts, FileEvidence())

    def add_counts(self, verdict: Verdict) -> Verdict:
        evidence = self.get_evidence()
        counts = structs.replace(
            verdict.counts,
            file_steps_acknowledged=sum(evidence.steps_acknowledged.values()),
            file_steps_failed=evidence.steps_failed,
            file_observations_judged=evidence.observations_judged,
            file_scripts_audited=evidence.scripts_audited,
        )
        operations = evidence.list_tested_operations()
        coverage = structs.replace(verdict.coverage, file_operations=operations)
        return structs.replace(verdict, counts=counts, coverage=coverage)

    async def follow_logs(self) -> None:
        await gather_results(auditor.follow_log() for auditor in self._auditors.values())

    async def finish_judging(self) -> None:
        await gather_results(auditor.finish_judging() for auditor in self._auditors.values())

    async def audit_files(self) -> None:
        """Call it after `finish_judging`, once the heal window has passed."""
        if self._auditors:
            await gather_results(auditor.audit_files() for auditor in self._auditors.values())
            self.final_evidence = self.get_evidence()

    async def save_logs(self) -> None:
        """Raises ArchiveError."""
        for shard, auditor in self._auditors.items():
            end_position = await auditor.get_end_position()
            await save_script_log(
                self._journal, shard, end_position, self._context.machine_directory
            )

    def _get_control(self, report: ScriptHostReport) -> ScriptControl:
        if report.is_drained and self._is_draining:
            self._undrained_hosts.discard(report.host_index)
        rate = self._rate if self._is_loading else 0.0
        return ScriptControl(self._faults.get_time(), rate, self._is_draining)

    async def _compute_fault_spans(self) -> FaultSpans:
        await self._faults.refresh()
        index, events = self._context.spec.continuation_index, self._faults.get_events()
        return compute_fault_spans(index, events, MAX_UNNOTICED_OUTAGE_SECONDS)
