"""Scripted files pass on local file systems."""

import subprocess
import sys

import pytest

from stamphunt.model.scripted_files import ALL_FILE_OPERATIONS
from tests.support.namespaces import REPOSITORY, enter_namespaces, mount_tmpfs
from tests.support.runs import Run
from tests.support.unobserved import format_test_scenario

# Clients keep the old file system open, so a copy of its disk is mounted in its place.
SHUTDOWN_COMMAND = f"PYTHONPATH={REPOSITORY} {sys.executable} -m tests.support.disk_shutdown"
POWER_HOOKS = f"""
[hooks]
restart = "true"
power_loss = "{SHUTDOWN_COMMAND} store && cp disk.img new.img && umount --lazy store"
power_on = "mountpoint -q store || {{ mv new.img disk.img && mount -o OPTIONS disk.img store; }}"
"""


def start_settings(tmp_path, settings, *arguments):
    (path := tmp_path / "scenario.toml").write_text(format_test_scenario(settings))
    return Run(tmp_path).start(path, *arguments)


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
