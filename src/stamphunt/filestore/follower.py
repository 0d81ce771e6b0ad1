"""A primary's view of one sealed follower."""

import asyncio
from collections import deque
from collections.abc import Iterable
from typing import Any

from stamphunt.filestore.data_files import DataFiles
from stamphunt.filestore.failure_detector import FailureDetector
from stamphunt.filestore.messages import MAX_PAYLOAD_BYTES, PING, Extent, SealReply, Write
from stamphunt.filestore.replica_state import merge_extents
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import Method, Request, Response

_PING_DELAY_SECONDS = 0.1
_DISK_TIMEOUT_SECONDS = 30.0  # for a follower that answers pings but not the call


class Follower:
    """Lives as long as its connection, which any failure closes.

    Invariant: between rounds it equals the primary, except in the extents that remain to be copied.
    """

    def __init__(
        self, index: int, connection: Connection, seal: SealReply, detector: FailureDetector
    ) -> None:
        self._detector = detector
        self._extents: deque[Extent] | None = None  # to copy; None while they are being listed
        self._watcher: asyncio.Task[None] | None = None
        self.index = index
        self.connection = connection
        self.seal = seal
        self.is_attached = False  # it receives every round
        self.has_fences = False
        self.has_changed = asyncio.Event()  # it was lost, or its extents must be listed

    @property
    def has_copies(self) -> bool:
        return bool(self._extents) or not self.has_fences

    @property
    def is_caught_up(self) -> bool:
        return self._extents is not None and not self.has_copies

    def schedule_copies(self, extents: Iterable[Extent]) -> None:
        self._extents = deque(merge_extents(extents))

    def read_copies(self, files: DataFiles) -> list[Write]:
        """Return the next round's share of the primary's content."""
        copies = []
        remaining_blocks = MAX_PAYLOAD_BYTES // files.block_size
        while self._extents and self._extents[0][1] <= remaining_blocks:
            address, block_count = self._extents.popleft()
            copies.append((address, files.read_blocks(address, block_count)))
            remaining_blocks -= block_count
        return copies

    def call(self, method: Method[Request, Response], request: Request) -> asyncio.Future[Response]:
        """Send the request now. While the reply is late, pings tell a slow disk from a failure."""
        reply = self.connection.call(method, request, None)
        timer = reply.get_loop().call_later(_PING_DELAY_SECONDS, self._start_watcher, reply)

        def finish_call(_: object) -> None:
            timer.cancel()
            if reply.cancelled() or reply.exception():
                self.connection.close()

        reply.add_done_callback(finish_call)
        return reply

    def _start_watcher(self, reply: asyncio.Future[Any]) -> None:
        self._watcher = asyncio.create_task(self._watch_call(reply))

    async def _watch_call(self, reply: asyncio.Future[Any]) -> None:
        for _ in range(int(_DISK_TIMEOUT_SECONDS / _PING_DELAY_SECONDS)):
            ping = self.connection.call(PING, None, None)
            if not await self._detector.wait_for_peer(self.index, ping) or ping.exception():
                ping.cancel()
                break
            await asyncio.wait([reply], timeout=_PING_DELAY_SECONDS)
            if reply.done():
                return
        self.connection.close()
