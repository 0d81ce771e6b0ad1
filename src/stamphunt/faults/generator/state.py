"""What a source of faults sees, and what it returns."""

import math
import random
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import numpy as np

from stamphunt.faults.protocol import ReplicaSetStatus, ServerCapabilities
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.layout import Layout
from stamphunt.model.placement import Placement

ServerSet = tuple[int, ...]  # the ascending server indexes of a replica set

_RANGE_DRAW_COUNT = 8


class PlacementIndex:
    """The replica sets that hold blocks of the run's files, and the sets of each server."""

    def __init__(self, placement: Placement, layout: Layout) -> None:
        self.placement = placement
        self._layout = layout
        self._extent_count = layout.file_count * placement.units_per_file
        self._table = placement.table[: self._extent_count]
        self._set_indexes: defaultdict[ServerSet, list[int]] = defaultdict(list)
        for index in np.unique(self._table).tolist():
            if servers := tuple(sorted(set(placement.replica_sets[index]))):
                self._set_indexes[servers].append(index)
        self.sets = sorted(self._set_indexes)
        self._sets_by_server: defaultdict[int, list[ServerSet]] = defaultdict(list)
        for servers in self.sets:
            for server in servers:
                self._sets_by_server[server].append(servers)

    def __contains__(self, servers: ServerSet) -> bool:
        return servers in self._set_indexes

    def get_sets(self, servers: Iterable[int]) -> set[ServerSet]:
        """Return the sets that have any of `servers` as a member."""
        return {item for server in servers for item in self._sets_by_server.get(server, ())}

    def draw_range(
        self, sets: Iterable[ServerSet], block_count: int, generator: random.Random
    ) -> dict[str, int]:
        """Return `file`, `block` and `block_count` of a range within one extent of `sets`.

        It prefers prefilled blocks, which are sure to be stored. Empty if `sets` is.
        """
        indexes = [index for servers in sets for index in self._set_indexes.get(servers, ())]
        rows = np.flatnonzero(np.isin(self._table, indexes))
        if not len(rows):
            return {}
        layout, placement = self._layout, self.placement
        for _ in range(_RANGE_DRAW_COUNT):
            row = int(rows[generator.randrange(len(rows))])
            extent = generator.randrange(row, self._extent_count, len(self._table))
            file_index, extent_index = divmod(extent, placement.units_per_file)
            start = min(extent_index * placement.unit_blocks, layout.file_blocks - 1)
            end = min(start + placement.unit_blocks, layout.file_blocks)
            if start < layout.prefill_blocks:
                end = min(end, layout.prefill_blocks)
                break
        block_count = min(block_count, end - start)
        block = generator.randint(start, end - block_count)
        return {"file": file_index, "block": block, "block_count": block_count}


class TimedStatus(NamedTuple):
    queried_seconds: float  # when the query began
    status: ReplicaSetStatus


@dataclass(frozen=True, kw_only=True)
class StoreState:
    """Times are run seconds, except `phase_seconds`, which counts from the start of the phase."""

    now_seconds: float
    phase_seconds: float
    health: ReplicaSetHealth
    placement: PlacementIndex | None = None  # None until a query has succeeded
    placement_seconds: float = -math.inf  # when that query began
    is_placement_current: bool = False  # False while a later query fails or is overdue
    capabilities: Mapping[int, ServerCapabilities] = field(default_factory=dict)  # by server
    statuses: Mapping[ServerSet, TimedStatus] = field(default_factory=dict)


class PlannedFault(NamedTuple):
    event_id: str
    settings: FaultSettings
    node_index: int


class FaultSource(Protocol):
    """Decides which faults start. It does no I/O: its results follow from the seed and states."""

    wait_seconds: float  # after a call: the time until the next is due if no event changes

    def select_next_faults(self, state: StoreState) -> list[PlannedFault]:
        """Return the faults that start now. They must be in `health` at the next call."""
