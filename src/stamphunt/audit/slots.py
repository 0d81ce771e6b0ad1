"""State that a process keeps between the requests of one comparison."""

import asyncio
from collections.abc import Callable
from typing import Generic, NamedTuple, TypeVar

from stamphunt.audit import protocol
from stamphunt.audit.protocol import Handle
from stamphunt.audit.tree import HashTree
from stamphunt.transport.method import RemoteError
from stamphunt.transport.network import Network

Value = TypeVar("Value")

_IDLE_SECONDS = 120.0


class _SlotEntry(NamedTuple, Generic[Value]):
    handle: Handle
    value: Value
    timer: asyncio.TimerHandle


class SlotTable(Generic[Value]):
    """One value per slot, so the auditor's concurrency bounds the memory."""

    def __init__(self, on_release: Callable[[Value], None] = lambda _: None) -> None:
        self._on_release = on_release
        self._entries: dict[int, _SlotEntry[Value]] = {}

    def put(self, handle: Handle, value: Value) -> None:
        self.release(handle.slot)
        self._store(handle, value)

    def get(self, handle: Handle) -> Value:
        entry = self._entries.get(handle.slot)
        if entry is None or entry.handle != handle:
            raise RemoteError(f"{handle} is unknown: it expired, or the process restarted")
        _, value, timer = entry
        timer.cancel()
        self._store(handle, value)
        return value

    def release_handle(self, handle: Handle) -> None:
        self.get(handle)  # fails if a newer value has the slot
        self.release(handle.slot)

    def release(self, slot: int) -> None:
        if entry := self._entries.pop(slot, None):
            _, value, timer = entry
            timer.cancel()
            self._on_release(value)

    def _store(self, handle: Handle, value: Value) -> None:
        timer = asyncio.get_running_loop().call_later(_IDLE_SECONDS, self.release, handle.slot)
        self._entries[handle.slot] = _SlotEntry(handle, value, timer)


def serve_trees(network: Network) -> SlotTable[HashTree]:
    """Answer descents into the trees of the returned table."""
    trees: SlotTable[HashTree] = SlotTable()
    network.register(
        protocol.GET_NODES, lambda request, _: trees.get(request.handle).get_nodes(request.ranges)
    )
    network.register(
        protocol.GET_ADDRESSES,
        lambda request, _: trees.get(request.handle).get_addresses(request.ranges),
    )
    return trees
