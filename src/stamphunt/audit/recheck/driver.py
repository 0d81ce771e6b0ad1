"""The coordinator's side of the recheck queues: it starts their passes, and sums up the results.

It gets addresses only for the bounded set of held blocks, and for blocks that are overdue.
"""

import asyncio
import bisect
import contextlib
import logging
import math
from collections import deque
from collections.abc import Sequence
from functools import partial
from typing import NoReturn

import numpy as np
from msgspec import Struct, field

from stamphunt.audit.evidence.investigator import Investigator
from stamphunt.audit.extent_map import Servers
from stamphunt.audit.recheck import protocol
from stamphunt.audit.recheck.confirmation import OverdueBlocks
from stamphunt.audit.recheck.logged_writes import LoggedWrites
from stamphunt.audit.recheck.pending_confirmations import PendingConfirmations
from stamphunt.audit.recheck.protocol import (
    MAX_PASS_DELAY_SECONDS,
    IdleRead,
    PassReply,
    PassRequest,
    ServerFaults,
)
from stamphunt.audit.recheck.recovery import HealHistogram, RecoveryTracker
from stamphunt.audit.recheck.scrub import Scrubber
from stamphunt.audit.recheck.subjects import Backlog, RecheckSubjects, merge_backlogs
from stamphunt.audit.recheck.unreported_writes import UnequalCopies, UnreportedWriteWatch
from stamphunt.audit.scheduler.comparator import Comparator
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scheduler.late_heals import LateHealWatch
from stamphunt.audit.scope import NO_ADDRESSES, merge_addresses
from stamphunt.audit.timeouts import get_late_heal_lifetime
from stamphunt.journal.errors import HistoryLostError
from stamphunt.judge.protocol import LIST_CHANGED_BLOCKS
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import Int64Array
from stamphunt.model.fault_event import collect_servers
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_SAVE_INTERVAL_SECONDS = 2.0
_MAX_GENERATION_INTERVAL_SECONDS = 0.5  # by which a write's heal deadline can be enforced late
_MAX_EXPIRED_GENERATIONS = 2048
_MAX_SAVED_GENERATIONS = 16
_MAX_UNSENT_BLOCKS = 1 << 18
_MAX_REQUEUED_BLOCKS = 1 << 16  # of all shards, after their queues were lost


class RecheckTotals(Struct):
    """What survives a restart of the coordinator."""

    heal_histogram: HealHistogram = field(default_factory=HealHistogram)
    checked_write_count: int = 0
    generations: list[Generation] = []  # a sample of the last heal window's, for their deadlines
    unequal_copies: list[UnequalCopies] = []  # that wait for the outcomes of a silent host


class _Outbox:
    """Blocks that wait for the next pass of their shard."""

    def __init__(self, context: NodeContext) -> None:
        self._context, self._layout = context, context.spec.layout
        self._addresses = NO_ADDRESSES

    def add_blocks(self, addresses: Int64Array) -> None:
        merged = merge_addresses([self._addresses, addresses])
        self._addresses, excess_count = (
            merged[:_MAX_UNSENT_BLOCKS],
            len(merged) - _MAX_UNSENT_BLOCKS,
        )
        count_exemption(self._context, UncheckedReason.RECHECK_LIMIT, excess_count)

    def take_blocks(self, shard: int) -> Int64Array:
        addresses, is_taken = self._addresses, self._layout.get_shard(self._addresses) == shard
        self._addresses = addresses[~is_taken]
        return addresses.compress(is_taken)


