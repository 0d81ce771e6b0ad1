"""Lists the blocks that the load has written, and queues them by replica set for the rounds."""

import asyncio
import logging
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import NoReturn

import numpy as np

from stamphunt.audit.extent_map import Servers
from stamphunt.audit.scheduler.backlog import Backlog, WrittenBatch
from stamphunt.audit.scheduler.comparator import UndecidedBlocks
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scheduler.heal_timer import HealTimer
from stamphunt.audit.scope import ADDRESS_LIMIT, ALL_UNITS, Ranges, Scope, merge_addresses
from stamphunt.model.arrays import Int64Array
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

MAX_ROUND_BLOCKS = 1 << 16
# The queue of the blocks whose location is not tracked, or whose replica sets are too many.
ANY_SERVERS: Servers = ()

_BACKLOG_BLOCKS = 1 << 21  # for all sets, 8 bytes each
_MAX_URGENT_BLOCKS = 8 * MAX_ROUND_BLOCKS  # per generation, for all sets with a fault
_MAX_ORDINARY_QUEUES = 1024
_TICK_SECONDS = 0.1


@dataclass(eq=False)
class SetQueue:
    servers: Servers
    ordinary: Backlog
    urgent: Backlog  # written during a fault or its heal window
    undecided: deque[UndecidedBlocks] = field(default_factory=deque)
    scrub_cursor: int = 0
    last_round_seconds: float = -math.inf
    last_urgent_seconds: float = -math.inf
    running_since_seconds: float = math.inf  # `since_seconds` of the urgent blocks being compared
    task: asyncio.Task[None] | None = None

    @property
    def is_running(self) -> bool:
        return self.task is not None and not self.task.done()

    def count_blocks(self) -> int:
        return self.ordinary.block_count + self.urgent.block_count


