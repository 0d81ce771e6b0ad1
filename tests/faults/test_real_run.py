"""Whole runs of the reference store with loop file systems and nftables. These need root."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.support.namespaces import require_root
from tests.support.runs import ENDLESS_LOAD, Run, list_effective_faults, run_command, wait_until

pytestmark = pytest.mark.slow

ACTIONS = ("fill_disk", "power_loss", "partition", "wipe_disk", "pause", "kill")


def list_loop_images(directory):
    output = subprocess.run(
        ["losetup", "--list"], capture_output=True, text=True, check=True
    ).stdout
    return [line for line in output.splitlines() if str(directory) in line]


def test_every_action_on_every_role_ends_with_pass(tmp_path):
    require_root("mkfs.ext4", "nft")
    faults = [
        {"action": action, "role": role, "at": 1 + 3 * number + offset, "duration": 0.7}
        for number, action in enumerate(ACTIONS)
        for role, offset in (("server", 0), ("checker", 0.5), ("client", 1), ("coordinator", 2))
    ]
    # The other server faults are close to a client host's loss, so they may not count as tested.
    faults.append({"action": "kill", "role": "server", "at": 21, "duration": 0.7})
    with Run(tmp_path) as run:
        run.start_scenario({"duration": "23s", "disk_faults": "real", "faults": faults})
        verdict = run.wait_for_verdict("pass")
    planned = [event for event in verdict["faults"] if event["planned"]]
    assert sorted((event["action"], event["role"]) for event in planned) == sorted(
        (fault["action"], fault["role"]) for fault in faults
    )
    assert all(event["confirmed"] and event["end_seconds"] for event in planned)
    assert not os.path.ismount(run.directory / "nodes/server-0")
    wait_until(lambda: not list_loop_images(tmp_path))


def test_killed_run_leaves_nothing_and_resumes_on_its_images(tmp_path):
    require_root("mkfs.ext4", "nft")
    faults = [
        {"action": "fill_disk", "at": 1, "nodes": [0], "duration": "forever"},
        {"action": "partition", "at": 1, "nodes": [1], "duration": "forever"},
    ]
    with Run(tmp_path) as run:
        run.start_scenario(ENDLESS_LOAD | {"disk_faults": "real", "faults": faults})
        run.wait_for_status(lambda status: sum(item["confirmed"] for item in status["faults"]) >= 2)
        run.wait_for_status(list_effective_faults)
        result = run_command("fault", run.directory, "begin", "server-3")
        assert result.returncode == 0, result.stderr
        assert run_command("fault", run.directory, "end", "server-3").returncode == 0
        assert str(tmp_path) not in Path("/proc/self/mountinfo").read_text()
        load_seconds = run.read_status()["timings"]["load_seconds"]
        run.kill()
        wait_until(lambda: not list_loop_images(tmp_path))
        run.start("--resume").finish_load(load_seconds + 4)
        verdict = run.wait_for_verdict("pass")
    assert all(event["end_seconds"] for event in verdict["faults"])
    result = run_command("verify", run.directory)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("action", ["partition", "fill_disk"])
def test_real_fault_without_privileges_is_refused_before_the_run(tmp_path, action):
    require_root("setpriv")
    with Run(tmp_path, ["setpriv", "--bounding-set=-net_admin,-sys_admin"]) as run:
        run.start_scenario({"disk_faults": "real", "faults": [{"action": action, "at": 1}]})
        assert run.process.wait() == 2
    assert "cannot be carried out" in run.log_path.read_text()
    assert not run.directory.exists()
