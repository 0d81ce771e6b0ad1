"""A server's durable state: one group commit for all of its replicas, and crash recovery.

A change is logged and synced first, then applied to the data files, which are synced in the
background. Any I/O error ends `run`, and so the process.
"""

import asyncio
import logging
import secrets
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct, msgpack

from stamphunt.filestore.data_files import DataFiles, split_blocks
from stamphunt.filestore.disk_progress import DiskProgress
from stamphunt.filestore.failure_detector import wait_for_event
from stamphunt.filestore.messages import (
    HEARTBEAT_SECONDS,
    Change,
    Listing,
    ReserveReply,
    ReserveRequest,
    Trim,
)
from stamphunt.filestore.options import estimate_block_write_rate, parse_options
from stamphunt.filestore.replica_state import ReplicaState
from stamphunt.filestore.sparse_files import NO_SPACE_ERRORS
from stamphunt.filestore.topology import REPLICA_COUNT, GroupTopology
from stamphunt.filestore.tree.file_tree import FileTree
from stamphunt.filestore.tree.messages import EntryType, FileUpdate
from stamphunt.filestore.wal import RECORD_OVERHEAD_BYTES, StoreLog
from stamphunt.model.scenario import MIB, Scenario
from stamphunt.runtime.commit_runner import CommitRunner
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import File, run_syncs

logger = logging.getLogger(__name__)

_SYNC_CHECK_SECONDS = 0.25
_SPACE_RETRY_SECONDS = 0.25
_TRIM_TIMEOUT_SECONDS = 3 * HEARTBEAT_SECONDS  # the next round trims the lists of changes
_TRIM_POLL_SECONDS = 0.05
_ENCODED_EXTENT_BYTES = 12
_MAX_SNAPSHOT_BYTES = 4 * MIB
_SEGMENT_SECONDS = 4
_ENCODER = msgpack.Encoder()
_decode_change = msgpack.Decoder(Change).decode

_UpdateHook = Callable[[FileUpdate], FileUpdate]  # where a bug can change a replayed update


class _Snapshot(Struct, array_like=True):
    disk_id: int
    replicas: dict[int, ReplicaState]  # by group index
    has_checksums: bool = False


class _QueuedRecord(NamedTuple):
    change: Change | None
    payload: bytes
    is_applied: asyncio.Future[None]


