"""The history's side of the audit, in each judge process.

A search yields to the judge between steps. That is safe, because a block that is unchanged since a
generation at some position was also unchanged at every earlier one.
"""

import asyncio
from collections.abc import AsyncIterator

import numpy as np

from stamphunt.audit import protocol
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
from stamphunt.model.arrays import BoolArray
from stamphunt.runtime.context import NodeContext

_STEP_SIZE = 1 << 14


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
        network = context.network
        self._trees = serve_trees(network)
        network.register(protocol.FIND_WRITTEN, lambda request, _: self._find_written(request))
        network.register(protocol.BUILD_EXPECTED_TREE, lambda request, _: self._build_tree(request))
        network.register(protocol.GET_STATES, lambda request, _: self._get_states(request))

    async def _find_written(self, request: WrittenRequest) -> WrittenBlocks:
        position = (await self._service.get_judge(request.shard, request.min_position)).position
        parts = [NO_ADDRESSES]
        async for states in self._iterate_states(
            request.shard, position, request.scope, request.changed_since
        ):
            parts.append(states.addresses)
            if sum(map(len, parts)) > request.limit:
                break
        addresses = np.concatenate(parts)
        end = int(addresses[request.limit]) if len(addresses) > request.limit else ADDRESS_LIMIT
        count = request.limit if request.include_addresses else 0
        return WrittenBlocks(position, end, addresses[:count])

    async def _build_tree(self, request: ExpectedRequest) -> ExpectedTree:
        addresses, contents, left_out = [NO_ADDRESSES], [NO_ADDRESSES], [NO_ADDRESSES]
        async for states in self._iterate_states(request.shard, request.fence, request.scope, 0):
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

    async def _iterate_states(
        self, shard: int, min_position: int, scope: Scope, changed_since: int
    ) -> AsyncIterator[BlockStates]:
        """Yield the written blocks of `scope`, ascending.

        Enumerating the scope's units is fast where blocks are dense, and filtering all written
        blocks where they are sparse. Alternating costs at most twice the better of the two.
        """
        is_filtering = True
        while len(scope.extents):
            is_filtering = not is_filtering
            extents = (
                scope.extents if is_filtering else scope.units.intersect(scope.extents, _STEP_SIZE)
            )
            if not len(extents):
                return
            judge = await self._service.get_judge(shard, min_position)
            states = judge.scan(extents.starts, extents.ends, changed_since, _STEP_SIZE)
            is_truncated = len(states) == _STEP_SIZE
            scope = scope.clip(int(states.addresses[-1] + 1 if is_truncated else extents.ends[-1]))
            if is_filtering:
                states = states.select_blocks(
                    np.flatnonzero(scope.units.contains(states.addresses))
                )
            yield states
            await asyncio.sleep(0)
