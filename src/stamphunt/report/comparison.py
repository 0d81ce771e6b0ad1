"""Runs or campaigns side by side, as a table of plain text."""

from collections import Counter
from collections.abc import Sequence

from stamphunt.model.units import format_duration
from stamphunt.report.summary import ResultSummary

_MAX_SEQUENCE_ROWS = 5


def list_figures(summary: ResultSummary) -> dict[str, str]:
    return {
        "Runs": f"{summary.run_count:,}",
        "Block writes acknowledged": f"{summary.block_writes_acknowledged:,}",
        "Faults under writes": f"{summary.faults_with_effect:,}",
        "Fault transitions covered": f"{summary.covered_transition_count:,} of "
        f"{summary.transition_count:,}",
        "Heal time, median": _format_time(summary.heal_p50_seconds),
        "Heal time, longest": _format_time(summary.heal_max_seconds),
        "Write latency p50, median second": _format_time(summary.write_latency_p50_ms, 1e-3),
        "Write latency p99, median second": _format_time(summary.write_latency_p99_ms, 1e-3),
        "Write latency p99, worst second": _format_time(summary.worst_write_latency_p99_ms, 1e-3),
        "Findings": f"{sum(item.count for item in summary.findings):,}",
    }


def describe_comparison(summaries: Sequence[ResultSummary]) -> list[str]:
    figures = [list_figures(summary) for summary in summaries]
    rows = [
        ["", *(summary.label for summary in summaries)],
        ["Verdict", *(summary.verdict for summary in summaries)],
        *([name, *(column[name] for column in figures)] for name in figures[0]),
    ]
    columns = [{item.kind: item for item in summary.findings} for summary in summaries]
    for kind in dict.fromkeys(kind for column in columns for kind in column):
        items = [column.get(kind) for column in columns]
        rows.append([f"  {kind}", *(f"{item.count if item else 0:,}" for item in items)])
        counts = [Counter(item.sequence_counts if item else {}) for item in items]
        for name, _ in sum(counts, Counter[str]()).most_common(_MAX_SEQUENCE_ROWS):
            rows.append([f"    after {name}", *(f"{column[name]:,}" for column in counts)])
    name_width, *widths = (max(map(len, column)) for column in zip(*rows, strict=True))
    return [
        "  ".join([name.ljust(name_width), *map(str.rjust, cells, widths)]) for name, *cells in rows
    ]


def _format_time(value: float | None, seconds_per_unit: float = 1.0) -> str:
    return "not measured" if value is None else format_duration(value * seconds_per_unit)
