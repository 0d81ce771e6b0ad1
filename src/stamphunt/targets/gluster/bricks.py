"""Locates files on the bricks. A lookup through a mount would heal a copy before it is compared."""

import contextlib
import os
import stat
import uuid
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Hashable, Iterable, Mapping, Sequence
from itertools import chain
from pathlib import Path
from typing import NamedTuple, TypeVar

from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.control_protocol import CopyStatus
from stamphunt.targets.gluster.volume import GlusterVolume
from stamphunt.targets.protocol import ReplicaUnavailableError
from stamphunt.targets.store_queries import query_in_threads
from stamphunt.transport.method import RpcError

Name = TypeVar("Name", bound=Hashable)

BRICK_GFID_ATTRIBUTE = "trusted.gfid"
BRICK_MARKER = ".glusterfs"  # exists while the brick is mounted

_LINK_ATTRIBUTE = "trusted.glusterfs.dht.linkto"
_HASHED_SET_ATTRIBUTE = "dht.file.hashed-subvol."  # of a directory, followed by an entry's name

# Takes a brick and paths. Raises RpcError.
InspectCopies = Callable[[str, list[str]], Awaitable[list[CopyStatus | None]]]


class BrickFile(NamedTuple):
    bricks: tuple[str, ...]  # of its replica set; empty if no brick answered
    gfid: str = ""  # empty if the scanners may not read it
    is_absent: bool = False  # from every brick


def inspect_brick_files(brick: Path, paths: Sequence[str]) -> list[CopyStatus | None]:
    """Runs on the brick's machine. None stands for an absent file."""

    def read_attribute(file: str, name: str) -> bytes:
        with contextlib.suppress(OSError):
            return os.getxattr(file, name)
        return b""

    def inspect_file(file: str) -> CopyStatus | None:
        try:
            mode = os.lstat(file).st_mode
        except (FileNotFoundError, NotADirectoryError):
            return None
        gfid = read_attribute(file, BRICK_GFID_ATTRIBUTE)
        status = CopyStatus(str(uuid.UUID(bytes=gfid)) if gfid else "")
        # A link file has only the sticky bit, and the source of a migration has it too.
        if stat.S_IMODE(mode) == stat.S_ISVTX:
            status.link = read_attribute(file, _LINK_ATTRIBUTE).rstrip(b"\0").decode()
        status.holds_data = not mode & stat.S_ISVTX
        return status

    statuses = [inspect_file(f"{brick}/{path}") for path in paths]
    require_brick(brick)
    return statuses


def require_brick(brick: Path) -> None:
    """Raise ReplicaUnavailableError unless `brick` is mounted."""
    if not (brick / BRICK_MARKER).is_dir():
        raise ReplicaUnavailableError(f"directory {brick / BRICK_MARKER} is not available")


def has_all_quorums(volume: GlusterVolume, answering: Collection[str]) -> bool:
    """Return whether a brick in `answering` has taken part in each acknowledged write."""
    return all(
        sum(brick not in answering for brick in bricks) < volume.write_quorum
        for bricks in volume.replica_sets.values()
    )


def select_replica_sets(
    volume: GlusterVolume,
    copies: Mapping[str, Iterable[Name]],
    placeholders: Mapping[str, Iterable[Name]],
) -> dict[Name, tuple[str, ...]]:
    """Return the bricks of each file whose data only one replica set has, on a write quorum.

    Both mappings have the bricks that answered. A placeholder is a link file, or either end of a
    migration. A replica set that has one does not count.
    """
    if not has_all_quorums(volume, copies):
        return {}
    selected: dict[Name, tuple[str, ...]] = {}
    seen, ambiguous = set[Name](), set[Name]()
    for bricks in volume.replica_sets.values():
        counts = Counter(chain.from_iterable(copies.get(brick, ()) for brick in bricks))
        ambiguous |= seen.intersection(counts)
        seen.update(counts)
        names = {name for name, count in counts.items() if count >= volume.write_quorum}
        names.difference_update(*(placeholders.get(brick, ()) for brick in bricks))
        selected |= dict.fromkeys(names, bricks)
    for name in ambiguous:
        selected.pop(name, None)
    return selected


