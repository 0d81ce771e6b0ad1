"""Collects items by destination, so that one message carries many."""

import asyncio
import math
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

Key = TypeVar("Key", bound=Hashable)
Item = TypeVar("Item")


@dataclass(slots=True)
class _PendingItems(Generic[Item]):
    items: list[Item] = field(default_factory=list)
    deadline: float = math.inf
    timer: asyncio.Handle | None = None


class Batcher(Generic[Key, Item]):
    """Calls `send_batch(key, items)` at the earliest deadline of the items of `key`."""

    def __init__(self, send_batch: Callable[[Key, list[Item]], object]) -> None:
        self._send_batch = send_batch
        self._loop = asyncio.get_running_loop()
        self._batches: dict[Key, _PendingItems[Item]] = {}

    def add_item(self, key: Key, item: Item, max_wait_seconds: float) -> None:
        if (batch := self._batches.get(key)) is None:
            batch = self._batches[key] = _PendingItems()
        batch.items.append(item)
        if (deadline := self._loop.time() + max_wait_seconds) < batch.deadline:
            if batch.timer is not None:
                batch.timer.cancel()
            batch.deadline = deadline
            batch.timer = self._loop.call_later(max_wait_seconds, self._flush_batch, key)

    def close(self) -> None:
        """Drop the items that have not been sent."""
        while self._batches:
            if timer := self._batches.popitem()[1].timer:
                timer.cancel()

    def _flush_batch(self, key: Key) -> None:
        self._send_batch(key, self._batches.pop(key).items)
