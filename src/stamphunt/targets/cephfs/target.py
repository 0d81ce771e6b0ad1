"""An extent is a RADOS object, and its servers are the acting set of its placement group."""

import logging
import re
from collections.abc import Sequence
from pathlib import Path

from msgspec import structs

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.placement import (
    LOST_EXTENT,
    UNKNOWN_EXTENT,
    ExtentId,
    ExtentLocation,
    ExtentState,
)
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.scripted_files import FileLocation
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.shared_call import SharedCall
from stamphunt.targets.cephfs import cluster
from stamphunt.targets.cephfs.cluster import FileLayout, OsdMap
from stamphunt.targets.cephfs.mapping import (
    compute_placement_groups,
    hash_object_names,
    reverse_hash_bits,
)
from stamphunt.targets.cephfs.monitor import MonitorConnection
from stamphunt.targets.cephfs.objects import ObjectReader
from stamphunt.targets.directory import require_own_directory
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.mounted import AbsolutePath, MountClientTarget, MountOptions
from stamphunt.targets.registry import get_options
from stamphunt.targets.store_queries import query_in_threads, select_deleted
from stamphunt.targets.threaded import run_in_thread

logger = logging.getLogger(__name__)

# mon_osd_down_out_interval, 600 s by default, and a minute to recover.
_HEAL_WINDOW_SECONDS = 660.0


class CephFsOptions(MountOptions, frozen=True, kw_only=True):
    osd_directories: list[AbsolutePath] = []  # entry N is the `osd_data` of osd.N
    osd_template: AbsolutePath = "/var/lib/ceph/osd/ceph-{id}"  # the same for the other OSDs


class CephFsTarget(ExtentTarget, MountClientTarget):
    options_type = CephFsOptions
    has_plain_extent_files = True

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._query_osd_map = SharedCall(self._advance_osd_map)
        self._osd_map: OsdMap | None = None
        self._monitor: MonitorConnection | None = None
        # A file keeps its layout and its inode number, so later queries need no metadata server.
        self._layout: FileLayout | None = None
        self._inodes: dict[int, int] = {}  # by file index
        self._resolved_layouts: dict[FileLayout, FileLayout] = {}  # see `cluster.resolve_pool`

    @classmethod
    def get_contract(cls, scenario: Scenario) -> Contract:
        """Ceph's page "Differences from POSIX" promises coherent caches and Linux's fsync errors.

        It disclaims the atomicity of a read during a write, so the consistency is `regular`.
        """
        mount, osd_map = Path(get_options(scenario).mounts[0]), _require_osd_map(scenario)
        try:
            pool = osd_map.pools[cluster.resolve_pool(_require_layout(mount), osd_map).pool]
        except (OSError, KeyError) as error:
            raise ConfigurationError(f"cannot find the pool of mount {mount}: {error}") from error
        if not pool.has_plain_copies:
            raise _describe_unsupported(f"pool {pool.pool_name} is not a replicated pool")
        return Contract(
            heal_window=_HEAL_WINDOW_SECONDS,
            replica_count=pool.size,
            min_durable_copies=pool.min_size,
            metadata_cache_window=0.0,
            sync_reports_loss=True,
        )

    @classmethod
    def get_server_names(cls, scenario: Scenario) -> list[str]:
        return _require_osd_map(scenario).osd_names

    @classmethod
    def list_unused_servers(cls, scenario: Scenario) -> list[str]:
        return _require_osd_map(scenario).unused_osd_names

    def check_mount(self, mount: Path) -> None:
        self.require_whole_blocks("the layout's object_size", _require_layout(mount).object_size)

    async def get_extent_blocks(self) -> int:
        return (await self._get_layout()).object_size // self.context.spec.layout.block_size

    async def locate_extents(self, extents: Sequence[ExtentId]) -> list[ExtentLocation]:
        get_path = self.context.spec.layout.get_path
        file_indexes = {extent.file_index for extent in extents}
        new_files = file_indexes - self._inodes.keys()
        mount = await self.select_query_mount() if new_files else Path()
        paths = {index: mount / get_path(index) for index in new_files}
        self._inodes |= await query_in_threads(lambda index: paths[index].stat().st_ino, paths)
        failed_files = new_files - self._inodes.keys()
        deleted = await select_deleted(paths[index] for index in failed_files)
        layout, osd_map = await self._get_layout(), await self._query_osd_map()
        inodes = {index: self._inodes[index] for index in file_indexes - failed_files}
        names = [f"{inodes[file]:x}.{index:08x}" for file, index in extents if file in inodes]
        locations = iter(locate_objects(osd_map, layout, names))
        return [
            next(locations)
            if file_index in inodes
            else (LOST_EXTENT if paths[file_index] in deleted else UNKNOWN_EXTENT)
            for file_index, _ in extents
        ]

    async def locate_file(self, path: str) -> FileLocation | None:
        location = await super().locate_file(path)
        if not (location and location.key):
            return location
        file = await self.select_query_mount() / path
        try:
            layout = await run_in_thread(lambda: cluster.read_file_layout(file))
        except FileNotFoundError:
            return FileLocation()
        return structs.replace(location, extent_size=layout.object_size)

    async def locate_file_extents(self, path: str, indexes: Sequence[int]) -> list[ExtentLocation]:
        """The directory's layout may have changed since the run's other files were created."""
        file = await self.select_query_mount() / path
        inode, stored_layout = await run_in_thread(
            lambda: (file.stat().st_ino, cluster.read_file_layout(file))
        )
        osd_map = await self._query_osd_map()
        if (layout := self._resolved_layouts.get(stored_layout)) is None:
            layout = await run_in_thread(lambda: cluster.resolve_pool(stored_layout, osd_map))
            self._resolved_layouts[stored_layout] = layout
        if not (layout.has_plain_objects and osd_map.pools[layout.pool].has_plain_copies):
            raise OSError(f"the adapter cannot compare the replicas of {path}, which has {layout}")
        return locate_objects(osd_map, layout, [f"{inode:x}.{index:08x}" for index in indexes])

    def open_server(self, server_name: str) -> ObjectReader:
        return ObjectReader(
            require_own_directory(self.context.spec, server_name, self._get_directory)
        )

    def _get_directory(self, server_name: str) -> Path:
        options: CephFsOptions = self.options
        if not (match := re.fullmatch(r"osd\.(\d+)", server_name)):
            raise ConfigurationError(f'server {server_name!r} is not named like "osd.7"')
        if (osd_id := int(match[1])) < len(options.osd_directories):
            return Path(options.osd_directories[osd_id])
        return Path(options.osd_template.replace("{id}", str(osd_id)))

    async def get_server_host(self, server_name: str) -> str:
        return await run_in_thread(lambda: cluster.query_osd_host(server_name))

    async def _advance_osd_map(self) -> OsdMap:
        if self._monitor is None:
            mount = await self.select_query_mount()
            try:
                self._monitor = await run_in_thread(
                    lambda: MonitorConnection(cluster.read_cluster_id(mount))
                )
            except OSError as error:
                logger.warning("the placement query starts the program ceph: %s", error)
        try:
            self._osd_map = await cluster.advance_osd_map(self._osd_map, self._monitor)
        except OSError:
            self._monitor = None  # after a partition, TCP's backoff would delay further queries
            raise
        return self._osd_map

    async def _get_layout(self) -> FileLayout:
        if self._layout is None:
            layout = self.context.spec.layout
            path = await self.select_query_mount() / layout.get_path(layout.file_count)
            stored_layout = await run_in_thread(lambda: cluster.read_file_layout(path))
            osd_map = await self._query_osd_map()
            self._layout = await run_in_thread(lambda: cluster.resolve_pool(stored_layout, osd_map))
        return self._layout


