"""One call on behalf of many concurrent callers."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

Result = TypeVar("Result")


class SharedCall(Generic[Result]):
    """Each caller gets the result or the exception of a call that began after its own request."""

    def __init__(self, function: Callable[[], Awaitable[Result]]) -> None:
        self._function = function
        self._lock = asyncio.Lock()
        self._started_count = 0
        self._finished_number = 0
        self._outcome: tuple[Result] | Exception = RuntimeError("no call has finished")

    async def __call__(self) -> Result:
        required_number = self._started_count + 1
        async with self._lock:
            if self._finished_number < required_number:
                self._started_count += 1
                try:
                    self._outcome = (await self._function(),)
                except Exception as error:
                    self._outcome = error
                self._finished_number = self._started_count
            if isinstance(self._outcome, Exception):
                raise self._outcome
            return self._outcome[0]
