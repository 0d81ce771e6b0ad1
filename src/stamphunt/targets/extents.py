"""The adapter protocol for stores that place and move each extent by itself."""

import contextlib
from abc import abstractmethod
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import cached_property
from typing import NamedTuple, Protocol, cast, runtime_checkable

from stamphunt.model.placement import ExtentId, ExtentLocation, ExtentState, Placement
from stamphunt.model.scripted_files import FileLocation
from stamphunt.model.stored_attributes import StoredAttributes
from stamphunt.targets.control_protocol import CopyStatus, ExtentListing, ListingRequest
from stamphunt.targets.protocol import (
    CachedReplicaReader,
    ReplicaFile,
    ReplicaReader,
    ReplicaUnavailableError,
    Target,
)
from stamphunt.targets.server_registry import ServerRegistry

EXTENTS_PER_QUERY = 4096

# Takes a scripted file's path and its extent size. Returns ascending indexes of extents, without 0.
SelectIndexes = Callable[[str, int], Sequence[int]]


@runtime_checkable
class ExtentReader(Protocol):
    """Optional methods of a ReplicaReader, for the extents whose location has a `key`.

    They block, and are called from several threads. Both raise ReplicaUnavailableError if the
    server's storage as a whole is absent.
    """

    def list_extents(self, keys: Sequence[str]) -> Collection[str]:
        """Return those of `keys` that the server holds now. Called at the start of each scan."""

    def open_extent(self, key: str) -> ReplicaFile:
        """Open one copy. Offset 0 is the extent's first byte. Raises FileNotFoundError.

        A copy may be absent, or shorter than the extent, where the extent holds only zeros.
        """


class CachedExtentReader(Protocol):
    """An optional method of an ExtentReader: `CachedReplicaReader` for a copy with a `key`."""

    def read_cached_extent(self, key: str, offset: int, length: int) -> bytes: ...


@runtime_checkable
class FileSizeReader(Protocol):
    """An optional method of an ExtentReader whose servers each record the size of a file."""

    def read_file_size(self, key: str) -> int | None:
        """Return the size that is stored with the file's first extent `key`, if there is one."""


@runtime_checkable
class FileAttributeReader(Protocol):
    """An optional method of an ExtentReader whose servers each record how a file is split."""

    def describe_file_attributes(self, key: str) -> str:
        """Return a text that must be equal for all copies of the first extent `key`, or ""."""


@runtime_checkable
class ExtentValidator(Protocol):
    """An optional method of an ExtentReader whose store can reject a copy with correct bytes."""

    def describe_rejection(self, key: str) -> str:
        """Return the cause, which completes "the file has", or "" for a valid or absent copy."""


class RejectedRange(NamedTuple):
    cause: str  # completes "the file has"
    offset: int = 0  # in the extent, a multiple of the block size
    data: bytes = b""  # that a wrong checksum covers; empty if the store rejects the whole copy


@runtime_checkable
class RangeValidator(Protocol):
    """An optional method of an ExtentReader whose store validates a header or checksums."""

    def iterate_rejected_ranges(self, key: str, is_cached: bool) -> Iterable[RejectedRange]:
        """An absent copy has none. With `is_cached`, read through the page cache."""


@runtime_checkable
class ExtentLister(Protocol):
    """An optional method of an ExtentTarget, with which the audit skips holes."""

    async def list_stored_extents(
        self, expected: Mapping[int, Sequence[int]]
    ) -> Mapping[int, Collection[int]]:
        """Return at least the extents that are no holes and not in `expected`, by file index.

        `expected` has the ascending indexes of the extents that may have been written. Leave out a
        file whose query failed, or raise OSError. Never answer from a cache. Runs on a client host.
        """


def read_stored_attributes(
    reader: ReplicaReader,
    key: str,
    is_first: bool,
    is_corrupt: Callable[[int, bytes], bool],
    is_cached: bool = False,
) -> StoredAttributes:
    """Return what the server has recorded with extent `key`, which may be its file's first.

    A rejected range is no rejection if `is_corrupt(offset, data)`, because those bytes are a
    finding themselves.
    """
    rejection = reader.describe_rejection(key) if isinstance(reader, ExtentValidator) else ""
    if not rejection and isinstance(reader, RangeValidator):
        ranges = reader.iterate_rejected_ranges(key, is_cached)
        causes = (cause for cause, offset, data in ranges if not is_corrupt(offset, data))
        rejection = next(causes, "")
    if not is_first:
        return StoredAttributes(rejection=rejection)
    return StoredAttributes(
        reader.read_file_size(key) if isinstance(reader, FileSizeReader) else None,
        reader.describe_file_attributes(key) if isinstance(reader, FileAttributeReader) else "",
        rejection,
    )


def has_cached_reads(reader: ReplicaReader, key: str) -> bool:
    return hasattr(reader, "read_cached_extent" if key else "read_cached")


def read_cached_copy(reader: ReplicaReader, path: str, key: str, offset: int, length: int) -> bytes:
    """Like `open_copy`, through the page cache. Raises OSError and ReplicaUnavailableError."""
    if not has_cached_reads(reader, key):
        raise ReplicaUnavailableError(f"{type(reader).__name__} cannot read through the page cache")
    if key:
        return cast(CachedExtentReader, reader).read_cached_extent(key, offset, length)
    return cast(CachedReplicaReader, reader).read_cached(path, offset, length)


