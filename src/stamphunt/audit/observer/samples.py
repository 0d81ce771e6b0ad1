"""What an observer reads for the first time: new writes, and stored blocks of each server."""

from typing import NamedTuple

import numpy as np
from msgspec import structs

from stamphunt.journal.client import HistoryLostError, JournalClient
from stamphunt.judge.heal.deadlines import convert_seconds
from stamphunt.judge.heal.records import NO_SERVER, MatchSummary
from stamphunt.judge.ordering.batch_format import LOOKBACK_RECORDS
from stamphunt.judge.ordering.entries import decode_entries
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.model.arrays import Int64Array, expand_ranges
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from stamphunt.model.run import RunSpec

# What first reads may take from one server, so that the load keeps its disk and CPU.
_BLOCKS_PER_SECOND = 2000
_BYTES_PER_SECOND = 32 << 20
_MAX_WRITES_PER_PASS = 8192
_MAX_LATE_WRITES = 512  # of one pass; each needs a record of its own
_MIN_BUDGET_SECONDS = 0.25
_STORED_BLOCKS_PER_SERVER = 2048  # of all shards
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
        self, spec: RunSpec, journal: JournalClient, shard: int, log_position: int
    ) -> None:
        workload, layout = spec.scenario.workload, spec.layout
        rate = min(_BLOCKS_PER_SECOND, _BYTES_PER_SECOND / layout.block_size)
        rate *= len(spec.server_names) / max(spec.contract.replica_count, 1)
        write_rate = workload.spot_checks_per_second * workload.host_count
        self._rate = min(rate, write_rate * sum(workload.write_blocks) / 2) / layout.shard_count
        self._window = convert_seconds(spec.contract.heal_window)
        self._file_count = layout.file_count
        self._journal = journal
        self._shard = shard
        self._start = log_position  # of the next summary
        # The times of a record follow from the LOOKBACK_RECORDS before it.
        self._log_position = max(log_position - LOOKBACK_RECORDS, 0)
        self._tail = np.zeros(0, RECORD_DTYPE)

    async def read_writes(self, now: int) -> NewWrites:
        """Return the writes since the last call. A record without times is dated at `now`."""
        try:
            chunk = await self._journal.read(self._shard, self._log_position)
        except HistoryLostError as error:
            self._log_position, self._tail = error.resume_position, self._tail[:0]
            return NO_WRITES
        records = concatenate_rows([self._tail, chunk.records])
        self._log_position += len(chunk.records)
        self._tail = records[-LOOKBACK_RECORDS:]
        start, self._start = self._start, max(self._start, self._log_position)
        entries = decode_entries(records, self._log_position - len(records))
        is_new = (entries["kind"] == RecordKind.WRITE_ACKNOWLEDGED) & (
            entries["log_position"] >= start
        )
        entries = entries[is_new & (entries["address"] >> FILE_SHIFT < self._file_count)][::-1]
        if not len(entries):
            return NO_WRITES
        counts, times = (
            entries["count"].astype(np.int64),
            np.where(entries["clock_id"], entries["end"], now),
        )
        addresses, indexes = np.unique(expand_ranges(entries["address"], counts), return_index=True)
        owners = np.repeat(np.arange(len(entries)), counts)[indexes]
        seconds = max(np.ptp(times) / convert_seconds(1), _MIN_BUDGET_SECONDS)
        budget = min(self._rate * seconds, _MAX_WRITES_PER_PASS)
        summary = MatchSummary(start, self._log_position, min(float(budget) / len(addresses), 1.0))
        is_sampled = summary.select_sampled(addresses)
        is_late = is_sampled & (times[owners] < now - self._window)
        is_skipped = is_late & (np.cumsum(is_late) > _MAX_LATE_WRITES)  # they stay unobserved
        summary = structs.replace(summary, deferred=addresses[is_skipped].tolist())
        is_sampled &= ~is_skipped
        owners = owners[is_sampled]
        return NewWrites(
            addresses[is_sampled], entries["operation"][owners], times[owners], summary
        )


class StoredBlocks:
    """A sample of the blocks that each server holds. A new block replaces an older one."""

    def __init__(self, spec: RunSpec) -> None:
        size = max(_STORED_BLOCKS_PER_SERVER // spec.layout.shard_count, 1)
        self._table = np.full((len(spec.server_names), size), _NO_ADDRESS)

    def add_blocks(self, addresses: Int64Array, servers: Int64Array) -> None:
        """`servers` is like that of CopyReads."""
        if (missing_count := int(servers.max(initial=0)) + 1 - len(self._table)) > 0:
            self._table = np.pad(
                self._table, ((0, missing_count), (0, 0)), constant_values=_NO_ADDRESS
            )
        rows, columns = np.nonzero(servers != NO_SERVER)
        slots = (addresses + (addresses >> FILE_SHIFT) * _FILE_STRIDE) % self._table.shape[1]
        self._table[servers[rows, columns], slots[rows]] = addresses[rows]

    def list_blocks(self, server: int | None = None) -> Int64Array:
        table = self._table if server is None else self._table[server : server + 1]
        addresses: Int64Array = np.unique(table[table != _NO_ADDRESS])
        return addresses
