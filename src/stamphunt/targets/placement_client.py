"""Asks the store where its data is, through any client host. No answer comes from a cache."""

import asyncio
import math
import secrets
from collections.abc import Iterable, Sequence
from typing import TypeVar

import numpy as np
from msgspec import DecodeError

from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import ExtentState, LocatedExtent, Placement, compute_extent
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.shared_call import SharedCall
from stamphunt.targets import placement_service as service
from stamphunt.targets.extents import EXTENTS_PER_QUERY
from stamphunt.targets.placement_service import PlacementQuery
from stamphunt.targets.server_registry import ServerRegistry
from stamphunt.transport.codec import create_decoder
from stamphunt.transport.method import Method, RpcError

__all__ = ["LocatedExtent", "PlacementClient", "PlacementUnavailableError"]

Result = TypeVar("Result")

_CALL_TIMEOUT_SECONDS = service.POLL_SECONDS + 3.0
_FIRST_QUERY_TIMEOUT_SECONDS = 15.0
_MAX_QUERY_TIMEOUT_SECONDS = 1800.0
_HOSTS_PER_QUERY = 3
_MAX_UNKNOWN_EXTENTS = 1 << 16
_NO_EXTENTS: Int64Array = np.zeros(0, np.int64)


class PlacementUnavailableError(RpcError):
    """The store did not say where its data is. That confirms no earlier placement."""


class PlacementClient:
    """Every coroutine raises PlacementUnavailableError."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._host_count = context.spec.get_node_count("client")
        self._host = context.index % max(self._host_count, 1)
        self._query_timeout = _FIRST_QUERY_TIMEOUT_SECONDS
        self._extent_blocks: int | None = None
        self._table: Placement | None = None
        self._encoded_table = b""
        self._query_table_once = SharedCall(self._query_table)
        self.registry = ServerRegistry(context)  # has every server of the results so far
        self._failure_time = -math.inf  # of the event loop
        self._unknown_times: dict[int, float] = {}  # by extent: of its last UNKNOWN answer

    def has_failed_within(self, seconds: float, extent: int) -> bool:
        """Return whether a query has failed or left `extent` UNKNOWN in the last `seconds`."""
        failure_time = max(self._failure_time, self._unknown_times.get(extent, -math.inf))
        return asyncio.get_running_loop().time() - failure_time <= seconds

    async def get_extent_blocks(self) -> int:
        """Return the extent length of an ExtentTarget, or 0 for an adapter that has a table."""
        if self._extent_blocks is None:
            self._extent_blocks = await self._run_query(service.QUERY_EXTENT_BLOCKS)
        return self._extent_blocks

    async def query_placement(self) -> Placement:
        return await self._query_table_once()

    async def locate_extents(self, extent_numbers: Int64Array) -> list[LocatedExtent]:
        """Only for an ExtentTarget. `extent_numbers` must ascend."""
        extents: list[LocatedExtent] = []
        for start in range(0, len(extent_numbers), EXTENTS_PER_QUERY):
            page = extent_numbers[start : start + EXTENTS_PER_QUERY]
            extents += await self._run_query(service.LOCATE_EXTENTS, page)
        self._record_unknown_extents(extent_numbers, extents)
        await self._load_servers({extent.servers for extent in extents})
        return extents

    async def is_lister(self) -> bool:
        """Return whether the adapter is an ExtentLister."""
        return await self._run_query(service.QUERY_IS_LISTER)

    async def list_other_extents(self, extent_numbers: Int64Array) -> Int64Array:
        """Return the other extents that the files of `extent_numbers` have. Those must ascend."""
        result: service.ExtentNumbers = await self._run_query(
            service.LIST_OTHER_EXTENTS, extent_numbers
        )
        return result.values

    async def locate_block(self, address: int) -> LocatedExtent:
        if extent_blocks := await self.get_extent_blocks():
            per_file = -(-self._context.spec.layout.file_blocks // extent_blocks)
            number = compute_extent(address, extent_blocks, per_file)
            return (await self.locate_extents(np.array([number])))[0]
        placement = await self.query_placement()
        return LocatedExtent(tuple(sorted(set(placement.get_servers(address)))))

    def _record_unknown_extents(self, numbers: Int64Array, extents: list[LocatedExtent]) -> None:
        """Above the limit, the UNKNOWN answers count as one failure for all extents."""
        now = asyncio.get_running_loop().time()
        for number, extent in zip(numbers.tolist(), extents, strict=True):
            if extent.state == ExtentState.UNKNOWN:
                self._unknown_times[number] = now
        if len(self._unknown_times) > _MAX_UNKNOWN_EXTENTS:
            self._failure_time, self._unknown_times = now, {}

    async def _query_table(self) -> Placement:
        """An unchanged table is not decoded again, and stays the same object."""
        encoded: bytes = await self._run_query(service.QUERY_TABLE)
        if self._table is None or encoded != self._encoded_table:
            try:
                placement: Placement = create_decoder(Placement).decode(encoded)
            except DecodeError as error:
                raise PlacementUnavailableError(f"the placement is invalid: {error}") from error
            await self._load_servers(placement.replica_sets)
            self._table, self._encoded_table = placement, encoded
        return self._table

    async def _load_servers(self, replica_sets: Iterable[Sequence[int]]) -> None:
        servers = {server for replica_set in replica_sets for server in replica_set}
        try:
            await self.registry.load_indexes(servers)
        except MetadataUnavailableError as error:
            raise PlacementUnavailableError(f"cannot read the joined servers: {error}") from error
        if invalid := servers.difference(range(len(self.registry.get_names()))):
            raise PlacementUnavailableError(
                f"the placement has the server indexes {sorted(invalid)}, "
                f"but the adapter has named {len(self.registry.get_names())} servers"
            )

    async def _run_query(
        self, method: Method[PlacementQuery, Result | None], numbers: Int64Array = _NO_EXTENTS
    ) -> Result:
        """Stay with the host that answered last. After a timeout, allow twice as long."""
        for _ in range(min(self._host_count, _HOSTS_PER_QUERY)):
            host, timeout = self._host, self._query_timeout
            query = PlacementQuery(secrets.randbits(63), numbers)
            try:
                async with asyncio.timeout(timeout):
                    while True:
                        result = await self._context.network.call(
                            ProcessKind.BULK.get_name(host), method, query, _CALL_TIMEOUT_SECONDS
                        )
                        if result is not None:
                            return result
            except RpcError as error:
                problem = str(error)
            except TimeoutError:
                problem = f"no result on client host {host} within {timeout:g} s"
                self._query_timeout = min(2 * timeout, _MAX_QUERY_TIMEOUT_SECONDS)
            self._host = (host + 1) % self._host_count
        self._failure_time = asyncio.get_running_loop().time()
        raise PlacementUnavailableError(f"the placement query failed: {problem}")
