"""Tells the holes of sharded files from the bricks' directories, without a request per shard."""

import bisect
import contextlib
import threading
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from pathlib import Path
from typing import NamedTuple

from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.control_protocol import ExtentIndexes, ExtentRanges
from stamphunt.targets.directory_listing import DirectoryListing
from stamphunt.targets.gluster.bricks import require_brick
from stamphunt.targets.gluster.volume import GlusterVolume
from stamphunt.transport.method import RpcError

SHARD_DIRECTORY = ".shard"

# Takes a brick. Raises RpcError.
ListShards = Callable[[str, ExtentRanges], Awaitable[ExtentIndexes]]


class ShardId(NamedTuple):
    gfid: str  # of its file
    number: int  # from 1

    def get_path(self) -> str:
        return f"{SHARD_DIRECTORY}/{self.gfid}.{self.number}"


class ShardListing:
    """The shards of one brick, with its link files. Runs on the brick's machine."""

    def __init__(self, brick: Path) -> None:
        self._brick = brick
        self._listing = DirectoryListing(brick / SHARD_DIRECTORY, _parse_shard_numbers)
        self._lock = threading.Lock()

    def list_shards(self, ranges: ExtentRanges) -> ExtentIndexes:
        """Raises OSError and ReplicaUnavailableError."""
        with self._lock:
            try:
                self._listing.refresh()
            except FileNotFoundError:  # the first shard creates the directory
                self._listing.clear_listing()
            entries = self._listing.entries
        require_brick(self._brick)
        return {
            gfid: numbers[bisect.bisect_left(numbers, first) : bisect.bisect_right(numbers, last)]
            for gfid, (first, last) in ranges.items()
            if (numbers := entries.get(gfid))
        }


async def select_absent_shards(
    volume: GlusterVolume, shards: Collection[ShardId], list_shards: ListShards
) -> set[ShardId]:
    """Return those of `shards` that no brick lists, or none if a write quorum does not answer.

    The bricks are asked twice, because a shard can migrate from a brick that answers late to one
    that has answered. It cannot migrate back while `volume` is unchanged.
    """
    absent_shards = set(shards)
    answering = {brick for bricks in volume.replica_sets.values() for brick in bricks}

    async def remove_listed_shards(brick: str, ranges: ExtentRanges) -> None:
        answering.remove(brick)
        with contextlib.suppress(RpcError):
            for gfid, numbers in (await list_shards(brick, ranges)).items():
                absent_shards.difference_update(ShardId(gfid, number) for number in numbers)
            answering.add(brick)

    for _ in range(2):
        if not (ranges := _compute_ranges(absent_shards)):
            break
        await gather_results(remove_listed_shards(brick, ranges) for brick in sorted(answering))
        silent_counts = (len(set(bricks) - answering) for bricks in volume.replica_sets.values())
        if max(silent_counts) >= volume.write_quorum:
            return set()
    return absent_shards


def _compute_ranges(shards: Collection[ShardId]) -> ExtentRanges:
    ranges: ExtentRanges = {}
    for gfid, number in sorted(shards):
        ranges[gfid] = ranges.get(gfid, (number,))[0], number
    return ranges


def _parse_shard_numbers(names: list[str]) -> ExtentIndexes:
    numbers = defaultdict(list)
    for name in names:
        gfid, _, suffix = name.partition(".")
        if suffix.isdecimal():
            numbers[gfid].append(int(suffix))
    return {gfid: sorted(numbers[gfid]) for gfid in numbers}
