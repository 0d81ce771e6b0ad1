"""What the scripted files add to the reasons of a verdict."""

from collections.abc import Iterator

from stamphunt.findings.error_limit import compute_max_error_count
from stamphunt.model.evidence import RunEvidence
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Scenario, VerdictSettings

_MIN_ATTEMPT_COUNT = 3  # fewer steps of a kind may all have met a fault


def list_file_shortfalls(scenario: Scenario, evidence: RunEvidence) -> Iterator[str]:
    files, settings, limits = evidence.files, scenario.workload.files, scenario.verdict
    if files and files.blocked_calls:
        yield (
            f"{files.blocked_calls:,} call(s) on scripted files had not returned after the final "
            "audit, so they may still take effect"
        )
    if files is None or settings is None or evidence.load is None:
        return
    acknowledged_count = sum(files.steps_acknowledged.values())
    issued_count = acknowledged_count + files.steps_failed
    planned = settings.steps_per_second * min(evidence.load.seconds, scenario.duration)
    if not acknowledged_count:
        yield f"the store acknowledged no file step; the last error: {files.last_error or 'none'}"
    elif issued_count + files.steps_skipped < limits.min_load_fraction * planned:
        yield (
            f"only {issued_count:,} of {planned:,.0f} planned file steps were issued, "
            f"which is below verdict.min_load_fraction = {limits.min_load_fraction}"
        )
    elif untested := sorted(set(settings.operations or ()) - set(files.list_tested_operations())):
        yield f"workload.files.operations has {untested}, but the store acknowledged no such step"
    for kind, count in sorted(files.step_errors.items()):
        if (
            acknowledged_count
            and count >= _MIN_ATTEMPT_COUNT
            and kind not in files.steps_acknowledged
        ):
            yield f"all {count:,} file steps of the kind {kind} failed"
    fault_free = files.fault_free_steps_failed, files.fault_free_steps
    outside_faults = files.steps_failed_outside_faults, issued_count
    if reason := _describe_errors("file steps", outside_faults, fault_free, limits):
        yield f"{reason}; the last error: {files.last_error}"
    observation_count = files.observations_failed + files.observations_judged
    fault_free = files.fault_free_observations_failed, files.fault_free_observations
    outside_faults = files.observations_failed_outside_faults, observation_count
    if reason := _describe_errors("reads of scripted files", outside_faults, fault_free, limits):
        yield reason
    limit = scenario.audit.max_abandoned_read_fraction
    if files.observations_failed > limit * observation_count:
        yield (
            f"{files.observations_failed:,} observations of scripted files failed or timed out and "
            f"{files.observations_judged:,} were judged, which exceeds "
            f"audit.max_abandoned_read_fraction = {limit}"
        )


def _describe_errors(
    noun: str, outside_faults: tuple[int, int], fault_free: tuple[int, int], limits: VerdictSettings
) -> str:
    """Each pair has the failed calls and all calls. See `audit/files/errors.py`."""
    total_count = outside_faults[1]
    for failed_count, count in outside_faults, fault_free:
        if failed_count > compute_max_error_count(limits.max_error_fraction, count, total_count):
            return (
                f"{failed_count:,} of {count:,} {noun} failed or timed out outside faults and heal "
                f"windows, which exceeds verdict.max_error_fraction = {limits.max_error_fraction}"
            )
    return ""


def describe_tested_operations(spec: RunSpec, evidence: RunEvidence) -> Iterator[str]:
    if spec.scenario.workload.files and not spec.layout.script_shard_count:
        yield "scripted files were not tested, because the adapter supports no file operation"
    if (files := evidence.files) is None:
        return
    if operations := files.list_tested_operations():
        yield f"scripted files tested these operations: {', '.join(operations)}"
    if spec.contract.compare_replicas and files.scripts_audited and not files.copies_audited:
        yield "the scripted files were only read back, because the adapter located no replica"
