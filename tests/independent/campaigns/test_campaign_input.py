"""Campaigns that the operator starts from a pipe, or ends early."""

import subprocess

import pytest

from tests.cli.test_campaign import read_json, write_scenario
from tests.end_to_end.test_release_cycle import create_posix_settings, create_run, start_posix_run
from tests.support.command_line import run_stamphunt
from tests.support.runs import COMMAND, wait_until
from tests.support.unobserved import format_test_scenario


# A campaign runs the scenario that it was given, also from a pipe.
@pytest.mark.parametrize("name", ["scenario.toml", "/dev/stdin"])
def test_campaign_saves_its_scenario_or_refuses_it(tmp_path, name):
    (store := tmp_path / "store").mkdir()
    text = format_test_scenario(create_posix_settings(store, "1s"))
    (tmp_path / "scenario.toml").write_text(text)
    directory = tmp_path / "campaign"
    command = [*COMMAND, "campaign", name, "--seeds=1", "--output-directory", directory]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, text=True) as process:
        try:
            process.stdin.write(text)
            process.stdin.close()
            wait_until(lambda: process.poll() or (directory / "campaign.json").exists())
        finally:
            process.terminate()
    assert process.returncode == 2 or (directory / "scenario.toml").read_text() == text


@pytest.mark.parametrize("command", ["run", "campaign"])
def test_piped_host_config_is_refused(tmp_path, command):
    arguments = command, "--host-config=/dev/stdin", "--output-directory", tmp_path / "output"
    assert "is a pipe" in run_stamphunt(*arguments, input="", exit_code=2).stderr


def test_verify_reads_a_piped_host_config(tmp_path):
    (store := tmp_path / "store").mkdir()
    with start_posix_run(create_run(tmp_path, "first"), store, "1s") as run:
        run.process.wait()
    arguments = "verify", run.directory, "--host-config=/dev/stdin"
    assert "unknown_key" in run_stamphunt(*arguments, input="unknown_key = 1", exit_code=2).stderr


# Campaigns that the operator ends early.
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
