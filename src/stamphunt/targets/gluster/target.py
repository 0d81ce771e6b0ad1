"""Locates files and shards through a FUSE mount, without the `gluster` command or glusterd."""

import os
import re
import stat
from collections.abc import Sequence
from pathlib import Path

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.placement import HOLE_EXTENT, UNKNOWN_EXTENT, ExtentId, ExtentLocation
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.targets.directory import (
    DirectoryReplicaFile,
    DirectoryReplicaReader,
    require_own_directory,
)
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.gluster.volume import (
    GlusterVolume,
    reaches_all_replica_sets,
    read_volume,
    require_volume,
)
from stamphunt.targets.mounted import AbsolutePath, MountClientTarget, MountOptions
from stamphunt.targets.protocol import ReplicaUnavailableError
from stamphunt.targets.registry import get_options
from stamphunt.targets.store_queries import query_in_threads
from stamphunt.targets.threaded import run_in_thread

_PATHINFO_ATTRIBUTE = "glusterfs.pathinfo"
_GFID_ATTRIBUTE = "glusterfs.gfid.string"
_SHARD_DIRECTORY = ".shard"
_SHARD_KEY = re.compile(r"\.shard/[0-9a-f-]+\.\d+|stamphunt-[0-9a-f]+(/\w[\w.-]*)+")
_HEAL_WINDOW_SECONDS = 660.0  # cluster.heal-timeout, 600 s by default, and a minute to heal
_SHARD_MOUNT_ADVICE = (
    "a sharded volume with several replica sets needs target.shard_mount, a mount that shows "
    f"{_SHARD_DIRECTORY}: glusterfs --client-pid=-1 --entry-timeout=0 --volfile-server HOST "
    "--volfile-id VOLUME DIRECTORY"
)


class GlusterOptions(MountOptions, frozen=True, kw_only=True):
    shard_mount: AbsolutePath | None = None  # only asked where shards are


class BrickReader(DirectoryReplicaReader):
    """The key of a shard is its path in the brick. A file's first shard has the file's path."""

    def __init__(self, root: Path) -> None:
        super().__init__(root, ".glusterfs")

    def list_extents(self, keys: Sequence[str]) -> list[str]:
        present_keys = []
        for key in keys:
            try:
                self.open_extent(key).close()
            except FileNotFoundError:
                continue
            present_keys.append(key)
        return present_keys

    def open_extent(self, key: str) -> DirectoryReplicaFile:
        if not _SHARD_KEY.fullmatch(key):
            raise ValueError(f"key {key!r} is not the path of a shard")
        return self.open_file(key)

    def read_cached(self, path: str, offset: int, length: int) -> bytes:
        """A link file has only the sticky bit. Its data is, or still is, on other bricks."""
        if stat.S_IMODE((self.root / path).stat().st_mode) == stat.S_ISVTX:
            raise ReplicaUnavailableError(f"{path} is a link file in brick {self.root}")
        return super().read_cached(path, offset, length)


