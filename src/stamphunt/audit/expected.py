"""The history's side of the audit, in each judge process.

A search yields to the judge between steps. That is safe, because a block that is unchanged since a
generation at some position was also unchanged at every earlier one.
"""

import asyncio
import time
from collections.abc import AsyncIterator

import numpy as np

from stamphunt.audit import protocol
from stamphunt.audit.partition import AddressPartition, get_geometry, has_changed_since
from stamphunt.audit.protocol import (
    ExpectedRequest,
    ExpectedTree,
    ShardStates,
    StatesRequest,
    WrittenBlocks,
    WrittenRequest,
)
from stamphunt.audit.scope import ADDRESS_LIMIT, NO_ADDRESSES, Scope
from stamphunt.audit.slots import serve_trees
from stamphunt.audit.tree import HashTree, get_baseline
from stamphunt.history.judge_types import WRITE_OPEN, BlockStates
from stamphunt.history.service import JudgeService
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.runtime.context import NodeContext

_STEP_SIZE = 1 << 14
_FILTER_STEP_SIZE = 1 << 18  # as costly as _STEP_SIZE units; see journal/scale-expected-trees.md
_MAX_SEARCH_SECONDS = 1.0


def serve_expected_trees(context: NodeContext, service: JudgeService) -> None:
    _ExpectedTreeService(context, service)


def select_quiet(states: BlockStates, generation: int) -> BoolArray:
    """Mark the blocks that no write was open on, or concerned, since before `generation`."""
    result: BoolArray = (states.changed_positions < generation) & (states.flags & WRITE_OPEN == 0)
    return result


class _ExpectedTreeService:
    def __init__(self, context: NodeContext, service: JudgeService) -> None:
        self._layout = context.spec.layout
        self._service = service
        self._directory = context.safe_directory
        self._seen_positions: dict[int, int] = {}  # by shard, at the last wide search
        self._partitions: dict[int, AddressPartition] = {}
        network = context.network
        self._trees = serve_trees(network)
        network.register(protocol.FIND_WRITTEN, lambda request, _: self._find_written(request))
        network.register(protocol.BUILD_EXPECTED_TREE, lambda request, _: self._build_tree(request))
        network.register(protocol.GET_STATES, lambda request, _: self._get_states(request))

    async def _find_written(self, request: WrittenRequest) -> WrittenBlocks:
        position = (await self._service.get_judge(request.shard, request.min_position)).position
        parts = [NO_ADDRESSES]
        deadline, end = time.monotonic() + _MAX_SEARCH_SECONDS, ADDRESS_LIMIT
        async for part in self._iterate_addresses(
            request.shard, position, request.scope, request.changed_since
        ):
            parts.append(part)
            if sum(map(len, parts)) > request.limit:
                break
            # The caller goes on from `end`, so a long search need not outlast the call's timeout.
            if len(part) and not request.changed_since and time.monotonic() > deadline:
                end = int(part[-1]) + 1
                break
        addresses = np.concatenate(parts)
        end = int(addresses[request.limit]) if len(addresses) > request.limit else end
        count = request.limit if request.include_addresses else 0
        return WrittenBlocks(position, end, addresses[:count])

    async def _build_tree(self, request: ExpectedRequest) -> ExpectedTree:
        addresses, contents, left_out = [NO_ADDRESSES], [NO_ADDRESSES], [NO_ADDRESSES]
        async for part in self._iterate_addresses(request.shard, request.fence, request.scope, 0):
            judge = await self._service.get_judge(request.shard, request.fence)
            states = judge.get_block_states(part)
            is_exact = select_quiet(states, request.generation) & (np.diff(states.offsets) == 1)
            exact, stamps = states.addresses[is_exact], states.stamps[states.offsets[:-1][is_exact]]
            differs = stamps != get_baseline(self._layout, exact)
            addresses.append(exact[differs])
            contents.append(stamps[differs])
            left_out.append(states.addresses[~is_exact])
        tree = HashTree(np.concatenate(addresses), np.concatenate(contents), request.key)
        self._trees.put(request.handle, tree)
        return ExpectedTree(tree.get_nodes(request.root), np.concatenate(left_out))

    async def _get_states(self, request: StatesRequest) -> ShardStates:
        judge = await self._service.get_judge(request.shard, request.min_position)
        return ShardStates(judge.get_block_states(request.addresses), judge.history_lost)

    async def _iterate_addresses(
        self, shard: int, min_position: int, scope: Scope, changed_since: int
    ) -> AsyncIterator[Int64Array]:
        """Yield the written blocks of `scope`, ascending.

        Enumerating the scope's units is fast where blocks are dense, and filtering all written
        blocks where they are sparse. Each step uses the one that gets further for the same cost.
        """
        if not changed_since and (
            partition := await self._get_partition(shard, min_position, scope)
        ):
            # Later searches reuse the windows, so a judge that is replaying must not build one.
            min_position = max(min_position, partition.position)
            while len(scope.extents):
                judge = await self._service.get_judge(shard, min_position)
                start = int(scope.extents.starts[0])
                addresses, end = partition.read_window(judge, start, scope.units)
                yield addresses[scope.extents.contains(addresses)]
                scope = scope.clip(end)
                await asyncio.sleep(0)
            return
        while len(extents := scope.units.intersect(scope.extents, _STEP_SIZE)):
            judge = await self._service.get_judge(shard, min_position)
            end, address_filter = int(extents.ends[-1]), None
            if len(extents) > _STEP_SIZE // 2:
                filter_end = judge.find_scan_end(int(extents.starts[0]), _FILTER_STEP_SIZE)
                if filter_end > end:
                    end, address_filter = min(filter_end, ADDRESS_LIMIT), scope.units.contains
                    extents = scope.extents.clip(int(extents.starts[0]), end)
            addresses = judge.scan_addresses(
                extents.starts, extents.ends, changed_since, _STEP_SIZE, address_filter
            )
            scope = scope.clip(int(addresses[-1]) + 1 if len(addresses) == _STEP_SIZE else end)
            yield addresses
            await asyncio.sleep(0)

    async def _get_partition(
        self, shard: int, min_position: int, scope: Scope
    ) -> AddressPartition | None:
        """Return a partition for a wide scope of one set among several, once writes have ended."""
        units, block_count = scope.units, scope.count_blocks()
        is_wide = block_count > _STEP_SIZE * units.unit_blocks
        if not is_wide or scope.extents.count_blocks() < 2 * block_count:
            return None
        judge = await self._service.get_judge(shard, min_position)
        partition = self._partitions.pop(shard, None)
        position = partition.position if partition else self._seen_positions.get(shard, 0)
        self._seen_positions[shard] = judge.position
        if position > judge.position or has_changed_since(judge, position):
            return None
        if not partition or partition.geometry != get_geometry(units):
            partition = AddressPartition(self._directory, position, units)
        self._partitions[shard] = partition
        return partition
