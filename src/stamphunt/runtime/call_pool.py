"""Runs short blocking calls on threads, at less CPU time per call than `run_in_executor`."""

import asyncio
import threading
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any, TypeVar

Result = TypeVar("Result")


class CallPool:
    """Threads start on demand, and last as long as the process."""

    def __init__(self, max_thread_count: int) -> None:
        self._loop = asyncio.get_running_loop()
        self._max_thread_count = max_thread_count
        self._thread_count = 0
        self._outstanding_count = 0
        self._calls: SimpleQueue[tuple[Callable[[], Any], asyncio.Future[Any]]] = SimpleQueue()
        self._outcomes: deque[tuple[asyncio.Future[Any], Any, Exception | None]] = deque()
        self._is_delivery_scheduled = False

    def run_call(self, function: Callable[[], Result]) -> asyncio.Future[Result]:
        future: asyncio.Future[Result] = self._loop.create_future()
        self._outstanding_count += 1
        if self._thread_count < min(self._outstanding_count, self._max_thread_count):
            self._thread_count += 1
            threading.Thread(target=self._serve_calls, daemon=True).start()
        self._calls.put((function, future))
        return future

    def _serve_calls(self) -> None:
        while True:
            function, future = self._calls.get()
            try:
                self._outcomes.append((future, None if future.cancelled() else function(), None))
            except Exception as error:
                self._outcomes.append((future, None, error))
            del function, future  # an idle thread must not keep the bytes alive
            if not self._is_delivery_scheduled:
                self._is_delivery_scheduled = True
                self._loop.call_soon_threadsafe(self._deliver_outcomes)

    def _deliver_outcomes(self) -> None:
        self._is_delivery_scheduled = False
        while self._outcomes:
            future, result, error = self._outcomes.popleft()
            self._outstanding_count -= 1
            if future.cancelled():
                continue
            if error is None:
                future.set_result(result)
            else:
                future.set_exception(error)
