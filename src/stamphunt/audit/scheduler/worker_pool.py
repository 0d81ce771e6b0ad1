"""Runs comparisons on the audit workers, and sums up what they have read."""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import Callable

from stamphunt.audit.protocol import POLL_SECONDS, Handle
from stamphunt.audit.worker import protocol
from stamphunt.audit.worker.protocol import ComparisonRequest, ComparisonResult
from stamphunt.audit.worker.sources import ReadStatistics, SourceError, create_handle
from stamphunt.judge.protocol import PING
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RpcError
from stamphunt.transport.task_set import TaskSet

logger = logging.getLogger(__name__)

_FIRST_TIMEOUT_SECONDS = POLL_SECONDS + 3.0
_FAILED_WORKER_PAUSE_SECONDS = 10.0
_MIN_ATTEMPTS = 3


class WorkerPool:
    def __init__(self, context: NodeContext) -> None:
        self._network = context.network
        self._workers = range(context.spec.get_node_count("checker"))
        self._running_counts: Counter[int] = Counter()
        self._started_counts: Counter[int] = Counter()
        self._failed_at: dict[int, float] = {}  # until the worker answers again
        self._probed_at: dict[int, float] = {}
        self._tasks = TaskSet()
        self.statistics = ReadStatistics()  # of the replicas; the read-back is not counted

    async def run_comparison(
        self,
        request: ComparisonRequest,
        slot: int | None = None,
        on_read: Callable[[], None] = lambda: None,
    ) -> ComparisonResult:
        """Raises SourceError, or RpcError if every worker has failed.

        The comparison replaces an earlier one with its `slot`, also that of a dead coordinator.
        """
        attempt = 0
        while True:
            worker, handle = self._select_worker(), create_handle(slot)
            timeout = _FIRST_TIMEOUT_SECONDS * 2 ** min(attempt, 3)
            self._running_counts[worker] += 1
            self._started_counts[worker] += 1
            try:
                return await self._follow_comparison(worker, handle, request, timeout, on_read)
            except asyncio.CancelledError:
                self._tasks.start_task(self._cancel_comparison(worker, handle))
                raise
            except RpcError as error:
                logger.info("audit worker %d failed: %s", worker, error)
                now = asyncio.get_running_loop().time()
                self._failed_at[worker] = self._probed_at[worker] = now
                attempt += 1
                if attempt >= max(len(self._workers), _MIN_ATTEMPTS):
                    raise
            finally:
                self._running_counts[worker] -= 1

    def _select_worker(self) -> int:
        """A lost worker is always the least busy, so only a ping may bring it back."""
        now = asyncio.get_running_loop().time()
        for worker in self._failed_at:
            if now >= self._probed_at[worker] + _FAILED_WORKER_PAUSE_SECONDS:
                self._probed_at[worker] = now
                self._tasks.start_task(self._probe_worker(worker))
        return min(
            self._workers,
            key=lambda worker: (
                self._failed_at.get(worker, -math.inf),
                self._running_counts[worker],
                self._started_counts[worker],
            ),
        )

    async def _probe_worker(self, worker: int) -> None:
        with contextlib.suppress(RpcError):
            name = ProcessKind.JUDGE.get_name(worker)
            await self._network.call(name, PING, None, _FIRST_TIMEOUT_SECONDS)
            self._failed_at.pop(worker, None)

    async def _follow_comparison(
        self,
        worker: int,
        handle: Handle,
        request: ComparisonRequest,
        timeout: float,
        on_read: Callable[[], None],
    ) -> ComparisonResult:
        name, call = ProcessKind.JUDGE.get_name(worker), self._network.call
        counted = ReadStatistics()
        status = await call(name, protocol.START_COMPARISON, (handle, request), timeout)
        while True:
            if status.statistics.read_bytes != counted.read_bytes:
                on_read()
            if not request.plan.is_read_back:
                self._add_statistics(status.statistics, counted)
            counted = status.statistics
            if status.failure:
                raise SourceError(status.failure.message, status.failure.source_index)
            if status.result:
                return status.result
            status = await call(name, protocol.POLL_COMPARISON, handle, timeout)

    def _add_statistics(self, current: ReadStatistics, counted: ReadStatistics) -> None:
        total = self.statistics
        total.traffic.byte_count += current.traffic.byte_count - counted.traffic.byte_count
        total.sources_without_holes |= current.sources_without_holes
        for server, byte_count in current.read_bytes.items():
            total.read_bytes[server] += byte_count - counted.read_bytes.get(server, 0)

    async def _cancel_comparison(self, worker: int, handle: Handle) -> None:
        name = ProcessKind.JUDGE.get_name(worker)
        with contextlib.suppress(RpcError):  # then the comparison expires
            await self._network.call(
                name, protocol.CANCEL_COMPARISON, handle, _FIRST_TIMEOUT_SECONDS
            )
