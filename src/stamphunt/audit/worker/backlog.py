"""Written blocks that wait for their audit, in bounded memory."""

import math
from collections import deque

from stamphunt.audit.scope import merge_addresses
from stamphunt.model.arrays import Int64Array


class Backlog:
    """A queue by generation time. What does not fit is dropped: the final audit covers it."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._entries: deque[tuple[float, Int64Array]] = deque()
        self.block_count = 0

    def get_oldest_seconds(self) -> float:
        return self._entries[0][0] if self._entries else math.inf

    def add(self, seconds: float, addresses: Int64Array, cutoff_seconds: float) -> None:
        """Make room by dropping what is due at `cutoff_seconds` but has not been audited.

        Entries that are not due stay, or with a long heal window none would ever become due.
        """
        while (
            self.block_count + len(addresses) > self._capacity
            and self.get_oldest_seconds() <= cutoff_seconds
        ):
            self.block_count -= len(self._entries.popleft()[1])
        if len(addresses := addresses[: self._capacity - self.block_count].copy()):
            self._entries.append((seconds, addresses))
            self.block_count += len(addresses)

    def take(self, cutoff_seconds: float, limit: int) -> Int64Array:
        """Remove up to `limit` blocks that were added up to `cutoff_seconds`, the oldest first."""
        parts = []
        while limit and self.get_oldest_seconds() <= cutoff_seconds:
            seconds, addresses = self._entries.popleft()
            if len(addresses) > limit:
                self._entries.appendleft((seconds, addresses[limit:]))
            parts.append(addresses[:limit])
            limit -= len(parts[-1])
            self.block_count -= len(parts[-1])
        return merge_addresses(parts)

    def put_back(self, seconds: float, addresses: Int64Array) -> None:
        """Return the result of `take`, after its audit failed."""
        if len(addresses):
            self._entries.appendleft((seconds, addresses))
            self.block_count += len(addresses)
