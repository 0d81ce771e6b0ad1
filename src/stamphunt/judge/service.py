"""The judge process of a history node.

Judge N follows the shards `s` with `s % node_count == N`, and any other shard while clients ask
for it. The judge is a function of the committed log, so several may follow one shard unfenced.
"""

import asyncio
import os
import sys
import time
from collections.abc import Callable
from functools import partial

import numpy as np

from stamphunt.journal.blobs import BlobStore
from stamphunt.journal.client import JournalClient
from stamphunt.judge import protocol
from stamphunt.judge.events import count_page_events
from stamphunt.judge.follower import ShardFollower
from stamphunt.judge.heal.reports import (
    GET_HEAL_REPORT,
    GET_OPEN_SCRIPTS,
    HealReport,
    OpenScripts,
    build_report,
    list_open_scripts,
)
from stamphunt.judge.judge import Judge
from stamphunt.judge.memory import release_unused_memory
from stamphunt.judge.operation_index.decisive import find_decisive_operations
from stamphunt.judge.operation_index.operations import OperationFinder
from stamphunt.judge.protocol import (
    Checkpoint,
    DecisiveOperations,
    EventBatch,
    EventRequest,
    JudgeUnavailableError,
    OperationQuery,
    ShardStatus,
)
from stamphunt.judge.results import BlockStates, LastRead, Note
from stamphunt.judge.scheduler import QueryScheduler
from stamphunt.judge.shard_state import ShardState
from stamphunt.judge.sorted_runs import NO_KEY
from stamphunt.model.arrays import Int64Array
from stamphunt.model.explanation import BlockExplanation
from stamphunt.model.findings import Operation
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RemoteError

_IDLE_SECONDS = 60.0  # after which a shard of another node is no longer followed
_SERVING_SECONDS = 3.0  # after a request for a shard of another node
_CATCH_UP_SECONDS = 20.0  # after which `explain` gets the state at an earlier position
_MAX_READ_BYTES = 16 << 20
_SWITCH_INTERVAL_SECONDS = 0.0005  # a request waits this long for the GIL of an index thread


