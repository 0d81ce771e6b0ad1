"""Adds the replicas, the faults and the times to the findings of scripted files."""

from stamphunt.audit.files.inspection import (
    ScriptInspection,
    ScriptInspector,
    compute_answer_digest,
)
from stamphunt.findings.attribution import select_faults
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.requests import create_request
from stamphunt.findings.scripted_files import build_file_finding
from stamphunt.judge.files.entries import ScriptEntry
from stamphunt.judge.files.observations import IllegalAnswer, compute_staleness
from stamphunt.judge.files.rule import ViolationKind
from stamphunt.judge.files.script import DELETED_SUFFIX
from stamphunt.model.findings import Finding, FindingKind, FindingSource, ReplicaEvidence
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView

# The kinds of an audit finding if another replica is correct.
_REPLICA_KINDS = {
    FindingKind.LOST_WRITE: FindingKind.REPLICA_MISMATCH,
    FindingKind.MISSING_FILE: FindingKind.MISSING_REPLICA,
}


class FileReporter:
    def __init__(
        self,
        spec: RunSpec,
        collector: FindingCollector,
        faults: FaultView,
        inspector: ScriptInspector,
    ) -> None:
        self._spec = spec
        self._collector = collector
        self._faults = faults
        self._registry = inspector.registry

    async def report_findings(self, findings: list[Finding]) -> None:
        """Return once they are durable."""
        for finding in findings:
            finding.seconds = self._faults.get_time()
        await self._collector.report(findings, [])

    def build_finding(
        self,
        entry: ScriptEntry,
        illegal: IllegalAnswer,
        source: FindingSource,
        inspection: ScriptInspection,
    ) -> Finding:
        spec, violation = self._spec, illegal.violation
        finding = build_file_finding(spec.layout, entry, illegal, source)
        servers: tuple[int, ...] = ()
        offset = violation.start or illegal.query.offset
        if extent := inspection.find_extent(violation.name.removesuffix(DELETED_SUFFIX), offset):
            servers = inspection.locations[extent].servers
            extent = extent._replace(name=violation.name)  # an unlinked file has no copy to read
            copies = {s: item for (other, s), item in inspection.copies.items() if other == extent}
            if source == "read":  # the script may have written between the reads of two copies
                copies = {
                    server: [a for a in answers if a.violation.kind is not ViolationKind.DIVERGED]
                    for server, answers in copies.items()
                }
            finding.replicas = [self._describe_copy(entry, server, copies) for server in servers]
        finding.faults = select_faults(self._faults.health, servers, finding)
        if not servers and spec.contract.compare_replicas:
            other_count = len(spec.server_names) - spec.contract.replica_count
            finding.uninvolved_server_count = max(other_count, 0)
        if entry.continuation_index == spec.continuation_index:
            finding.script_begin_seconds = max(entry.begin_seconds, entry.first_step_seconds)
        has_correct_copy = any(item.state == "correct" for item in finding.replicas)
        # During the script, a copy may have been overwritten since the answer.
        is_intact = source == "read_back" and {item.state for item in finding.replicas} == {
            "correct"
        }
        is_intact &= violation.kind is not ViolationKind.SECOND_NAME  # copies are judged by name
        if source == "read_back" and finding.script:
            digests = inspection.select_explaining(illegal).compute_digests(entry.script_id)
            finding.script.copy_digests = sorted(digests)
            finding.script.reply_digests = [compute_answer_digest(entry.script_id, illegal)]
        if source == "audit" and finding.script:
            digests = inspection.select_similar(illegal).compute_digests(entry.script_id)
            finding.script.copy_digests = sorted(digests)
            finding.fault_location = "stored_bytes"
            if len(finding.list_wrong_servers()) < len(servers):
                finding.kind = _REPLICA_KINDS.get(finding.kind, finding.kind)
        elif is_intact and self._faults.health.get_heal_deadline(servers) <= entry.begin_seconds:
            finding.fault_location = "read_path"
        if servers and len(finding.list_wrong_servers()) == len(servers):
            finding.fault_location = "stored_bytes"
        if finding.kind == FindingKind.STALE_READ:
            if source == "read_back" or finding.fault_location == "stored_bytes":
                finding.kind = FindingKind.LOST_WRITE
            else:
                finding.may_be_lost = not has_correct_copy
        if illegal.observation and source == "read":
            finding.staleness_seconds = compute_staleness(spec, entry, illegal.observation)
            if entry.continuation_index == spec.continuation_index:
                finding.reply_seconds = illegal.observation.span.end
        if illegal.client_index is not None:
            finding.request = create_request(spec, illegal.client_index, None, None)
            if length := illegal.query.length:
                finding.request.offset, finding.request.length = illegal.query.offset, length
        return finding

    def _describe_copy(
        self, entry: ScriptEntry, server: int, copies: dict[int, list[IllegalAnswer]]
    ) -> ReplicaEvidence:
        name = self._registry.get_name(server)
        if server not in copies:
            error = "the read failed, or a later step may have removed the copy"
            return ReplicaEvidence(server=name, state="unreachable", error=error)
        if not copies[server]:
            return ReplicaEvidence(server=name, state="correct")
        illegal = max(copies[server], key=lambda item: item.violation.has_unknown_bytes)
        if illegal.violation.kind in (ViolationKind.ABSENT, ViolationKind.SHARED_COPY):
            return ReplicaEvidence(server=name, state="missing")
        if illegal.answer.error:
            return ReplicaEvidence(server=name, state="unreadable", error=illegal.answer.error)
        stamps = build_file_finding(self._spec.layout, entry, illegal, "audit").found_stamps
        return ReplicaEvidence(server=name, state="wrong", found_stamps=stamps)
