"""What an observer reads for the first time: new writes, and stored blocks of each server."""

import contextlib
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec import DecodeError, structs

from stamphunt.journal.client import HistoryLostError, JournalClient
from stamphunt.judge.heal.deadlines import compute_resolution, convert_seconds
from stamphunt.judge.heal.holds import count_load_blocks
from stamphunt.judge.heal.records import NO_SERVER, MatchSummary
from stamphunt.judge.ordering.batch_format import LOOKBACK_RECORDS
from stamphunt.judge.ordering.entries import decode_entries
from stamphunt.judge.ordering.rows import concatenate_rows, select_rows
from stamphunt.model.arrays import BoolArray, Int64Array, RecordArray, expand_ranges
from stamphunt.model.fault_log import FaultUpdate
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.model.messages import MessageType, decode_message
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from stamphunt.model.run import RunSpec
from stamphunt.model.scan_interval import compute_scan_interval
from stamphunt.model.timing import MIN_PLAN_SECONDS

# What first reads may take from one server, so that the load keeps its disk and CPU.
_BLOCKS_PER_SECOND = 2000
_BYTES_PER_SECOND = 32 << 20
_MAX_READ_RECORDS = 1 << 18
_MAX_WRITES_PER_PASS = 8192
_MAX_UNCERTAIN_WRITES = 32  # of one pass
_MAX_LATE_WRITES = 512  # of one pass; each needs a record of its own
_MIN_BUDGET_SECONDS = 0.25
_PASS_SECONDS = 0.25  # for a commit, or for the reads of one pass
_STORED_BLOCKS_PER_SERVER = 2048  # of all shards
# Damage at rest is lost only on the share of the blocks that a run overwrites.
_MIN_OVERWRITTEN_SHARE = 0.02
_PLANNED_READ_DELAY = convert_seconds(
    MIN_PLAN_SECONDS - 1.5
)  # then a hold still precedes the write
_FILE_STRIDE = 97
_NO_ADDRESS = -1


class NewWrites(NamedTuple):
    """The last acknowledgement of each sampled block, in the order of their addresses."""

    addresses: Int64Array
    stamps: Int64Array
    times: Int64Array
    summary: MatchSummary | None = None


NO_WRITES = NewWrites(*np.zeros((3, 0), np.int64))


