"""Writes `report.html` and `junit.xml` from the other files of a run's output directory."""

from pathlib import Path

from msgspec import json

from stamphunt.model.run import RunSpec
from stamphunt.model.verdict import Sample, Verdict
from stamphunt.report.finding_index import index_findings, read_json_lines
from stamphunt.report.html import render_report
from stamphunt.report.junit import render_junit
from stamphunt.runtime.disk import replace_file

MAX_SHOWN_FINDINGS = 48


def write_reports(directory: Path) -> None:
    spec = json.decode((directory / "run.json").read_bytes(), type=RunSpec)
    verdict = json.decode((directory / "verdict.json").read_bytes(), type=Verdict)
    index = index_findings(directory / "findings.jsonl", verdict.finding_groups, MAX_SHOWN_FINDINGS)
    replace_file(directory / "junit.xml", render_junit(verdict, index.examples))
    samples = (sample for _, sample in read_json_lines(directory / "samples.jsonl", Sample))
    replace_file(directory / "report.html", render_report(spec, verdict, index, samples).encode())