async def find_brick_files(
    volume: GlusterVolume, mount: Path, paths: Collection[str], inspect_copies: InspectCopies
) -> dict[str, BrickFile]:
    """Ask every brick once. If that leaves a doubt, follow the name's hash and its link files.

    Left out are the files that neither finds, and those in a migration. Hashing a name looks up
    its directories, so it is avoided if only some bricks have one of those.
    """

    def get_hashed_set(path: str) -> str:
        if len(volume.replica_sets) == 1:
            return next(iter(volume.replica_sets))
        name = _HASHED_SET_ATTRIBUTE + Path(path).name
        return os.getxattr((mount / path).parent, name).rstrip(b"\0").decode()

    async def inspect_brick(brick: str, paths: list[str]) -> list[CopyStatus | None]:
        with contextlib.suppress(RpcError):
            return await inspect_copies(brick, paths)
        return []

    async def inspect_bricks(
        bricks: Sequence[str], paths: list[str]
    ) -> list[list[CopyStatus | None]]:
        calls = (inspect_brick(brick, paths) for brick in bricks if paths)
        return [*filter(None, await gather_results(calls))]

    async def search_all_bricks() -> None:
        """Add to `files` and to `incomplete`."""
        names = list({*paths, *chain.from_iterable(parents.values())})
        results = await gather_results(inspect_brick(brick, names) for brick in volume.bricks)
        replies = {
            brick: reply for brick, reply in zip(volume.bricks, results, strict=True) if reply
        }
        found = {b: {n: c for n, c in zip(names, r, strict=True) if c} for b, r in replies.items()}
        for directory in chain.from_iterable(parents.values()):
            if len({directory in statuses for statuses in found.values()}) > 1:
                incomplete.add(directory)
        selected = select_replica_sets(
            volume,
            {b: [n for n, copy in items.items() if copy.holds_data] for b, items in found.items()},
            {b: [n for n, c in items.items() if not c.holds_data] for b, items in found.items()},
        )
        for path in selected.keys() & paths:
            copies = (found[brick].get(path) for brick in selected[path] if brick in found)
            files[path] = _describe_file(selected[path], filter(None, copies))

    async def search_incomplete_directories() -> dict[str, str]:
        """Return the set of each file below such a directory, if no other set may have its data.

        Add the files that no brick has to `files`: a failed lookup heals the directory too.
        """
        holders: dict[str, list[str]] = {
            p: [] for p in set(paths) - files.keys() if parents[os.path.dirname(p)] & incomplete
        }
        absent_paths = set(holders)

        async def search_set(name: str) -> None:
            replies = await inspect_bricks(volume.replica_sets[name], list(holders))
            for path, *statuses in zip(holders, *replies, strict=True):
                if not replies or any(copy and not copy.link for copy in statuses):
                    holders[path].append(name)
                if any(statuses) or len(replies) < len(volume.replica_sets[name]):
                    absent_paths.discard(path)

        await gather_results(map(search_set, volume.replica_sets))
        files.update(dict.fromkeys(absent_paths, BrickFile((), is_absent=True)))
        return {path: names[0] for path, names in holders.items() if len(names) == 1}

    async def inspect_set(name: str, paths: list[str]) -> None:
        bricks = volume.replica_sets.get(name, ())
        replies = await inspect_bricks(bricks, paths)
        if bricks and not replies:
            files.update(dict.fromkeys(paths, BrickFile(())))
        for path, *statuses in zip(paths, *replies, strict=True):
            copies: list[CopyStatus] = [*filter(None, statuses)]
            links = [copy.link for copy in copies if copy.link]
            if 2 * len(links) > len(copies):
                set_names[path] = links[0]
            elif copies and all(copy.holds_data for copy in copies):
                files[path] = _describe_file(bricks, copies)

    if not paths:
        return {}
    files: dict[str, BrickFile] = {}
    parents = {  # by the directory of a file: itself and those above it, without the root
        name: set(map(str, Path(name, "file").parents[:-1]))
        for name in set(map(os.path.dirname, paths))
    }
    incomplete = set[str]()  # the directories that only some bricks have
    await search_all_bricks()
    set_names = await search_incomplete_directories()
    set_names |= await query_in_threads(
        get_hashed_set, set(paths) - set_names.keys() - files.keys()
    )
    for _ in range(2):
        paths_by_set = defaultdict(list)
        while set_names:
            path, name = set_names.popitem()
            paths_by_set[name].append(path)
        await gather_results(inspect_set(*item) for item in paths_by_set.items())
    return files


def _describe_file(bricks: tuple[str, ...], copies: Iterable[CopyStatus]) -> BrickFile:
    gfids = {copy.file_id for copy in copies} - {""}
    return BrickFile(bricks, gfids.pop() if len(gfids) == 1 else "")