class GlusterTarget(ExtentTarget, MountClientTarget):
    options_type = GlusterOptions

    @classmethod
    def get_contract(cls, scenario: Scenario) -> Contract:
        volume = require_volume(Path(get_options(scenario).mounts[0]))
        return Contract(
            heal_window=_HEAL_WINDOW_SECONDS,
            replica_count=min(map(len, volume.replica_sets.values())),
            min_durable_copies=volume.write_quorum,
            atomic_append=False,  # performance.write-behind may reorder writes that do not overlap
        )

    @classmethod
    def get_server_names(cls, scenario: Scenario) -> list[str]:
        return require_volume(Path(get_options(scenario).mounts[0])).bricks

    def check_mount(self, mount: Path) -> None:
        spec, volume = self.context.spec, self._require_planned_volume(mount)
        if volume.shard_size is None:
            return
        self.require_whole_blocks("features.shard-block-size", volume.shard_size)
        if (shard_mount := self.options.shard_mount) is not None:
            self._require_planned_volume(Path(shard_mount))
            try:
                Path(shard_mount, _SHARD_DIRECTORY).exists()
            except PermissionError as error:
                raise ConfigurationError(f"{error}; {_SHARD_MOUNT_ADVICE}") from error
        elif len(volume.replica_sets) > 1 and spec.contract.compare_replicas:
            raise ConfigurationError(_SHARD_MOUNT_ADVICE)

    async def get_extent_blocks(self) -> int:
        layout = self.context.spec.layout
        volume = await run_in_thread(lambda: read_volume(self.mounts[0]))
        return (volume.shard_size or layout.file_size) // layout.block_size

    async def locate_extents(self, extents: Sequence[ExtentId]) -> list[ExtentLocation]:
        volume = await run_in_thread(lambda: read_volume(self.mounts[0]))
        get_path = self.context.spec.layout.get_path
        locations = await query_in_threads(
            lambda extent: self._locate_first_shard(volume, get_path(extent.file_index)),
            [extent for extent in extents if extent.extent_index == 0],
        )
        if later_extents := [extent for extent in extents if extent.extent_index]:
            locations |= await self._locate_later_shards(volume, later_extents)
        if volume != await run_in_thread(lambda: read_volume(self.mounts[0])):
            return await self.locate_extents(extents)  # bricks were added or replaced meanwhile
        return [locations.get(extent, UNKNOWN_EXTENT) for extent in extents]

    async def locate_first_extent(self, path: str) -> ExtentLocation:
        return await run_in_thread(
            lambda: self._locate_first_shard(read_volume(self.mounts[0]), path)
        )

    def open_server(self, server_name: str) -> BrickReader:
        return BrickReader(require_own_directory(self.context.spec, server_name, _get_brick_path))

    async def get_server_host(self, server_name: str) -> str:
        return server_name.partition(":/")[0]

    def _require_planned_volume(self, mount: Path) -> GlusterVolume:
        volume, planned_bricks = require_volume(mount), self.context.spec.server_names
        if set(volume.bricks).isdisjoint(planned_bricks):
            raise ConfigurationError(
                f"the mounts do not show the same files: mount {mount} has the bricks "
                f"{volume.bricks}, but the run was planned for {planned_bricks}"
            )
        return volume

    def _locate_first_shard(self, volume: GlusterVolume, path: str) -> ExtentLocation:
        bricks = _find_bricks(volume, self.mounts[0] / path)
        return ExtentLocation(bricks, key=path if volume.shard_size else "")

    async def _locate_later_shards(
        self, volume: GlusterVolume, extents: Sequence[ExtentId]
    ) -> dict[ExtentId, ExtentLocation]:
        get_path = self.context.spec.layout.get_path
        gfids = await query_in_threads(
            lambda file_index: _read_gfid(self.mounts[0] / get_path(file_index)),
            {extent.file_index for extent in extents},
        )
        names = {
            f"{gfids[extent.file_index]}.{extent.extent_index}": extent
            for extent in extents
            if extent.file_index in gfids
        }
        mount = Path(self.options.shard_mount or self.mounts[0])
        locations = await _locate_shards(volume, mount, list(names))
        return {names[name]: location for name, location in locations.items()}


async def _locate_shards(
    volume: GlusterVolume, mount: Path, names: Sequence[str]
) -> dict[str, ExtentLocation]:
    """Leave out the shards whose location is unknown."""

    def locate_shard(name: str) -> ExtentLocation:
        try:
            bricks = _find_bricks(volume, mount / _SHARD_DIRECTORY / name)
        except PermissionError as error:
            raise OSError(_SHARD_MOUNT_ADVICE) from error
        except FileNotFoundError:
            return HOLE_EXTENT
        return ExtentLocation(bricks, key=f"{_SHARD_DIRECTORY}/{name}")

    if len(volume.replica_sets) == 1:  # then no lookup is needed
        return {name: locate_shard(name) for name in names}
    was_reachable = await run_in_thread(lambda: reaches_all_replica_sets(mount, volume))
    locations = await query_in_threads(locate_shard, names)
    if was_reachable and await run_in_thread(lambda: reaches_all_replica_sets(mount, volume)):
        return locations
    return {name: location for name, location in locations.items() if location != HOLE_EXTENT}


def _read_gfid(path: Path) -> str:
    return os.getxattr(path, _GFID_ATTRIBUTE).rstrip(b"\0").decode()


def _get_brick_path(brick: str) -> Path:
    return Path("/" + brick.partition(":/")[2])


def _find_bricks(volume: GlusterVolume, path: Path) -> tuple[str, ...]:
    """Use only the translator's name: pathinfo omits dead bricks and has other host names."""
    if len(volume.replica_sets) == 1:
        return next(iter(volume.replica_sets.values()))
    pathinfo = os.getxattr(path, _PATHINFO_ATTRIBUTE).decode(errors="replace")
    match = re.search(r"<REPLICATE:([^>]+)>", pathinfo)
    if match is None or match[1] not in volume.replica_sets:
        raise OSError(f"{_PATHINFO_ATTRIBUTE} of {path} names no replica set: {pathinfo!r}")
    return volume.replica_sets[match[1]]
