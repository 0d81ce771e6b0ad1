"""Calls to one judge, which tell a busy judge from one that is paused or cut off."""

import asyncio
import math
from typing import Any

from stamphunt.judge import protocol
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import Method, Request, Response, RpcError, RpcTimeoutError
from stamphunt.transport.network import Network

PING_TIMEOUT_SECONDS = 2.0
_PING_INTERVAL_SECONDS = 0.5
_MAX_QUEUEING_FACTOR = 8  # of a call's timeout


class JudgeConnection:
    def __init__(self, network: Network, name: str) -> None:
        self._network = network
        self._name = name
        self._ping: asyncio.Task[RpcError | None] | None = None  # all waiting calls share it
        self._answered_at: dict[int, float] = {}  # by method ID

    async def call(
        self,
        method: Method[Request, Response],
        request: Request,
        timeout: float | None,
        timeout_factor: int,
    ) -> Response:
        """Call once. Pings detect a silent judge long before `timeout`.

        The timeout restarts while the judge answers other calls of `method`. Moving a queued call
        would make a second judge follow its shard, and add to the load that delays it.
        """
        loop, ping_timeout = asyncio.get_running_loop(), timeout_factor * PING_TIMEOUT_SECONDS
        try:
            async with asyncio.timeout(ping_timeout):
                connection = await self._network.get_connection(self._name)
        except TimeoutError:
            message = f"cannot connect to {self._name} within {ping_timeout} s"
            raise RpcTimeoutError(message) from None
        timeout, started_at = timeout and timeout_factor * timeout, loop.time()
        reply = connection.call(method, request, timeout and _MAX_QUEUEING_FACTOR * timeout)
        try:
            await asyncio.wait([reply], timeout=_PING_INTERVAL_SECONDS)
            while not reply.done():
                answered_at = self._answered_at.get(method.id, started_at)
                if loop.time() - max(started_at, answered_at) > (timeout or math.inf):
                    message = f"{method.name} at {self._name}: no reply within {timeout} s"
                    raise RpcTimeoutError(message)
                if self._ping is None or self._ping.done():
                    self._ping = asyncio.create_task(_send_ping(connection, ping_timeout))
                futures: list[asyncio.Future[Any]] = [reply, ping := self._ping]
                await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
                if not reply.done() and (error := ping.result()):
                    raise error
            self._answered_at[method.id] = loop.time()
            return reply.result()
        finally:
            reply.cancel()


async def _send_ping(connection: Connection, timeout: float) -> RpcError | None:
    """Return the error at once, or None when the next ping is due."""
    try:
        await connection.call(protocol.PING, None, timeout)
    except RpcError as error:
        return error
    await asyncio.sleep(_PING_INTERVAL_SECONDS)
    return None
