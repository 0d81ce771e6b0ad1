"""The primary of one group for one epoch.

It works in rounds, one at a time. A round reads, reserves space, then sends its writes and fences
to every follower. It is committed once every in-sync replica has made it durable. That same reply
proves that no later primary is serving, because such a primary first seals one of these replicas.
So between the rounds of a serving primary, the in-sync replicas are identical and hold only
committed data.
"""

import asyncio
import logging
import time
from collections.abc import Sequence
from contextlib import suppress

from stamphunt.filestore.failure_detector import wait_for_event
from stamphunt.filestore.membership import Membership
from stamphunt.filestore.messages import (
    REPLICATE,
    RESERVE,
    Change,
    Extent,
    ExtentRequest,
    Result,
    Round,
    Status,
    StoreOperation,
    Trim,
    Write,
)
from stamphunt.filestore.primary_bugs import PrimaryBugs
from stamphunt.filestore.repair import BlockRepairer
from stamphunt.filestore.replica_bugs import ReplicaBugs
from stamphunt.filestore.replica_set import DeposedError, FollowerSet
from stamphunt.filestore.replica_state import merge_fences
from stamphunt.filestore.request_queue import QueuedOperation, RequestQueue
from stamphunt.filestore.server_context import ServerContext
from stamphunt.filestore.topology import REPLICA_COUNT
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

HEARTBEAT_SECONDS = 2.0
_UNAVAILABLE_WAIT_SECONDS = 0.5  # how long requests queue while the group cannot serve
_HANDOVER_SECONDS = 1.0
_MAX_RESERVED_COUNT = 200_000


