"""Keeps one shard's state up to date with the journal, and publishes its checkpoints.

All local files are a cache. After any failure the follower starts again from the published
checkpoint, or from position 0 if that is lost, and refuses requests until then.
"""

import asyncio
import contextlib
import errno
import logging
import os
import secrets
import shutil
import time
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial

from stamphunt.journal.blobs import BlobStore
from stamphunt.journal.client import HistoryLostError, JournalClient, LogChunk
from stamphunt.judge.block_index.files import CorruptFileError
from stamphunt.judge.checkpoints import CheckpointLostError, CheckpointReplicator, Publication
from stamphunt.judge.content_store import ContentStore, DamagedFileError
from stamphunt.judge.operation_index.index import get_absorbable_files
from stamphunt.judge.ordering.host_watch import drop_stalled_hosts
from stamphunt.judge.protocol import (
    JudgeUnavailableError,
    ReplayedRange,
    ShardStatus,
    WatermarkPendingError,
)
from stamphunt.judge.scheduler import QueryScheduler
from stamphunt.judge.shard_state import ShardState
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import RecordArray
from stamphunt.model.histogram import get_bucket
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_CHUNK_RECORDS = 1 << 16
_POLL_SECONDS = 1.0
_BATCH_SECONDS = 0.1  # a read of the journal per commit would waste CPU
_MAX_SILENCE_SECONDS = 3.0
_MAX_WATERMARK_WAIT_SECONDS = 2.0  # of one request; less than the timeout of any caller
_LOOKUP_TIMEOUT_SECONDS = 30.0
_MAX_RETRY_SECONDS = 5.0
_MIN_CHECKPOINT_SECONDS = 0.05
_TAKEOVER_INTERVALS = 3
_REPLAY_REPORT_SECONDS = 10.0
_MAX_REPLAYED_RANGES = 256
_DISK_ERRORS = OSError, DamagedFileError, CheckpointLostError, JudgeUnavailableError


def _iterate_causes(error: BaseException) -> Iterator[BaseException]:
    if isinstance(error, BaseExceptionGroup):
        for inner in error.exceptions:
            yield from _iterate_causes(inner)
    else:
        yield error


