"""Drops a host whose watermark has stopped, so that the other hosts' operations are judged.

The decision takes effect through a record, so every judge of the shard applies it at the same log
position. Dropping a live host only widens the intervals of its planned writes.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable

from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.model.arrays import RecordArray
from stamphunt.model.records import RecordKind, make_control_record

logger = logging.getLogger(__name__)

HOST_TIMEOUT_SECONDS = 10
_CHECK_INTERVAL_SECONDS = 2


async def drop_stalled_hosts(
    get_watermarks: Callable[[], dict[int, int]],
    append_records: Callable[[RecordArray], Awaitable[int]],
    get_caught_up_time: Callable[[], float],
) -> None:
    """Time counts only while the ordering stage has recently been at the end of the log."""
    previous: dict[int, int] = {}
    stalled_seconds: dict[int, int] = {}
    while True:
        checked_at = time.monotonic()
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        if get_caught_up_time() < checked_at:
            continue
        watermarks = get_watermarks()
        stalled_seconds = {
            host: stalled_seconds.get(host, 0) + _CHECK_INTERVAL_SECONDS
            for host, watermark in watermarks.items()
            if previous.get(host) == watermark
        }
        previous = watermarks
        hosts = [host for host in stalled_seconds if stalled_seconds[host] >= HOST_TIMEOUT_SECONDS]
        if hosts:
            logger.warning("dropping hosts=%s: no watermark for %d s", hosts, HOST_TIMEOUT_SECONDS)
            records = [make_control_record(RecordKind.HOST_DROPPED, content=host) for host in hosts]
            await append_records(concatenate_rows(records))
            stalled_seconds = {}
