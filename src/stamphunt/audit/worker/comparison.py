"""One comparison: scan, take the end generation, compare the trees, and read suspects again.

It knows nothing of faults and heal windows. The coordinator decides what its result proves.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

import numpy as np

from stamphunt.audit import protocol
from stamphunt.audit.protocol import ExpectedRequest, RangesRequest, TreeRequest
from stamphunt.audit.scope import ADDRESS_LIMIT, Ranges, Scope, merge_addresses
from stamphunt.audit.timeouts import MAX_CONFIRMING_READS
from stamphunt.audit.worker.descent import find_differing_leaves
from stamphunt.audit.worker.judges import Judges, TrafficCounter
from stamphunt.audit.worker.observation import Observation, select_repeated_damage
from stamphunt.audit.worker.protocol import ComparisonRequest, ComparisonResult
from stamphunt.audit.worker.replies import journal_replies
from stamphunt.audit.worker.sources import BlockContents, Source, SourceGroup, create_handle
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import MISSING, ZEROS
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import Method

_JUDGE_SLOTS = 4  # per worker: bounds the judges' memory and delay
_MAX_OBSERVATION_WORDS = 1 << 21  # keeps a result well below the largest RPC message
_HISTORY_WORDS_PER_BLOCK = 5


class JudgeSlots:
    """Limits a worker's concurrent searches and expected trees. Slots differ between workers."""

    def __init__(self, worker_index: int) -> None:
        self._free_slots: asyncio.Queue[int] = asyncio.Queue()
        for slot in range(_JUDGE_SLOTS):
            self._free_slots.put_nowait(worker_index * _JUDGE_SLOTS + slot)

    @asynccontextmanager
    async def reserve_slot(self) -> AsyncIterator[int]:
        slot = await self._free_slots.get()
        try:
            yield slot
        finally:
            self._free_slots.put_nowait(slot)


