"""Scripted files on real file systems: the correct ones pass, and a known defect is reported."""

import json
import subprocess
import sys

import pytest

from benchmarks.support.scenarios import format_scenario, merge_settings
from stamphunt.model.scripted_files import ALL_FILE_OPERATIONS
from tests.support.moosefs_defects import OPERATIONS, is_confirmed_defect
from tests.support.namespaces import REPOSITORY, enter_namespaces, mount_tmpfs
from tests.support.real_stores import (
    SHARDED,
    STORE_DIRECTORY,
    enter_store,
    read_example,
)
from tests.support.runs import Run, run_command

MAX_FINDINGS_PER_STEP = 0.01

# Clients keep the old file system open, so a copy of its disk is mounted in its place.
SHUTDOWN_COMMAND = f"PYTHONPATH={REPOSITORY} {sys.executable} -m tests.support.disk_shutdown"
POWER_HOOKS = f"""
[hooks]
restart = "true"
power_loss = "{SHUTDOWN_COMMAND} store && cp disk.img new.img && umount --lazy store"
power_on = "mountpoint -q store || {{ mv new.img disk.img && mount -o OPTIONS disk.img store; }}"
"""


def start_settings(tmp_path, settings, *arguments):
    (path := tmp_path / "scenario.toml").write_text(format_scenario(settings))
    return Run(tmp_path).start(path, *arguments)


def read_complete_findings(run):
    """The run may be writing the last line."""
    lines = (run.directory / "findings.jsonl").read_text().split("\n")[:-1]
    return [json.loads(line) for line in lines]


def run_until(tmp_path, store_name, predicate, expected_verdict, **overrides):
    """End the load when `predicate(findings)` holds, but not within 15 s."""
    settings = merge_settings(
        read_example(store_name), {"duration": "10min", "workload": {"files": {}}} | overrides
    )
    with start_settings(tmp_path, settings) as run:
        run.wait_for_load_seconds(15)
        run.wait_for_status(lambda _: predicate(read_complete_findings(run)))
        run_command("finish", run.directory)
        verdict = run.wait_for_verdict(expected_verdict)
    assert "only read back" not in " ".join(verdict["reasons"])
    return verdict, run.read_findings()


def waive_client_findings(*kinds):
    """Races in a mount's caches cause these. A finding on a stored copy still fails the run."""
    return [
        {"kind": kind, "source": source, "reason": "see docs/store-defects.md"}
        for kind in ("stale_read", "lost_write", "wrong_size", *kinds)
        for source in ("read", "read_back")
    ]


def assert_only_caches_were_wrong(verdict, findings):
    states = {replica["state"] for item in findings for replica in item["replicas"]}
    assert states.isdisjoint({"wrong", "missing"})
    # A race is rare. A wrong rule or adapter would give a finding on most scripts.
    assert len({item["file"] for item in findings}) < (
        MAX_FINDINGS_PER_STEP * verdict["counts"]["file_steps_acknowledged"]
    )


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
        "contract": {"heal_window": "2s"},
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
    with start_settings(tmp_path, settings, "--host-config", hooks_path) as run:
        verdict = run.wait_for_verdict("pass")
    assert verdict["counts"]["file_steps_failed"]
    assert (*verdict["coverage"]["file_operations"], "close_unsynced") == ALL_FILE_OPERATIONS


@pytest.mark.parametrize("store_name", ["gluster", "moosefs"])
def test_healthy_store_passes(request, tmp_path, store_name):
    if not enter_store(request, store_name):
        return
    waivers = waive_client_findings("unexpected_file", "missing_file")
    waivers = waivers if store_name == "moosefs" else []
    verdict, findings = run_until(tmp_path, store_name, lambda _: True, "pass", waivers=waivers)
    assert_only_caches_were_wrong(verdict, findings)
    assert len(verdict["coverage"]["file_operations"]) >= 7


def test_basic_operations_on_moosefs_show_only_its_confirmed_defects(request, tmp_path):
    if not enter_store(request, "moosefs"):
        return
    overrides = {
        "waivers": waive_client_findings(),
        "workload": {"files": {"operations": OPERATIONS}},
    }
    verdict, findings = run_until(tmp_path, "moosefs", lambda _: True, "pass", **overrides)
    assert [item for item in findings if not is_confirmed_defect(verdict["run_id"], item)] == []
    assert verdict["coverage"]["file_operations"] == OPERATIONS


def test_verdict_on_cephfs_agrees_with_an_independent_reader(request, tmp_path):
    """ceph-fuse 16 returns appended bytes at a wrong offset. Its stored copies are correct."""
    if not enter_store(request, "cephfs"):
        return
    mounts = STORE_DIRECTORY / "A", STORE_DIRECTORY / "B"
    command = [sys.executable, REPOSITORY / "examples/append_and_read.py", *mounts]
    has_defect = (
        "has the bytes of" in subprocess.run(command, capture_output=True, text=True).stdout
    )
    waivers = waive_client_findings("corrupt_block", "misdirected_block") if has_defect else []
    verdict, findings = run_until(
        tmp_path, "cephfs", lambda findings: findings or not has_defect, "pass", waivers=waivers
    )
    assert all(item["script"] for item in findings)
    assert_only_caches_were_wrong(verdict, findings)


def has_excess_size(findings):
    sizes = [(item["found_size"], item["script"]["expected_size"]) for item in findings]
    return any(found and expected and found > expected for found, expected in sizes)


@pytest.mark.slow
@pytest.mark.parametrize("is_sharded", [True, False])
def test_gluster_corrupts_sizes_only_with_shards(request, tmp_path, is_sharded):
    """The defect of `sharded_size.py`: write-behind, and a listing through the writer's mount.

    The sharded volume gets no other data step than appends, because those meet other defects.
    stat-prefetch stays off, because it adds the defect of `stale_size.py`, which needs no shards.
    """
    if not enter_store(request, "gluster", SERVER_COUNT=3, **(SHARDED if is_sharded else {})):
        return
    (mount := STORE_DIRECTORY / "C").mkdir()
    subprocess.run(["gluster", "volume", "reset", "v", "performance.write-behind"], check=True)
    options = ["--volfile-server", "192.0.2.1", "--volfile-id", "v"]
    subprocess.run(["glusterfs", *options, mount], check=True)
    files = {"operations": ["append", "unlink"]} if is_sharded else {}
    verdict, findings = run_until(
        tmp_path,
        "gluster",
        lambda findings: has_excess_size(findings) or not is_sharded,
        "fail" if is_sharded else "pass",
        target={"mounts": [str(mount)]},
        workload={"files": files},
    )
    assert "not audited" not in " ".join(verdict["reasons"])
    assert has_excess_size(findings) == is_sharded
