"""One pass of the final audit over a scope, in batches: on the replicas, or through a client."""

import asyncio
import itertools
import logging
import math
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, nullcontext

from stamphunt.audit.protocol import ScanRequest
from stamphunt.audit.replica_sets import ReplicaSet
from stamphunt.audit.scope import Scope
from stamphunt.audit.worker.comparison import Comparator, DisturbedError
from stamphunt.audit.worker.files import FileCheck
from stamphunt.audit.worker.observation import Generation, Observation
from stamphunt.audit.worker.sources import SourceError, SourceGroup, create_handle
from stamphunt.model.content import UNREADABLE
from stamphunt.model.layout import FILE_SHIFT, split_address
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

BATCH_BLOCKS = 1 << 18  # written blocks; also the prefilled blocks of the first batch

_BATCH_BYTES = 4 << 30
_READ_BACK_DIVISOR = 4  # smaller first batches spread better over the hosts
_GROWTH_FACTOR = 4
_MIN_BATCH_COUNT = 32  # batches grow to this share of a sweep, which a failure can waste
_SERVER_QUEUE_DEPTH = 8
_SCANS_PER_HOST = 2
_FILES_PER_CHECK = 128
_RETRY_SECONDS = 0.5
_HOST_PENALTY_SECONDS = 3.0
_MAX_UNDECIDED_BLOCKS = 1 << 20
# Work that was repeated this often is no progress, so the deadline also ends a livelock.
_MAX_ATTEMPTS = 3

_slots = itertools.count(1 << 32)


class HostPool:
    """Spreads the read-back over the client hosts, and rests a host that failed."""

    def __init__(self, host_count: int) -> None:
        self._free: asyncio.Queue[int] = asyncio.Queue()
        self.size = host_count * _SCANS_PER_HOST
        for index in range(self.size):
            self._free.put_nowait(index % host_count)

    @asynccontextmanager
    async def reserve_host(self) -> AsyncIterator[int]:
        host = await self._free.get()
        delay = 0.0
        try:
            yield host
        except SourceError:
            delay = _HOST_PENALTY_SECONDS
            raise
        finally:
            asyncio.get_running_loop().call_later(delay, self._free.put_nowait, host)


