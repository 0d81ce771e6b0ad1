"""Campaigns that the operator ends early."""

import subprocess

import pytest

from tests.cli.test_campaign import read_json, write_scenario
from tests.support.command_line import run_stamphunt
from tests.support.runs import COMMAND, wait_until

pytestmark = pytest.mark.slow


def start_campaign(tmp_path, *arguments):
    scenario = write_scenario(tmp_path, duration="600s", contract={"heal_window": "2s"})
    options = ["--seeds=1", "--output-directory", tmp_path / "campaign"]
    return subprocess.Popen([*COMMAND, "campaign", scenario, *options, *arguments])


def read_status(tmp_path):
    return read_json(tmp_path / "campaign/seed-1/status.json")


def test_pass_names_the_load_that_finish_shortened(tmp_path):
    with start_campaign(tmp_path) as process:
        try:
            wait_until(lambda: read_status(tmp_path).get("timings", {}).get("load_seconds", 0) > 1)
            output = run_stamphunt("finish", tmp_path / "campaign").stdout
        finally:
            process.terminate()
    assert "the load was ended after" in output


def test_interrupted_failing_run_can_be_replayed(tmp_path):
    with start_campaign(tmp_path, "--bug=stale_replica=0.1") as process:
        try:
            wait_until(lambda: read_status(tmp_path).get("verdict") == "fail")
        finally:
            process.terminate()
    run_stamphunt("finish", tmp_path / "campaign", exit_code=1)
    assert (tmp_path / "campaign/seed-1/replay.toml").exists()
