"""The client side of every store that is mounted as a file system."""

import asyncio
import contextlib
import errno
import itertools
import logging
import math
import os
import secrets
import shutil
from abc import abstractmethod
from collections.abc import Iterator, Sequence
from functools import cached_property, partial
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import make_address
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Scenario
from stamphunt.model.scripted_files import ALL_FILE_OPERATIONS, FileOperation
from stamphunt.model.units import format_size
from stamphunt.runtime.disk import replace_file, sync_directory
from stamphunt.targets.control_protocol import ROUTE_PROBE_STAMP, Probe, WrongRead
from stamphunt.targets.directory import DirectoryReplicaReader, require_own_directory
from stamphunt.targets.mount_point import NotMountedError, check_responsiveness
from stamphunt.targets.mount_table import (
    MountCaches,
    RemoteFile,
    find_mount_entry,
    identify_remote_file,
    is_mount_point,
    read_fstab_mount_points,
)
from stamphunt.targets.posix_client import PosixClient, SyncMode
from stamphunt.targets.posix_files import DirectPosixFileSession, PosixFileSession
from stamphunt.targets.protocol import (
    PAGE_SIZE,
    ReplicaUnavailableError,
    Session,
    Target,
    allocate_buffer,
)
from stamphunt.targets.registry import get_options
from stamphunt.targets.store_queries import call_in_threads
from stamphunt.targets.threaded import ThreadedSession, WriteRefusedError, run_in_thread

logger = logging.getLogger(__name__)

_MOUNT_POINT_FILE = "replica-mount-point"  # in the directory of a server's node
_QUERY_MOUNT_TIMEOUT_SECONDS = 2.0

# Absolute, because the machines of a run do not share a working directory.
AbsolutePath = Annotated[str, Meta(pattern="^/")]


class MountOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    mounts: Annotated[list[AbsolutePath], Meta(min_length=1)]  # client K uses K % len(mounts)
    sync: SyncMode = "fdatasync"  # called before a write counts as acknowledged
    direct_io: bool = True
    queue_depth: Annotated[int, Meta(ge=1, le=1024)] = 16  # outstanding calls per client


