"""`campaign`, and the commands that read its results."""

import json
import signal
import subprocess
from xml.etree import ElementTree

import pytest

from benchmarks.support.scenarios import format_scenario, merge_settings
from stamphunt.deployment.campaign import combine_verdicts
from stamphunt.model.campaign import CampaignRun
from tests.support.command_line import run_stamphunt
from tests.support.runs import COMMAND, SMALL_SCENARIO, wait_until


def write_scenario(directory, **settings):
    path = directory / "scenario.toml"
    path.write_text(format_scenario(merge_settings(SMALL_SCENARIO, {"duration": "4s", **settings})))
    return path


def read_json(path):
    return json.loads(path.read_text()) if path.exists() else {}


@pytest.mark.parametrize(
    ("outcomes", "is_finished", "expected"),
    [
        (["pass", "pass"], True, "pass"),
        (["pass", "pass"], False, "pending"),
        ([], True, "pending"),
        (["pass", "pending"], True, "pending"),
        (["pending", "inconclusive", "pass"], True, "inconclusive"),
        (["inconclusive", "fail", "pass"], False, "fail"),
    ],
)
def test_campaign_has_the_worst_verdict_of_its_runs(outcomes, is_finished, expected):
    runs = [
        CampaignRun(seed=seed, directory="", verdict=outcome, reasons=[], seconds=1)
        for seed, outcome in enumerate(outcomes)
    ]
    assert combine_verdicts(runs, is_finished)[0] == expected


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--seeds", "5-1"], "descending range"),
        (["--seeds", "1-5,3"], "a seed twice"),
        (["--seeds", "1-"], "is not an integer"),
        (["--budget", "soon"], "--budget"),
        (["--budget", "0s"], "more than 0 s"),
        (["--jobs", "0"], "--jobs = 0"),
        (["--jobs", "2", "--host-config", "hooks.toml"], "cannot be combined"),
        (["--bug", "lost_seal"], "lost_heal"),
        (["--resume"], "--output-directory"),
        (["--resume", "--output-directory", "."], "campaign.json"),
    ],
)
def test_invalid_options_create_nothing(tmp_path, arguments, message):
    result = run_stamphunt("campaign", "quick", *arguments, exit_code=2, cwd=tmp_path)
    assert message in result.stderr
    assert not list(tmp_path.iterdir())


def test_configuration_error_of_a_run_ends_the_campaign(tmp_path):
    result = run_stamphunt(
        "campaign", "quick", "--host-config", "absent.toml", exit_code=2, cwd=tmp_path
    )
    assert "error: seed 1: " in result.stderr and "absent.toml" in result.stderr
    assert "seed 2" not in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_stopped_campaign_continues_without_repeating_a_run(tmp_path, signal_number):
    directory = tmp_path / "campaign"
    arguments = ["campaign", "--output-directory", directory]
    # With five servers, one long outage of a set fails half of the reads, which is `inconclusive`.
    generator = {"actions": ["kill"]}
    scenario = write_scenario(
        tmp_path, duration="12s", target={"server_count": 12}, fault_generator=generator
    )
    with subprocess.Popen([*COMMAND, *arguments, scenario, "--seeds", "3,7"]) as process:
        try:
            wait_until(
                lambda: read_json(directory / "seed-7/status.json").get("phase") == "heal_window"
            )
        finally:
            process.send_signal(signal_number)
    assert read_json(directory / "campaign.json")["verdict"] == "pending"
    first, second = (read_json(directory / name / "run.json") for name in ("seed-3", "seed-7"))

    campaign = json.loads(run_stamphunt(*arguments, "--resume", "--json").stdout)
    assert campaign == read_json(directory / "campaign.json")
    assert [(run["seed"], run["verdict"]) for run in campaign["runs"]] == [(3, "pass"), (7, "pass")]
    verdicts = [
        read_json(directory / run["directory"] / "verdict.json") for run in campaign["runs"]
    ]
    assert [int(item["run_id"], 16) for item in verdicts] == [
        spec["layout"]["run_id"] for spec in (first, second)
    ]
    assert second["earlier_coverage"] == verdicts[0]["fault_coverage"]
    *parts, total = (
        sum(cell["count"] for cell in item["fault_coverage"]["transitions"])
        for item in (*verdicts, campaign)
    )
    assert total == sum(parts) and all(parts)
    assert ElementTree.parse(directory / "junit.xml").getroot().get("tests") == "3"
    assert "Fault coverage" in (directory / "report.html").read_text()


def test_releases_are_compared_by_their_campaigns(tmp_path):
    scenario = write_scenario(tmp_path, faults=[{"at": "1s", "nodes": [0], "duration": "2s"}])
    old, new = tmp_path / "old", tmp_path / "new"
    run_stamphunt("campaign", scenario, "--budget=1s", "--label=1.0", "--output-directory", old)
    assert len(read_json(old / "campaign.json")["runs"]) == 1
    assert (old / "seed-1/history").exists() and not (old / "seed-1/nodes").exists()
    options = ["--bug=lost_heal=0.5", "--stop-on-fail", "--label=<b>2.0", "--output-directory", new]
    output = run_stamphunt("campaign", scenario, *options, exit_code=1).stdout
    assert "fail in 1 of 1 run (seed 1)" in output and "after kill" in output
    assert (new / "seed-1/nodes").exists()
    assert "&lt;b&gt;2.0" in (new / "report.html").read_text()
    assert ElementTree.parse(new / "junit.xml").getroot().get("failures") == "2"

    before, after = json.loads(run_stamphunt("compare", old, new / "seed-1", "--json").stdout)[
        "results"
    ]
    assert (before["label"], before["verdict"], before["findings"]) == ("1.0", "pass", [])
    assert before["heal_max_seconds"] > 0 and before["write_latency_p50_ms"] > 0
    finding_count = read_json(new / "seed-1/verdict.json")["finding_count"]
    assert sum(item["count"] for item in after["findings"]) == finding_count > 0
    rows = [line.split() for line in run_stamphunt("compare", old, new).stdout.splitlines()]
    assert rows[:2] == [["1.0", "<b>2.0"], ["Verdict", "pass", "fail"]]
    assert ["Findings", "0", f"{finding_count:,}"] in rows
