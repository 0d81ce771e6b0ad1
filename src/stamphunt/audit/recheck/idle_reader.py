"""Reads the blocks of a shard that fall due while the coordinator requests no pass.

The coordinator later decides what those reads prove, with the faults that it has learned of.
"""

import asyncio
import logging
import math
import time

import numpy as np
from msgspec import structs

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.recheck.protocol import (
    MAX_PASS_DELAY_SECONDS,
    IdleRead,
    PassRequest,
    UnmatchedBlocks,
    compute_pass_interval,
)
from stamphunt.audit.recheck.reader import CopyReader
from stamphunt.audit.recheck.rows import select_unhealed
from stamphunt.audit.scope import Geometry
from stamphunt.audit.worker.sources import SourceError, SourceGroup, SourcePlan
from stamphunt.model.arrays import Int64Array
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.targets.placement_client import PlacementClient
from stamphunt.transport.method import RpcError
from stamphunt.transport.task_set import TaskSet

logger = logging.getLogger(__name__)

# After this time without a pass, another node may have had the shard, so its queue starts anew.
# That discards these reads too, because the agents list a stall for only 30 s.
MAX_IDLE_SECONDS = 20.0

_MAX_KEPT_READS = 16  # the latest ones; their bytes must fit into one reply
_MAX_ROUND_SECONDS = 1.0  # on a cluster, a longer round may contain an outage of a server


class IdleReader:
    def __init__(self, context: NodeContext, reader: CopyReader) -> None:
        self._context = context
        self._reader = reader
        self._placement = get_placement_cache(context)
        self._tasks = TaskSet()
        self._reads: dict[int, IdleRead] = {}  # by address, with times of `time.monotonic`
        self._clock_offset = math.inf  # to run seconds; too small by the latency of a request

    def stop_reading(self, request: PassRequest) -> list[IdleRead]:
        """Call when `request` arrives. Return the reads since the last `start_reading`."""
        self._tasks.cancel_tasks()
        # The run's clock may leave out the downtime of a coordinator.
        previous_offset, self._clock_offset = self._clock_offset, request.seconds - time.monotonic()
        offset = min(previous_offset, self._clock_offset)
        reads, self._reads = self._reads.values(), {}
        return [structs.replace(item, seconds=item.seconds + offset) for item in reads]

    def start_reading(self, request: PassRequest, blocks: UnmatchedBlocks) -> None:
        """Call after the pass of `request`, which has left `blocks`."""
        self._tasks.cancel_tasks()
        # Only the coordinator detects an outage of a metadata node's machine.
        has_metadata_machine = any(self._context.spec.machine_indexes.get("metadata", ()))
        if request.accepts_writes and len(blocks.addresses) and not has_metadata_machine:
            self._tasks.start_task(self._run_rounds(request, structs.replace(blocks)))

    async def _run_rounds(self, request: PassRequest, blocks: UnmatchedBlocks) -> None:
        spec, round_time = self._context.spec, time.monotonic()
        interval = compute_pass_interval(spec) + MAX_PASS_DELAY_SECONDS
        end_time, is_cluster = round_time + MAX_IDLE_SECONDS, len(spec.machine_names) > 1
        while len(blocks.addresses) and round_time < end_time:
            await asyncio.sleep(interval)
            try:
                reads = await self._read_due_blocks(request, blocks)
            except (RpcError, SourceError) as error:
                logger.info("cannot read the due blocks without the coordinator: %s", error)
                return
            if is_cluster and time.monotonic() > round_time + interval + _MAX_ROUND_SECONDS:
                return
            self._reads |= {item.address: item for item in reads}
            latest = sorted(self._reads.values(), key=lambda item: item.seconds)[-_MAX_KEPT_READS:]
            self._reads, round_time = {item.address: item for item in latest}, time.monotonic()

    async def _read_due_blocks(
        self, request: PassRequest, blocks: UnmatchedBlocks
    ) -> list[IdleRead]:
        """The cached reads replace the heartbeats: a silent scanner's server may have an outage."""
        addresses, heal_window = blocks.addresses, self._context.spec.contract.heal_window
        write_seconds = (blocks.positions - request.generation_position) / 1e9
        servers = (await self._reader.read_copies(addresses, set())).servers
        due_seconds = np.maximum(
            request.generation_seconds + write_seconds + heal_window,
            request.faults.get_deadlines(servers).max(axis=1),
        )
        is_silent = np.isin(servers, list(self._reader.silent_servers)).any(axis=1)
        blocks.remove_blocks(addresses[is_silent])
        addresses = addresses[~is_silent & (due_seconds <= time.monotonic() + self._clock_offset)]
        if not len(addresses):
            return []
        geometry = Geometry(*await self._placement.get_geometry())
        extents = np.unique(geometry.get_extents(addresses))
        locations = await self._placement.locate_extents(extents, fresh=True)
        reads = []
        for part in ExtentMap(
            geometry.create_extent_group(extents), locations
        ).split_by_copy_count():
            own_addresses = addresses[part.extent_group.contains(addresses)]
            reads += await self._read_extents(part, own_addresses, blocks)
        return reads

    async def _read_extents(
        self, extent_map: ExtentMap, addresses: Int64Array, blocks: UnmatchedBlocks
    ) -> list[IdleRead]:
        """Remove from `blocks` the `addresses` that have healed or moved."""
        registry = self._context.get_singleton(PlacementClient).registry
        group = SourceGroup(self._context, SourcePlan.from_servers(registry, extent_map))
        start_time, extent_group = time.monotonic(), extent_map.extent_group
        first, second = await group.read_blocks(addresses), await group.read_blocks(addresses)
        locations = await self._placement.locate_extents(extent_group.numbers, fresh=True)
        indexes = extent_group.get_extent_indexes(addresses)
        is_kept = extent_map.mark_unchanged(ExtentMap(extent_group, locations))[indexes]
        is_kept &= select_unhealed(second.contents.T)
        blocks.remove_blocks(addresses[~is_kept])
        is_kept &= (first.contents == second.contents).all(axis=0)
        return [
            IdleRead(
                addresses.item(column),
                locations[indexes[column]],
                tuple(first.contents[:, column].tolist()),
                first.get_invalid_bytes(column, addresses.item(column)),
                start_time,
            )
            for column in np.flatnonzero(is_kept)[:_MAX_KEPT_READS].tolist()
        ]