class MountClientTarget(Target):
    """Subclasses add the contract, the servers, the placement and the replica readers."""

    _query_mount: Path | None = None

    def check_mount(self, mount: Path) -> None:
        """Raise ConfigurationError if `mount` is evidently not the store. May block."""
        check_responsiveness(mount)
        if not os.path.isdir(mount):
            raise ConfigurationError(f"mount {mount} is not an accessible directory")
        for path in read_fstab_mount_points():
            if mount.resolve().is_relative_to(path) and not os.path.ismount(path):
                raise ConfigurationError(
                    f"mount {mount} is a bare mount point: /etc/fstab lists {path}, "
                    "but nothing is mounted there"
                )

    @classmethod
    def check_access(cls, scenario: Scenario) -> None:
        for mount in get_options(scenario).mounts:
            check_responsiveness(Path(mount))

    @classmethod
    def read_mount_caches(cls, mount: Path) -> MountCaches:
        """Return what the mount's options disclaim, as far as known. May block or raise OSError."""
        return MountCaches()

    @classmethod
    def read_visible_caches(cls, scenario: Scenario) -> MountCaches:
        """Combine the mounts that this machine has. `check_client` covers those of the others."""
        caches = [MountCaches()]
        for mount in get_options(scenario).mounts:
            with contextlib.suppress(OSError):
                caches.append(cls.read_mount_caches(Path(mount)))
        timeout_seconds = max(item.timeout_seconds for item in caches)
        return MountCaches(timeout_seconds, any(item.reorders_writes for item in caches))

    def require_whole_blocks(self, setting: str, extent_size: int) -> None:
        """Raise ConfigurationError if a block would span two extents."""
        if extent_size % (unit_size := max(self.context.spec.layout.block_size, PAGE_SIZE)):
            raise ConfigurationError(
                f"{setting} is {extent_size} bytes, which is not a multiple of {unit_size}, so "
                "some blocks would be stored in two parts"
            )

    @cached_property
    def options(self) -> Any:
        """The keys of [target], as an instance of `options_type`."""
        return get_options(self.context.spec.scenario)

    @cached_property
    def mounts(self) -> list[Path]:
        return [Path(mount) for mount in self.options.mounts]

    def check_query_mount(self, mount: Path) -> None:
        """Raise OSError or ConfigurationError unless `mount` shows the run's store. May block."""
        (mount / self.context.spec.layout.directory).stat()

    async def select_query_mount(self) -> Path:
        """Return the mount of the last placement query, unless only another one responds.

        It does not change back, because a location's `version` may depend on the mount.
        """
        current = self._query_mount or self.mounts[0]
        for mount in dict.fromkeys([current, *self.mounts]) if len(self.mounts) > 1 else ():
            with contextlib.suppress(OSError, ConfigurationError):  # including TimeoutError
                async with asyncio.timeout(_QUERY_MOUNT_TIMEOUT_SECONDS):
                    await run_in_thread(partial(self.check_query_mount, mount))
                self._query_mount = mount
                return mount
        return current

    @classmethod
    def get_distinct_client_count(cls, scenario: Scenario) -> int:
        workload = scenario.workload
        mount_count = len(get_options(scenario).mounts)
        period = math.lcm(workload.host_count, mount_count)
        return min(period, max(workload.client_count, workload.host_count, mount_count))

    @classmethod
    def get_route_name(cls, scenario: Scenario, client_index: int) -> str:
        options: MountOptions = get_options(scenario)
        return options.mounts[client_index % len(options.mounts)]

    async def create_files(self) -> None:
        layout = self.context.spec.layout
        mount = await run_in_thread(self._select_creation_mount)
        directory = mount / layout.directory

        def create_file(file_index: int) -> None:
            path = mount / layout.get_path(file_index)
            with (
                _report_creation_error(f"{path} with file_size = {format_size(layout.file_size)}"),
                path.open("ab") as stream,
            ):
                stream.truncate(layout.file_size)
                os.fsync(stream.fileno())

        with _report_creation_error(directory):
            await run_in_thread(lambda: _check_space(self.context.spec, mount))
            await run_in_thread(lambda: directory.mkdir(exist_ok=True))
            await call_in_threads(create_file, range(layout.file_count + 1))
            await call_in_threads(_sync_directory_if_supported, [directory, mount])

    async def remove_files(self) -> None:
        def remove_directories() -> None:
            directories = [mount / self.context.spec.layout.directory for mount in self.mounts]
            for directory in directories:  # a damaged entry must not keep the others
                shutil.rmtree(directory, ignore_errors=True)
            for directory in filter(os.path.lexists, directories):
                for remove_directory in (shutil.rmtree, os.rmdir):  # the latter fails if any remain
                    with contextlib.suppress(FileNotFoundError):  # a cached name
                        remove_directory(directory)
            for mount in self.mounts:
                self.check_mount(mount)  # a store that is not mounted may still have the files

        await run_in_thread(remove_directories)

    async def check_client(self, client_index: int) -> str:
        spec = self.context.spec
        mount = self.mounts[client_index % len(self.mounts)]
        description = f"mount {mount}"
        if len(spec.machine_names) > 1:
            machine_index = spec.machine_indexes["client"][self.context.index]
            description += f" of machine {spec.machine_names[machine_index]}"
        await run_in_thread(lambda: self.check_mount(mount))
        await run_in_thread(lambda: self._read_last_block(client_index, description))
        await run_in_thread(lambda: _check_block_size(spec.layout.block_size, mount))
        if spec.layout.script_shard_count:
            await run_in_thread(lambda: self._check_caches(mount, description))
        return description

    async def probe_new_file(self, client_index: int) -> bool:
        try:
            return await run_in_thread(lambda: self._access_new_file(client_index))
        except (OSError, WriteRefusedError) as error:
            logger.warning("client %d cannot use a new file: %r", client_index, error)
            return False

    async def open_session(self, client_index: int, session_id: int) -> Session:
        spec = self.context.spec
        queue_depth = self.options.queue_depth
        return ThreadedSession(self._create_client(client_index), spec.layout, queue_depth)

    @classmethod
    def get_file_operations(cls, scenario: Scenario) -> Sequence[FileOperation]:
        """POSIX lets a store lose unsynced writes after `close`, so that operation is opt-in."""
        files = scenario.workload.files
        listed = (files and files.operations) or ()
        return [name for name in ALL_FILE_OPERATIONS if name != "close_unsynced" or name in listed]

    async def open_file_session(self, client_index: int, session_id: int) -> PosixFileSession:
        session_type = DirectPosixFileSession if self.options.direct_io else PosixFileSession
        return session_type(self.mounts[client_index % len(self.mounts)])

    def _check_caches(self, mount: Path, description: str) -> None:
        """Raise ConfigurationError if a default of the contract is stricter than `mount`."""
        spec, caches, settings = self.context.spec, self.read_mount_caches(mount), []
        contract, overrides = spec.contract, spec.scenario.contract
        is_window_short = contract.metadata_cache_window < caches.timeout_seconds
        if is_window_short and overrides.metadata_cache_window is None:
            settings.append(f'contract.metadata_cache_window = "{caches.window_seconds:g}s"')
        if caches.reorders_writes and contract.atomic_append and overrides.atomic_append is None:
            settings.append("contract.atomic_append = false")
        if settings:
            raise ConfigurationError(
                f"{description} has caches that no mount had on the machine that planned the run. "
                f"Set {' and '.join(settings)}"
            )

    def _create_client(self, client_index: int) -> PosixClient:
        options: MountOptions = self.options
        mount = self.mounts[client_index % len(self.mounts)]
        return PosixClient(mount, options.sync, options.direct_io)

    def _access_new_file(self, client_index: int) -> bool:
        from stamphunt.stamp.blocks import generate_block  # planning a run must not import Numba

        mount = self.mounts[client_index % len(self.mounts)]
        layout = self.context.spec.layout
        path = f"{layout.directory}/new-{secrets.token_hex(8)}"
        probe = Probe(client_index, make_address(layout.file_count, 0), None, [ROUTE_PROBE_STAMP])
        data, buffer = (allocate_buffer(layout.block_size).data for _ in range(2))
        data[:] = generate_block(layout, probe.address, ROUTE_PROBE_STAMP)
        (mount / path).touch(exist_ok=False)
        try:
            with contextlib.closing(self._create_client(client_index)) as client:
                client.write(path, 0, data)
                if client.read_into(path, 0, buffer) == len(buffer):
                    self._save_if_wrong(probe, buffer, path)
        finally:
            (mount / path).unlink()
        return buffer == data

    def _save_if_wrong(self, probe: Probe, data: memoryview, path: str) -> None:
        from stamphunt.targets.wrong_reads import identify_content, save_read_if_wrong

        found = identify_content(self.context.spec.layout, probe.address, data.tobytes())
        save_read_if_wrong(self.context, WrongRead(probe, found, path))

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
                f"direct_io={self.options.direct_io}: {error.strerror}"
            ) from error
        if count != layout.block_size:
            raise ConfigurationError(
                f"the mounts do not show the same files: {description} lacks {path}, which was "
                "created through another mount. Is it a bare mount point?"
            )
        address = make_address(layout.file_count, layout.file_blocks - 1)
        self._save_if_wrong(Probe(client_index, address), buffer, path)


