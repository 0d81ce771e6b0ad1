"""Follows the judges, and gives up when the checker's own services stay unavailable."""

import asyncio
import time

from stamphunt.judge.client import HistoryClient, ShardStatus
from stamphunt.metadata.retry import retry_until_available
from stamphunt.runtime.context import NodeContext

_POLL_INTERVAL_SECONDS = 0.25
_PROBE_INTERVAL_SECONDS = 5.0
_OUTAGE_MARGIN_SECONDS = 120.0


class CheckerUnavailableError(Exception):
    """The journal, the judges or the metadata store did not come back."""


class HistoryWatch:
    def __init__(self, context: NodeContext, history: HistoryClient) -> None:
        self._context = context
        self._history = history
        self._refreshed_at = time.monotonic()
        self.shards: list[ShardStatus] = []
        self.history_lost = False
        self.failure = ""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._probe_services())
            while True:
                await self.refresh()
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def refresh(self) -> None:
        shards = range(self._context.spec.layout.shard_count)
        self.shards = await asyncio.gather(*map(self._history.get_status, shards))
        self.history_lost |= any(shard.history_lost for shard in self.shards)
        self._refreshed_at = time.monotonic()

    def get_lag_seconds(self) -> float:
        """Return the largest judge lag. It grows while a judge does not answer."""
        silence = time.monotonic() - self._refreshed_at - _POLL_INTERVAL_SECONDS
        return max((shard.lag_seconds for shard in self.shards), default=0.0) + max(0.0, silence)

    async def _probe_services(self) -> None:
        durations = [fault.duration for fault in self._context.spec.scenario.faults]
        limit = _OUTAGE_MARGIN_SECONDS + max((d for d in durations if d != "forever"), default=0)
        metadata = self._context.metadata
        probes = {
            "metadata store": lambda: retry_until_available(lambda: metadata.get("probe")),
            "journal": self._history.take_generation,
            "judges": self.refresh,
        }
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            for name, probe in probes.items():
                try:
                    await asyncio.wait_for(probe(), limit)
                except TimeoutError:
                    self.failure = f"the checker's {name} did not answer for {limit:g} s"
                    raise CheckerUnavailableError(self.failure) from None
