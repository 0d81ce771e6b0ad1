"""Asks the observers for a server's latest writes, to aim faults."""

import itertools

from stamphunt.judge.client import HistoryClient
from stamphunt.model.arrays import Int64Array
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import Method

MAX_SERVER_BLOCKS = 64  # per shard

# (shard, server)
LIST_SERVER_BLOCKS: Method[tuple[int, int], Int64Array] = Method(
    "judge.list_server_blocks", tuple[int, int], Int64Array
)


async def sample_server_blocks(history: HistoryClient, shard_count: int, server: int) -> list[int]:
    """Return blocks of `server` that were written within the last heal window.

    Those that a replica still lacks come last, and within each of the two groups the newest.
    """
    replies = await gather_results(
        history.call(shard, LIST_SERVER_BLOCKS, (shard, server)) for shard in range(shard_count)
    )
    groups = itertools.zip_longest(*(reply[::-1].tolist() for reply in replies))
    return [address for group in groups for address in group if address is not None][::-1]
