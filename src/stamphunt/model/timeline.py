"""Read access to the fault timeline."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Protocol

from stamphunt.model.fault_event import FaultEvent

if TYPE_CHECKING:
    from stamphunt.model.health import ReplicaSetHealth

__all__ = ["FaultEvent", "FaultView"]


class FaultView(Protocol):
    @property
    def health(self) -> "ReplicaSetHealth":
        """The index over the events. Periodic code must use it instead of `get_events`."""

    def get_time(self) -> float:
        """Return the current run seconds."""

    def get_events(self) -> Sequence[FaultEvent]:
        """Return all events in the order in which they were recorded. None is ever removed."""

    async def refresh(self) -> None:
        """Return once every crash and stall that happened before this call is in the timeline."""
