"""What a primary does in a round.

A round reads, reserves space, then sends its changes and write fences to every follower. It is
committed once every in-sync replica has made it durable. That same reply proves that no later
primary is serving, because such a primary first seals one of these replicas. So between the rounds
of a serving primary, the in-sync replicas are identical and hold only committed data.
"""

import math
import time

from stamphunt.filestore.messages import Extent, Status
from stamphunt.filestore.primary_bugs import PrimaryBugs
from stamphunt.filestore.repair import BlockRepairer
from stamphunt.filestore.replica_bugs import ReplicaBugs
from stamphunt.filestore.replica_set import FollowerSet
from stamphunt.filestore.replica_state import merge_fences
from stamphunt.filestore.replication import GroupReplicator
from stamphunt.filestore.request_queue import QueuedOperation, RequestQueue
from stamphunt.filestore.server_context import ServerContext
from stamphunt.filestore.tree.file_round import FileRound

_MAX_RESERVED_COUNT = 200_000


class RoundExecutor:
    def __init__(
        self,
        server: ServerContext,
        group_index: int,
        replicas: FollowerSet,
        replica_bugs: ReplicaBugs,
    ) -> None:
        self._storage = server.storage
        self._client_load = server.client_load
        self._group_index = group_index
        self._replicas = replicas
        self._bugs = PrimaryBugs(server.injector, server.storage)
        self._replicator = GroupReplicator(server, group_index, replicas, self._bugs, replica_bugs)
        self._reserved_extents: set[Extent] = set()  # on every in-sync replica
        self.repairer = BlockRepairer(server.storage.files, group_index)

    def forget_reservations(self) -> None:
        """Call it when the in-sync set changes."""
        self._reserved_extents.clear()

    def get_due_time(self, last_round_time: float) -> float:
        """Return the monotonic time at which a round is needed even without a request."""
        repair_time = self.repairer.get_repair_time()
        if self._replicas.can_serve:
            return min(repair_time, self._bugs.get_due_time(last_round_time))
        return repair_time

    async def run_round(self, queue: RequestQueue) -> None:
        is_repair_due = self.repairer.get_repair_time() <= time.monotonic()
        if is_repair_due and not await self._repair_blocks():
            return
        if self._replicas.can_serve:
            reads, *others = queue.take_operations()
            if any(others) or not reads or self._bugs.get_due_time(0.0) < math.inf:
                await self._execute_operations(reads, *others)
            elif await self._execute_reads(reads) and await self._replicator.confirm_epoch():
                _confirm_reads(reads)
            queue.reply_to_taken()
        else:
            await self._replicator.replicate_change([], {}, [])

    async def _execute_operations(
        self,
        reads: list[QueuedOperation],
        writes: list[QueuedOperation],
        fences: list[QueuedOperation],
        file_queries: list[QueuedOperation],
        file_changes: list[QueuedOperation],
    ) -> None:
        """Set the results. They stay RETRY or UNKNOWN if an in-sync replica fails."""
        file_operations = file_queries + self._reject_fenced(file_changes)
        file_round = FileRound(self._storage.tree, self._bugs.file_bugs, file_operations)
        if not await self._execute_reads(reads) or not await self._flush_files(file_round):
            return
        writes = self._reject_fenced(writes)
        if not await self._reserve_space(writes, file_round):
            return
        writes = [write for write in writes if write.result.status is not Status.REFUSED]
        for write in writes:
            write.result.status = Status.UNKNOWN
        new_fences: dict[int, int] = {}
        merge_fences(new_fences, ((f.operation.session_id, f.operation.sequence) for f in fences))
        writes, data = self._bugs.select_writes(writes)
        file_updates = file_round.begin_changes()
        if not await self._replicator.replicate_change(data, new_fences, file_updates):
            self._bugs.abort_round()
            return
        committed_at = time.monotonic()
        self._bugs.finish_round(new_fences, committed_at)
        _confirm_reads(reads)
        for write in writes:
            write.result.status, write.result.committed_at = Status.OK, committed_at
        for fence in fences:
            fence.result.status = Status.OK
        file_round.confirm_operations()

    async def _execute_reads(self, reads: list[QueuedOperation]) -> bool:
        """Set the data of the readable results. Return False if an in-sync replica has failed."""
        if failed_reads := [read for read in reads if not self._read_blocks(read)]:
            if not await self._repair_blocks():
                return False
            for read in failed_reads:
                self._read_blocks(read)
        return True

    def _read_blocks(self, read: QueuedOperation) -> bool:
        """Set the data of the result, or return False if a block is damaged."""
        data = self._storage.files.read_blocks(read.operation.address, read.operation.block_count)
        if data is not None:
            read.result.data = self._bugs.alter_read(read, data)
        return data is not None

    async def _repair_blocks(self) -> bool:
        """Replace damaged blocks with intact copies. Return False if an in-sync replica failed."""
        members = list(filter(self._replicas.is_member, self._replicas.followers))
        blocks = await self.repairer.collect_blocks(members)
        return not blocks or await self._replicator.replicate_change([], {}, [], blocks)

    async def _flush_files(self, file_round: FileRound) -> bool:
        """Replicate what a bug has delayed. Return False if an in-sync replica has failed."""
        file_bugs = self._bugs.file_bugs
        if not (updates := file_bugs.select_flushes(file_round.list_changed_paths())):
            return True
        is_committed = await self._replicator.replicate_change([], {}, updates)
        file_bugs.finish_round(is_committed)
        return is_committed

    def _reject_fenced(self, changes: list[QueuedOperation]) -> list[QueuedOperation]:
        """Fail the changes that a write fence covers, and return the others."""
        fences = self._storage.replicas[self._group_index].fences
        admitted = []
        for change in changes:
            session_id = change.operation.session_id
            self._client_load.observe_write(session_id)
            if session_id in fences and change.operation.sequence <= fences[session_id]:
                change.result.status = Status.UNKNOWN
            else:
                admitted.append(change)
        return admitted

    async def _reserve_space(self, writes: list[QueuedOperation], file_round: FileRound) -> bool:
        """Refuse the changes that do not fit. Return False if an in-sync replica has failed."""
        file_bytes = file_round.evaluate_requests()
        writes = [write for write in writes if _get_extent(write) not in self._reserved_extents]
        if not writes and not file_bytes:
            return True
        replies = await self._replicator.reserve_space(list(map(_get_extent, writes)), file_bytes)
        if replies is None:
            return False
        if not all(reply.has_file_space for reply in replies.values()):
            file_round.refuse_allocations()
        if len(self._reserved_extents) > _MAX_RESERVED_COUNT:
            self._reserved_extents.clear()
        for index, write in enumerate(writes):
            servers = [server for server, r in replies.items() if index not in r.refused_indexes]
            if len(servers) == len(replies):
                self._reserved_extents.add(_get_extent(write))
            else:
                write.result.status = Status.REFUSED
                self._bugs.observe_refusal(write.operation, servers)
        return True


def _confirm_reads(reads: list[QueuedOperation]) -> None:
    for read in reads:
        read.result.status = Status.OK if read.result.data else Status.UNKNOWN


def _get_extent(write: QueuedOperation) -> Extent:
    return write.operation.address, write.operation.block_count
