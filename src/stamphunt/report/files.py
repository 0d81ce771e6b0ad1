"""Writes `report.html` and `junit.xml` from the other files of a run's output directory."""

from pathlib import Path

from msgspec import json

from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.output_files import (
    FAULTS_FILE,
    FINDINGS_FILE,
    JUNIT_FILE,
    REPORT_FILE,
    SAMPLES_FILE,
    SPEC_FILE,
    VERDICT_FILE,
)
from stamphunt.model.run import RunSpec
from stamphunt.model.stored_json import read_json_lines
from stamphunt.model.verdict import Sample, Verdict
from stamphunt.report.finding_index import FindingIndex, index_findings
from stamphunt.report.html import render_report
from stamphunt.report.junit import render_junit
from stamphunt.runtime.disk import replace_file
from stamphunt.runtime.waiver_checks import add_waiver_checks

MAX_SHOWN_FINDINGS = 48


def write_reports(directory: Path) -> None:
    verdict = json.decode((directory / VERDICT_FILE).read_bytes(), type=Verdict)
    verdict = add_waiver_checks(directory, verdict)
    index = _index_findings(directory, verdict)
    replace_file(directory / JUNIT_FILE, render_junit(verdict, index.examples))
    replace_file(directory / REPORT_FILE, _render_files(directory, verdict, index))


def render_status_report(directory: Path, status: Verdict) -> bytes:
    """Return the report of a run that may still be running."""
    return _render_files(directory, status, _index_findings(directory, status))


def _index_findings(directory: Path, verdict: Verdict) -> FindingIndex:
    return index_findings(directory / FINDINGS_FILE, verdict.finding_groups, MAX_SHOWN_FINDINGS)


def _render_files(directory: Path, verdict: Verdict, index: FindingIndex) -> bytes:
    spec = json.decode((directory / SPEC_FILE).read_bytes(), type=RunSpec)
    samples = (sample for _, sample in read_json_lines(directory / SAMPLES_FILE, Sample))
    listed_ids = {event.id for event in verdict.faults}
    archived = read_json_lines(directory / FAULTS_FILE, FaultEvent)
    older = (event for _, event in archived if event.id not in listed_ids)
    return render_report(spec, verdict, index, samples, older).encode()
