"""Decides, with the faults on a script's own path, about its illegal answers."""

from stamphunt.audit.files.environment import FileAuditEnvironment
from stamphunt.audit.files.inspection import UNLISTED_SERVER, ScriptInspection
from stamphunt.judge.files.counts import count_replies
from stamphunt.judge.files.entries import ScriptEntry
from stamphunt.judge.files.excuses import count_excused_reply
from stamphunt.judge.files.fault_scope import has_outage, list_replica_sets
from stamphunt.judge.files.observations import assume_outage, judge_observations
from stamphunt.model.findings import FindingSource
from stamphunt.model.obligations import ObligationResult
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
    (observation,) = entry.observations
    spans = journaled_spans = environment.get_spans(entry)
    inspection = await environment.collect_evidence(entry)
    try:  # the files may have left a faulted server since the call
        is_outdated = is_deferred and await environment.has_changed_table()
    except PlacementUnavailableError:
        return None
    located = ScriptInspection() if is_outdated else inspection
    if observation.needs_audit_faults:
        span, servers = observation.span, environment.list_servers(located)
        is_of_earlier_run = spec.continuation_index not in environment.journaled_spans
        recent = environment.get_recent_spans(span.begin)
        if is_of_earlier_run or has_outage(recent, span, [observation.client_index], servers):
            spans = assume_outage(spans)
    servers = set(observation.servers) or environment.list_call_servers(entry, located)
    is_current = entry.continuation_index == spec.continuation_index
    if is_current and environment.is_heal_extended(observation.span, servers):
        spans = assume_outage(spans)
    answers = judge_observations(spec, entry, spans, servers)
    source: FindingSource = "read_back" if observation.is_read_back else "read"
    if findings := [reporter.build_finding(entry, item, source, inspection) for item in answers]:
        await reporter.report_findings(findings)
        return count_replies([observation.is_during_fault], ObligationResult.VIOLATED)
    if inspection.errors and not inspection.locations:
        known_servers = environment.list_data_servers() or {UNLISTED_SERVER}
        if any(judge_observations(spec, entry, journaled_spans, known_servers)):
            return None
    own_sets = list_replica_sets(located.locations.values(), spec.contract.replica_count)
    if observation.servers:
        own_sets = (observation.servers,)
    return count_excused_reply(spec, entry, spans, own_sets, environment.get_directory_sets())
