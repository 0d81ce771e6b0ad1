"""Appending to and reading from the journal, across leader changes."""

import asyncio
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct

from stamphunt.journal.errors import HistoryLostError
from stamphunt.journal.protocol import (
    APPEND,
    LOCATE,
    LOCATE_WAIT_SECONDS,
    READ,
    AppendRequest,
    LocateRequest,
    ReadRequest,
    ReadResponse,
    get_node_name,
)
from stamphunt.model.arrays import RecordArray
from stamphunt.model.records import RECORD_DTYPE, RECORD_SIZE
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.latency import AdaptiveTimeout
from stamphunt.transport.connection import MAX_FRAME_BYTES, Connection
from stamphunt.transport.method import RemoteError, RpcError

__all__ = ["HistoryLostError", "JournalClient", "LogChunk"]

MAX_APPEND_BYTES = MAX_FRAME_BYTES - 4096
DEFAULT_MAX_RECORDS = 1 << 16

_MAX_REQUESTS_IN_FLIGHT = 4
_COALESCED_BYTES = 256 << 10
# A leader that is silent for this long keeps its requests, but the client looks for a successor.
# A search asks every node, so for appends the time grows with their latency; see
# journal/scale-suspicion.md.
_STALL_SECONDS = 0.2
_MAX_POLL_SECONDS = 0.5
_RETRY_SECONDS = 0.05


class LogChunk(NamedTuple):
    position: int
    records: RecordArray
    committed_position: int  # at least this many records are committed
    age_seconds: float  # since the first record was committed; 0 if unknown


class JournalClient:
    def __init__(self, context: NodeContext) -> None:
        shard_count = context.spec.layout.journal_shard_count
        stall_timeout = AdaptiveTimeout(_STALL_SECONDS / 2, _STALL_SECONDS)
        self._shards = [_ShardClient(context, shard, stall_timeout) for shard in range(shard_count)]

    def append(self, shard: int, records: RecordArray) -> asyncio.Future[int]:
        """Append `records` atomically, and resolve with the position of a durable occurrence.

        Futures resolve in call order per shard, and never fail. The log may hold an append more
        than once, but never without all earlier appends of this client and shard before it.
        Cancelling the future does not withdraw the append.
        """
        if records.dtype != RECORD_DTYPE or records.nbytes > MAX_APPEND_BYTES:
            raise ValueError(
                f"records have dtype={records.dtype} and nbytes={records.nbytes}; "
                f"expected RECORD_DTYPE and at most {MAX_APPEND_BYTES} bytes"
            )
        return self._shards[shard].append(records.tobytes())

    async def read(
        self,
        shard: int,
        position: int,
        max_records: int = DEFAULT_MAX_RECORDS,
        wait_seconds: float = 0.0,
    ) -> LogChunk:
        """Return committed records from `position`, or none if `wait_seconds` pass without any.

        Waits for as long as the shard has no leader. Raises HistoryLostError.
        """
        if position < 0 or max_records < 0:
            raise ValueError(f"{position=} and {max_records=} must not be negative")
        loop = asyncio.get_running_loop()
        deadline = loop.time() + wait_seconds
        while True:
            poll_seconds = min(max(deadline - loop.time(), 0.0), _MAX_POLL_SECONDS)
            request = ReadRequest(shard, int(position), int(max_records), poll_seconds)
            response = await self._shards[shard].read(request)
            if response.resume_position is not None:
                raise HistoryLostError(response.resume_position)
            if response.data or loop.time() >= deadline:
                records = np.frombuffer(bytearray(response.data), RECORD_DTYPE)
                return LogChunk(
                    position, records, response.committed_position, response.age_seconds
                )

    async def find_leaders(self) -> None:
        """Connect to each shard's leader now, so that the first appends do not wait for that."""
        await asyncio.gather(*(self.read(shard, 0, 0) for shard in range(len(self._shards))))

    def close(self) -> None:
        """Stop resending, and cancel the futures of unconfirmed appends."""
        for shard in self._shards:
            shard.close()


_Append = tuple[bytes, asyncio.Future[int]]


@dataclass(eq=False)
class _Route:
    """One ordered stream to the leader of one epoch.

    The leader accepts only requests of its own epoch, and none after it has rejected one. So what
    it accepts from a route is a prefix, and a new route starts at the first unconfirmed append.
    """

    connection: Connection
    epoch: int
    ended: asyncio.Future[None]


class _Request(Struct):
    """Appends in flight, and the receiver of their position."""

    client: "_ShardClient"
    route: _Route
    appends: list[_Append]
    sent_at: float

    def set_result(self, position: int) -> None:
        self.client.confirm_request(self, position)

    def set_exception(self, error: Exception) -> None:
        self.client.end_route(self.route, self.route.epoch + isinstance(error, RemoteError))