class Primary:
    def __init__(
        self,
        server: ServerContext,
        group_index: int,
        membership: Membership,
        expected_peers: set[int],
        replica_bugs: ReplicaBugs,
    ) -> None:
        self._server = server
        self._storage = server.storage
        self._index = server.node.index
        self._group_index = group_index
        self._has_work = asyncio.Event()
        self._replicas = FollowerSet(
            server, self._group_index, membership, expected_peers, self._has_work.set
        )
        self._queue = RequestQueue(self._index, server.storage.files.block_size)
        self._reserved_extents: set[Extent] = set()  # on every in-sync replica
        self._repairer = BlockRepairer(server.storage.files, group_index)
        self._replica_bugs = replica_bugs
        self._bugs = PrimaryBugs(
            server.injector, server.storage.files, server.node.spec.contract.heal_window
        )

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
        self._repairer.add_report(addresses)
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
                self._reserved_extents.clear()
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
                await self._run_round()
            else:
                if self._queue or self._should_hand_over():
                    timeout = min(timeout, _UNAVAILABLE_WAIT_SECONDS)
                await wait_for_event(self._has_work, timeout)

    def _get_next_round_time(self, last_round_time: float) -> float:
        interval = HEARTBEAT_SECONDS
        if self._replicas.can_serve:
            if self._queue:
                return last_round_time
            interval = min(interval, self._bugs.get_round_interval())
        copy_times = [follower.get_copy_time() for follower in self._replicas.followers]
        return min(last_round_time + interval, self._repairer.get_repair_time(), *copy_times)

    def _should_hand_over(self) -> bool:
        """The preferred primary takes over once it has healed, which keeps the load even."""
        membership = self._replicas.membership
        return self._index != membership.servers[0] and not membership.move and self.is_healed()

    async def _run_round(self) -> None:
        if self._repairer.get_repair_time() <= time.monotonic() and not await self._repair_blocks():
            return
        if self._replicas.can_serve:
            await self._execute_operations(*self._queue.take_operations())
            self._queue.reply_to_taken()
        else:
            await self._replicate_change([], {})

    async def _execute_operations(
        self,
        reads: list[QueuedOperation],
        writes: list[QueuedOperation],
        fences: list[QueuedOperation],
    ) -> None:
        """Set the results. They stay RETRY or UNKNOWN if an in-sync replica fails."""
        if failed_reads := [read for read in reads if not self._read_blocks(read)]:
            if not await self._repair_blocks():
                return
            for read in failed_reads:
                self._read_blocks(read)
        if (admitted := await self._admit_writes(writes)) is None:
            return
        for write in admitted:
            write.result.status = Status.UNKNOWN
        new_fences: dict[int, int] = {}
        merge_fences(new_fences, ((f.operation.session_id, f.operation.sequence) for f in fences))
        writes, data = self._bugs.select_writes(admitted)
        if not await self._replicate_change(data, new_fences):
            self._bugs.abort_round()
            return
        committed_at = time.monotonic()
        self._bugs.finish_round(new_fences, committed_at)
        for read in reads:
            read.result.status = Status.OK if read.result.data else Status.UNKNOWN
        for write in writes:
            write.result.status, write.result.committed_at = Status.OK, committed_at
        for fence in fences:
            fence.result.status = Status.OK

    def _read_blocks(self, read: QueuedOperation) -> bool:
        """Set the data of the result, or return False if a block is damaged."""
        data = self._storage.files.read_blocks(read.operation.address, read.operation.block_count)
        if data is not None:
            read.result.data = self._bugs.alter_read(read, data)
        return data is not None

    async def _repair_blocks(self) -> bool:
        """Replace damaged blocks with intact copies. Return False if an in-sync replica failed."""
        members = list(filter(self._replicas.is_member, self._replicas.followers))
        blocks = await self._repairer.collect_blocks(members)
        return not blocks or await self._replicate_change([], {}, blocks)

    async def _admit_writes(self, writes: list[QueuedOperation]) -> list[QueuedOperation] | None:
        """Return the writes that are not fenced and have space on every in-sync replica.

        Returns None if such a replica has failed.
        """
        fences = self._storage.replicas[self._group_index].fences
        unreserved: list[QueuedOperation] = []
        for write in writes:
            operation = write.operation
            self._server.client_load.observe_write(operation.session_id)
            if (
                operation.session_id in fences
                and operation.sequence <= fences[operation.session_id]
            ):
                write.result.status = Status.UNKNOWN
            elif (operation.address, operation.block_count) not in self._reserved_extents:
                unreserved.append(write)
        if unreserved and not await self._reserve_space(unreserved):
            return None
        return [write for write in writes if write.result.status is Status.RETRY]

    async def _reserve_space(self, writes: list[QueuedOperation]) -> bool:
        """Refuse the writes that do not fit. Return False if an in-sync replica has failed."""
        extents = [(write.operation.address, write.operation.block_count) for write in writes]
        request = ExtentRequest(self._group_index, extents)
        replies = {f.index: f.call(RESERVE, request) for f in self._replicas.in_sync_followers}
        failures = {self._index: set(self._storage.files.find_unreservable(extents))}
        for index, reply in replies.items():
            with suppress(RpcError):
                failures[index] = set(await reply)
        if len(failures) <= len(replies):
            return False
        refused = set().union(*failures.values())
        if len(self._reserved_extents) > _MAX_RESERVED_COUNT:
            self._reserved_extents.clear()
        self._reserved_extents.update(e for i, e in enumerate(extents) if i not in refused)
        for position in sorted(refused):
            writes[position].result.status = Status.REFUSED
            servers = [index for index, failed in failures.items() if position not in failed]
            self._bugs.observe_refusal(writes[position].operation, servers)
        return True

    async def _replicate_change(
        self, writes: list[Write], fences: dict[int, int], repairs: Sequence[Write] = ()
    ) -> bool:
        """Run one round on all attached replicas. Return whether all in-sync ones completed it.

        Each replica stores those of `repairs` that differ from its blocks.
        """
        replicas, group_index = self._replicas, self._group_index
        trim = Trim.NONE
        if replicas.can_serve:
            trim = Trim.ALL if len(replicas.membership.in_sync) == REPLICA_COUNT else Trim.IN_SYNC
        stored_fences = self._storage.replicas[group_index].fences
        replies = []
        for follower in replicas.followers:
            is_member = replicas.is_member(follower)
            follower_writes = self._bugs.add_refused_writes(follower.index, writes)
            follower_fences = follower.select_fences(stored_fences, fences)
            follower_trim = trim if is_member else Trim.IN_SYNC
            change = Change(group_index, follower_trim, follower_writes, follower_fences)
            move_cursor = follower.get_move_cursor()
            copies = list(repairs) or follower.read_copies(self._storage.files)
            has_client_load = self._server.client_load.has_started.is_set()
            message = Round(change, copies, is_member, has_client_load, move_cursor)
            replies.append((follower, follower.call(REPLICATE, message)))
        writes = self._replica_bugs.alter_writes(self._bugs.add_refused_writes(self._index, writes))
        if repairs:
            writes = self._storage.files.select_differences(repairs) + writes
        if commit := self._storage.commit_change(Change(group_index, trim, writes, fences)):
            await commit
        is_committed = True
        for follower, reply in replies:
            try:
                self._bugs.adopt_blocks(await reply)
            except RpcError as error:
                logger.info("group %d: dropped a follower: %s", group_index, error)
                follower.connection.close()
                is_committed &= not replicas.is_member(follower)
        return is_committed
