"""Runs or campaigns side by side, as a table of plain text."""

import difflib
from collections import Counter
from collections.abc import Sequence

from stamphunt.model.units import format_duration
from stamphunt.report.summary import ResultSummary

_MAX_SEQUENCE_ROWS = 5


def list_figures(summary: ResultSummary) -> dict[str, str]:
    unhealed_count, healed_count = summary.unhealed_fault_count, summary.healed_fault_count
    median_text = _format_time(summary.heal_p50_seconds)
    if unhealed_count:  # each of them is longer than any measured time
        median_text = f"at least {median_text}" if unhealed_count < healed_count else "not healed"
    return {
        "Runs": f"{summary.run_count:,}",
        "Block writes acknowledged": f"{summary.block_writes_acknowledged:,}",
        "Faults under writes": f"{summary.faults_with_effect:,}",
        "Fault transitions covered": f"{summary.covered_transition_count:,} of "
        f"{summary.transition_count:,}",
        "Faults not healed": f"{unhealed_count:,} of {unhealed_count + healed_count:,}",
        "Heal time, median": median_text,
        "Heal time, longest": "not healed"
        if unhealed_count
        else _format_time(summary.heal_max_seconds),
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
    table = [
        "  ".join([name.ljust(name_width), *map(str.rjust, cells, widths)]) for name, *cells in rows
    ]
    checks = [line for summary in summaries for line in summary.waiver_checks]
    return [*table, *checks, *_describe_store_changes(*summaries)]


def _describe_store_changes(old: ResultSummary, new: ResultSummary) -> list[str]:
    if old.store_description is None and new.store_description is None:
        return []
    old_lines, new_lines = ((item.store_description or "").splitlines() for item in (old, new))
    lines = list(difflib.unified_diff(old_lines, new_lines, old.label, new.label, n=0, lineterm=""))
    return ["", f"The store's description {'differs:' if lines else 'is the same.'}", *lines]


def _format_time(value: float | None, seconds_per_unit: float = 1.0) -> str:
    return "not measured" if value is None else format_duration(value * seconds_per_unit)
