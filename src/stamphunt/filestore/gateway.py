"""The process `gateway-N`: batches the operations of a host's sessions to the primaries."""

import asyncio
import random
import time
from collections import deque
from contextlib import suppress
from typing import NamedTuple

from stamphunt.filestore.failure_detector import query_server, wait_for_event
from stamphunt.filestore.membership import Membership, MembershipTable
from stamphunt.filestore.messages import (
    COMPLETE,
    EXECUTE,
    LOCATE,
    MAX_PAYLOAD_BYTES,
    MAX_READ_BYTES,
    SUBMIT,
    WAIT_UNTIL_CONNECTED,
    GroupLeader,
    GroupLeaderRequest,
    Kind,
    Result,
    Status,
    StoreOperation,
)
from stamphunt.filestore.topology import GroupTopology, get_server_name
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.latency import AdaptiveTimeout
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import ConnectError, RpcError

_CONNECT_TIMEOUT_SECONDS = 1.0
# Without a reply, before the other replicas are asked for the primary. It grows with the latency,
# because those queries add load; see journal/scale-suspicion.md.
_SUSPICION_SECONDS = 0.2
_REPLY_TIMEOUT_SECONDS = 30.0
_RETRY_TIMEOUT_SECONDS = 5.0  # after this, an operation that must be sent again fails instead
_MIN_LOCATE_SECONDS = 0.05
_MAX_LOCATE_SECONDS = 0.5
_MIN_RELOAD_INTERVAL_SECONDS = 0.25
_MAX_RELOADS_PER_SECOND = 100  # of one group's membership, by all gateways together
# After the last reply. Otherwise an idle host would get the error long after the fault has healed.
_WRITE_ERROR_SECONDS = 1.0
_MAX_BATCH_OPERATIONS = 4096
_LATENCY_MARGIN = 1.25  # a factor on the mean, for the variation between batches
_LATENCY_SAMPLE_WEIGHT = 0.25
_WARM_UP_SECONDS = 2.0
_WARM_UP_SECONDS_PER_SERVER = 0.05


class _PendingOperation(NamedTuple):
    operation: StoreOperation
    session: Connection
    retry_deadline: float