class WriteQueues:
    def __init__(
        self,
        environment: AuditEnvironment,
        heal_timer: HealTimer,
        on_settled: Callable[[list[int]], None],
    ) -> None:
        """`on_settled` gets each generation once it is a heal window old."""
        self._on_settled = on_settled
        self._environment = environment
        self._faults = environment.faults
        self._locator = environment.locator
        self._heal_timer = heal_timer
        spec = environment.context.spec
        self._files = Ranges.from_files(spec.layout, spec.layout.file_blocks)
        self._interval = spec.scenario.audit.interval
        self._heal_window = spec.contract.heal_window
        self._generations: deque[Generation] = deque()
        self._collected_seconds = -math.inf
        self._search_cursor = 0
        self._placement_revision = -1
        self._set_counts: Counter[int] = Counter()  # by server
        self.queues: dict[Servers, SetQueue] = {}
        self.members: dict[Servers, list[int]] = {}  # the tracked ones, by replica set
        self.generation_count = 0

    async def run(self) -> NoReturn:
        """Take a generation every interval, and as soon as a fault of the store has ended."""
        positions = None
        while True:
            start_seconds = self._faults.get_time()
            try:
                await self._locator.get_geometry()
                generation = await self._environment.take_generation()
                addresses = await self._list_writes(generation, positions)
            except RpcError as error:
                logger.warning("cannot list the written blocks: %s", error)
            else:
                self._add_writes(
                    WrittenBatch(self._collected_seconds, generation.seconds, addresses)
                )
                positions, self._collected_seconds = generation.positions, start_seconds
                self._generations.append(generation)
                self.generation_count += 1
            while True:
                await asyncio.sleep(min(_TICK_SECONDS, self._interval))
                ended = self._faults.health.get_recent_events(start_seconds)
                if self._faults.get_time() >= start_seconds + self._interval or any(
                    event.end_seconds and event.role in ("server", "metadata") for event in ended
                ):
                    break

    def get_settled_generation(self) -> Generation | None:
        """Return the latest generation that is a heal window old."""
        now, generations = self._faults.get_time(), self._generations

        def is_settled(index: int) -> bool:
            compute_window_end = self._environment.compute_window_end
            return len(generations) > index and (
                compute_window_end(None, generations[index].seconds) <= now
            )

        while is_settled(1):
            generations.popleft()
        if not is_settled(0):
            return None
        self._on_settled(generations[0].positions)
        return generations[0]

    def get_audited_time(self, servers: Servers) -> float:
        """Return the time up to which the urgent writes to `servers` have been compared."""
        queues = (self.queues[key] for key in {servers, ANY_SERVERS} if key in self.queues)
        times = [min(q.urgent.get_earliest_write_time(), q.running_since_seconds) for q in queues]
        return min([self._collected_seconds, *times])

    def get_budget_share(self, servers: Servers) -> float:
        """Return the multiple of one server's read budget that the queue of `servers` may use."""
        if servers != ANY_SERVERS:
            return 1 / max(1, *(self._set_counts[server] for server in servers))
        spec = self._environment.context.spec
        return max(1.0, len(spec.server_names) / spec.contract.replica_count)

    def apply_placement(self) -> None:
        """Give each current replica set a queue, and drop the empty queues of former sets."""
        history = self._locator.history
        if self._placement_revision == history.revision:
            return
        self._placement_revision, self.members = history.revision, defaultdict(list)
        for member, location in sorted(history.locations.items()):
            if location.servers:
                self.members[location.servers].append(member)
        permanent = {ANY_SERVERS, *(self.members if self._has_queue_per_set() else ())}
        self._set_counts = Counter(server for servers in permanent for server in servers)
        for servers in permanent:
            self._get_queue(servers)
        self.queues = {
            servers: queue
            for servers, queue in self.queues.items()
            if servers in permanent or queue.is_running or queue.count_blocks() or queue.undecided
        }

    def add_urgent_blocks(self, batch: WrittenBatch) -> None:
        """Queue blocks again, for the replica sets that hold them now."""
        for servers, addresses in self._group_by_set(batch.addresses):
            self._get_queue(servers).urgent.add_blocks(batch._replace(addresses=addresses))

    def _has_queue_per_set(self) -> bool:
        return self._locator.has_table or len(self.members) <= _MAX_ORDINARY_QUEUES

    def _get_queue(self, servers: Servers) -> SetQueue:
        if servers not in self.queues:
            capacity = _BACKLOG_BLOCKS // (max(1, len(self.members)) if servers else 1)
            urgent = Backlog(max(capacity, MAX_ROUND_BLOCKS))
            self.queues[servers] = SetQueue(servers, Backlog(capacity), urgent)
        return self.queues[servers]

    def _is_recovering(self, servers: Servers) -> bool:
        """Return whether a fault or heal window lasted into the time that is being collected."""
        health = self._faults.health
        has_had_fault = health.get_last_fault_begin(servers or None) > -math.inf
        return has_had_fault and health.get_heal_deadline(servers or None) > self._collected_seconds

    def _add_writes(self, batch: WrittenBatch) -> None:
        self.apply_placement()
        health, now = self._faults.health, self._faults.get_time()
        # Faults that ended before this coordinator's first generation are not measured.
        recent = health.get_recent_events(max(batch.since_seconds, now - 2 * self._interval))
        faulty_servers = {event.index for event in recent if event.role == "server"}
        unsorted = []
        for servers, addresses in self._group_by_set(batch.addresses):
            part = batch._replace(addresses=addresses)
            if self._is_recovering(servers):
                self._get_queue(servers).urgent.add_blocks(part)
                for server in faulty_servers.intersection(servers or faulty_servers):
                    self._heal_timer.add_fault_writes(server, addresses)
            elif self._has_queue_per_set():
                self._get_queue(servers).ordinary.add_blocks(part, now - self._heal_window)
            else:
                unsorted.append(addresses)
        rest = batch._replace(addresses=merge_addresses(unsorted))
        self._get_queue(ANY_SERVERS).ordinary.add_blocks(rest, now - self._heal_window)

    def _group_by_set(self, addresses: Int64Array) -> Iterator[tuple[Servers, Int64Array]]:
        """Under-replicated extents are about to get other servers, so they go to ANY_SERVERS."""
        if not len(addresses):
            return
        assert self._locator.geometry is not None
        history = self._locator.history
        members, inverse = np.unique(
            self._locator.geometry.get_members(addresses), return_inverse=True
        )
        numbers: dict[Servers, int] = {}
        by_member = []
        for member in members.tolist():
            is_placed = member in history.locations and member not in history.shortages
            servers = history.locations[member].servers if is_placed else ANY_SERVERS
            by_member.append(numbers.setdefault(servers, len(numbers)))
        by_address = np.array(by_member)[inverse]
        ordered = addresses[np.argsort(by_address, kind="stable")]
        yield from zip(numbers, np.split(ordered, np.bincount(by_address).cumsum()), strict=False)

    async def _list_writes(self, generation: Generation, since: list[int] | None) -> Int64Array:
        # The backlog holds a heal window of generations.
        share = self._interval / (self._heal_window + self._interval)
        limit = min(MAX_ROUND_BLOCKS, int(_BACKLOG_BLOCKS * share))
        everything = Scope(self._files, ALL_UNITS)
        addresses, is_complete = await self._find_writes(everything, generation, since, limit)
        if is_complete:
            return addresses
        self.apply_placement()
        recovering = [np.array(self.members[s]) for s in self.members if self._is_recovering(s)]
        if not recovering:
            return addresses
        units = (await self._locator.get_geometry()).create_units(merge_addresses(recovering))
        limit = min(len(recovering) * MAX_ROUND_BLOCKS, _MAX_URGENT_BLOCKS)
        urgent, _ = await self._find_writes(Scope(self._files, units), generation, since, limit)
        return merge_addresses([addresses, urgent])

    async def _find_writes(
        self, scope: Scope, generation: Generation, since: list[int] | None, limit: int
    ) -> tuple[Int64Array, bool]:
        """Return about `limit` changed blocks, and whether that is all. The choice rotates."""
        judges, traffic = self._environment.judges, self._environment.workers.statistics.traffic
        parts: list[Int64Array] = []
        for window in scope.clip(self._search_cursor), scope.clip(0, self._search_cursor):
            if len(window.ranges):
                shard_limit = max(1, (limit - sum(map(len, parts))) // len(judges.shards))
                shards = await judges.search_shards(
                    window, generation.positions, shard_limit, since, traffic=traffic
                )
                parts += [shard.addresses for shard in shards]
                if (end := min(shard.end for shard in shards)) < ADDRESS_LIMIT:
                    if scope.units is ALL_UNITS:
                        self._search_cursor = end
                    return merge_addresses(parts), False
        return merge_addresses(parts), True
