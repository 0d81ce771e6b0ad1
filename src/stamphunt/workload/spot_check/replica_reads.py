"""A relay's reads of replica blocks, with one request per scanner for many ranges."""

import asyncio
import logging
from collections.abc import Sequence

from stamphunt.model.process_names import ProcessKind
from stamphunt.targets.spot_reader import READ_CACHED, BlockRange
from stamphunt.transport.method import RpcError
from stamphunt.transport.network import Network
from stamphunt.transport.task_set import TaskSet
from stamphunt.workload.spot_check.batcher import Batcher

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 1.0

ContentsByServer = dict[int, int]  # the content IDs of one block
ReplicaContents = dict[int, ContentsByServer]  # by address

_Read = tuple[BlockRange, asyncio.Future[ReplicaContents]]


class ReplicaReads:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._batcher: Batcher[tuple[int, ...], _Read] = Batcher(self._start_batch)
        self._tasks = TaskSet()

    def read_range(
        self, servers: Sequence[int], address: int, block_count: int, max_wait_seconds: float
    ) -> asyncio.Future[ReplicaContents]:
        """Start within `max_wait_seconds`. The result is empty if a server does not answer."""
        future: asyncio.Future[ReplicaContents] = asyncio.get_running_loop().create_future()
        self._batcher.add_item(tuple(servers), ((address, block_count), future), max_wait_seconds)
        return future

    def close(self) -> None:
        self._batcher.close()
        self._tasks.cancel_tasks()

    def _start_batch(self, servers: tuple[int, ...], reads: list[_Read]) -> None:
        self._tasks.start_task(self._read_batch(servers, reads))

    async def _read_batch(self, servers: tuple[int, ...], reads: list[_Read]) -> None:
        ranges = list({block_range: None for block_range, _ in reads})
        replies = await asyncio.gather(*(self._call_scanner(server, ranges) for server in servers))
        results = {
            block_range: {
                block: dict(zip(servers, contents, strict=True))
                for block, contents in enumerate(zip(*copies, strict=False), block_range[0])
            }
            for block_range, *copies in zip(ranges, *replies, strict=False)
        }
        for block_range, future in reads:
            if not future.done():
                future.set_result(results.get(block_range, {}))

    async def _call_scanner(self, server: int, ranges: list[BlockRange]) -> list[list[int]]:
        try:
            return await self._network.call(
                ProcessKind.SCANNER.get_name(server), READ_CACHED, ranges, _CALL_TIMEOUT_SECONDS
            )
        except RpcError as error:
            logger.debug("spot check on server=%d failed: %s", server, error)
            return []
