"""The replies of one log that wait for a placement query, in a form that fits into etcd."""

import itertools
from collections.abc import Awaitable, Callable
from operator import attrgetter

from msgspec import Struct

from stamphunt.audit.files.worker import ScriptPage
from stamphunt.judge.files.entries import ScriptEntry

MAX_DEFERRED_ENTRY_COUNT = 32  # each costs one placement query per second
MAX_REFERENCE_COUNT = 10_000  # about 200 KB


class SuspectReference(Struct, array_like=True):
    """A suspect that is read from the log again when a deferred entry has been decided."""

    position: int  # of a frame
    index: int  # among the suspects from `position` on
    is_during_fault: bool


async def load_suspects(
    references: list[SuspectReference], read_page: Callable[[int], Awaitable[ScriptPage]]
) -> list[ScriptEntry | None]:
    """Return the suspect of each reference, or None if the log has lost records before it."""
    results: list[ScriptEntry | None] = []
    for position, group in itertools.groupby(references, attrgetter("position")):
        indexes, suspects = [item.index for item in group], list[ScriptEntry]()
        while len(suspects) <= max(indexes):
            page = await read_page(position)
            if page.counts.gaps or page.cursor.position == position:
                break
            suspects += page.suspects
            position = page.cursor.position
        results += [suspects[index] if index < len(suspects) else None for index in indexes]
    return results
