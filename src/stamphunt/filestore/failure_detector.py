"""Failure detection on demand. A wrong suspicion costs time, never correctness."""

import asyncio
import time
from contextlib import suppress
from typing import Any

from stamphunt.filestore.topology import get_server_name
from stamphunt.transport.method import Method, Request, Response, RpcError
from stamphunt.transport.network import Network

_MIN_TIMEOUT_SECONDS = 0.35
_MAX_TIMEOUT_SECONDS = 3.0
_RESET_SECONDS = 5.0
_STEP_COUNT = 5


class FailureDetector:
    """A peer's timeout doubles while it keeps expiring, so an overloaded machine makes progress."""

    def __init__(self) -> None:
        self._expiries: dict[int, tuple[float, float]] = {}  # by server: time, next timeout

    async def wait_for_peer(self, server_index: int, reply: asyncio.Future[Any]) -> bool:
        """Return whether `reply` is done before the peer's timeout."""
        expiry_time, timeout = self._expiries.get(server_index, (0.0, _MIN_TIMEOUT_SECONDS))
        if time.monotonic() > expiry_time + _RESET_SECONDS:
            timeout = _MIN_TIMEOUT_SECONDS
        # A stall of this process uses up only one step.
        for _ in range(_STEP_COUNT):
            await asyncio.wait([reply], timeout=timeout / _STEP_COUNT)
            if reply.done():
                return True
        self._expiries[server_index] = time.monotonic(), min(2 * timeout, _MAX_TIMEOUT_SECONDS)
        return False


async def query_server(
    network: Network, server_index: int, method: Method[Request, Response], request: Request
) -> Response | None:
    """Call on the shared connection. None means failure.

    A connection per query would add a TLS handshake to a server that is suspected because it is
    slow, and so keep it slow.
    """
    try:
        name = get_server_name(server_index)
        return await network.call(name, method, request, _MAX_TIMEOUT_SECONDS)
    except RpcError:
        return None


async def wait_for_event(event: asyncio.Event, timeout_seconds: float) -> None:
    """Return when `event` is set, or after the timeout."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
