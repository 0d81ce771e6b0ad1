"""One brick of a GlusterFS volume lacks a whole file, and a brick is listed as a mount."""

import os
import subprocess
import uuid
from pathlib import Path

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.support.real_stores import SHARDED, STORE_DIRECTORY, confirm_command, enter_store
from tests.support.runs import run_command
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow

BRICKS = [str(STORE_DIRECTORY / f"disk{index}/brick") for index in range(3)]
SETTINGS = {
    "duration": "2s",
    "target": {"adapter": "gluster", "mounts": [str(STORE_DIRECTORY / "A")]},
    "contract": {"heal_window": "2s"},
    "workload": {
        "client_count": 2,
        "file_count": 2,
        "file_size": "8MiB",
        "block_writes_per_second": 50,
        "operation_timeout": "20s",
    },
}


def run_scenario(tmp_path, overrides):
    (path := tmp_path / "scenario.toml").write_text(
        format_test_scenario(merge_settings(SETTINGS, overrides))
    )
    return run_command("run", path, "--output-directory", tmp_path / "run")


def remove_brick_file(brick, path):
    gfid = str(uuid.UUID(bytes=os.getxattr(path, "trusted.gfid")))
    Path(brick, ".glusterfs", gfid[:2], gfid[2:4], gfid).unlink()
    path.unlink()


@pytest.mark.parametrize("is_sharded", [False, True])
def test_empty_scripted_file_that_one_brick_lacks_fails(request, tmp_path, is_sharded):
    if not enter_store(request, "gluster", SERVER_COUNT=3, **(SHARDED if is_sharded else {})):
        return
    workload = {"files": {"operations": ["rename"], "steps_per_second": 40}}
    result = run_scenario(tmp_path, {"workload": workload})
    confirm_command(result, tmp_path / "run")
    subprocess.run(["gluster", "volume", "heal", "v", "disable"], check=True)
    remove_brick_file(BRICKS[2], min(Path(BRICKS[2]).glob("stamphunt-*/s*/*")))
    result = run_command("verify", tmp_path / "run")
    assert (result.returncode, "missing_replica" in result.stdout) == (1, True), result.stdout


def test_brick_that_is_listed_as_a_mount_is_refused(request, tmp_path):
    if not enter_store(request, "gluster", SERVER_COUNT=3):
        return
    mounts = [str(STORE_DIRECTORY / "A"), BRICKS[0]]
    target = {"adapter": "posix", "mounts": mounts, "replica_directories": BRICKS}
    result = run_scenario(tmp_path, {"target": target})
    assert result.returncode == 2, result.stdout[-2000:]


def test_mounts_that_are_listed_as_replica_directories_do_not_pass(request, tmp_path):
    if not enter_store(request, "gluster", SERVER_COUNT=3):
        return
    mounts = [str(STORE_DIRECTORY / name) for name in ("A", "B", "shards")]
    target = {"adapter": "posix", "mounts": mounts[:1], "replica_directories": mounts}
    result = run_scenario(tmp_path, {"target": target})
    assert result.returncode == 2, result.stdout[-2000:]
    assert "is a mount of the store" in result.stderr


@pytest.mark.parametrize("brick_count", [0, 2])
def test_one_mount_among_the_replica_directories_is_refused(request, tmp_path, brick_count):
    if not enter_store(request, "gluster", SERVER_COUNT=3):
        return
    directories = [*BRICKS[:brick_count], str(STORE_DIRECTORY / "B")]
    target = {"adapter": "posix", "replica_directories": directories}
    result = run_scenario(tmp_path, {"target": target})
    assert result.returncode == 2, result.stdout[-2000:]
    assert f"server {directories[-1]} is a mount of the store" in result.stderr
