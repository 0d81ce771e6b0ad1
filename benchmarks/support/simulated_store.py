"""Scanners and read-back processes that answer from a table of written blocks, without any I/O."""

import asyncio
import threading
from contextlib import asynccontextmanager
from functools import partial

import numpy as np
import uvloop

from stamphunt.audit.protocol import INSPECT_FILES, READ_CACHED, CachedContents
from stamphunt.audit.scanner.scan import ScanService
from stamphunt.audit.scope import NO_ADDRESSES
from stamphunt.model.arrays import expand_ranges
from stamphunt.model.placement import Placement
from stamphunt.targets.placement_service import PlacementService
from tests.support.nodes import create_context

SERVER_COUNT = 400
HOST_COUNT = 200
UNIT_BLOCKS = 256
PROCESS_NAMES = [
    *(f"scanner-{index}" for index in range(SERVER_COUNT)),
    *(f"bulk-{index}" for index in range(HOST_COUNT)),
]


class SimulatedStore:
    """Replica set N is on servers N to N + 2. `lost_blocks` holds (process name, address)."""

    def __init__(self, spec, directory):
        self._spec, self._directory = spec, directory
        sets = [[(first + n) % SERVER_COUNT for n in range(3)] for first in range(SERVER_COUNT)]
        units_per_file = spec.layout.file_blocks // UNIT_BLOCKS
        self.placement = Placement(sets, UNIT_BLOCKS, units_per_file, np.arange(SERVER_COUNT))
        self.lost_blocks = []
        self._parts = [[(NO_ADDRESSES, NO_ADDRESSES)] for _ in sets]
        self._lock = threading.Lock()

    async def get_placement(self):
        return self.placement

    def apply_writes(self, addresses, contents):
        indexes = self.placement.get_set_indexes(addresses)
        order = np.argsort(indexes, kind="stable")
        addresses, contents = addresses[order], contents[order]
        bounds = np.searchsorted(indexes[order], np.arange(SERVER_COUNT + 1)).tolist()
        with self._lock:
            for parts, start, end in zip(self._parts, bounds, bounds[1:], strict=False):
                parts.append((addresses[start:end], contents[start:end]))

    def get_blocks(self, set_index):
        """Return the ascending written addresses of a replica set, and their last contents."""
        with self._lock:
            parts = self._parts[set_index]
            if len(parts) > 1:
                addresses, contents = map(np.concatenate, zip(*parts, strict=True))
                order = np.argsort(addresses, kind="stable")
                order = order[np.diff(addresses[order], append=-1) != 0]
                parts[:] = [(addresses[order], contents[order])]
            return parts[0]

    @asynccontextmanager
    async def serve(self):
        """Serve in another thread, so that the caller's thread time is the auditor's alone."""
        is_listening, is_stopped = threading.Event(), threading.Event()

        async def serve_processes():
            contexts = [create_context(self._spec, name, self._directory) for name in PROCESS_NAMES]
            for context in contexts:
                ScanService(context, partial(self._read_scope, context.name))
                context.network.register(INSPECT_FILES, lambda *_: [])
                context.network.register(READ_CACHED, lambda request, _: self._read_cached(request))
                PlacementService(context, self)
                context.network.listen(context.name)
            is_listening.set()
            await asyncio.to_thread(is_stopped.wait)
            for context in contexts:
                context.network.close()

        serving = asyncio.create_task(asyncio.to_thread(uvloop.run, serve_processes()))
        await asyncio.to_thread(is_listening.wait, 60)
        try:
            yield
        finally:
            is_stopped.set()
            await serving

    def _read_cached(self, request):
        requested = expand_ranges(request.addresses, request.counts)
        set_indexes, found = self.placement.get_set_indexes(requested), np.zeros_like(requested)
        for set_index in set(set_indexes.tolist()):
            (addresses, contents), mask = self.get_blocks(set_index), set_indexes == set_index
            found[mask] = contents.take(addresses.searchsorted(requested[mask]), mode="clip")
        return CachedContents(found)

    async def _read_scope(self, name, scan):
        scope = scan.request.scope
        addresses, contents = self.get_blocks(int(scope.extent_group.numbers[0]))
        window = slice(*addresses.searchsorted([scope.ranges.starts[0], scope.ranges.ends[-1]]))
        addresses, contents = addresses[window], contents[window]
        lost = [address for holder, address in self.lost_blocks if holder == name]
        is_stored = scope.ranges.contains(addresses) & ~np.isin(addresses, lost)
        scan.add_entries(addresses[is_stored], contents[is_stored])
        block_count = scope.select_prefilled(scan.layout).count_blocks() or int(is_stored.sum())
        scan.count_read_blocks = lambda end: np.array([block_count])
        scan.read_bytes = block_count * scan.layout.block_size