class RecheckDriver:
    def __init__(
        self, environment: AuditEnvironment, investigator: Investigator, is_durable: bool
    ) -> None:
        context = environment.context
        self._environment = environment
        self._investigator = investigator
        self._faults = environment.faults
        self._spec = spec = context.spec
        self._pass_interval = protocol.compute_pass_interval(spec)
        key = f"audit/recheck/{spec.continuation_index}"
        self._stored = StoredValue(context.metadata, key, RecheckTotals) if is_durable else None
        self._is_loaded = False
        self._follows_writes = False
        self._suspects, self._reported, self._dismissed = (_Outbox(context) for _ in range(3))
        self._recoveries = RecoveryTracker(
            self._faults, environment.locator.history, spec.contract.heal_window
        )
        self.late_heals = LateHealWatch(
            environment, self._recoveries, self._reported.add_blocks, self._dismissed.add_blocks
        )
        self.comparator = Comparator(environment, self.late_heals)
        # Unlike the final audit, these cannot repeat a read: a late heal erases what it has found.
        self.confirmations = PendingConfirmations(context)
        comparator = Comparator(environment, self.late_heals, self.confirmations)
        self._overdue = OverdueBlocks(environment, comparator, self._dismissed.add_blocks)
        self.unreported = UnreportedWriteWatch(environment, comparator, self.late_heals)
        self._generations: deque[Generation] = deque()
        self._expired_generations: deque[Generation] = deque(maxlen=_MAX_EXPIRED_GENERATIONS)
        self._server_faults = ServerFaults(np.zeros(0), np.zeros(0))
        self._health_revision = 0
        self._backlogs = [Backlog() for _ in environment.judges.shards]
        self._replies: dict[int, PassReply] = {}  # the latest, by shard
        self._request_seconds: dict[int, float] = {}  # by shard with a running pass
        self._held: Int64Array | None = None  # of `_replies`
        self.subjects: list[RecheckSubjects] = []
        self.totals = RecheckTotals(self._recoveries.histogram)
        self.generation_count = self.matched_copy_count = self.skipped_count = 0

    def list_held_blocks(self) -> Int64Array:
        if self._held is None:
            self._held = merge_addresses([reply.held for reply in self._replies.values()])
        return self._held

    def record_end_of_calls(self) -> None:
        """Note that no call of the load is running. No client journals a write fence any more."""
        self._overdue.have_calls_ended = True

    def count_queued_blocks(self) -> int:
        return sum(reply.queued_count for reply in list(self._replies.values()))

    async def run(self, is_loading: bool) -> NoReturn:
        """The deadlines of the load's last writes and faults are enforced after the load too.

        Without a load or its saved generations, the queues only look for late heals.
        """
        environment, has_early_checks = self._environment, protocol.has_early_checks(self._spec)
        self._follows_writes |= is_loading and has_early_checks
        if self._stored and not self._is_loaded:
            self.totals, self._is_loaded = await self._stored.load_value(), True
            self._recoveries.histogram = self.totals.heal_histogram
            self.unreported.add_copies(self.totals.unequal_copies)
            self._generations += self.totals.generations
            self._follows_writes |= bool(self.totals.generations)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._save_totals())
            group.create_task(self.late_heals.run())
            group.create_task(self._run_queues(group, is_loading))
            if self._follows_writes:
                scrubber = Scrubber(environment, self._recoveries, self._suspects.add_blocks)
                group.create_task(scrubber.run(is_loading))
                group.create_task(self._overdue.run())
                group.create_task(self.unreported.run())
                group.create_task(self.confirmations.run())
                for shard in environment.judges.shards:
                    group.create_task(self._read_during_late_passes(shard))
                    group.create_task(self._read_logged_writes(shard))
            while True:
                self._update_server_faults()
                if has_early_checks:
                    self._apply_backlogs()
                else:
                    self._trust_heal_deadlines()
                await asyncio.sleep(self._pass_interval / 4)

    async def _run_queues(self, group: asyncio.TaskGroup, is_loading: bool) -> None:
        """Start the passes, and take the generations that they need."""
        if is_loading and not protocol.has_early_checks(self._spec):
            return
        interval = min(self._spec.scenario.audit.interval / 4, _MAX_GENERATION_INTERVAL_SECONDS)
        interval = max(interval, self._pass_interval)
        shards = list(self._environment.judges.shards)
        while self._follows_writes or shards:
            try:
                self._generations.append(await self._environment.take_generation())
            except RpcError as error:
                logger.warning("cannot take a generation: %s", error)
            else:
                self.generation_count += is_loading
                while shards:
                    group.create_task(self._run_passes(shards.pop()))
            await asyncio.sleep(interval)

    async def _run_passes(self, shard: int) -> NoReturn:
        while True:
            now, generation = self._faults.get_time(), self._generations[-1]
            settled = self._get_settled_generation() if self._follows_writes else None
            unstalled = self._find_due_generation(()) if self._follows_writes else None
            request = PassRequest(
                seconds=now,
                accepts_writes=self._follows_writes,
                faults=self._update_server_faults(),
                generation_position=generation.positions[shard],
                generation_seconds=generation.seconds,
                settled_position=settled.positions[shard] if settled else 0,
                unstalled_position=unstalled.positions[shard] if unstalled else 0,
                suspects=self._suspects.take_blocks(shard),
                reported=self._reported.take_blocks(shard),
                dismissed=self._dismissed.take_blocks(shard),
            )
            self._request_seconds.setdefault(shard, now)
            try:
                call = self._environment.judges.call
                reply = await call(shard, protocol.RUN_PASS, (shard, request), timeout=None)
            except RpcError as error:
                logger.warning("the recheck of shard %d failed: %s", shard, error)
                self._suspects.add_blocks(request.suspects)
            else:
                self._request_seconds.pop(shard, None)
                previous = self._replies.get(shard)
                is_new_queue = previous is None or previous.start_seconds != reply.start_seconds
                self._apply_reply(shard, reply, is_new_queue)
                await self._dispatch_due_blocks(shard, reply, settled)
                self._overdue.start_round()
                if reply.idle_reads:
                    self._record_idle_reads(reply.idle_reads)
                if is_new_queue and self._follows_writes:
                    try:
                        await self._requeue_blocks(shard, previous)
                    except RpcError as error:
                        logger.warning("cannot requeue the blocks of shard %d: %s", shard, error)
            await asyncio.sleep(max(now + self._pass_interval - self._faults.get_time(), 0.0))

    async def _read_during_late_passes(self, shard: int) -> NoReturn:
        """Read the blocks that fall due while the queue of `shard` does not answer."""
        while True:
            await asyncio.sleep(self._pass_interval)
            if not self._is_pass_late(shard) or shard not in self._replies:
                continue
            if generation := self._find_due_generation(None):
                blocks = self._replies[shard].unmatched
                if len(due := blocks.addresses[blocks.positions < generation.positions[shard]]):
                    with contextlib.suppress(RpcError):
                        blocks.remove_blocks(await self.unreported.read_blocks(due, generation))

    async def _read_logged_writes(self, shard: int) -> NoReturn:
        """Read the blocks that are written and fall due while `shard` has no queue that answers."""
        while True:
            await asyncio.sleep(self._pass_interval)
            writes = LoggedWrites(self._environment, shard)
            with contextlib.suppress(HistoryLostError):  # such a run cannot pass
                while self._is_pass_late(shard):
                    await writes.record_log_length()
                    if generation := self._find_due_generation(None):
                        addresses = await writes.take_due_blocks(generation)
                        self.unreported.add_blocks(addresses, generation)
                    await asyncio.sleep(self._pass_interval)

    def _is_pass_late(self, shard: int) -> bool:
        delay = self._faults.get_time() - self._request_seconds.get(shard, math.inf)
        return delay >= self._pass_interval + MAX_PASS_DELAY_SECONDS

    def _record_idle_reads(self, reads: list[IdleRead]) -> None:
        """A confirmation can wait for minutes for a placement query, so no pass awaits it."""
        generations = [*self._expired_generations, *self._generations]
        for read in reads:
            servers = read.location.servers
            if generation := self._search_generations(generations, servers, read.seconds):
                call = partial(self.unreported.record_idle_read, read, generation)
                self.confirmations.add_call(call)

    async def _dispatch_due_blocks(
        self, shard: int, reply: PassReply, settled: Generation | None
    ) -> None:
        """Give each block the latest generation whose heal window has ended on its own servers."""
        overdue = reply.overdue
        if not len(addresses := merge_addresses([overdue.addresses, reply.unreported])):
            return
        groups = [(settled, addresses)]
        if settled != self._find_due_generation(()):
            with contextlib.suppress(RpcError):
                located = await self._environment.locator.locate_blocks(addresses)
                groups = [
                    (self._find_due_generation(servers or None), addresses[mask])
                    for servers, mask in located.group_addresses(addresses)
                ]
        for generation, part in groups:
            if generation:
                is_due = overdue.positions < generation.positions[shard]
                due_addresses = np.intersect1d(overdue.addresses[is_due], part, True)
                self._overdue.add_blocks(due_addresses, generation, overdue)
                self.unreported.add_blocks(np.intersect1d(reply.unreported, part, True), generation)

    async def _requeue_blocks(self, shard: int, previous: PassReply | None) -> None:
        """Give a new queue the blocks with an open deadline. `previous` is from the lost queue.

        Those are its held blocks, the writes that an unverified server may have missed, and those
        of the last heal window. If these are too many, it tries later and later start positions,
        down to the writes that it had not read yet.
        """
        generations = [self._generations[0]]
        if previous:
            self._suspects.add_blocks(previous.held)
            seconds = previous.backlog.checked_seconds
            generations += [item for item in self._generations if item.seconds <= seconds][-1:]
        limit = _MAX_REQUEUED_BLOCKS // self._spec.layout.shard_count
        positions = [item.positions[shard] for item in generations]
        for position in self._estimate_fault_positions(shard) + positions:
            request = shard, position, limit
            addresses = await self._environment.judges.call(shard, LIST_CHANGED_BLOCKS, request)
            if len(addresses) < limit:
                break
        self._suspects.add_blocks(addresses)

    def _estimate_fault_positions(self, shard: int) -> list[int]:
        """Return those of a heal window before the earliest unverified fault, and of its begin.

        Only positions before the oldest generation are returned.
        """
        min_deadline = self._faults.get_time() - get_late_heal_lifetime(self._spec)
        oldest = self._generations[0]
        age = oldest.seconds - self._recoveries.find_earliest_fault_begin(min_deadline)
        return [
            max(oldest.positions[shard] - round(seconds * 1e9), 0)
            for seconds in (age + self._spec.contract.heal_window, age)
            if seconds > 0
        ]

    def _apply_reply(self, shard: int, reply: PassReply, is_new_queue: bool) -> None:
        previous, self._replies[shard] = self._replies.get(shard), reply
        self._backlogs[shard], self._held, recoveries = reply.backlog, None, self._recoveries
        if is_new_queue:
            # What an earlier queue or coordinator knew is lost.
            lost_count = previous.queued_count if previous else 0
            count_exemption(self._environment.context, UncheckedReason.RECHECK_LIMIT, lost_count)
            recoveries.queue_start_seconds = self._faults.get_time()
            self._reported.add_blocks(self.late_heals.list_addresses())
        for server, seconds in reply.heal_seconds.items():
            recoveries.record_heal_time(server, seconds)
        self.late_heals.add_candidates(reply.healed)
        self.totals.checked_write_count += reply.checked_write_count
        self.matched_copy_count += reply.matched_copy_count
        self.skipped_count += reply.skipped_count
        read_bytes = self._environment.workers.statistics.read_bytes
        for server, count in enumerate(reply.read_counts.tolist()):
            read_bytes[server] += count * self._spec.layout.block_size

    def _update_server_faults(self) -> ServerFaults:
        """Apply the new events of the timeline."""
        health = self._faults.health
        if self._health_revision != health.revision:
            events, self._health_revision = (
                health.list_changes(self._health_revision),
                health.revision,
            )
            servers, names = collect_servers(events), self._environment.locator.registry.get_names()
            # An event may name a joined server that this registry has not loaded yet.
            known_count = max(len(names), len(self._server_faults.end_seconds))
            indexes = np.arange(max(known_count, max(servers, default=-1) + 1))
            if any(event.role == "metadata" for event in events):
                servers.update(indexes.tolist())
            previous = self._server_faults
            ends, deadlines = previous.get_ends(indexes), previous.get_deadlines(indexes)
            for server in servers:
                ends[server] = health.get_last_fault_end([server])
                deadlines[server] = health.get_heal_deadline([server])
                self._recoveries.record_fault(server)
            self._server_faults = ServerFaults(ends, deadlines)
        return self._server_faults

    def _apply_backlogs(self) -> None:
        backlog = merge_backlogs([*self._backlogs, *(item.get_backlog() for item in self.subjects)])
        self._recoveries.apply_backlog(backlog)

    def _trust_heal_deadlines(self) -> None:
        """Without early checks, only the contract says that a server has healed at its deadline."""
        health, now = self._faults.health, self._faults.get_time()
        index = get_placement_cache(self._environment.context).index
        for server in self._recoveries.list_recovering_servers():
            if health.get_heal_deadline([server]) <= now:
                peers = index.get_peers(server) if index.is_complete else None
                if health.get_heal_deadline({server, *peers} if peers else None) <= now:
                    self._recoveries.end_recovery(server, now)

    def _get_settled_generation(self) -> Generation | None:
        """Return the latest generation that is a heal window old on any server."""
        if settled := self._find_due_generation(None):
            while self._generations[0] is not settled:
                self._expired_generations.append(self._generations.popleft())
            self._investigator.set_settled_positions(settled.positions)
        return settled

    def _find_due_generation(self, servers: Servers | None) -> Generation | None:
        """Return the latest one whose heal window has ended, with the stalls of `servers`."""
        return self._search_generations(self._generations, servers, self._faults.get_time())

    def _search_generations(
        self, generations: Sequence[Generation], servers: Servers | None, seconds: float
    ) -> Generation | None:
        """Like `_find_due_generation`, among `generations` and at the time `seconds`."""
        count = bisect.bisect_right(
            generations,
            seconds,
            key=lambda item: self._environment.compute_window_end(servers, item.seconds),
        )
        return generations[count - 1] if count else None

    async def _save_totals(self) -> None:
        while self._stored:
            await asyncio.sleep(_SAVE_INTERVAL_SECONDS)
            if self._follows_writes:
                stride = len(self._generations) // _MAX_SAVED_GENERATIONS + 1
                self.totals.generations = list(self._generations)[::stride]
            self.totals.unequal_copies = self.unreported.list_copies()
            await self._stored.save_value(self.totals)