class _GroupRoute:
    """The queue of one group. One batch is in flight, so batches grow with the load."""

    def __init__(
        self,
        context: NodeContext,
        topology: GroupTopology,
        group_index: int,
        timeout: AdaptiveTimeout,
    ) -> None:
        self._suspicion_timeout = timeout
        self._network = context.network
        self._block_size = context.spec.layout.block_size
        self._memberships = MembershipTable(context.metadata, topology)
        self._group_index = group_index
        self._members = topology.initial_groups[group_index]
        self._reload: asyncio.Task[Membership | None] | None = None
        self._reload_time = 0.0
        host_count = context.spec.scenario.workload.host_count
        self._reload_interval = max(
            _MIN_RELOAD_INTERVAL_SECONDS, host_count / _MAX_RELOADS_PER_SECOND
        )
        self._epoch, self._primary = 0, self._members[0]
        self._connection: Connection | None = None
        self._reply: asyncio.Future[list[Result]] | None = None
        self._has_write_error = False
        self._reply_time = 0.0  # of the last batch that needed no retry
        self._mean_latency = self._previous_latency = 0.0
        self._watcher: asyncio.Task[None] | None = None
        self.queue: deque[_PendingOperation] = deque()
        self.has_queued = asyncio.Event()

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        locate_seconds = _MIN_LOCATE_SECONDS
        while True:
            await self.has_queued.wait()
            batch = self._take_batch()
            timer = loop.call_later(self._suspicion_timeout.seconds, self._start_watcher)
            sent_at = loop.time()
            results = await self._send_batch([entry.operation for entry in batch])
            timer.cancel()
            if self._watcher is not None:
                self._watcher.cancel()
                self._watcher = None
            retries = _complete_entries(batch, results)
            if retries:
                self.queue.extendleft(reversed(retries))
                self._expire_entries()
                await self._locate_primary(locate_seconds)
                locate_seconds = min(2 * locate_seconds, _MAX_LOCATE_SECONDS)
            else:
                locate_seconds, self._reply_time = _MIN_LOCATE_SECONDS, loop.time()
                latency = loop.time() - sent_at
                self._suspicion_timeout.add_sample(latency)
                # One slow batch has spanned an outage, and is no sign of overload.
                sample, self._previous_latency = min(latency, self._previous_latency), latency
                self._mean_latency += _LATENCY_SAMPLE_WEIGHT * (sample - self._mean_latency)
                self._shed_entries()
            if not self.queue:
                self.has_queued.clear()

    def _take_batch(self) -> list[_PendingOperation]:
        batch: list[_PendingOperation] = []
        read_bytes = written_bytes = 0
        while self.queue and len(batch) < _MAX_BATCH_OPERATIONS:
            operation = self.queue[0].operation
            written_bytes += len(operation.data)
            if operation.kind is not Kind.WRITE:
                read_bytes += operation.block_count * self._block_size
            if batch and (written_bytes > MAX_PAYLOAD_BYTES or read_bytes > MAX_READ_BYTES):
                break
            batch.append(self.queue.popleft())
        return batch

    async def _send_batch(self, operations: list[StoreOperation]) -> list[Result]:
        if self._connection is not None and self._connection.is_closed:
            self._connection, self._has_write_error = None, True
        # As after a failed writeback in a file system, a lost connection fails the next writes
        # even if none was in flight. So a killed primary causes unknown writes at any load.
        idle_seconds = asyncio.get_running_loop().time() - self._reply_time
        self._has_write_error &= idle_seconds < _WRITE_ERROR_SECONDS
        if self._has_write_error and any(op.kind is Kind.WRITE for op in operations):
            return self._fail_batch(operations)
        if self._connection is None:
            primary = self._primary
            try:
                # The attempt goes on after the timeout, so a slow handshake is never repeated.
                async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                    self._connection = await self._network.get_connection(get_server_name(primary))
            except (ConnectError, TimeoutError):
                return [Result(operation.id, Status.RETRY) for operation in operations]
            if primary != self._primary:
                self._disconnect()
                return [Result(operation.id, Status.RETRY) for operation in operations]
        try:
            self._reply = self._connection.call(EXECUTE, operations, _REPLY_TIMEOUT_SECONDS)
            return await self._reply
        except RpcError:
            self._disconnect()
            self._has_write_error = True
            return self._fail_batch(operations)

    def _fail_batch(self, operations: list[StoreOperation]) -> list[Result]:
        """A write that may have reached a primary is never sent again."""
        results = []
        for operation in operations:
            is_write = operation.kind in (Kind.WRITE, Kind.FILE_CHANGE)
            self._has_write_error &= not is_write
            results.append(Result(operation.id, Status.UNKNOWN if is_write else Status.RETRY))
        return results

    def _disconnect(self) -> None:
        """Give up the batch in flight. Other routes share the connection, so it stays open."""
        self._connection = None
        if self._reply is not None and not self._reply.done():
            self._reply.set_exception(RpcError("the group has a new primary"))

    def _expire_entries(self) -> None:
        now = time.monotonic()
        expired = []
        while self.queue and self.queue[0].retry_deadline < now:
            expired.append(self.queue.popleft())
        _fail_entries(expired)

    def _shed_entries(self) -> None:
        """Fail the queued operations whose reply would arrive after their deadline.

        Otherwise an overloaded group does only work that has timed out. An operation that finds
        the route idle is always sent, which keeps the mean latency current.
        """
        reply_time = time.monotonic() + _LATENCY_MARGIN * self._mean_latency
        if late := [entry for entry in self.queue if entry.operation.deadline < reply_time]:
            self.queue = deque(e for e in self.queue if e.operation.deadline >= reply_time)
            _fail_entries(late)

    def _start_watcher(self) -> None:
        self._watcher = asyncio.create_task(self._watch_primary())

    async def _watch_primary(self) -> None:
        while True:
            await self._locate_primary(2 * _MAX_LOCATE_SECONDS)

    async def _locate_primary(self, wait_seconds: float) -> None:
        """Return when a replica knows a later epoch, or after `wait_seconds`."""
        request = GroupLeaderRequest(self._group_index, self._epoch, wait_seconds)
        has_new_epoch, failed_members = asyncio.Event(), set()

        def observe_leader(leader: GroupLeader) -> None:
            if leader.epoch > self._epoch:
                if leader.server_index != self._primary:
                    self._has_write_error |= bool(self._connection and self._connection.is_closed)
                    self._disconnect()
                self._epoch, self._primary = leader.epoch, leader.server_index
                has_new_epoch.set()

        async def query_member(index: int) -> None:
            if leader := await query_server(self._network, index, LOCATE, request):
                observe_leader(leader)
                return
            # A primary seals two members, so the others know it unless several are down or moved.
            failed_members.add(index)
            if len(failed_members) > 1 and (membership := await self._reload_membership()):
                observe_leader(GroupLeader(membership.epoch, membership.primary))

        queries = [asyncio.create_task(query_member(index)) for index in self._members]
        try:
            await wait_for_event(has_new_epoch, wait_seconds)
        finally:
            for query in queries:
                query.cancel()

    async def _reload_membership(self) -> Membership | None:
        """Share one query of the metadata store among the callers of a short period."""

        async def load_membership() -> Membership | None:
            try:
                membership = await self._memberships.load_membership(self._group_index)
            except MetadataUnavailableError:
                return None
            self._members = membership.list_participants()
            return membership

        now = time.monotonic()
        if self._reload is None or (self._reload.done() and now > self._reload_time):
            self._reload = asyncio.create_task(load_membership())
            self._reload_time = now + self._reload_interval
        return await asyncio.shield(self._reload)


