"""Incremental audit rounds during the load.

Every interval takes a generation, and queues the blocks written since the last one. A replica set
scans them once that generation is a heal window old and its own last heal window has ended.
"""

import asyncio
import logging
import math
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np

from stamphunt.audit.protocol import ScanRequest
from stamphunt.audit.replica_sets import ReplicaSet
from stamphunt.audit.scope import ADDRESS_LIMIT, ALL_UNITS, Ranges, Scope, Units, merge_addresses
from stamphunt.audit.worker.backlog import Backlog
from stamphunt.audit.worker.comparison import Comparator, DisturbedError
from stamphunt.audit.worker.observation import Generation, Observation
from stamphunt.audit.worker.sources import SourceError, create_handle
from stamphunt.model.arrays import Int64Array
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.timeline import FaultEvent
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

# What rounds may read from one server, so that the load keeps the disks.
_BLOCKS_PER_SECOND = 1000
_BYTES_PER_SECOND = 32 << 20
_URGENT_FACTOR = 8  # for blocks that were written during a fault
_MAX_ROUND_BLOCKS = 1 << 16
_BACKLOG_BLOCKS = 1 << 21  # for all sets, 8 bytes each
_MAX_UNDECIDED_BLOCKS = 1 << 14  # per set
_CALLS_PER_SECOND = 1000  # with many sets and shards, this lengthens the time between rounds
_MAX_URGENT_BLOCKS = 8 * _MAX_ROUND_BLOCKS  # per generation, for all sets with a fault
_TICK_SECONDS = 0.1


@dataclass(eq=False)
class _SetQueue:
    replica_set: ReplicaSet
    ordinary: Backlog
    urgent: Backlog
    undecided: deque[Observation] = field(default_factory=deque)
    scrub_cursor: int = 0
    last_seconds: float = -math.inf  # start of the last round
    running_urgent_seconds: float = math.inf  # oldest urgent entry of the running round
    task: asyncio.Task[None] | None = None


