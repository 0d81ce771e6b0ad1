"""Keeps the memory of a judge process flat over a long run. See journal/judge-service.md."""

import asyncio
import ctypes
import gc

_INTERVAL_SECONDS = 20.0


async def release_unused_memory() -> None:
    """Run until cancelled. `malloc_trim` suffices only after `limit_malloc_arenas`."""
    library = ctypes.CDLL(None)
    is_glibc = hasattr(library, "malloc_trim")
    while True:
        await asyncio.sleep(_INTERVAL_SECONDS)
        # A closed shard is a few objects with large arrays, which never trigger a full collection.
        gc.collect()
        if is_glibc:
            library.malloc_trim(0)
