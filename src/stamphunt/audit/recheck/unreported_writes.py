"""Enforces the heal deadline of writes whose outcomes reach the log only after that deadline.

While a client host is silent, nothing tells a late copy from a slow call. So the unequal copies of
its writes are recorded, and judged once the log has the times of the calls. So are the copies that
fall due while their shard's judge or the coordinator does not answer.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterable
from functools import partial
from itertools import chain, starmap
from typing import NoReturn

import numpy as np
from msgspec import Struct, structs

from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.recheck.due_blocks import DueBlocks
from stamphunt.audit.recheck.protocol import IdleRead, compute_pass_interval
from stamphunt.audit.recheck.rows import NO_POSITION, select_unhealed
from stamphunt.audit.scheduler.comparator import Comparator
from stamphunt.audit.scheduler.environment import (
    AuditEnvironment,
    Generation,
    visit_readable_extents,
)
from stamphunt.audit.scheduler.late_heals import LateHealWatch
from stamphunt.audit.scope import NO_ADDRESSES, merge_addresses
from stamphunt.audit.worker.observation import BlockHistory, Observation
from stamphunt.audit.worker.sources import BlockContents
from stamphunt.judge.operation_index.operations import MAX_STAMPS
from stamphunt.judge.ordering.proof import compute_order_proof
from stamphunt.judge.protocol import GET_OPERATIONS, GET_WRITES_SINCE
from stamphunt.judge.results import BlockStates
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import MISSING, PREFILL_STAMP, UNREADABLE, ZEROS, make_stamp
from stamphunt.model.findings import Operation
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.runtime.tasks import gather_results
from stamphunt.stamp.blocks import describe_sectors
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_MAX_RECORDED_COUNT = 1024
_MAX_KEPT_BYTES = 32 << 20
_MAX_SAVED_BYTES = 128 << 10  # of those; a finding without its bytes is only counted
_JUDGING_INTERVAL_SECONDS = 1.0
_GENERATION_TIMEOUT_SECONDS = 0.5


class UnequalCopies(Struct, frozen=True, array_like=True):
    """What two reads found on the replicas of a block, a heal window after `generation_seconds`."""

    address: int
    servers: Servers
    contents: tuple[int, ...]
    is_due: tuple[bool, ...]  # by copy: no fault or move excuses it
    generation_position: int
    generation_seconds: float
    end_position: int  # after the reads; NO_POSITION until the reference clock has answered
    invalid_bytes: dict[int, bytes] = {}  # by content ID, as far as they were kept

    @property
    def key(self) -> tuple[object, ...]:
        """A later record replaces one with the same key, because more writes are due in it."""
        return self.address, self.servers, self.contents, self.is_due


class UnreportedWriteWatch:
    def __init__(
        self, environment: AuditEnvironment, comparator: Comparator, late_heals: LateHealWatch
    ) -> None:
        self._environment = environment
        self._comparator = comparator
        self._late_heals = late_heals
        self._layout = environment.context.spec.layout
        self._due_blocks = DueBlocks()
        self.add_blocks = self._due_blocks.add_blocks
        self._copies: dict[tuple[object, ...], UnequalCopies] = {}
        # By key: the block's changed position when its operations were last looked up.
        self._judged_positions: dict[tuple[object, ...], int] = {}
        self._judging_lock = asyncio.Lock()

    def add_copies(self, copies: Iterable[UnequalCopies]) -> None:
        for item in copies:
            if len(self._copies) < _MAX_RECORDED_COUNT or item.key in self._copies:
                self._copies[item.key] = item
            else:
                count_exemption(self._environment.context, UncheckedReason.RECHECK_LIMIT)
        self._copies = {item.key: item for item in self.list_copies(_MAX_KEPT_BYTES)}

    def list_copies(self, max_byte_count: int = _MAX_SAVED_BYTES) -> list[UnequalCopies]:
        """Return all records. Only the first ones keep their bytes, up to `max_byte_count`."""
        copies = []
        for item in self._copies.values():
            max_byte_count -= sum(map(len, item.invalid_bytes.values()))
            is_excess = item.invalid_bytes and max_byte_count < 0
            copies.append(structs.replace(item, invalid_bytes={}) if is_excess else item)
        return copies

    async def run(self) -> NoReturn:
        """The reads go on while `judge_copies` waits for a silent host's watermark."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._record_copies())
            while True:
                await asyncio.sleep(_JUDGING_INTERVAL_SECONDS)
                await self.judge_copies()

    async def judge_copies(self) -> None:
        """Report the recorded copies that the outcomes in the log prove to have been overdue."""
        async with self._judging_lock:
            while copies := list(self._copies.values()):
                try:
                    await self._judge_changed_blocks(copies)
                    return
                except RpcError as error:
                    logger.warning("cannot judge the copies of unreported writes: %s", error)
                    await asyncio.sleep(_JUDGING_INTERVAL_SECONDS)

    async def _record_copies(self) -> NoReturn:
        while True:
            await asyncio.sleep(compute_pass_interval(self._environment.context.spec))
            try:
                await gather_results(starmap(self.read_blocks, self._due_blocks.take_blocks()))
            except RpcError as error:
                logger.info("cannot read the blocks of unreported writes: %s", error)

    async def read_blocks(self, addresses: Int64Array, generation: Generation) -> Int64Array:
        """Record the copies that may be overdue. It needs no judge, and raises RpcError.

        Return the blocks that are recorded, or whose copies all hold one version.
        """
        finished = [NO_ADDRESSES]

        async def read_extents(extent_map: ExtentMap) -> None:
            held = addresses[extent_map.extent_group.contains(addresses)]
            record = partial(record_copies, extent_map, held)
            await self._comparator.read_due_copies(extent_map, held, generation, record)

        async def record_copies(
            extent_map: ExtentMap, held: Int64Array, found: BlockContents, is_due: BoolArray
        ) -> None:
            contents = found.contents
            is_unhealed = select_unhealed(contents.T)
            mask = is_due.any(axis=0) & is_unhealed
            finished.append(held[is_due.all(axis=0) | ~is_unhealed])
            if not mask.any():
                return
            end_positions = [NO_POSITION] * self._layout.shard_count
            with contextlib.suppress(TimeoutError):  # a silent judge may be the reference clock
                async with asyncio.timeout(_GENERATION_TIMEOUT_SECONDS):
                    end_positions = await self._environment.judges.take_generation()
            shards = self._layout.get_shard(held).tolist()
            holders = extent_map.get_holders(held)
            self.add_copies(
                UnequalCopies(
                    held.item(index),
                    tuple(holders[:, index].tolist()),
                    tuple(contents[:, index].tolist()),
                    tuple(is_due[:, index].tolist()),
                    generation.positions[shards[index]],
                    generation.seconds,
                    end_positions[shards[index]],
                    found.get_invalid_bytes(index, held.item(index)),
                )
                for index in np.flatnonzero(mask).tolist()
            )

        due_extents = await self._environment.locate_due_extents(addresses, generation)
        await visit_readable_extents(due_extents, read_extents)
        return merge_addresses(finished)

    async def record_idle_read(self, read: IdleRead, generation: Generation) -> None:
        """`generation` was a heal window old at the time of `read`. Raises RpcError."""
        addresses = np.array([read.address])
        geometry = await self._environment.locator.get_geometry()
        extent_group = geometry.create_extent_group(geometry.get_extents(addresses))
        is_due = await self._comparator.confirm_earlier_read(
            ExtentMap(extent_group, [read.location]),
            addresses,
            np.array(read.contents)[:, None],
            generation,
            read.seconds,
        )
        item = UnequalCopies(
            read.address,
            read.location.servers,
            read.contents,
            tuple(is_due[:, 0].tolist()),
            generation.positions[self._layout.get_shard(read.address)],
            generation.seconds,
            NO_POSITION,
            read.invalid_bytes,
        )
        self.add_copies([item] if is_due.any() else [])

    async def _judge_changed_blocks(self, copies: list[UnequalCopies]) -> None:
        judges, addresses = self._environment.judges, np.unique([item.address for item in copies])
        positions = await judges.take_generation()
        for index, item in enumerate(copies):
            if item.end_position == NO_POSITION and self._copies[item.key] is item:
                position = positions[self._layout.get_shard(item.address)]
                copies[index] = structs.replace(item, end_position=position)
                self._copies[item.key] = copies[index]
        history = await judges.get_history(addresses, positions, positions)
        for item in copies:
            index = int(addresses.searchsorted(item.address))
            changed_position = history.states.changed_positions.item(index)
            if self._judged_positions.get(item.key) == changed_position:
                continue
            legal_stamps = history.states.get_stamps(index)
            if history.is_lost[index] or await self._judge_block(item, legal_stamps, positions):
                self._judged_positions.pop(item.key, None)
                if self._copies[item.key] is item:
                    del self._copies[item.key]
            else:
                self._judged_positions[item.key] = changed_position

    async def _judge_block(
        self, item: UnequalCopies, legal_stamps: list[int], positions: list[int]
    ) -> bool:
        """Return whether `item` is decided. `legal_stamps` are those at `positions`."""
        shard = self._layout.get_shard(item.address)
        versions = [self._list_versions(item, content) for content in item.contents]
        found_stamps = list(dict.fromkeys(chain(*versions)))
        request = item.address, positions[shard], found_stamps + legal_stamps, positions[shard]
        operations = await self._environment.judges.call(shard, GET_OPERATIONS, request)
        writes = {
            make_stamp(operation.writer, operation.sequence): operation
            for operation in operations
            if operation.type == "write" and operation.begin < item.end_position
        }
        ended_stamps = {stamp for stamp, write in writes.items() if _has_ended(write, item)}
        successors = [
            stamp
            for stamp in found_stamps
            if stamp in ended_stamps and writes[stamp].outcome == "acknowledged"
        ]
        stale_stamps = {
            stamp for stamp in found_stamps if _is_overwritten(stamp, successors, writes)
        }
        contents = np.array(item.contents)
        is_stale = np.array([not stale_stamps.isdisjoint(stamps) for stamps in versions])
        if successors and len(ended_stamps) == len(writes):  # each later write can cause these anew
            is_suspect = np.isin(contents, (ZEROS, MISSING))
            if set(successors) & set(legal_stamps) and len(request[2]) <= MAX_STAMPS:
                is_suspect |= (contents < ZEROS) & (contents != UNREADABLE)
            if is_suspect.any() and await self._was_quiescent(item, successors[0], positions):
                is_stale |= is_suspect
        # The heal may be later than `item`, which then shows no recurrence.
        has_late_heal = partial(self._environment.reporter.has_late_heal, item.address)
        is_stale &= np.logical_not(list(map(has_late_heal, item.contents)))
        if not (is_wrong := is_stale & item.is_due).any():
            return all(_get_last_position(write) is not None for write in writes.values())
        stamps = sorted(
            stamp for stamp in {*item.contents, *successors} - stale_stamps if stamp > PREFILL_STAMP
        )
        columns = [item.address], [item.generation_position], [0], [0, len(stamps)], stamps
        history = BlockHistory(
            BlockStates(*map(np.array, columns)), np.array([True]), np.array([False])
        )
        kept = map(item.invalid_bytes.get, item.contents)
        invalid_bytes = [{item.address: data} if data else {} for data in kept]
        found = Observation(list(contents[:, None]), invalid_bytes, history, positions)
        mismatch = item.servers, found, is_wrong[:, None]
        await self._environment.reporter.report_replicas(*mismatch)
        if set(legal_stamps) <= set(item.contents):  # otherwise a later write may have repaired it
            self._late_heals.watch_mismatch(*mismatch, item.generation_seconds)
        return True

    async def _was_quiescent(self, item: UnequalCopies, stamp: int, positions: list[int]) -> bool:
        """Return whether the log proves that no write overlaps `item`, from its generation on.

        GET_OPERATIONS omits overwritten writes. `stamp` was acknowledged before the generation.
        """
        shard = self._layout.get_shard(item.address)
        request = item.address, positions[shard], stamp
        writes = await self._environment.judges.call(shard, GET_WRITES_SINCE, request)
        return bool(writes) and all(
            _has_ended(write, item) for write in writes if write.begin < item.end_position
        )

    def _list_versions(self, item: UnequalCopies, content: int) -> list[int]:
        """Return the stamps of which a copy with `content` holds a whole sector."""
        if content > ZEROS:
            return [content]
        sectors = describe_sectors(item.invalid_bytes.get(content, b""), self._layout, item.address)
        return [
            make_stamp(run.writer or 0, run.sequence or 0)
            for run in sectors
            if run.state == "valid"
        ]


def _is_overwritten(content: int, successors: list[int], writes: dict[int, Operation]) -> bool:
    """Return whether one of the acknowledged writes `successors` has replaced `content`."""
    if content == PREFILL_STAMP:
        return bool(successors)
    return content in writes and any(
        compute_order_proof([writes[content], writes[stamp]], [content, stamp])
        for stamp in successors
    )


def _has_ended(write: Operation, item: UnequalCopies) -> bool:
    position = _get_last_position(write)
    return position is not None and position < item.generation_position


def _get_last_position(write: Operation) -> int | None:
    """Return the position after which `write` cannot land, or None if the log has none yet."""
    return write.end if write.outcome in ("acknowledged", "refused") else write.fence
