"""`campaign`, and the commands that read its results."""

import itertools
import json
import shutil
import signal
import subprocess
from xml.etree import ElementTree

import pytest

from benchmarks.support.scenarios import merge_settings
from stamphunt.deployment.campaign import combine_verdicts
from stamphunt.model.campaign import CampaignRun
from tests.support.command_line import run_stamphunt
from tests.support.runs import COMMAND, SMALL_SCENARIO, wait_until
from tests.support.unobserved import format_test_scenario


def write_scenario(directory, **settings):
    path = directory / "scenario.toml"
    path.write_text(
        format_test_scenario(merge_settings(SMALL_SCENARIO, {"duration": "4s", **settings}))
    )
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
        (["--baseline", "."], "expected a campaign's output directory"),
        (["--resume"], "--output-directory"),
        (["--resume", "--output-directory", "."], "campaign.json"),
    ],
)
def test_invalid_options_create_nothing(tmp_path, arguments, message):
    result = run_stamphunt("campaign", "quick", *arguments, exit_code=2, cwd=tmp_path)
    assert message in result.stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("command", ["validate", "campaign"])
def test_invalid_combination_of_valid_choices_is_refused_at_once(tmp_path, command):
    scenario = write_scenario(tmp_path)
    choices = ['{block_size = "64KiB"}', "{workload.write_blocks = [1, 128]}"]
    groups = (f"[[randomize]]\nchoices = [{{}}, {choice}]\n" for choice in choices)
    scenario.write_text("\n".join([scenario.read_text(), *groups]))
    result = run_stamphunt(command, scenario, exit_code=2, cwd=tmp_path)
    assert "choices of seed 2" in result.stderr and "write_blocks" in result.stderr
    assert list(tmp_path.iterdir()) == [scenario]


def test_configuration_error_of_a_run_ends_the_campaign(tmp_path):
    result = run_stamphunt(
        "campaign", "quick", "--host-config", "absent.toml", exit_code=2, cwd=tmp_path
    )
    assert "error: seed 1: " in result.stderr and "absent.toml" in result.stderr
    assert "seed 2" not in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
@pytest.mark.slow
def test_stopped_campaign_continues_without_repeating_a_run(tmp_path, signal_number):
    directory = tmp_path / "campaign"
    arguments = ["campaign", "--output-directory", directory]
    scenario = write_scenario(tmp_path, duration="6s", fault_generator={})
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


@pytest.mark.slow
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
    assert next(row for row in rows if row[:3] == ["Heal", "time,", "longest"])[-1] == "healed"
    run_stamphunt("clean", new)
    assert not (new / "seed-1/nodes").exists()


def test_baseline_of_version_0_1_is_refused_with_the_remedy(tmp_path):
    run = {"seed": 1, "directory": "seed-1", "verdict": "pass", "reasons": [], "seconds": 1}
    campaign = {"format_version": 1, "settings": {"seed_ranges": [[1, 1]]}, "runs": [run]}
    (tmp_path / "campaign.json").write_text(json.dumps(campaign))
    result = run_stamphunt("campaign", "--baseline", tmp_path, exit_code=2, cwd=tmp_path)
    assert "Run it again on the store's earlier release" in result.stderr


def extend_baseline(directory, seed_count):
    """Lengthen a baseline by seeds with every signature of `stale_read`, in high numbers."""
    campaign, run = (read_json(directory / n) for n in ("campaign.json", "seed-1/trials.json"))
    signatures = [
        {"kind": "stale_read", "source": source, "fault_location": location, "fault_actions": items}
        | {"staleness_exponent": 3, "wrong_replica_count": 3}
        for source, location, items in itertools.product(
            ["read", "read_back"], ["read_path", "stored_bytes"], [[], ["kill"]]
        )
    ]
    findings = [{"signature": signature, "count": 10_000} for signature in signatures]
    run["trials"] = [{"name": "no fault", "findings": findings}] * 50
    run["finding_counts"] = {"stale_read": 500_000 * len(findings)}
    for seed in range(2, seed_count + 1):
        run["scenario"]["seed"] = seed
        (directory / f"seed-{seed}").mkdir()
        (directory / f"seed-{seed}/trials.json").write_text(json.dumps(run))
        campaign["runs"].append(campaign["runs"][0] | {"seed": seed, "directory": f"seed-{seed}"})
    (directory / "campaign.json").write_text(json.dumps(campaign))