def _complete_entries(
    entries: list[_PendingOperation], results: list[Result]
) -> list[_PendingOperation]:
    """Send the final results to their sessions, and return the entries to send again."""
    retries = []
    completions: dict[Connection, list[Result]] = {}
    for entry, result in zip(entries, results, strict=True):
        if result.status is Status.RETRY:
            retries.append(entry)
        else:
            completions.setdefault(entry.session, []).append(result)
    for session, session_results in completions.items():
        session.notify(COMPLETE, session_results)
    return retries


def _fail_entries(entries: list[_PendingOperation]) -> None:
    _complete_entries(entries, [Result(entry.operation.id, Status.UNKNOWN) for entry in entries])


async def _connect_to_servers(context: NodeContext) -> None:
    """Do a cluster's TLS handshakes before the load, two at a time."""
    if len(context.spec.machine_names) == 1:
        return
    indexes = list(range(len(context.spec.server_names)))
    random.shuffle(indexes)
    queue = deque(indexes)

    async def connect_next() -> None:
        while queue:
            index = queue.popleft()
            try:
                await context.network.get_connection(get_server_name(index))
            except ConnectError:
                queue.append(index)
                await asyncio.sleep(_MIN_LOCATE_SECONDS)

    with suppress(TimeoutError):
        async with asyncio.timeout(_WARM_UP_SECONDS + _WARM_UP_SECONDS_PER_SERVER * len(indexes)):
            await asyncio.gather(connect_next(), connect_next())


async def run_gateway(context: NodeContext) -> None:
    timeout = AdaptiveTimeout(_SUSPICION_SECONDS / 2, _SUSPICION_SECONDS)
    topology = GroupTopology(context.spec)
    routes = [_GroupRoute(context, topology, i, timeout) for i in range(topology.group_count)]

    def enqueue_operations(operations: list[StoreOperation], session: Connection) -> None:
        deadline = time.monotonic() + _RETRY_TIMEOUT_SECONDS
        for operation in operations:
            route = routes[operation.group_index]
            route.queue.append(_PendingOperation(operation, session, deadline))
            route.has_queued.set()

    async def wait_until_connected(_: None, __: Connection) -> None:
        await connecting

    connecting = asyncio.create_task(_connect_to_servers(context))
    context.network.register(SUBMIT, enqueue_operations)
    context.network.register(WAIT_UNTIL_CONNECTED, wait_until_connected)
    context.metrics.add_gauge(
        "filestore_queued_operations",
        "Operations that wait in the gateway",
        lambda: sum(len(route.queue) for route in routes),
    )
    async with asyncio.TaskGroup() as tasks:
        for route in routes:
            tasks.create_task(route.run())
