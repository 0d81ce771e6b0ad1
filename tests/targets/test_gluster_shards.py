"""The holes of sharded GlusterFS files, as the bricks' directories show them."""

import os
import time

import pytest

from stamphunt.targets.gluster.shards import ShardId, ShardListing, select_absent_shards
from stamphunt.targets.gluster.volume import GlusterVolume
from stamphunt.targets.protocol import ReplicaUnavailableError
from stamphunt.transport.method import RpcError

VOLUME = GlusterVolume(list("abcdef"), {"0": tuple("abc"), "1": tuple("def")}, 2, 4 << 20)
SHARDS = {ShardId(gfid, number) for gfid in ("x", "y") for number in range(2, 1000)}


class Bricks:
    def __init__(self, directory):
        self.directory, self.calls, self.after_reply = directory, [], lambda brick: None
        self.listings = {brick: ShardListing(directory / brick) for brick in VOLUME.bricks}
        for brick in VOLUME.bricks:
            (directory / brick / ".glusterfs").mkdir(parents=True)

    def create_shard(self, bricks, name):
        for brick in bricks:
            (self.directory / brick / ".shard/.remove_me").mkdir(parents=True, exist_ok=True)
            (self.directory / brick / ".shard" / name).touch()

    async def list_shards(self, brick, ranges):
        self.calls.append(brick)
        try:
            return self.listings[brick].list_shards(ranges)
        except ReplicaUnavailableError as error:
            raise RpcError(str(error)) from error
        finally:
            self.after_reply(brick)

    async def find_possible_shards(self):
        return SHARDS - await select_absent_shards(VOLUME, SHARDS, self.list_shards)


@pytest.fixture
def bricks(tmp_path):
    return Bricks(tmp_path)


async def test_shard_that_any_brick_has_is_no_hole(bricks):
    for holders, name in ("abc", "x.2"), ("f", "y.999"), ("d", "x.1000"), ("d", "z.5"):
        bricks.create_shard(holders, name)
    assert await bricks.find_possible_shards() == {("x", 2), ("y", 999)}
    assert sorted(bricks.calls) == sorted(2 * VOLUME.bricks)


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
