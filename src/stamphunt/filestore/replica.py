"""What a follower does for its primary."""

import asyncio
from collections.abc import Awaitable

from stamphunt.filestore.messages import Extent, Round, Write
from stamphunt.filestore.replica_bugs import ReplicaBugs
from stamphunt.filestore.server_context import ServerContext
from stamphunt.transport.method import RemoteError


class FollowerReplica:
    def __init__(self, server: ServerContext, group_index: int, bugs: ReplicaBugs) -> None:
        self._storage = server.storage
        self._files = server.storage.files
        self._client_load = server.client_load
        self._group_index = group_index
        self._bugs = bugs

    def reserve_space(self, extents: list[Extent]) -> list[int]:
        return self._files.find_unreservable(extents)

    def read_blocks(self, addresses: list[int]) -> list[Write]:
        return self._files.read_intact_blocks(addresses)

    def list_extents(self) -> Awaitable[list[Extent]]:
        return self._storage.list_extents(self._group_index)

    def apply_round(self, message: Round) -> Awaitable[list[Write]] | list[Write]:
        if message.has_client_load:
            self._client_load.observe_start()
        files, change = self._files, message.change
        copies = files.select_differences(message.copies)
        unreserved = copies if message.is_in_sync else copies + change.writes
        for address, data in unreserved:
            if not files.reserve_blocks(address, len(data) // files.block_size):
                raise RemoteError(f"no space to heal group {self._group_index}")
        stale_blocks: list[Write] = []
        if message.move_cursor is not None:
            change.writes = self._bugs.alter_moved_writes(change.writes, message.move_cursor)
        elif not message.is_in_sync:
            copies, stale_blocks = self._bugs.alter_copies(copies, change.writes)
        change.writes = copies + self._bugs.alter_writes(change.writes)
        commit = self._storage.commit_change(change)
        return stale_blocks if commit is None else _return_after(commit, stale_blocks)


async def _return_after(commit: asyncio.Future[None], reply: list[Write]) -> list[Write]:
    await commit
    return reply
