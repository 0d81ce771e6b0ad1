"""Locates blocks and reads all their copies through the page cache, with one call per server."""

import asyncio
import logging
from typing import NamedTuple

import numpy as np

from stamphunt.audit.protocol import READ_CACHED, CachedReadRequest
from stamphunt.audit.recheck.protocol import compute_pass_interval
from stamphunt.audit.worker.sources import Source
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import UNREADABLE
from stamphunt.model.layout import BLOCK_MASK
from stamphunt.model.placement import LocatedExtent
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.targets.placement_client import PlacementClient, PlacementUnavailableError
from stamphunt.transport.method import RpcError, RpcTimeoutError

logger = logging.getLogger(__name__)

NO_SERVER = -1

_CALL_TIMEOUT_SECONDS = 3.0
_TIMEOUT_PAUSE_SECONDS = 6.0  # so that a silent scanner does not delay every pass
_MIN_READ_SECONDS = 0.1
_MAX_RANGE_BYTES = 1 << 20


class Copies(NamedTuple):
    """One row per block, and one column per copy."""

    servers: Int64Array  # padded with NO_SERVER
    contents: Int64Array  # UNREADABLE where nothing was read
    is_skipped: BoolArray  # the scanner had used up its time


class CopyReader:
    def __init__(self, context: NodeContext, max_copy_count: int) -> None:
        spec = context.spec
        self._network = context.network
        self._placement = get_placement_cache(context)
        self._registry = context.get_singleton(PlacementClient).registry
        self._max_copy_count = max_copy_count
        self._range_blocks = _MAX_RANGE_BYTES // spec.layout.block_size
        shard_seconds = compute_pass_interval(spec) / spec.layout.shard_count
        self._read_seconds = min(max(shard_seconds, _MIN_READ_SECONDS), _CALL_TIMEOUT_SECONDS / 8)
        self._paused_until: dict[int, float] = {}  # by server
        self.silent_servers: set[int] = set()  # whose scanner has not answered the last call
        self.has_outdated_locations = False  # a placement query has failed; the caller resets it

    async def read_copies(self, addresses: Int64Array, excluded_servers: set[int]) -> Copies:
        """A slow scanner reads only the first `addresses`. Raises PlacementUnavailableError."""
        geometry = await self._placement.get_geometry()
        extents, indexes = np.unique(geometry.get_extents(addresses), return_inverse=True)
        locations = await self._locate_extents(extents)
        width = self._max_copy_count
        padding = (NO_SERVER,) * width
        servers = np.array([(item.servers + padding)[:width] for item in locations])[indexes]
        copies = Copies(servers, np.full_like(servers, UNREADABLE), np.zeros_like(servers, bool))
        has_keys = any(item.key for item in locations)

        is_selected = ~np.isin(servers, [NO_SERVER, *excluded_servers])
        # With more than `width` copies, an unread one leaves the block to a comparison of all.
        is_selected[:, -1] &= np.array([len(item.servers) <= width for item in locations])[indexes]
        # Cells are indexes into the flattened arrays of `copies`, here grouped by server.
        cells = np.flatnonzero(is_selected)
        cells = cells[np.argsort(servers.ravel()[cells], kind="stable")]
        cell_servers, cell_addresses = servers.ravel()[cells], addresses[cells // width]
        is_first = np.diff(cell_servers, prepend=NO_SERVER) != 0
        is_range_start = is_first | (np.diff(cell_addresses, prepend=0) != 1)
        for block_count in geometry.extent_blocks, self._range_blocks:
            is_range_start |= (cell_addresses & BLOCK_MASK) % block_count == 0
        starts = np.flatnonzero(is_range_start)
        counts = np.diff(starts, append=len(cells))

        async def read_server(ranges: slice) -> None:
            first_cells = starts[ranges]
            keys = indexes[cells[first_cells] // width].tolist() if has_keys else []
            request = CachedReadRequest(
                int(cell_servers[first_cells[0]]),
                cell_addresses[first_cells],
                counts[ranges],
                [locations[index].key for index in keys],
                geometry.extent_blocks,
                self._read_seconds,
            )
            if (contents := await self._call_scanner(request)) is not None:
                own_cells = cells[first_cells[0] : first_cells[-1] + request.counts[-1]]
                copies.contents.put(own_cells[: len(contents)], contents)
                copies.is_skipped.put(own_cells[len(contents) :], True)
                self.silent_servers.discard(request.server_index)
            else:
                self.silent_servers.add(request.server_index)

        bounds = [*np.flatnonzero(is_first[starts]).tolist(), len(starts)]
        await gather_results(map(read_server, map(slice, bounds, bounds[1:])))
        return copies

    async def _locate_extents(self, extents: Int64Array) -> list[LocatedExtent]:
        """If the query fails, the last known locations still tell where to read."""
        try:
            return await self._placement.locate_extents(extents)
        except PlacementUnavailableError:
            known, self.has_outdated_locations = self._placement.index.locations, True
            return [known.get(extent, LocatedExtent(())) for extent in extents.tolist()]

    async def _call_scanner(self, request: CachedReadRequest) -> Int64Array | None:
        server, get_time = request.server_index, asyncio.get_running_loop().time
        process = Source.from_server(self._registry, server).process
        if process is None or get_time() < self._paused_until.get(server, 0.0):
            return None
        try:
            # This process may be the reference clock, which fails over if its event loop blocks.
            async with asyncio.timeout(_CALL_TIMEOUT_SECONDS):
                await self._network.pace_handshake(process)
        except TimeoutError:
            return None
        try:
            return await self._network.call(process, READ_CACHED, request, _CALL_TIMEOUT_SECONDS)
        except RpcError as error:
            logger.debug("cannot recheck server=%d: %s", server, error)
            if isinstance(error, RpcTimeoutError):
                self._paused_until[server] = get_time() + _TIMEOUT_PAUSE_SECONDS
            return None
