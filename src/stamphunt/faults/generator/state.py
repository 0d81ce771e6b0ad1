"""What a source of faults sees, and what it returns."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from stamphunt.faults.protocol import ReplicaSetStatus, ServerCapabilities
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.load_override import LoadOverride
from stamphunt.model.obligations import HealsByAction
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.verification import VerificationPlan

ServerSet = tuple[int, ...]  # the ascending server indexes of a replica set


def get_server_set(fault: FaultSettings) -> ServerSet:
    """Return the replica set of the fault's sequence, which is empty without one."""
    return tuple(sorted(fault.sequence_servers))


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
    client_capabilities: Mapping[int, ServerCapabilities] = field(default_factory=dict)
    metadata_capabilities: Mapping[int, ServerCapabilities] = field(default_factory=dict)
    statuses: Mapping[ServerSet, TimedStatus] = field(default_factory=dict)
    # By server: addresses of acknowledged writes, the newest last.
    recent_writes: Mapping[int, Sequence[int]] = field(default_factory=dict)
    heals: HealsByAction = field(default_factory=dict)  # those that are decided
    verification: VerificationPlan | None = None  # of an incremental audit
    is_load_paused: bool = False  # because the judges lag


@dataclass
class SourceRequests:
    """What the sources of faults need from now on."""

    status_sets: list[ServerSet] = field(default_factory=list)  # for `StoreState.statuses`
    aimed_servers: list[int] = field(default_factory=list)  # for `StoreState.recent_writes`
    load_overrides: list[LoadOverride] = field(default_factory=list)


class PlannedFault(NamedTuple):
    event_id: str
    settings: FaultSettings
    node_index: int


class FaultSource(Protocol):
    """Decides which faults start. It does no I/O: its results follow from the seed and states."""

    wait_seconds: float  # after a call: the time until the next is due if no event changes

    def select_next_faults(self, state: StoreState) -> list[PlannedFault]:
        """Return the faults that start now. They must be in `health` at the next call."""

    def add_requests(self, requests: SourceRequests, state: StoreState) -> None: ...
