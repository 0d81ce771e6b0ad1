"""Findings and faults with wall-clock times, so that they can be matched with a store's logs."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime

from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.findings import Finding
from stamphunt.model.verdict import Verdict
from stamphunt.report.finding_text import describe_finding
from stamphunt.report.verdict_text import describe_fault


def format_unix_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).isoformat(timespec="milliseconds")


def format_run_time(verdict: Verdict, run_seconds: float) -> str:
    """Use the coordinator's wall clock, or run seconds if the run did not record it."""
    anchors = verdict.wall_clock_anchors
    if not anchors:
        return f"{run_seconds:.3f} s"
    anchor = anchors[
        max(0, bisect_right(anchors, run_seconds, key=lambda item: item.run_seconds) - 1)
    ]
    return format_unix_time(anchor.unix_seconds + run_seconds - anchor.run_seconds)


def describe_timed_faults(verdict: Verdict, events: Iterable[FaultEvent]) -> Iterator[str]:
    for event in events:
        begin = format_run_time(verdict, event.begin_seconds)
        end = "no end" if event.end_seconds is None else format_run_time(verdict, event.end_seconds)
        yield f"{begin} to {end}  {describe_fault(event)}"


def describe_timed_findings(verdict: Verdict, findings: Iterable[Finding]) -> Iterator[str]:
    for finding in findings:
        yield from describe_finding(finding)
        yield f"  Reported  {format_run_time(verdict, finding.seconds)}"
        yield from (
            f"  Fault     {line}" for line in describe_timed_faults(verdict, finding.faults)
        )
        yield ""
