"""The audit's view of the history: generations, written blocks and legal contents.

A generation is a list of positions, one for each shard.
"""

import asyncio
import operator

import numpy as np
from msgspec import Struct

from stamphunt.audit import protocol
from stamphunt.audit.expected.service import select_quiescent
from stamphunt.audit.protocol import ChangedRequest, StatesRequest, WrittenBlocks, WrittenRequest
from stamphunt.audit.scope import Ranges, Scope, merge_addresses
from stamphunt.audit.worker.observation import BlockHistory
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.results import concatenate_states
from stamphunt.model.arrays import Int64Array
from stamphunt.model.layout import BLOCK_MASK, Layout
from stamphunt.runtime.shared_call import SharedCall
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.codec import ENCODER
from stamphunt.transport.method import Method, Request, Response

_TIMEOUT_SECONDS = 5.0  # per attempt; then another judge takes over
_STATES_PER_REQUEST = 1 << 16
_FRAME_HEADER_BYTES = 16
_MAX_FOUND_BLOCKS = 1 << 16


class TrafficCounter(Struct, array_like=True):
    byte_count: int = 0

    def add_call(self, request: object, response: object) -> None:
        self.byte_count += len(ENCODER.encode((request, response))) + 2 * _FRAME_HEADER_BYTES


class Judges:
    def __init__(self, layout: Layout, history: HistoryClient) -> None:
        self._layout = layout
        self._history = history
        self.append_records = history.append_records
        self._take_generation_once = SharedCall(history.take_generation)
        self._reached_positions = [0] * layout.shard_count
        self._wait_lock = asyncio.Lock()
        self.shards = range(layout.shard_count)

    async def call(
        self,
        shard: int,
        method: Method[Request, Response],
        request: Request,
        traffic: TrafficCounter | None = None,
        timeout: float | None = _TIMEOUT_SECONDS,
    ) -> Response:
        response = await self._history.call(shard, method, request, timeout)
        if traffic:
            traffic.add_call(request, response)
        return response

    async def take_generation(self) -> list[int]:
        """Return a generation that was taken during this call. Concurrent callers share one."""
        return await self._take_generation_once()

    async def wait_for_generation(self, generation: list[int]) -> None:
        """Return once every judge has reached `generation`, so that no query waits for that."""
        async with self._wait_lock:
            if any(map(operator.lt, self._reached_positions, generation)):
                statuses = await gather_results(
                    map(self._history.get_status, self.shards, generation)
                )
                self._reached_positions = [status.position for status in statuses]

    async def plan_batch(
        self,
        scope: Scope,
        generation: list[int],
        prefilled_count: int,
        written_count: int,
        excludes_holes: bool,
        traffic: TrafficCounter | None = None,
    ) -> tuple[int, Scope]:
        """Return an address, and the part of `scope` below it.

        That has at most `prefilled_count` prefilled and about `written_count` written blocks. With
        `excludes_holes`, it has no other blocks.
        """

        async def search_shards(part: Scope, limit: int) -> list[WrittenBlocks]:
            """Find the first written blocks of `part`: at most `limit` on each shard."""
            requests = (
                WrittenRequest(shard, position, part, limit, excludes_holes)
                for shard, position in enumerate(generation)
            )
            return await gather_results(
                self.call(item.shard, protocol.FIND_WRITTEN, item, traffic) for item in requests
            )

        end = scope.select_prefilled(self._layout).find_end(prefilled_count)
        shards = await search_shards(scope.clip(0, end), max(1, written_count // len(self.shards)))
        # Dense blocks are in few regions, whose shards reach `limit` long before the others.
        dense_count = -(-written_count // self._layout.region_blocks)
        shard_ends = sorted(shard.end for shard in shards)
        if 2 * dense_count < len(shards) and shard_ends[0] < end:
            end = min(end, shard_ends[dense_count])
            shards = await search_shards(scope.clip(0, end), written_count // dense_count)
        end = min(end, *(shard.end for shard in shards))
        scope = scope.clip(0, end)
        if not excludes_holes:
            return end, scope
        written = np.concatenate([shard.addresses for shard in shards])
        is_sparse = written & BLOCK_MASK >= self._layout.prefill_blocks
        written = written[is_sparse & (written < end)]
        prefilled = scope.select_prefilled(self._layout).ranges
        starts, ends = np.append(prefilled.starts, written), np.append(prefilled.ends, written + 1)
        return end, Scope(Ranges(np.sort(starts), np.sort(ends)).coalesce(), scope.extent_group)

    async def find_written(
        self, scope: Scope, limit: int = _MAX_FOUND_BLOCKS, extent_stride: int = 0
    ) -> tuple[int, Int64Array]:
        """Return the first `limit` of each shard, and the address below which none is missing."""
        requests = (WrittenRequest(i, 0, scope, limit, True, extent_stride) for i in self.shards)
        replies = await gather_results(
            self.call(item.shard, protocol.FIND_WRITTEN, item) for item in requests
        )
        addresses = merge_addresses([reply.addresses for reply in replies])
        return min(reply.end for reply in replies), addresses

    async def find_changed(self, scope: Scope, positions: Int64Array) -> Int64Array | None:
        """Return the blocks whose history has changed since the position of their range.

        Return None if they are too many.
        """

        async def search_shard(shard: int, min_position: int) -> Int64Array:
            parts, rest = list[Int64Array](), scope
            while len(rest.ranges) and sum(map(len, parts)) <= _MAX_FOUND_BLOCKS:
                request = ChangedRequest(shard, min_position, rest, positions[-len(rest.ranges) :])
                reply = await self.call(shard, protocol.FIND_CHANGED, request)
                parts.append(reply.addresses)
                rest = rest.clip(reply.end)
            return merge_addresses(parts)

        generation = await self.take_generation()
        await self.wait_for_generation(generation)
        found = merge_addresses(await gather_results(map(search_shard, self.shards, generation)))
        return found if len(found) <= _MAX_FOUND_BLOCKS else None

    async def get_history(
        self,
        addresses: Int64Array,
        start_generation: list[int],
        end_generation: list[int],
        traffic: TrafficCounter | None = None,
    ) -> BlockHistory:
        """`addresses` must ascend, and not be empty."""
        shards = self._layout.get_shard(addresses)
        requests = [
            StatesRequest(shard, end_generation[shard], part[start : start + _STATES_PER_REQUEST])
            for shard in self.shards
            for part in [addresses[shards == shard]]
            for start in range(0, len(part), _STATES_PER_REQUEST)
        ]
        replies = await gather_results(
            self.call(request.shard, protocol.GET_STATES, request, traffic) for request in requests
        )
        history = BlockHistory(
            concatenate_states([reply.states for reply in replies]),
            np.concatenate(
                [
                    select_quiescent(reply.states, start_generation[request.shard])
                    for request, reply in zip(requests, replies, strict=True)
                ]
            ),
            np.concatenate([np.full(len(reply.states), reply.history_lost) for reply in replies]),
        )
        return history.select_blocks(np.argsort(history.states.addresses, kind="stable"))
