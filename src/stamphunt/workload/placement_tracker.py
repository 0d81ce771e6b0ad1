"""Follows the store's placement during the load."""

import asyncio
import math
from collections.abc import Awaitable, Callable

import numpy as np

from stamphunt.model.placement import Placement
from stamphunt.transport.method import RpcError

_MIN_INTERVAL_SECONDS = 1.0
_INTERVAL_PER_QUERY_TIME = 20


class PlacementTracker:
    def __init__(
        self,
        placement: Placement,
        replica_count: int,
        query_placement: Callable[[], Awaitable[Placement]],
        get_time: Callable[[], float],
    ) -> None:
        """`query_placement` returns the same object for as long as nothing has moved."""
        self.placement = placement
        self._replica_count = max(replica_count, 1)
        self._query_placement = query_placement
        self._get_time = get_time
        # Every query between these run seconds returned `placement`.
        self._valid_since, self._valid_until = get_time(), -math.inf

    async def run(self) -> None:
        interval = _MIN_INTERVAL_SECONDS
        while True:
            await asyncio.sleep(interval)
            started_at = self._get_time()
            try:
                placement = await self._query_placement()
            except RpcError:
                self._valid_since = math.inf
                continue
            now = self._get_time()
            if placement is not self.placement or self._valid_since > now:
                self.placement, self._valid_since = placement, now
            self._valid_until = started_at
            # The growth is limited, because one slow query may be due to a fault.
            affordable_interval = (now - started_at) * _INTERVAL_PER_QUERY_TIME
            interval = max(_MIN_INTERVAL_SECONDS, min(affordable_interval, 2 * interval))

    def get_servers(
        self, address: int, block_count: int, begin_seconds: float, end_seconds: float
    ) -> set[int] | None:
        """Return the servers that held a range throughout an interval, or None if not known."""
        placement = self.placement
        is_covered = self._valid_since <= begin_seconds and end_seconds <= self._valid_until
        if not (is_covered and placement.is_exact):
            return None
        set_indexes = placement.get_set_indexes(np.arange(address, address + block_count))
        replica_sets = [placement.replica_sets[index] for index in set(set_indexes.tolist())]
        # Some stores omit a server from its sets while it is down.
        is_complete = min(map(len, replica_sets)) >= self._replica_count
        return set().union(*replica_sets) if is_complete else None
