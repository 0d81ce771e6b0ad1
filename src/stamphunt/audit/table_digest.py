"""Tells a restarted coordinator whether the placement table has changed during the run."""

import asyncio
import hashlib

from msgspec import msgpack

from stamphunt.metadata.stored_value import StoredValue
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_cache import PlacementCache

_CHANGED = b"changed"
_POLL_SECONDS = 0.1


async def track_table_changes(context: NodeContext, cache: PlacementCache) -> None:
    """Save and restore `cache.moves_data`. Another task must poll `cache`."""
    key = f"audit/table_digest/{context.spec.continuation_index}"
    stored = StoredValue(context.metadata, key, bytes)
    if (saved := await stored.load_value()) != _CHANGED:
        while not (cache.index.locations or cache.moves_data):
            await asyncio.sleep(_POLL_SECONDS)
        if not cache.moves_data:
            table = cache.geometry, sorted(cache.index.locations.items())
            digest = hashlib.sha256(msgpack.encode(table)).digest()
            if saved in (b"", digest):
                await stored.save_value(digest)
                while not cache.moves_data:
                    await asyncio.sleep(_POLL_SECONDS)
    cache.moves_data = True
    await stored.save_value(_CHANGED)
