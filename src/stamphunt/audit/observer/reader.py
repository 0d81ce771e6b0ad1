"""Reads all copies of some blocks, with one call per server. No call waits for another."""

import asyncio
import logging
import time
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from stamphunt.audit.observer.budget import WorkBudget
from stamphunt.audit.observer.locations import Locations
from stamphunt.audit.protocol import READ_CACHED, CachedReadRequest
from stamphunt.judge.heal.records import NO_SERVER
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import UNREADABLE
from stamphunt.model.layout import BLOCK_MASK
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.targets.placement_client import PlacementClient
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 3.0
_MAX_READ_SECONDS = 0.5  # of one call's thread in the scanner
_SLOW_CALL_SECONDS = 1.0
_SILENT_SECONDS = 0.6  # without a reply to any call
# Of this process, without and with `may_flush`, so that a slow disk takes few of those threads.
_MAX_CALLS_PER_SERVER = 6, 3
_MAX_RANGE_BYTES = 1 << 20


class CopyReads(NamedTuple):
    """One row per block, and one column per copy."""

    servers: Int64Array  # padded with NO_SERVER
    contents: Int64Array  # UNREADABLE until the server's call has returned it
    is_excluded: BoolArray  # the copy is not read, because its server has a fault
    is_skipped: BoolArray  # its scanner answers, but has had no time for it
    calls: dict[asyncio.Task[None], int]  # with the server of each
    invalid_bytes: dict[int, dict[int, bytes]]  # by address and server

    def select_waiting(self) -> BoolArray:
        servers = [server for call, server in self.calls.items() if not call.done()]
        mask: BoolArray = np.logical_or.reduce(np.isin(self.servers, servers), axis=1)
        return mask

    def select_matches(
        self, stamps: Int64Array, replica_count: int, is_partial: BoolArray
    ) -> BoolArray:
        """A block that `is_partial` can match without its excluded copies."""
        is_listed = self.servers != NO_SERVER
        is_ignored = ~is_listed | (self.is_excluded & is_partial[:, None])
        mask: BoolArray = ((self.contents == stamps[:, None]) | is_ignored).all(axis=1)
        result: BoolArray = mask & (is_listed.sum(axis=1) >= max(replica_count, 1))
        return result


class ScannerReader:
    def __init__(self, context: NodeContext, budget: WorkBudget) -> None:
        self._budget = budget
        self._network = context.network
        self._placement = get_placement_cache(context)
        self._registry = context.get_singleton(PlacementClient).registry
        self._range_blocks = max(_MAX_RANGE_BYTES // context.spec.layout.block_size, 1)
        self._calls: dict[int, set[asyncio.Task[None]]] = {}  # the running ones, by group
        self._unanswered_since: dict[int, float] = {}  # by server

    def start_reads(
        self,
        addresses: Int64Array,
        locations: Locations,
        is_due: BoolArray,
        may_flush: BoolArray,
        faulty_servers: Collection[int],
    ) -> CopyReads:
        """Only a block that `is_due` is read on `faulty_servers`. `may_flush` allows a direct read.

        That writes dirty pages back, which would hide a missing fsync.
        """
        extents = [item.location for item in locations.extents]
        servers = locations.build_server_matrix()
        width = servers.shape[1]
        is_excluded = np.isin(servers, [*faulty_servers]) & ~is_due[:, None]
        contents = np.full_like(servers, UNREADABLE)
        reads = CopyReads(servers, contents, is_excluded, np.zeros_like(is_excluded), {}, {})
        # Cells are indexes into the flattened arrays, here grouped by call.
        cells = np.flatnonzero((servers != NO_SERVER) & ~is_excluded)
        groups = 2 * servers.ravel()[cells] + may_flush[cells // width]
        order = np.argsort(groups, kind="stable")
        cells, groups = cells[order], groups[order]
        cell_addresses, extent_blocks = addresses[cells // width], self._placement.index.geometry[0]
        is_first = np.diff(groups, prepend=-1) != 0
        is_range_start = is_first | (np.diff(cell_addresses, prepend=0) != 1)
        for block_count in extent_blocks, self._range_blocks:
            is_range_start |= (cell_addresses & BLOCK_MASK) % block_count == 0
        starts = np.flatnonzero(is_range_start)
        counts, has_keys = np.diff(starts, append=len(cells)), any(item.key for item in extents)
        bounds = [*np.flatnonzero(is_first[starts]).tolist(), len(starts)]
        for ranges in map(slice, bounds, bounds[1:]):
            first_cells = starts[ranges]
            server, is_flushing = divmod(group := groups.item(first_cells[0]), 2)
            keys = locations.indexes[cells[first_cells] // width].tolist() if has_keys else []
            request = CachedReadRequest(
                server,
                cell_addresses[first_cells],
                counts[ranges],
                [extents[index].key for index in keys],
                extent_blocks,
                _MAX_READ_SECONDS,
                bool(is_flushing),
            )
            own_cells = cells[first_cells[0] : first_cells[-1] + request.counts[-1]]
            now, running = time.monotonic(), self._calls.setdefault(group, set())
            unanswered_since = self._unanswered_since.setdefault(server, now)
            if len(running) >= _MAX_CALLS_PER_SERVER[is_flushing]:
                reads.is_skipped.put(own_cells, now < unanswered_since + _SILENT_SECONDS)
            else:
                call = asyncio.create_task(self._call_scanner(request, reads, own_cells))
                call.add_done_callback(running.discard)
                running.add(call)
                reads.calls[call] = server
        return reads

    async def _call_scanner(
        self, request: CachedReadRequest, reads: CopyReads, cells: Int64Array
    ) -> None:
        if (scanner := self._registry.get_scanner_index(request.server_index)) is None:
            return
        name = ProcessKind.SCANNER.get_name(scanner)
        try:
            # This process may be the reference clock, which fails over if its event loop blocks.
            await self._network.pace_handshake(name)
            sent_at = time.monotonic()
            found = await self._network.call(name, READ_CACHED, request, _CALL_TIMEOUT_SECONDS)
        except RpcError as error:
            logger.debug("cannot read server=%d: %s", request.server_index, error)
            return
        self._unanswered_since.pop(request.server_index, None)
        reads.is_skipped.put(cells[len(found.contents) :], True)
        reads.contents.put(cells[: len(found.contents)], found.contents)
        for address, data in found.invalid_bytes.items():
            reads.invalid_bytes.setdefault(address, {})[request.server_index] = data
        if len(found.contents) < len(cells) or time.monotonic() > sent_at + _SLOW_CALL_SECONDS:
            self._budget.record_slow_reply()
