"""The followers of one epoch: sealing them, planning their heal, and the in-sync set."""

import asyncio
import logging
from collections.abc import Callable

from msgspec import structs

from stamphunt.filestore.follower import Follower
from stamphunt.filestore.membership import Membership, swap_membership
from stamphunt.filestore.messages import LIST_EXTENTS, SEAL
from stamphunt.filestore.server_context import ServerContext
from stamphunt.filestore.topology import get_server_name
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_CONNECT_TIMEOUT_SECONDS = 3.0
_SEAL_TIMEOUT_SECONDS = 3.0
_MIN_RETRY_SECONDS = 0.02
_MAX_RETRY_SECONDS = 0.25


class DeposedError(Exception):
    """The group has a later epoch."""


class FollowerSet:
    def __init__(
        self,
        server: ServerContext,
        group_index: int,
        membership: Membership,
        expected_peers: set[int],
        on_change: Callable[[], object],
    ) -> None:
        """The in-sync set does not shrink before the first seal of `expected_peers` has ended."""
        self._server = server
        self._group_index = group_index
        self._expected_peers = expected_peers
        self._on_change = on_change
        self._sealed: dict[int, Follower] = {}
        self.membership = membership
        # These change only in `update`, which runs between rounds.
        self.followers: list[Follower] = []
        self.in_sync_followers: list[Follower] = []
        self.can_serve = False  # the in-sync replicas are all attached, and identical

    async def maintain_follower(self, index: int) -> None:
        """Seal the peer, and again whenever its connection is lost. Raises DeposedError."""
        delay = _MIN_RETRY_SECONDS
        while True:
            try:
                await self._serve_follower(index)
            except RpcError as error:
                logger.debug("group %d: %s", self._group_index, error)
            follower = self._sealed.pop(index, None)
            if follower is not None and follower.is_caught_up:
                delay = _MIN_RETRY_SECONDS
            self._expected_peers.discard(index)
            self._on_change()
            await asyncio.sleep(delay)
            delay = min(2 * delay, _MAX_RETRY_SECONDS)

    async def update(self) -> bool:
        """Attach and drop followers, and record the in-sync set. Return whether that changed.

        Raises DeposedError or MetadataUnavailableError. Either must end the epoch: after the
        second, the in-sync set is unknown.
        """
        self.followers = [f for f in self._sealed.values() if not f.connection.is_closed]
        for follower in self.followers:
            if not follower.is_attached:
                self._attach_follower(follower)
        self.in_sync_followers = [f for f in self.followers if f.is_caught_up]
        in_sync = {follower.index: follower.seal.disk_id for follower in self.in_sync_followers}
        in_sync[self._server.node.index] = self._server.storage.disk_id
        self.can_serve = in_sync == self.membership.in_sync
        if self.can_serve or len(in_sync) < 2 or self._is_member_expected():
            return False
        proposal = structs.replace(self.membership, in_sync=in_sync)
        membership = await swap_membership(self._server.node.metadata, self._group_index, proposal)
        if membership is None:
            raise DeposedError
        logger.info("group %d: in-sync servers %s", self._group_index, sorted(in_sync))
        self.membership = membership
        self.can_serve = True
        return True

    def is_member(self, follower: Follower) -> bool:
        return self.membership.includes(follower.index, follower.seal.disk_id)

    def _is_member_expected(self) -> bool:
        """Return whether an in-sync replica is about to catch up, and so should not be removed."""
        return bool(self._expected_peers) or any(
            self.is_member(follower) and not follower.is_caught_up for follower in self.followers
        )

    def _attach_follower(self, follower: Follower) -> None:
        state, seal = self._server.storage.replicas[self._group_index], follower.seal
        follower.is_attached = True
        self._expected_peers.discard(follower.index)
        if self.is_member(follower):
            follower.schedule_copies(
                [*state.uncommitted_extents.items(), *seal.uncommitted_extents.items()]
            )
        elif state.dirty_extents is not None and seal.dirty_extents is not None:
            follower.schedule_copies([*state.dirty_extents.items(), *seal.dirty_extents.items()])
        else:
            follower.has_changed.set()

    async def _serve_follower(self, index: int) -> None:
        """Return or raise RpcError when the follower is lost."""
        node = self._server.node
        connection = await node.network.connect(get_server_name(index), _CONNECT_TIMEOUT_SECONDS)
        try:
            request = self._group_index, (self.membership.epoch, node.index)
            seal = await connection.call(SEAL, request, _SEAL_TIMEOUT_SECONDS)
            if seal.epoch > self.membership.epoch:
                raise DeposedError
            follower = Follower(index, connection, seal, self._server.detector)
            connection.add_close_callback(follower.has_changed.set)
            self._sealed[index] = follower
            self._on_change()
            await follower.has_changed.wait()
            if not connection.is_closed:
                # It is attached, and may differ anywhere. It receives all later writes.
                follower.has_changed.clear()
                extents = await connection.call(LIST_EXTENTS, self._group_index, None)
                extents += await self._server.storage.list_extents(self._group_index)
                follower.schedule_copies(extents)
                self._on_change()
                await follower.has_changed.wait()
        finally:
            connection.close()
