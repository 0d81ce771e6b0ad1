"""Closes the operations of dead client processes, and fences their writes."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from stamphunt.agent.protocol import SELECT_DEAD_WRITERS
from stamphunt.judge.client import HistoryClient
from stamphunt.model.records import RecordKind, make_control_record
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.control import TargetControl
from stamphunt.transport.method import RpcError

_INTERVAL_SECONDS = 1.0
_FINAL_FENCE_TIMEOUT_SECONDS = 5.0
_CONCURRENT_FENCE_COUNT = 32


class WriterReaper:
    def __init__(
        self, context: NodeContext, history: HistoryClient, target: TargetControl, faults: FaultView
    ) -> None:
        self._context = context
        self._history = history
        self._target = target
        self._faults = faults
        self._fencing: set[int] = set()
        self._fence_slots = asyncio.Semaphore(_CONCURRENT_FENCE_COUNT)

    async def run(self) -> None:
        """Close and fence writers as they die, during the load."""
        async with asyncio.TaskGroup() as group:
            while True:
                unsettled = await self._get_unsettled_writers() - self._fencing
                dead = await self._select_dead_writers(unsettled)
                await self._append_records(RecordKind.WRITER_CLOSED, dead)
                self._fencing.update(dead)
                for writer in dead:
                    group.create_task(self._fence_writer(writer))
                await asyncio.sleep(_INTERVAL_SECONDS)

    async def settle_writers(self) -> None:
        """Close every writer after the load, and fence those that the store confirms quickly.

        No write follows, so a fence cannot change a block's legal contents any more. It only saves
        the audit a second heal window, which is not worth waiting out `late_write_window`.
        """
        await self._history.wait_for_judges()
        writers = await self._get_unsettled_writers()
        await self._append_records(RecordKind.WRITER_CLOSED, writers)
        if self._context.spec.contract.confirms_fences:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_FINAL_FENCE_TIMEOUT_SECONDS):
                    dead = await self._select_dead_writers(writers)
                    await asyncio.gather(*map(self._fence_writer, dead))

    async def close_late_writers(self) -> None:
        """Close intents that were still in transit from a client host when the load ended."""
        while True:
            await asyncio.sleep(2 * _INTERVAL_SECONDS)
            writers = await self._get_unsettled_writers()
            await self._append_records(RecordKind.WRITER_CLOSED, writers)

    async def _get_unsettled_writers(self) -> set[int]:
        shards = range(self._context.spec.layout.shard_count)
        statuses = await asyncio.gather(*map(self._history.get_status, shards))
        return {int(writer) for status in statuses for writer in status.unsettled_writers}

    async def _select_dead_writers(self, writers: Iterable[int]) -> list[int]:
        """A writer on an unreachable machine is not known to be dead."""
        spec = self._context.spec
        by_agent: dict[str, list[int]] = defaultdict(list)
        for writer in writers:
            by_agent[spec.get_agent_name("client", spec.get_writer_host(writer))].append(writer)

        async def ask_agent(name: str) -> list[int]:
            try:
                return await self._context.network.call(
                    name, SELECT_DEAD_WRITERS, by_agent[name], 2
                )
            except RpcError:
                return []

        return [item for items in await asyncio.gather(*map(ask_agent, by_agent)) for item in items]

    async def _fence_writer(self, writer: int) -> None:
        if self._context.spec.contract.confirms_fences:
            while not await self._request_fence(writer):
                await asyncio.sleep(_INTERVAL_SECONDS / 4)
        else:
            await self._wait_for_late_write_window()
        await self._append_records(RecordKind.WRITER_FENCED, [writer])
        self._fencing.discard(writer)

    async def _request_fence(self, writer: int) -> bool:
        async with self._fence_slots:
            return await self._target.fence_session(writer)

    async def _wait_for_late_write_window(self) -> None:
        """The window restarts after every fault of the store or of a client host."""
        window = self._context.spec.contract.late_write_window or 0.0
        start = self._faults.get_time()
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            now = self._faults.get_time()
            for event in self._faults.get_events():
                if event.role in ("server", "metadata", "client"):
                    start = max(start, now if event.end_seconds is None else event.end_seconds)
            if now > start + window:
                return

    async def _append_records(self, kind: RecordKind, writers: Iterable[int]) -> None:
        if records := [make_control_record(kind, content=writer) for writer in writers]:
            await self._history.append_control(np.concatenate(records))
