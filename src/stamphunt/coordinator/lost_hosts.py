"""Decides which client hosts a run has to do without."""

import asyncio
from collections.abc import Collection

from stamphunt.model.process_names import ProcessKind
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.control_protocol import CLOSE_PROBES
from stamphunt.transport.method import RpcError

_UNREACHABLE_TIMEOUT_SECONDS = 30.0
_REPLY_TIMEOUT_SECONDS = 3.0


async def select_lost_hosts(
    context: NodeContext, faults: FaultView, hosts: Collection[int]
) -> list[int]:
    """Return those of `hosts` that are down as a whole, and are not expected to come back.

    Call it after the faults with a finite duration have ended. A host that has lost only its relay
    or a client survives, because the results that it received still exist.
    """
    latest_begin_seconds = faults.get_time() - _UNREACHABLE_TIMEOUT_SECONDS
    candidates = {
        event.index
        for event in faults.health.get_open_events()
        if event.role == "client" and event.index in hosts
        if event.planned
        or (event.action == "unreachable" and event.begin_seconds < latest_begin_seconds)
    }

    async def is_silent(host: int) -> bool:
        try:  # the request has no effect outside of the probes
            name = ProcessKind.BULK.get_name(host)
            await context.network.call(name, CLOSE_PROBES, None, _REPLY_TIMEOUT_SECONDS)
        except RpcError:
            return True
        return False

    results = zip(candidates, await asyncio.gather(*map(is_silent, candidates)), strict=True)
    return sorted(host for host, is_lost in results if is_lost)
