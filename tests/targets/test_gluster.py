"""Parsing of a GlusterFS client's translator graph, and placement queries on a real volume."""

import asyncio
import os
import subprocess
import uuid
from pathlib import Path

import pytest

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.placement import HOLE_EXTENT, UNKNOWN_EXTENT, ExtentId
from stamphunt.targets.gluster.volume import parse_graph
from stamphunt.testing.harness import start_harness
from stamphunt.testing.requests import BLOCK_SIZE, run_requests
from tests.support.nodes import wait_until
from tests.support.real_stores import (
    SHARDED,
    STORE_DIRECTORY,
    call_store,
    enter_store,
    read_example,
)
from tests.support.targets import create_target_spec


def format_graph(replicate_option="", top_type="cluster/distribute"):
    clients = "".join(
        f"volume v-client-{index}\n    type protocol/client\n    option remote-host h{index}\n"
        f"    option remote-subvolume /data/brick\nend-volume\n\n"
        for index in (0, 1, 5)
    )
    return (
        f"{clients}volume v-replicate-0\n    type cluster/replicate\n{replicate_option}"
        "    subvolumes v-client-0 v-client-1 v-client-5\nend-volume\n\n"
        f"volume v\n    type {top_type}\n    subvolumes v-replicate-0\nend-volume\n"
    )


def test_arbiter_brick_is_no_replica():
    volume = parse_graph(format_graph("    option arbiter-count 1\n"))
    assert volume.bricks == ["h0:/data/brick", "h1:/data/brick", "h5:/data/brick"]
    assert volume.replica_sets == {"v-replicate-0": tuple(volume.bricks[:2])}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("", 2),
        ("option arbiter-count 1\n", 1),
        ("option quorum-type none\n", 1),
        ("option quorum-type fixed\noption quorum-count 3\n", 3),
    ],
)
def test_write_quorum(options, expected):
    assert parse_graph(format_graph(options)).write_quorum == expected


@pytest.mark.parametrize(
    ("translator", "expected"),
    [
        ("cluster/distribute", None),
        ("features/shard", 64 << 20),
        ("features/shard\n option shard-block-size 4MB", 4 << 20),
        ("features/shard\n option shard-block-size 8388608", 8 << 20),
    ],
)
def test_shard_size(translator, expected):
    assert parse_graph(format_graph(top_type=translator)).shard_size == expected


def test_dispersed_volume_is_refused():
    with pytest.raises(ConfigurationError, match="dispersed"):
        parse_graph(format_graph(top_type="cluster/disperse"))


def create_gluster_spec(**workload_keys):
    options = read_example("gluster")["target"]
    return create_target_spec(options.pop("adapter"), options, prefill_fraction=0, **workload_keys)


def remove_copy(copy):
    gfid = str(uuid.UUID(bytes=os.getxattr(copy, "trusted.gfid")))
    (copy.parents[1] / ".glusterfs" / gfid[:2] / gfid[2:4] / gfid).unlink()
    copy.unlink()


@pytest.mark.slow
async def test_3000_files_are_located_also_with_dead_bricks(request, tmp_path):
    if not enter_store(request, "gluster"):
        return
    spec = create_gluster_spec(file_count=3000)
    async with start_harness(spec, tmp_path) as harness:
        await harness.control.prepare()
        call_store("hook_kill", 0)
        call_store("hook_kill", 4)
        placement = await harness.control.query_placement()
    assert [placement.replica_sets[index] for index in placement.table] == [
        [0, 1, 2] if (STORE_DIRECTORY / "disk1/brick" / path).exists() else [3, 4, 5]
        for path in map(spec.layout.get_path, range(3000))
    ]


