"""A fault that a run could not undo, and campaigns whose runs end early."""

import json
import os
import signal
import subprocess
from xml.etree import ElementTree

import pytest

from benchmarks.support.scenarios import format_scenario
from tests.end_to_end.test_release_cycle import create_posix_settings
from tests.end_to_end.test_stopped_runs import read_status
from tests.support.command_line import run_stamphunt
from tests.support.runs import COMMAND, run_command, wait_until
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow


def write_scenario(directory, duration, **changes):
    (store := directory / "store").mkdir()
    path = directory / "scenario.toml"
    path.write_text(format_test_scenario(create_posix_settings(store, duration) | changes))
    return path


def write_fault_files(directory, fault_duration):
    """The file `down` stands for the fault. It can be undone once the file `repaired` exists."""
    fault = {"at": "0.5s", "action": "kill", "nodes": [0], "duration": fault_duration}
    scenario = write_scenario(directory, "3s", faults=[fault], audit={"final_timeout": "2s"})
    hooks = {
        "kill": f"touch {directory}/down",
        "restart": f"test -e {directory}/repaired && rm -f {directory}/down",
    }
    (host_config := directory / "hooks.toml").write_text(format_scenario({"hooks": hooks}))
    return scenario, f"--host-config={host_config}"


def test_stuck_fault_is_undone_only_with_its_hooks(tmp_path):
    scenario, host_config = write_fault_files(tmp_path, "1s")
    directory = tmp_path / "run"
    run_stamphunt("run", scenario, host_config, "--output-directory", directory, exit_code=3)
    (tmp_path / "repaired").touch()
    run_stamphunt("verify", directory, exit_code=2)
    assert "not been undone" in run_stamphunt("clean", directory, exit_code=2).stderr
    run_stamphunt("finish", directory, host_config, exit_code=3)
    assert not (tmp_path / "down").exists()
    assert "own verdict stays inconclusive" in run_command("verify", directory).stdout
    run_stamphunt("clean", directory)


def test_campaign_undoes_the_fault_of_a_crashed_run(tmp_path):
    scenario, host_config = write_fault_files(tmp_path, "100s")
    directory = tmp_path / "campaign"
    (tmp_path / "repaired").touch()
    arguments = ["campaign", scenario, host_config, "--seeds=1", "--output-directory", directory]
    with subprocess.Popen([*COMMAND, *arguments]):
        wait_until((tmp_path / "down").exists)
        os.kill(int((directory / "seed-1/lock").read_text()), signal.SIGKILL)
    assert not (tmp_path / "down").exists()


def test_campaign_starts_no_run_on_a_server_that_is_still_faulted(tmp_path):
    scenario, host_config = write_fault_files(tmp_path, "1s")
    directory = tmp_path / "campaign"
    arguments = [scenario, host_config, "--seeds=1-2", "--output-directory", directory]
    assert "could not undo" in run_stamphunt("campaign", *arguments, exit_code=2).stderr
    assert not (directory / "seed-2").exists()


def test_campaign_continues_a_failing_run_that_was_interrupted(tmp_path):
    scenario, directory = write_scenario(tmp_path, "1h"), tmp_path / "campaign"

    def damage_file():
        with next(tmp_path.glob("store/*/f0")).open("r+b") as stream:
            stream.write(b"X" * 65536)
        return read_status(directory / "seed-1")["verdict"] == "fail"

    arguments = ["campaign", scenario, "--seeds=1", "--output-directory", directory]
    with subprocess.Popen([*COMMAND, *arguments]) as process:
        try:
            wait_until(lambda: read_status(directory / "seed-1").get("phase") == "load")
            wait_until(damage_file)
        finally:
            process.terminate()
    assert process.returncode == 1
    assert "has no replay.toml" in run_stamphunt("bundle", directory).stdout
    campaign = json.loads(run_stamphunt("finish", directory, "--json", exit_code=1).stdout)
    assert campaign["is_finished"] and (directory / "seed-1/replay.toml").exists()
    assert "no seed was started after" in campaign["reasons"][-1]
    run_stamphunt("check", directory / "seed-1", exit_code=1)


def test_finished_campaign_refuses_another_store_and_shows_a_failed_verification(tmp_path):
    scenario, directory = write_scenario(tmp_path, "1s"), tmp_path / "campaign"
    run_stamphunt(
        "campaign", scenario, "--seeds=1", "--keep-files", "--output-directory", directory
    )
    options = "--baseline", directory, "--seeds=1", "--output-directory", tmp_path / "gate"
    assert "target.adapter" in run_stamphunt("campaign", *options, exit_code=2).stderr
    next(tmp_path.glob("store/*/f0")).write_bytes(b"X" * 65536)
    for command, path in ("verify", directory / "seed-1"), ("finish", directory):
        run_stamphunt(command, path, exit_code=1)
        campaign = json.loads((directory / "campaign.json").read_text())
        assert campaign["verdict"] == "fail"
        assert sum(reason.startswith("fail in seed-1") for reason in campaign["reasons"]) == 1
        assert "<failure" in (directory / "junit.xml").read_text()


def test_campaign_and_junit_say_that_replicas_were_not_compared(tmp_path):
    contract = {"heal_window": "1s", "compare_replicas": False}
    scenario, directory = write_scenario(tmp_path, "1s", contract=contract), tmp_path / "campaign"
    result = run_stamphunt("campaign", scenario, "--seeds=1", "--output-directory", directory)
    assert "compare_replicas = false" in result.stdout
    junit = ElementTree.parse(directory / "seed-1/junit.xml")
    skipped = [case.get("name") for case in junit.iterfind(".//testcase[skipped]")]
    assert "no_replica_mismatch" in skipped and "no_lost_write" not in skipped