class Sweep:
    """With `hosts` it reads back the blocks with data. Otherwise it compares the replicas."""

    def __init__(
        self,
        comparator: Comparator,
        extend_deadline: Callable[[float], None],
        poll_seconds: float,
        replica_set: ReplicaSet,
        scope: Scope,
        hosts: HostPool | None,
    ) -> None:
        self._comparator = comparator
        self._faults = comparator.faults
        self._scope = scope
        self._hosts = hosts
        self._extend_deadline = extend_deadline
        self._poll_seconds = poll_seconds
        self._slot = next(_slots)
        self.replica_set = replica_set
        self.is_read_back = hosts is not None
        self.total_blocks = scope.count_blocks()
        layout = comparator.context.spec.layout
        self._written_limit = min(BATCH_BLOCKS, _BATCH_BYTES // layout.block_size)
        self._first_limit = self._written_limit // (_READ_BACK_DIVISOR if self.is_read_back else 1)
        # A tree has no entry for an intact prefilled block, so these cost only the disks' time.
        share = scope.select_prefilled(layout).count_blocks() // _MIN_BATCH_COUNT
        self._prefilled_limit = max(self._written_limit, share)
        self.reset()

    def reset(self) -> None:
        """Forget all progress. `run` must not be running."""
        self._cursor = 0
        self._limit = self._first_limit  # of the next batch
        files = self._scope.ranges
        is_checked = self._scope.units.select_overlapping(files) & (not self.is_read_back)
        self._unchecked_files = files.starts[is_checked] >> FILE_SHIFT
        self._has_failed = False
        self._has_read = False
        self._wasted_count = 0  # consecutive attempts that read data and then failed
        self._undecided: deque[tuple[Observation, int]] = deque()
        self._undecided_count = 0
        self._passed_count = 0
        self.read_back_count = 0
        self.start_seconds = math.inf
        self.is_complete = False
        self.problem = ""  # why it does not advance

    def count_pending_blocks(self) -> int:
        return self.total_blocks - self._passed_count + self._undecided_count

    async def run(self, generation: Generation) -> None:
        while not self.is_complete:
            self._has_read = False
            try:
                has_capacity = self._undecided_count < _MAX_UNDECIDED_BLOCKS
                if len(self._unchecked_files):
                    await self._check_files(generation)
                elif has_capacity and self._passed_count < self.total_blocks:
                    await self._compare_batch(generation)
                elif self._undecided:
                    await self._recheck_blocks()
                else:
                    self.is_complete = True
            except (SourceError, DisturbedError, RpcError) as error:
                if not self._has_failed:
                    logger.warning("replica set %d: %s", self.replica_set.index, error)
                self._has_failed = True
                self._wasted_count += self._has_read
                self.problem = str(error)
                await asyncio.sleep(_RETRY_SECONDS)
            else:
                self._has_failed, self._wasted_count = False, 0

    @asynccontextmanager
    async def _open_group(self, is_new_work: bool) -> AsyncIterator[SourceGroup]:
        def note_progress() -> None:
            self._has_read = True
            if is_new_work and self._wasted_count < _MAX_ATTEMPTS:
                self._extend_deadline(self._faults.get_time())

        async with self._hosts.reserve_host() if self._hosts else nullcontext() as host:
            group = self._comparator.create_group(self.replica_set, host, note_progress)
            group.poll_seconds = self._poll_seconds
            yield group

    async def _check_files(self, generation: Generation) -> None:
        file_indexes = self._unchecked_files[:_FILES_PER_CHECK].tolist()
        await FileCheck(self._comparator, self.replica_set).check_files(file_indexes, generation)
        self._unchecked_files = self._unchecked_files[_FILES_PER_CHECK:]
        self._extend_deadline(self._faults.get_time())

    async def _compare_batch(self, generation: Generation) -> None:
        comparator = self._comparator
        # After a failure or an early end, the next batch is a small one again.
        limit, self._limit = self._limit, self._first_limit
        next_limit = min(limit * _GROWTH_FACTOR, self._prefilled_limit)
        depth = max(2, _SERVER_QUEUE_DEPTH // self.replica_set.sharing_count)
        remaining = self._scope.clip(self._cursor)
        if self._has_failed and not self.is_read_back:
            # While one scanner is down, a batch would only keep the disks of the others busy.
            first = remaining.clip(0, remaining.find_end(1)).get_addresses()
            await comparator.create_group(self.replica_set).read_blocks(first, remaining.units)
        async with self._open_group(is_new_work=True) as group:
            async with comparator.reserve_judges():
                end, scope = await comparator.judges.plan_batch(
                    remaining,
                    generation,
                    limit,
                    min(limit, self._written_limit),
                    self.is_read_back,
                    group.traffic,
                )
            if self._wasted_count < _MAX_ATTEMPTS and not self.is_read_back:
                self.problem = ""
            if len(scope.ranges):
                handle, is_client = create_handle(self._slot), self.is_read_back
                request = ScanRequest(handle, scope, not is_client, depth, is_client, True)
                batch = await comparator.compare(self.replica_set, group, request, generation, True)
                if batch.end < end:
                    end, next_limit = batch.end, self._first_limit
                self.read_back_count += scope.clip(0, end).count_blocks() if is_client else 0
                self._defer_blocks(batch.undecided, 1)
        self._cursor, self._limit, self.problem = end, next_limit, ""
        self._passed_count = self._scope.clip(0, end).count_blocks()
        self._extend_deadline(self._faults.get_time())

    async def _recheck_blocks(self) -> None:
        observation, attempt = self._undecided[0]
        delay = self._comparator.context.spec.contract.heal_window
        self.problem = "they are being written, or an unknown write may still change them"
        if self.is_read_back and (observation.contents == UNREADABLE).any():
            failed = observation.addresses[observation.contents[0] == UNREADABLE]
            file_index, block = split_address(int(failed[0]))
            path = self._comparator.context.spec.layout.get_path(file_index)
            self.problem = f"the store answers their reads with errors, as in {path}, block {block}"
            delay = _RETRY_SECONDS
        is_new_work = attempt < _MAX_ATTEMPTS
        due_seconds = observation.seconds + delay
        if is_new_work:
            self._extend_deadline(due_seconds)
        while (remaining_seconds := due_seconds - self._faults.get_time()) > 0:
            await asyncio.sleep(remaining_seconds)
        async with self._open_group(is_new_work) as group:
            undecided = await self._comparator.recheck(self.replica_set, group, observation)
        count = len(observation.addresses)
        self._undecided.popleft()
        self._undecided_count -= count
        self.read_back_count += count if self.is_read_back else 0
        self._defer_blocks(undecided, attempt + 1)
        if undecided is None or len(undecided.addresses) < count:
            self._extend_deadline(self._faults.get_time())

    def _defer_blocks(self, observation: Observation | None, attempt: int) -> None:
        if observation:
            count = len(observation.addresses)
            self._undecided.append((observation, attempt))
            self._undecided_count += count
            self.read_back_count -= count if self.is_read_back else 0
