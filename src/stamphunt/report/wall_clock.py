"""Findings and faults with wall-clock times, so that they can be matched with a store's logs."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime

from stamphunt.model.fault_event import FaultEvent, WallClockAnchor
from stamphunt.model.findings import Finding
from stamphunt.model.verdict import Verdict
from stamphunt.report.finding_text import describe_finding, describe_operation
from stamphunt.report.verdict_text import describe_fault


def format_unix_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).isoformat(timespec="microseconds")


def format_run_time(verdict: Verdict, run_seconds: float) -> str:
    """Use the coordinator's wall clock, or run seconds if the run did not record it."""
    anchors = verdict.wall_clock_anchors
    if not anchors:
        return f"{run_seconds:.3f} s"
    anchor = anchors[
        max(0, bisect_right(anchors, run_seconds, key=lambda item: item.run_seconds) - 1)
    ]
    return format_unix_time(anchor.unix_seconds + run_seconds - anchor.run_seconds)


def format_run_clock(run_seconds: float) -> str:
    """The time axis of the report: hours, minutes and seconds since the start of the run."""
    minutes, milliseconds = divmod(round(abs(run_seconds) * 1000), 60_000)
    sign = "-" * (run_seconds < 0)
    return f"{sign}{minutes // 60}:{minutes % 60:02}:{milliseconds / 1000:06.3f}"


def convert_to_run_seconds(anchors: Sequence[WallClockAnchor], unix_seconds: float) -> float:
    """`anchors` must not be empty. The result is as exact as the machines' wall clocks agree."""
    anchor = next((a for a in reversed(anchors) if a.unix_seconds <= unix_seconds), anchors[0])
    return anchor.run_seconds + unix_seconds - anchor.unix_seconds


def describe_timed_faults(verdict: Verdict, events: Iterable[FaultEvent]) -> Iterator[str]:
    for event in events:
        begin = format_run_time(verdict, event.begin_seconds)
        end = "no end" if event.end_seconds is None else format_run_time(verdict, event.end_seconds)
        yield f"{begin} to {end}  {describe_fault(event)}"


def describe_timed_findings(verdict: Verdict, findings: Iterable[Finding]) -> Iterator[str]:
    for finding in findings:
        yield from describe_finding(finding)
        yield f"  Reported  {format_run_time(verdict, finding.seconds)}"
        yield "  Timeline  in UTC, by the wall clock of each machine"
        yield from (f"    {time}  {text}" for time, text in _list_events(verdict, finding))
        yield ""


def _list_events(verdict: Verdict, finding: Finding) -> list[tuple[str, str]]:
    """Return the begin and the end of each fault, write and read, by time."""
    events = []
    for fault in finding.faults:
        for seconds, verb in (fault.begin_seconds, "begins"), (fault.end_seconds, "ends"):
            if seconds is not None:
                time = format_run_time(verdict, seconds)
                events.append((time, f"{fault.action} on {fault.node} {verb}"))
    for operation in finding.operations:
        if timing := operation.timing:
            name = f"{operation.type} {operation.writer}:{operation.sequence}"
            events.append((format_unix_time(timing.issued_unix_seconds), f"{name} issued"))
            if (seconds := timing.completed_unix_seconds) is not None:
                events.append((format_unix_time(seconds), describe_operation(operation)))
    if finding.script_begin_seconds is not None:
        events.append((format_run_time(verdict, finding.script_begin_seconds), "the script begins"))
    return sorted(events, key=lambda event: (len(event[0]), event[0]))