@pytest.mark.slow
def test_gate_fails_for_a_new_defect_which_is_then_minimized(tmp_path):
    scenario = write_scenario(
        tmp_path,
        duration="6s",
        target={"server_count": 9},
        contract={"heal_window": "3s"},
        fault_generator={"actions": ["kill"], "max_outage": "0.5s", "max_steps": 1},
    )
    old, new = tmp_path / "old", tmp_path / "new"
    options = ["campaign", scenario, "--bug=stale_replica=0.05", "--output-directory"]
    run_stamphunt(*options, old, "--seeds=1", exit_code=1)
    extend_baseline(old, 32)
    arguments = [*options, new, "--seeds=1", "--baseline", old, "--bug=torn_write=0.02"]
    output = run_stamphunt(*arguments, exit_code=1).stdout
    assert "\n  new: torn_block" in output.partition("Gate: fail")[2]
    campaign = read_json(new / "campaign.json")
    statuses = {(item["kind"], item["status"]) for item in campaign["signatures"]}
    assert statuses >= {("stale_read", "known"), ("torn_block", "new")}
    assert [run["seed"] for run in campaign["runs"]][:2] == [1, 33]
    before, after = (read_json(item / "seed-1/trials.json")["templates"] for item in (old, new))
    assert next(iter(before.items())) in after.items()
    assert ElementTree.parse(new / "junit.xml").find(".//*[@name='gate']/failure") is not None

    # The state after a crash between the end of a run and the saving of its result.
    interrupted = {"runs": campaign["runs"][:-1], "is_finished": False, "gate": "pending"}
    (new / "campaign.json").write_text(json.dumps(campaign | interrupted))
    run_stamphunt("campaign", "--resume", "--output-directory", new, exit_code=1)
    assert read_json(new / "campaign.json")["signatures"] == campaign["signatures"]

    result = json.loads(run_stamphunt("minimize", new, "--json").stdout)
    assert "torn_block" in result["kinds"] and result["hit_count"]
    assert (new / "minimal.toml").read_text().count("[[faults]]") == result["fault_count"] == 0
    arguments = ["run", new / "minimal.toml", "--output-directory", tmp_path / "minimal"]
    assert "torn_block" in run_stamphunt(*arguments, exit_code=1).stdout


@pytest.mark.slow
def test_stop_on_fail_ends_the_load_the_faults_and_the_heal_window(tmp_path):
    fault = {"at": "0s", "nodes": [0], "duration": "1h"}
    scenario = write_scenario(
        tmp_path, duration="2h", contract={"heal_window": "1h"}, faults=[fault]
    )
    directory = tmp_path / "campaign"
    arguments = ["--bug=stale_replica=0.1", "--stop-on-fail", "--output-directory", directory]
    run_stamphunt("campaign", scenario, *arguments, exit_code=1, timeout=300)
    verdict = read_json(directory / "seed-1/verdict.json")
    assert verdict["phase"] == "done" and not verdict["archive_error"]
    assert [bool(event["end_seconds"]) for event in verdict["faults"]] == [True]
    assert "stale_read" in run_stamphunt("check", directory / "seed-1", exit_code=1).stdout


@pytest.mark.slow
def test_campaign_directory_works_with_status_finish_and_clean(tmp_path):
    scenario = write_scenario(tmp_path, duration="1h", verdict={"min_fault_coverage": 0.5})
    (hooks := tmp_path / "hooks.toml").write_text('describe_store = "echo version 7"')
    directory = tmp_path / "campaign"
    arguments = ["campaign", scenario, "--host-config", hooks, "--output-directory", directory]

    def count_writes():
        counts = read_json(directory / "seed-1/status.json").get("counts", {})
        return counts.get("block_writes_acknowledged", 0)

    with subprocess.Popen([*COMMAND, *arguments]) as process:
        try:
            wait_until(lambda: count_writes() > 1000)
            assert "seed-1: load" in run_stamphunt("status", directory, exit_code=3).stdout
            assert "still running" in run_stamphunt("clean", directory, exit_code=2).stderr
            campaign = json.loads(run_stamphunt("finish", directory, "--json", exit_code=3).stdout)
        finally:
            process.terminate()
    assert campaign["is_finished"] and [run["verdict"] for run in campaign["runs"]] == ["pass"]
    assert campaign["verdict"] == "inconclusive" and "min_fault_coverage" in campaign["reasons"][0]

    shutil.copytree(directory, other := tmp_path / "other")
    (other / "seed-1/store.txt").write_text("version 8\n")
    assert "-version 7\n+version 8" in run_stamphunt("compare", directory, other).stdout
