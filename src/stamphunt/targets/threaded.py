"""A Session for stores with a blocking client library.

All threads are daemon threads, so a call that hangs delays neither other calls nor the exit.
"""

import asyncio
import logging
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol

import numpy as np

from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import Int64Array
from stamphunt.model.file_observation import FileObservation, FileObservationKind
from stamphunt.model.layout import Layout, split_address
from stamphunt.runtime.call_pool import CallPool, run_in_thread
from stamphunt.targets.file_checks import check_file_size, is_missing_file_error
from stamphunt.targets.protocol import BlockStatus, IoBatch, ShortReply, TimedCompletion

__all__ = ["BlockingClient", "ThreadedSession", "WriteRefusedError", "run_in_thread"]

logger = logging.getLogger(__name__)

_LOG_INTERVAL_SECONDS = 1.0
_READS_PER_SIZE_CHECK = 32
_MAX_SIZE_CHECK_INTERVAL_SECONDS = 1.0


class WriteRefusedError(Exception):
    """The store is full, and none of the bytes of this call were written or ever will be."""


class BlockingClient(Protocol):
    """Called from several threads at once. `path` is relative to the store's root.

    Any exception but WriteRefusedError makes the outcome unknown. A FileNotFoundError that names
    `path` also reports the file as missing. An optional method `get_size(path) -> int` returns the
    size that the store states for a file.
    """

    def write(self, path: str, offset: int, data: memoryview) -> int:
        """Return how many leading bytes are durable. Another call then gets the other blocks."""

    def read_into(self, path: str, offset: int, buffer: memoryview) -> int:
        """Read past any client cache. Return the byte count, which is 0 at the end of the file."""

    def close(self) -> None:
        """Called once, after the last call has returned."""


class _QueuedCall(NamedTuple):
    """It has Python's own types, because a thread that has slept runs NumPy's code slowly."""

    batch: IoBatch
    request_index: int
    address: int
    is_write: bool
    data: memoryview
    statuses: memoryview
    checks_file_size: bool
    on_complete: Callable[[Int64Array], None]

    def set_result(self, _: object) -> None:
        self.on_complete(np.array([self.request_index], np.int64))

    def set_exception(self, error: Exception) -> None:
        logger.error("request_index=%d failed", self.request_index, exc_info=error)
        self.set_result(None)


