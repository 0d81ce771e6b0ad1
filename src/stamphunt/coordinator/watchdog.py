"""Follows the judges, and notices when the checker's own services stay unavailable."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from stamphunt.coordinator.baseline import ShardStatusReader
from stamphunt.coordinator.phases import get_outage_timeout
from stamphunt.judge.client import HistoryClient, ShardStatus
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataStore
from stamphunt.runtime.context import NodeContext

_POLL_INTERVAL_SECONDS = 0.25
_MAX_POLLS_PER_SECOND = 400
_PING_INTERVAL_SECONDS = 5.0
_MIN_STABLE_SECONDS = 30.0  # between two outages, which otherwise belong to one series
_PING_KEY = "coordinator/ping"


class ServiceMonitor:
    """Waits for one service at a time, and says which one does not answer."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._last_error = ""
        self._get_time = asyncio.get_running_loop().time
        self._series_begin_time = self._outage_begin_time = self._outage_end_time = -math.inf
        self.wait_description = ""  # empty while the service answers promptly
        self.failure = ""  # set once a service has been unavailable for `timeout`

    def is_restarting_timeouts(self) -> bool:
        """Return whether a service has an outage that restarts the timeouts of other waits.

        Only the outages within `timeout` of a series' first one do. A service that keeps failing
        and returning, as a judge on a full disk does, would otherwise keep the run from ending.
        """
        is_early = self._outage_begin_time - self._series_begin_time < self._timeout
        return bool(self.wait_description) and is_early

    async def wait_for_service(self, name: str, request: Awaitable[object]) -> None:
        """Count in steps, so that a pause of this process does not use up the timeout."""
        task, seconds = asyncio.ensure_future(request), 0
        try:
            while not (await asyncio.wait([task], timeout=1))[0]:
                seconds += 1
                cause = f": {self._last_error}" if self._last_error else ""
                if seconds >= self._timeout:
                    self.failure = f"the checker's {name} did not answer for {seconds} s{cause}"
                    return
                if seconds > 1:
                    self._record_outage()
                    self.wait_description = (
                        f"waiting for the checker's {name} "
                        f"({seconds} of {self._timeout:.0f} s){cause}"
                    )
            task.result()
        finally:
            task.cancel()
            self.wait_description = self._last_error = ""

    async def wait_for_metadata(
        self, metadata: MetadataStore, read: Callable[[], Awaitable[object]] | None = None
    ) -> None:
        """Ping with a write, and then `read`: etcd still serves reads during a quota alarm."""

        def note_error(error: Exception) -> None:
            self._last_error = str(error)

        async def access_store() -> None:
            await retry_until_available(lambda: metadata.put(_PING_KEY, b""), note_error)
            if read is not None:
                await read()

        await self.wait_for_service("metadata store", access_store())

    def _record_outage(self) -> None:
        now = self._get_time()
        if not self.wait_description:
            self._outage_begin_time = now
        if now - self._outage_end_time > _MIN_STABLE_SECONDS:
            self._series_begin_time = now
        self._outage_end_time = now


class Watchdog:
    def __init__(self, context: NodeContext, history: HistoryClient) -> None:
        self._context = context
        self._history = history
        self._get_time = asyncio.get_running_loop().time
        self._refreshed_at = self._get_time()
        self.reader = ShardStatusReader(context, history)
        self.service_monitor = ServiceMonitor(get_outage_timeout(context.spec))
        self.shards: list[ShardStatus] = []
        self.lost_shards: set[int] = set()  # where records are lost

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._ping_services())
            while True:
                await self.refresh_shards()
                await asyncio.sleep(self._get_poll_interval())

    async def refresh_shards(self) -> None:
        shards = range(self._context.spec.layout.shard_count)
        self.shards = await self.reader.read_statuses()
        self.lost_shards.update(index for index in shards if self.shards[index].history_lost)
        self._refreshed_at = self._get_time()

    def get_lag_seconds(self) -> float:
        """Return the largest judge lag. It grows while a judge does not answer."""
        silence = self._get_time() - self._refreshed_at - self._get_poll_interval()
        return max((shard.lag_seconds for shard in self.shards), default=0.0) + max(0.0, silence)

    def _get_poll_interval(self) -> float:
        return max(_POLL_INTERVAL_SECONDS, len(self.shards) / _MAX_POLLS_PER_SECOND)

    async def _ping_services(self) -> None:
        service_monitor = self.service_monitor
        requests = {"journal": self._history.take_generation, "judges": self.refresh_shards}
        while not service_monitor.failure:
            await asyncio.sleep(_PING_INTERVAL_SECONDS)
            await service_monitor.wait_for_metadata(self._context.metadata)
            for name, send_request in requests.items():
                if not service_monitor.failure:
                    await service_monitor.wait_for_service(name, send_request())
