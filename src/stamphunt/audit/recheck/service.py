"""The recheck queues of a judge process: one for each shard that the coordinator asks it for."""

import asyncio
import contextlib
import logging
import math
import time

import numpy as np
from msgspec import structs

from stamphunt.audit.recheck.idle_reader import MAX_IDLE_SECONDS, IdleReader
from stamphunt.audit.recheck.intake import WriteIntake
from stamphunt.audit.recheck.protocol import (
    RUN_PASS,
    PassReply,
    PassRequest,
    compute_pass_interval,
)
from stamphunt.audit.recheck.queue import RecheckQueue
from stamphunt.audit.recheck.reader import NO_SERVER, Copies, CopyReader
from stamphunt.audit.recheck.unreported_scan import MAX_WATERMARK_AGE_SECONDS, UnreportedWriteScan
from stamphunt.audit.scope import NO_ADDRESSES, merge_addresses
from stamphunt.audit.worker.observation import BlockHistory
from stamphunt.judge.server_blocks import LIST_SERVER_BLOCKS, MAX_SERVER_BLOCKS
from stamphunt.judge.service import JudgeService
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import UNREADABLE
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.targets.placement_client import PlacementUnavailableError

logger = logging.getLogger(__name__)

_MAX_BLOCKS_PER_READ = 1 << 16
_MIN_RELOCATION_INTERVAL_SECONDS = 1.0
_INTERVAL_PER_QUERY_SECOND = 10  # so that slow queries leave the store to the load


class RecheckService:
    def __init__(self, context: NodeContext, judges: JudgeService) -> None:
        self._context = context
        self._judges = judges
        self._max_idle_seconds = MAX_IDLE_SECONDS + compute_pass_interval(context.spec)
        self._shards: dict[int, _ShardRechecker] = {}
        context.network.register(RUN_PASS, lambda request, _: self._run_pass(*request))
        context.network.register(LIST_SERVER_BLOCKS, lambda request, _: self._list_blocks(*request))

    async def _run_pass(self, shard: int, request: PassRequest) -> PassReply:
        rechecker = self._shards.get(shard)
        if rechecker is None or time.monotonic() - rechecker.used_at > self._max_idle_seconds:
            rechecker = _ShardRechecker(self._context, self._judges, shard, request.seconds)
            self._shards[shard] = rechecker
        async with rechecker.lock:
            rechecker.used_at = math.inf
            try:
                return await rechecker.run_pass(request)
            finally:
                rechecker.used_at, queue = time.monotonic(), rechecker.queue
                count, queue.dropped_suspect_count = queue.dropped_suspect_count, 0
                count_exemption(self._context, UncheckedReason.RECHECK_LIMIT, count)

    def _list_blocks(self, shard: int, server: int, since_seconds: float) -> Int64Array:
        if (rechecker := self._shards.get(shard)) is None:
            return NO_ADDRESSES
        return rechecker.queue.list_server_blocks(server, since_seconds, MAX_SERVER_BLOCKS)


