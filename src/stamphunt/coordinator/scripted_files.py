"""The coordinator's part in scripted files. Without them, every method returns at once."""

import asyncio
import functools
import math

from msgspec import Struct, structs

from stamphunt.agent.protocol import MAX_UNNOTICED_OUTAGE_SECONDS
from stamphunt.archive.script_logs import save_script_log
from stamphunt.audit.files.auditor import ScriptAuditRecord, ScriptShardAuditor
from stamphunt.audit.files.comparison_log import ComparisonLog
from stamphunt.audit.files.environment import FileAuditEnvironment
from stamphunt.audit.files.read_back import ReadBackResolver
from stamphunt.audit.files.recheck import ScriptRecheckQueue
from stamphunt.audit.recovery import Backlog
from stamphunt.audit.timeouts import get_final_timeout, wait_for_heal_windows
from stamphunt.coordinator.lost_hosts import select_lost_hosts
from stamphunt.coordinator.phases import get_outage_timeout
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.scripted_files import make_ledger_key
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.files.identity import ScriptId
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.load_override import LoadOverride
from stamphunt.model.obligations import AccountName, Obligations
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.model.timeline import FaultView
from stamphunt.model.verdict import Verdict
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import RpcError
from stamphunt.workload.expired_calls import ExpiredCalls
from stamphunt.workload.files.control import (
    COMMIT_ENTRIES,
    GET_SCRIPT_CONTROL,
    ScriptControl,
    ScriptHostReport,
)
from stamphunt.workload.files.pauses import JointPause
from stamphunt.workload.messages import OverdueCalls

_RECENT_FAULT_SECONDS = 10.0  # a writer checks a sync against the crashes within this time
_COMMIT_TIMEOUT_SECONDS = 3.0
_RETRY_SECONDS = 0.2
_EXPIRED_CALLS_KEY = "coordinator/load/scripted_calls"
_SAVE_INTERVAL_SECONDS = 0.25


class ReportedScripts(Struct):
    """The scripts in which the first audit has found damage."""

    copy_digests: dict[ScriptId, set[int]] = {}  # of their wrong copies
    read_back_ids: set[ScriptId] = set()