@dataclass
class Comparison:
    context: NodeContext
    judges: Judges
    judge_slots: JudgeSlots
    group: SourceGroup
    request: ComparisonRequest
    traffic: TrafficCounter

    async def run(self) -> ComparisonResult:
        """Raises SourceError."""
        request, plan = self.request, self.request.plan
        planned_end, scope = await self._plan_scope()
        if not len(scope.ranges):
            return ComparisonResult(planned_end, False, np.zeros_like(scope.extent_group.numbers))
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        end = min(planned_end, await self.group.scan_ranges(scope.ranges, request.options))
        scan_seconds = loop.time() - start_time
        end_positions = await self.judges.take_generation()
        if request.returns_all_blocks:
            addresses = scope.clip(0, end).get_addresses()
        else:
            await self.judges.wait_for_generation(end_positions)
            async with self.judge_slots.reserve_slot() as slot:
                addresses = await self._find_candidates(scope.clip(0, end), end_positions, slot)
            limit = _MAX_OBSERVATION_WORDS // (plan.copy_count + _HISTORY_WORDS_PER_BLOCK)
            if len(addresses) > limit:
                addresses, end = addresses[:limit], int(addresses[limit])
        found = await self.group.take_contents(addresses, end)
        result = ComparisonResult(
            end, end < planned_end, found.read_counts, found.file_defects, scan_seconds
        )
        if not len(addresses):
            return result
        first = await self._create_observation(addresses, found, end_positions)
        if plan.is_read_back:
            await journal_replies(self.context, self.judges, first, request.start_positions)
        # A block that a file defect kept from being read is covered by that finding.
        is_returned = ~np.isin(first.contents[0], list(found.file_defects.values()))
        if not request.returns_all_blocks:
            is_returned &= first.select_suspects() | first.select_busy()
            if (
                not plan.is_read_back
                and (is_confirmable := first.select_quiescent_suspects()).any()
            ):
                result.second = await self._confirm_suspects(first.select_blocks(is_confirmable))
        result.first = first.select_blocks(is_returned) if is_returned.any() else None
        return result

    async def _plan_scope(self) -> tuple[int, Scope]:
        request, limits = self.request, self.request.limits
        scope = Scope(request.ranges, request.plan.extent_map.extent_group)
        if limits is None:
            return ADDRESS_LIMIT, scope
        async with self.judge_slots.reserve_slot():
            return await self.judges.plan_batch(
                scope,
                request.start_positions,
                limits.prefilled_count,
                limits.written_count,
                request.plan.is_read_back,
                self.traffic,
            )

    async def _find_candidates(
        self, scope: Scope, end_positions: list[int], slot: int
    ) -> Int64Array:
        """Return the left-out blocks, and the entries of the leaves in which the trees differ.

        Each source has at most one entry per block. So the sum of their trees equals the expected
        tree times the copy count only if every copy is right, whichever servers hold it.
        """
        judges, group = self.judges, self.group
        key = secrets.randbits(63), secrets.randbits(63)
        root = Ranges(scope.ranges.starts[:1], scope.ranges.ends[-1:])
        handles = [create_handle(slot * len(judges.shards) + shard) for shard in judges.shards]
        scopes = scope.split_by_shard(self.context.spec.layout)
        expected = await gather_results(
            judges.call(
                shard,
                protocol.BUILD_EXPECTED_TREE,
                ExpectedRequest(handles[shard], shard, start, end, scopes[shard], key, root),
                self.traffic,
            )
            for shard, start, end in zip(
                judges.shards, self.request.start_positions, end_positions, strict=True
            )
        )
        left_out = merge_addresses([tree.left_out for tree in expected])
        holders = group.get_holders(left_out)

        def create_tree_request(source: Source) -> TreeRequest:
            own = left_out[(holders == source.index).any(axis=0)]
            return TreeRequest(group.get_handle(source), key, own, root)

        async def query_trees(
            method: Method[RangesRequest, Int64Array], ranges: Ranges
        ) -> list[list[Int64Array]]:
            """Return the replies of the sources, and those of the shards."""
            sources = group.call_all(
                method, lambda source: RangesRequest(group.get_handle(source), ranges)
            )
            shards = gather_results(
                judges.call(shard, method, RangesRequest(handles[shard], ranges), self.traffic)
                for shard in judges.shards
            )
            return await gather_results([sources, shards])

        def sum_nodes(sources: list[Int64Array], shards: list[Int64Array]) -> list[Int64Array]:
            return [np.sum(sources, axis=0), np.sum(shards, axis=0) * self.request.plan.copy_count]

        async def get_nodes(ranges: Ranges) -> list[Int64Array]:
            return sum_nodes(*await query_trees(protocol.GET_NODES, ranges))

        roots = await group.call_all(protocol.BUILD_TREE, create_tree_request)
        root_nodes = sum_nodes(roots, [tree.root for tree in expected])
        leaves = await find_differing_leaves(
            root, root_nodes, get_nodes, self.request.plan.copy_count
        )
        if not len(leaves):
            return left_out
        sources, shards = await query_trees(protocol.GET_ADDRESSES, leaves)
        return merge_addresses([left_out, *sources, *shards])

    async def _confirm_suspects(self, first: Observation) -> Observation:
        """Torn or corrupt bytes may show only in some reads, so try to see them again."""
        is_damaged = select_repeated_damage(first.contents, first.contents).any()
        for _ in range(MAX_CONFIRMING_READS if is_damaged else 1):
            second = await self._read_again(first.addresses)
            if select_repeated_damage(first.contents, second.contents).any():
                break
        return second

    async def _read_again(self, addresses: Int64Array) -> Observation:
        found = await self.group.read_blocks(addresses)
        return await self._create_observation(addresses, found, await self.judges.take_generation())

    async def _create_observation(
        self, addresses: Int64Array, found: BlockContents, end_positions: list[int]
    ) -> Observation:
        plan = self.request.plan
        history = await self.judges.get_history(
            addresses, self.request.start_positions, end_positions, self.traffic
        )
        # The copy of an extent may be absent or short where the block may hold zeros.
        has_key = plan.extent_map.mark_extents(lambda _, location: bool(location.key))
        may_be_absent = has_key[plan.extent_map.extent_group.get_extent_indexes(addresses)]
        may_be_absent &= history.select_possibly_zero()
        contents = np.where(may_be_absent & (found.contents == MISSING), ZEROS, found.contents)
        return Observation(
            list(contents), found.invalid_bytes, history, end_positions, plan.is_read_back
        )
