"""The client side of every store that is mounted as a file system."""

import contextlib
import itertools
import math
import os
import shutil
from abc import abstractmethod
from functools import cached_property
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Scenario
from stamphunt.model.units import format_size
from stamphunt.runtime.disk import sync_directory
from stamphunt.targets.directory import DirectoryReplicaReader
from stamphunt.targets.mount_point import NotMountedError
from stamphunt.targets.posix_client import PosixClient, SyncMode
from stamphunt.targets.protocol import Session, Target, allocate_buffer
from stamphunt.targets.registry import get_options
from stamphunt.targets.threaded import ThreadedSession, run_in_thread

# Absolute, because the machines of a run do not share a working directory.
AbsolutePath = Annotated[str, Meta(pattern="^/")]

_FSTAB_PATH = Path("/etc/fstab")


class MountOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    mounts: Annotated[list[AbsolutePath], Meta(min_length=1)]  # client K uses K % len(mounts)
    sync: SyncMode = "fdatasync"  # called before a write counts as acknowledged
    direct_io: bool = True
    queue_depth: Annotated[int, Meta(ge=1, le=1024)] = 16  # outstanding calls per client


class MountedTarget(Target):
    """Subclasses add the contract, the servers and the placement."""

    replica_marker = ""  # a directory that exists in each replica directory while it is mounted

    @abstractmethod
    def get_replica_directory(self, server_index: int) -> Path: ...

    def check_mount(self, mount: Path) -> None:
        """Raise ConfigurationError if `mount` is evidently not the store. May block."""
        if not os.path.isdir(mount):
            raise ConfigurationError(f"mount {mount} is not an accessible directory")
        for path in _read_fstab_mount_points():
            if mount.resolve().is_relative_to(path) and not os.path.ismount(path):
                raise ConfigurationError(
                    f"mount {mount} is a bare mount point: {_FSTAB_PATH} lists {path}, "
                    "but nothing is mounted there"
                )

    @cached_property
    def mounts(self) -> list[Path]:
        return [Path(mount) for mount in get_options(self.context.spec.scenario).mounts]

    @classmethod
    def get_distinct_client_count(cls, scenario: Scenario) -> int:
        workload = scenario.workload
        period = math.lcm(workload.host_count, len(get_options(scenario).mounts))
        return min(period, max(workload.client_count, workload.host_count))

    @classmethod
    def get_route_name(cls, scenario: Scenario, client_index: int) -> str:
        options: MountOptions = get_options(scenario)
        return options.mounts[client_index % len(options.mounts)]

    async def create_files(self) -> None:
        await run_in_thread(self._create_files)

    async def remove_files(self) -> None:
        def remove_directories() -> None:
            for mount in self.mounts:
                shutil.rmtree(mount / self.context.spec.layout.directory, ignore_errors=True)

        await run_in_thread(remove_directories)

    async def check_client(self, client_index: int) -> str:
        spec = self.context.spec
        mount = self.mounts[client_index % len(self.mounts)]
        description = f"mount {mount}"
        if len(spec.machine_names) > 1:
            machine_index = spec.machine_indexes["client"][self.context.index]
            description += f" of machine {spec.machine_names[machine_index]}"
        await run_in_thread(lambda: self._read_last_block(client_index, description))
        return description

    async def open_session(self, client_index: int, session_id: int) -> Session:
        spec = self.context.spec
        queue_depth = get_options(spec.scenario).queue_depth
        return ThreadedSession(self._create_client(client_index), spec.layout, queue_depth)

    def open_replica(self, server_index: int) -> DirectoryReplicaReader:
        spec, root = self.context.spec, self.get_replica_directory(server_index)
        machine_indexes = spec.machine_indexes.get("server", [0] * len(spec.server_names))
        for index in range(server_index):
            if machine_indexes[index] == machine_indexes[server_index] and _is_same_directory(
                root, self.get_replica_directory(index)
            ):
                raise ConfigurationError(
                    f"servers {spec.server_names[index]} and {spec.server_names[server_index]} "
                    f"have the same replica directory {root}, which is one copy and not two"
                )
        return DirectoryReplicaReader(root, self.replica_marker)

    def _create_client(self, client_index: int) -> PosixClient:
        options: MountOptions = get_options(self.context.spec.scenario)
        mount = self.mounts[client_index % len(self.mounts)]
        return PosixClient(mount, options.sync, options.direct_io)

    def _create_files(self) -> None:
        layout = self.context.spec.layout
        path = mount = self._select_creation_mount()
        try:
            _check_space(self.context.spec, mount)
            path = mount / layout.directory
            path.mkdir(exist_ok=True)
            for file_index in range(layout.file_count + 1):
                path = mount / layout.get_path(file_index)
                with path.open("ab") as stream:
                    stream.truncate(layout.file_size)
                    os.fsync(stream.fileno())
            for path in (mount / layout.directory, mount):
                sync_directory(path)
        except OSError as error:
            raise ConfigurationError(f"cannot create {path}: {error.strerror}") from error

    def _select_creation_mount(self) -> Path:
        """Prefer a real mount: if another one is bare, the preflight then finds it empty."""
        for mount in self.mounts:
            self.check_mount(mount)
        for first, second in itertools.combinations(self.mounts, 2):
            if first.stat().st_dev == second.stat().st_dev and not first.samefile(second):
                raise ConfigurationError(
                    f"mounts {first} and {second} do not show the same files: they are different "
                    "directories of one file system. Are they bare mount points?"
                )
        root_device = Path("/").stat().st_dev
        return min(
            self.mounts,
            key=lambda mount: (mount.stat().st_dev == root_device, not mount.is_mount()),
        )

    def _read_last_block(self, client_index: int, description: str) -> None:
        layout = self.context.spec.layout
        path = layout.get_path(layout.file_count)
        buffer = allocate_buffer(layout.block_size).data
        try:
            with contextlib.closing(self._create_client(client_index)) as client:
                count = client.read_into(path, layout.file_size - layout.block_size, buffer)
        except (FileNotFoundError, NotMountedError):
            count = 0
        except OSError as error:
            raise ConfigurationError(
                f"cannot read {path} through {description} with block_size={layout.block_size} and "
                f"direct_io={get_options(self.context.spec.scenario).direct_io}: {error.strerror}"
            ) from error
        if count != layout.block_size:
            raise ConfigurationError(
                f"the mounts do not show the same files: {description} lacks {path}, which was "
                "created through another mount. Is it a bare mount point?"
            )


def _check_space(spec: RunSpec, mount: Path) -> None:
    layout, workload = spec.layout, spec.scenario.workload
    block_count = min(
        layout.file_count * layout.file_blocks,
        layout.file_count * layout.prefill_blocks
        + workload.block_writes_per_second * spec.scenario.duration,
    )
    required, available = block_count * layout.block_size, shutil.disk_usage(mount).free
    if required > available:
        raise ConfigurationError(
            f"too little space: mount {mount} has {format_size(available)} free, and the prefill "
            f"and the load may allocate {format_size(required)}"
        )


def _read_fstab_mount_points() -> list[Path]:
    try:
        rows = [line.split() for line in _FSTAB_PATH.read_text(errors="replace").splitlines()]
    except OSError:
        return []
    return [
        Path(row[1].replace("\\040", " ")).resolve()
        for row in rows
        if len(row) > 1 and not row[0].startswith("#") and row[1].startswith("/")
    ]


def _is_same_directory(first: Path, second: Path) -> bool:
    try:
        return first.samefile(second)
    except OSError:
        return False
