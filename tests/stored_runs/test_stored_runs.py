"""Every later release opens these saved runs. Add one per format version, and never change one."""

import json
import shutil
from pathlib import Path

import pytest

from benchmarks.support.scenarios import read_json_lines
from stamphunt.report.files import write_reports
from tests.support.runs import run_command


@pytest.mark.parametrize(
    ("name", "finding_count", "read_count"),
    [
        ("format-1", 15, 301),
        ("checkpoint-2", 16, 414),
        ("history-2", 53, 390),
        ("scripts-2", 52, 383),
    ],
)
def test_stored_run_opens_whole(name, finding_count, read_count, tmp_path):
    directory = shutil.copytree(Path(__file__).parent / name, tmp_path / "run")
    stored = read_json_lines(directory / "findings.jsonl")
    assert (
        json.loads(run_command("status", directory, "--json").stdout)["finding_count"]
        == finding_count
    )

    checked = json.loads(run_command("check", directory, "--json").stdout)["findings"]
    for key in ("kind", "file", "block", "found_bytes"):
        assert sorted(item[key] for item in checked) == sorted(item[key] for item in stored)

    examples = {"steps" if item.get("script") else "operations": item for item in reversed(stored)}
    for key, item in examples.items():
        explanation = run_command("explain", directory, item["file"], item["block"], "--json")
        assert json.loads(explanation.stdout)[key]
    events = list(map(json.loads, run_command("export", directory).stdout.splitlines()))
    assert sum((event["type"], event["f"]) == ("invoke", "read") for event in events) == read_count
    counts = json.loads((directory / "verdict.json").read_text())["counts"]
    steps = [step for event in events if event["f"] == "script" for step in event["steps"]]
    assert sum(step["outcome"] == "acknowledged" for step in steps) == counts.get(
        "file_steps_acknowledged", 0
    )
    assert sum(event["f"] == "observation" for event in events) == counts.get(
        "file_observations_judged", 0
    )
    write_reports(directory)
    assert stored[0]["file"] in (directory / "report.html").read_text()
