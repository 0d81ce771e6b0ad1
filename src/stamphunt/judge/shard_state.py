"""Everything that a judge process derives from one shard's log, and its local checkpoints."""

import asyncio
import os
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.events import EventLog
from stamphunt.judge.judge import Judge
from stamphunt.judge.operation_index.index import OperationIndex
from stamphunt.judge.operation_index.log_reader import LogReader
from stamphunt.judge.protocol import Checkpoint, StoredFile
from stamphunt.judge.scheduler import LogQuantum
from stamphunt.judge.shard_judge import ShardJudge
from stamphunt.judge.snapshots import SnapshotStore
from stamphunt.model.arrays import RecordArray
from stamphunt.model.histogram import create_histogram
from stamphunt.model.records import RecordKind
from stamphunt.model.run import RunSpec

_SLICE_SECONDS = 0.001  # requests are served between slices, so this bounds their latency
# The judge need not wait while the index writes a run, which takes as long as judging this many.
_MAX_UNINDEXED_RECORDS = 1 << 19


class ShardState:
    """The judge and the event log are used on the event loop, and the index on its own thread."""

    def __init__(
        self,
        spec: RunSpec,
        shard: int,
        store: ContentStore,
        directory: Path,
        checkpoint: Checkpoint | None,
        read_records: Callable[[int, int], Awaitable[RecordArray]],
    ) -> None:
        """`store` has the checkpoint's files, except possibly the index and earlier snapshots."""
        self._run_id = spec.layout.run_id
        self._shard = shard
        self._store = store
        self._merge_path = directory / "operations.merge"
        self._index_thread = ThreadPoolExecutor(1, f"index-{shard}")
        self._merge_thread = ThreadPoolExecutor(1, f"merge-{shard}")
        self._indexing: deque[tuple[int, asyncio.Future[None]]] = deque()  # with first positions
        self._read_records = read_records
        self._apply_lock = asyncio.Lock()
        self._quantum = LogQuantum()
        self._checkpoint_lock = asyncio.Lock()
        self._exported_files: list[StoredFile] = []
        self.has_index_files = asyncio.Event()  # lookups and replays wait until the caller sets it
        self.events = EventLog(store, checkpoint.event_files if checkpoint else [])
        self.index = OperationIndex(
            spec.layout, store, checkpoint.index_files if checkpoint else []
        )
        self.lag_histogram = (
            np.array(checkpoint.lag_histogram, np.int64) if checkpoint else create_histogram()
        )
        model = spec.layout, spec.contract.consistency
        self._snapshots = SnapshotStore(
            *model, store, directory, _SLICE_SECONDS, self._merge_thread
        )
        self.shard_judge = ShardJudge(self._snapshots, self.events, self.create_reader, checkpoint)
        self.ordered, self.heal = self.shard_judge.ordered, self.shard_judge.heal

    @property
    def judge(self) -> Judge:
        """A replay replaces it, so use it before the next `await`."""
        return self.ordered.judge

    @property
    def log_position(self) -> int:
        return self.ordered.stage.log_position

    async def apply_records(self, records: RecordArray) -> None:
        """The index may run ahead of the judge. It then gets some entries twice after a restart."""
        position = self.log_position
        while self._indexing and (
            self._indexing[0][1].done() or self._indexing[0][0] < position - _MAX_UNINDEXED_RECORDS
        ):
            await self._indexing[0][1]
            self._indexing.popleft()
        kinds = records["kind"]
        if ((kinds != RecordKind.GENERATION.value) & (kinds != RecordKind.WATERMARK.value)).any():
            future = self._run_lookup(self.index.add_records, position, records)
            self._indexing.append((position, future))
        async with self._apply_lock:
            try:
                async for _ in self.shard_judge.apply_records(records):
                    await self._quantum.yield_if_expired()
            except BaseException as error:
                # Also after a cancellation, records were released that are not judged or kept.
                self.judge.record_failure(OSError(f"judging was interrupted by {error!r}"))
                raise

    def create_reader(self, end_position: int) -> LogReader:
        async def run_lookup(function: Callable[..., Any], *arguments: object) -> Any:
            await self.has_index_files.wait()
            return await self._run_lookup(function, *arguments)

        return LogReader(
            index=self.index,
            end_position=end_position,
            read_records=self._read_records,
            run_lookup=run_lookup,
        )

    async def merge_index_runs(self) -> None:
        """The store must have all files of the index. Records and lookups go between the steps."""
        while await self._run_lookup(self.index.advance_merge, self._merge_path):
            pass

    async def write_checkpoint(self, is_export: bool = False) -> Checkpoint:
        """Put the files of the present state into the store.

        The files of an export stay until the next export, and others until `delete_unused_files`.
        """
        async with self._checkpoint_lock:
            async with self._apply_lock:
                self.shard_judge.discard_expired_state()
                unsaved = self._snapshots.capture_state(self.ordered, self.heal)
                replay_data = None if is_export else self.shard_judge.encode_replay_state()
                earlier = [] if is_export else list(self._snapshots.retained)
                replay_count = self.shard_judge.replay_count
                checkpoint = Checkpoint(
                    run_id=self._run_id,
                    shard=self._shard,
                    position=self.log_position,
                    history_lost=self.judge.history_lost,
                    judge_files=[],
                    event_files=self.events.write_files(),
                    index_files=[],
                    lag_histogram=self.lag_histogram.tolist(),
                    earlier_snapshots=earlier,
                )
            indexing = list(self._indexing)
            checkpoint.index_files = await self._run_lookup(self.index.write_files)
            for _, future in indexing:
                future.result()  # an index that failed to take records must not be saved
            snapshot = await asyncio.to_thread(self._snapshots.save_state, unsaved)
            checkpoint.judge_files = snapshot.judge_files
            checkpoint.ordering_file = snapshot.ordering_file
            checkpoint.heal_file = snapshot.heal_file
            if replay_data:
                checkpoint.replay_file = await asyncio.to_thread(self._store.add_bytes, replay_data)
            if replay_count == self.shard_judge.replay_count:  # or else it is outdated
                self._snapshots.retain_snapshot(snapshot)
            if is_export:
                self._exported_files = checkpoint.get_files()
            return checkpoint

    async def delete_unused_files(self, kept_files: list[StoredFile]) -> None:
        async with self._checkpoint_lock, self.shard_judge.replay_lock:
            await asyncio.to_thread(self._snapshots.delete_replaced_judges)
            # Listing first is safe against files that are added meanwhile.
            names = await self._run_lookup(os.listdir, self._store.directory)
            used = [
                *kept_files,
                *self._exported_files,
                *self._snapshots.list_files(),
                *(item.file for item in (*self.events.get_sealed_files(), *self.index.files)),
            ]
            unused = set(names) - {file.digest for file in used}
            await asyncio.to_thread(self._store.delete_files, unused)

    async def close(self) -> None:
        self._index_thread.submit(self.index.close)
        await asyncio.to_thread(self._index_thread.shutdown)
        self.has_index_files.set()  # waiting lookups now fail
        await asyncio.to_thread(self._merge_thread.shutdown)
        self._snapshots.close_judges()

    def _run_lookup(self, function: Callable[..., Any], *arguments: object) -> asyncio.Future[Any]:
        try:
            return asyncio.wrap_future(self._index_thread.submit(function, *arguments))
        except RuntimeError as error:
            raise OSError(f"the index of shard {self._shard} is closed") from error