class ThreadedSession:
    """Runs each outstanding request on a thread of its own. Create it on the event loop."""

    def __init__(
        self, client: BlockingClient, layout: Layout, max_outstanding_requests: int = 16
    ) -> None:
        self.max_outstanding_requests = max_outstanding_requests
        self._client = client
        self._layout = layout
        self._pool = CallPool()
        self._loop = asyncio.get_running_loop()
        self._next_log_time = 0.0
        self._unchecked_read_count = 0
        self._next_size_check_time = 0.0

    def submit(self, batch: IoBatch, on_complete: Callable[[Int64Array], None]) -> None:
        is_write, offsets = batch.is_write.tolist(), batch.offsets.tolist()
        size_checks = self._select_size_checks(batch, is_write)
        buffer, statuses, size = batch.buffer.data, batch.statuses.data, self._layout.block_size
        for index, address in enumerate(batch.addresses.tolist()):
            first, end = offsets[index], offsets[index + 1]
            request = _QueuedCall(
                batch,
                index,
                address,
                is_write[index],
                buffer[first * size : end * size],
                statuses[first:end],
                index in size_checks,
                on_complete,
            )
            self._pool.start_call(partial(self._execute_request, request), request)

    async def fence_write(self, address: int, block_count: int, sequence: int) -> bool:
        return False

    def close(self) -> None:
        def close_client() -> None:
            self._pool.join_threads()
            self._client.close()

        self._pool.close()
        threading.Thread(target=close_client, daemon=True).start()

    def _select_size_checks(self, batch: IoBatch, is_write: list[bool]) -> set[int]:
        """Return the indexes of the reads for which the size of their file is checked."""
        reads = [index for index in range(len(is_write)) if not is_write[index]]
        if batch.checks_file_sizes:
            file_indexes, _ = split_address(batch.addresses[reads])
            return set(dict(zip(file_indexes.tolist(), reads, strict=True)).values())
        self._unchecked_read_count += len(reads)
        now = time.monotonic()
        if not reads or (
            self._unchecked_read_count < _READS_PER_SIZE_CHECK and now < self._next_size_check_time
        ):
            return set()
        self._unchecked_read_count = 0
        self._next_size_check_time = now + _MAX_SIZE_CHECK_INTERVAL_SECONDS
        return {reads[-1]}

    def _execute_request(self, request: _QueuedCall) -> None:
        batch, index = request.batch, request.request_index
        file_index, block = split_address(request.address)
        path, offset = self._layout.get_path(file_index), block * self._layout.block_size
        # The load checks first: a kill during a slow check would lose the bytes of a finished read.
        is_early_check = request.checks_file_size and not batch.checks_file_sizes
        observation = self._check_size(batch, path) if is_early_check else None
        try:
            observation = self._transfer_blocks(request, path, offset) or observation
        except Exception as error:
            operation = "write" if request.is_write else "read"
            self._log_error(f"{operation} of {path} at offset {offset}", error)
            if is_missing_file_error(error, path):
                observation = FileObservation(FileObservationKind.MISSING_FILE)
        else:
            if request.checks_file_size and not is_early_check and observation is None:
                observation = self._check_size(batch, path)
        if observation is not None:
            batch.file_observations[index] = observation

    def _check_size(self, batch: IoBatch, path: str) -> FileObservation | None:
        try:
            return check_file_size(self._client, self._layout, path)
        except Exception as error:
            self._log_error(f"size check of {path}", error)
            if is_missing_file_error(error, path):
                return FileObservation(FileObservationKind.MISSING_FILE)
            batch.exemptions.append(UncheckedReason.INCOMPLETE_READ)
            return None

    def _log_error(self, subject: str, error: Exception) -> None:
        if time.monotonic() >= self._next_log_time:
            self._next_log_time = time.monotonic() + _LOG_INTERVAL_SECONDS
            logger.warning("%s: %r", subject, error)

    def _transfer_blocks(
        self, request: _QueuedCall, path: str, offset: int
    ) -> FileObservation | None:
        """Set the request's statuses and times, also if the client raises an exception."""
        index, data, statuses = request.request_index, request.data, request.statuses
        block_size = self._layout.block_size
        transfer = self._client.write if request.is_write else self._client.read_into
        position = max_position = byte_count = 0  # bytes
        repeated_position = -1
        issued_at = completed_at = 0
        try:
            while position < len(data):
                remainder = data[position:]
                # A race in the microseconds between a timestamp and the call cannot be proven.
                called_at = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
                try:
                    byte_count = transfer(path, offset + position, remainder)
                finally:
                    completed_at = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
                    issued_at = issued_at or called_at
                if byte_count <= 0:
                    break
                if byte_count < len(remainder) or position % block_size:
                    reply = remainder[:byte_count]
                    self._report_short_reply(request, position, reply, called_at, completed_at)
                position += byte_count
                max_position = max(max_position, position)
                # Another client's write could land between two calls that share a block, and tear
                # it. So a partial block is transferred again from its start, once.
                block_start = position - position % block_size
                if repeated_position < block_start < position:
                    position = repeated_position = block_start
        except WriteRefusedError:
            # A partly written block stays UNKNOWN.
            _fill_statuses(statuses[-(-max_position // block_size) :], BlockStatus.REFUSED)
            return None
        finally:
            _fill_statuses(statuses[: position // block_size], BlockStatus.OK)
            if isinstance(times := request.on_complete, TimedCompletion):
                times.issued_at[index], times.completed_at[index] = issued_at, completed_at
        if byte_count == 0 and not request.is_write:
            return FileObservation(FileObservationKind.END_OF_FILE, offset + position)
        return None

    def _report_short_reply(
        self, request: _QueuedCall, position: int, data: memoryview, *times: int
    ) -> None:
        """Block until the batch's handler has recorded `data`, from byte `position` of a read."""
        batch, index = request.batch, request.request_index
        if batch.on_short_reply and not request.is_write:
            block, start = divmod(position, self._layout.block_size)
            address = request.address + block
            reply = ShortReply(index, address, start, bytes(data), *times)
            asyncio.run_coroutine_threadsafe(batch.on_short_reply(reply), self._loop).result()


def _fill_statuses(statuses: memoryview, status: BlockStatus) -> None:
    statuses[:] = bytes([status]) * len(statuses)
