"""Keeps a session open for its late replies, which an adapter's `close` may drop."""

from collections.abc import Callable

from stamphunt.model.arrays import Int64Array
from stamphunt.targets.protocol import IoBatch, Session


class DrainingSession:
    """A Session that closes `session` only after it has reported every request."""

    def __init__(self, session: Session) -> None:
        self.max_outstanding_requests = session.max_outstanding_requests
        self._session = session
        self._outstanding_count = 0
        self._is_closing = False

    def submit(self, batch: IoBatch, on_complete: Callable[[Int64Array], None]) -> None:
        def complete_requests(indexes: Int64Array) -> None:
            self._outstanding_count -= len(indexes)
            on_complete(indexes)
            self._close_if_drained()

        self._outstanding_count += len(batch.addresses)
        self._session.submit(batch, complete_requests)

    async def fence_write(self, address: int, block_count: int, sequence: int) -> bool:
        return await self._session.fence_write(address, block_count, sequence)

    def close(self) -> None:
        self._is_closing = True
        self._close_if_drained()

    def _close_if_drained(self) -> None:
        if self._is_closing and not self._outstanding_count:
            self._is_closing = False
            self._session.close()
