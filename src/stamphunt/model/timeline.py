"""The fault timeline.

Times are run seconds: a monotonic clock of the coordinator that stands still while the coordinator
is down. It never runs ahead of real time, so a window measured on it is never too short.
"""

import math
from collections.abc import Collection, Iterable, Sequence
from typing import Literal, Protocol

from msgspec import Struct

from stamphunt.model.roles import Role


class FaultEvent(Struct, frozen=True, kw_only=True):
    id: str
    action: str  # a FaultAction, "crash", "unreachable", "metadata_outage" or "external"
    role: Role | Literal["metadata"]  # a metadata fault affects every replica set
    index: int
    node: str  # display name
    begin_seconds: float
    end_seconds: float | None = None  # None while the fault lasts
    heal_window_seconds: float
    planned: bool = True
    confirmed: bool = False  # the machine reported that the fault was applied
    block_writes: int = 0  # issued to the affected replica sets while it lasted
    error: str = ""  # why applying or undoing it failed, with hook output

    def affects_servers(self, servers: Collection[int]) -> bool:
        return self.role == "metadata" or (self.role == "server" and self.index in servers)

    @property
    def heal_deadline_seconds(self) -> float:
        return math.inf if self.end_seconds is None else self.end_seconds + self.heal_window_seconds


def get_heal_deadline(events: Iterable[FaultEvent], servers: Collection[int]) -> float:
    """Return when the last heal window of `servers` ends: infinity during a fault, 0 with none."""
    deadlines = (event.heal_deadline_seconds for event in events if event.affects_servers(servers))
    return max(deadlines, default=0.0)


class FaultView(Protocol):
    """Read access to the timeline."""

    def get_time(self) -> float:
        """Return the current run seconds."""

    def get_events(self) -> Sequence[FaultEvent]:
        """Return all events in order of their begin. Events are never removed."""

    async def refresh(self) -> None:
        """Return once every crash that happened before this call is in the timeline."""
