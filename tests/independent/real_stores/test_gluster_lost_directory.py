"""Locating a file on GlusterFS must not heal a directory that one brick has lost."""

import asyncio
import os
import shutil
import uuid
from pathlib import Path

import pytest

from stamphunt.model.placement import ExtentId
from stamphunt.testing.harness import start_harness
from tests.support.real_stores import SHARDED, STORE_DIRECTORY, enter_store
from tests.targets.test_gluster import create_gluster_spec


async def remove_directory(server_name, name):
    brick = Path(server_name.partition(":")[2])
    for path in [*(brick / name).rglob("*"), brick / name]:
        gfid = str(uuid.UUID(bytes=os.getxattr(path, "trusted.gfid")))
        (brick / ".glusterfs" / gfid[:2] / gfid[2:4] / gfid).unlink()
    shutil.rmtree(brick / name)
    await asyncio.sleep(2)  # the kernel keeps an entry for 1 s, and then repeats the lookup
    return brick / name


@pytest.mark.slow
async def test_placement_query_does_not_heal_a_lost_directory(request, tmp_path):
    if not enter_store(request, "gluster"):
        return
    async with start_harness(create_gluster_spec(), tmp_path) as harness:
        target, extents = harness.client_targets[0], [ExtentId(0, 0)]
        await target.create_files()
        locations = await target.locate_extents(extents)
        directory = await remove_directory(locations[0].servers[0], harness.spec.layout.directory)
        assert await target.locate_extents(extents) == locations
        assert not directory.exists()


@pytest.mark.slow
@pytest.mark.parametrize("options", [{}, SHARDED, SHARDED | {"SERVER_COUNT": 3}])
async def test_placement_query_does_not_heal_a_scripted_directory(request, tmp_path, options):
    if not enter_store(request, "gluster", **options):
        return
    async with start_harness(create_gluster_spec(), tmp_path) as harness:
        target, root = harness.client_targets[0], harness.spec.layout.directory
        await target.create_files()
        for shared_name, lost_name in ("s2-0", "s2-0"), ("s2-1", "s2-1/0.d"):
            path = f"{root}/{shared_name}/0.d/a"
            (STORE_DIRECTORY / "A" / path).parent.mkdir(parents=True)
            (STORE_DIRECTORY / "A" / path).write_bytes(b"data")
            extents = await target.locate_file_extents(path, [0])
            location = await target.locate_file(path)
            directory = await remove_directory(extents[0].servers[0], f"{root}/{lost_name}")
            assert await target.locate_file(path) == location
            with pytest.raises(FileNotFoundError):
                await target.locate_file_extents(f"{root}/{lost_name}/absent", [0, 1])
            assert not directory.exists()
