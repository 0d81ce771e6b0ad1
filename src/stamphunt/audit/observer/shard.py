"""The observer of one shard. It journals what it reads, and decides nothing.

Passes overlap, so a silent scanner, placement query or reference clock delays only its own pass.
"""

import asyncio
import contextlib
import itertools
from collections import Counter
from time import monotonic
from typing import NamedTuple, NoReturn

import numpy as np
from msgspec import structs

from stamphunt.audit.observer.budget import WorkBudget
from stamphunt.audit.observer.clock import ObserverClock
from stamphunt.audit.observer.locations import Locations, LocationTable
from stamphunt.audit.observer.reader import CopyReads, ScannerReader
from stamphunt.audit.observer.samples import NO_WRITES, NewWrites, StoredBlocks, WriteSampler
from stamphunt.audit.observer.schedule import ReadSchedule, Watch
from stamphunt.journal.client import JournalClient
from stamphunt.judge.heal.deadlines import Bound, compute_resolution, convert_seconds
from stamphunt.judge.heal.holds import HoldPolicy
from stamphunt.judge.heal.records import (
    NEVER,
    NO_SERVER,
    BlockObservation,
    MatchSummary,
    ReplicaObservation,
)
from stamphunt.judge.ordering.stage_state import OperationState
from stamphunt.judge.shard_state import ShardState
from stamphunt.judge.sorted_runs import NO_KEY
from stamphunt.model.arrays import BoolArray, Int64Array, expand_ranges
from stamphunt.model.content import MISSING, UNREADABLE, ZEROS
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.model.placement import LocatedExtent
from stamphunt.model.run import RunSpec
from stamphunt.model.scan_interval import compute_scan_interval, compute_watermark_delay

# A pass interval and two waits for stragglers fit into the resolution of a deadline.
_INTERVAL_PER_RESOLUTION = 0.4
_WAIT_PER_RESOLUTION = 0.2
_MAX_INTERVAL_SECONDS = 1.0
_RAPID_INTERVAL_SECONDS = 0.06
_MAX_CALLS_PER_SECOND = 2400  # for new writes, of all shards to all servers
_MAX_RUNNING_PASSES = 64
_QUERY_INTERVAL_SECONDS = 1.0  # between fresh queries that no deadline needs
_MIN_QUERY_TIMEOUT_SECONDS = 2.0
_SILENT_HOST_SECONDS = 0.6  # beyond the regular age of its watermark
_MAX_UNREPORTED_WRITES = 1024
_INITIAL_BLOCKS = 2048
_SWEPT_BLOCKS = 512
_MAX_STORED_BLOCKS = 4096  # of one pass, for all servers that are back or at their deadlines
_LEAD_INTERVALS = 8  # from the last sample of stored blocks until their deadline
_PINNED_SHARE = 4  # of a server's holds, at the begin of its fault and again at the end
_SETTLED_AGE = convert_seconds(2)  # a planned write's block is read only if unchanged for this long
_MAX_INVALID_BYTES = 256 << 10  # of one message, apart from its last block


class ObserverServices(NamedTuple):
    """What the observers of one process share."""

    spec: RunSpec
    journal: JournalClient
    clock: ObserverClock
    locations: LocationTable
    reader: ScannerReader
    budget: WorkBudget


class _PassBlocks(NamedTuple):
    """The blocks of one pass: first those of `watches`."""

    watches: list[Watch]
    addresses: Int64Array
    stamps: Int64Array  # what the copies should hold, or MISSING if that is not known
    write_times: Int64Array  # NEVER for a block that is not among the new writes
    summary: MatchSummary | None
    expired_times: tuple[int, int]
    server_samples: dict[int, Int64Array]
    planned_stamps: Int64Array  # MISSING, unless only a planned write has chosen the block


