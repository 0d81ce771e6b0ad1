"""A command that is suspended, refused or concurrent with another one changes no result."""

import contextlib
import json
import os
import signal
import subprocess
import time

import psutil
import pytest

from stamphunt.cli.scenarios import resolve_scenario
from stamphunt.deployment.minimization import Minimizer
from stamphunt.deployment.run_launcher import RunLauncher
from stamphunt.model.errors import ConfigurationError
from tests.end_to_end.test_release_cycle import create_run, start_posix_run
from tests.independent.commands import test_leftover_faults
from tests.independent.commands.test_crashed_directories import kill_run
from tests.support.command_line import run_stamphunt
from tests.support.runs import COMMAND, Run, is_alive, run_command, wait_until

pytestmark = pytest.mark.slow

arguments = test_leftover_faults.arguments


@pytest.fixture
def earlier_directory(tmp_path):
    (store := tmp_path / "store").mkdir()
    with start_posix_run(create_run(tmp_path, "first"), store, "1s") as run:
        run.wait_for_verdict("pass")
    return run.directory


def test_suspended_command_does_not_extend_the_heal_window(tmp_path, arguments):
    # The server heals 10 s after its fault, and the heal window is 2 s.
    (tmp_path / "host.toml").write_text('[hooks]\npause = "touch paused"\nresume = "touch resumed"')
    with Run(tmp_path) as run:
        # The kernel discards SIGTSTP in an orphaned process group, so this is a job of its own.
        command = [*COMMAND, "run", *arguments, "--output-directory", run.directory]
        run.process = subprocess.Popen(command, process_group=0)
        wait_until((tmp_path / "resumed").exists)
        run.wait_for_status(lambda status: any(item["end_seconds"] for item in status["faults"]))
        os.killpg(run.process.pid, signal.SIGTSTP)
        time.sleep(10)
        (tmp_path / "paused").unlink()
        time.sleep(1)
        os.killpg(run.process.pid, signal.SIGCONT)
        assert run.process.wait() != 0


def test_refused_resume_keeps_the_final_verdict(tmp_path, arguments):
    (tmp_path / "broken").touch()
    directory = tmp_path / "run"
    run_stamphunt("run", *arguments, "--output-directory", directory, exit_code=3)
    run_stamphunt("run", "--resume", "--output-directory", directory, exit_code=2)
    assert json.loads((directory / "verdict.json").read_text())["phase"] == "done"


@pytest.mark.parametrize("command", ["bundle", "compare"])
def test_query_accepts_an_empty_status_after_a_power_loss(tmp_path, command):
    (store := tmp_path / "store").mkdir()
    with start_posix_run(create_run(tmp_path, "first"), store, "1h") as run:
        run.wait_for_load_seconds(1)
        kill_run(run)
    (run.directory / "status.json").write_bytes(b"")
    run_stamphunt(command, *[run.directory] * (2 if command == "compare" else 1))


def test_finish_ends_a_continuation_that_is_still_verifying(tmp_path, earlier_directory):
    def is_waiting_for_lock(pid):
        with contextlib.suppress(psutil.NoSuchProcess):
            paths = {item.path for item in psutil.Process(pid).open_files()}
            return str(earlier_directory / "lock") in paths

    options = tmp_path / "store", "1h", "--continue-from", earlier_directory
    with start_posix_run(create_run(tmp_path, "second"), *options) as run:
        wait_until((run.directory / "verify").exists)
        run.process.send_signal(signal.SIGSTOP)  # prolongs the time before it takes the lock
        try:
            wait_until(lambda: not any(map(is_alive, run.list_processes())))
            finish = subprocess.Popen([*COMMAND, "finish", run.directory])
            with contextlib.suppress(AssertionError):
                wait_until(lambda: is_waiting_for_lock(finish.pid), timeout_seconds=20)
        finally:
            run.process.send_signal(signal.SIGCONT)
        assert finish.wait() == 3


def test_continuation_imports_nothing_from_the_working_directory(tmp_path, earlier_directory):
    (tmp_path / "random.py").touch()
    options = "--continue-from", earlier_directory, "--output-directory", tmp_path / "second"
    program = [COMMAND[0], "-P", *COMMAND[1:]]  # as the installed script, which has its own path
    scenario = earlier_directory.with_suffix(".toml")
    run_stamphunt("run", scenario, *options, program=program, cwd=tmp_path)


async def test_minimization_stops_when_a_fault_was_not_undone(tmp_path, arguments):
    (tmp_path / "broken").touch()
    minimizer = Minimizer(tmp_path, [], 600, RunLauncher(None, tmp_path / "host.toml"), print)
    with pytest.raises(ConfigurationError, match="could not undo a fault"):
        await minimizer._run_scenario(resolve_scenario(str(arguments[0])))


def test_unusable_arguments_are_usage_errors(tmp_path):
    run_stamphunt("status", "x" * 300, exit_code=2)
    (path := tmp_path / "nested.json").write_text('{"a":' * 100_000)
    run_stamphunt("run", "--earlier-coverage", path, exit_code=2, cwd=tmp_path)


def test_resumed_continuation_does_not_retire_an_unrelated_run(tmp_path, earlier_directory):
    options = tmp_path / "store", "1s", "--continue-from", earlier_directory
    with start_posix_run(create_run(tmp_path, "second"), *options) as second:
        wait_until((second.directory / "run.json").exists)
        kill_run(second)
    earlier_directory.rename(tmp_path / "renamed")
    scenario = earlier_directory.with_suffix(".toml")
    run_stamphunt("run", scenario, "--output-directory", earlier_directory)
    run_stamphunt("run", "--resume", "--output-directory", second.directory, exit_code=2)
    run_stamphunt("verify", earlier_directory)


def test_campaign_stopped_after_a_verdict_undoes_its_fault_on_resume(tmp_path, arguments):
    # Only the last attempt, which follows the verdict, blocks.
    wait = "until [ -e stopped ]; do sleep 0.1; done"
    hook = f"test -e campaign/seed-1/verdict.json && touch closing && {wait}; false"
    (path := tmp_path / "host.toml").write_text(
        f'[hooks]\npause = "touch paused"\nresume = "{hook}"'
    )
    option = f"--output-directory={tmp_path / 'campaign'}"
    with subprocess.Popen([*COMMAND, "campaign", *arguments, "--seeds=1", option]) as campaign:
        wait_until((tmp_path / "closing").exists)
        campaign.terminate()
        (tmp_path / "stopped").touch()
    path.write_text(test_leftover_faults.HOOKS)
    run_command("campaign", "--resume", option)
    assert not (tmp_path / "paused").exists()
