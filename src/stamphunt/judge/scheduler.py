"""Shares a judge process's event loop between short requests, the log and long queries.

The loop runs every ready task once per iteration. Receiving and applying a chunk takes ten
iterations or more, so tasks that only yield between long steps would get nearly all of the time.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Iterator

# A request takes three iterations from its socket to its reply, and a chunk of the log six.
_YIELD_ITERATIONS = 6
_QUERY_QUANTUM_SECONDS = 0.002
_MAX_QUANTUM_SECONDS = 0.3
_MAX_QUERY_DELAY_SECONDS = 0.01  # per quantum, so that a backlog does not starve the queries


async def yield_to_requests() -> None:
    """Let the requests that have arrived finish, unless they wait for something."""
    for _ in range(_YIELD_ITERATIONS):
        await asyncio.sleep(0)


class LogQuantum:
    """Gives the log two thirds of a busy event loop, however long the other tasks' steps are."""

    def __init__(self) -> None:
        self._end = 0.0

    async def yield_if_expired(self) -> None:
        if (paused_at := time.monotonic()) >= self._end:
            await yield_to_requests()
            now = time.monotonic()
            self._end = now + min(2 * (now - paused_at), _MAX_QUANTUM_SECONDS)


class QueryScheduler:
    """Runs the steps of long queries one at a time, and the log's records before them."""

    def __init__(self) -> None:
        self._arrivals = itertools.count()
        self._waiters: dict[int, asyncio.Event] = {}  # by arrival
        self._pause: asyncio.Task[None] | None = None
        self._next_quantum_seconds = 0.0
        self._quantum_end = 0.0
        self._applying_count = 0
        self._is_idle = asyncio.Event()
        self._is_idle.set()

    @contextlib.contextmanager
    def defer_queries(self) -> Iterator[None]:
        self._applying_count += 1
        self._is_idle.clear()
        try:
            yield
        finally:
            self._applying_count -= 1
            if not self._applying_count:
                self._is_idle.set()

    async def wait_for_turn(self) -> None:
        """The turn lasts until the caller's next `await`."""
        arrival = next(self._arrivals)
        while time.monotonic() > self._quantum_end:
            # A lock would admit one waiting query per iteration of the loop.
            if self._pause is None or self._pause.done():
                self._pause = asyncio.create_task(self._start_quantum())
            self._waiters[arrival] = asyncio.Event()
            await self._waiters[arrival].wait()
            if self._next_quantum_seconds:
                self._quantum_end = time.monotonic() + self._next_quantum_seconds
                self._next_quantum_seconds = 0.0

    async def _start_quantum(self) -> None:
        paused_at = time.monotonic()
        await yield_to_requests()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_MAX_QUERY_DELAY_SECONDS):
                await self._is_idle.wait()
        # With hundreds of shards, the iterations above take much longer than the delay.
        excess = time.monotonic() - paused_at - _MAX_QUERY_DELAY_SECONDS
        self._next_quantum_seconds = min(max(excess, _QUERY_QUANTUM_SECONDS), _MAX_QUANTUM_SECONDS)
        for arrival in sorted(self._waiters):
            self._waiters.pop(arrival).set()
