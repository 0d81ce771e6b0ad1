"""One part of the final audit: its replicas are compared, and then its blocks are read back."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache

import numpy as np
from xxhash import xxh3_64_intdigest

from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.scheduler.checkpoints import PartRecord, decode_record, encode_record
from stamphunt.audit.scheduler.cursors import Cursors, MoveTracker, SweepRecord
from stamphunt.audit.scheduler.file_gate import FileGate
from stamphunt.audit.scheduler.progress import BlockCounts
from stamphunt.audit.scheduler.read_back_sweep import ReadBackSweep
from stamphunt.audit.scheduler.replica_sweep import ReplicaSweep
from stamphunt.audit.scheduler.sweep import Sweep, SweepServices
from stamphunt.audit.scope import NO_ADDRESSES, Ranges, Scope, list_files
from stamphunt.audit.timeouts import MAX_FAULT_RESTARTS
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.model.placement import ExtentState
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.targets.placement_client import LocatedExtent, PlacementUnavailableError

_MIN_TICK_SECONDS = 0.05
_MAX_TICKS_PER_SECOND = 2000  # of all parts together
_LOCATION_LIFETIME_SECONDS = 1.0
_UNKNOWN_LOCATION = LocatedExtent((), ExtentState.UNKNOWN)


@dataclass
class PartState:
    """What remains of a part between two passes of the final audit."""

    record: bytes = b""  # an encoded PartRecord
    counts: BlockCounts = BlockCounts()  # noqa: RUF009
    moves: MoveTracker | None = None
    fault_restart_count: int = 0
    has_read_back: bool = False  # which may have changed its replicas since their comparison
    # No further comparison follows, so a move since an earlier coordinator's record voids it.
    must_check_locations: bool = False

    def create_repetition(self, has_replicas: bool) -> "PartState":
        """Return the state with which a further audit compares the replicas again, if needed."""
        if not (has_replicas and self.has_read_back):
            if self.moves:
                self.moves.follow_further_moves()
            return PartState(self.record, self.counts, self.moves)
        record = decode_record(self.record)
        record.sweeps[0] = SweepRecord.create_empty(len(record.sweeps[0].cursors))
        return PartState(encode_record(record))


class Part:
    def __init__(
        self,
        services: SweepServices,
        scope: Scope,
        index: int,
        state: PartState,
        concurrent_count: int,
    ) -> None:
        """`concurrent_count` is the number of parts that run at the same time."""
        self._services = services
        self._environment = environment = services.environment
        self._faults = environment.faults
        self._spec = spec = environment.context.spec
        self._scope, self._index = scope, index
        self._tick_seconds = max(_MIN_TICK_SECONDS, concurrent_count / _MAX_TICKS_PER_SECOND)
        extent_count = len(self._scope.extent_group.numbers)
        self._moves = state.moves or MoveTracker(extent_count)
        self._fault_restart_count = state.fault_restart_count
        self._extent_map = ExtentMap(self._scope.extent_group, [_UNKNOWN_LOCATION] * extent_count)
        self._located_time = -math.inf
        self._is_confirmed = False  # by a placement query in this pass
        self._location_lock = asyncio.Lock()
        record = decode_record(state.record) if state.record else PartRecord(BlockCounts(), [])
        records = iter(record.sweeps)
        self._expected_digest = record.location_digest if state.must_check_locations else None
        self._had_read_back = state.has_read_back
        first_slot = index * (services.routes.size + 1)
        self.replicas: ReplicaSweep | None = None
        if spec.contract.compare_replicas and spec.server_names:
            per_server = -(
                -concurrent_count * spec.contract.replica_count // len(spec.server_names)
            )
            cursors = Cursors(self._scope, next(records, None))
            self.replicas = ReplicaSweep(services, cursors, first_slot, per_server)
        self.read_backs = [
            ReadBackSweep(services, Cursors(files, next(records, None)), slot)
            for slot, files in enumerate(
                _split_by_file(self._scope, -(-services.routes.size // concurrent_count)),
                first_slot + 1,
            )
        ]
        self._read_back_files = [list_files(sweep.cursors.scope) for sweep in self.read_backs]
        self.sweeps: list[Sweep] = [*filter(None, [self.replicas]), *self.read_backs]
        # A sweep applies its resets between two steps, so that no running batch overwrites them.
        self._moved = {sweep: np.zeros(extent_count, np.bool_) for sweep in self.sweeps}
        self.servers: set[int] = set()

    def get_revision(self) -> int:
        """Return a number that grows with each change of the cursors, from 0."""
        return sum(sweep.cursors.revision for sweep in self.sweeps)

    def count_blocks(self) -> BlockCounts:
        read_back = sum(_count_read_blocks(sweep, 1) for sweep in self.read_backs)
        passed = sum(sweep.count_finished_blocks() for sweep in self.read_backs)
        if (sweep := self.replicas) is None:
            return BlockCounts(passed_by_read_back=passed, read_back=read_back)
        compared = sweep.count_finished_blocks()
        if sweep.lacks_servers.any():
            extent_group = self._scope.extent_group.select_extents(sweep.lacks_servers)
            compared -= Scope(self._scope.ranges, extent_group).count_blocks()
        counts = self._extent_map.count_copies()
        copy_count = max(self._spec.contract.replica_count, int(counts.min()))
        read_count = _count_read_blocks(sweep, copy_count)
        return BlockCounts(
            compared=compared,
            replicas_read=read_count,
            replicas_skipped=max(0, compared * copy_count - read_count),
            passed_by_read_back=passed,
            read_back=read_back,
            extents_without_servers=int(sweep.lacks_servers.sum()),
        )

    def encode_checkpoint(self) -> bytes:
        """Leave out the extents without all copies, whose heal a restart would not notice."""
        lacks_copies = self._environment.locator.arrivals.lacks_copies
        is_excluded = self._extent_map.mark_extents(lambda _, location: lacks_copies(location))
        return self._encode_record(is_excluded, is_for_restart=True)

    def get_state(self, keeps_locations: bool) -> PartState:
        record = self._encode_record(
            np.zeros(len(self._scope.extent_group.numbers), np.bool_), is_for_restart=False
        )
        moves = self._moves if keeps_locations else None
        has_read_back = self._had_read_back or any(sweep.has_started for sweep in self.read_backs)
        counts = self.count_blocks()
        return PartState(record, counts, moves, self._fault_restart_count, has_read_back)

    async def run(
        self, gate: FileGate, may_wait: bool, get_heal_wait_deadline: Callable[[], float]
    ) -> bool:
        """Return True once every sweep is complete, or was stopped after a proven loss.

        Return False if a read-back is left for the next pass. Without `may_wait` that happens
        whenever `gate` is closed, because a part that has not started may be the one to open it.
        """
        tasks: dict[Sweep, asyncio.Task[None]] = {}
        start_seconds = self._faults.get_time()
        async with asyncio.TaskGroup() as group:
            while True:
                has_new_fault = (
                    self._faults.health.get_last_fault_begin(self.servers or None) > start_seconds
                )
                if has_new_fault:
                    start_seconds = self._faults.get_time()
                    self._fault_restart_count += 1
                runnable = self._select_runnable_sweeps(tasks, gate, get_heal_wait_deadline())
                for sweep in [item for item in tasks if has_new_fault or item not in runnable]:
                    tasks.pop(sweep).cancel()
                if has_new_fault:
                    continue
                for sweep in runnable:
                    if sweep not in tasks or (tasks[sweep].done() and self._moved[sweep].any()):
                        tasks[sweep] = group.create_task(sweep.run(self._locate_extents))
                if running := [task for task in tasks.values() if not task.done()]:
                    await asyncio.wait(
                        running, timeout=self._tick_seconds, return_when=asyncio.FIRST_COMPLETED
                    )
                elif runnable != self._list_required_sweeps():
                    if runnable and (gate.is_void or not may_wait):
                        return False
                    await asyncio.sleep(self._tick_seconds)
                else:
                    return True

    def _list_required_sweeps(self) -> list[Sweep]:
        if self._services.unreadable.has_stopped_read_back:
            return [*filter(None, [self.replicas])]
        return self.sweeps

    def _select_runnable_sweeps(
        self, tasks: dict[Sweep, asyncio.Task[None]], gate: FileGate, heal_wait_deadline: float
    ) -> list[Sweep]:
        """A read may repair a replica and destroy the evidence, so the read-back comes last."""
        if self._fault_restart_count > MAX_FAULT_RESTARTS:
            for sweep in self.sweeps:
                sweep.set_problem(
                    f"faults interrupted their audit more than {MAX_FAULT_RESTARTS} times"
                )
            return []
        required = self._list_required_sweeps()
        if (replicas := self.replicas) is None:
            return required
        if replicas not in tasks or not (tasks[replicas].done() or replicas.problem):
            return [replicas]
        gate.servers |= self.servers
        gate.set_uncompared_files(self._index, self._list_uncompared_files(replicas.cursors))
        if self._faults.get_time() < heal_wait_deadline:
            return [replicas]
        pairs = zip(self.read_backs, self._read_back_files, strict=True)
        closed = [sweep for sweep, files in pairs if not gate.is_open(files)]
        return [sweep for sweep in required if sweep not in closed]

    def _list_uncompared_files(self, cursors: Cursors) -> Int64Array:
        if not self._is_confirmed:
            return list_files(self._scope)
        files = NO_ADDRESSES
        if (is_pending := cursors.is_pending).any():
            extent_group = self._scope.extent_group.select_extents(is_pending)
            files = list_files(Scope(self._scope.ranges, extent_group))
        return np.union1d(files, cursors.record.open_addresses >> FILE_SHIFT)

    def _encode_record(self, is_excluded: BoolArray, is_for_restart: bool) -> bytes:
        records = []
        for sweep in self.sweeps:
            is_reset = is_excluded | self._moved[sweep]
            if isinstance(sweep, ReplicaSweep):
                is_reset |= sweep.lacks_servers
            records.append(sweep.cursors.copy_record(is_reset, is_for_restart))
        digest = self._compute_location_digest() if is_for_restart else 0
        return encode_record(PartRecord(self.count_blocks(), records, digest))

    def _compute_location_digest(self) -> int:
        return xxh3_64_intdigest(repr(self._extent_map.locations).encode())

    async def _locate_extents(self, sweep: Sweep) -> ExtentMap:
        """Also reset the extents of `sweep` that a move or a fault has hit since their batch."""
        try:
            await self._update_locations()
        except PlacementUnavailableError:
            if sweep is self.replicas:  # the read-back needs no location
                raise
        is_moved, self._moved[sweep] = self._moved[sweep], np.zeros_like(self._moved[sweep])
        sweep.reset_extents(is_moved | self._select_faulted(sweep))
        sweep.cursors.set_validation_time(self._faults.get_time())
        if sweep is self.replicas and sweep.is_complete and not self._is_confirmed:
            raise PlacementUnavailableError("the placement query failed for some of their extents")
        return self._extent_map

    async def _update_locations(self) -> None:
        loop, locator = asyncio.get_running_loop(), self._environment.locator
        async with self._location_lock:
            is_recent = loop.time() < self._located_time + _LOCATION_LIFETIME_SECONDS
            if is_recent and not locator.is_tracked(self._scope.extent_group):
                return
            locate = locator.get_locations if self._is_confirmed else locator.query_locations
            self._extent_map = extent_map = await locate(self._scope.extent_group)
            self._located_time = loop.time()
        self._is_confirmed |= all(
            item.state != ExtentState.UNKNOWN for item in extent_map.locations
        )
        self.servers = {server for item in set(extent_map.locations) for server in item.servers}
        # A running batch has progress too, although its cursors have not moved yet.
        has_started = any(sweep.has_started or sweep.cursors.passed_count for sweep in self.sweeps)
        has_moved, ignored_count = self._moves.select_moved(
            extent_map, self._spec.contract.replica_count, has_started
        )
        count_exemption(self._environment.context, UncheckedReason.REPEATED_MOVE, ignored_count)
        for is_moved in self._moved.values():
            is_moved |= has_moved
        if self.replicas and self._is_confirmed and self._expected_digest is not None:
            self._moved[self.replicas] |= self._expected_digest != self._compute_location_digest()
            self._expected_digest = None

    def _select_faulted(self, sweep: Sweep) -> BoolArray:
        """A read-back during a fault is valid until that fault ends."""
        validated_seconds, health = sweep.cursors.record.validated_seconds, self._faults.health
        is_read_back = sweep is not self.replicas

        @cache
        def has_faulted(servers: Servers) -> bool:
            if not servers and self.replicas is not None:
                return False
            fault_end = health.get_last_fault_end(servers or None)
            return validated_seconds < fault_end and not (is_read_back and fault_end == math.inf)

        return self._extent_map.mark_extents(lambda _, location: has_faulted(location.servers))


def _split_by_file(scope: Scope, count: int) -> list[Scope]:
    files = scope.ranges
    return [
        Scope(Ranges(files.starts[indexes], files.ends[indexes]), scope.extent_group)
        for indexes in np.array_split(np.arange(len(files)), min(count, len(files)))
    ]


def _count_read_blocks(sweep: Sweep, copy_count: int) -> int:
    record = sweep.cursors.record
    return max(0, int(record.read_counts.sum()) - len(record.open_addresses) * copy_count)
