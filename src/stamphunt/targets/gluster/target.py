"""Locates files and shards without the `gluster` command or glusterd."""

import contextlib
import errno
import os
import re
import stat
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from functools import cached_property, partial
from pathlib import Path

from msgspec import structs

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.placement import (
    HOLE_EXTENT,
    LOST_EXTENT,
    UNKNOWN_EXTENT,
    ExtentId,
    ExtentLocation,
)
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.scripted_files import FileLocation
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.control_protocol import (
    INSPECT_COPIES,
    LIST_EXTENT_INDEXES,
    READ_EXTENT_SIZE,
    CopyStatus,
    ExtentListing,
    ListingRequest,
    Reply,
    call_any,
)
from stamphunt.targets.directory import (
    DirectoryReplicaFile,
    DirectoryReplicaReader,
    require_own_directory,
)
from stamphunt.targets.extents import ExtentTarget, SelectIndexes
from stamphunt.targets.gluster.bricks import (
    BRICK_GFID_ATTRIBUTE,
    BRICK_MARKER,
    BrickFile,
    find_brick_files,
    inspect_brick_files,
)
from stamphunt.targets.gluster.caches import read_mount_caches
from stamphunt.targets.gluster.shards import (
    SHARD_DIRECTORY,
    ShardId,
    ShardListing,
    format_shard_key,
    list_stored_shards,
    locate_listed_shards,
)
from stamphunt.targets.gluster.volume import (
    GlusterVolume,
    reaches_all_replica_sets,
    read_volume,
    require_volume,
)
from stamphunt.targets.mount_table import MountCaches
from stamphunt.targets.mounted import AbsolutePath, MountClientTarget, MountOptions
from stamphunt.targets.protocol import ReplicaUnavailableError
from stamphunt.targets.registry import get_options
from stamphunt.targets.store_queries import query_in_threads, select_deleted
from stamphunt.targets.threaded import run_in_thread
from stamphunt.transport.method import Method, Request, Response, RpcError

_PATHINFO_ATTRIBUTE = "glusterfs.pathinfo"
_GFID_ATTRIBUTE = "glusterfs.gfid.string"
_SHARD_SIZE_ATTRIBUTE = "trusted.glusterfs.shard.block-size"
_FILE_SIZE_ATTRIBUTE = "trusted.glusterfs.shard.file-size"  # begins with the size, in 8 bytes
_FILES_PER_SIZE_QUERY = 4
_CALL_TIMEOUT_SECONDS = 3.0
_SHARD_KEY = re.compile(r"\.shard(/[0-9a-f-]+\.\d+)?|stamphunt-[0-9a-f]+(/\w[\w.-]*)*")
_HEAL_WINDOW_SECONDS = 660.0  # cluster.heal-timeout, 600 s by default, and a minute to heal
_SHARD_MOUNT_ADVICE = (
    "a sharded volume with several replica sets needs target.shard_mount, a mount that shows "
    f"{SHARD_DIRECTORY}: glusterfs --client-pid=-1 --entry-timeout=0 --volfile-server HOST "
    "--volfile-id VOLUME DIRECTORY"
)

_Shard = tuple[str, int]  # the path of its file, and its number: 0 for the file itself


class GlusterOptions(MountOptions, frozen=True, kw_only=True):
    shard_mount: AbsolutePath | None = None  # only asked where shards are


