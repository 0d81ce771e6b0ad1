"""The ordering stage's interface on a client host: turns timed records into journal appends."""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from pathlib import Path

import numpy as np
from msgspec import DecodeError, Struct, msgpack

from stamphunt.clock import machine as machine_clock
from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import create_machine_clock
from stamphunt.judge.ordering.host_timeline import HostTimeline
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.judge.ordering.saved_exchanges import load_exchanges, save_exchanges
from stamphunt.model.arrays import RecordArray
from stamphunt.model.records import TIMED_RECORD_DTYPE
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import replace_file

logger = logging.getLogger(__name__)

STATE_FILE = "clock"
_EXCHANGES_FILE = "exchanges"
_MAX_EXCHANGE_INTERVAL_SECONDS = 0.4
_TIME_FIELDS = "issued_at", "completed_at"
_ONLY_CLOCK_INTERVAL_SECONDS = 10.0
_STAGGER_SECONDS = 0.0007
_STAGGER_SLOTS = 256
_MAX_SAMPLE_COUNT = 4


class _EncoderState(Struct):
    clock_id: int
    spool_id: int


class BatchEncoder:
    """Records have TIMED_RECORD_DTYPE, and all times are CLOCK_MONOTONIC_RAW nanoseconds.

    The results must be appended to their shards in the order in which they were encoded.
    """

    def __init__(self, context: NodeContext, spool_directory: Path) -> None:
        self._context = context
        self._path = spool_directory / STATE_FILE
        self._exchanges_path = spool_directory / _EXCHANGES_FILE
        self._clock = create_machine_clock(context, "client")
        self._client = ClockClient(context, self._clock)
        self._exchange_lock = asyncio.Lock()
        # With one clock, any exchange converts all times exactly.
        self._min_save_interval = _ONLY_CLOCK_INTERVAL_SECONDS if self._clock.is_only_clock else 0.0
        self._max_exchange_interval = max(self._min_save_interval, _MAX_EXCHANGE_INTERVAL_SECONDS)
        self._exchanged_at = self._saved_at = -math.inf
        self._exchange_began_at = 0  # the raw time before the last exchange
        self._is_synchronized = asyncio.Event()
        state = None
        with contextlib.suppress(OSError, DecodeError):
            state = msgpack.decode(self._path.read_bytes(), type=_EncoderState)
        # The spool files of another boot are incomplete, and their times cannot be converted.
        self.is_new_spool = state is None or state.clock_id != self._clock.id
        exchanges = load_exchanges(self._exchanges_path, self._clock.id)
        if state is None or self.is_new_spool:
            self._start_timeline(secrets.randbits(63), exchanges[:0])
        else:
            self._start_timeline(state.spool_id, exchanges)

    def reset_spool(self) -> None:
        """Declare that outcomes were lost. The host's earlier intents then become unknown."""
        self._start_timeline(secrets.randbits(63), self._timeline.exchanges)

    async def run(self) -> None:
        """Keep exchanging timestamps while `encode_records` is not being called."""
        loop = asyncio.get_running_loop()
        while True:
            remaining = self._exchanged_at + self._max_exchange_interval - loop.time()
            await (asyncio.sleep(remaining + 0.01) if remaining > 0 else self._add_exchange())

    async def wait_until_synchronized(self) -> None:
        """Return once the times of later calls have a lower bound."""
        await self._is_synchronized.wait()

    def encode_intents(self, records: RecordArray) -> dict[int, RecordArray]:
        """Return the appends by shard, for WRITE_INTENT and WRITE_NOT_ISSUED records."""
        return self._timeline.encode_records(_require_timed_records(records), 0)

    async def encode_records(
        self, records: RecordArray, scanned_at: int | None, is_last: bool = False
    ) -> dict[int, RecordArray]:
        """Return the appends by shard. Waits for as long as there is no reference clock.

        `scanned_at` was read before a scan of all spools, and promises that each call that had
        started by that scan has a record by now. With `is_last`, the judges stop waiting for this
        host until its next append.
        """
        clock, records = self._clock, _require_timed_records(records)
        times = (int(records[name].max(initial=scanned_at or 0)) for name in _TIME_FIELDS)
        if max(times) >= self._exchange_began_at:  # a backlog of calls shares one exchange
            await self._add_exchange()
        if clock.simulation:
            records = records.copy()
            for name in _TIME_FIELDS:
                records[name] = clock.simulation.convert_times(records[name])
        appends = self._timeline.encode_records(records, time.time_ns() - clock.read_time())
        if scanned_at is None:
            return appends
        watermark = self._timeline.encode_watermark(clock.convert_time(scanned_at), is_last)
        return {
            shard: concatenate_rows([appends[shard], watermark]) if shard in appends else watermark
            for shard in range(self._context.spec.layout.shard_count)
        }

    async def _add_exchange(self) -> None:
        async with self._exchange_lock:
            if not self._clock.is_only_clock:
                # Hosts start and get confirmations together, and would queue at the reference.
                await asyncio.sleep(self._context.index % _STAGGER_SLOTS * _STAGGER_SECONDS)
            began_at = machine_clock.read_raw_time()
            exchange = await self._client.exchange_timestamps(_MAX_SAMPLE_COUNT)
            self._timeline.add_exchange(exchange)
            self._exchange_began_at = began_at
            self._exchanged_at = asyncio.get_running_loop().time()
            if self._exchanged_at >= self._saved_at + self._min_save_interval:
                self._saved_at = self._exchanged_at
                self._save_state()
            self._is_synchronized.set()

    def _start_timeline(self, spool_id: int, exchanges: RecordArray) -> None:
        context = self._context
        self._timeline = HostTimeline(context.spec.layout, context.index, self._clock.id, spool_id)
        self._timeline.exchanges, self._is_state_saved = exchanges, False
        self._save_state()

    def _save_state(self) -> None:
        try:
            if not self._is_state_saved:
                state = _EncoderState(self._clock.id, self._timeline.spool_id)
                replace_file(self._path, msgpack.encode(state), durable=False)
                self._is_state_saved = True
            save_exchanges(self._exchanges_path, self._clock.id, self._timeline.exchanges)
        except OSError as error:
            self._is_state_saved = False
            logger.warning("cannot write the clock's files in %s: %s", self._path.parent, error)


def _require_timed_records(records: RecordArray) -> RecordArray:
    """Return `records` in the one array type that the kernels are compiled for."""
    return np.require(records, TIMED_RECORD_DTYPE, ["C", "A", "W"]).view(TIMED_RECORD_DTYPE)
