"""The history's side of the audit, in each judge process.

A search lets the judge apply records between its steps. That is safe, because a block that is
unchanged since a generation at some position was also unchanged at every earlier one.
"""

import asyncio
from collections.abc import AsyncIterator
from weakref import WeakKeyDictionary

import numpy as np

from stamphunt.audit import protocol
from stamphunt.audit.expected.address_groups import AddressGroups
from stamphunt.audit.protocol import (
    ChangedRequest,
    ExpectedRequest,
    ExpectedTree,
    ShardStates,
    StatesRequest,
    WrittenBlocks,
    WrittenRequest,
)
from stamphunt.audit.scope import ADDRESS_LIMIT, NO_ADDRESSES, ExtentGroup, Ranges, Scope
from stamphunt.audit.slots import serve_trees
from stamphunt.audit.tree import HashTree, get_baseline
from stamphunt.judge.judge import Judge
from stamphunt.judge.protocol import JudgeUnavailableError
from stamphunt.judge.results import WRITE_OPEN, BlockStates, concatenate_states
from stamphunt.judge.service import JudgeService
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.runtime.context import NodeContext

# One step holds the event loop for a few milliseconds; see journal/scale-expected-trees.md.
_STEP_RANGES = 1 << 10
_STEP_BLOCKS = 1 << 12
_MAX_LISTED_RANGE_BLOCKS = 16  # on average
_MAX_SEARCH_SECONDS = 1.0


def serve_expected_trees(context: NodeContext, service: JudgeService) -> None:
    _ExpectedTreeService(context, service)


def select_quiescent(states: BlockStates, generation: int) -> BoolArray:
    """Mark the blocks that no write was open on, or concerned, since before `generation`."""
    result: BoolArray = (states.changed_positions < generation) & (states.flags & WRITE_OPEN == 0)
    return result


