"""Everything that a judge process derives from one shard's log, and its local checkpoints."""

import asyncio
import os
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NoReturn, cast

import numpy as np

from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.events import EventLog
from stamphunt.judge.heal.consumer import HealConsumer
from stamphunt.judge.judge import Judge
from stamphunt.judge.operation_index.index import OperationIndex
from stamphunt.judge.operation_index.log_reader import LogReader
from stamphunt.judge.ordering.ordered_judge import OrderedJudge
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.judge.protocol import Checkpoint, JudgeUnavailableError, StoredFile
from stamphunt.judge.scheduler import yield_to_requests
from stamphunt.model.arrays import RecordArray
from stamphunt.model.histogram import create_histogram
from stamphunt.model.records import RecordKind
from stamphunt.model.run import RunSpec

_SLICE_SECONDS = 0.001  # requests are served between slices, so this bounds their latency
# The judge need not wait while the index writes a run, which takes as long as judging this many.
_MAX_UNINDEXED_RECORDS = 1 << 19


class GuardedJudge(Judge):
    """After a failure, it sends each caller to another judge."""

    def _raise_failure(self, error: BaseException) -> NoReturn:
        raise JudgeUnavailableError(repr(error)) from error


def restore_judge(
    spec: RunSpec,
    checkpoint: Checkpoint,
    store: ContentStore,
    directory: Path,
    link: Callable[[Path, Path], None] = os.link,
    only_address: int | None = None,
) -> GuardedJudge:
    """Give the checkpoint's files their names in the empty `directory`, and open them."""
    paths = [directory / Path(name).name for name, _ in checkpoint.judge_files]
    for path, (_, file) in zip(paths, checkpoint.judge_files, strict=True):
        link(store.get_path(file.digest).absolute(), path)
    judge = GuardedJudge.restore(
        spec.layout, spec.contract.consistency, directory, paths, only_address=only_address
    )
    return cast(GuardedJudge, judge)


def restore_stage(spec: RunSpec, checkpoint: Checkpoint, store: ContentStore) -> OrderingStage:
    if checkpoint.ordering_file is None:
        return OrderingStage(spec.layout, checkpoint.position)
    return OrderingStage.decode_checkpoint(spec.layout, store.read_bytes(checkpoint.ordering_file))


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
        """`store` has the checkpoint's files, except possibly those of the index."""
        self._run_id = spec.layout.run_id
        self._shard = shard
        self._store = store
        self._merge_path = directory / "operations.merge"
        self._index_thread = ThreadPoolExecutor(1, f"index-{shard}")
        self._merge_thread = ThreadPoolExecutor(1, f"merge-{shard}")
        self._indexing: deque[tuple[int, asyncio.Future[None]]] = deque()  # with first positions
        self._read_records = read_records
        self._apply_lock = asyncio.Lock()
        self._checkpoint_lock = asyncio.Lock()
        self._judge_files = dict(checkpoint.judge_files) if checkpoint else {}
        self._exported_files: list[StoredFile] = []
        self.has_index_files = asyncio.Event()  # lookups wait until the caller sets it
        self.events = EventLog(store, checkpoint.event_files if checkpoint else [])
        self.index = OperationIndex(
            spec.layout, store, checkpoint.index_files if checkpoint else []
        )
        if checkpoint:
            self.judge = restore_judge(spec, checkpoint, store, directory)
            stage = restore_stage(spec, checkpoint, store)
            self.lag_histogram = np.array(checkpoint.lag_histogram, np.int64)
        else:
            self.judge = GuardedJudge(spec.layout, spec.contract.consistency, directory)
            stage = OrderingStage(spec.layout)
            self.lag_histogram = create_histogram()
        self.judge.set_merge_executor(self._merge_thread)
        self.ordered = OrderedJudge(self.judge, stage, self.create_reader, _SLICE_SECONDS)
        heal_file = checkpoint.heal_file if checkpoint else None
        self.heal = HealConsumer(self.ordered, store.read_bytes(heal_file) if heal_file else None)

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
                async for events in self.ordered.apply_records(records):
                    self.events.append(events)
                    await yield_to_requests()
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
                paths = self.judge.write_checkpoint()
                ordering_data = self.ordered.stage.encode_checkpoint()
                heal_data = self.heal.encode_checkpoint()
                checkpoint = Checkpoint(
                    run_id=self._run_id,
                    shard=self._shard,
                    position=self.log_position,
                    history_lost=self.judge.history_lost,
                    judge_files=[],
                    event_files=self.events.write_files(),
                    index_files=[],
                    lag_histogram=self.lag_histogram.tolist(),
                )
            indexing = list(self._indexing)
            checkpoint.index_files = await self._run_lookup(self.index.write_files)
            for _, future in indexing:
                future.result()  # an index that failed to take records must not be saved
            checkpoint.ordering_file = await asyncio.to_thread(self._store.add_bytes, ordering_data)
            checkpoint.heal_file = await asyncio.to_thread(self._store.add_bytes, heal_data)
            for path in paths:
                file = self._judge_files.get(path.name)
                file = file or await asyncio.to_thread(self._store.add_link, path)
                checkpoint.judge_files.append((path.name, file))
            self._judge_files = dict(checkpoint.judge_files)
            if is_export:
                self._exported_files = checkpoint.get_files()
            return checkpoint

    async def delete_unused_files(self, kept_files: list[StoredFile]) -> None:
        async with self._checkpoint_lock:
            # Listing first is safe against files that are added meanwhile.
            names = await self._run_lookup(os.listdir, self._store.directory)
            used = [
                *kept_files,
                *self._exported_files,
                *self._judge_files.values(),
                *(item.file for item in (*self.events.get_sealed_files(), *self.index.files)),
            ]
            unused = set(names) - {file.digest for file in used}
            await asyncio.to_thread(self._store.delete_files, unused)

    async def close(self) -> None:
        self._index_thread.submit(self.index.close)
        await asyncio.to_thread(self._index_thread.shutdown)
        self.has_index_files.set()  # waiting lookups now fail
        await asyncio.to_thread(self._merge_thread.shutdown)
        self.judge.close()

    def _run_lookup(self, function: Callable[..., Any], *arguments: object) -> asyncio.Future[Any]:
        try:
            return asyncio.wrap_future(self._index_thread.submit(function, *arguments))
        except RuntimeError as error:
            raise OSError(f"the index of shard {self._shard} is closed") from error
