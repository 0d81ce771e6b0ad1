"""Reads the replicas of blocks that a client found wrong, as far as their servers answer."""

import asyncio
import contextlib
import itertools
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec import structs

from stamphunt.audit import protocol
from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.locator import Locator
from stamphunt.audit.worker.sources import BlockContents, SourceError, SourceGroup, SourcePlan
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import MISSING, ZEROS
from stamphunt.model.placement import ExtentState
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_client import PlacementUnavailableError
from stamphunt.transport.method import RpcTimeoutError

_ATTEMPTS = 2
_RETRY_DELAY_SECONDS = 0.25


@dataclass(frozen=True)
class ReplicaContents:
    """What one replica set holds. Arrays with two dimensions have one row per server."""

    servers: Servers
    is_held: BoolArray  # marks this set's blocks among the requested addresses
    contents: Int64Array
    is_known: BoolArray  # the server answered, and still had the extent afterwards
    invalid_bytes: list[dict[int, bytes]]  # by row and address

    @classmethod
    def create_unknown(cls, servers: Servers, is_held: BoolArray) -> "ReplicaContents":
        shape = len(servers), int(is_held.sum())
        contents, is_known = np.zeros(shape, np.int64), np.zeros(shape, np.bool_)
        return cls(servers, is_held, contents, is_known, [{} for _ in servers])


class EvidenceReader:
    def __init__(self, context: NodeContext, locator: Locator) -> None:
        self._context = context
        self._locator = locator
        self._outage_begin_time = math.inf  # of the first failed query since the last answer
        self._pings: dict[int, asyncio.Task[None]] = {}  # by server, while its scanner is silent

    async def read_replicas(self, addresses: Int64Array, timeout: float) -> list[ReplicaContents]:
        """Cover the ascending `addresses`. Each query and each read gets `timeout`.

        A scanner that has timed out is not waited for again until it answers a ping.
        A server that an extent has left holds anything, so it must never count as evidence.
        """
        groups = [ReplicaContents.create_unknown((), np.ones(len(addresses), np.bool_))]
        with contextlib.suppress(PlacementUnavailableError, TimeoutError):
            locate_blocks = partial(self._locator.locate_blocks, addresses)
            current = await self._retry_query(locate_blocks, timeout)
            for _ in range(_ATTEMPTS):
                located, sets = current, list(current.group_addresses(addresses))
                groups = [ReplicaContents.create_unknown(*item) for item in sets]
                found = await self._read_sets(located, addresses, timeout)
                if not any(servers for servers, _ in sets):
                    break
                current = await self._retry_query(partial(self._query_locations, located), timeout)
                has_stayed = located.mark_unchanged(current)
                by_address = has_stayed[located.extent_group.get_extent_indexes(addresses)]
                for group in found:
                    group.is_known[:] &= by_address[group.is_held]
                groups = found
                if has_stayed.all():
                    break
        return groups

    async def _query_locations(self, located: ExtentMap) -> ExtentMap:
        current = await self._locator.query_locations(located.extent_group)
        if all(item.state == ExtentState.UNKNOWN for item in current.locations):
            raise PlacementUnavailableError("the store has located none of the extents")
        self._outage_begin_time = math.inf
        return current

    async def _retry_query(
        self, query: Callable[[], Awaitable[ExtentMap]], timeout: float
    ) -> ExtentMap:
        """Retry only in the first `timeout` of an outage, so that it delays no later finding."""
        get_time = asyncio.get_running_loop().time
        async with asyncio.timeout(timeout):
            while True:
                try:
                    return await query()
                except PlacementUnavailableError:
                    self._outage_begin_time = min(self._outage_begin_time, get_time())
                    if get_time() + _RETRY_DELAY_SECONDS > self._outage_begin_time + timeout:
                        raise
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def _read_sets(
        self, extent_map: ExtentMap, addresses: Int64Array, timeout: float
    ) -> list[ReplicaContents]:
        sets = extent_map.group_addresses(addresses)
        groups = [ReplicaContents.create_unknown(*item) for item in sets]
        groups_by_server: defaultdict[int, list[ReplicaContents]] = defaultdict(list)
        for group in groups:
            for server in group.servers:
                groups_by_server[server].append(group)

        async def read_server(server: int, own_groups: list[ReplicaContents]) -> None:
            held = addresses[np.any([group.is_held for group in own_groups], axis=0)]
            held_map = extent_map.select_holding(held)
            if found := await self._read_server(server, held_map, held, timeout):
                for group in own_groups:
                    row, columns = (
                        group.servers.index(server),
                        held.searchsorted(addresses[group.is_held]),
                    )
                    group.contents[row], group.is_known[row] = found.contents[0, columns], True
                    group.invalid_bytes[row] = found.invalid_bytes[0]

        await asyncio.gather(*itertools.starmap(read_server, groups_by_server.items()))
        return groups

    async def _read_server(
        self, server: int, extent_map: ExtentMap, addresses: Int64Array, timeout: float
    ) -> BlockContents | None:
        if server in self._pings:
            return None
        locations = [structs.replace(item, servers=(server,)) for item in extent_map.locations]
        plan = SourcePlan.from_servers(
            self._locator.registry, ExtentMap(extent_map.extent_group, locations)
        )
        source = SourceGroup(self._context, plan)
        try:
            async with asyncio.timeout(timeout):
                found = await source.read_blocks(addresses)
        except (SourceError, TimeoutError) as error:
            if _is_timeout(error) and server not in self._pings:
                self._pings[server] = asyncio.create_task(self._ping_scanner(server, source))
            return None
        if all(item.key for item in locations):  # their copies may omit zeros
            found.contents[found.contents == MISSING] = ZEROS
        return found

    async def _ping_scanner(self, server: int, source: SourceGroup) -> None:
        """Return once it answers or refuses. Cancelling a scan needs no access to its disk."""
        try:
            while True:
                try:
                    await source.call_all(protocol.CANCEL_SCAN, source.get_handle)
                    return
                except SourceError as error:
                    if not _is_timeout(error):
                        return
        finally:
            del self._pings[server]


def _is_timeout(error: Exception) -> bool:
    return isinstance(error, TimeoutError) or isinstance(error.__cause__, RpcTimeoutError)
