"""Enters the faults of other tools in the timeline, for `stamphunt fault`."""

from typing import Literal

from stamphunt.faults.timeline import Timeline
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultEvent
from stamphunt.transport.method import RemoteError


async def record_external_fault(
    spec: RunSpec, timeline: Timeline, is_begin: bool, server: str
) -> FaultEvent:
    """Repeating a request changes nothing."""
    names = spec.server_names
    if server.isdecimal() and int(server) < len(names):
        server = names[int(server)]
    if server not in names and server != "metadata":
        raise RemoteError(f"SERVER = {server!r} is not 'metadata', an index or one of {names}")
    role: Literal["server", "metadata"] = "server" if server in names else "metadata"
    index = names.index(server) if server in names else 0
    matches = (
        event
        for event in reversed(timeline.get_events())
        if (event.action, event.role, event.index) == ("external", role, index)
    )
    last_event = next(matches, None)
    if is_begin and (last_event is None or last_event.end_seconds is not None):
        return await timeline.begin_event(
            action="external", role=role, index=index, planned=False, confirmed=True
        )
    if last_event is None:
        raise RemoteError(f"no fault has begun on {server}")
    return last_event if is_begin else await timeline.end_event(last_event.id)
