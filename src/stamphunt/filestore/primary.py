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
from collections import deque
from contextlib import suppress
from typing import NamedTuple

from stamphunt.filestore.failure_detector import wait_for_event
from stamphunt.filestore.membership import Membership
from stamphunt.filestore.messages import (
    MAX_PAYLOAD_BYTES,
    MAX_READ_BYTES,
    REPLICATE,
    RESERVE,
    Change,
    Extent,
    Kind,
    Result,
    Round,
    Status,
    StoreOperation,
    Trim,
    Write,
)
from stamphunt.filestore.primary_bugs import PrimaryBugs
from stamphunt.filestore.replica_bugs import ReplicaBugs
from stamphunt.filestore.replica_set import DeposedError, FollowerSet
from stamphunt.filestore.replica_state import merge_fences
from stamphunt.filestore.server_context import ServerContext
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

HEARTBEAT_SECONDS = 2.0
_UNAVAILABLE_WAIT_SECONDS = 0.5  # how long requests queue while the group cannot serve
_HANDOVER_SECONDS = 1.0
_MAX_RESERVED_COUNT = 200_000

_Task = tuple[StoreOperation, Result]


class _QueuedRequest(NamedTuple):
    operations: list[StoreOperation]
    results: list[Result]  # at any moment, what is true if the epoch ends
    reply: asyncio.Future[list[Result]]


def create_retry_results(operations: list[StoreOperation], server_index: int) -> list[Result]:
    return [Result(operation.id, Status.RETRY, server_index) for operation in operations]


