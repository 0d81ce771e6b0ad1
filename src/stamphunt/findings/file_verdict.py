"""What the scripted files add to the reasons of a verdict."""

from collections.abc import Iterator

from stamphunt.model.evidence import RunEvidence
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Scenario

_MIN_ATTEMPT_COUNT = 3  # fewer steps of a kind may all have met a fault


def list_file_shortfalls(scenario: Scenario, evidence: RunEvidence) -> Iterator[str]:
    files, settings, limits = evidence.files, scenario.workload.files, scenario.verdict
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
    if files.steps_failed_outside_faults > limits.max_error_fraction * issued_count:
        yield (
            f"{files.steps_failed_outside_faults:,} of {issued_count:,} file steps failed or timed "
            "out outside faults and heal windows, which exceeds verdict.max_error_fraction = "
            f"{limits.max_error_fraction}; the last error: {files.last_error}"
        )
    limit = scenario.audit.max_abandoned_read_fraction
    if files.observations_failed > limit * (files.observations_failed + files.observations_judged):
        yield (
            f"{files.observations_failed:,} observations of scripted files failed or timed out and "
            f"{files.observations_judged:,} were judged, which exceeds "
            f"audit.max_abandoned_read_fraction = {limit}"
        )


def describe_tested_operations(spec: RunSpec, evidence: RunEvidence) -> Iterator[str]:
    if spec.scenario.workload.files and not spec.layout.script_shard_count:
        yield "scripted files were not tested, because the adapter supports no file operation"
    if (files := evidence.files) is None:
        return
    if operations := files.list_tested_operations():
        yield f"scripted files tested these operations: {', '.join(operations)}"
    if spec.contract.compare_replicas and files.scripts_audited and not files.copies_audited:
        yield "the scripted files were only read back, because the adapter located no replica"
