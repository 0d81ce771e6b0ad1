"""A Session for stores with a blocking client library.

All threads are daemon threads, so a call that hangs delays neither other calls nor the exit.
"""

import asyncio
import contextlib
import logging
import queue
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Protocol, TypeVar

import numpy as np

from stamphunt.model.arrays import Int64Array
from stamphunt.model.layout import Layout, split_address
from stamphunt.targets.protocol import BlockStatus, IoBatch

logger = logging.getLogger(__name__)

T = TypeVar("T")

_LOG_INTERVAL_SECONDS = 1.0


class WriteRefusedError(Exception):
    """The store is full, and none of the bytes of this call were written or ever will be."""


class BlockingClient(Protocol):
    """Called from several threads at once. `path` is relative to the store's root.

    Any exception but WriteRefusedError makes the outcome unknown.
    """

    def write(self, path: str, offset: int, data: memoryview) -> int:
        """Return how many leading bytes are durable. Another call then gets the other blocks."""

    def read_into(self, path: str, offset: int, buffer: memoryview) -> int:
        """Read past any client cache. Return the byte count, which is 0 at the end of the file."""

    def close(self) -> None:
        """Called once, after the last call has returned."""


async def run_in_thread(function: Callable[[], T]) -> T:
    """Like `asyncio.to_thread`, on a daemon thread of its own."""
    future: Future[T] = Future()

    def run_function() -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(function())
            except Exception as error:
                future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return await asyncio.wrap_future(future)


_Request = tuple[IoBatch, int, Callable[[Int64Array], None]]


class ThreadedSession:
    """Runs each outstanding request on a thread of its own. Create it on the event loop."""

    def __init__(
        self, client: BlockingClient, layout: Layout, max_outstanding_requests: int = 16
    ) -> None:
        self.max_outstanding_requests = max_outstanding_requests
        self._client = client
        self._layout = layout
        self._loop = asyncio.get_running_loop()
        self._requests: queue.SimpleQueue[_Request | None] = queue.SimpleQueue()
        self._threads: list[threading.Thread] = []
        self._outstanding_count = 0
        self._next_log_time = 0.0

    def submit(self, batch: IoBatch, on_complete: Callable[[Int64Array], None]) -> None:
        self._outstanding_count += len(batch.addresses)
        while len(self._threads) < self._outstanding_count:
            self._threads.append(threading.Thread(target=self._serve_requests, daemon=True))
            self._threads[-1].start()
        for index in range(len(batch.addresses)):
            self._requests.put((batch, index, on_complete))

    async def fence_write(self, address: int, block_count: int, sequence: int) -> bool:
        return False

    def close(self) -> None:
        def close_client() -> None:
            for thread in self._threads:
                thread.join()
            self._client.close()

        for _ in self._threads:
            self._requests.put(None)
        threading.Thread(target=close_client, daemon=True).start()

    def _serve_requests(self) -> None:
        while request := self._requests.get():
            batch, index, on_complete = request
            self._transfer_blocks(batch, index)
            with contextlib.suppress(RuntimeError):  # the event loop is closed
                self._loop.call_soon_threadsafe(self._complete_request, index, on_complete)

    def _complete_request(self, index: int, on_complete: Callable[[Int64Array], None]) -> None:
        self._outstanding_count -= 1
        on_complete(np.array([index], np.int64))

    def _transfer_blocks(self, batch: IoBatch, index: int) -> None:
        block_size = self._layout.block_size
        first, end = batch.offsets[index : index + 2].tolist()
        file_index, block = split_address(int(batch.addresses[index]))
        path, offset = self._layout.get_path(file_index), block * block_size
        data = batch.buffer[first * block_size : end * block_size].data
        statuses = batch.statuses[first:end]
        transfer = self._client.write if batch.is_write[index] else self._client.read_into
        done = touched = 0  # bytes
        repeated_offset = -1
        try:
            while done < len(data) and (count := transfer(path, offset + done, data[done:])) > 0:
                done += count
                touched = max(touched, done)
                # Another client's write could land between two calls that share a block, and tear
                # it. So a partial block is transferred again from its start, once.
                if done % block_size and (start := done - done % block_size) > repeated_offset:
                    done = repeated_offset = start
        except WriteRefusedError:
            statuses[-(-touched // block_size) :] = (
                BlockStatus.REFUSED
            )  # a partial block is unknown
        except Exception as error:
            if time.monotonic() >= self._next_log_time:
                self._next_log_time = time.monotonic() + _LOG_INTERVAL_SECONDS
                operation = "write" if batch.is_write[index] else "read"
                logger.warning("%s of %s at offset %d: %r", operation, path, offset + done, error)
        statuses[: done // block_size] = BlockStatus.OK
