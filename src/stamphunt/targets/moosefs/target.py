"""An extent is a chunk. The master says where it is, and each chunkserver's files are read."""

import os
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, structs

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.placement import (
    LOST_EXTENT,
    UNKNOWN_EXTENT,
    ExtentId,
    ExtentLocation,
    ExtentState,
)
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.scripted_files import FileOperation
from stamphunt.targets.directory import require_own_directories
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.moosefs.chunk_format import CHUNK_SIZE
from stamphunt.targets.moosefs.chunks import MooseChunkReader, list_locked_directories
from stamphunt.targets.moosefs.locator import ChunkLocator
from stamphunt.targets.moosefs.master import query_goal
from stamphunt.targets.mount_table import MountCaches
from stamphunt.targets.mounted import AbsolutePath, MountClientTarget, MountOptions
from stamphunt.targets.registry import get_options
from stamphunt.targets.store_queries import select_deleted
from stamphunt.targets.threaded import run_in_thread

# The master visits each chunk once per CHUNKS_LOOP_MIN_TIME, 300 s by default. It may delete an
# outdated copy on one visit, and replace it on the next.
_HEAL_WINDOW_SECONDS = 660.0
_DEFAULT_CACHE_SECONDS = 1.0
_FALLOCATE_OPERATIONS = ("punch_hole", "allocate", "allocate_keep_size")

_ServerName = Annotated[str, Meta(pattern=r"^\d+\.\d+\.\d+\.\d+:\d+$")]


class MooseFsOptions(MountOptions, frozen=True, kw_only=True):
    # The directories of each chunkserver's mfshdd.cfg, by the address that the master reports.
    chunkservers: dict[_ServerName, AbsolutePath | list[AbsolutePath]] = {}
    # The same for chunkservers that join, with {host} and {port} replaced.
    chunk_directories: list[AbsolutePath] = []
    # "all" expects every chunk on each of `chunkservers`, whatever the master lists.
    placement: Literal["master", "all"] = "master"


class MooseFsTarget(ExtentTarget, MountClientTarget):
    options_type = MooseFsOptions
    has_plain_extent_files = True

    @classmethod
    def get_contract(cls, scenario: Scenario) -> Contract:
        """MooseFS's README promises POSIX, and its manual pages name the exceptions."""
        mount = Path(get_options(scenario).mounts[0])
        if not (replica_count := _require_goal(mount) or scenario.contract.replica_count):
            raise ConfigurationError(
                f"the storage class of mount {mount} is no plain number of copies, so "
                "contract.replica_count is required"
            )
        return Contract(
            heal_window=_HEAL_WINDOW_SECONDS,
            replica_count=replica_count,
            min_durable_copies=1,  # a write is acknowledged as long as one copy is left
            repairs_corruption=True,  # a copy with a wrong checksum is replaced
            metadata_cache_window=cls.read_visible_caches(scenario).window_seconds,
            # HDD_FSYNC_BEFORE_CLOSE in mfschunkserver.cfg, CHANGELOG_SAVE_MODE in mfsmaster.cfg
            sync_reports_loss=False,
        )

    @classmethod
    def read_mount_caches(cls, mount: Path) -> MountCaches:
        """See mfsmount(8). Only root can read the options, so other users get the defaults."""
        if not os.access(path := mount / ".params", os.R_OK):
            return MountCaches(_DEFAULT_CACHE_SECONDS)
        timeouts = re.findall(r"^mfs(?:attr|\w*entry)cacheto: ([\d.]+)$", path.read_text(), re.M)
        return MountCaches(max(map(float, timeouts), default=_DEFAULT_CACHE_SECONDS))

    @classmethod
    def get_server_names(cls, scenario: Scenario) -> list[str]:
        names = list(get_options(scenario).chunkservers)
        if not names and scenario.contract.compare_replicas is not False:
            raise ConfigurationError(
                'target.chunkservers is required, such as { "10.0.0.1:9422" = "/mnt/hd1" }, '
                "unless contract.compare_replicas = false"
            )
        return names

    def check_mount(self, mount: Path) -> None:
        _require_goal(mount)

    async def get_extent_blocks(self) -> int:
        return CHUNK_SIZE // self.context.spec.layout.block_size

    async def locate_extents(self, extents: Sequence[ExtentId]) -> list[ExtentLocation]:
        layout, mount = self.context.spec.layout, await self.select_query_mount()
        indexes: dict[int, list[int]] = defaultdict(list)
        for file_index, chunk_index in extents:
            indexes[file_index].append(chunk_index)
        paths = {file_index: mount / layout.get_path(file_index) for file_index in indexes}
        files = await self._locator.locate_chunks(mount, {paths[i]: indexes[i] for i in paths})
        lost = dict.fromkeys(await select_deleted({*paths.values()} - files.keys()), LOST_EXTENT)
        return [
            self._apply_placement(files[path][chunk_index])
            if (path := paths[file_index]) in files
            else lost.get(path, UNKNOWN_EXTENT)
            for file_index, chunk_index in extents
        ]

    async def list_stored_extents(
        self, expected: Mapping[int, Sequence[int]]
    ) -> dict[int, list[int]]:
        layout, mount = self.context.spec.layout, await self.select_query_mount()
        files = {mount / layout.get_path(index): index for index in expected}
        found = await self._locator.list_chunks(mount, {p: expected[files[p]] for p in files})
        return {files[path]: indexes for path, indexes in found.items()}

    @classmethod
    def get_file_operations(cls, scenario: Scenario) -> Sequence[FileOperation]:
        operations = super().get_file_operations(scenario)
        return [name for name in operations if name not in _FALLOCATE_OPERATIONS]

    async def locate_file_extents(self, path: str, indexes: Sequence[int]) -> list[ExtentLocation]:
        mount = await self.select_query_mount()
        await run_in_thread((file := mount / path).stat)  # raises FileNotFoundError
        if file not in (files := await self._locator.locate_chunks(mount, {file: indexes})):
            raise OSError(f"the MooseFS master did not locate {file}")
        return [self._apply_placement(files[file][index]) for index in indexes]

    def open_server(self, server_name: str) -> MooseChunkReader:
        directories = require_own_directories(self.context.spec, server_name, self._get_directories)
        if unlisted := list_locked_directories(server_name) - set(map(Path.resolve, directories)):
            raise ConfigurationError(
                f"chunkserver {server_name} stores chunks in {sorted(map(str, unlisted))}, which "
                "target.chunkservers does not list for it"
            )
        return MooseChunkReader(directories)

    def _get_directories(self, server_name: str) -> list[Path]:
        options: MooseFsOptions = self.options
        host, _, port = server_name.rpartition(":")
        names = options.chunkservers.get(server_name) or [
            template.replace("{host}", host).replace("{port}", port)
            for template in options.chunk_directories
        ]
        return [Path(name) for name in ([names] if isinstance(names, str) else names)]

    @cached_property
    def _locator(self) -> ChunkLocator:
        return ChunkLocator()

    def _apply_placement(self, location: ExtentLocation) -> ExtentLocation:
        if self.options.placement == "all" and location.state == ExtentState.PLACED:
            return structs.replace(location, servers=tuple(self.options.chunkservers))
        return location


def _require_goal(mount: Path) -> int | None:
    try:
        return query_goal(mount)
    except OSError as error:
        raise ConfigurationError(
            f"cannot query mount {mount} as MooseFS. Is it a bare mount point? {error}"
        ) from error
