"""A mount of MooseFS has the generic type `fuse`."""

import subprocess

import pytest

from stamphunt.targets.mount_table import find_mount_entry
from tests.independent.real_stores.test_gluster_absent_files import run_scenario
from tests.support.real_stores import STORE_DIRECTORY, enter_store

pytestmark = pytest.mark.slow


def test_moosefs_mount_as_the_only_replica_directory_is_refused(request, tmp_path):
    if not enter_store(request, "moosefs"):
        return
    target = {"adapter": "posix", "replica_directories": [str(STORE_DIRECTORY / "B")]}
    result = run_scenario(tmp_path, {"target": target})
    assert result.returncode == 2, result.stdout[-2000:]
    assert "is a mount of the store" in result.stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="such a mount looks like a view of a server's disk"
)
@pytest.mark.parametrize("source", ["/dev/fuse", "address{index}:/export"])
def test_unnamed_mounts_and_mounts_through_other_addresses_are_refused(request, tmp_path, source):
    if not enter_store(request, "moosefs", SERVER_COUNT=3):
        return
    mounts = [STORE_DIRECTORY / f"mount{index}" for index in range(4)]
    for index, mount in enumerate(mounts):
        mount.mkdir()
        name = source.format(index=index)
        subprocess.run(["mfsmount", mount, "-H", "192.0.2.1", "-o", f"fsname={name}"], check=True)
        entry = find_mount_entry(mount.stat().st_dev)
        assert (entry.store_type, entry.source) == ("fuse", name)
    client, *replicas = map(str, mounts)
    target = {"adapter": "posix", "mounts": [client], "replica_directories": replicas}
    result = run_scenario(tmp_path, {"target": target})
    assert result.returncode == 2, result.stdout[-2000:]
    assert "is a mount of the store" in result.stderr