class _ShardRechecker:
    def __init__(
        self, context: NodeContext, judges: JudgeService, shard: int, start_seconds: float
    ) -> None:
        spec = context.spec
        self._judges = judges
        self._shard = shard
        self._start_seconds = start_seconds
        self._placement = get_placement_cache(context)
        self._intake = WriteIntake(spec, self._placement.index, compute_pass_interval(spec))
        self.queue = RecheckQueue(spec)
        self._reader = CopyReader(context, self.queue.max_copy_count)
        self._unreported = UnreportedWriteScan(spec, self._reader)
        self._idle_reader = IdleReader(context, self._reader)
        self._checked_seconds = self._next_relocation_time = -math.inf
        self.lock = asyncio.Lock()
        self.used_at = math.inf

    async def run_pass(self, request: PassRequest) -> PassReply:
        queue, intake, faults = self.queue, self._intake, request.faults
        idle_reads = self._idle_reader.stop_reading(request)
        if request.accepts_writes:
            self._judges.set_observer(self._shard, intake.add_records)
        recovering_servers = np.flatnonzero(faults.heal_deadlines > request.seconds).tolist()
        faulty_servers = set(np.flatnonzero(faults.end_seconds == math.inf).tolist())
        queue.begin_pass(request, intake.take_blocks(recovering_servers), intake.position)
        if request.accepts_writes:
            await self._collect_unjudged_writes(request)
        read_servers, self._reader.has_outdated_locations = [NO_ADDRESSES], False
        try:
            await self._relocate_blocks()
            read_servers.append(await self._read_due_blocks(faulty_servers))
            queue.requeue_healed_servers()
            read_servers.append(await self._read_due_blocks(faulty_servers))
            read_servers.append(await self._unreported.read_blocks(request.seconds, faulty_servers))
        except PlacementUnavailableError as error:
            logger.info("cannot recheck shard %d: %s", self._shard, error)
        backlog = queue.get_backlog()
        # The servers of an unread block are not known.
        if not (len(queue.list_due_blocks()) or self._reader.has_outdated_locations):
            self._checked_seconds = backlog.checked_seconds
        self._idle_reader.start_reading(request, unmatched := queue.list_unmatched_blocks())
        return PassReply(
            start_seconds=self._start_seconds,
            backlog=structs.replace(backlog, checked_seconds=self._checked_seconds),
            held=merge_addresses([queue.list_held_blocks(), self._unreported.list_held_blocks()]),
            overdue=queue.offer_overdue_blocks(
                request.settled_position, request.unstalled_position, self._reader.silent_servers
            ),
            healed=queue.offer_healed_blocks(),
            unreported=self._unreported.list_offered_blocks(request.seconds),
            unmatched=unmatched,
            idle_reads=idle_reads,
            heal_seconds=queue.heal_seconds,
            checked_write_count=queue.checked_write_count,
            matched_copy_count=queue.matched_copy_count,
            read_counts=np.bincount(np.concatenate(read_servers)),
            skipped_count=queue.skipped_count + intake.skipped_count,
            queued_count=len(queue),
        )

    async def _collect_unjudged_writes(self, request: PassRequest) -> None:
        """The ordering stage also has the writes that were journaled before this queue began."""
        seconds = request.seconds - request.generation_seconds - MAX_WATERMARK_AGE_SECONDS
        position = request.generation_position + round(seconds * 1e9)
        if stage := await self._judges.get_stage(self._shard):
            self._unreported.set_writes(stage.list_unreported_writes(position), request.seconds)
            events = stage.list_waiting_acknowledgements(position)
            for part in self._intake.take_unjudged_blocks(events):
                self.queue.add_unjudged_blocks(*part)

    async def _relocate_blocks(self) -> None:
        """A block that did not match may have moved."""
        now, addresses = time.monotonic(), self.queue.list_repeated_blocks()
        if len(addresses) and now >= self._next_relocation_time:
            with contextlib.suppress(PlacementUnavailableError):
                await self._placement.locate_addresses(addresses, fresh=True)
            interval = _INTERVAL_PER_QUERY_SECOND * (time.monotonic() - now)
            self._next_relocation_time = now + max(interval, _MIN_RELOCATION_INTERVAL_SECONDS)

    async def _read_due_blocks(self, faulty_servers: set[int]) -> Int64Array:
        """Return the server of each copy that was read."""
        if not len(addresses := self.queue.list_due_blocks()[:_MAX_BLOCKS_PER_READ]):
            return NO_ADDRESSES
        copies = await self._reader.read_copies(addresses, faulty_servers)
        unlocated = NO_ADDRESSES
        if self._reader.has_outdated_locations:  # a block without a known location stays due
            is_located = (copies.servers != NO_SERVER).any(axis=1)
            # It is offered at its deadline, because the coordinator may know its location.
            is_kept = is_located | self.queue.select_never_located(addresses)
            if not is_kept.any():
                return NO_ADDRESSES
            unlocated, addresses = addresses[~is_located], addresses[is_kept]
            copies = Copies._make(part[is_kept] for part in copies)
        judge = await self._judges.get_judge(self._shard, self._intake.position)
        states = judge.get_block_states(addresses)
        is_lost = np.full(len(states), judge.history_lost)
        self.queue.record_reads(copies, BlockHistory(states, states.flags == 0, is_lost))
        self.queue.mark_blocks_due(unlocated)
        servers: Int64Array = copies.servers[copies.contents != UNREADABLE]
        return servers
