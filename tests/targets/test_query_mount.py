"""Placement queries must not depend on one of several mounts."""

import asyncio
import os
import subprocess
import threading

import pytest

from stamphunt.model.placement import ExtentId
from stamphunt.targets.registry import load_adapter
from tests.support.nodes import create_context
from tests.support.real_stores import enter_store, read_example
from tests.support.targets import create_target_spec


def create_target(directory, adapter, **options):
    spec = create_target_spec(adapter, options)
    return load_adapter(adapter)(create_context(spec, "bulk-0", directory))


@pytest.mark.slow
@pytest.mark.parametrize("store_name", ["gluster", "moosefs", "cephfs"])
def test_extents_are_located_without_the_first_mount(request, tmp_path, store_name):
    if not enter_store(request, store_name, SERVER_COUNT=3):
        return

    async def locate_first_extent():
        target = create_target(tmp_path, **read_example(store_name)["target"])
        await target.create_files()
        path = target.context.spec.layout.get_path(0)
        with (target.mounts[1] / path).open("r+b", buffering=0) as stream:
            stream.write(b"data")
            os.fsync(stream.fileno())
        subprocess.run(["umount", "--lazy", target.mounts[0]], check=True)
        locations = await target.locate_extents([ExtentId(0, 0)])
        return locations + await target.locate_file_extents(path, [0])

    assert [len(location.servers) for location in asyncio.run(locate_first_extent())] == [3, 3]


async def test_hung_mount_is_replaced_until_its_replacement_fails(tmp_path):
    first, second = mounts = [tmp_path / name for name in "AB"]
    target = create_target(tmp_path, "posix", mounts=list(map(str, mounts)))
    is_resumed = threading.Event()

    def check_query_mount(mount):
        if mount == first:
            is_resumed.wait()
        mount.stat()

    target.check_query_mount = check_query_mount
    for mount in mounts:
        mount.mkdir()
    try:
        assert await target.select_query_mount() == second
    finally:
        is_resumed.set()
    assert await target.select_query_mount() == second
    second.rmdir()
    assert await target.select_query_mount() == first
