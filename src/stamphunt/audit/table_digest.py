"""Tells a restarted coordinator whether the placement table has changed during the run."""

import asyncio
import hashlib

from msgspec import Struct, msgpack

from stamphunt.audit.locator import Locator
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.runtime.context import NodeContext

_CHANGED = b"changed"
_POLL_SECONDS = 0.1


class _SavedTable(Struct):
    digest: bytes = b""
    unhealed_servers: tuple[int, ...] = ()  # at the run's first query


async def track_table_changes(context: NodeContext, locator: Locator, is_durable: bool) -> None:
    """Restore the first query, and with `is_durable` save it and `cache.moves_data`.

    Another task must poll `locator.cache`.
    """
    key, cache = f"audit/table_digest/{context.spec.continuation_index}", locator.cache
    stored = StoredValue(context.metadata, key, _SavedTable)
    if (saved := await stored.load_value()).digest != _CHANGED:
        while not (cache.index.locations or cache.moves_data):
            await asyncio.sleep(_POLL_SECONDS)
        if not cache.moves_data:
            table = cache.geometry, sorted(cache.index.locations.items())
            digest = hashlib.sha256(msgpack.encode(table)).digest()
            if saved.digest == digest:
                locator.arrivals.restore_first_query(saved.unhealed_servers)
            elif is_durable and not saved.digest:
                saved = _SavedTable(digest, locator.arrivals.get_unhealed_servers())
                await stored.save_value(saved)
            while is_durable and saved.digest == digest and not cache.moves_data:
                await asyncio.sleep(_POLL_SECONDS)
    if is_durable:
        cache.moves_data = True
        await stored.save_value(_SavedTable(_CHANGED))
