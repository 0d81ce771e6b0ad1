"""A fault that one run could not undo must cause no finding in another run."""

import contextlib
import os
import subprocess
import threading
import time

import psutil
import pytest

from benchmarks.support.scenarios import merge_settings
from tests.end_to_end.test_release_cycle import create_posix_settings
from tests.support.runs import COMMAND, run_command, wait_until
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow

HOOKS = '[hooks]\npause = "touch paused"\nresume = "test ! -e broken && rm -f paused"\n'


def replicate_files(directory, is_stopped):
    while not is_stopped.wait(0.03):
        for source in [] if (directory / "paused").exists() else directory.glob("store/*/*"):
            with contextlib.suppress(OSError):
                (parent := directory / "mirror" / source.parent.name).mkdir(exist_ok=True)
                with open(os.open(parent / source.name, os.O_WRONLY | os.O_CREAT), "wb") as stream:
                    stream.write(source.read_bytes())


@pytest.fixture
def arguments(tmp_path):
    """Yield the scenario and the hooks of a store whose second replica is paused under writes."""
    for path in (replicas := [tmp_path / "store", tmp_path / "mirror"]):
        path.mkdir()
    overrides = {
        "target": {"replica_directories": list(map(str, replicas))},
        "contract": {"heal_window": "2s"},
        "audit": {"final_timeout": "3s"},
        "faults": [{"at": "1s", "action": "pause", "nodes": [1], "duration": "1s"}],
    }
    settings = merge_settings(create_posix_settings(replicas[0], "3s"), overrides)
    (tmp_path / "scenario.toml").write_text(format_test_scenario(settings))
    (tmp_path / "host.toml").write_text(HOOKS)
    is_stopped = threading.Event()
    (thread := threading.Thread(target=replicate_files, args=(tmp_path, is_stopped))).start()
    yield tmp_path / "scenario.toml", f"--host-config={tmp_path / 'host.toml'}"
    is_stopped.set()
    thread.join()


def test_continuation_does_not_judge_a_server_that_is_still_paused(tmp_path, arguments):
    (tmp_path / "broken").touch()
    first, second = tmp_path / "first", tmp_path / "second"
    assert run_command("run", *arguments, "--output-directory", first).returncode == 3
    result = run_command("run", *arguments, "--output-directory", second, "--continue-from", first)
    assert result.returncode in (2, 3), result.stdout


def test_resumed_campaign_undoes_a_fault_before_it_retries_another_run(tmp_path, arguments):
    option = f"--output-directory={tmp_path / 'campaign'}"
    status = tmp_path / "campaign" / "seed-1" / "status.json"
    with subprocess.Popen([*COMMAND, "campaign", *arguments, "--seeds=1-2", option]) as campaign:
        wait_until(lambda: status.exists() and '"phase": "heal_window"' in status.read_text())
        psutil.Process(int(status.with_name("lock").read_text())).kill()
        (tmp_path / "broken").touch()
        assert campaign.wait() == 2
    (tmp_path / "broken").unlink()
    result = run_command("campaign", "--resume", option)
    assert result.returncode == 3, result.stdout


def test_next_seed_waits_for_the_heal_window_of_a_crashed_run(tmp_path, arguments):
    (path := arguments[0]).write_text(path.read_text().replace('"2s"', '"12s"'))
    (tmp_path / "host.toml").write_text(HOOKS.replace("rm -f", "touch resumed && rm -f"))
    option = f"--output-directory={tmp_path / 'campaign'}"
    status, next_log = tmp_path / "campaign/seed-1/status.json", tmp_path / "campaign/seed-2.log"
    with subprocess.Popen([*COMMAND, "campaign", *arguments, "--seeds=1-2", option]) as campaign:
        try:
            wait_until(lambda: status.exists() and '"phase": "heal_window"' in status.read_text())
            psutil.Process(int(status.with_name("lock").read_text())).kill()
            heal_deadline = (tmp_path / "resumed").stat().st_mtime + 12
            wait_until(next_log.exists)
            assert time.time() >= heal_deadline
        finally:
            campaign.terminate()


def test_next_seed_waits_for_the_heal_window_of_an_external_fault(tmp_path):
    (store := tmp_path / "store").mkdir()
    overrides = {"contract": {"heal_window": "12s"}}
    settings = merge_settings(create_posix_settings(store, "1h"), overrides)
    (path := tmp_path / "scenario.toml").write_text(format_test_scenario(settings))
    option = f"--output-directory={tmp_path / 'campaign'}"
    status, next_log = tmp_path / "campaign/seed-1/status.json", tmp_path / "campaign/seed-2.log"
    with subprocess.Popen([*COMMAND, "campaign", path, "--seeds=1-2", option]) as campaign:
        try:
            wait_until(lambda: status.exists() and '"phase": "load"' in status.read_text())
            assert run_command("fault", status.parent, "begin", "0").returncode == 0
            heal_deadline = time.time() + 12
            assert run_command("fault", status.parent, "end", "0").returncode == 0
            wait_until(lambda: '"action": "external"' in status.read_text())
            psutil.Process(int(status.with_name("lock").read_text())).kill()
            wait_until(next_log.exists)
            assert time.time() >= heal_deadline
        finally:
            campaign.terminate()