class Primary:
    def __init__(
        self,
        server: ServerContext,
        members: list[int],
        membership: Membership,
        expected_peers: set[int],
        replica_bugs: ReplicaBugs,
    ) -> None:
        self._server = server
        self._storage = server.storage
        self._index = server.node.index
        self._members = members
        self._group_index = members[0]
        self._has_work = asyncio.Event()
        self._replicas = FollowerSet(
            server, self._group_index, membership, expected_peers, self._has_work.set
        )
        self._queue: deque[_QueuedRequest] = deque()
        self._round_requests: list[_QueuedRequest] = []
        self._reserved_extents: set[Extent] = set()  # on every in-sync replica
        self._replica_bugs = replica_bugs
        self._bugs = PrimaryBugs(server.injector, server.storage.files, server.node.spec.contract)

    def submit(self, operations: list[StoreOperation]) -> asyncio.Future[list[Result]]:
        reply: asyncio.Future[list[Result]] = asyncio.get_running_loop().create_future()
        self._queue.append(
            _QueuedRequest(operations, create_retry_results(operations, self._index), reply)
        )
        self._has_work.set()
        return reply

    async def run(self) -> None:
        """Return when the epoch has ended. The local replica must be sealed for this epoch."""
        tasks = [
            asyncio.create_task(self._replicas.maintain_follower(index))
            for index in self._members
            if index != self._index
        ]
        for task in tasks:
            task.add_done_callback(lambda _: self._has_work.set())
        try:
            await self._storage.wait_for_commits()
            await self._run_rounds(tasks)
        except (DeposedError, MetadataUnavailableError) as error:
            logger.info("group %d: epoch ended by %r", self._group_index, error)
        finally:
            for task in tasks:
                if not task.cancel() and not task.cancelled():
                    task.exception()

    def close(self) -> None:
        """Answer the remaining requests, after `run` has ended."""
        self._finish_requests()
        self._reject_queue()

    async def _run_rounds(self, follower_tasks: list[asyncio.Task[None]]) -> None:
        replicas = self._replicas
        round_time = served_time = change_time = time.monotonic()
        while True:
            self._has_work.clear()
            for task in follower_tasks:
                if task.done():
                    task.result()
            if await replicas.update():
                self._reserved_extents.clear()
                change_time = time.monotonic()
            now = time.monotonic()
            if replicas.can_serve:
                served_time = now
                if self._should_hand_over() and now > change_time + _HANDOVER_SECONDS:
                    return
            elif now > served_time + _UNAVAILABLE_WAIT_SECONDS:
                self._reject_queue()
            timeout = round_time + self._bugs.get_round_interval(HEARTBEAT_SECONDS) - now
            if (
                timeout <= 0
                or (self._queue and replicas.can_serve)
                or any(follower.has_copies for follower in replicas.followers)
            ):
                round_time = now
                await self._run_round()
            else:
                if self._queue or self._should_hand_over():
                    timeout = min(timeout, _UNAVAILABLE_WAIT_SECONDS)
                await wait_for_event(self._has_work, timeout)

    def _should_hand_over(self) -> bool:
        """The preferred primary takes over once it has healed, which keeps the load even."""
        return self._index != self._members[0] and len(self._replicas.in_sync_followers) == 2

    async def _run_round(self) -> None:
        if not self._replicas.can_serve:
            await self._replicate_change([], {})
            return
        reads, writes, fences = self._take_operations()
        outcomes = [(result, self._read_blocks(operation, result)) for operation, result in reads]
        outcomes += ((result, Status.OK) for _, result in fences)
        admitted = await self._admit_writes(writes)
        if admitted is not None:
            for _, result in admitted:
                result.status = Status.UNKNOWN
            new_fences: dict[int, int] = {}
            merge_fences(new_fences, ((op.session_id, op.sequence) for op, _ in fences))
            admitted, data = self._bugs.select_writes(admitted)
            if await self._replicate_change(data, new_fences):
                self._bugs.finish_round(new_fences)
                for result, status in outcomes:
                    result.status = status
                for _, result in admitted:
                    result.status = Status.OK
        self._finish_requests()

    def _take_operations(self) -> tuple[list[_Task], list[_Task], list[_Task]]:
        """Take whole requests up to the size limits, and return their operations by kind."""
        tasks: tuple[list[_Task], list[_Task], list[_Task]] = [], [], []
        block_size = self._storage.files.block_size
        read_bytes = written_bytes = 0
        while self._queue:
            request = self._queue[0]
            for operation in request.operations:
                written_bytes += len(operation.data)
                if operation.kind is Kind.READ:
                    read_bytes += operation.block_count * block_size
            is_full = written_bytes > MAX_PAYLOAD_BYTES or read_bytes > MAX_READ_BYTES
            if is_full and self._round_requests:
                break
            self._round_requests.append(self._queue.popleft())
            for task in zip(request.operations, request.results, strict=True):
                tasks[task[0].kind].append(task)
        return tasks

    def _read_blocks(self, operation: StoreOperation, result: Result) -> Status:
        try:
            data = self._storage.files.read_blocks(operation.address, operation.block_count)
        except OSError as error:
            logger.warning("read failed: %s", error)
            return Status.UNKNOWN
        result.data = self._bugs.alter_read(operation.address, data)
        return Status.OK

    async def _admit_writes(self, writes: list[_Task]) -> list[_Task] | None:
        """Return the writes that are not fenced and have space on every in-sync replica.

        Returns None if such a replica has failed.
        """
        fences = self._storage.replicas[self._group_index].fences
        unreserved: list[_Task] = []
        for task in writes:
            operation, result = task
            if (
                operation.session_id in fences
                and operation.sequence <= fences[operation.session_id]
            ):
                result.status = Status.UNKNOWN
            elif (operation.address, operation.block_count) not in self._reserved_extents:
                unreserved.append(task)
        if unreserved and not await self._reserve_space(unreserved):
            return None
        return [task for task in writes if task[1].status is Status.RETRY]

    async def _reserve_space(self, writes: list[_Task]) -> bool:
        """Refuse the writes that do not fit. Return False if an in-sync replica has failed."""
        extents = [(operation.address, operation.block_count) for operation, _ in writes]
        request = self._group_index, extents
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
            operation, result = writes[position]
            result.status = Status.REFUSED
            servers = [index for index, failed in failures.items() if position not in failed]
            self._bugs.observe_refusal(operation, servers)
        return True

    async def _replicate_change(self, writes: list[Write], fences: dict[int, int]) -> bool:
        """Run one round on all attached replicas. Return whether all in-sync ones completed it."""
        replicas, group_index = self._replicas, self._group_index
        trim = Trim.NONE
        if replicas.can_serve:
            trim = Trim.ALL if len(replicas.in_sync_followers) == 2 else Trim.IN_SYNC
        replies = []
        for follower in replicas.followers:
            is_member = replicas.is_member(follower)
            follower_writes = self._bugs.add_refused_writes(follower.index, writes)
            change = Change(
                group_index, trim if is_member else Trim.IN_SYNC, follower_writes, fences
            )
            if not follower.has_fences:
                follower.has_fences = True
                change.fences = self._storage.replicas[group_index].fences.copy()
                merge_fences(change.fences, fences.items())
            copies = follower.read_copies(self._storage.files)
            message = Round(change, copies, is_member, self._server.injector.has_client_load)
            replies.append((follower, follower.call(REPLICATE, message)))
        writes = self._replica_bugs.alter_writes(self._bugs.add_refused_writes(self._index, writes))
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

    def _finish_requests(self) -> None:
        for _, results, reply in self._round_requests:
            if not reply.done():
                reply.set_result(results)
        self._round_requests.clear()

    def _reject_queue(self) -> None:
        self._round_requests += self._queue
        self._queue.clear()
        self._finish_requests()