class MountedTarget(MountClientTarget):
    """A mounted store whose servers hold plain copies of the files, each under one directory."""

    replica_marker = ""  # a directory that exists in each replica directory while it is mounted

    @abstractmethod
    def get_replica_directory(self, server_index: int) -> Path: ...

    def open_replica(self, server_index: int) -> DirectoryReplicaReader:
        spec = self.context.spec
        if server_index < len(spec.server_names):
            require_own_directory(
                spec,
                spec.server_names[server_index],
                lambda name: self.get_replica_directory(spec.server_names.index(name)),
            )
        root = self.get_replica_directory(server_index)
        return DirectoryReplicaReader(root, self.replica_marker, self._load_mount_point(root))

    def identify_client_file(self, client_index: int) -> RemoteFile:
        """Identify the probe file on the client's mount. Runs on its host, and blocks."""
        return self._identify_probe_file(self.mounts[client_index % len(self.mounts)])

    def identify_replica_file(self, server_index: int) -> RemoteFile:
        """Identify the probe file in the server's directory. Runs on its machine, and blocks."""
        with contextlib.suppress(ReplicaUnavailableError):
            return self._identify_probe_file(self.get_replica_directory(server_index))
        return RemoteFile()

    def _identify_probe_file(self, root: Path) -> RemoteFile:
        layout = self.context.spec.layout
        try:
            return identify_remote_file(root / layout.get_path(layout.file_count))
        except OSError:  # a subclass with its own reader may have no such file
            return RemoteFile()

    def _load_mount_point(self, root: Path) -> Path | None:
        """Return the mount point that `root` was under when it last had the run's directory."""
        record = self.context.disk.directory / _MOUNT_POINT_FILE
        with contextlib.suppress(OSError):
            if (root / self.context.spec.layout.directory).is_dir():
                resolved = root.resolve()
                mount_point = next(
                    filter(is_mount_point, [resolved, *resolved.parents]), resolved.root
                )
                if not record.exists() or record.read_bytes() != os.fsencode(mount_point):
                    replace_file(record, os.fsencode(mount_point))
        with contextlib.suppress(OSError):
            return Path(os.fsdecode(record.read_bytes()))
        return None


def _sync_directory_if_supported(directory: Path) -> None:
    try:
        sync_directory(directory)
    except OSError as error:
        if error.errno != errno.EINVAL:  # fsync(2): it does not support synchronization
            raise


@contextlib.contextmanager
def _report_creation_error(description: object) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ConfigurationError(f"cannot create {description}: {error.strerror}") from error


def _check_block_size(block_size: int, mount: Path) -> None:
    entry = find_mount_entry(mount.stat().st_dev)
    if entry and (limit := entry.get_max_request_size()) and block_size > limit:
        raise ConfigurationError(
            f"block_size = {format_size(block_size)} is too large for mount {mount}: its client "
            f"splits calls at {format_size(limit)}, so concurrent writes would tear a block. "
            f"Use a block_size of at most {format_size(limit)}"
        )


def _check_space(spec: RunSpec, mount: Path) -> None:
    layout, workload = spec.layout, spec.scenario.workload
    block_count = min(
        layout.file_count * layout.file_blocks,
        layout.file_count * layout.prefill_blocks
        + workload.block_writes_per_second * spec.scenario.duration,
    )
    required, (total, _, available) = block_count * layout.block_size, shutil.disk_usage(mount)
    if total and required > available:  # a FUSE store without `statfs` reports zeros
        raise ConfigurationError(
            f"too little space: mount {mount} has {format_size(available)} free, and the prefill "
            f"and the load may allocate {format_size(required)}"
        )