class Rounds:
    def __init__(self, comparator: Comparator) -> None:
        self._comparator = comparator
        self._topology = comparator.topology
        self._faults = comparator.faults
        spec = comparator.context.spec
        self._layout = spec.layout
        self._settings = spec.scenario.audit
        self._heal_window = spec.contract.heal_window
        self._sets: list[ReplicaSet] | None = None
        self._queues: list[_SetQueue] = []
        self._generations: deque[Generation] = deque()
        self._collected_seconds = -math.inf
        self._audited_fault_ids: set[str] = set()
        self._search_cursor = 0

    async def run(self) -> None:
        await self._topology.refresh_until_available()
        self._update_lanes()
        if self._settings.interval and self._queues:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._connect_to_scanners())
                group.create_task(self._collect_writes())
                while True:
                    self._start_rounds(group)
                    await asyncio.sleep(_TICK_SECONDS)
        await asyncio.Event().wait()

    def count_queued_blocks(self) -> int:
        return sum(queue.ordinary.block_count + queue.urgent.block_count for queue in self._queues)

    def get_unaudited_faults(self) -> list[FaultEvent]:
        if not self._settings.interval or not self._queues:
            return []
        unaudited = []
        for event in self._faults.get_events():
            if event.role == "server" and event.id not in self._audited_fault_ids:
                if self._is_audited(event):
                    self._audited_fault_ids.add(event.id)
                else:
                    unaudited.append(event)
        return unaudited

    async def _connect_to_scanners(self) -> None:
        """The first rounds would do all TLS handshakes at once, and stall the coordinator."""
        context = self._comparator.context
        for index in range(context.spec.get_node_count("server")):
            with suppress(RpcError):
                await context.network.get_connection(ProcessKind.SCANNER.get_name(index))

    def _is_audited(self, event: FaultEvent) -> bool:
        if event.end_seconds is None or self._collected_seconds < event.end_seconds:
            return False
        # A later entry is from a later fault, unless its interval began before this fault's end.
        limit = event.end_seconds + 2 * self._settings.interval
        return all(
            min(queue.urgent.get_oldest_seconds(), queue.running_urgent_seconds) > limit
            for queue in self._queues
            if event.affects_servers(queue.replica_set.servers)
        )

    def _update_lanes(self) -> None:
        if self._sets is self._topology.sets:
            return
        for queue in self._queues:
            if queue.task:
                queue.task.cancel()
        self._sets = self._topology.sets
        capacity = _BACKLOG_BLOCKS // max(1, len(self._sets))
        self._queues = [
            _SetQueue(replica_set, Backlog(capacity), Backlog(max(capacity, _MAX_ROUND_BLOCKS)))
            for replica_set in self._sets
            if replica_set.servers
        ]

    async def _collect_writes(self) -> None:
        positions = None
        while True:
            start_seconds = self._faults.get_time()
            try:
                generation = await self._comparator.judges.take_generation()
                await self._queue_writes(generation, positions)
            except RpcError as error:
                logger.warning("cannot list the written blocks: %s", error)
            else:
                positions = generation.positions
                self._collected_seconds = start_seconds
                self._generations.append(generation)
                self._comparator.statistics.round_count += 1
            await asyncio.sleep(start_seconds + self._settings.interval - self._faults.get_time())

    async def _queue_writes(self, generation: Generation, since: list[int] | None) -> None:
        lanes, placement = self._queues, self._topology.placement
        assert placement is not None
        # A fault's last writes can end, and be journaled, shortly after it.
        recent = self._collected_seconds
        events = [e for e in self._faults.get_events() if (e.end_seconds or math.inf) >= recent]
        faulty = {
            queue.replica_set.index
            for queue in lanes
            if any(event.affects_servers(queue.replica_set.servers) for event in events)
        }
        # The backlog holds a heal window of rounds.
        share = self._settings.interval / (self._heal_window + self._settings.interval)
        limit = min(_MAX_ROUND_BLOCKS, int(_BACKLOG_BLOCKS * share))
        files = Scope(Ranges.from_files(self._layout, self._layout.file_blocks), ALL_UNITS)
        addresses, is_complete = await self._find_writes(files, generation, since, limit)
        if faulty and not is_complete:
            scope = Scope(files.ranges, Units.from_placement(placement, *faulty))
            limit = min(len(faulty) * _MAX_ROUND_BLOCKS, _MAX_URGENT_BLOCKS)
            urgent, _ = await self._find_writes(scope, generation, since, limit)
            addresses = merge_addresses([addresses, urgent])
        set_indexes = placement.get_set_indexes(addresses)
        order = np.argsort(set_indexes, kind="stable")
        addresses, set_indexes = addresses[order], set_indexes[order]
        cutoff_seconds = self._faults.get_time() - self._heal_window
        for queue in lanes:
            index = queue.replica_set.index
            written = addresses[slice(*set_indexes.searchsorted([index, index + 1]))]
            if index in faulty:
                queue.urgent.add(generation.seconds, written, -math.inf)
            else:
                queue.ordinary.add(generation.seconds, written, cutoff_seconds)

    async def _find_writes(
        self, scope: Scope, generation: Generation, since: list[int] | None, limit: int
    ) -> tuple[Int64Array, bool]:
        """Return about `limit` changed blocks, and whether that is all. The choice rotates."""
        judges, traffic = self._comparator.judges, self._comparator.statistics.traffic
        parts: list[Int64Array] = []
        for window in scope.clip(self._search_cursor), scope.clip(0, self._search_cursor):
            if len(window.ranges):
                shard_limit = max(1, (limit - sum(map(len, parts))) // len(judges.shards))
                shards = await judges.search_shards(
                    window, generation, shard_limit, since, traffic=traffic
                )
                parts += [shard.addresses for shard in shards]
                if (end := min(shard.end for shard in shards)) < ADDRESS_LIMIT:
                    if scope.units is ALL_UNITS:
                        self._search_cursor = end
                    return merge_addresses(parts), False
        return merge_addresses(parts), True

    def _start_rounds(self, group: asyncio.TaskGroup) -> None:
        self._update_lanes()
        now = self._faults.get_time()
        cutoff_seconds = now - self._heal_window
        while len(self._generations) > 1 and self._generations[1].seconds <= cutoff_seconds:
            self._generations.popleft()
        if not self._generations or (generation := self._generations[0]).seconds > cutoff_seconds:
            return
        calls = 3 * len(self._queues) * (self._layout.shard_count + 6)
        period = max(self._settings.interval, calls / _CALLS_PER_SECOND)
        due = [
            queue
            for queue in self._queues
            if (queue.task is None or queue.task.done())
            and now - queue.last_seconds
            >= (
                self._settings.interval / 2
                if queue.urgent.get_oldest_seconds() <= generation.seconds
                else period
            )
        ]
        if due:
            healed_times = self._topology.get_healed_times([queue.replica_set for queue in due])
            for queue, healed_seconds in zip(due, healed_times, strict=True):
                if healed_seconds <= now:
                    seconds = min(period, now - queue.last_seconds)
                    queue.last_seconds = now
                    queue.task = group.create_task(self._run_round(queue, generation, seconds))

    async def _run_round(self, queue: _SetQueue, generation: Generation, seconds: float) -> None:
        """Spend the read budget of `seconds`."""
        size = self._layout.block_size
        share = seconds / queue.replica_set.sharing_count
        limit = math.ceil(min(_BLOCKS_PER_SECOND, _BYTES_PER_SECOND / size) * share)
        oldest_seconds = queue.running_urgent_seconds = queue.urgent.get_oldest_seconds()
        urgent = queue.urgent.take(
            generation.seconds, min(limit * _URGENT_FACTOR, _MAX_ROUND_BLOCKS)
        )
        try:
            try:
                await self._compare_blocks(queue, generation, urgent)
            except BaseException:
                queue.urgent.put_back(oldest_seconds, urgent)
                raise
            finally:
                queue.running_urgent_seconds = math.inf
            await self._recheck_blocks(queue)
            ordinary = queue.ordinary.take(generation.seconds, min(limit, _MAX_ROUND_BLOCKS))
            await self._compare_blocks(queue, generation, ordinary)
            if scrub_blocks := math.ceil(self._settings.scrub_rate * share / size):
                await self._scrub(queue, generation, min(scrub_blocks, _MAX_ROUND_BLOCKS))
        except (SourceError, DisturbedError, RpcError) as error:
            logger.info("round of replica set %d failed: %s", queue.replica_set.index, error)

    async def _compare_blocks(
        self, queue: _SetQueue, generation: Generation, addresses: Int64Array
    ) -> None:
        if len(addresses):
            scope = Scope(Ranges.from_addresses(addresses), queue.replica_set.scope.units)
            await self._compare_scope(queue, generation, scope, skip_holes=False)
            self._comparator.statistics.verified_blocks += len(addresses) * len(
                queue.replica_set.servers
            )

    async def _scrub(self, queue: _SetQueue, generation: Generation, block_count: int) -> None:
        comparator = self._comparator
        scope = queue.replica_set.scope.clip(queue.scrub_cursor)
        async with comparator.reserve_judges():
            end, scope = await comparator.judges.plan_batch(
                scope, generation, block_count, block_count, False, comparator.statistics.traffic
            )
        if len(scope.ranges):
            end = min(end, await self._compare_scope(queue, generation, scope, skip_holes=True))
        queue.scrub_cursor = end % ADDRESS_LIMIT

    async def _compare_scope(
        self, queue: _SetQueue, generation: Generation, scope: Scope, skip_holes: bool
    ) -> int:
        replica_set = queue.replica_set
        handle = create_handle(replica_set.index)
        request = ScanRequest(handle, scope, skip_holes, 1, False, may_end_early=skip_holes)
        group = self._comparator.create_group(replica_set)
        batch = await self._comparator.compare(replica_set, group, request, generation, False)
        if batch.undecided:
            room = _MAX_UNDECIDED_BLOCKS - sum(len(item.addresses) for item in queue.undecided)
            if room > 0:
                mask = np.arange(len(batch.undecided.addresses)) < room
                queue.undecided.append(batch.undecided.select_blocks(mask))
        return batch.end

    async def _recheck_blocks(self, queue: _SetQueue) -> None:
        """Blocks that stay undecided were written again, so a later round has them."""
        now = self._faults.get_time()
        while queue.undecided and queue.undecided[0].seconds + self._heal_window <= now:
            group = self._comparator.create_group(queue.replica_set)
            await self._comparator.recheck(queue.replica_set, group, queue.undecided[0])
            queue.undecided.popleft()