class BrickReader(DirectoryReplicaReader):
    """The key of a shard is its path in the brick. A file's first shard has the file's path."""

    def __init__(self, root: Path) -> None:
        super().__init__(root, BRICK_MARKER)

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
        return self.open_file(_get_shard_path(key))

    def read_file_size(self, key: str) -> int | None:
        return self._read_size_attribute(key, _FILE_SIZE_ATTRIBUTE)

    def describe_file_attributes(self, key: str) -> str:
        """A mount takes both attributes from whichever brick answers its lookup."""
        shard_size = self._read_size_attribute(key, _SHARD_SIZE_ATTRIBUTE)
        path = self.root / _get_shard_path(key)
        if stat.S_IMODE(path.stat().st_mode) == stat.S_ISVTX:  # a link file
            return ""
        _require_trusted_attributes(path)
        shard_text = "no shard size" if shard_size is None else f"the shard size {shard_size:,}"
        has_size = self.read_file_size(key) is not None
        return f"{shard_text} and {'a' if has_size else 'no'} size attribute"

    def _read_size_attribute(self, key: str, name: str) -> int | None:
        self.open_extent(key).close()  # tells an absent file from an unmounted brick
        path = self.root / _get_shard_path(key)
        if name not in os.listxattr(path):
            return None
        return int.from_bytes(os.getxattr(path, name)[:8], "big")

    def read_cached_extent(self, key: str, offset: int, length: int) -> bytes:
        return self.read_cached(_get_shard_path(key), offset, length)

    def read_cached(self, path: str, offset: int, length: int) -> bytes:
        """A link file has only the sticky bit. Its data is, or still is, on other bricks."""
        if stat.S_IMODE((self.root / path).stat().st_mode) == stat.S_ISVTX:
            raise ReplicaUnavailableError(f"{path} is a link file in brick {self.root}")
        return super().read_cached(path, offset, length)


