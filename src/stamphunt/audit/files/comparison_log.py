"""Journals the coordinator's comparisons of ended scripts, for the heal rule's accounts."""

import asyncio
import math
from collections.abc import Callable
from typing import NoReturn

from stamphunt.audit.observer.protocol import has_observers
from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NANOSECONDS_PER_SECOND, NO_CLOCK
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.files.entries import ScriptEntry
from stamphunt.judge.heal.deadlines import compute_resolution, convert_seconds
from stamphunt.judge.heal.reports import GET_OPEN_SCRIPTS
from stamphunt.judge.heal.scripts import ScriptComparisons, ScriptRead
from stamphunt.model.fault_log import Instant
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results

_SHARD = 0  # whose log has the comparisons of all scripts
_INTERVAL_SECONDS = 0.25


class ComparisonLog:
    """Times are run seconds. Those stop while no coordinator runs."""

    def __init__(self, context: NodeContext, history: HistoryClient, faults: FaultView) -> None:
        spec = context.spec
        self._history = history
        self._faults = faults
        self._clock = ClockClient(context, NO_CLOCK)
        self._is_enabled = has_observers(spec) and not context.is_verify
        self._is_enabled &= spec.layout.script_shard_count > 0
        window = convert_seconds(spec.contract.heal_window)
        self._max_age = (window + compute_resolution(window)) / NANOSECONDS_PER_SECOND
        self._reads: list[ScriptRead] = []
        self._match_count = 0
        self._compared_seconds: dict[int, float] = {}
        self._has_news = False
        self._predecessor = ScriptComparisons()  # its last message
        self._stopped_seconds = 0.0  # between the predecessor and this process
        self._tick_seconds = self._pause_end_seconds = -math.inf
        self.is_restored = asyncio.Event()  # it stays clear if no copy is compared during the load

    async def run(self, resume_scripts: Callable[[list[ScriptEntry]], None]) -> None:
        """`resume_scripts` gets those whose obligations a predecessor has left open."""
        if not self._is_enabled:
            return
        position = (await self._history.take_generation())[_SHARD] + 1
        self._predecessor, entries = await self._history.call(
            _SHARD, GET_OPEN_SCRIPTS, (_SHARD, position)
        )
        if self._predecessor.created_at.time:
            _, origins = await self._measure_origins()
            stopped = max(origins[1] - self._predecessor.origins[0], 0)
            self._stopped_seconds = stopped / NANOSECONDS_PER_SECOND
        self._compared_seconds = dict(self._predecessor.compared_seconds)
        resume_scripts(entries)
        self.is_restored.set()
        await gather_results([self._append_forever(), self._detect_pauses()])

    def compute_end_time(self, entry: ScriptEntry, is_inherited: bool) -> float:
        """`is_inherited` says that `entry` was in its log before this process began to read it."""
        return entry.seconds - is_inherited * self._stopped_seconds

    def record_match(self, shard: int, entry: ScriptEntry, is_inherited: bool) -> bool:
        """Count a first comparison that found all copies right, unless it was late.

        Return False if it needs an obligation, because it waited for an outage of the coordinator
        that was longer than a heal window. Otherwise a late one is outside the sample.
        """
        if is_inherited and entry.seconds <= self._predecessor.compared_seconds.get(shard, -1):
            return True
        self._tick()
        if self._tick_seconds <= self.compute_end_time(entry, is_inherited) + self._max_age:
            self._match_count += 1
            return True
        is_delayed = is_inherited and self._stopped_seconds > self._max_age
        return not is_delayed and entry.seconds > self._pause_end_seconds

    def record_progress(self, shard: int, entries: list[ScriptEntry]) -> None:
        """A successor does not count the scripts of `shard` up to `entries` again."""
        if entries or shard not in self._compared_seconds:
            seconds = [self._compared_seconds.get(shard, -1), *(item.seconds for item in entries)]
            self._compared_seconds[shard], self._has_news = max(seconds), True

    def record_read(self, read: ScriptRead) -> None:
        self._reads.append(read)
        self._has_news = True

    def _tick(self) -> None:
        previous, self._tick_seconds = self._tick_seconds, self._faults.get_time()
        if -math.inf < previous < self._tick_seconds - self._max_age:
            self._pause_end_seconds = self._tick_seconds

    async def _detect_pauses(self) -> NoReturn:
        while True:
            self._tick()
            await asyncio.sleep(_INTERVAL_SECONDS)

    async def _append_forever(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            if self._has_news:
                now, origins = await self._measure_origins()
                comparisons = ScriptComparisons(
                    now, origins, self._reads, self._match_count, self._compared_seconds
                )
                records = encode_message(MessageType.SCRIPT_COMPARISONS, comparisons)
                self._reads, self._match_count, self._has_news = [], 0, False
                await self._history.append_records(_SHARD, records)

    async def _measure_origins(self) -> tuple[Instant, tuple[int, int]]:
        """Return the reference time, and its bounds at run second 0."""
        sent_seconds = self._faults.get_time()
        exchange = await self._clock.exchange_timestamps()
        if self._faults.get_time() > sent_seconds + _INTERVAL_SECONDS:  # as after a failover
            sent_seconds = self._faults.get_time()
            exchange = await self._clock.exchange_timestamps()
        received_seconds = self._faults.get_time()
        time = exchange.reference_time
        origins = time - convert_seconds(received_seconds), time - convert_seconds(sent_seconds)
        return Instant(time, exchange.epoch), origins