class ShardObserver:
    def __init__(self, services: ObserverServices, shard: int, state: ShardState) -> None:
        spec, checker = services.spec, state.heal.checker
        self._spec, self._journal, self._clock, self._locations, self._reader, self._budget = (
            services
        )
        self._consumer = state.heal
        state.heal.work_seconds = 0.0  # of a replay
        self._shard = shard
        self._ordered = state.ordered
        self._checker = checker
        self._window_seconds = spec.contract.heal_window
        resolution = compute_resolution(checker.window) / convert_seconds(1)
        self._interval = min(_INTERVAL_PER_RESOLUTION * resolution, _MAX_INTERVAL_SECONDS)
        self._wait_seconds = min(_WAIT_PER_RESOLUTION * resolution, _MAX_INTERVAL_SECONDS)
        self._query_timeout = max(self._window_seconds / 2, _MIN_QUERY_TIMEOUT_SECONDS)
        summarized = checker.state.summarized_log_position
        log_position = int(checker.get_unread_writes()["log_position"].min(initial=summarized))
        seconds = len(spec.server_names) * spec.layout.shard_count / _MAX_CALLS_PER_SECOND
        self._sample_interval = max(min(seconds, self._window_seconds / 4), self._interval * 0.9)
        batch_interval = convert_seconds(self._sample_interval) if seconds > self._interval else 1
        # With many servers, a read that begins at a deadline would end too long after it.
        self._sample_lead = min(_LEAD_INTERVALS * (batch_interval - 1), checker.window // 4)
        self._schedule = ReadSchedule(checker, convert_seconds(self._interval), batch_interval)
        self._sampler = WriteSampler(
            spec, self._journal, shard, log_position, self._select_missed, self._sample_interval
        )
        self._new_writes: asyncio.Queue[NewWrites] = asyncio.Queue(1)
        self._stored = StoredBlocks(spec)
        self._has_stored_blocks = False
        self._sample_times: dict[str, int] = {}  # by fault: of the next read of its sample
        self._random = np.random.default_rng(shard)
        self._next_query_time = 0
        self._wake_up = asyncio.Event()
        self._hold_limit = HoldPolicy.from_spec(spec).limit
        self._pinned: dict[str, list[int]] = {}  # by fault: blocks that had matched before its end
        self.read_counts = Counter[int]()  # by server, until the caller resets it

    def add_suspects(self, addresses: Int64Array) -> None:
        for address in addresses.tolist():
            if address not in self._schedule.watches:
                self._schedule.add_write(address, 0, None)
                self._wake_up.set()

    def list_held_blocks(self) -> list[int]:
        """Return the pinned blocks, and the unequal ones that the rule has not reached."""
        unequal = self._schedule.list_unequal_blocks(self._ordered.position)
        pinned = [address for addresses in self._pinned.values() for address in addresses]
        return pinned + unequal[: self._hold_limit]

    def list_recent_writes(self, server: int, limit: int) -> list[int]:
        """Return those of the last heal window: the ones that have matched, and then the others."""
        since = self._clock.estimate_time() - self._checker.window
        unmatched = sorted(
            (block.start, address)
            for address, block in self._checker.state.open_blocks.items()
            if block.is_write and block.start > since and server in block.servers
        )
        matched = self._stored.list_written_blocks(server, since, limit)
        return [*matched, *(address for _, address in unmatched)][-limit:]

    async def run(self) -> NoReturn:
        slots = asyncio.Semaphore(_MAX_RUNNING_PASSES)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._follow_writes())
            group.create_task(self._sweep_locations())
            while True:
                await slots.acquire()
                self._wake_up.clear()
                task = group.create_task(self._run_pass())
                task.add_done_callback(lambda _: slots.release())
                await self._wait_for_next_pass()

    async def _wait_for_next_pass(self) -> None:
        await asyncio.sleep(0)  # the pass chooses its blocks
        is_rapid = self._schedule.needs_rapid_passes
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_RAPID_INTERVAL_SECONDS if is_rapid else self._interval):
                await self._wake_up.wait()

    async def _follow_writes(self) -> NoReturn:
        while True:
            size = self._budget.update_fraction(), self._budget.min_count
            writes = await self._sampler.read_writes(self._clock.estimate_time, *size)
            if writes.summary:
                await self._new_writes.put(writes)
                self._wake_up.set()
            await asyncio.sleep(0 if self._sampler.is_behind else self._sample_interval)

    def _select_missed(self, addresses: Int64Array, times: Int64Array) -> BoolArray:
        """Mark the writes that precede the end of a fault of a last known server."""
        lookahead, ends = self._schedule.lookahead, dict[int, int]()
        lookahead.apply_updates(self._sampler.fault_updates)
        self._sampler.fault_updates = []
        for heal in lookahead.heals.values():
            end = heal.fault.end.latest.time if heal.fault.end else NEVER
            ends |= {server: max(end, ends.get(server, 0)) for server in heal.servers}
        if not ends:
            return np.zeros(len(addresses), np.bool_)
        found = self._locations.get_locations(addresses)
        extent_ends = [
            max([0, *(ends.get(server, 0) for server in item.location.servers + item.departed)])
            for item in found.extents
        ]
        mask: BoolArray = times <= np.array(extent_ends)[found.indexes]
        return mask

    async def _sweep_locations(self) -> NoReturn:
        """Look for missing copies among the stored blocks, starting with some that exist now."""
        layout, replica_count = self._spec.layout, self._spec.contract.replica_count
        files = self._random.integers(layout.file_count, size=_INITIAL_BLOCKS) << FILE_SHIFT
        prefilled = files + self._random.integers(max(layout.prefill_blocks, 1), size=len(files))
        prefilled = prefilled[
            (layout.get_shard(prefilled) == self._shard) & bool(layout.prefill_blocks)
        ]
        judge = self._ordered.judge
        written = judge.scan_addresses(np.array([0]), np.array([NO_KEY]), 0, _INITIAL_BLOCKS)
        addresses = np.union1d(prefilled, written)
        while True:
            if len(addresses):
                found = await self._locations.locate_blocks(addresses, self._query_timeout, True)
                servers = found.build_server_matrix()
                self._stored.add_blocks(addresses, servers, np.zeros_like(addresses))
                is_short = (servers != NO_SERVER).sum(axis=1) < replica_count
                is_short &= np.array([item.queried_at >= 0 for item in found.extents])[
                    found.indexes
                ]
                for address in addresses[is_short].tolist():
                    if address not in self._schedule.watches:
                        self._schedule.add_write(address, self._clock.estimate_time(), None)
            self._has_stored_blocks = True
            await asyncio.sleep(max(self._window_seconds / 4, _QUERY_INTERVAL_SECONDS))
            addresses = self._random.permutation(self._stored.list_blocks())[:_SWEPT_BLOCKS]

    async def _run_pass(self) -> None:
        self._budget.add_work(self._consumer.work_seconds)
        self._consumer.work_seconds, started_at = 0.0, monotonic()
        self._schedule.lookahead.apply_updates(self._sampler.fault_updates)
        self._sampler.fault_updates = []
        self._schedule.lag = convert_seconds(self._budget.get_lag_seconds())
        clock, faulty_servers = self._clock, self._schedule.update_faults()
        batch = self._collect_blocks(clock.estimate_time(), faulty_servers)
        self._budget.add_work(monotonic() - started_at)
        if not (len(batch.addresses) or batch.summary or batch.server_samples):
            return
        locations = await self._locations.locate_blocks(batch.addresses, self._wait_seconds)
        if not locations.is_complete():
            locations = await self._locations.locate_blocks(batch.addresses, self._query_timeout)
        is_due, may_flush = np.zeros((2, len(batch.addresses)), np.bool_)
        may_flush[: len(batch.watches)] = [watch.may_flush for watch in batch.watches]
        is_due[: len(batch.watches)] = [watch.is_due for watch in batch.watches]
        begin = clock.estimate_time(), clock.read_local_time()
        reads = self._reader.start_reads(
            batch.addresses, locations, is_due, may_flush, faulty_servers
        )
        if reads.calls:
            await asyncio.wait(reads.calls, timeout=self._wait_seconds)
        is_waiting = reads.select_waiting()
        # Other blocks are journaled with what has arrived, and once more with the rest.
        is_deferred = is_waiting & (batch.write_times != NEVER)
        is_unread, count = reads.contents == UNREADABLE, len(batch.watches)
        has_wrong = (~is_unread & (reads.contents != batch.stamps[:, None])).any(axis=1)
        is_deferred[:count] = (is_waiting & is_unread.all(axis=1))[:count]
        is_deferred &= ~has_wrong
        for watch in itertools.compress(batch.watches, ~is_waiting | has_wrong):
            watch.busy_until = 0
        await self._record_reads(batch, locations, reads, begin, ~is_deferred)
        if is_waiting.any():
            await asyncio.wait(reads.calls)
            for watch in itertools.compress(batch.watches, is_waiting):
                watch.busy_until = 0
            await self._record_reads(
                batch._replace(server_samples={}), locations, reads, begin, is_waiting, True
            )
        self.read_counts.update(reads.servers[reads.contents != UNREADABLE].tolist())

    def _collect_blocks(self, now: int, faulty_servers: set[int]) -> _PassBlocks:
        schedule = self._schedule
        writes = NO_WRITES if self._new_writes.empty() else self._new_writes.get_nowait()
        uncertain, self._sampler.uncertain_writes = self._sampler.uncertain_writes, {}
        planned = self._sampler.take_planned_writes(now)
        if not self._budget.is_exceeded():
            self._watch_unreported_writes(now)
            # The rule may be behind a silent host.
            for address in schedule.select_new_blocks(np.fromiter(uncertain, np.int64)):
                schedule.add_write(address, uncertain[address], None)
        watches = {
            item.address: item for item in schedule.take_due_watches(now, self._ordered.position)
        }
        for address, stamp, time in zip(*(part.tolist() for part in writes[:3]), strict=True):
            if address in schedule.watches:
                watches[address] = schedule.add_write(address, time, stamp)
                schedule.schedule_read(watches[address], now)
        samples = self._take_server_samples(now, faulty_servers)
        watched = np.fromiter(watches, np.int64)
        others = np.setdiff1d(np.concatenate([writes.addresses, *samples.values()]), watched)
        addresses = np.concatenate((watched, others))
        stamps, times = np.full_like(addresses, MISSING), np.full_like(addresses, NEVER)
        is_written = np.isin(addresses, writes.addresses)
        indexes = writes.addresses.searchsorted(addresses[is_written])
        stamps[~is_written] = self._get_single_stamps(addresses[~is_written], NEVER)
        stamps[is_written], times[is_written] = writes.stamps[indexes], writes.times[indexes]
        for index, watch in enumerate(watches.values()):
            stamps[index] = watch.stamp or stamps[index]
        added = np.setdiff1d(np.fromiter(planned.keys() - schedule.watches, np.int64), addresses)
        added_stamps = self._get_single_stamps(added, now - _SETTLED_AGE)
        added, added_stamps = added[added_stamps != MISSING], added_stamps[added_stamps != MISSING]
        planned_stamps = np.fromiter(map(planned.__getitem__, added.tolist()), np.int64)
        return _PassBlocks(
            list(watches.values()),
            np.concatenate((addresses, added)),
            np.concatenate((stamps, added_stamps)),
            np.concatenate((times, np.full_like(added, NEVER))),
            writes.summary,
            self._sampler.compute_expired_times(now),
            samples,
            np.concatenate((np.full_like(addresses, MISSING), planned_stamps)),
        )

    def _get_single_stamps(self, addresses: Int64Array, max_position: int) -> Int64Array:
        """Return MISSING for several legal contents, or for a change after `max_position`."""
        if not len(addresses):
            return addresses
        states = self._ordered.judge.get_block_states(addresses)
        is_single = (np.diff(states.offsets) == 1) & (states.changed_positions <= max_position)
        return np.where(is_single, states.stamps[states.offsets[:-1]], MISSING)

    def _watch_unreported_writes(self, now: int) -> None:
        """The clients of a silent host go on with their plans, of which the log has the intents."""
        seconds = compute_scan_interval(self._spec.scenario)
        seconds += compute_watermark_delay(seconds) + _SILENT_HOST_SECONDS
        age = convert_seconds(seconds + self._budget.get_lag_seconds())
        stage, oldest = self._ordered.stage, now - age
        if self._ordered.is_ordering or not stage.get_host_watermarks():
            return
        rows = stage.list_unreported_writes(oldest)
        rows = rows[rows["state"] != OperationState.DROPPED]
        rows = rows[np.argsort(rows["log_position"])[:_MAX_UNREPORTED_WRITES]]
        counts = rows["count"].astype(np.int64)
        addresses, stamps = expand_ranges(rows["address"], counts), np.repeat(rows["key"], counts)
        by_address = dict(zip(addresses.tolist(), stamps.tolist(), strict=True))
        for address in self._schedule.select_new_blocks(np.fromiter(by_address, np.int64)):
            self._schedule.add_write(address, stage.position, by_address[address])

    def _take_server_samples(self, now: int, faulty_servers: set[int]) -> dict[int, Int64Array]:
        """A server's stored blocks are read after its fault, and again towards the deadline."""
        lookahead, samples = self._schedule.lookahead, dict[int, Int64Array]()
        heals = lookahead.heals
        self._sample_times = {key: self._sample_times.get(key, 0) for key in heals}
        self._pinned = {key: self._pinned[key] for key in self._pinned if key in heals}
        due_heals = (
            heal for key, heal in heals.items() if self._sample_times[key] <= now and heal.fault.end
        )
        limit = -(-_MAX_STORED_BLOCKS // max(len({x for i in due_heals for x in i.servers}), 1))
        for key, heal in heals.items():
            sample_time = self._sample_times[key]
            if key not in self._pinned:
                self._pinned[key] = self._list_pinnable_blocks(heal.servers)
            if sample_time <= now and heal.has_ended_by(now) and self._has_stored_blocks:
                remaining = heal.compute_deadline(lookahead.faults, Bound.EARLIEST, now).remaining
                remaining -= self._sample_lead
                self._sample_times[key] = now + remaining if remaining > 0 else NEVER
                pinned = np.array(self._pinned[key], np.int64)
                for server in set(heal.servers) - faulty_servers:
                    stored = self._random.permutation(self._stored.list_blocks(server))
                    samples[server] = np.union1d(stored[:limit], pinned)
                if remaining <= 0:
                    self._pinned[key] = []
                elif not sample_time:
                    self._pinned[key] += self._list_pinnable_blocks(heal.servers)
        return samples

    def _list_pinnable_blocks(self, servers: tuple[int, ...]) -> list[int]:
        """A power loss or a heal can damage the latest writes, and an overwrite would hide it."""
        if not self._spec.scenario.workload.steering_fraction:
            return []
        limit = -(-self._hold_limit // _PINNED_SHARE)
        lists = (self._stored.list_written_blocks(server, 0, limit) for server in servers)
        return [address for addresses in lists for address in addresses]

    async def _record_reads(
        self,
        batch: _PassBlocks,
        locations: Locations,
        reads: CopyReads,
        begin_times: tuple[int, int],
        is_selected: BoolArray,
        is_last: bool = False,
    ) -> None:
        """Journal the blocks of `is_selected`, as far as their calls have returned."""
        addresses, schedule, clock = batch.addresses, self._schedule, self._clock
        reads, read_end = reads._replace(contents=reads.contents.copy()), clock.read_local_time()
        begin, end = await clock.measure_interval(*begin_times)
        is_watched = np.arange(len(addresses)) < len(batch.watches)
        is_stored = ~is_watched & (batch.write_times == NEVER)  # a peer's fault has its own sample
        is_match = reads.select_matches(batch.stamps, self._spec.contract.replica_count, is_stored)
        is_match &= batch.stamps != MISSING
        times = np.where(batch.write_times == NEVER, 0, batch.write_times)
        self._stored.add_blocks(addresses[is_match], reads.servers[is_match], times[is_match])
        # Before a planned write, only a copy that was read and is wrong opens an obligation.
        expected = batch.stamps[:, None], batch.planned_stamps[:, None], UNREADABLE
        is_explained = np.logical_or.reduce([reads.contents == item for item in expected]).all(
            axis=1
        )
        is_selected = is_selected & ~(is_explained & (batch.planned_stamps != MISSING))
        # The rule needs the servers of a late block, because their faults may extend its deadline.
        is_late = batch.write_times < end.time - self._checker.window
        is_listed = is_watched | ~is_match | is_late
        is_unsampled = ~is_stored & ~is_watched & ~is_match & is_selected
        is_unsampled &= self._random.random(len(addresses)) >= schedule.compute_missed_fraction()
        for index in np.flatnonzero(is_unsampled).tolist():
            is_unsampled[index] = not schedule.take_server_quota(reads.servers[index].tolist())
        # The sample leaves out what an answering scanner has no time for, unless a copy is wrong.
        is_skipped = reads.is_skipped.any(axis=1) & is_selected & ~is_late
        is_skipped &= ((reads.contents == expected[0]) | (reads.contents == UNREADABLE)).all(axis=1)
        if (is_skipped & ~is_watched).any():
            is_missed = self._select_missed(addresses, batch.write_times) & ~is_stored
            is_unsampled |= is_skipped & ~is_watched & ~is_missed
        watches = zip(batch.watches, is_skipped.tolist(), strict=False)
        skipped = [watch.address for watch, flag in watches if flag and watch.may_flush]
        indexes = np.flatnonzero(is_listed & is_selected & ~is_unsampled)
        open_blocks, needs_query = self._checker.state.open_blocks, ~is_match
        for index, address in enumerate(addresses[is_watched].tolist()):
            if (block := open_blocks.get(address)) and block.awaits_query():
                needs_query[index] = True
        after = await self._locate_again(batch, indexes[needs_query[indexes]], read_end)
        former_servers = {
            address: server
            for server, sample in batch.server_samples.items()
            for address in np.intersect1d(sample, addresses[indexes]).tolist()
        }
        blocks, byte_count = [], 0
        columns = indexes, addresses[indexes], reads.contents[indexes], batch.write_times[indexes]
        for index, address, contents, time in zip(*(c.tolist() for c in columns), strict=True):
            location, since, _, departed = locations.extents[locations.indexes[index]]
            data = reads.invalid_bytes.get(address, {}) if byte_count < _MAX_INVALID_BYTES else {}
            byte_count += sum(map(len, data.values()))
            found = BlockObservation(
                address,
                location,
                tuple(contents[: len(location.servers)]),
                after.get(address),
                since,
                self._locations.may_move_unseen(location),
                NEVER if time in range(*batch.expired_times) else time,  # it would date later ones
                former_servers.get(address, NO_SERVER),
                self._locations.get_extent(address),
                dict(data),
                departed,
                len(location.servers) < len(self._spec.server_names),
            )
            blocks.append(found)
            watch = schedule.watches.get(address)
            if watch is None and not is_match[index]:
                stamp = None if time == NEVER else batch.stamps.item(index)
                watch = schedule.add_write(address, 0 if time == NEVER else time, stamp)
                watch.last = found
                schedule.schedule_read(watch, end.time)
                watch.last = None
            if watch and schedule.record_read(watch, found, end.time, bool(is_match[index])):
                self._wake_up.set()
        deferred = addresses[~is_selected & (batch.write_times != NEVER)]
        summary = batch.summary and structs.replace(
            batch.summary,
            unsampled=batch.summary.unsampled + addresses[is_unsampled].tolist(),
            deferred=batch.summary.deferred + ([] if is_last else deferred.tolist()),
        )
        has_data = is_match & (batch.stamps != ZEROS)
        match_counts = {
            server: int(has_data[np.isin(addresses, sample)].sum())
            for server, sample in batch.server_samples.items()
        }
        record = ReplicaObservation(
            begin,
            end,
            blocks,
            summary,
            match_counts,
            clock.epoch_change,
            skipped,
            batch.expired_times,
        )
        message = encode_message(MessageType.OBSERVATION, record, end.time)
        await self._journal.append(self._shard, message)

    async def _locate_again(
        self, batch: _PassBlocks, indexes: Int64Array, read_end: int
    ) -> dict[int, LocatedExtent]:
        """Return, by address, the answers to a query that began after the local time `read_end`."""
        watches = [batch.watches[index] for index in indexes[indexes < len(batch.watches)].tolist()]
        if read_end < self._next_query_time:
            watches = [watch for watch in watches if watch.is_due or watch.is_urgent]
        elif watches:
            self._next_query_time = read_end + convert_seconds(_QUERY_INTERVAL_SECONDS)
        if not watches:
            return {}
        addresses = np.array([watch.address for watch in watches])
        found = await self._locations.locate_blocks(addresses, self._query_timeout, is_fresh=True)
        answers = (found.extents[index] for index in found.indexes.tolist())
        return {
            address: known.location
            for address, known in zip(addresses.tolist(), answers, strict=True)
            if known.queried_at >= read_end
        }
