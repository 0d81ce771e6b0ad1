"""Decides, with the fault timeline, which of the suspects that workers return are findings."""

import asyncio
import math

from stamphunt.audit.files.inspection import ScriptInspection, ScriptInspector
from stamphunt.audit.timeouts import get_final_timeout
from stamphunt.findings.classification import MAX_FAULTS
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.requests import create_request
from stamphunt.findings.scripted_files import build_file_finding
from stamphunt.judge.files.entries import FaultSpans, ScriptEntry
from stamphunt.judge.files.observations import IllegalAnswer, judge_observations
from stamphunt.judge.files.rule import ViolationKind
from stamphunt.model.findings import Finding, FindingKind, FindingSource, ReplicaEvidence
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.shared_call import SharedCall

_CONCURRENT_INSPECTIONS = 32
_RETRY_SECONDS = 1.0
# The kinds of an audit finding if another replica is correct.
_REPLICA_KINDS = {
    FindingKind.LOST_WRITE: FindingKind.REPLICA_MISMATCH,
    FindingKind.MISSING_FILE: FindingKind.MISSING_REPLICA,
}


class SuspectResolver:
    def __init__(
        self, context: NodeContext, collector: FindingCollector, faults: FaultView
    ) -> None:
        self._spec = context.spec
        self._collector = collector
        self._faults = faults
        self._inspector = ScriptInspector(context)
        self._slots = asyncio.Semaphore(_CONCURRENT_INSPECTIONS)
        self._refresh_faults = SharedCall(faults.refresh)

    async def report_observations(self, entry: ScriptEntry, spans: FaultSpans) -> None:
        if not (answers := list(judge_observations(self._spec, entry, spans))):
            return
        async with self._slots:
            inspection = ScriptInspection()
            if self._collector.ledger.has_shared_capacity():
                inspection = await self._inspector.inspect_copies(entry, spans)
        findings = [self._build_finding(entry, item, "read", inspection) for item in answers]
        await self._collector.report(findings, [])

    async def audit_script(self, entry: ScriptEntry, spans: FaultSpans) -> FileEvidence:
        """Report what two inspections after the heal deadline agree on, with the same placement.

        They are a cache window apart, so the second one has seen no cached size or name.
        """
        get_time = self._faults.get_time
        interval = max(_RETRY_SECONDS, self._spec.contract.metadata_cache_window)
        timeout = get_final_timeout(self._spec) + interval
        progress_seconds = get_time()
        first, first_seconds, cause = None, math.inf, "it was not inspected in time"
        while True:
            async with self._slots:
                if (begin_seconds := get_time()) > progress_seconds + timeout:
                    path = entry.script_id.get_path(
                        self._spec.layout, f"{entry.script_id.number}.*"
                    )
                    return FileEvidence(pending_reasons=[f"{path} was not audited: {cause}"])
                inspection = await self._inspector.inspect_script(entry, spans)
            if answers := inspection.list_illegal_answers():
                await self._refresh_faults()
                deadline = self._get_heal_deadline(entry, inspection.list_servers())
                signature = (
                    inspection.locations,
                    [(item.violation, item.answer) for item in answers],
                )
                if begin_seconds < deadline:
                    first = None
                    progress_seconds = deadline if deadline < math.inf else progress_seconds
                elif signature != first or first_seconds < deadline:
                    first, first_seconds = signature, get_time()
                elif begin_seconds >= first_seconds + interval:
                    await self._report_inspection(entry, inspection)
                    break
            elif not inspection.errors:
                break
            cause = (
                "a mismatch is within a fault or its heal window"
                if answers
                else inspection.errors[0]
            )
            await asyncio.sleep(_RETRY_SECONDS)
        return FileEvidence(scripts_audited=1, copies_audited=inspection.count_copies())

    def _get_heal_deadline(self, entry: ScriptEntry, servers: list[int]) -> float:
        """A fault of another server counts too, because the file may have moved from there."""
        health, window = self._faults.health, self._spec.contract.heal_window
        is_current = entry.continuation_index == self._spec.continuation_index
        return max(
            health.get_heal_deadline(servers or None),
            health.get_heal_deadline(None, ended_only=True),
            health.compute_deadline(None, entry.seconds, window) if is_current else 0.0,
        )

    async def _report_inspection(self, entry: ScriptEntry, inspection: ScriptInspection) -> None:
        source: FindingSource = "read_back" if inspection.read_back else "audit"
        answers = inspection.list_illegal_answers()
        findings = [self._build_finding(entry, item, source, inspection) for item in answers]
        await self._collector.report(
            list({item.kind: item for item in findings[::-1]}.values()), []
        )

    def _build_finding(
        self,
        entry: ScriptEntry,
        illegal: IllegalAnswer,
        source: FindingSource,
        inspection: ScriptInspection,
    ) -> Finding:
        finding = build_file_finding(self._spec.layout, entry, illegal, source)
        copies = inspection.copies.get(illegal.violation.name, {})
        location = inspection.locations.get(illegal.violation.name)
        servers = location.servers if location else ()
        finding.replicas = [self._describe_copy(entry, server, copies) for server in servers]
        finding.seconds = self._faults.get_time()
        finding.faults = self._faults.health.get_last_events(servers or None, MAX_FAULTS)
        if source == "audit":
            finding.fault_location = "stored_bytes"
            if not all(map(copies.get, servers)):
                finding.kind = _REPLICA_KINDS.get(finding.kind, finding.kind)
        if illegal.client_index is not None:
            finding.request = create_request(self._spec, illegal.client_index, None, None)
            if length := illegal.query.length:
                finding.request.offset, finding.request.length = illegal.query.offset, length
        return finding

    def _describe_copy(
        self, entry: ScriptEntry, server: int, copies: dict[int, IllegalAnswer | None]
    ) -> ReplicaEvidence:
        name = self._inspector.registry.get_name(server)
        if server not in copies:
            error = "the read failed, or the copy is an extent of an unfinished file"
            return ReplicaEvidence(server=name, state="unreachable", error=error)
        illegal = copies[server]
        if illegal is None or illegal.violation.kind is ViolationKind.TOO_FEW_COPIES:
            return ReplicaEvidence(server=name, state="correct")
        if illegal.violation.kind is ViolationKind.ABSENT:
            return ReplicaEvidence(server=name, state="missing")
        stamps = build_file_finding(self._spec.layout, entry, illegal, "audit").found_stamps
        return ReplicaEvidence(server=name, state="wrong", found_stamps=stamps)
