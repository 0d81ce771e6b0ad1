"""The primary of one group for one epoch. It works in rounds, one at a time."""

import asyncio
import logging
import time

from stamphunt.filestore.execution import RoundExecutor
from stamphunt.filestore.failure_detector import wait_for_event
from stamphunt.filestore.membership import Membership
from stamphunt.filestore.messages import (
    HEARTBEAT_SECONDS,
    Result,
    StoreOperation,
)
from stamphunt.filestore.replica_bugs import ReplicaBugs
from stamphunt.filestore.replica_set import DeposedError, FollowerSet
from stamphunt.filestore.request_queue import RequestQueue
from stamphunt.filestore.server_context import ServerContext
from stamphunt.metadata.store import MetadataUnavailableError

logger = logging.getLogger(__name__)

_UNAVAILABLE_WAIT_SECONDS = 0.5  # how long requests queue while the group cannot serve
_HANDOVER_SECONDS = 1.0


class Primary:
    def __init__(
        self,
        server: ServerContext,
        group_index: int,
        membership: Membership,
        expected_peers: set[int],
        replica_bugs: ReplicaBugs,
    ) -> None:
        self._storage = server.storage
        self._index = server.node.index
        self._group_index = group_index
        self._has_work = asyncio.Event()
        self._replicas = FollowerSet(
            server, self._group_index, membership, expected_peers, self._has_work.set
        )
        self._queue = RequestQueue(self._index, server.storage.files.block_size)
        self._executor = RoundExecutor(server, group_index, self._replicas, replica_bugs)

    def submit(self, operations: list[StoreOperation]) -> asyncio.Future[list[Result]]:
        self._has_work.set()
        return self._queue.add_request(operations)

    async def run(self) -> None:
        """Return when the epoch has ended. The local replica must be sealed for this epoch."""
        try:
            await self._storage.wait_for_commits()
            await self._run_rounds()
        except (DeposedError, MetadataUnavailableError) as error:
            logger.info("group %d: epoch ended by %r", self._group_index, error)

    def request_repair(self, addresses: list[int]) -> None:
        self._executor.repairer.add_report(addresses)
        self._has_work.set()

    def is_healed(self) -> bool:
        return self._replicas.is_healed()

    def close(self) -> None:
        """Drop the followers and answer the remaining requests, after `run` has ended."""
        self._replicas.close()
        self._queue.reply_to_all()

    async def _run_rounds(self) -> None:
        replicas = self._replicas
        round_time = served_time = change_time = time.monotonic()
        while True:
            self._has_work.clear()
            while await replicas.update_membership():
                self._executor.forget_reservations()
                change_time = time.monotonic()
            now = time.monotonic()
            if replicas.can_serve:
                served_time = now
                if self._should_hand_over() and now > change_time + _HANDOVER_SECONDS:
                    return
            elif now > served_time + _UNAVAILABLE_WAIT_SECONDS:
                self._queue.reply_to_all()
            if (timeout := self._get_next_round_time(round_time) - now) <= 0:
                round_time = now
                await self._executor.run_round(self._queue)
            else:
                if self._queue or self._should_hand_over():
                    timeout = min(timeout, _UNAVAILABLE_WAIT_SECONDS)
                await wait_for_event(self._has_work, timeout)

    def _get_next_round_time(self, last_round_time: float) -> float:
        if self._queue and self._replicas.can_serve:
            return last_round_time
        return min(
            last_round_time + HEARTBEAT_SECONDS,
            self._executor.get_due_time(last_round_time),
            *(follower.get_copy_time() for follower in self._replicas.followers),
        )

    def _should_hand_over(self) -> bool:
        """The preferred primary takes over once it has healed, which keeps the load even."""
        membership = self._replicas.membership
        return self._index != membership.servers[0] and not membership.move and self.is_healed()
