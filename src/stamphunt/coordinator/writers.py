"""Closes the writers of dead client processes, and fences their writes.

Closing makes each intent without an outcome unknown, so it waits until the relay has journaled and
removed the writer's spool.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from stamphunt.agent.protocol import SELECT_DEAD_WRITERS
from stamphunt.audit.scheduler.routes import list_abandoned_hosts
from stamphunt.judge.client import HistoryClient
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.records import RecordKind, make_control_record
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.control import TargetControl
from stamphunt.transport.method import RpcError
from stamphunt.workload.closing_calls import STOP_CLOSING_WRITERS
from stamphunt.workload.late_writes import wait_for_late_writes
from stamphunt.workload.messages import LIST_SPOOLS

_INTERVAL_SECONDS = 1.0
_MAX_HOSTS_PER_SECOND = 40  # that are asked for dead writers
_CALL_TIMEOUT_SECONDS = 2.0
_SPOOL_POLL_SECONDS = 0.05
_RELAY_RESTART_SECONDS = 5.0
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
        host_count = self._context.spec.get_node_count("client")
        async with asyncio.TaskGroup() as group:
            while True:
                unsettled = await self._get_unsettled_writers() - self._fencing
                dead = await self._select_dead_writers(unsettled)
                for host_index, writers in (await self._select_drained_writers(dead)).items():
                    await self._append_records(RecordKind.WRITER_CLOSED, writers)
                    self._fencing.update(writers)
                    group.create_task(self._fence_writers(host_index, writers))
                await asyncio.sleep(max(_INTERVAL_SECONDS, host_count / _MAX_HOSTS_PER_SECOND))

    async def settle_closing_writers(self, addresses: list[int]) -> None:
        """Close and fence the writers of the closing probes that may still change `addresses`."""
        stopped_hosts = await self._stop_closing_writers()
        generation = await self._history.wait_for_judges()
        states = await self._history.get_block_states(np.array(addresses, np.int64), generation)
        stamps = states.select_blocks(np.flatnonzero(states.flags)).stamps
        if writers := set((stamps >> SEQUENCE_BITS).tolist()):
            await self._close_writers(
                writers & await self._get_unsettled_writers(), set(stopped_hosts)
            )

    async def list_killed_writers(self) -> set[int]:
        """Return the unsettled writers that are dead, or whose host is abandoned."""
        writers, hosts = await self._get_unsettled_writers(), self._list_hosts()
        lost = {item for item in writers if self._context.spec.get_writer_host(item) not in hosts}
        return lost.union(await self._select_dead_writers(writers - lost))

    async def settle_writers(self) -> None:
        """Close every writer after the load, and fence those that the store confirms quickly.

        No write follows, so a fence cannot change a block's legal contents any more. Without one,
        the audit waits out `late_write_window`, but only if a write is half applied.
        """
        stopped_hosts, _ = await asyncio.gather(
            self._stop_closing_writers(), self._wait_for_spools()
        )
        await self._history.wait_for_judges()
        writers = (await self._get_unsettled_writers()).difference(*stopped_hosts.values())
        await self._close_writers(writers, set(stopped_hosts))

    async def _stop_closing_writers(self) -> dict[int, list[int]]:
        """Return the writers with a running read, for each host that has confirmed the stop.

        An agent takes a closing probe's writer for dead.
        """
        stopped_hosts = {}

        async def stop_writers(host_index: int) -> None:
            with contextlib.suppress(RpcError):
                name, network = ProcessKind.BULK.get_name(host_index), self._context.network
                stopped_hosts[host_index] = await network.call(
                    name, STOP_CLOSING_WRITERS, None, _CALL_TIMEOUT_SECONDS
                )

        await asyncio.gather(*map(stop_writers, self._list_hosts()))
        return stopped_hosts

    def _list_hosts(self) -> set[int]:
        host_count = self._context.spec.get_node_count("client")
        return set(range(host_count)) - list_abandoned_hosts(self._faults)

    async def _close_writers(self, writers: set[int], stopped_hosts: set[int]) -> None:
        await self._append_records(RecordKind.WRITER_CLOSED, writers)
        if self._context.spec.contract.confirms_fences:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_FINAL_FENCE_TIMEOUT_SECONDS):
                    get_host = self._context.spec.get_writer_host
                    stopped = (writer for writer in writers if get_host(writer) in stopped_hosts)
                    dead = await self._select_dead_writers(stopped)
                    await asyncio.gather(*map(self._fence_writer, dead))

    async def _wait_for_spools(self) -> None:
        """Return once no relay that answers has a spool of a dead client."""
        await asyncio.gather(*map(self._wait_for_host_spools, self._list_hosts()))

    async def close_late_writers(self) -> None:
        """Close intents that were still in transit from a client host when the load ended."""
        while True:
            await asyncio.sleep(2 * _INTERVAL_SECONDS)
            writers = await self._get_unsettled_writers()
            await self._append_records(RecordKind.WRITER_CLOSED, writers)

    async def _get_unsettled_writers(self) -> set[int]:
        shards = range(self._context.spec.layout.shard_count)
        statuses = await asyncio.gather(*map(self._history.get_status, shards))
        return set[int]().union(*(status.unsettled_writers.tolist() for status in statuses))

    async def _select_dead_writers(self, writers: Iterable[int]) -> list[int]:
        """A writer on an unreachable machine is not known to be dead."""
        spec = self._context.spec
        by_agent: dict[str, list[int]] = defaultdict(list)
        for writer in writers:
            by_agent[spec.get_agent_name("client", spec.get_writer_host(writer))].append(writer)

        async def ask_agent(name: str) -> list[int]:
            try:
                return await self._context.network.call(
                    name, SELECT_DEAD_WRITERS, by_agent[name], _CALL_TIMEOUT_SECONDS
                )
            except RpcError:
                return []

        return [item for items in await asyncio.gather(*map(ask_agent, by_agent)) for item in items]

    async def _list_spools(self, host_index: int) -> list[int] | None:
        """Return None if the relay does not answer."""
        with contextlib.suppress(RpcError):
            name = ProcessKind.RELAY.get_name(host_index)
            return await self._context.network.call(name, LIST_SPOOLS, None, _CALL_TIMEOUT_SECONDS)
        return None

    async def _select_drained_writers(self, writers: Iterable[int]) -> dict[int, set[int]]:
        """Return, by host, the writers that are known to have no spool."""
        by_host: dict[int, set[int]] = defaultdict(set)
        for writer in writers:
            by_host[self._context.spec.get_writer_host(writer)].add(writer)
        replies = await asyncio.gather(*map(self._list_spools, by_host))
        return {
            host_index: drained
            for (host_index, candidates), spools in zip(by_host.items(), replies, strict=True)
            if spools is not None and (drained := candidates.difference(spools))
        }

    async def _wait_for_host_spools(self, host_index: int) -> None:
        loop = asyncio.get_running_loop()
        answered_at = loop.time()
        while loop.time() < answered_at + _RELAY_RESTART_SECONDS:
            if (writers := await self._list_spools(host_index)) is not None:
                if not await self._select_dead_writers(writers):
                    return
                answered_at = loop.time()
            await asyncio.sleep(_SPOOL_POLL_SECONDS)

    async def _fence_writers(self, host_index: int, writers: set[int]) -> None:
        if self._context.spec.contract.confirms_fences:
            await asyncio.gather(*map(self._fence_writer, writers))
        else:
            timeout = self._context.spec.scenario.workload.operation_timeout
            await wait_for_late_writes(self._faults, host_index, timeout)
            await self._append_records(RecordKind.WRITER_FENCED, writers)
        self._fencing -= writers

    async def _fence_writer(self, writer: int) -> None:
        while not await self._request_fence(writer):
            await asyncio.sleep(_INTERVAL_SECONDS / 4)
        await self._append_records(RecordKind.WRITER_FENCED, [writer])

    async def _request_fence(self, writer: int) -> bool:
        async with self._fence_slots:
            return await self._target.fence_session(writer)

    async def _append_records(self, kind: RecordKind, writers: Iterable[int]) -> None:
        if records := [make_control_record(kind, content=writer) for writer in writers]:
            await self._history.append_control(np.concatenate(records))
