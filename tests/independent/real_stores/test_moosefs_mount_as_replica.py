"""A mount of MooseFS has the generic type `fuse`."""

import subprocess
from pathlib import Path

import pytest

from stamphunt.runtime.run_directory import read_verdict
from stamphunt.targets.mount_table import find_mount_entry
from tests.independent.real_stores.test_gluster_absent_files import BRICKS, run_scenario
from tests.support.namespaces import require_root
from tests.support.real_stores import STORE_DIRECTORY, enter_store
from tests.support.runs import run_command

pytestmark = pytest.mark.slow
with_each_source = pytest.mark.parametrize("source", ["/dev/fuse", "address{index}:/export"])


def test_moosefs_mount_as_the_only_replica_directory_is_refused(request, tmp_path):
    if not enter_store(request, "moosefs"):
        return
    target = {"adapter": "posix", "replica_directories": [str(STORE_DIRECTORY / "B")]}
    result = run_scenario(tmp_path, {"target": target})
    assert result.returncode == 2, result.stdout[-2000:]
    assert "is a mount of the store" in result.stderr


def assert_mount_is_named(mount, name):
    entry = find_mount_entry(mount.stat().st_dev)
    assert (entry.store_type, entry.source) == ("fuse", name)


@with_each_source
def test_unnamed_mounts_of_the_store_are_taken_for_disks(request, tmp_path, source):
    """docs/promises.md rules this set-up out. The next test has its legal twin."""
    if not enter_store(request, "moosefs", SERVER_COUNT=3):
        return
    mounts = [STORE_DIRECTORY / f"mount{index}" for index in range(4)]
    for index, mount in enumerate(mounts):
        mount.mkdir()
        name = source.format(index=index)
        subprocess.run(["mfsmount", mount, "-H", "192.0.2.1", "-o", f"fsname={name}"], check=True)
        assert_mount_is_named(mount, name)
    client, *replicas = map(str, mounts)
    target = {"adapter": "posix", "mounts": [client], "replica_directories": replicas}
    run_scenario(tmp_path, {"target": target})
    assert read_verdict(tmp_path / "run").counts.replica_blocks_verified > 0


@with_each_source
def test_unnamed_views_of_the_servers_disks_are_compared(request, tmp_path, source):
    require_root("bindfs")
    if not enter_store(request, "gluster", SERVER_COUNT=3):
        return
    views = [STORE_DIRECTORY / f"view{index}" for index in range(3)]
    for index, (brick, view) in enumerate(zip(BRICKS, views, strict=True)):
        # bindfs names a mount after its source directory, unless that has a comma.
        disk = STORE_DIRECTORY / f"disk,{index}"
        subprocess.run(["mount", "--mkdir", "--bind", brick, disk], check=True)
        view.mkdir()
        name = source.format(index=index)
        options = f"fsname={name},direct_io,attr_timeout=0,entry_timeout=0"
        subprocess.run(["bindfs", "-o", options, disk, view], check=True)
        assert_mount_is_named(view, name)
    target = {"adapter": "posix", "replica_directories": list(map(str, views))}
    run_scenario(tmp_path, {"target": target})
    with next(Path(BRICKS[1]).glob("stamphunt-*/f0")).open("r+b") as stream:
        stream.write(b"damage")
    assert run_command("verify", tmp_path / "run").returncode == 1
    groups = read_verdict(tmp_path / "run/verify").finding_groups
    assert [str(views[1])] in [group.servers for group in groups if group.kind == "corrupt_block"]
