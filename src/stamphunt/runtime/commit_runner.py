"""Runs the blocking commits of a log."""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVarTuple

Arguments = TypeVarTuple("Arguments")

_MAX_INLINE_SECONDS = 0.003
_MAX_SAMPLE_SECONDS = 1.0


class CommitRunner:
    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1)
        self._mean_seconds = _MAX_INLINE_SECONDS

    async def run_commit(
        self, function: Callable[[*Arguments], None], *arguments: *Arguments
    ) -> None:
        """Run on the event loop while commits are fast, else on a thread reserved for commits.

        Handing the GIL to a thread and back takes longer than a fast disk's fdatasync; see
        journal/speed-journal.md. If a fast disk stalls, the node is silent as if it were paused.
        """

        def time_commit() -> None:
            started_at = time.monotonic()
            function(*arguments)
            seconds = min(time.monotonic() - started_at, _MAX_SAMPLE_SECONDS)
            self._mean_seconds += (seconds - self._mean_seconds) / 16

        if self._mean_seconds < _MAX_INLINE_SECONDS:
            time_commit()
        else:
            await asyncio.get_running_loop().run_in_executor(self._executor, time_commit)