def compute_segment_bytes(scenario: Scenario, server_count: int) -> int:
    """Return a size for a few seconds of load, since each segment costs a sync of the data files.

    `journal/reference-store.md` has the measurements.
    """
    rate = estimate_block_write_rate(scenario)
    load_bytes = _SEGMENT_SECONDS * rate * scenario.block_size * REPLICA_COUNT / server_count
    # Many servers usually share one disk, so they get smaller logs.
    min_bytes = min(max(256 // server_count, 4), 16) * MIB
    return min(max(int(load_bytes), min_bytes), parse_options(scenario).max_log_segment_size)


class Storage:
    def __init__(self, context: NodeContext, topology: GroupTopology) -> None:
        scenario = context.spec.scenario
        segment_bytes = compute_segment_bytes(scenario, topology.group_count)
        self._wal = StoreLog(context.disk, segment_bytes)
        snapshot_bytes = min(segment_bytes // 4, _MAX_SNAPSHOT_BYTES)
        dirty_capacity = snapshot_bytes // _ENCODED_EXTENT_BYTES // REPLICA_COUNT
        max_dirty_extents = parse_options(scenario).max_dirty_extents
        self._max_dirty_count = min(max_dirty_extents or dirty_capacity, dirty_capacity)
        self._queue: deque[_QueuedRecord] = deque()
        self._has_queued = asyncio.Event()
        self._has_unsynced = asyncio.Event()
        self._has_new_segment = asyncio.Event()
        self._sync_lock = asyncio.Lock()
        self._needs_snapshot = False
        self._applied_number = 0
        self._synced_number = 0
        self._sync_error: OSError | None = None
        self._has_checksums = context.spec.contract.repairs_corruption
        self.files = DataFiles(context.disk, topology, self._has_checksums)
        self.tree = FileTree(context.disk, topology)
        self.disk_id = secrets.randbits(63)
        self.replicas = {
            group_index: ReplicaState()
            for group_index, servers in enumerate(topology.initial_groups)
            if context.index in servers
        }
        self.commit_count = 0

    async def open(self, alter_update: _UpdateHook, saved: DiskProgress | None = None) -> None:
        """Recover, or format an empty disk. Waits while the disk is too full for that.

        A disk that is behind the `saved` progress gets a new ID, and so is healed like a wiped one.
        """
        await _retry_while_full(partial(self._recover, alter_update, saved or DiskProgress()))

    def get_progress(self) -> DiskProgress:
        return DiskProgress(self.disk_id, self._applied_number)

    async def add_replica(self, group_index: int) -> None:
        """Create an empty replica, unless there is one. Waits while the disk is full."""
        if group_index not in self.replicas:
            await _retry_while_full(partial(self.files.create_files, [group_index]))
            self.replicas[group_index] = ReplicaState()
            # Without a record, a restart would not start a group that has never been written.
            change = Change(group_index, Trim.NONE, [], {})
            await self._enqueue_record(change, _ENCODER.encode(change))

    async def remove_replica(self, group_index: int) -> None:
        """Free the space of a replica that has moved. After a crash it may have to be repeated."""
        await self.wait_for_commits()
        listing = await self.list_content(group_index)
        for path in reversed(listing.paths):
            self.tree.apply_updates([FileUpdate(path, EntryType.ABSENT)])
            await asyncio.sleep(0)
        for extent in listing.extents:
            self.files.free_blocks(*extent)
            await asyncio.sleep(0)
        await self._sync_data_files()
        del self.replicas[group_index]

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_commits())
            tasks.create_task(self._run_syncs())

    def commit_change(self, change: Change) -> asyncio.Future[None] | None:
        """Return a future that resolves once the change is durable and applied, or None if it is.

        A replica has one change in progress at most. Cancelling the future does not cancel it.
        """
        version = self.replicas[change.group_index].version
        if change.has_content() or (change.versions and change.versions[1] != version):
            return self._enqueue_record(change, _ENCODER.encode(change))
        # A trim need not be durable: without it, a heal only compares more blocks.
        self._update_state(change)
        return None

    async def wait_for_commits(self) -> None:
        """Return once every change that was submitted before this call is applied."""
        if self._queue:
            await self._enqueue_record(None, b"")

    async def write_checkpoint(self) -> None:
        """Return once a restart would replay no change that was submitted before this call.

        Nor would it copy one from a peer, if the change's group is idle and can serve.
        """
        await self.wait_for_commits()
        deadline = time.monotonic() + _TRIM_TIMEOUT_SECONDS
        while time.monotonic() < deadline and any(
            state.uncommitted_extents or state.uncommitted_paths for state in self.replicas.values()
        ):
            await asyncio.sleep(_TRIM_POLL_SECONDS)
        await asyncio.shield(self._sync_data_files())
        self._needs_snapshot = True  # a trim is in no record
        await self._enqueue_record(None, b"")  # records the synced number

    def reserve_space(self, request: ReserveRequest) -> ReserveReply:
        has_file_space = not request.file_bytes or self.tree.has_free_bytes(request.file_bytes)
        return ReserveReply(self.files.find_unreservable(request.extents), has_file_space)

    async def list_content(self, group_index: int) -> Listing:
        """Return at least all that the replica holds from this call until its return."""
        await asyncio.shield(self._sync_data_files())
        extents = await asyncio.to_thread(self.files.list_extents, group_index)
        return Listing(extents, await asyncio.to_thread(self.tree.list_paths, group_index))

    def _recover(self, alter_update: _UpdateHook, saved: DiskProgress) -> None:
        recovery = self._wal.recover()
        if recovery is None:
            self.files.create_files(list(self.replicas))
        else:
            snapshot = msgpack.decode(recovery.snapshot, type=_Snapshot)
            self.disk_id, self.replicas = snapshot.disk_id, snapshot.replicas
            for change in map(_decode_change, recovery.payloads):
                self.replicas.setdefault(change.group_index, ReplicaState())
                self._update_state(change)
            if DiskProgress(self.disk_id, self._wal.last_number).is_behind(saved):
                logger.warning("the disk is behind %s, so it counts as wiped", saved)
                self.disk_id = secrets.randbits(63)
                self.replicas = {group_index: ReplicaState() for group_index in self.replicas}
            if not snapshot.has_checksums:
                self.files.rebuild_checksums(list(self.replicas))
            changes = list(map(_decode_change, recovery.unsynced_payloads))
            # Only the last content of a block is written, so no block passes through older ones.
            writes = (write for change in changes for write in change.writes)
            for address, data in dict(split_blocks(writes, self.files.block_size)).items():
                self.files.write_blocks(address, data)
            for change in changes:
                self.tree.apply_updates(map(alter_update, change.file_updates))
            self._sync_files(self.files.take_unsynced_files(), self.tree.take_unsynced_paths())
        self._wal.start_segment(self._encode_snapshot(), self._wal.last_number)
        self._applied_number = self._synced_number = self._wal.last_number

    def _encode_snapshot(self) -> bytes:
        return _ENCODER.encode(_Snapshot(self.disk_id, self.replicas, self._has_checksums))

    def _enqueue_record(self, change: Change | None, payload: bytes) -> asyncio.Future[None]:
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._queue.append(_QueuedRecord(change, payload, future))
        self._has_queued.set()
        return future

    async def _run_commits(self) -> None:
        commit_runner = CommitRunner()
        while True:
            await self._has_queued.wait()
            payloads = self._select_payloads()
            if not payloads or self._needs_snapshot:
                self._needs_snapshot = False
                await self._start_segment()
                payloads = self._select_payloads() or [self._queue[0].payload]
            await commit_runner.run_commit(self._wal.append, payloads, self._synced_number)
            self.commit_count += 1
            for _ in payloads:
                record = self._queue[0]
                if record.change is not None:
                    await self._apply_change(record.change)
                    self._has_unsynced.set()
                self._queue.popleft()
                if not record.is_applied.done():
                    record.is_applied.set_result(None)
            self._applied_number = self._wal.last_number
            if not self._queue:
                self._has_queued.clear()

    def _select_payloads(self) -> list[bytes]:
        """Return the longest prefix of the queue that fits into the segment."""
        free_bytes = self._wal.get_free_bytes()
        payloads = []
        for _, payload, _ in self._queue:
            free_bytes -= RECORD_OVERHEAD_BYTES + len(payload)
            if free_bytes < 0:
                break
            payloads.append(payload)
        return payloads

    async def _start_segment(self) -> None:
        await self._sync_data_files(self._wal.snapshot_number - 1)
        snapshot = self._encode_snapshot()
        await asyncio.to_thread(self._wal.start_segment, snapshot, self._synced_number)
        self._has_new_segment.set()

    async def _apply_change(self, change: Change) -> None:
        for address, data in change.writes:
            self.files.write_blocks(address, data)
        try:
            self.tree.apply_updates(change.file_updates)
        except OSError:  # the disk has filled since the space was checked, beyond the reserve
            await _retry_while_full(partial(self.tree.apply_updates, change.file_updates))
        self._update_state(change)

    def _update_state(self, change: Change) -> None:
        state = self.replicas[change.group_index]
        state.apply_change(change, self.files.block_size, self._max_dirty_count)

    async def _run_syncs(self) -> None:
        """Sync the data files after a segment switch and when idle."""
        while True:
            await self._has_unsynced.wait()
            commit_count = self.commit_count
            await wait_for_event(self._has_new_segment, _SYNC_CHECK_SECONDS)
            is_idle = commit_count == self.commit_count
            if is_idle or self._has_new_segment.is_set():
                self._has_new_segment.clear()
                self._has_unsynced.clear()
                await self._sync_data_files()
                if not self._has_unsynced.is_set():
                    # Records the synced number, so that a restart leaves the data files alone.
                    await self._enqueue_record(None, b"")

    async def _sync_data_files(self, required_number: int | None = None) -> None:
        """Sync all applied records, unless those up to `required_number` already are."""
        if required_number is not None and self._synced_number >= required_number:
            return
        async with self._sync_lock:
            if self._sync_error is not None:
                raise self._sync_error
            if required_number is not None and self._synced_number >= required_number:
                return
            applied_number = self._applied_number
            files, tree_paths = self.files.take_unsynced_files(), self.tree.take_unsynced_paths()
            try:
                await asyncio.to_thread(self._sync_files, files, tree_paths)
            except OSError as error:
                # The kernel reports a failed writeback once, so a later sync would prove nothing.
                self._sync_error = error
                raise
            self._synced_number = applied_number

    def _sync_files(self, files: set[File], tree_paths: set[Path]) -> None:
        path_syncs = [partial(self.tree.sync_path, path) for path in tree_paths]
        run_syncs([file.sync for file in files] + path_syncs)


async def _retry_while_full(function: Callable[[], None]) -> None:
    while True:
        try:
            return await asyncio.to_thread(function)
        except OSError as error:
            if error.errno not in NO_SPACE_ERRORS:
                raise
            logger.warning("waiting for disk space: %s", error)
        await asyncio.sleep(_SPACE_RETRY_SECONDS)
