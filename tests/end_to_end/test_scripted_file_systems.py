"""Scripted files on real file systems: the correct ones pass, and a known defect is reported."""

import subprocess
import sys

import pytest

from benchmarks.support.scenarios import format_scenario, merge_settings
from tests.support.moosefs_defects import is_confirmed_defect
from tests.support.namespaces import REPOSITORY, enter_namespaces, mount_tmpfs
from tests.support.real_stores import (
    SHARDED,
    STORE_DIRECTORY,
    enter_store,
    read_example,
)
from tests.support.runs import Run

# Clients keep the old file system open, so a copy of its disk is mounted in its place.
POWER_HOOKS = """
[hooks]
restart = "true"
power_loss = "xfs_io -x -c shutdown store && cp disk.img new.img && umount --lazy store"
power_on = "mountpoint -q store || { mv new.img disk.img && mount -o OPTIONS disk.img store; }"
"""


def run_settings(tmp_path, settings, expected_verdict, *arguments):
    (path := tmp_path / "scenario.toml").write_text(format_scenario(settings))
    with Run(tmp_path).start(path, *arguments) as run:
        run.process.wait()
        print(run.log_path.read_text())
        findings = run.read_findings()
        if any(item["waiver"] and item["may_be_lost"] for item in findings):
            expected_verdict = "inconclusive"  # the block was overwritten before its inspection
        return run.wait_for_verdict(expected_verdict), findings


@pytest.mark.parametrize("file_system", ["ext4", "xfs", "tmpfs"])
def test_local_file_system_passes_with_power_loss_and_a_full_disk(request, tmp_path, file_system):
    if not enter_namespaces(request, "mkfs.ext4", "mkfs.xfs", "xfs_io"):
        return
    store, hooks_path = tmp_path / "store", tmp_path / "hooks.toml"
    faults = [{"at": "1s", "action": "fill_disk", "nodes": [0], "duration": "2s"}]
    if file_system == "tmpfs":
        mount_tmpfs(store, "256M")
    else:
        commands = f"mkdir store; truncate -s 400M disk.img; mkfs.{file_system} -q disk.img"
        subprocess.run(
            ["sh", "-ec", f"{commands}; mount -o loop disk.img store"], cwd=tmp_path, check=True
        )
        faults += [
            {"at": at, "action": "power_loss", "nodes": [0], "duration": "0.2s"}
            for at in ("5s", "8s", "11s")
        ]
    hooks = POWER_HOOKS.replace("OPTIONS", "loop,nouuid" if file_system == "xfs" else "loop")
    hooks_path.write_text(f'{hooks}[servers.0]\nfill_file_system = "{store}"\n')
    settings = {
        "duration": "14s",
        "target": {"adapter": "posix", "mounts": [str(store)], "replica_directories": [str(store)]},
        "contract": {
            "heal_window": "2s",
            "metadata_cache_window": "0s",
            "atomic_append": True,
            "sync_reports_loss": True,
        },
        "workload": {
            "client_count": 2,
            "file_count": 2,
            "file_size": "1MiB",
            "block_writes_per_second": 50,
            "write_blocks": [1, 1],
            "operation_timeout": "20s",
            "files": {"steps_per_second": 1000},
        },
        "faults": faults,
    }
    verdict, _ = run_settings(tmp_path, settings, "pass", "--host-config", hooks_path)
    assert verdict["counts"]["file_steps_failed"]
    assert len(verdict["coverage"]["file_operations"]) == 8


@pytest.mark.parametrize("store_name", ["gluster", "moosefs"])
def test_healthy_store_passes(request, tmp_path, store_name):
    if not enter_store(request, store_name):
        return
    settings = merge_settings(
        read_example(store_name), {"duration": "15s", "workload": {"files": {}}}
    )
    if store_name == "moosefs":
        reason = "a defect of the mount's caches: see docs/store-defects.md"
        settings["waivers"] = [
            {"kind": kind, "reason": reason} for kind in ("stale_read", "wrong_size")
        ]
    verdict, findings = run_settings(tmp_path, settings, "pass")
    assert [item for item in findings if not is_confirmed_defect(verdict["run_id"], item)] == []
    assert len(verdict["coverage"]["file_operations"]) >= 7
    assert "only read back" not in " ".join(verdict["reasons"])


def test_verdict_on_cephfs_agrees_with_an_independent_reader(request, tmp_path):
    """ceph-fuse 16 returns appended bytes at a wrong offset. Its stored copies are correct."""
    if not enter_store(request, "cephfs"):
        return
    mounts = STORE_DIRECTORY / "A", STORE_DIRECTORY / "B"
    command = [sys.executable, REPOSITORY / "examples/append_and_read.py", *mounts]
    has_defect = (
        "has the bytes of" in subprocess.run(command, capture_output=True, text=True).stdout
    )
    settings = merge_settings(
        read_example("cephfs"), {"duration": "20s", "workload": {"files": {}}}
    )
    verdict, findings = run_settings(tmp_path, settings, "fail" if has_defect else "pass")
    assert all(item["script"] and item["source"] != "audit" for item in findings)
    assert "only read back" not in " ".join(verdict["reasons"])


@pytest.mark.parametrize("is_sharded", [True, False])
def test_gluster_corrupts_sizes_only_with_shards(request, tmp_path, is_sharded):
    """The defect needs the default caches, and a listing through the writer's mount."""
    if not enter_store(request, "gluster", SERVER_COUNT=3, **(SHARDED if is_sharded else {})):
        return
    (mount := STORE_DIRECTORY / "C").mkdir()
    for option in ("performance.write-behind", "performance.stat-prefetch"):
        subprocess.run(["gluster", "volume", "reset", "v", option], check=True)
    options = ["--volfile-server", "192.0.2.1", "--volfile-id", "v"]
    subprocess.run(["glusterfs", *options, mount], check=True)
    changes = {"duration": "15s", "target": {"mounts": [str(mount)]}, "workload": {"files": {}}}
    settings = merge_settings(read_example("gluster"), changes)
    _, findings = run_settings(tmp_path, settings, "fail" if is_sharded else "pass")
    assert any(item["kind"] == "wrong_size" and item["script"] for item in findings) == is_sharded
