"""The figures of one run, or of all runs of a campaign, read from an output directory."""

from collections import Counter
from collections.abc import Callable, Collection
from pathlib import Path
from statistics import median

from msgspec import Struct

from stamphunt.model.accounting import Accounting
from stamphunt.model.campaign import Campaign
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.findings import FindingGroup
from stamphunt.model.heal_times import HealTimes
from stamphunt.model.output_files import (
    CAMPAIGN_FILE,
    FINDINGS_FILE,
    SAMPLES_FILE,
    STORE_DESCRIPTION_FILE,
    VERDICT_FILE,
)
from stamphunt.model.stored_json import read_json, read_json_lines
from stamphunt.model.verdict import Outcome, Sample, Verdict
from stamphunt.report.causes import KindSummary, SequenceCounts, summarize_kinds
from stamphunt.report.finding_index import index_findings
from stamphunt.report.verdict_text import describe_risks
from stamphunt.runtime.run_directory import find_result_directory, read_spec, read_verdict
from stamphunt.runtime.waiver_checks import describe_waiver_checks

_VerdictReader = Callable[[Path], Verdict]


class ResultSummary(Struct, kw_only=True):
    """A figure that was not measured is None."""

    label: str
    verdict: Outcome
    run_count: int
    block_writes_acknowledged: int
    faults_with_effect: int
    covered_transition_count: int
    transition_count: int
    findings: list[KindSummary]
    risks: list[str]
    healed_fault_count: int
    unhealed_fault_count: int  # the heal times leave these out
    heal_p50_seconds: float | None  # the median of the runs' medians
    heal_max_seconds: float | None
    # Each run gives the median over its seconds of load. These are the medians over the runs.
    write_latency_p50_ms: float | None
    write_latency_p99_ms: float | None
    worst_write_latency_p99_ms: float | None  # of any second
    waiver_checks: list[str] = []  # the runs' later decisions
    store_description: str | None = None  # what `describe_store` printed before the first run


def read_campaign(directory: Path) -> Campaign | None:
    """Return None if `directory` is not that of a campaign."""
    path = directory / CAMPAIGN_FILE
    return read_json(path, Campaign) if path.exists() else None


def read_summary(
    directory: Path, read_result: _VerdictReader = read_verdict, failed_names: Collection[str] = ()
) -> ResultSummary:
    """`failed_names` are a campaign's runs whose failure `campaign.json` lacks."""
    if campaign := read_campaign(directory):
        names = [run.directory for run in campaign.runs]
        names = [name for name in names if (directory / name / VERDICT_FILE).exists()]
        directories = [directory / name for name in dict.fromkeys([*names, *failed_names])]
        label, outcome = campaign.settings.label, campaign.verdict
    else:
        directories = [directory]
        label, outcome = read_spec(directory).label, read_result(directory).verdict
    results = list(map(find_result_directory, directories))
    outcome = outcome if results == directories and not failed_names else "fail"
    return _summarize_runs(label or str(directory), outcome, directories, read_result)


def _summarize_runs(
    label: str, outcome: Outcome, directories: list[Path], read_result: _VerdictReader
) -> ResultSummary:
    groups: list[FindingGroup] = []
    sequence_counts: SequenceCounts = Counter()
    heal_times: list[HealTimes] = []
    coverage = FaultCoverage()
    accounting = Accounting()
    write_count = fault_count = 0
    p50_latencies, p99_latencies, worst_latencies = [], [], []
    for directory in directories:
        verdict = read_result(directory)
        results = find_result_directory(directory)
        groups += read_result(results).finding_groups
        sequence_counts += index_findings(results / FINDINGS_FILE, [], 0).sequence_counts
        heal_times.append(verdict.heal_times)
        coverage += FaultCoverage(transitions=verdict.fault_coverage.transitions)
        accounting += verdict.accounting
        write_count += verdict.counts.block_writes_acknowledged
        fault_count += verdict.coverage.faults_with_effect
        lines = read_json_lines(directory / SAMPLES_FILE, Sample)
        if samples := [sample for _, sample in lines if sample.block_writes_per_second]:
            p50_latencies.append(median(sample.write_latency_p50_ms for sample in samples))
            p99_latencies.append(median(sample.write_latency_p99_ms for sample in samples))
            worst_latencies.append(max(sample.write_latency_p99_ms for sample in samples))
    descriptions = (directory / STORE_DESCRIPTION_FILE for directory in directories)
    unhealed_count = sum(item.unhealed_fault_count for item in heal_times)
    waived_count = sum(group.count for group in groups if group.waiver is not None)
    return ResultSummary(
        risks=describe_risks(waived_count, unhealed_count, accounting, coverage),
        waiver_checks=[
            f"{path.name}: {line}" for path in directories for line in describe_waiver_checks(path)
        ],
        label=label,
        verdict=outcome,
        run_count=len(directories),
        block_writes_acknowledged=write_count,
        faults_with_effect=fault_count,
        covered_transition_count=coverage.covered_transition_count,
        transition_count=len(coverage.transitions),
        findings=summarize_kinds(groups, sequence_counts),
        healed_fault_count=sum(item.fault_count for item in heal_times),
        unhealed_fault_count=unhealed_count,
        store_description=next(
            (path.read_text("utf-8") for path in descriptions if path.exists()), None
        ),
        heal_p50_seconds=_get_median(
            [item.p50_seconds for item in heal_times if item.p50_seconds is not None]
        ),
        heal_max_seconds=max(
            (item.max_seconds for item in heal_times if item.max_seconds is not None), default=None
        ),
        write_latency_p50_ms=_get_median(p50_latencies),
        write_latency_p99_ms=_get_median(p99_latencies),
        worst_write_latency_p99_ms=max(worst_latencies, default=None),
    )


def _get_median(values: list[float]) -> float | None:
    return median(values) if values else None