def locate_objects(
    osd_map: OsdMap, layout: FileLayout, names: Sequence[str]
) -> list[ExtentLocation]:
    """A key is the directory of the object in an OSD's FUSE view."""
    pool, hashes = osd_map.pools[layout.pool], hash_object_names(layout.namespace, names)
    numbers = compute_placement_groups(hashes, pool.pg_num).tolist()

    def locate_object(number: int, reversed_hash: int, name: str) -> ExtentLocation:
        group = f"{pool.pool_id}.{number:x}"
        if (servers := osd_map.acting_sets.get(group)) is None:  # its line was not recognized
            return UNKNOWN_EXTENT
        return ExtentLocation(
            servers,
            ExtentState.PLACED if servers else ExtentState.LOST,
            f"{group}_head/all/#{pool.pool_id}:{reversed_hash:08x}:{layout.namespace}::{name}:head#",
            osd_map.versions.get(group, 0),
        )

    return list(map(locate_object, numbers, reverse_hash_bits(hashes).tolist(), names))


def _require_osd_map(scenario: Scenario) -> OsdMap:
    mount = Path(get_options(scenario).mounts[0])
    _require_layout(mount)
    try:
        osd_map, cluster_id = cluster.query_osd_map(), cluster.read_cluster_id(mount)
    except OSError as error:
        raise ConfigurationError(f"cannot query the cluster of mount {mount}: {error}") from error
    if cluster_id != osd_map.cluster_id:
        raise ConfigurationError(
            f"mount {mount} belongs to cluster {cluster_id}, but the program ceph reaches cluster "
            f"{osd_map.cluster_id}; set CEPH_CONF"
        )
    return osd_map


def _require_layout(mount: Path) -> FileLayout:
    try:
        layout = cluster.read_inherited_layout(mount)
    except OSError as error:
        raise ConfigurationError(
            f"mount {mount} has no attribute ceph.dir.layout: {error.strerror}. Is it a bare mount "
            "point? A mounted subdirectory of CephFS needs a layout of its own"
        ) from error
    if layout.stripe_count != 1:
        raise _describe_unsupported(f"the layout has stripe_count={layout.stripe_count}, not 1")
    if not layout.has_plain_objects:
        raise _describe_unsupported(f"the layout has pool_namespace={layout.namespace!r}")
    return layout


def _describe_unsupported(cause: str) -> ConfigurationError:
    return ConfigurationError(
        f"the adapter cannot compare the replicas: {cause}; adapter = 'posix' with "
        "contract.compare_replicas = false judges the reads"
    )
