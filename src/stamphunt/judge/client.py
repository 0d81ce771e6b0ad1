"""Access to the judges from other processes."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec import structs

from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NO_CLOCK
from stamphunt.journal.client import JournalClient
from stamphunt.judge import protocol
from stamphunt.judge.connection import PING_TIMEOUT_SECONDS, JudgeConnection
from stamphunt.judge.protocol import (
    DecisiveOperations,
    EventBatch,
    EventRequest,
    JudgeUnavailableError,
    OperationQuery,
    ShardStatus,
    WatermarkPendingError,
)
from stamphunt.judge.replay_lag import ReplayLag
from stamphunt.judge.results import BlockStates, Event, concatenate_states
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.explanation import BlockExplanation
from stamphunt.model.findings import Operation
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.records import (
    RECORD_DTYPE,
    REFERENCE_TIME_KINDS,
    RecordKind,
    make_control_record,
)
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import (
    Method,
    RemoteError,
    Request,
    Response,
    RpcError,
    RpcTimeoutError,
)

__all__ = ["HistoryClient", "ShardStatus"]

logger = logging.getLogger(__name__)

QUERY_TIMEOUT_SECONDS = 30.0
_MAX_TIMEOUT_FACTOR = 16
_MAX_RETRY_SECONDS = 0.5
_RETURN_INTERVAL_SECONDS = 5.0
_ADDRESSES_PER_REQUEST = 1 << 16
_QUERIES_PER_REQUEST = 1 << 12


class HistoryClient:
    """No answer is older than a status that this client has already returned for the shard."""

    def __init__(self, context: NodeContext, journal: JournalClient) -> None:
        self._network = context.network
        self._journal = journal
        self._clock = ClockClient(context, NO_CLOCK)
        self._layout = context.spec.layout
        self._node_count = context.spec.scenario.checker.node_count
        self._judges = [
            JudgeConnection(context.network, ProcessKind.JUDGE.get_name(node))
            for node in range(self._node_count)
        ]
        self._shards = range(self._layout.shard_count)
        self._nodes = [shard % self._node_count for shard in self._shards]
        self._positions = [0 for _ in self._shards]
        self._replay_lags = [ReplayLag() for _ in self._shards]
        self._returns: dict[int, asyncio.Task[None]] = {}  # by shard; while its own judge is away

    def switch_judge(self, shard: int) -> None:
        """Send further calls for `shard` to the next judge, and stay with that one."""
        self._nodes[shard] = (self._nodes[shard] + 1) % self._node_count
        if task := self._returns.pop(shard, None):
            task.cancel()

    async def call(
        self,
        shard: int,
        method: Method[Request, Response],
        request: Request,
        timeout: float | None = QUERY_TIMEOUT_SECONDS,
    ) -> Response:
        """Call the judges in turn until one answers. Raises the RemoteError of a handler.

        `timeout` is that of the first attempts. It grows, so that a slow machine makes progress.
        """
        factor, delay, attempt_count = 1, 0.02, 0
        while True:
            node = self._nodes[shard]
            try:
                return await self._judges[node].call(method, request, timeout, factor)
            except WatermarkPendingError:
                continue
            except RpcError as error:
                if isinstance(error, RemoteError) and not isinstance(error, JudgeUnavailableError):
                    raise
                if isinstance(error, RpcTimeoutError):
                    factor = min(2 * factor, _MAX_TIMEOUT_FACTOR)
                attempt_count += 1
                if attempt_count.bit_count() == 1:
                    logger.info("shard %d, attempt %d: %s", shard, attempt_count, error)
            if self._nodes[shard] == node:
                self.switch_judge(shard)
                self._returns[shard] = asyncio.create_task(self._return_to_own_judge(shard))
            if attempt_count % self._node_count == 0:
                await asyncio.sleep(delay)
                delay = min(2 * delay, _MAX_RETRY_SECONDS)

    async def get_status(self, shard: int, min_position: int = 0) -> ShardStatus:
        request = shard, max(min_position, self._positions[shard])
        status = await self.call(shard, protocol.GET_STATUS, request)
        self._positions[shard] = max(self._positions[shard], status.position)
        return self._replay_lags[shard].complete_status(status)

    async def get_events(self, request: EventRequest) -> EventBatch:
        """Return a batch that has all or none of the events of each position."""
        events: list[Event] = []
        while True:
            batch = await self.call(request.shard, protocol.GET_EVENTS, request)
            events += batch.events
            if not batch.next_skip_count:
                return structs.replace(batch, events=events)
            request = structs.replace(
                request,
                position=batch.next_position,
                min_position=max(request.min_position, batch.next_position + 1),
                skip_count=batch.next_skip_count,
            )

    async def append_records(self, shard: int, records: RecordArray) -> None:
        await asyncio.shield(self._journal.append(shard, records))

    async def append_control(self, records: RecordArray) -> list[int]:
        """Commit a generation and then `records` on every shard. Return its position by shard.

        The records are ordered after everything that happened before this call.
        """
        position = (await self._clock.exchange_timestamps()).reference_time + 1
        generation = make_control_record(RecordKind.GENERATION)
        records = np.concatenate((generation, records), dtype=RECORD_DTYPE)
        records["address"][np.isin(records["kind"], REFERENCE_TIME_KINDS)] = position
        appends = (self._journal.append(shard, records) for shard in self._shards)
        await asyncio.gather(*map(asyncio.shield, appends))
        return [position for _ in self._shards]

    async def take_generation(self) -> list[int]:
        """Return, by shard, a position that the reference clock passed during this call."""
        return await self.append_control(np.zeros(0, RECORD_DTYPE))

    async def wait_for_judges(self) -> list[int]:
        """Take a generation, and return it once all that was journaled before it is judged."""
        positions = await self.take_generation()
        await asyncio.gather(*(self.get_status(s, positions[s] + 1) for s in self._shards))
        return positions

    async def get_block_states(
        self, addresses: Int64Array, min_positions: Sequence[int] | None = None
    ) -> BlockStates:
        """Return the states in the order of `addresses`. `min_positions` is by shard."""
        shards = self._layout.get_shard(addresses)

        async def query_shard(shard: int) -> list[BlockStates]:
            position = max(
                self._positions[shard], 0 if min_positions is None else min_positions[shard]
            )
            selected = addresses[shards == shard]
            call = partial(self.call, shard, protocol.GET_BLOCK_STATES)
            return [
                await call((shard, position, selected[start : start + _ADDRESSES_PER_REQUEST]))
                for start in range(0, len(selected), _ADDRESSES_PER_REQUEST)
            ]

        results = await asyncio.gather(*map(query_shard, np.unique(shards).tolist()))
        states = concatenate_states([part for parts in results for part in parts])
        return states.select_blocks(np.argsort(np.argsort(shards, kind="stable")))

    async def get_operations(
        self, address: int, stamps: Sequence[int], near_position: int
    ) -> list[Operation]:
        """Return the writes of `stamps` and the operations around a violation at `near_position`.

        If the block has no violation there, its latest operations are returned.
        Only the first 64 client stamps are looked up. The prefill is not an operation.
        """
        shard = self._layout.get_shard(address)
        request = address, self._positions[shard], list(stamps), near_position
        return await self.call(shard, protocol.GET_OPERATIONS, request)

    async def get_decisive_operations(
        self, queries: Sequence[OperationQuery]
    ) -> DecisiveOperations:
        """Return the answers of `find_decisive_operations`, in the order of `queries`."""
        result = DecisiveOperations([], [0] * len(queries))
        shards = self._layout.get_shard(np.array([query.address for query in queries], np.int64))

        async def query_shard(shard: int) -> None:
            indexes = np.flatnonzero(shards == shard).tolist()
            for start in range(0, len(indexes), _QUERIES_PER_REQUEST):
                part = indexes[start : start + _QUERIES_PER_REQUEST]
                position = max(self._positions[shard], *(queries[i].position for i in part))
                request = shard, position, [queries[index] for index in part]
                reply = await self.call(shard, protocol.GET_DECISIVE_OPERATIONS, request)
                for index, list_index in zip(part, reply.list_indexes, strict=True):
                    result.list_indexes[index] = len(result.operation_lists) + list_index
                result.operation_lists += reply.operation_lists

        await asyncio.gather(*map(query_shard, np.unique(shards).tolist()))
        return result

    async def explain_block(self, address: int) -> BlockExplanation:
        shard = self._layout.get_shard(address)
        return await self.call(shard, protocol.EXPLAIN_BLOCK, (address, self._positions[shard]))

    async def _return_to_own_judge(self, shard: int) -> None:
        """Without this, successive failures would leave all shards with one judge."""
        node = shard % self._node_count
        while self._nodes[shard] != node:
            await asyncio.sleep(_RETURN_INTERVAL_SECONDS)
            with suppress(RpcError):
                request = shard, self._positions[shard]
                await self._network.call(
                    ProcessKind.JUDGE.get_name(node),
                    protocol.GET_STATUS,
                    request,
                    PING_TIMEOUT_SECONDS,
                )
                self._nodes[shard] = node
