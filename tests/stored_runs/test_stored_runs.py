"""Every later release opens these saved runs. Add one per format version, and never change one."""

import json
import shutil
from pathlib import Path

import pytest

from benchmarks.support.scenarios import read_json_lines
from stamphunt.report.files import write_reports
from tests.support.runs import run_command


@pytest.mark.parametrize("name", ["format-1"])
def test_stored_run_opens_whole(name, tmp_path):
    directory = shutil.copytree(Path(__file__).parent / name, tmp_path / "run")
    stored = read_json_lines(directory / "findings.jsonl")
    assert json.loads(run_command("status", directory, "--json").stdout)["finding_count"] == 15

    checked = json.loads(run_command("check", directory, "--json").stdout)["findings"]
    for key in ("kind", "file", "block", "found_bytes"):
        assert sorted(item[key] for item in checked) == sorted(item[key] for item in stored)

    explanation = run_command("explain", directory, "f0", 313, "--json")
    assert json.loads(explanation.stdout)["operations"]
    events = list(map(json.loads, run_command("export", directory).stdout.splitlines()))
    assert sum((event["type"], event["f"]) == ("invoke", "read") for event in events) == 301
    write_reports(directory)
    assert stored[0]["file"] in (directory / "report.html").read_text()
