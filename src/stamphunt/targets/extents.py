"""The adapter protocol for stores that place and move each extent by itself."""

from abc import abstractmethod
from collections.abc import Collection, Sequence
from functools import cached_property
from typing import Protocol, cast, runtime_checkable

import numpy as np

from stamphunt.model.placement import ExtentId, ExtentLocation, ExtentState, Placement
from stamphunt.model.scripted_files import FileLocation
from stamphunt.targets.protocol import ReplicaFile, ReplicaReader, Target
from stamphunt.targets.server_registry import ServerRegistry

EXTENTS_PER_QUERY = 4096

_MAX_TABLE_EXTENTS = 1 << 16  # every client process gets the table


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


def open_copy(reader: ReplicaReader, path: str, key: str) -> ReplicaFile:
    """Open the copy of an extent of the file `path`: by its `key`, or else as that whole file."""
    return cast(ExtentReader, reader).open_extent(key) if key else reader.open_file(path)


class ExtentTarget(Target):
    """An adapter that is asked about some extents at a time, and that names servers.

    `get_server_names` lists the servers at the start of the run. Any other name in a location is
    a server that has joined. A server that is in no location has left.
    """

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

    @cached_property
    def server_registry(self) -> ServerRegistry:
        return ServerRegistry(self.context)

    def open_replica(self, server_index: int) -> ReplicaReader:
        return self.open_server(self.server_registry.get_name(server_index))

    async def get_placement(self) -> Placement:
        """Tabulate the first extents, to steer the load and the faults. The audit locates all."""
        layout, extent_blocks = self.context.spec.layout, await self.get_extent_blocks()
        extents_per_file = -(-layout.file_blocks // extent_blocks)
        extent_count = (layout.file_count + 1) * extents_per_file
        numbers = range(min(extent_count, _MAX_TABLE_EXTENTS))
        locations: list[ExtentLocation] = []
        for start in numbers[::EXTENTS_PER_QUERY]:
            page = numbers[start : start + EXTENTS_PER_QUERY]
            locations += await self.locate_extents(
                [ExtentId(*divmod(number, extents_per_file)) for number in page]
            )
        set_indexes: dict[tuple[int, ...], int] = {}
        table = [
            set_indexes.setdefault(servers, len(set_indexes))
            for servers in await self.resolve_servers(locations)
        ]
        has_unknown = any(location.state == ExtentState.UNKNOWN for location in locations)
        return Placement(
            [list(servers) for servers in set_indexes],
            extent_blocks,
            extents_per_file,
            np.array(table, np.int64),
            is_exact=len(numbers) == extent_count and not has_unknown,
        )

    async def locate_first_extent(self, path: str) -> ExtentLocation | None:
        """Locate the start of a scripted file. Raises OSError, such as FileNotFoundError."""
        return None

    async def locate_file(self, path: str) -> FileLocation | None:
        try:
            location = await self.locate_first_extent(path)
        except FileNotFoundError:
            return FileLocation()
        if location is None:
            return None
        (servers,) = await self.resolve_servers([location])
        extent_blocks = await self.get_extent_blocks() if location.key or not servers else 0
        return FileLocation(
            servers, location.key, extent_blocks * self.context.spec.layout.block_size
        )

    async def resolve_servers(self, locations: Sequence[ExtentLocation]) -> list[tuple[int, ...]]:
        """Return the sorted server indexes of each location, and register the new servers."""
        name_lists = {location.servers for location in locations}
        indexes = await self.server_registry.register_servers(
            {name for names in name_lists for name in names}, self.get_server_host
        )
        sets = {names: tuple(sorted({indexes[name] for name in names})) for names in name_lists}
        return [sets[location.servers] for location in locations]
