"""Locates shards and holes from the bricks' directories, without a request per shard."""

import bisect
import contextlib
import os
import stat
import threading
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable
from itertools import repeat
from pathlib import Path

from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.control_protocol import ExtentListing, ListingRequest
from stamphunt.targets.directory_listing import DirectoryListing
from stamphunt.targets.gluster.bricks import has_all_quorums, require_brick, select_replica_sets
from stamphunt.targets.gluster.volume import GlusterVolume
from stamphunt.transport.method import RpcError

SHARD_DIRECTORY = ".shard"

ShardId = tuple[str, int]  # the GFID of its file, and its number from 1
ShardRanges = dict[str, list[tuple[int, int]]]  # the first and the last number, by GFID
ListShards = Callable[[ListingRequest], Awaitable[ExtentListing]]  # raises RpcError


def format_shard_key(gfid: str, number: int) -> str:
    return f"{SHARD_DIRECTORY}/{gfid}.{number}"


class ShardListing:
    """The shards of one brick, with its link files. Runs on the brick's machine."""

    def __init__(self, brick: Path) -> None:
        self._brick = brick
        self._listing = DirectoryListing(brick / SHARD_DIRECTORY, _parse_shard_numbers)
        self._lock = threading.Lock()

    def list_shards(self, request: ListingRequest) -> ExtentListing:
        """Raises OSError and ReplicaUnavailableError."""
        with self._lock:
            try:
                self._listing.refresh()
            except FileNotFoundError:  # the first shard creates the directory
                self._listing.clear_listing()
            entries = self._listing.entries
        listing = ExtentListing({}, {})
        for gfid in request.ranges.keys() & entries.keys():
            numbers, selected = entries[gfid], []
            for first, last in request.ranges[gfid]:
                selected += numbers[
                    bisect.bisect_left(numbers, first) : bisect.bisect(numbers, last)
                ]
            placeholders = self._select_placeholders(gfid, selected * request.inspects_copies)
            listing.copies[gfid] = sorted(set(selected).difference(placeholders))
            listing.placeholders[gfid] = placeholders
        require_brick(self._brick)
        return listing

    def _select_placeholders(self, gfid: str, numbers: list[int]) -> list[int]:
        """A change of a shard's mode does not change the directory. A removed shard counts too."""
        placeholders = []
        directory = os.open(self._listing.path, os.O_PATH)  # only names below it are resolved
        try:
            for number in numbers:
                try:
                    mode = os.lstat(f"{gfid}.{number}", dir_fd=directory).st_mode
                except FileNotFoundError:
                    mode = stat.S_ISVTX
                if mode & stat.S_ISVTX:
                    placeholders.append(number)
        finally:
            os.close(directory)
        return placeholders


async def locate_listed_shards(
    volume: GlusterVolume, shards: Collection[ShardId], list_shards: ListShards
) -> dict[ShardId, tuple[str, ...]]:
    """Return the bricks of `shards`: none for a hole. Leave out those that the listings doubt.

    The bricks are asked twice about a hole, because a shard can migrate from a brick that answers
    late to one that has answered. It cannot migrate back while `volume` is unchanged.
    """
    located: dict[ShardId, tuple[str, ...]] = {}
    absent_shards, answering = set(shards), _list_data_bricks(volume)
    for _ in range(2):
        if not absent_shards:
            break
        replies = await _list_bricks(answering, _compute_ranges(absent_shards), True, list_shards)
        if not has_all_quorums(volume, answering := replies.keys()):
            return located
        copies = {brick: _list_ids(reply.copies) for brick, reply in replies.items()}
        placeholders = {brick: _list_ids(reply.placeholders) for brick, reply in replies.items()}
        located |= select_replica_sets(volume, copies, placeholders)
        absent_shards.difference_update(*copies.values(), *placeholders.values())
    return located | dict.fromkeys(absent_shards, ())


async def list_stored_shards(
    volume: GlusterVolume, ranges: ShardRanges, list_shards: ListShards
) -> dict[str, set[int]]:
    """Return the shards that any brick has in two rounds, by GFID. Raises OSError."""
    stored: dict[str, set[int]] = {gfid: set() for gfid in ranges}
    answering = _list_data_bricks(volume)
    for _ in range(2):
        replies = await _list_bricks(answering, ranges, False, list_shards)
        if not has_all_quorums(volume, answering := replies.keys()):
            silent = sorted(set(_list_data_bricks(volume)).difference(answering))
            raise OSError(f"the bricks {silent} do not list their shards")
        for reply in replies.values():
            for gfid, numbers in reply.copies.items():
                stored[gfid].update(numbers)
    return stored


def _list_data_bricks(volume: GlusterVolume) -> Collection[str]:
    return [brick for bricks in volume.replica_sets.values() for brick in bricks]


async def _list_bricks(
    bricks: Iterable[str], ranges: ShardRanges, inspects_copies: bool, list_shards: ListShards
) -> dict[str, ExtentListing]:
    """Leave out the bricks that do not answer."""
    replies = {}

    async def list_brick(brick: str) -> None:
        with contextlib.suppress(RpcError):
            replies[brick] = await list_shards(ListingRequest(brick, ranges, inspects_copies))

    await gather_results(map(list_brick, sorted(bricks)))
    return replies


def _list_ids(numbers: dict[str, list[int]]) -> list[ShardId]:
    return [shard for gfid in numbers for shard in zip(repeat(gfid), numbers[gfid])]


def _compute_ranges(shards: set[ShardId]) -> ShardRanges:
    firsts = sorted(item for item in shards if (item[0], item[1] - 1) not in shards)
    lasts = sorted(item for item in shards if (item[0], item[1] + 1) not in shards)
    ranges: ShardRanges = {}
    for (gfid, first), (_, last) in zip(firsts, lasts, strict=True):
        ranges.setdefault(gfid, []).append((first, last))
    return ranges


def _parse_shard_numbers(names: list[str]) -> dict[str, list[int]]:
    numbers = defaultdict(list)
    for name in names:
        gfid, _, suffix = name.partition(".")
        if suffix.isdecimal():
            numbers[gfid].append(int(suffix))
    return {gfid: sorted(numbers[gfid]) for gfid in numbers}