class ScriptedFiles:
    def __init__(
        self,
        context: NodeContext,
        journal: JournalClient,
        history: HistoryClient,
        collector: FindingCollector,
        faults: FaultView,
    ) -> None:
        self._context = context
        self._journal = journal
        self._faults = faults
        workload = context.spec.scenario.workload
        settings = workload.files if context.spec.layout.script_shard_count else None
        self._rate = settings.steps_per_second / workload.host_count if settings else 0
        self._hosts = range(workload.host_count if context.spec.layout.script_shard_count else 0)
        self._undrained_hosts = set(self._hosts)
        self._host_evidence: list[FileEvidence] = []  # from after the final audit
        self._pause = JointPause(context.spec.contract.heal_window)
        self._is_loading = self._is_draining = self._is_auditing = False
        self._environment = environment = FileAuditEnvironment(
            context, collector, faults, MAX_UNNOTICED_OUTAGE_SECONDS
        )
        self._comparisons = ComparisonLog(context, history, faults)
        self._queue = ScriptRecheckQueue(environment, self._comparisons)
        self._resolver = ReadBackResolver(environment)
        self._drained_seconds = faults.get_time()  # or later
        self._auditors = {
            shard: ScriptShardAuditor(
                environment, shard, journal, self._queue, self._resolver, self._comparisons
            )
            for shard in context.spec.layout.script_shards
        }
        self._expired_calls = ExpiredCalls(faults, workload.operation_timeout)
        self._stored_calls = StoredValue(
            context.metadata, _EXPIRED_CALLS_KEY, dict[int, OverdueCalls]
        )
        self._saved_calls: dict[int, OverdueCalls] = {}
        self.final_evidence: FileEvidence | None = None
        context.network.register(GET_SCRIPT_CONTROL, lambda report, _: self._get_control(report))

    async def load_expired_calls(self) -> None:
        if self._hosts:
            self._saved_calls = await self._stored_calls.load_value()
            self._expired_calls.by_writer |= self._saved_calls

    async def save_expired_calls(self) -> None:
        """Run until cancelled. The calls of a verification are not part of the run."""
        while self._hosts and not self._context.is_verify:
            await asyncio.sleep(_SAVE_INTERVAL_SECONDS)
            if self._expired_calls.by_writer != self._saved_calls:
                self._saved_calls = dict(self._expired_calls.by_writer)
                await self._stored_calls.save_value(self._saved_calls)

    def begin_load(self) -> None:
        self._is_loading = True

    def set_overrides(self, overrides: list[LoadOverride]) -> None:
        self._pause.apply_overrides(overrides, self._faults.get_time())

    def begin_drain(self) -> None:
        """Scripts that have begun run to their end, without their pauses."""
        self._is_loading, self._is_draining = False, True

    def get_undrained_hosts(self) -> dict[int, str]:
        return dict.fromkeys(self._undrained_hosts, "its scripted files are not journaled")

    def get_evidence(self) -> FileEvidence:
        """Return the counts so far."""
        parts = (auditor.get_evidence() for auditor in self._auditors.values())
        shared = FileEvidence(
            copies_audited=self._queue.retried_copy_count,
            gaps=self._environment.gaps,
        )
        return functools.reduce(FileEvidence.merge_evidence, [*self._host_evidence, *parts], shared)

    def get_obligations(self) -> Obligations:
        return {AccountName.SCRIPTED_REPLIES: self.get_evidence().replies} if self._auditors else {}

    def is_audited(self) -> bool:
        """Call it after `audit_files`."""
        return not self.get_evidence().pending_reasons

    def get_copy_digests(self) -> dict[int, set[int]]:
        """Return those of the wrong copies in their last comparison, by the script's address."""
        return {make_ledger_key(key)[0]: item for key, item in self._queue.copy_digests.items()}

    def compute_step_deadline(self) -> float:
        """Return until when an unknown step can land, or -infinity without any."""
        deadlines = (auditor.compute_step_deadline() for auditor in self._auditors.values())
        return max(deadlines, default=-math.inf)

    def get_backlog(self) -> Backlog:
        """A script is a part of it only once it has ended."""
        pending_seconds = self._queue.get_pending_seconds()
        return Backlog(math.inf, pending_seconds, sorted(pending_seconds))

    def get_progress_marker(self) -> tuple[int, float]:
        """Waiting for a heal window or a cache window is progress. Those waits have timeouts."""
        count = sum(auditor.compared_count for auditor in self._auditors.values())
        is_waiting = self._is_auditing and (self._queue.is_busy or self._resolver.open_count)
        now = self._faults.get_time()
        seconds = now if is_waiting else min(now, self._get_cache_deadline())
        return count + self.get_evidence().scripts_audited, seconds

    def add_counts(self, verdict: Verdict) -> Verdict:
        evidence = self.get_evidence()
        counts = structs.replace(
            verdict.counts,
            file_steps_acknowledged=sum(evidence.steps_acknowledged.values()),
            file_steps_failed=evidence.steps_failed,
            file_errors_excused=evidence.steps_failed - evidence.steps_failed_outside_faults,
            file_observations_judged=evidence.observations_judged,
            file_scripts_audited=evidence.scripts_audited,
        )
        operations = evidence.list_tested_operations()
        coverage = structs.replace(verdict.coverage, file_operations=operations)
        return structs.replace(verdict, counts=counts, coverage=coverage)

    async def journal_comparisons(self) -> None:
        """Run until cancelled, in any phase."""
        await self._comparisons.run(self._queue.resume_scripts)

    async def follow_logs(self) -> None:
        async with asyncio.TaskGroup() as group:
            for auditor in self._auditors.values():
                group.create_task(auditor.follow_log())
                group.create_task(auditor.check_ended_scripts())

    async def finish_judging(self) -> None:
        self.begin_drain()  # also after a restart, for the scripts of a host that comes back
        self._drained_seconds = self._faults.get_time()
        await gather_results(auditor.finish_judging() for auditor in self._auditors.values())

    async def audit_files(self) -> None:
        """Call it after `finish_judging`, once a heal window has passed since the last step.

        A client's call can repair a whole directory, so all copies are compared first.
        """
        if not (auditors := self._auditors.values()):
            return
        try:
            await gather_results(auditor.load_fault_spans() for auditor in auditors)
            await wait_for_heal_windows(self._faults)
            self._queue.begin_final_audit()
            self._is_auditing = True
            await gather_results(auditor.compare_copies() for auditor in auditors)
            await self._queue.wait_until_empty()
            if not self.get_evidence().pending_reasons:
                await self._wait_for_caches()
                await gather_results(auditor.read_back_scripts() for auditor in auditors)
                await gather_results(auditor.compare_sample() for auditor in auditors)
        finally:
            self._is_auditing = False
            self._queue.cancel_rechecks()
        self.final_evidence = self.get_evidence()

    def get_audit_records(self) -> dict[int, ScriptAuditRecord]:
        """The copies that the queue has compared again count for the first shard."""
        records = {shard: item.get_audit_record() for shard, item in self._auditors.items()}
        for record in list(records.values())[:1]:
            retried = FileEvidence(copies_audited=self._queue.retried_copy_count)
            record.evidence = record.evidence.merge_evidence(retried)
        return records

    def get_reported_scripts(self) -> ReportedScripts:
        return ReportedScripts(self._queue.copy_digests, self._resolver.reported_ids)

    async def restore_audit(
        self, records: dict[int, ScriptAuditRecord], reported: ReportedScripts
    ) -> None:
        """Call it instead of `audit_files`, with the results of an earlier coordinator's."""
        if self._auditors:
            self._queue.copy_digests |= reported.copy_digests
            self._queue.reported_ids.update(reported.copy_digests)
            self._resolver.reported_ids |= reported.read_back_ids
            await gather_results(self._auditors[key].restore_audit(records[key]) for key in records)
            self._queue.begin_final_audit()
            self.final_evidence = self.get_evidence()

    async def compare_copies_again(self) -> None:
        """Call it after `audit_files`, and after the last access to the store."""
        if self.final_evidence is not None and not self.final_evidence.pending_reasons:
            await wait_for_heal_windows(self._faults)
            await gather_results(item.compare_copies_again() for item in self._auditors.values())
            self.final_evidence = self.get_evidence()

    async def judge_late_entries(self) -> None:
        """Call it after the faults with a finite duration have ended."""
        has_failed = self._environment.ledger.has_final_failure()
        is_decided = (has_failed and self._context.stops_at_finding) or any(
            item.pending_reasons or item.blocked_calls for item in self._host_evidence
        )
        if self.final_evidence is not None and not is_decided:
            self._host_evidence = await self._collect_host_evidence()
        await gather_results(item.judge_late_entries() for item in self._auditors.values())
        if self.final_evidence is not None:
            self.final_evidence = self.get_evidence()

    async def save_logs(self) -> None:
        """Raises ArchiveError."""
        for shard, auditor in self._auditors.items():
            end_position = await auditor.get_end_position()
            await save_script_log(
                self._journal, shard, end_position, self._context.machine_directory
            )

    async def _collect_host_evidence(self) -> list[FileEvidence]:
        """Count the open calls of live processes, and the expired calls of all others."""
        results = await gather_results(map(self._commit_entries, self._hosts))
        expired = self._expired_calls.by_writer
        dead_writers = expired.keys() - {writer for writer, _ in results}
        count = sum(expired[writer].count for writer in dead_writers)
        return [*(evidence for _, evidence in results), FileEvidence(blocked_calls=count)]

    async def _commit_entries(self, host: int) -> tuple[int | None, FileEvidence]:
        """Wait until `host` is lost, or has got and journaled the replies to all of its calls.

        The first result is the writer of the host's process, or None if it does not answer.
        """
        context, name = self._context, ProcessKind.FILES.get_name(host)
        start_seconds, outage_timeout = self._faults.get_time(), get_outage_timeout(context.spec)
        call_timeout = min(get_final_timeout(context.spec), outage_timeout)
        while not await select_lost_hosts(context, self._faults, [host]):
            try:
                reply = await context.network.call(
                    name, COMMIT_ENTRIES, None, _COMMIT_TIMEOUT_SECONDS
                )
            except RpcError:
                if self._faults.get_time() > start_seconds + outage_timeout:
                    reason = (
                        f"{name} has not journaled the store's last replies about scripted files"
                    )
                    return None, FileEvidence(pending_reasons=[reason])
            else:
                # An incomplete audit rules out `pass` anyway.
                if not reply.open_call_count or not self.is_audited():
                    return reply.writer, FileEvidence()
                deadline = self._faults.health.compute_deadline(None, start_seconds, call_timeout)
                if self._faults.get_time() > deadline:
                    return reply.writer, FileEvidence(blocked_calls=reply.open_call_count)
            await asyncio.sleep(_RETRY_SECONDS)
        return None, FileEvidence()

    def _get_control(self, report: ScriptHostReport) -> ScriptControl:
        calls = {report.writer: report.overdue_calls}
        self._expired_calls.apply_report(report.host_index, calls, self._is_draining)
        if report.is_drained and self._is_draining:
            self._undrained_hosts.discard(report.host_index)
        control = ScriptControl(self._faults.get_time(), is_draining=self._is_draining)
        # The next coordinator's clock and timeline go back to the saved time.
        unsaved_seconds = control.run_seconds - self._faults.get_saved_time()
        control.max_lease_seconds = MAX_UNNOTICED_OUTAGE_SECONDS - unsaved_seconds
        if self._is_loading:
            control.is_paused = self._pause.is_active(control.run_seconds)
            control.steps_per_second = 0.0 if control.is_paused else self._rate
        events = self._faults.health.get_open_events()
        control.is_during_fault = any(event.role in ("server", "metadata") for event in events)
        if not self._context.spec.contract.sync_reports_loss:
            since_seconds = control.run_seconds - _RECENT_FAULT_SECONDS
            control.recent_faults = self._environment.get_recent_spans(since_seconds)
        return control

    def _get_cache_deadline(self) -> float:
        window = 0 if self._context.is_verify else self._context.spec.contract.metadata_cache_window
        return self._drained_seconds + window

    async def _wait_for_caches(self) -> None:
        await asyncio.sleep(max(0.0, self._get_cache_deadline() - self._faults.get_time()))
