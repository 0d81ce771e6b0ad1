"""Enters the faults of other tools in the timeline, for `stamphunt fault`."""

from typing import Literal

from stamphunt.agent.protocol import FaultRequest
from stamphunt.faults.timeline import Timeline
from stamphunt.metadata.retry import retry_until_available
from stamphunt.model.timeline import FaultEvent
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.server_registry import ServerRegistry
from stamphunt.transport.method import RemoteError


async def record_external_fault(
    context: NodeContext, timeline: Timeline, request: FaultRequest
) -> FaultEvent:
    """Each begin opens an event, and each end closes the server's oldest open one.

    Repeating a request with the same `request_id` changes nothing.
    """
    registry, server = ServerRegistry(context), request.server
    planned_names = context.spec.server_names
    if server not in (*planned_names, *map(str, range(len(planned_names))), "metadata"):
        await retry_until_available(registry.load)  # the server may have joined during the run
    names = registry.get_names()
    if server not in names and server.isdecimal() and int(server) < len(names):
        server = names[int(server)]
    if server not in names and server != "metadata":
        raise RemoteError(f"SERVER = {server!r} is not 'metadata', an index or one of {names}")
    role: Literal["server", "metadata"] = "server" if server in names else "metadata"
    index = names.index(server) if server in names else 0
    if request.is_begin:
        if timeline.get_event(event_id := f"external-{request.request_id}"):
            return await timeline.update_event(event_id)  # it may not be durable yet
        return await timeline.begin_event(
            action="external",
            role=role,
            index=index,
            server_name=server,
            event_id=event_id,
            planned=False,
            confirmed=True,
        )
    events = [
        event
        for event in timeline.get_events()
        if (event.action, event.role, event.index) == ("external", role, index)
    ]
    if not events:
        raise RemoteError(f"no fault has begun on {server}")
    ended = [event for event in events if event.end_request_id == request.request_id]
    open_events = [event for event in events if event.end_seconds is None]
    if ended or not open_events:
        return await timeline.update_event((ended or events)[-1].id)
    event_id, now = open_events[0].id, timeline.get_time()
    timeline.times[event_id].earliest_end = now
    return await timeline.update_event(event_id, end_seconds=now, end_request_id=request.request_id)
