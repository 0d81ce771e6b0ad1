"""Opens and closes the heal rule's period in every shard's log, and collects its results.

No wait here can end a run: what a shard has not decided by then is unobserved.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from operator import attrgetter
from typing import NoReturn

from stamphunt.audit.observer.protocol import has_observers
from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NO_CLOCK
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.heal.records import ObservationPeriod
from stamphunt.judge.heal.reports import GET_HEAL_REPORT, HealReport, HealTotals
from stamphunt.model.fault_log import Instant
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.model.obligations import HealsByAction, Obligations
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import RpcError

_POLL_SECONDS = 1.0
_SETTLE_POLL_SECONDS = 0.1
_SETTLE_TIMEOUT_SECONDS = 4.0  # a deadline's reads, and the fault watermark after them
_END_TIMEOUT_SECONDS = 15.0  # a silent client host holds the judges up for 10 s


class HealAccounts:
    def __init__(
        self, context: NodeContext, journal: JournalClient, history: HistoryClient
    ) -> None:
        self._spec = spec = context.spec
        self._journal = journal
        self._history = history
        self._clock = ClockClient(context, NO_CLOCK)
        self._shards = range(spec.layout.shard_count)
        self.totals = HealTotals(len(self._shards), spec.continuation_index)
        self._is_enabled = has_observers(spec) and not context.is_verify

    def compute_accounts(self, is_final: bool) -> Obligations:
        """There are none if no replica is read during the load."""
        return self.totals.compute_accounts(is_final) if self._is_enabled else {}

    def get_heals_by_action(self) -> HealsByAction:
        return dict(self.totals.heals_by_action)

    async def begin_period(self) -> None:
        """Call it after the prefill. A repeated call has no effect."""
        if self._is_enabled:
            await self._append_period(is_open=True)

    async def run(self) -> None:
        """No shard waits for another one."""

        async def follow_shard(shard: int) -> NoReturn:
            while True:
                await asyncio.sleep(_POLL_SECONDS)
                with contextlib.suppress(RpcError):
                    await self._fetch_report(shard)

        await gather_results(map(follow_shard, self._shards if self._is_enabled else ()))

    async def end_period(self) -> None:
        """Call it before the closing probes, whose records have no times."""
        if not self._is_enabled or all(report.is_final for report in self.totals.reports):
            return
        async with _give_up_after(_SETTLE_TIMEOUT_SECONDS):
            await self._poll_reports(attrgetter("is_settled"))
        async with _give_up_after(_END_TIMEOUT_SECONDS):
            await self._poll_reports(attrgetter("is_final"), await self._append_period(False) + 1)

    async def _poll_reports(
        self, predicate: Callable[[HealReport], bool], min_position: int = 0
    ) -> None:
        await self._fetch_reports(min_position)
        while not all(map(predicate, self.totals.reports)):
            await asyncio.sleep(_SETTLE_POLL_SECONDS)
            await self._fetch_reports()

    async def _append_period(self, is_open: bool) -> int:
        exchange, contract = await self._clock.exchange_timestamps(), self._spec.contract
        now = Instant(exchange.reference_time, exchange.epoch)
        period = ObservationPeriod(
            self._spec.continuation_index,
            is_open,
            now,
            contract.heal_window,
            contract.replica_count,
            self._spec.scenario.verdict.max_stall_fraction,
        )
        records = encode_message(MessageType.OBSERVATION_PERIOD, period, now.time)
        await gather_results(self._journal.append(shard, records) for shard in self._shards)
        return now.time

    async def _fetch_reports(self, min_position: int = 0) -> None:
        await gather_results(self._fetch_report(shard, min_position) for shard in self._shards)

    async def _fetch_report(self, shard: int, min_position: int = 0) -> None:
        totals, first_index = self.totals, self.totals.next_indexes[shard]
        report = await self._history.call(
            shard, GET_HEAL_REPORT, (shard, min_position, first_index)
        )
        if first_index == totals.next_indexes[shard] and not totals.reports[shard].is_final:
            totals.add_report(shard, report)


@contextlib.asynccontextmanager
async def _give_up_after(seconds: float) -> AsyncIterator[None]:
    with contextlib.suppress(TimeoutError, RpcError):
        async with asyncio.timeout(seconds):
            yield