class JudgeService:
    def __init__(self, context: NodeContext) -> None:
        """Register the handlers. They answer once `run` is running."""
        self._context = context
        self._layout = context.spec.layout
        self.journal = JournalClient(context)
        self._blobs = BlobStore(context)
        self._scheduler = QueryScheduler()
        self._followers: dict[int, ShardFollower] = {}
        self._tasks: dict[int, asyncio.Task[None]] = {}
        register = context.network.register
        register(protocol.PING, lambda *_: None)
        register(protocol.GET_STATUS, lambda request, _: self._get_status(*request))
        register(protocol.GET_BLOCK_STATES, lambda request, _: self._get_block_states(*request))
        register(protocol.SCAN_LAST_READS, lambda request, _: self._scan_last_reads(*request))
        register(
            protocol.LIST_CHANGED_BLOCKS, lambda request, _: self._list_changed_blocks(*request)
        )
        register(protocol.GET_OPERATIONS, lambda request, _: self._get_operations(*request))
        register(
            protocol.GET_DECISIVE_OPERATIONS,
            lambda request, _: self._get_decisive_operations(*request),
        )
        register(protocol.GET_WRITES_SINCE, lambda request, _: self._get_writes_since(*request))
        register(protocol.EXPLAIN_BLOCK, lambda request, _: self._explain_block(*request))
        register(GET_HEAL_REPORT, lambda request, _: self._get_heal_report(*request))
        register(GET_OPEN_SCRIPTS, lambda request, _: self._list_open_scripts(*request))
        register(protocol.GET_EVENTS, lambda request, _: self._get_events(request))
        register(protocol.EXPORT_CHECKPOINT, lambda request, _: self._export_checkpoint(*request))
        register(protocol.READ_FILE, lambda request, _: self._read_file(*request))
        context.metrics.add_counter(
            "judged_records",
            "Records that this process has judged, of the shards that it follows",
            partial(self._aggregate_metric, sum, "judged_record_count"),
        )
        context.metrics.add_gauge(
            "judge_lag_seconds",
            "Largest age of the records that are being judged",
            self.get_lag_seconds,
        )

    async def run(self) -> None:
        sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
        async with asyncio.TaskGroup() as group:
            group.create_task(release_unused_memory())
            await self._follow_shards()

    async def _follow_shards(self) -> None:
        node_count = self._context.spec.scenario.checker.node_count
        own_shards = range(self._context.index, self._layout.shard_count, node_count)
        try:
            for shard in own_shards:
                self._get_follower(shard)
            while True:
                await asyncio.sleep(_IDLE_SECONDS / 4)
                for shard, follower in list(self._followers.items()):
                    is_idle = time.monotonic() - follower.used_at > _IDLE_SECONDS
                    if is_idle and shard not in own_shards:
                        del self._followers[shard]
                        follower.stop()
                        self._tasks.pop(shard).cancel()
        finally:
            for task in self._tasks.values():
                task.cancel()
            self.journal.close()

    async def get_judge(self, shard: int, min_position: int = 0) -> Judge:
        """Return the shard's judge, at `min_position` or later. Use it before the next `await`.

        A long query calls this before each step, and so waits for the log and for short requests.
        Let its JudgeUnavailableError reach the client, which then calls another node.
        """
        follower = self._get_follower(shard)
        await follower.get_state(min_position)
        await self._scheduler.wait_for_turn()
        return (await follower.get_state(min_position)).judge  # it may have restarted meanwhile

    async def get_state(self, shard: int) -> ShardState:
        """Use it before the next `await`."""
        return await self._get_follower(shard).get_state(0)

    def list_served_states(self) -> list[tuple[int, ShardState]]:
        """Return the current states of this node's shards, and of those that clients ask it for."""
        node_count, now = self._context.spec.scenario.checker.node_count, time.monotonic()
        return [
            (shard, follower.state)
            for shard, follower in self._followers.items()
            if follower.state and follower.has_caught_up
            if shard % node_count == self._context.index
            or now < follower.used_at + _SERVING_SECONDS
        ]

    def get_lag_seconds(self) -> float:
        return self._aggregate_metric(max, "lag_seconds")

    def _get_follower(self, shard: int) -> ShardFollower:
        if not 0 <= shard < self._layout.shard_count:
            raise RemoteError(f"{shard=} is not below shard_count={self._layout.shard_count}")
        if shard not in self._followers:
            follower = ShardFollower(
                self._context, self.journal, self._blobs, self._scheduler, shard
            )
            self._followers[shard] = follower
            self._tasks[shard] = asyncio.create_task(follower.run())
        return self._followers[shard]

    def _aggregate_metric(self, aggregate: Callable[[list[float]], float], name: str) -> float:
        return aggregate([0.0, *(getattr(item, name) for item in list(self._followers.values()))])

    async def _get_status(self, shard: int, min_position: int) -> ShardStatus:
        follower = self._get_follower(shard)
        state = await follower.get_state(min_position)
        follower.check_journal_contact()
        return follower.get_status(state)

    async def _get_heal_report(self, shard: int, min_position: int, first_index: int) -> HealReport:
        state = await self._get_follower(shard).get_state(min_position)
        return build_report(state.heal.checker, first_index, state.heal.instance_id)

    async def _list_open_scripts(self, shard: int, min_position: int) -> OpenScripts:
        state = await self._get_follower(shard).get_state(min_position)
        return list_open_scripts(state.heal.checker)

    async def _get_block_states(
        self, shard: int, min_position: int, addresses: Int64Array
    ) -> BlockStates:
        follower = self._get_follower(shard)
        state = await follower.get_state(min_position)
        with follower.guard_request(state):
            return state.judge.get_block_states(addresses)

    async def _scan_last_reads(
        self, shard: int, min_position: int, start: int
    ) -> tuple[list[LastRead], int | None]:
        follower = self._get_follower(shard)
        state = await follower.get_state(min_position)
        with follower.guard_request(state):
            return state.judge.scan_last_reads(start)

    async def _list_changed_blocks(self, shard: int, changed_since: int, limit: int) -> Int64Array:
        follower = self._get_follower(shard)
        state = await follower.get_state(0)
        with follower.guard_request(state):
            starts, ends = np.array([0]), np.array([NO_KEY])
            return state.judge.scan_addresses(starts, ends, changed_since, limit)

    async def _get_operations(
        self, address: int, min_position: int, stamps: list[int], near_position: int
    ) -> list[Operation]:
        follower = self._get_follower(self._layout.get_shard(address))
        state = await follower.get_state(max(min_position, near_position))
        with follower.guard_request(state):
            log_position = min(near_position, state.log_position)  # they are equal in format 1
            for event in state.events.read_batch(near_position):
                if event.position > near_position:
                    break
                if not isinstance(event, Note) and event.address == address:
                    log_position = event.log_position if event.log_position >= 0 else log_position
            finder = OperationFinder(state.create_reader(state.log_position))
            return await finder.find_evidence(address, stamps, log_position)

    async def _get_decisive_operations(
        self, shard: int, min_position: int, queries: list[OperationQuery]
    ) -> DecisiveOperations:
        follower = self._get_follower(shard)
        state = await follower.get_state(min_position)
        with follower.guard_request(state):
            return await find_decisive_operations(state.create_reader(state.log_position), queries)

    async def _get_writes_since(
        self, address: int, min_position: int, stamp: int
    ) -> list[Operation]:
        follower = self._get_follower(self._layout.get_shard(address))
        state = await follower.get_state(min_position)
        with follower.guard_request(state):
            finder = OperationFinder(state.create_reader(state.log_position))
            return await finder.find_writes_since(address, stamp)

    async def _explain_block(self, address: int, min_position: int) -> BlockExplanation:
        follower = self._get_follower(self._layout.get_shard(address))
        state = await follower.get_state(min_position)
        log_position = follower.committed_position
        await follower.wait_until(lambda: state.log_position >= log_position, _CATCH_UP_SECONDS)
        state = await follower.get_state(state.ordered.stage.position)
        with follower.guard_request(state):
            block_state = state.judge.get_block_states(np.array([address], np.int64))
            return await OperationFinder(state.create_reader(state.log_position)).explain_block(
                self._layout, block_state, state.ordered.position, state.judge.history_lost
            )

    async def _get_events(self, request: EventRequest) -> EventBatch:
        follower = self._get_follower(request.shard)
        state = await follower.get_state(request.min_position)
        await follower.wait_until(
            lambda: state.events.end_position > request.position or follower.state is not state,
            request.wait_seconds,
        )
        if follower.state is not state or state.judge.failure:
            raise JudgeUnavailableError(f"shard {request.shard} is being restarted")
        with follower.guard_request(state):
            events = state.events.read_batch(request.position)
        if not events and request.wait_seconds:
            follower.check_journal_contact()
        next_position = events[-1].position + 1 if events else request.position
        is_last = next_position >= state.events.end_position
        if request.notes_only:
            events = [event for event in events if isinstance(event, Note)]
        position = state.ordered.position
        end = request.skip_count + count_page_events(events[request.skip_count :])
        next_skip_count = 0
        if end < len(events):
            next_position, is_last = events[end].position, False
            next_skip_count = sum(event.position == next_position for event in events[:end])
        return EventBatch(
            events[request.skip_count : end],
            next_position,
            position if is_last else min(position, next_position),
            next_skip_count,
        )

    async def _export_checkpoint(self, shard: int, min_position: int) -> Checkpoint:
        follower = self._get_follower(shard)
        state = await follower.get_state(min_position)
        await state.has_index_files.wait()
        with follower.guard_request(state):
            return await state.write_checkpoint(is_export=True)

    async def _read_file(self, shard: int, digest: str, offset: int, length: int) -> bytes:
        """Return no bytes if this judge does not have the file."""
        follower = self._get_follower(shard)
        follower.used_at = time.monotonic()

        def read_bytes() -> bytes:
            try:
                with follower.store.get_path(digest).open("rb", buffering=0) as stream:
                    return os.pread(stream.fileno(), min(length, _MAX_READ_BYTES), offset)
            except OSError:
                return b""

        return await asyncio.to_thread(read_bytes)
