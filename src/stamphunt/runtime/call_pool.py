"""Runs blocking calls on threads, at less CPU time per call than `run_in_executor`.

All threads are daemon threads, so a call that hangs does not delay the exit.
"""

import asyncio
import contextlib
import math
import threading
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any, TypeVar

from stamphunt.transport.method import FutureReceiver, Receiver

Result = TypeVar("Result")
_Call = tuple[Callable[[], Any], Receiver[Any]]


async def run_in_thread(function: Callable[[], Result]) -> Result:
    """Like `asyncio.to_thread`, on a daemon thread of its own."""
    with contextlib.closing(CallPool()) as pool:
        return await pool.run_call(function)


class CallPool:
    """Threads start on demand, and last until `close`."""

    def __init__(self, max_thread_count: float = math.inf) -> None:
        self._loop = asyncio.get_running_loop()
        self._max_thread_count = max_thread_count
        self._threads: list[threading.Thread] = []
        self._outstanding_count = 0
        self._calls: SimpleQueue[_Call | None] = SimpleQueue()
        self._outcomes: deque[tuple[Callable[[Any], None], Any]] = deque()
        self._is_delivery_scheduled = False

    def run_call(self, function: Callable[[], Result]) -> asyncio.Future[Result]:
        future: asyncio.Future[Any] = self._loop.create_future()
        self.start_call(lambda: None if future.cancelled() else function(), FutureReceiver(future))
        return future

    def start_call(self, function: Callable[[], Result], receiver: Receiver[Result]) -> None:
        """`receiver` gets the outcome on the event loop, one iteration sooner than a future."""
        self._outstanding_count += 1
        if len(self._threads) < min(self._outstanding_count, self._max_thread_count):
            self._threads.append(threading.Thread(target=self._serve_calls, daemon=True))
            self._threads[-1].start()
        self._calls.put((function, receiver))

    def close(self) -> None:
        """Let the threads end once all calls have returned."""
        for _ in self._threads:
            self._calls.put(None)

    def join_threads(self) -> None:
        """Block until the threads have ended. Call `close` first."""
        for thread in self._threads:
            thread.join()

    def _serve_calls(self) -> None:
        while call := self._calls.get():
            function, receiver = call
            try:
                self._outcomes.append((receiver.set_result, function()))
            except Exception as error:
                self._outcomes.append((receiver.set_exception, error))
            del call, function, receiver  # an idle thread must not keep the bytes alive
            if not self._is_delivery_scheduled:
                self._is_delivery_scheduled = True
                with contextlib.suppress(RuntimeError):  # the event loop is closed
                    self._loop.call_soon_threadsafe(self._deliver_outcomes)

    def _deliver_outcomes(self) -> None:
        self._is_delivery_scheduled = False
        try:
            while self._outcomes:
                deliver_outcome, outcome = self._outcomes.popleft()
                self._outstanding_count -= 1
                deliver_outcome(outcome)
        except Exception:
            self._loop.call_soon(self._deliver_outcomes)
            raise
