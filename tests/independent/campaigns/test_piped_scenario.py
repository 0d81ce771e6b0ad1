"""A campaign runs the scenario that it was given, also from a pipe."""

import subprocess

import pytest

from benchmarks.support.scenarios import format_scenario
from tests.end_to_end.test_release_cycle import create_posix_settings, create_run, start_posix_run
from tests.support.command_line import run_stamphunt
from tests.support.runs import COMMAND, wait_until

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("name", ["scenario.toml", "/dev/stdin"])
def test_campaign_saves_its_scenario_or_refuses_it(tmp_path, name):
    (store := tmp_path / "store").mkdir()
    text = format_scenario(create_posix_settings(store, "1s"))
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