class WriteSampler:
    """Reads the log itself, because a silent client host holds the ordering stage up."""

    def __init__(
        self,
        spec: RunSpec,
        journal: JournalClient,
        shard: int,
        log_position: int,
        select_missed: Callable[[Int64Array, Int64Array], BoolArray],
        interval: float,
    ) -> None:
        """`select_missed` marks, among addresses with times, the writes to a faulty server.

        `interval` is the time between two calls of `read_writes`, in seconds.
        """
        self._select_missed = select_missed
        workload, layout = spec.scenario.workload, spec.layout
        rate = min(_BLOCKS_PER_SECOND, _BYTES_PER_SECOND / layout.block_size)
        rate *= len(spec.server_names) / max(spec.contract.replica_count, 1)
        write_rate = workload.spot_checks_per_second * workload.host_count
        self._rate = min(rate, write_rate * sum(workload.write_blocks) / 2) / layout.shard_count
        self._window = convert_seconds(spec.contract.heal_window)
        seconds = compute_scan_interval(spec.scenario) + interval + _PASS_SECONDS
        self._max_regular_age = convert_seconds(seconds)  # of a new write; beyond it is an outage
        deadline_age = self._window + compute_resolution(self._window)
        self._max_timely_age = deadline_age - convert_seconds(_PASS_SECONDS)
        self._file_count = layout.file_count
        self._journal = journal
        self._shard = shard
        self._start = log_position  # of the next summary
        # The times of a record follow from the LOOKBACK_RECORDS before it.
        self._log_position = max(log_position - LOOKBACK_RECORDS, 0)
        self._tail = np.zeros(0, RECORD_DTYPE)
        block_write_count = workload.block_writes_per_second * spec.scenario.duration
        self._reads_planned = block_write_count >= _MIN_OVERWRITTEN_SHARE * count_load_blocks(spec)
        self._planned: deque[tuple[int, Int64Array, Int64Array]] = (
            deque()
        )  # time, addresses, stamps
        self._planned_at = 0
        self.is_behind = False  # the last call has not reached the end of the log
        self.fault_updates: list[FaultUpdate] = []  # of the same log, until the caller resets it
        self.uncertain_writes: dict[int, int] = {}  # likewise: times of other outcomes, by address
        self._random = np.random.default_rng(shard)

    def compute_expired_times(self, now: int) -> tuple[int, int]:
        """Return those of a ReplicaObservation whose pass begins at `now`."""
        return now - self._max_regular_age, now - self._max_timely_age

    def take_planned_writes(self, now: int) -> dict[int, int]:
        """Return the stamps of sampled intents, by address, shortly before their writes."""
        stamps: dict[int, int] = {}
        while self._planned and self._planned[0][0] <= now:
            _, addresses, operations = self._planned.popleft()
            stamps.update(zip(addresses.tolist(), operations.tolist(), strict=True))
        return stamps

    async def read_writes(
        self, get_time: Callable[[], int], fraction: float, min_count: float
    ) -> NewWrites:
        """Return the writes since the last call. `fraction` scales the sample, to `min_count`."""
        try:
            chunk = await self._journal.read(self._shard, self._log_position, _MAX_READ_RECORDS)
        except HistoryLostError as error:
            self._log_position, self._tail = error.resume_position, self._tail[:0]
            return NO_WRITES
        now, records = get_time(), concatenate_rows([self._tail, chunk.records])
        is_update = chunk.records["kind"] == RecordKind.MESSAGE
        is_update &= chunk.records["content"] == MessageType.FAULT_UPDATE
        for index in np.flatnonzero(is_update).tolist():
            with contextlib.suppress(IndexError, DecodeError):  # the chunk ends within it
                message = decode_message(chunk.records[index:], 0, self._log_position + index)
                self.fault_updates.append(message.decode_value(FaultUpdate))
        self._log_position += len(chunk.records)
        self.is_behind = self._log_position < chunk.committed_position
        self._tail = records[-LOOKBACK_RECORDS:]
        start, self._start = self._start, max(self._start, self._log_position)
        entries = decode_entries(records, self._log_position - len(records))
        is_new = entries["log_position"] >= start
        is_new &= entries["address"] >> FILE_SHIFT < self._file_count
        kinds = entries["kind"].copy()
        if self._reads_planned:
            intents = select_rows(entries, is_new & (kinds == RecordKind.WRITE_INTENT))
            self._sample_intents(intents, now, fraction)
        is_uncertain = (kinds > RecordKind.WRITE_ACKNOWLEDGED) & (kinds <= RecordKind.WRITE_FENCED)
        uncertain = entries.take(np.flatnonzero(is_new & is_uncertain)[:_MAX_UNCERTAIN_WRITES])
        addresses = expand_ranges(uncertain["address"], uncertain["count"].astype(np.int64))
        self.uncertain_writes |= dict.fromkeys(addresses[:_MAX_LATE_WRITES].tolist(), now)
        entries = select_rows(entries, is_new & (kinds == RecordKind.WRITE_ACKNOWLEDGED))[::-1]
        if not len(entries):
            return NO_WRITES
        counts, times = (
            entries["count"].astype(np.int64),
            np.where(entries["clock_id"], entries["end"], now),
        )
        addresses, indexes = np.unique(expand_ranges(entries["address"], counts), return_index=True)
        owners = np.repeat(np.arange(len(entries)), counts)[indexes]
        seconds = max(np.ptp(times) / convert_seconds(1), _MIN_BUDGET_SECONDS)
        limit = min(self._rate * seconds, _MAX_WRITES_PER_PASS)
        budget = min(limit, max(min(limit, len(addresses)) * fraction, min_count))
        summary = MatchSummary(start, self._log_position, min(float(budget) / len(addresses), 1.0))
        is_sampled = summary.select_sampled(addresses)
        if not is_sampled.all():  # what a heal must copy has a budget of its own
            is_missed = self._select_missed(addresses, times[owners]) & ~is_sampled
            is_sampled[self._random.permutation(np.flatnonzero(is_missed))[: int(limit)]] = True
        is_late = is_sampled & (times[owners] < now - self._window)
        is_skipped = is_late & (np.cumsum(is_late) > _MAX_LATE_WRITES)
        is_regular = times[owners] >= now - self._max_regular_age
        summary = structs.replace(
            summary,
            unsampled=addresses[is_skipped & is_regular].tolist(),
            deferred=addresses[is_skipped & ~is_regular].tolist(),  # they stay unobserved
        )
        is_sampled &= ~is_skipped
        owners = owners[is_sampled]
        return NewWrites(
            addresses[is_sampled], entries["operation"][owners], times[owners], summary
        )

    def _sample_intents(self, intents: RecordArray, now: int, fraction: float) -> None:
        if not len(intents):
            return
        seconds = min((now - self._planned_at) / convert_seconds(1), 1.0)
        counts, self._planned_at = intents["count"].astype(np.int64), now
        addresses = expand_ranges(intents["address"], counts)
        count = int(min(self._rate * seconds, len(addresses), _MAX_WRITES_PER_PASS) * fraction)
        indexes = self._random.permutation(len(addresses))[:count]
        stamps = np.repeat(intents["operation"], counts)
        self._planned.append((now + _PLANNED_READ_DELAY, addresses[indexes], stamps[indexes]))


class StoredBlocks:
    """A sample of the blocks that each server holds. A new block replaces an older one."""

    def __init__(self, spec: RunSpec) -> None:
        size = max(_STORED_BLOCKS_PER_SERVER // spec.layout.shard_count, 1)
        self._table = np.full((len(spec.server_names), size), _NO_ADDRESS)
        self._times = np.zeros_like(self._table)  # of their writes, or 0

    def add_blocks(self, addresses: Int64Array, servers: Int64Array, times: Int64Array) -> None:
        """`servers` is like that of CopyReads."""
        if (missing_count := int(servers.max(initial=0)) + 1 - len(self._table)) > 0:
            padding = (0, missing_count), (0, 0)
            self._table = np.pad(self._table, padding, constant_values=_NO_ADDRESS)
            self._times = np.pad(self._times, padding)
        rows, columns = np.nonzero(servers != NO_SERVER)
        slots = (addresses + (addresses >> FILE_SHIFT) * _FILE_STRIDE) % self._table.shape[1]
        cells = servers[rows, columns], slots[rows]
        known_times = np.where(self._table[cells] == addresses[rows], self._times[cells], 0)
        self._table[cells], self._times[cells] = (
            addresses[rows],
            np.maximum(times[rows], known_times),
        )

    def list_written_blocks(self, server: int, since: int, limit: int) -> list[int]:
        """Return the latest of those that were written after `since`, the newest last."""
        addresses, times = (
            item[server : server + 1].ravel() for item in (self._table, self._times)
        )
        indexes = np.argsort(times)[max(len(times) - limit, 0) :]
        written: list[int] = addresses[indexes[times[indexes] > since]].tolist()
        return written

    def list_blocks(self, server: int | None = None) -> Int64Array:
        table = self._table if server is None else self._table[server : server + 1]
        addresses: Int64Array = np.unique(table[table != _NO_ADDRESS])
        return addresses