def open_copy(reader: ReplicaReader, path: str, key: str) -> ReplicaFile:
    """Open the copy of an extent of the file `path`: by its `key`, or else as that whole file."""
    return cast(ExtentReader, reader).open_extent(key) if key else reader.open_file(path)


class ExtentTarget(Target):
    """An adapter that is asked about some extents at a time, and that names servers.

    `get_server_names` lists the servers at the start of the run. Any other name in a location is
    a server that has joined. A server that is in no location has left.
    """

    # A copy with a key has no trailer, so any bytes past its extent's end must be zeros.
    has_plain_extent_files = False

    @abstractmethod
    async def get_extent_blocks(self) -> int:
        """Return the length of an extent in blocks, which is fixed. Runs on a client host."""

    @abstractmethod
    async def locate_extents(self, extents: Sequence[ExtentId]) -> list[ExtentLocation]:
        """Ask the store where each of `extents` is now. Never answer from a cache.

        `extents` ascend, and are at most EXTENTS_PER_QUERY. Return UNKNOWN_EXTENT for those whose
        query failed, or raise OSError for all. Runs on a client host, also concurrently.
        """

    @abstractmethod
    def open_server(self, server_name: str) -> ReplicaReader:
        """Return the reader of a server's replicas. Runs on that server's machine."""

    async def get_server_host(self, server_name: str) -> str:
        """Return a text that is equal for the servers of one machine. Runs on a client host.

        On a cluster, a server that joins is read by the scanner of a server with the same host.
        """
        return server_name.partition(":")[0]

    def read_extent_size(self, server_name: str, path: str) -> int:
        """Return the extent size that the server has stored with a file, or 0. Runs on it."""
        return 0

    def inspect_copies(self, server_name: str, paths: Sequence[str]) -> list[CopyStatus | None]:
        """Return what the server stores under each path, or None. Runs on it."""
        return [None] * len(paths)

    def list_extent_indexes(self, request: ListingRequest) -> ExtentListing:
        """Return the requested extents of which the server has a copy. Runs on it."""
        raise NotImplementedError(f"{type(self).__name__} does not list a server's extents")

    @cached_property
    def server_registry(self) -> ServerRegistry:
        return ServerRegistry(self.context)

    def open_replica(self, server_index: int) -> ReplicaReader:
        return self.open_server(self.server_registry.get_name(server_index))

    async def get_placement(self) -> Placement:
        raise TypeError("an ExtentTarget has no placement table; call locate_extents")

    async def locate_first_extent(self, path: str) -> ExtentLocation | None:
        """Locate the start of a scripted file. Raises OSError, such as FileNotFoundError."""
        locations = await self.locate_file_extents(path, [0])
        return locations[0] if locations else None

    async def locate_file_extents(
        self, path: str, indexes: Sequence[int]
    ) -> list[ExtentLocation] | None:
        """Like `locate_first_extent`, for the ascending extent `indexes` of a scripted file."""
        return None

    async def locate_file(self, path: str) -> FileLocation | None:
        try:
            location = await self.locate_first_extent(path)
        except FileNotFoundError:
            return FileLocation()
        if location is None:
            return None
        needs_size = location.state != ExtentState.UNKNOWN and (
            location.key or not location.servers
        )
        extent_blocks = await self.get_extent_blocks() if needs_size else 0
        extent_size = extent_blocks * self.context.spec.layout.block_size
        return (await self.resolve_file_extents(path, {0: location}, extent_size))[0]

    async def locate_files(
        self, paths: Sequence[str], select_indexes: SelectIndexes
    ) -> dict[str, list[FileLocation]]:
        """Return the first and the selected extents of scripted files. Raises OSError."""
        locations = {}
        for path in paths:
            if (first := await self.locate_file(path)) is None:
                continue
            locations[path], size = [first], first.extent_size
            with contextlib.suppress(FileNotFoundError):  # an unknown step has removed the name
                indexes = select_indexes(path, size) if size else ()
                if indexes and (found := await self.locate_file_extents(path, indexes)):
                    later = dict(zip(indexes, found, strict=True))
                    locations[path] += await self.resolve_file_extents(path, later, size)
        return locations

    async def resolve_file_extents(
        self, path: str, locations: Mapping[int, ExtentLocation], extent_size: int
    ) -> list[FileLocation]:
        """`locations` are by extent index. Raises OSError if one is unknown."""
        if any(item.state == ExtentState.UNKNOWN for item in locations.values()):
            raise OSError(f"the location of an extent of {path} is unknown")
        server_lists = await self.resolve_servers(list(locations.values()))
        return [
            FileLocation(servers, item.key, extent_size, item.version, item.state, n * extent_size)
            for (n, item), servers in zip(locations.items(), server_lists, strict=True)
        ]

    async def resolve_servers(self, locations: Sequence[ExtentLocation]) -> list[tuple[int, ...]]:
        """Return the sorted server indexes of each location, and register the new servers."""
        name_lists = {location.servers for location in locations}
        indexes = await self.server_registry.register_servers(
            {name for names in name_lists for name in names}, self.get_server_host
        )
        sets = {names: tuple(sorted({indexes[name] for name in names})) for names in name_lists}
        return [sets[location.servers] for location in locations]