class ShardFollower:
    def __init__(
        self,
        context: NodeContext,
        journal: JournalClient,
        blobs: BlobStore,
        scheduler: QueryScheduler,
        shard: int,
    ) -> None:
        self._context = context
        self._journal = journal
        self._scheduler = scheduler
        self._shard = shard
        self._directory = context.disk.directory / "judge" / f"shard-{shard}"
        self.store = ContentStore(self._directory / "files")
        self._replicator = CheckpointReplicator(context, blobs, shard, self.store)
        self._lost_version: int | None = None
        self._failure = ""
        self._request_errors: asyncio.Queue[Exception] = asyncio.Queue()
        self._changed = asyncio.Event()
        self._demand = asyncio.Event()
        self._required_position = 0
        self._caught_up_at = time.monotonic()
        self._read_started_at: float | None = None
        self._pending_since: float | None = None  # commit time of the oldest unjudged record
        self._replayed_ranges: deque[ReplayedRange] = deque(maxlen=_MAX_REPLAYED_RANGES)
        self._replayed_at = 0.0
        self._is_replaying = True
        self._judged_log_position = 0
        self.state: ShardState | None = None
        self.committed_position = -1  # unknown
        self.judged_record_count = 0  # by this process
        self.used_at = time.monotonic()

    @property
    def lag_seconds(self) -> float:
        since = self._pending_since
        return 0.0 if since is None else time.monotonic() - since

    @property
    def has_caught_up(self) -> bool:
        """Whether `state` has reached the end of the log at least once."""
        return self.state is not None and not self._is_replaying

    async def run(self) -> None:
        delay = 0.05
        while True:
            started_at = time.monotonic()
            try:
                await self._follow_shard()
            except Exception as error:
                self._handle_failure(error)
            finally:
                state, self.state = self.state, None
                self._notify_waiters()
                if state is not None:
                    await state.close()
            is_recurring = time.monotonic() - started_at < 2 * _MAX_RETRY_SECONDS
            delay = min(2 * delay, _MAX_RETRY_SECONDS) if is_recurring else 0.05
            await asyncio.sleep(delay)

    def stop(self) -> None:
        """Refuse waiting and later requests. The caller then cancels `run`."""
        self._failure = f"shard {self._shard} is no longer followed"

    async def get_state(self, min_position: int) -> ShardState:
        """Wait until the judge is at `min_position`.

        Raises JudgeUnavailableError or WatermarkPendingError.
        """
        self.used_at = time.monotonic()
        deadline, first_position = self.used_at + _MAX_WATERMARK_WAIT_SECONDS, None
        while True:
            state = self.state
            if state is None:
                if self._failure:
                    raise JudgeUnavailableError(self._failure)
            elif failure := state.judge.failure:
                self._request_errors.put_nowait(failure)
                raise JudgeUnavailableError(repr(failure))
            elif state.ordered.position < min_position or self.committed_position < 0:
                self.check_journal_contact()
                is_current = self._caught_up_at > deadline - _POLL_SECONDS
                # Another judge would start further behind, and then lag with two shards.
                first_position = first_position or state.judge.position
                is_working = state.shard_judge.is_in_replay or state.judge.position > first_position
                if time.monotonic() > deadline and (is_current or is_working):
                    raise WatermarkPendingError(f"shard {self._shard} is before {min_position=}")
                self._required_position = max(self._required_position, min_position)
                self._demand.set()
            else:
                return state
            await self._wait_for_change(_POLL_SECONDS)

    async def wait_until(self, predicate: Callable[[], bool], timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while not predicate() and (remaining := deadline - time.monotonic()) > 0:
            await self._wait_for_change(remaining)

    def check_journal_contact(self) -> None:
        """A judge that is cut off from the journal must not look as if it had caught up."""
        started_at = self._read_started_at
        if started_at is not None and time.monotonic() - started_at > _MAX_SILENCE_SECONDS:
            raise JudgeUnavailableError(f"no reply from the journal for shard {self._shard}")

    def get_status(self, state: ShardState) -> ShardStatus:
        ordered = state.ordered
        is_replay_recent = time.monotonic() < self._replayed_at + _REPLAY_REPORT_SECONDS
        return ShardStatus(
            position=ordered.position,
            log_position=state.log_position,
            lag_seconds=self.lag_seconds,
            lag_histogram=state.lag_histogram,
            counts=ordered.counts,
            history_lost=state.judge.history_lost,
            unsettled_writers=ordered.get_unsettled_writers(),
            ordering=ordered.get_ordering_status(),
            replayed_ranges=list(self._replayed_ranges) if is_replay_recent else [],
            judged_log_position=self._judged_log_position,
        )

    @contextlib.contextmanager
    def guard_request(self, state: ShardState) -> Iterator[None]:
        """Rebuild `state` if a request finds its files damaged, and redirect the client."""
        try:
            yield
        except RpcError:
            raise
        except (DamagedFileError, OSError) as error:
            if state is self.state:
                self._request_errors.put_nowait(error)
            raise JudgeUnavailableError(repr(error)) from error

    async def _follow_shard(self) -> None:
        publication = await self._replicator.get_publication()
        state = self.state = await self._open_state(publication)
        self._failure = ""
        self._request_errors = asyncio.Queue()
        logger.info("following shard %d from position %d", self._shard, state.log_position)
        self._notify_waiters()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._apply_log(state))
            group.create_task(self._publish_checkpoints(state, publication))
            group.create_task(
                drop_stalled_hosts(
                    lambda: state.ordered.stage.get_host_watermarks(),
                    partial(self._journal.append, self._shard),
                    lambda: self._caught_up_at,
                )
            )
            raise await self._request_errors.get()

    async def _open_state(self, publication: Publication) -> ShardState:
        self.committed_position, self._is_replaying = -1, True
        self._check_quota()
        self.store.directory.mkdir(parents=True, exist_ok=True)
        for path in self._directory.glob("work-*"):
            await asyncio.to_thread(shutil.rmtree, path, ignore_errors=True)
        if publication.version != self._lost_version:
            await self._replicator.fetch_manifest(publication)
        kept = {file.digest for file in publication.get_files()}
        await asyncio.to_thread(self.store.delete_files, {*os.listdir(self.store.directory)} - kept)
        if checkpoint := publication.checkpoint:
            # The newest index runs are needed now, because the next run may absorb them.
            files = checkpoint.get_snapshot().get_files()
            files += [item.file for item in get_absorbable_files(checkpoint.index_files)]
            files += [item.file for item in checkpoint.event_files[-1:]]
            files += filter(None, [checkpoint.replay_file])
            await self._replicator.fetch_files(publication, files, verify=True)
            files = [item.file for item in checkpoint.event_files]
            await self._replicator.fetch_files(publication, files, verify=False)
        directory = self._directory / f"work-{secrets.token_hex(4)}"
        directory.mkdir()
        try:
            return await asyncio.to_thread(
                ShardState,
                self._context.spec,
                self._shard,
                self.store,
                directory,
                checkpoint,
                self._read_records,
            )
        except (CorruptFileError, DamagedFileError) as error:
            raise CheckpointLostError(publication.version, error) from error

    async def _apply_log(self, state: ShardState) -> None:
        """The lag of a replay is left to the client, which knows what another judge has judged."""
        self._replayed_ranges.clear()
        self._caught_up_at = time.monotonic()
        reading = asyncio.create_task(self._read_chunk(state.log_position, 0.0))
        try:
            while True:
                try:
                    chunk = await reading
                except HistoryLostError as error:
                    logger.error("shard %d: history is lost: %s", self._shard, error)
                    state.ordered.skip_gap(error.resume_position)
                    reading = asyncio.create_task(self._read_chunk(state.log_position, 0.0))
                    continue
                received_at = time.monotonic()
                assert chunk.position == state.log_position
                end = chunk.position + len(chunk.records)
                is_behind = end < chunk.committed_position
                if is_behind:
                    reading = asyncio.create_task(self._read_chunk(end, 0.0))
                self.committed_position = chunk.committed_position
                if len(chunk.records):
                    backlog_seconds = received_at - self._caught_up_at if is_behind else 0.0
                    self._pending_since = received_at - (chunk.age_seconds or backlog_seconds)
                    with self._scheduler.defer_queries():
                        await state.apply_records(chunk.records)
                    self.judged_record_count += len(chunk.records)
                    self._judged_log_position = end
                    if count := state.shard_judge.expired_write_count:
                        count_exemption(self._context, UncheckedReason.REPLAY_LIMIT, count)
                        state.shard_judge.expired_write_count = 0
                    if not self._is_replaying:
                        state.lag_histogram[get_bucket(self.lag_seconds)] += len(chunk.records)
                    elif chunk.age_seconds:
                        self._replayed_at = time.monotonic()
                        last_lag_seconds = (
                            self.lag_seconds if is_behind else self._replayed_at - received_at
                        )
                        self._replayed_ranges.append(
                            ReplayedRange(chunk.position, end, self.lag_seconds, last_lag_seconds)
                        )
                self._notify_waiters()
                if not is_behind:
                    self._is_replaying, self._caught_up_at = False, time.monotonic()
                    self._pending_since = None
                    if 0 < len(chunk.records) < _CHUNK_RECORDS:
                        await self._collect_records(state)
                    reading = asyncio.create_task(self._read_chunk(end, _POLL_SECONDS))
        finally:
            reading.cancel()
            self._read_started_at = None

    async def _collect_records(self, state: ShardState) -> None:
        """Wait for more records, unless a request needs them and no watermark delays it anyway."""
        if state.ordered.stage.get_host_watermarks():
            await asyncio.sleep(_BATCH_SECONDS)
        elif self._required_position <= state.ordered.position:
            self._demand.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_BATCH_SECONDS):
                    await self._demand.wait()

    async def _read_chunk(self, position: int, wait_seconds: float) -> LogChunk:
        self._read_started_at = time.monotonic()
        try:
            return await self._journal.read(self._shard, position, _CHUNK_RECORDS, wait_seconds)
        finally:
            self._read_started_at = None

    async def _read_records(self, position: int, max_records: int) -> RecordArray:
        """The timeout ends a replay that would keep its clients from asking another judge."""
        async with asyncio.timeout(_LOOKUP_TIMEOUT_SECONDS):
            return (await self._journal.read(self._shard, position, max_records)).records

    async def _publish_checkpoints(self, state: ShardState, known: Publication) -> None:
        """Of several followers of a shard, the one that published last goes on doing so.

        The shards are spread over the interval, so that a judge does not write all at once.
        """
        if known.checkpoint:
            files = [item.file for item in known.checkpoint.index_files]
            await self._replicator.fetch_files(known, files, verify=False)
            snapshots, latest = known.checkpoint.earlier_snapshots, known.checkpoint.get_snapshot()
            earlier = {file for snapshot in snapshots for file in snapshot.get_files()}
            await self._replicator.fetch_files(known, earlier - {*latest.get_files()}, verify=True)
        state.has_index_files.set()
        interval = self._context.spec.scenario.checker.checkpoint_interval
        kept_files = known.get_files()
        passive_count = 0
        await asyncio.sleep(interval * self._shard / self._context.spec.layout.shard_count)
        while True:
            await asyncio.sleep(max(interval, _MIN_CHECKPOINT_SECONDS))
            self._check_quota()
            await state.merge_index_runs()
            current = await self._replicator.get_publication()
            if current.version != known.version:
                known, passive_count = current, _TAKEOVER_INTERVALS
            passive_count = max(passive_count - 1, 0)
            # A passive follower writes checkpoints too, because that frees the judge's old files.
            checkpoint = await state.write_checkpoint()
            is_lost = known.version == self._lost_version
            if not passive_count and checkpoint.position + is_lost > known.position:
                if known.checkpoint is None and not is_lost:
                    with contextlib.suppress(CheckpointLostError, JudgeUnavailableError):
                        await self._replicator.fetch_manifest(known)
                if published := await self._replicator.publish(checkpoint, known, not is_lost):
                    known, kept_files = published, published.get_files()
            await state.delete_unused_files(kept_files)

    def _handle_failure(self, error: Exception) -> None:
        causes = list(_iterate_causes(error))
        self._failure = f"shard {self._shard}: {causes[0]!r}"
        is_expected = isinstance(causes[0], _DISK_ERRORS)
        logger.warning("restarting %s", self._failure, exc_info=None if is_expected else error)
        for cause in causes:
            if isinstance(cause, CheckpointLostError):
                self._lost_version = cause.version
            elif isinstance(cause, DamagedFileError) and cause.file is not None:
                with contextlib.suppress(OSError):
                    self.store.delete_files([cause.file.digest])

    def _check_quota(self) -> None:
        if self._context.disk.is_over_quota():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(self._directory))

    def _notify_waiters(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    async def _wait_for_change(self, timeout: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._changed.wait()