class GlusterTarget(ExtentTarget, MountClientTarget):
    options_type = GlusterOptions
    has_plain_extent_files = True
    _shard_size: int | None = None  # of the run's files; 0 if they are not sharded

    @classmethod
    def get_contract(cls, scenario: Scenario) -> Contract:
        volume = require_volume(Path(get_options(scenario).mounts[0]))
        caches = cls.read_visible_caches(scenario)
        return Contract(
            heal_window=_HEAL_WINDOW_SECONDS,
            replica_count=min(map(len, volume.replica_sets.values())),
            min_durable_copies=volume.write_quorum,
            metadata_cache_window=caches.window_seconds,
            atomic_append=not caches.reorders_writes,
            # By the help text of performance.resync-failed-syncs-after-fsync.
            sync_reports_loss=True,
        )

    @classmethod
    def read_mount_caches(cls, mount: Path) -> MountCaches:
        return read_mount_caches(mount)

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
                Path(shard_mount, SHARD_DIRECTORY).exists()
            except PermissionError as error:
                raise ConfigurationError(f"{error}; {_SHARD_MOUNT_ADVICE}") from error
        elif len(volume.replica_sets) > 1 and spec.contract.compare_replicas:
            raise ConfigurationError(_SHARD_MOUNT_ADVICE)

    def check_query_mount(self, mount: Path) -> None:
        self._require_planned_volume(mount)  # a lookup of the run's directory would heal it

    async def get_extent_blocks(self) -> int:
        layout = self.context.spec.layout
        if self._shard_size is None:
            file_indexes = range(layout.file_count + 1)[-_FILES_PER_SIZE_QUERY:]
            if size := await self._query_shard_size(list(map(layout.get_path, file_indexes))):
                self.require_whole_blocks("features.shard-block-size", size)
            self._shard_size = size
        return (self._shard_size or layout.file_size) // layout.block_size

    def read_extent_size(self, server_name: str, path: str) -> int:
        brick = _get_brick_path(server_name)
        file = brick / _get_shard_path(path)
        try:
            return int.from_bytes(os.getxattr(file, _SHARD_SIZE_ATTRIBUTE), "big")
        except FileNotFoundError:  # scripts delete and rename their files
            if not (brick / BRICK_MARKER).is_dir():
                raise
            return 0
        except OSError as error:
            if error.errno != errno.ENODATA:
                raise
            _require_trusted_attributes(file)
            return 0

    def inspect_copies(self, server_name: str, paths: Sequence[str]) -> list[CopyStatus | None]:
        return inspect_brick_files(_get_brick_path(server_name), list(map(_get_shard_path, paths)))

    def list_extent_indexes(self, request: ListingRequest) -> ExtentListing:
        new_listing = ShardListing(_get_brick_path(request.server_name))
        return self._shard_listings.setdefault(request.server_name, new_listing).list_shards(
            request
        )

    async def list_stored_extents(
        self, expected: Mapping[int, Sequence[int]]
    ) -> dict[int, set[int]]:
        layout, mount = self.context.spec.layout, await self.select_query_mount()
        last_number = (layout.file_blocks - 1) // await self.get_extent_blocks()
        volume = await run_in_thread(lambda: read_volume(mount))
        indexes = {layout.get_path(index): index for index in expected}
        files = await self._find_files(volume, mount, indexes, needs_gfids=True)
        gfids = {indexes[path]: file.gfid for path, file in files.items() if file and file.gfid}
        ranges = {gfid: [(1, last_number)] for gfid in gfids.values()}
        stored = await list_stored_shards(volume, ranges, self._list_shards)
        if volume != await run_in_thread(lambda: read_volume(mount)):
            return await self.list_stored_extents(expected)
        return {index: {0} | stored[gfid] for index, gfid in gfids.items()}

    async def locate_file(self, path: str) -> FileLocation:
        return (await self.locate_files([path], lambda *_: ()))[path][0]

    async def locate_files(
        self, paths: Sequence[str], select_indexes: SelectIndexes
    ) -> dict[str, list[FileLocation]]:
        files = await self._locate_scripted_files(dict.fromkeys(paths, (0,)))
        firsts = {path: locations[0] for path, locations in files.items()}

        async def locate_first_shard(path: str) -> FileLocation:
            if (first := firsts.get(path)) is None:
                return FileLocation()
            size = await self._read_shard_size({path: first.servers}) if first.key else 0
            first = structs.replace(first, key=path if size else "")  # it may predate the shards
            return (await self.resolve_file_extents(path, {0: first}, size))[0]

        found = await gather_results(map(locate_first_shard, paths))
        locations = {path: [first] for path, first in zip(paths, found, strict=True)}
        sizes = {path: size for path in paths if (size := locations[path][0].extent_size)}
        indexes = {path: select_indexes(path, size) for path, size in sizes.items()}
        for path, later in (await self._locate_scripted_files(indexes)).items():
            locations[path] += await self.resolve_file_extents(path, later, sizes[path])
        return locations

    async def locate_extents(self, extents: Sequence[ExtentId]) -> list[ExtentLocation]:
        paths = {file: self.context.spec.layout.get_path(file) for file in dict(extents)}
        return await self._locate_shards([(paths[file], index) for file, index in extents])

    async def locate_file_extents(self, path: str, indexes: Sequence[int]) -> list[ExtentLocation]:
        if path not in (files := await self._locate_scripted_files({path: indexes})):
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
        return list(files[path].values())

    def open_server(self, server_name: str) -> BrickReader:
        return BrickReader(require_own_directory(self.context.spec, server_name, _get_brick_path))

    async def get_server_host(self, server_name: str) -> str:
        return server_name.partition(":/")[0]

    @cached_property
    def _shard_listings(self) -> dict[str, ShardListing]:
        return {}

    def _require_planned_volume(self, mount: Path) -> GlusterVolume:
        volume, planned_bricks = require_volume(mount), self.context.spec.server_names
        if set(volume.bricks).isdisjoint(planned_bricks):
            raise ConfigurationError(
                f"the mounts do not show the same files: mount {mount} has the bricks "
                f"{volume.bricks}, but the run was planned for {planned_bricks}"
            )
        return volume

    async def _call_scanner(
        self, brick: str, method: Method[Request, Reply[Response]], request: Request
    ) -> Response:
        """Raises RpcError."""
        indexes = await self.server_registry.register_servers([brick], self.get_server_host)
        index = self.server_registry.get_scanner_index(indexes[brick])
        if index is None:
            raise RpcError(f"no scanner runs on the machine of brick {brick}")
        names = [ProcessKind.SCANNER.get_name(index)]
        return await call_any(
            self.context.network, names, method, request, _CALL_TIMEOUT_SECONDS, 0
        )

    async def _list_shards(self, request: ListingRequest) -> ExtentListing:
        return await self._call_scanner(request.server_name, LIST_EXTENT_INDEXES, request)

    async def _locate_scripted_files(
        self, indexes: Mapping[str, Sequence[int]]
    ) -> dict[str, dict[int, ExtentLocation]]:
        """Return the locations by path and shard number. Leave out the files that do not exist."""
        shards = [(path, index) for path in indexes for index in indexes[path]]
        found = dict(zip(shards, await self._locate_shards(shards) if shards else [], strict=True))
        files = {}
        for path, numbers in indexes.items():
            locations = {number: found[path, number] for number in numbers}
            if LOST_EXTENT in locations.values():
                continue
            with contextlib.suppress(FileNotFoundError):
                if UNKNOWN_EXTENT in locations.values():
                    await run_in_thread((await self.select_query_mount() / path).stat)
                files[path] = locations
        return files

    async def _find_files(
        self, volume: GlusterVolume, mount: Path, paths: Collection[str], needs_gfids: bool = False
    ) -> dict[str, BrickFile | None]:
        """Leave out the paths whose location is unknown. None stands for a lookup's ENOENT.

        Only a file that the bricks do not locate is looked up, since a lookup heals its copies.
        """
        if len(volume.replica_sets) == 1 and not needs_gfids:
            return dict.fromkeys(paths, BrickFile(_find_bricks(volume, mount)))
        found: dict[str, BrickFile] = {}
        if self.context.spec.contract.compare_replicas:
            found = await find_brick_files(
                volume,
                mount,
                paths,
                lambda brick, paths: self._call_scanner(brick, INSPECT_COPIES, (brick, paths)),
            )

        def look_up_file(path: str) -> BrickFile | None:
            try:
                gfid = _read_gfid(mount / path) if needs_gfids else ""
                return BrickFile(_find_bricks(volume, mount / path), gfid)
            except FileNotFoundError:
                return None
            except PermissionError as error:
                if path.startswith(SHARD_DIRECTORY):
                    raise OSError(_SHARD_MOUNT_ADVICE) from error
                raise

        files: dict[str, BrickFile | None] = {
            path: file
            for path, file in found.items()
            if file.gfid or file.is_absent or not needs_gfids
        }
        unanswered = {path for path, file in found.items() if not (file.bricks or file.is_absent)}
        files |= await query_in_threads(look_up_file, set(paths) - files.keys() - unanswered)
        return {path: file for path, file in files.items() if path not in unanswered}

    async def _query_shard_size(self, paths: Sequence[str]) -> int:
        """Ask the bricks for the shard size that `paths` share. An ordinary mount hides it."""
        mount = await self.select_query_mount()
        volume = await run_in_thread(lambda: read_volume(mount))
        if not (volume.shard_size and self.context.spec.contract.compare_replicas):
            return volume.shard_size or 0
        files = await self._find_files(volume, mount, paths)
        return await self._read_shard_size({p: file.bricks for p, file in files.items() if file})

    async def _read_shard_size(self, bricks: Mapping[str, Sequence[str]]) -> int:
        """`bricks` are by path. One may be wrong, so a size that two name is preferred."""
        if not self.context.spec.contract.compare_replicas:
            return await self._query_shard_size(list(bricks))
        requests = [(brick, path) for path in bricks for brick in bricks[path]]
        problem = "" if requests else "their bricks are unknown"
        bricks_by_size: dict[int, set[str]] = defaultdict(set)
        for request in requests:
            try:
                if size := await self._call_scanner(request[0], READ_EXTENT_SIZE, request):
                    bricks_by_size[size].add(request[0])
                    if len(bricks_by_size[size]) > 1:
                        return size
            except RpcError as error:
                problem = str(error)
        if bricks_by_size:
            return next(iter(bricks_by_size))
        if problem:
            raise OSError(f"cannot read the shard size of {list(bricks)}: {problem}")
        return 0

    async def _locate_shards(self, shards: Sequence[_Shard]) -> list[ExtentLocation]:
        mount = await self.select_query_mount()
        volume = await run_in_thread(lambda: read_volume(mount))
        sharded_paths = {path for path, number in shards if number}
        other_paths = {path for path, _ in shards} - sharded_paths
        files = await self._find_files(volume, mount, other_paths)
        files |= await self._find_files(volume, mount, sharded_paths, needs_gfids=True)
        locations, later_shards = {}, {}
        for shard in shards:
            path, number = shard
            if (file := files.get(path)) and file.is_absent:
                locations[shard] = LOST_EXTENT
            elif file and number:
                later_shards[file.gfid, number] = shard
            elif file:
                key = path if volume.shard_size else ""
                locations[shard] = ExtentLocation(file.bricks, key=key, version=volume.graph_count)
        if later_shards:
            found = await self._locate_later_shards(volume, later_shards.keys())
            locations |= {later_shards[key]: location for key, location in found.items()}
        if failed_paths := {mount / path for path, file in files.items() if file is None}:
            is_reachable = partial(reaches_all_replica_sets, mount, volume)
            was_reachable, deleted = (
                await run_in_thread(is_reachable),
                await select_deleted(failed_paths),
            )
            if was_reachable and await run_in_thread(is_reachable):
                locations |= {item: LOST_EXTENT for item in shards if mount / item[0] in deleted}
        if volume != await run_in_thread(lambda: read_volume(mount)):
            return await self._locate_shards(shards)  # bricks were added or replaced meanwhile
        return [locations.get(shard, UNKNOWN_EXTENT) for shard in shards]

    async def _locate_later_shards(
        self, volume: GlusterVolume, shards: Collection[ShardId]
    ) -> dict[ShardId, ExtentLocation]:
        """Leave out the shards whose location is unknown."""
        mount = Path(self.options.shard_mount or await self.select_query_mount())

        async def is_reachable() -> bool:
            return len(volume.replica_sets) == 1 or await run_in_thread(
                lambda: reaches_all_replica_sets(mount, volume)
            )

        was_reachable, bricks = await is_reachable(), {}
        # For a few shards, a listing can cost more than a request for their paths.
        is_bulk_query = len(volume.replica_sets) > 1 and len(shards) > len(volume.bricks)
        if is_bulk_query and self.context.spec.contract.compare_replicas:
            bricks = await locate_listed_shards(volume, shards, self._list_shards)
        by_key = {format_shard_key(*shard): shard for shard in shards if shard not in bricks}
        for key, file in (await self._find_files(volume, mount, by_key)).items():
            bricks[by_key[key]] = file.bricks if file else ()
        shows_holes = was_reachable and await is_reachable()
        return {
            shard: ExtentLocation(names, key=format_shard_key(*shard), version=volume.graph_count)
            if names
            else HOLE_EXTENT
            for shard, names in bricks.items()
            if names or shows_holes
        }


def _get_shard_path(key: str) -> str:
    if not _SHARD_KEY.fullmatch(key):
        raise ValueError(f"key {key!r} is not the path of a shard")
    return key


def _require_trusted_attributes(file: Path) -> None:
    """xattr(7): without CAP_SYS_ADMIN, every trusted attribute seems absent."""
    if not any(BRICK_GFID_ATTRIBUTE in os.listxattr(path) for path in (file, file.parent)):
        raise PermissionError(f"only root can read the shard size of {file}")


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
