"""`stamphunt check` and `stamphunt export`."""

import sys
import time
from argparse import Namespace
from pathlib import Path

from stamphunt.cli.output import print_json, print_lines, stop_on_closed_pipe
from stamphunt.model.check_result import CheckResult, HistoryFinding
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.findings import Finding
from stamphunt.model.output_files import VERDICT_FILE
from stamphunt.model.scenario import Consistency
from stamphunt.model.scenario_file import load_waivers
from stamphunt.model.toml_file import format_value
from stamphunt.model.verdict import EXIT_CODES
from stamphunt.model.waiver_check import WaiverCheck
from stamphunt.report.finding_text import describe_finding
from stamphunt.report.verdict_text import describe_outcome, format_count, join_limited, limit_lines
from stamphunt.runtime.waiver_checks import describe_waiver_checks, save_waiver_check

_MAX_LISTED_FINDINGS = 10
_MAX_EXPECTED_VALUES = 6


def check_history(arguments: Namespace) -> int:
    consistency: Consistency = arguments.consistency or "regular"  # of a file
    if arguments.waivers:
        result = _check_with_waivers(arguments.history, arguments.waivers)
    elif str(arguments.history) == "-":
        from stamphunt.archive.jsonl import check_history_stream

        result = check_history_stream(sys.stdin.buffer, "standard input", consistency)
    elif arguments.history.is_dir():
        from stamphunt.archive.saved import check_saved_run

        result = check_saved_run(arguments.history, arguments.consistency)
        result.warnings = describe_waiver_checks(arguments.history)
    else:
        from stamphunt.archive.jsonl import check_history_file

        result = check_history_file(arguments.history, consistency)
    if arguments.json:
        print_json(result)
    else:
        print_lines(describe_result(result))
    return EXIT_CODES[result.verdict]


def _check_with_waivers(run_directory: Path, waivers_path: Path) -> CheckResult:
    """There is no result unless the run's reports show it."""
    from stamphunt.archive.saved import check_saved_run
    from stamphunt.report.files import write_reports

    if not run_directory.is_dir():
        raise ConfigurationError(f"--waivers needs a run's output directory, not {run_directory}")
    waivers = load_waivers(waivers_path)
    result = check_saved_run(run_directory, waivers=waivers)
    check = WaiverCheck(
        unix_seconds=time.time(),
        waivers=waivers,
        verdict=result.verdict,
        reasons=result.reasons,
        finding_groups=result.finding_groups,
    )
    try:
        save_waiver_check(run_directory, check)
        if (run_directory / VERDICT_FILE).exists():
            write_reports(run_directory)
    except OSError as error:
        raise ConfigurationError(
            f"--waivers must record its decision in {run_directory}: {error.strerror}"
        ) from error
    result.warnings = describe_waiver_checks(run_directory)
    return result


def print_history(arguments: Namespace) -> int:
    from stamphunt.archive.export import export_history

    with stop_on_closed_pipe():
        export_history(arguments.directory, sys.stdout.buffer)
    return 0


def describe_result(result: CheckResult) -> list[str]:
    """Show the first finding in full, and the headings of the next few."""
    blocks = [_describe_finding(item) for item in result.findings[:_MAX_LISTED_FINDINGS]]
    lines = [*blocks[0], ""] if blocks else []
    if len(blocks) > 1:
        lines += [block[0] for block in blocks[1:]]
        if result.finding_count > len(blocks):
            lines.append(f"... and {result.finding_count - len(blocks):,} more; see --json")
        lines.append("")
    return [
        *lines,
        *describe_outcome(result.verdict, result.reasons),
        f"{format_count(result.operation_count, 'block operation')} judged as "
        f"{result.consistency}, {format_count(result.finding_count, 'finding')}",
        *limit_lines([f"Warning: {text}" for text in result.warnings]),
    ]


def _describe_finding(finding: Finding | HistoryFinding) -> list[str]:
    if isinstance(finding, Finding):
        return describe_finding(finding)
    expected = [format_value(value) for value in finding.expected_values]
    lines = [
        f"{finding.kind} in {finding.file}, block {finding.block}, at line {finding.line}",
        f"  {finding.summary}",
        f"  Expected  {join_limited(expected, _MAX_EXPECTED_VALUES)}",
        f"  Found     {format_value(finding.found_value)}",
    ]
    for index, item in enumerate(finding.operations):
        fence = f", fenced at line {item.fence_line}" if item.fence_line else ""
        lines.append(
            f"  {'' if index else 'History':<10}lines {item.invoke_line}-"
            f"{item.completion_line or ''}: process {item.process} {item.f} "
            f"{format_value(item.value)}: {item.outcome}{fence}"
        )
    return lines
