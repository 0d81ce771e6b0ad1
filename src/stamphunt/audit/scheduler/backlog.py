"""Written blocks that wait for their audit, in bounded memory."""

import bisect
import math
from operator import attrgetter
from typing import NamedTuple

from stamphunt.audit.scope import merge_addresses
from stamphunt.model.arrays import Int64Array


class WrittenBatch(NamedTuple):
    """Blocks that were written between two generations, with their times in run seconds."""

    since_seconds: float
    until_seconds: float
    addresses: Int64Array


class Backlog:
    """A queue by time. What does not fit is dropped: the final audit covers it."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._batches: list[WrittenBatch] = []
        self.block_count = 0

    def has_due_blocks(self, cutoff_seconds: float) -> bool:
        return bool(self._batches) and self._batches[0].until_seconds <= cutoff_seconds

    def get_earliest_write_time(self) -> float:
        return min((batch.since_seconds for batch in self._batches), default=math.inf)

    def add_blocks(self, batch: WrittenBatch, cutoff_seconds: float = -math.inf) -> None:
        """Free capacity by dropping what is due at `cutoff_seconds` but has not been audited.

        Blocks that are not due stay, or with a long heal window none would ever become due.
        """
        while self.block_count + len(batch.addresses) > self._capacity and self.has_due_blocks(
            cutoff_seconds
        ):
            self.block_count -= len(self._batches.pop(0).addresses)
        if len(addresses := batch.addresses[: self._capacity - self.block_count].copy()):
            batch = batch._replace(addresses=addresses)
            bisect.insort(self._batches, batch, key=attrgetter("until_seconds"))
            self.block_count += len(addresses)

    def take_blocks(self, cutoff_seconds: float, limit: int) -> WrittenBatch:
        """Remove up to `limit` blocks that are due at `cutoff_seconds`, the oldest first."""
        parts, since_seconds, until_seconds = [], math.inf, -math.inf
        while limit and self.has_due_blocks(cutoff_seconds):
            batch = self._batches.pop(0)
            if len(batch.addresses) > limit:
                self._batches.insert(0, batch._replace(addresses=batch.addresses[limit:]))
            since_seconds, until_seconds = (
                min(since_seconds, batch.since_seconds),
                batch.until_seconds,
            )
            parts.append(batch.addresses[:limit])
            limit -= len(parts[-1])
            self.block_count -= len(parts[-1])
        return WrittenBatch(since_seconds, until_seconds, merge_addresses(parts))
