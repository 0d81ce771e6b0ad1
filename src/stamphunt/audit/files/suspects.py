"""Decides, with the faults on a script's own path, about its illegal answers."""

from stamphunt.audit.files.environment import FileAuditEnvironment
from stamphunt.audit.files.inspection import UNLISTED_SERVER, ScriptInspection
from stamphunt.judge.files.bounds import count_trusted_steps
from stamphunt.judge.files.counts import count_observations
from stamphunt.judge.files.entries import ScriptEntry
from stamphunt.judge.files.fault_scope import has_outage
from stamphunt.judge.files.observations import assume_outage, judge_observations
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.findings import FindingSource
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.targets.placement_client import PlacementUnavailableError


async def resolve_observation(
    environment: FileAuditEnvironment, entry: ScriptEntry, is_deferred: bool = False
) -> FileEvidence | None:
    """`entry` has one observation, which is illegal unless a fault explains it.

    Return None if the result depends on the script's servers, and the placement query has failed.
    `is_deferred` says that an earlier call has returned None.
    """
    spec, reporter = environment.spec, environment.reporter
    spans = journaled_spans = environment.get_spans(entry)
    inspection = await environment.collect_evidence(entry)
    try:  # the files may have left a faulted server since the call
        is_outdated = is_deferred and await environment.has_changed_table()
    except PlacementUnavailableError:
        return None
    located = ScriptInspection() if is_outdated else inspection
    if (observation := entry.observations[0]).needs_audit_faults:
        span, servers = observation.span, environment.list_servers(located)
        is_of_earlier_run = spec.continuation_index not in environment.journaled_spans
        recent = environment.get_recent_spans(span.begin)
        if is_of_earlier_run or has_outage(recent, span, [observation.client_index], servers):
            spans = assume_outage(spans)
    servers = environment.list_call_servers(entry, located)
    is_current = entry.continuation_index == spec.continuation_index
    if is_current and environment.is_heal_extended(observation.span, servers):
        spans = assume_outage(spans)
    answers = judge_observations(spec, entry, spans, servers)
    source: FindingSource = "read_back" if observation.is_read_back else "read"
    if findings := [reporter.build_finding(entry, item, source, inspection) for item in answers]:
        await reporter.report_findings(findings)
        return count_observations(entry.observations)
    if inspection.errors and not inspection.locations:
        known_servers = environment.list_data_servers() or {UNLISTED_SERVER}
        if any(judge_observations(spec, entry, journaled_spans, known_servers)):
            return None
    contract = spec.get_script_contract(entry.continuation_index)
    if count_trusted_steps(entry, contract, spans) < entry.completed_count:
        return count_observations(entry.observations, UncheckedReason.CRASH_BEFORE_SYNC)
    return count_observations(entry.observations, UncheckedReason.FILE_OUTAGE)
