"""The replica sets of a placement, and when each may be compared."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import numpy as np

from stamphunt.audit.scope import Ranges, Scope, Units
from stamphunt.model.placement import Placement
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultEvent, FaultView, get_heal_deadline
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 1.0


@dataclass(frozen=True, eq=False)
class ReplicaSet:
    index: int
    servers: list[int]  # distinct and ascending
    scope: Scope  # all of its blocks
    sharing_count: int  # the largest number of sets on one of its servers


class Topology:
    """`sets` is replaced by a new list whenever the placement changes."""

    def __init__(
        self, spec: RunSpec, faults: FaultView, get_placement: Callable[[], Awaitable[Placement]]
    ) -> None:
        self._spec = spec
        self._faults = faults
        self._get_placement = get_placement
        self._changed_seconds = -math.inf
        self._refresh_lock = asyncio.Lock()
        self._started_count = 0
        self._finished_count = 0
        self.placement: Placement | None = None
        self.sets: list[ReplicaSet] = []

    async def refresh(self) -> None:
        """Learn of every fault and placement change before this call. Callers share the work."""
        required_count = self._started_count + 1
        async with self._refresh_lock:
            if self._finished_count < required_count:
                self._started_count += 1
                placement = await self._get_placement()
                await self._faults.refresh()
                self._set_placement(placement)
                self._finished_count = self._started_count

    async def refresh_until_available(self) -> None:
        while True:
            try:
                return await self.refresh()
            except RpcError as error:
                logger.warning("cannot read the placement: %s", error)
                await asyncio.sleep(_RETRY_SECONDS)

    def get_healed_times(self, sets: list[ReplicaSet], ended_only: bool = False) -> list[float]:
        """Return the run seconds from which each set must be healed; infinity during a fault."""
        # One pass over the events, which number thousands, keeps the latest of each node.
        latest: dict[tuple[str, int], FaultEvent] = {}
        for event in self._faults.get_events():
            node = event.role, event.index if event.role == "server" else 0
            if not (ended_only and event.end_seconds is None):
                candidates = event, latest.get(node, event)
                latest[node] = max(
                    candidates, key=lambda candidate: candidate.heal_deadline_seconds
                )
        moved_seconds = self._changed_seconds + self._spec.contract.heal_window
        times = []
        for item in sets:
            nodes = [("metadata", 0), *(("server", server) for server in item.servers)]
            events = [latest[node] for node in nodes if node in latest]
            times.append(max(get_heal_deadline(events, item.servers), moved_seconds))
        return times

    async def is_undisturbed(self, replica_set: ReplicaSet, since_seconds: float) -> bool:
        """Return whether no fault, heal window or placement change lasted past `since_seconds`."""
        await self.refresh()
        return replica_set in self.sets and self.get_healed_times([replica_set])[0] <= since_seconds

    def _set_placement(self, placement: Placement) -> None:
        if self.placement is not None:
            if _is_same_placement(self.placement, placement):
                return
            self._changed_seconds = self._faults.get_time()
        self.placement = placement
        files = Ranges.from_files(self._spec.layout, self._spec.layout.file_blocks)
        scopes = {
            index: Scope(files, Units.from_placement(placement, index))
            for index in np.unique(placement.table).tolist()
        }
        members = {
            index: sorted(set(placement.replica_sets[index]))
            for index, scope in scopes.items()
            if scope.count_blocks()
        }
        counts = Counter(server for servers in members.values() for server in servers)
        self.sets = [
            ReplicaSet(
                index, servers, scopes[index], max(map(counts.__getitem__, servers), default=1)
            )
            for index, servers in members.items()
        ]


def _is_same_placement(first: Placement, second: Placement) -> bool:
    return (
        (first.unit_blocks, first.units_per_file) == (second.unit_blocks, second.units_per_file)
        and np.array_equal(first.table, second.table)
        and [*map(set, first.replica_sets)] == [*map(set, second.replica_sets)]
    )
