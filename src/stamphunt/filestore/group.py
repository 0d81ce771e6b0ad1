"""One server's part in one replica group: follower, candidate or primary."""

import asyncio
import logging
import time
from collections.abc import Awaitable
from contextlib import suppress

from msgspec import structs

from stamphunt.filestore.failure_detector import query_server, wait_for_event
from stamphunt.filestore.membership import load_membership, swap_membership
from stamphunt.filestore.messages import (
    PROBE,
    Extent,
    Leader,
    Result,
    Round,
    SealReply,
    StoreOperation,
    Write,
)
from stamphunt.filestore.primary import HEARTBEAT_SECONDS, Primary
from stamphunt.filestore.replica_bugs import ReplicaBugs
from stamphunt.filestore.request_queue import create_retry_results
from stamphunt.filestore.server_context import ServerContext
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import RemoteError

logger = logging.getLogger(__name__)

_SILENCE_SECONDS = 2 * HEARTBEAT_SECONDS  # without a round, before the primary is probed
_REPORTED_SILENCE_SECONDS = 0.1  # the same, if a gateway suspects the primary
_CHECK_INTERVAL_SECONDS = 1.0
_RETRY_SECONDS = 0.2
_STAGGER_SECONDS = 0.05


class Group:
    def __init__(self, server: ServerContext, members: list[int]) -> None:
        self._server = server
        self._storage = server.storage
        self._index = server.node.index
        self._members = members
        self._group_index = members[0]
        # None until the epoch has been read. No replica can have been sealed for a later epoch than
        # the metadata store's, so seals need not be durable.
        self._leader: Leader | None = None
        self._has_new_leader = asyncio.Event()
        self._leader_connection: Connection | None = None
        self._round_time = 0.0
        self._has_suspicion = asyncio.Event()
        self._primary: Primary | None = None
        self._primary_task: asyncio.Task[None] | None = None
        self._bugs = ReplicaBugs(server.injector, server.storage.files, server.topology, members[0])
        self.claimed_epoch = 0

    async def run(self) -> None:
        """Become the primary whenever there is none and this replica is in sync."""
        metadata = self._server.node.metadata
        membership = await retry_until_available(
            lambda: load_membership(metadata, self._group_index)
        )
        self._set_leader((membership.epoch, membership.primary))
        delay = 0.0 if membership.primary == self._index else _CHECK_INTERVAL_SECONDS
        while True:
            await wait_for_event(self._has_suspicion, delay)
            is_suspected = self._has_suspicion.is_set()
            if is_suspected and self._members[0] not in (self._index, self._get_leader()[1]):
                await asyncio.sleep(_STAGGER_SECONDS)  # lets the preferred primary win
            self._has_suspicion.clear()
            if self._has_round_within(
                _REPORTED_SILENCE_SECONDS if is_suspected else _SILENCE_SECONDS
            ):
                delay = _SILENCE_SECONDS
                continue
            try:
                delay = await self._run_election()
            except MetadataUnavailableError:
                delay = _RETRY_SECONDS
            self.claimed_epoch = 0
            await asyncio.sleep(_STAGGER_SECONDS)

    def execute(self, operations: list[StoreOperation]) -> Awaitable[list[Result]] | list[Result]:
        if self._primary is not None:
            return self._primary.submit(operations)
        return create_retry_results(operations, self._index)

    def get_claimed_epoch(self) -> int:
        self._get_leader()  # a replica that is starting cannot be sealed, so it does not answer
        return self.claimed_epoch

    async def locate_leader(self, known_epoch: int, wait_seconds: float) -> Leader:
        if self._get_leader()[0] <= known_epoch:
            self._has_suspicion.set()
            await wait_for_event(self._has_new_leader, wait_seconds)
        return self._get_leader()

    def seal(self, leader: Leader, connection: Connection) -> Awaitable[SealReply] | SealReply:
        epoch, _ = self._get_leader()
        if leader[0] < epoch:
            return SealReply(epoch)
        self._set_leader(leader)
        self._leader_connection = connection
        self._round_time = time.monotonic()
        connection.add_close_callback(self._has_suspicion.set)
        return self._describe_replica(leader[0])

    def reserve_space(self, extents: list[Extent], connection: Connection) -> list[int]:
        self._check_connection(connection)
        return self._storage.files.find_unreservable(extents)

    def list_extents(self, connection: Connection) -> Awaitable[list[Extent]]:
        self._check_connection(connection)
        return self._storage.list_extents(self._group_index)

    def replicate(
        self, message: Round, connection: Connection
    ) -> Awaitable[list[Write]] | list[Write]:
        self._check_connection(connection)
        self._server.injector.has_client_load |= message.has_client_load
        files, change = self._storage.files, message.change
        copies = list(files.select_differences(message.copies))
        unreserved = copies if message.is_in_sync else copies + change.writes
        for address, data in unreserved:
            if not files.reserve_blocks(address, len(data) // files.block_size):
                raise RemoteError(f"no space to heal group {self._group_index}")
        self._server.healed_block_count += sum(len(data) for _, data in copies) // files.block_size
        stale_blocks: list[Write] = []
        if not message.is_in_sync:
            copies, stale_blocks = self._bugs.alter_copies(copies, change.writes)
        change.writes = copies + self._bugs.alter_writes(change.writes)
        commit = self._storage.commit_change(change)
        return stale_blocks if commit is None else _return_after(commit, stale_blocks)

    def _check_connection(self, connection: Connection) -> None:
        if connection is not self._leader_connection:
            raise RemoteError(f"group {self._group_index} is sealed for leader {self._leader}")
        self._round_time = time.monotonic()

    async def _describe_replica(self, epoch: int) -> SealReply:
        await self._storage.wait_for_commits()
        state = self._storage.replicas[self._group_index]
        return SealReply(
            epoch, self._storage.disk_id, state.uncommitted_extents, state.dirty_extents
        )

    def _get_leader(self) -> Leader:
        if self._leader is None:
            raise RemoteError(f"group {self._group_index} is starting")
        return self._leader

    def _set_leader(self, leader: Leader) -> None:
        """Seal the replica: from now on, no primary of an earlier epoch can change it."""
        if self._leader is not None and leader[0] <= self._leader[0]:
            return
        self._leader, self._leader_connection = leader, None
        if self._primary_task is not None:
            self._primary_task.cancel()
        self._has_new_leader.set()
        self._has_new_leader = asyncio.Event()

    def _has_round_within(self, seconds: float) -> bool:
        connection = self._leader_connection
        is_connected = connection is not None and not connection.is_closed
        return is_connected and time.monotonic() < self._round_time + seconds

    async def _run_election(self) -> float:
        """Lead the group for one epoch if it needs a primary. Return the delay to the next try."""
        metadata = self._server.node.metadata
        membership = await load_membership(metadata, self._group_index)
        self._set_leader((membership.epoch, membership.primary))
        if membership.in_sync and not membership.includes(self._index, self._storage.disk_id):
            return _CHECK_INTERVAL_SECONDS
        claims = await self._probe_peers()
        if any(epoch >= max(membership.epoch, 1) for epoch in claims.values()):
            return _CHECK_INTERVAL_SECONDS
        if not claims:  # an isolated server must not depose a primary
            return _RETRY_SECONDS
        epoch = self.claimed_epoch = membership.epoch + 1
        proposal = structs.replace(membership, epoch=epoch, primary=self._index)
        accepted = await swap_membership(metadata, self._group_index, proposal)
        if accepted is None or self._get_leader()[0] > epoch:
            return _RETRY_SECONDS
        self._set_leader((epoch, self._index))
        logger.info("group %d: primary in epoch %d", self._group_index, epoch)
        primary = Primary(self._server, self._members, accepted, set(claims), self._bugs)
        task = self._primary_task = asyncio.create_task(primary.run())
        self._primary = primary
        try:
            await asyncio.wait([task])
            with suppress(asyncio.CancelledError):
                task.result()
        finally:
            task.cancel()
            self._primary = self._primary_task = None
            primary.close()
        self._has_suspicion.clear()
        return _RETRY_SECONDS

    async def _probe_peers(self) -> dict[int, int]:
        """Return the claimed epoch of each peer that answers in time."""
        network = self._server.node.network
        probes = {
            index: asyncio.create_task(query_server(network, index, PROBE, self._group_index))
            for index in self._members
            if index != self._index
        }
        try:
            wait_for_peer = self._server.detector.wait_for_peer
            await asyncio.gather(*(wait_for_peer(index, task) for index, task in probes.items()))
            claims = {index: task.result() for index, task in probes.items() if task.done()}
            return {index: epoch for index, epoch in claims.items() if epoch is not None}
        finally:
            for task in probes.values():
                task.cancel()


async def _return_after(commit: asyncio.Future[None], reply: list[Write]) -> list[Write]:
    await commit
    return reply
