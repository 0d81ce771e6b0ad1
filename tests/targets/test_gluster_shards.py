"""The locations and the holes of sharded GlusterFS files, as the bricks' directories show them."""

import os
import time

import pytest

from stamphunt.targets.gluster.shards import ShardListing, list_stored_shards, locate_listed_shards
from stamphunt.targets.gluster.volume import GlusterVolume
from stamphunt.targets.protocol import ReplicaUnavailableError
from stamphunt.transport.method import RpcError

VOLUME = GlusterVolume(list("abcdef"), {"0": tuple("abc"), "1": tuple("def")}, 2, 4 << 20)
SHARDS = {(gfid, number) for gfid in ("x", "y") for number in range(2, 1000)}


class Bricks:
    def __init__(self, directory):
        self.directory, self.calls, self.after_reply = directory, [], lambda brick: None
        self.listings = {brick: ShardListing(directory / brick) for brick in VOLUME.bricks}
        for brick in VOLUME.bricks:
            (directory / brick / ".glusterfs").mkdir(parents=True)

    def create_shard(self, bricks, name, mode=0o644):
        for brick in bricks:
            (self.directory / brick / ".shard/.remove_me").mkdir(parents=True, exist_ok=True)
            (self.directory / brick / ".shard" / name).touch()
            (self.directory / brick / ".shard" / name).chmod(mode)

    async def list_shards(self, request):
        self.calls.append(brick := request.server_name)
        try:
            return self.listings[brick].list_shards(request)
        except ReplicaUnavailableError as error:
            raise RpcError(str(error)) from error
        finally:
            self.after_reply(brick)

    async def find_possible_shards(self):
        located = await locate_listed_shards(VOLUME, SHARDS, self.list_shards)
        return {shard for shard in SHARDS if located.get(shard) != ()}


@pytest.fixture
def bricks(tmp_path):
    return Bricks(tmp_path)


async def test_shard_that_any_brick_has_is_no_hole(bricks):
    for holders, name in ("abc", "x.2"), ("f", "y.999"), ("d", "x.1000"), ("d", "z.5"):
        bricks.create_shard(holders, name)
    assert await bricks.find_possible_shards() == {("x", 2), ("y", 999)}
    assert sorted(bricks.calls) == sorted(2 * VOLUME.bricks)


DATA, LINK, MIGRATING = 0o644, 0o1000, 0o3644


@pytest.mark.parametrize(
    ("modes", "expected"),
    [
        ({"abc": DATA}, tuple("abc")),
        ({"ab": DATA}, tuple("abc")),
        ({"abc": LINK, "def": DATA}, tuple("def")),
        ({"a": DATA}, None),
        ({"abc": LINK}, None),
        ({"abc": DATA, "d": DATA}, None),
        ({"abc": MIGRATING, "def": LINK}, None),
        ({"ab": DATA, "c": MIGRATING}, None),
    ],
)
async def test_listings_locate_a_shard_only_without_a_doubt(bricks, modes, expected):
    bricks.create_shard("".join(modes), "x.5")
    time.sleep(0.05)  # so that the next listing is kept, and is older than the modes
    await bricks.find_possible_shards()
    for holders, mode in modes.items():
        bricks.create_shard(holders, "x.5", mode)
    located = await locate_listed_shards(VOLUME, {("x", 5), ("x", 9)}, bricks.list_shards)
    assert (located.get(("x", 5)), located["x", 9]) == (expected, ())


async def test_stored_shards_include_link_files_and_need_every_quorum(bricks, tmp_path):
    ranges = {"x": [(1, 100)], "y": [(1, 100)]}
    bricks.create_shard("a", "x.100")
    bricks.create_shard("def", "x.3", LINK)
    bricks.create_shard("def", "x.101")
    (tmp_path / "d/.glusterfs").rmdir()
    assert await list_stored_shards(VOLUME, ranges, bricks.list_shards) == {
        "x": {3, 100},
        "y": set(),
    }
    (tmp_path / "e/.glusterfs").rmdir()
    with pytest.raises(OSError, match=r"\['d', 'e'\] do not list"):
        await list_stored_shards(VOLUME, ranges, bricks.list_shards)
    assert await locate_listed_shards(VOLUME, SHARDS, bricks.list_shards) == {}


async def test_only_a_changed_directory_is_listed_again(bricks, tmp_path, monkeypatch):
    bricks.create_shard("abc", "x.2")
    time.sleep(0.05)  # a directory that changed within one clock tick is listed again
    await bricks.find_possible_shards()
    listed, list_directory = set(), os.listdir
    monkeypatch.setattr(os, "listdir", lambda path: listed.add(path) or list_directory(path))
    bricks.create_shard("b", "x.3")
    assert await bricks.find_possible_shards() == {("x", 2), ("x", 3)}
    assert listed == {tmp_path / "b/.shard"}


async def test_shard_that_migrates_between_two_replies_is_no_hole(bricks, tmp_path):
    def migrate_shard(brick):
        if bricks.calls == list("abc"):
            bricks.create_shard("abc", "x.7")
            for source in "def":
                (tmp_path / source / ".shard/x.7").unlink()

    bricks.create_shard("def", "x.7")
    bricks.after_reply = migrate_shard
    assert await bricks.find_possible_shards() == {("x", 7)}


@pytest.mark.parametrize(("unmounted", "expected"), [("ad", set()), ("de", SHARDS)])
async def test_no_hole_is_proven_while_a_write_quorum_is_unmounted(bricks, unmounted, expected):
    for brick in unmounted:
        (bricks.directory / brick / ".glusterfs").rmdir()
    assert await bricks.find_possible_shards() == expected
