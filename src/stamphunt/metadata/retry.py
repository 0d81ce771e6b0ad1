"""Metadata access that waits out an outage."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from stamphunt.metadata.store import MetadataUnavailableError

logger = logging.getLogger(__name__)

T = TypeVar("T")


async def retry_until_available(
    operation: Callable[[], Awaitable[T]], on_error: Callable[[Exception], None] | None = None
) -> T:
    """Repeat `operation`, which must be safe to repeat, until the store answers."""
    delay = 0.02
    while True:
        try:
            return await operation()
        except MetadataUnavailableError as error:
            if on_error is not None:
                on_error(error)
            if delay >= 0.5:
                logger.warning("waiting for the metadata store: %s", error)
        await asyncio.sleep(delay)
        delay = min(2 * delay, 1.0)