@pytest.mark.slow
async def test_shard_of_an_unreachable_replica_set_is_no_hole(request, tmp_path):
    if not enter_store(request, "gluster", **SHARDED):
        return
    async with start_harness(create_gluster_spec(file_size=1 << 30), tmp_path) as harness:
        target = harness.client_targets[0]
        await target.create_files()
        session, shard_blocks = await target.open_session(0, 1), await target.get_extent_blocks()
        for index in range(32):
            await run_requests(session, (index * shard_blocks, b"x" * BLOCK_SIZE))
        extents = [ExtentId(0, index) for index in range(33)]
        *written, unwritten = await target.locate_extents(extents)
        assert unwritten == HOLE_EXTENT and len({item.servers for item in written}) == 2

        for number, brick in enumerate(harness.spec.server_names):
            if brick not in written[0].servers:
                call_store("hook_kill", number)
        assert await target.locate_extents(extents) == [*written, UNKNOWN_EXTENT]


@pytest.mark.slow
@pytest.mark.parametrize("options", [{}, SHARDED])
async def test_placement_query_does_not_heal_a_lost_copy(request, tmp_path, options):
    if not enter_store(request, "gluster", **options):
        return
    async with start_harness(create_gluster_spec(file_size=8 << 20), tmp_path) as harness:
        target, layout = harness.client_targets[0], harness.spec.layout
        await target.create_files()
        await run_requests(
            await target.open_session(0, 1), (layout.file_blocks - 1, bytes(BLOCK_SIZE))
        )
        extent_count = layout.file_blocks // await target.get_extent_blocks()
        extents = [ExtentId(0, index) for index in range(extent_count)]
        locations = await target.locate_extents(extents)
        copies = [
            Path(item.servers[0].partition(":")[2], item.key or layout.get_path(0))
            for item in locations
        ]
        for copy in copies:
            remove_copy(copy)
        await asyncio.sleep(2)  # the kernel keeps an entry for 1 s, and then repeats the lookup
        assert await target.locate_extents(extents) == locations
        assert not any(copy.exists() for copy in copies)


@pytest.mark.slow
async def test_holes_cost_no_request_and_hide_no_last_copy(request, tmp_path, monkeypatch):
    if not enter_store(request, "gluster", **SHARDED):
        return
    async with start_harness(create_gluster_spec(file_size=4 << 30), tmp_path) as harness:
        target = harness.client_targets[0]
        await target.create_files()
        session, shard_blocks = await target.open_session(0, 1), await target.get_extent_blocks()
        await run_requests(session, (500 * shard_blocks, b"x" * BLOCK_SIZE))
        (location,) = await target.locate_extents([ExtentId(0, 500)])
        copies = [Path(brick.partition(":")[2], location.key) for brick in location.servers[:2]]
        for copy in copies:
            remove_copy(copy)
        requests, getxattr = [], os.getxattr
        monkeypatch.setattr(os, "getxattr", lambda *call: requests.append(call) or getxattr(*call))
        locations = await target.locate_extents([ExtentId(0, index) for index in range(1, 1001)])
        assert locations == [HOLE_EXTENT] * 499 + [location] + [HOLE_EXTENT] * 500
        assert len(requests) < 100
        assert not any(copy.exists() for copy in copies)


@pytest.mark.slow
async def test_files_keep_the_shard_size_of_their_creation(request, tmp_path):
    if not enter_store(request, "gluster", SERVER_COUNT=3, **SHARDED):
        return

    async def set_shard_size(megabytes):
        option = "features.shard-block-size", f"{megabytes}MB"
        subprocess.run(["gluster", "--mode=script", "volume", "set", "v", *option], check=True)
        state_path = STORE_DIRECTORY / "A/.meta/graphs/active/v-shard/private"
        await wait_until(lambda: f"= {megabytes}.0MB" in state_path.read_text())

    await set_shard_size(8)  # the mount's volfile still says 4MB
    async with start_harness(create_gluster_spec(file_size=32 << 20), tmp_path) as harness:
        target, path = harness.client_targets[0], f"{harness.spec.layout.directory}/later"
        await target.create_files()
        await set_shard_size(16)
        (STORE_DIRECTORY / "A" / path).touch()
        assert await target.get_extent_blocks() * BLOCK_SIZE == 8 << 20
        location = await target.locate_file(path)
        assert (location.extent_size, location.version) == (16 << 20, 1)
