"""Concurrent awaiting."""

import asyncio
from collections.abc import Awaitable, Iterable
from typing import TypeVar

Result = TypeVar("Result")


async def gather_results(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Like asyncio.gather, but the first exception cancels the rest."""
    futures = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*futures)
    finally:
        for future in futures:
            future.cancel()