class _ExpectedTreeService:
    def __init__(self, context: NodeContext, service: JudgeService) -> None:
        self._layout = context.spec.layout
        self._service = service
        self._directory = context.machine_directory
        self._address_groups: WeakKeyDictionary[Judge, AddressGroups] = WeakKeyDictionary()
        network = context.network
        self._trees = serve_trees(network)
        network.register(protocol.FIND_WRITTEN, lambda request, _: self._find_written(request))
        network.register(protocol.FIND_CHANGED, lambda request, _: self._find_changed(request))
        network.register(protocol.BUILD_EXPECTED_TREE, lambda request, _: self._build_tree(request))
        network.register(protocol.GET_STATES, lambda request, _: self._get_states(request))

    async def _find_written(self, request: WrittenRequest) -> WrittenBlocks:
        position = (await self._service.get_judge(request.shard, request.min_position)).position
        parts, found_count = [NO_ADDRESSES], 0
        loop = asyncio.get_running_loop()
        deadline, end = loop.time() + _MAX_SEARCH_SECONDS, ADDRESS_LIMIT
        async for part in self._iterate_addresses(request.shard, position, request.scope):
            stride, geometry = request.extent_stride, request.scope.extent_group.geometry
            parts.append(part[geometry.select_extent_firsts(part, stride)] if stride else part)
            found_count += len(parts[-1])
            if found_count > request.limit:
                break
            # The caller goes on from `end`, so a long search need not outlast the call's timeout.
            if loop.time() > deadline:
                end = int(part[-1]) + 1
                break
        addresses = np.concatenate(parts)
        end = int(addresses[request.limit]) if len(addresses) > request.limit else end
        count = request.limit if request.include_addresses else 0
        return WrittenBlocks(end, addresses[:count])

    async def _find_changed(self, request: ChangedRequest) -> WrittenBlocks:
        ranges, parts = request.scope.ranges, [NO_ADDRESSES]
        loop = asyncio.get_running_loop()
        deadline = loop.time() + _MAX_SEARCH_SECONDS
        for index, position in enumerate(request.positions.tolist()):
            start, end = ranges.starts.item(index), ranges.ends.item(index)
            while start < end:
                judge = await self._service.get_judge(request.shard, request.min_position)
                found = judge.scan_addresses(
                    np.array([start]), np.array([end]), position, _STEP_BLOCKS
                )
                parts.append(found[request.scope.extent_group.contains(found)])
                start = int(found[-1]) + 1 if len(found) == _STEP_BLOCKS else end
                if loop.time() > deadline:
                    return WrittenBlocks(start, np.concatenate(parts))
        return WrittenBlocks(ADDRESS_LIMIT, np.concatenate(parts))

    async def _build_tree(self, request: ExpectedRequest) -> ExpectedTree:
        addresses, contents, left_out = [NO_ADDRESSES], [NO_ADDRESSES], [NO_ADDRESSES]
        async for part in self._iterate_candidates(
            request.shard, request.end_generation, request.scope
        ):
            judge = await self._service.get_judge(request.shard, request.end_generation)
            states = judge.get_block_states(part)
            is_exact = select_quiescent(states, request.start_generation) & (
                np.diff(states.offsets) == 1
            )
            exact, stamps = states.addresses[is_exact], states.stamps[states.offsets[:-1][is_exact]]
            differs = stamps != get_baseline(self._layout, exact)
            addresses.append(exact[differs])
            contents.append(stamps[differs])
            left_out.append(states.addresses[~is_exact])
        tree = HashTree(np.concatenate(addresses), np.concatenate(contents), request.key)
        self._trees.put(request.handle, tree)
        return ExpectedTree(tree.get_nodes(request.root), np.concatenate(left_out))

    async def _get_states(self, request: StatesRequest) -> ShardStates:
        parts, is_lost = [], False
        for start in range(0, len(request.addresses), _STEP_BLOCKS):
            judge = await self._service.get_judge(request.shard, request.min_position)
            parts.append(judge.get_block_states(request.addresses[start : start + _STEP_BLOCKS]))
            is_lost |= judge.history_lost
        return ShardStates(concatenate_states(parts), is_lost)

    async def _iterate_candidates(
        self, shard: int, min_position: int, scope: Scope
    ) -> AsyncIterator[Int64Array]:
        """Yield ascending blocks of `scope` that include the written ones."""
        if scope.ranges.count_blocks() > _MAX_LISTED_RANGE_BLOCKS * len(scope.ranges):
            async for part in self._iterate_addresses(shard, min_position, scope):
                yield part
            return
        # Such a scope is a list of written blocks, so a search would only repeat their lookup.
        addresses = scope.ranges.get_addresses()
        is_own = self._layout.get_shard(addresses) == shard
        addresses = addresses[is_own & scope.extent_group.contains(addresses)]
        for start in range(0, len(addresses), _STEP_BLOCKS):
            yield addresses[start : start + _STEP_BLOCKS]

    async def _iterate_addresses(
        self, shard: int, min_position: int, scope: Scope
    ) -> AsyncIterator[Int64Array]:
        """Yield the written blocks of `scope`, ascending, in parts that are not empty."""
        ranges, extent_group, block_count = scope.ranges, scope.extent_group, scope.count_blocks()
        is_narrow = block_count <= extent_group.extent_blocks * max(_STEP_RANGES, len(ranges))
        # In a table that does not repeat, each extent is one range.
        is_narrow |= extent_group.period >= self._layout.file_count * extent_group.extents_per_file
        # Otherwise the blocks of other sets are few.
        is_grouped = not (is_narrow or ranges.count_blocks() < 2 * block_count)
        if is_narrow:
            ranges = extent_group.intersect(ranges, ADDRESS_LIMIT)
        while len(ranges):
            judge = await self._service.get_judge(shard, min_position)
            step = Ranges(ranges.starts[:_STEP_RANGES], ranges.ends[:_STEP_RANGES])
            start, end = int(step.starts[0]), int(step.ends[-1])
            if is_grouped:
                addresses, end = self._read_group(judge, start, end, extent_group)
            else:
                addresses = judge.scan_addresses(step.starts, step.ends, 0, _STEP_BLOCKS)
                end = int(addresses[-1]) + 1 if len(addresses) == _STEP_BLOCKS else end
            if len(addresses) and not is_narrow:
                addresses = addresses[Scope(step, extent_group).contains(addresses)]
            if len(addresses):
                yield addresses
            ranges = ranges.clip(end, ADDRESS_LIMIT)

    def _read_group(
        self, judge: Judge, start: int, end: int, extent_group: ExtentGroup
    ) -> tuple[Int64Array, int]:
        groups = self._address_groups.get(judge)
        try:
            if groups is None or groups.geometry != extent_group.geometry:
                groups = self._address_groups[judge] = AddressGroups(self._directory, extent_group)
            return groups.read_addresses(judge, start, end, extent_group)
        except OSError as error:
            self._address_groups.pop(judge, None)
            raise JudgeUnavailableError(f"cannot use {self._directory}: {error}") from error