class _ShardClient:
    def __init__(self, context: NodeContext, shard: int, stall_timeout: AdaptiveTimeout) -> None:
        self._loop = asyncio.get_running_loop()
        self._stall_timeout = stall_timeout
        self._network = context.network
        self._node_count = context.spec.get_node_count("checker")
        self._shard = shard
        self._queue: deque[_Append] = deque()
        self._requests: deque[_Request] = deque()  # in flight on the current route
        self._route: _Route | None = None
        self._route_found = asyncio.Event()
        self._minimum_epoch = 1
        self._committed_position = 0
        self._is_send_scheduled = False
        self._confirmed_count = 0
        self._stall_timer: asyncio.TimerHandle | None = None
        self._searches: dict[int, asyncio.Task[None]] = {}
        self._search_deadline = 0.0
        self._is_closed = False

    def append(self, data: bytes) -> asyncio.Future[int]:
        future: asyncio.Future[int] = self._loop.create_future()
        if self._route and not self._requests and not self._queue:
            self._send_appends(self._route, [(data, future)], data)
            return future
        self._queue.append((data, future))
        if not self._is_send_scheduled and len(self._requests) < _MAX_REQUESTS_IN_FLIGHT:
            self._is_send_scheduled = True
            self._loop.call_soon(self._send_queue)
        return future

    def confirm_request(self, request: _Request, position: int) -> None:
        if request.route is not self._route:
            return
        self._requests.popleft()  # the leader confirms in order
        for data, future in request.appends:
            if not future.done():
                future.set_result(position)
            position += len(data) // RECORD_SIZE
        self._confirmed_count += 1
        self._stall_timeout.add_sample(self._loop.time() - request.sent_at)
        self._note_committed(position)
        if self._queue:
            self._send_queue()

    async def read(self, request: ReadRequest) -> ReadResponse:
        while True:
            if (route := self._route) is None:
                self._search_leader()
                with suppress(TimeoutError):
                    async with asyncio.timeout(_STALL_SECONDS):
                        await self._route_found.wait()
                continue
            reply = route.connection.call(READ, request, None)
            try:
                await self._wait_for_reply(route, reply, request.wait_seconds + _STALL_SECONDS)
                if reply.done():
                    response = reply.result()
                    self._note_committed(response.committed_position)
                    return response
            except RpcError:
                self.end_route(route, route.epoch)
                await asyncio.sleep(_RETRY_SECONDS)
            finally:
                reply.cancel()

    def close(self) -> None:
        self._is_closed = True
        if self._route:
            self.end_route(self._route, self._route.epoch)
        if self._stall_timer:
            self._stall_timer.cancel()
        for task in self._searches.values():
            task.cancel()
        while self._queue:
            self._queue.popleft()[1].cancel()

    async def _wait_for_reply(
        self, route: _Route, reply: asyncio.Future[Any], timeout: float
    ) -> None:
        while True:
            futures = reply, route.ended
            done, _ = await asyncio.wait(futures, timeout=timeout, return_when="FIRST_COMPLETED")
            if done:
                return
            self._search_leader()
            timeout = _STALL_SECONDS

    def _send_queue(self) -> None:
        self._is_send_scheduled = False
        if self._is_closed or not self._queue:
            return
        if (route := self._route) is None:
            self._start_stall_timer()
            self._search_leader()
            return
        queue = self._queue
        while queue and len(self._requests) < _MAX_REQUESTS_IN_FLIGHT:
            appends = [queue.popleft()]
            size = len(appends[0][0])
            while queue and (size := size + len(queue[0][0])) <= _COALESCED_BYTES:
                appends.append(queue.popleft())
            self._send_appends(route, appends, b"".join([data for data, _ in appends]))

    def _send_appends(self, route: _Route, appends: list[_Append], data: bytes) -> None:
        request = _Request(self, route, appends, self._loop.time())
        self._requests.append(request)
        message = AppendRequest(self._shard, route.epoch, data)
        route.connection.send_request(APPEND, message, request)
        self._start_stall_timer()

    def _note_committed(self, position: int) -> None:
        if position > self._committed_position:
            self._committed_position = position

    def end_route(self, route: _Route, minimum_epoch: int) -> None:
        if route is self._route:
            self._route = None
            self._route_found.clear()
            self._minimum_epoch = minimum_epoch
            route.ended.set_result(None)
            while self._requests:
                self._queue.extendleft(reversed(self._requests.pop().appends))
            self._send_queue()

    def _start_stall_timer(self) -> None:
        if self._stall_timer is None:
            self._stall_timer = self._loop.call_later(
                self._stall_timeout.seconds, self._check_stall, self._confirmed_count
            )

    def _check_stall(self, previous_count: int) -> None:
        self._stall_timer = None
        if self._queue or self._requests:
            self._start_stall_timer()
            if self._confirmed_count == previous_count:
                self._search_leader()

    def _search_leader(self) -> None:
        """Ask every node to report when it leads a newer epoch. Call again to prolong it."""
        if self._is_closed:
            raise RuntimeError(f"the journal client of shard {self._shard} is closed")
        self._search_deadline = asyncio.get_running_loop().time() + 2 * _STALL_SECONDS
        for node in range(self._node_count):
            if node not in self._searches or self._searches[node].done():
                self._searches[node] = asyncio.create_task(self._watch_node(node))

    async def _watch_node(self, node: int) -> None:
        loop = asyncio.get_running_loop()
        while True:
            try:
                connection = await self._network.get_connection(get_node_name(node))
                request = LocateRequest(self._shard, self._minimum_epoch, self._committed_position)
                epoch = await connection.call(LOCATE, request, 30 * LOCATE_WAIT_SECONDS)
            except RpcError:
                await asyncio.sleep(2 * _RETRY_SECONDS)
            else:
                if epoch is not None and epoch >= self._minimum_epoch:
                    self._start_route(_Route(connection, epoch, loop.create_future()))
            if loop.time() >= self._search_deadline:
                return

    def _start_route(self, route: _Route) -> None:
        if self._route:
            self.end_route(self._route, route.epoch)
        self._route = route
        self._minimum_epoch = route.epoch + 1
        self._search_deadline = 0.0
        self._route_found.set()
        # A pending request to any node may carry a minimum epoch that is too high for the next
        # search, which would delay it.
        for task in self._searches.values():
            if task is not asyncio.current_task():
                task.cancel()
        self._searches.clear()
        self._send_queue()
