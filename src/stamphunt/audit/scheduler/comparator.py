"""Reports the lasting differences that the final audit finds after the last deadline.

A difference on a replica proves something only if the placement queries before and after the read
show the same location, and if every heal window had ended before the read began.

Without a version, an extent that moved away and back looks unchanged. So on a store that moves
data, its missing copy counts only if it is missing again one heal window later.
"""

import contextlib
import math
import secrets
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial

import numpy as np
from msgspec import structs

from stamphunt.audit.evidence.violations import iterate_violations
from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.heal_follower import HealFollower
from stamphunt.audit.scanner.late_reads import RELEASE_READS
from stamphunt.audit.scheduler.acknowledged import find_acknowledged_blocks
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scope import NO_ADDRESSES, Ranges, Scope, list_files, merge_addresses
from stamphunt.audit.timeouts import UNVERSIONED_CONFIRMATIONS
from stamphunt.audit.worker.observation import (
    Observation,
    count_excused_replies,
    select_possibly_landing,
    select_repeated_damage,
    select_wrong,
    select_wrong_replies,
)
from stamphunt.audit.worker.protocol import ComparisonRequest, ComparisonResult
from stamphunt.audit.worker.sources import SourceGroup, SourcePlan
from stamphunt.judge.heal.copies import BlockState
from stamphunt.judge.heal.deadlines import convert_seconds
from stamphunt.judge.heal.records import NO_SERVER, BlockObservation
from stamphunt.judge.heal.violations import ReplicaViolation
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import MISSING, UNREADABLE, ZEROS
from stamphunt.model.health import Indexes
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.targets.placement_client import PlacementClient
from stamphunt.transport.method import RpcError

_RELEASE_TIMEOUT_SECONDS = 3.0
_MAX_CONFIRMATION_SECONDS = 3.0


@dataclass(frozen=True)
class UndecidedBlocks:
    """Blocks to read again one heal window after `seconds`."""

    observation: Observation
    extent_map: ExtentMap
    seconds: float  # read after the observation's history, which may be newer than its generation
    quiescent_seconds: float  # no call on its quiescent blocks has begun or returned since


@dataclass
class ComparisonOutcome:
    """Every block below `result.end` that is not listed here was right, or has been reported."""

    result: ComparisonResult
    undecided: UndecidedBlocks | None = None
    # Suspects that a move or a fault overlapped. They have to be compared from the start.
    void_addresses: Int64Array = field(default_factory=lambda: NO_ADDRESSES)
    failed_reads: Observation | None = None  # of a read-back

    def list_open_addresses(self) -> Int64Array:
        observations = self.failed_reads, self.undecided.observation if self.undecided else None
        parts = (item.addresses for item in observations if item is not None)
        return merge_addresses([self.void_addresses, *parts])


class Comparator:
    """Coroutines raise SourceError and RpcError, of which PlacementUnavailableError is one."""

    def __init__(self, environment: AuditEnvironment, heals: HealFollower) -> None:
        self._environment = environment
        self._faults = environment.faults
        self._reporter = environment.reporter
        self._heals = heals

    async def compare_blocks(
        self,
        request: ComparisonRequest,
        generation: Generation,
        slot: int | None = None,
        on_read: Callable[[], None] = lambda: None,
    ) -> ComparisonOutcome:
        """`generation` is the request's start generation."""
        start_seconds = self._faults.get_time()
        if request.plan.is_read_back:
            return await self._read_back_blocks(request, slot, on_read)
        result = await self._environment.workers.run_comparison(request, slot, on_read)
        if result.first is None:
            return ComparisonOutcome(result)
        extent_map, first = request.plan.extent_map, result.first
        is_undecided = np.ones(len(first.addresses), np.bool_)
        is_void = ~is_undecided
        if result.second is not None:
            is_confirmed = first.select_quiescent_suspects()
            is_wrong = select_wrong(first.select_blocks(is_confirmed), result.second, False)
            is_wrong &= ~self._select_unversioned_missing(extent_map, result.second)
            is_decided, is_void[is_confirmed] = await self._report_replicas(
                extent_map, result.second, is_wrong, generation.seconds, start_seconds
            )
            is_undecided[is_confirmed] = ~is_decided
        undecided = self._defer_blocks(first, extent_map, is_undecided & ~is_void)
        return ComparisonOutcome(result, undecided, first.addresses[is_void])

    async def report_missing_copies(self, extent_map: ExtentMap, generation: Generation) -> bool:
        """Report the extents with acknowledged data that lack a copy. They must be due.

        Return False if a move or a fault has voided that.
        """
        environment, start_seconds = self._environment, self._faults.get_time()
        arrivals, layout = environment.locator.arrivals, environment.context.spec.layout
        short = extent_map.select_extents(
            extent_map.mark_extents(lambda _, location: arrivals.lacks_copies(location))
        )
        if not short.locations:
            return True
        scope = Scope(Ranges.from_files(layout, layout.file_blocks), short.extent_group)
        positions = await environment.judges.take_generation()
        if not (blocks := await find_acknowledged_blocks(environment.judges, scope, positions)):
            return True
        is_valid = await self._confirm_locations(short, generation.seconds, start_seconds)
        violations = []
        for index in np.flatnonzero(is_valid).tolist():
            extent, location = short.extent_group.numbers.item(index), short.locations[index]
            if (block := blocks.get(extent)) and (shortage := arrivals.get_shortage(extent)):
                contents = (UNREADABLE,) * len(location.servers)
                position = positions[layout.get_shard(block.address)]
                violations.append(
                    ReplicaViolation(
                        BlockObservation(block.address, location, contents, extent=extent),
                        BlockState(block.stamps, position),
                        (NO_SERVER,),
                        tuple(sorted({*location.servers, *(shortage.departed or ())})),
                        position - convert_seconds(start_seconds - shortage.seconds),
                        position,
                    )
                )
        await self._heals.report_shortages(violations)
        return len(violations) == len(blocks)

    def get_recheck_time(self, undecided: UndecidedBlocks) -> float:
        """Return from when `recheck_blocks` may be called: infinity during a fault."""
        environment = self._environment
        if undecided.observation.is_read_back:
            return environment.compute_window_end(None, undecided.seconds)
        return float(environment.compute_due_times(undecided.extent_map, undecided.seconds).max())

    def compute_unfenced_deadline(self, undecided: UndecidedBlocks, hosts: Indexes) -> float:
        """Return when unfenced writes must have landed and healed, if their calls have ended.

        A fault of the client `hosts` starts `late_write_window` again.
        """
        found, locations = undecided.observation, undecided.extent_map.locations
        if not (found.select_unfenced() & found.select_suspects()).any():
            return -math.inf
        servers = tuple({server for item in locations for server in item.servers}) or None
        health, since_seconds = self._faults.health, undecided.quiescent_seconds
        since_seconds = max(since_seconds, self._environment.get_killed_call_deadline())
        landed_seconds = health.get_late_write_deadline(servers, hosts, since_seconds)
        return self._environment.compute_window_end(servers, landed_seconds)

    async def recheck_blocks(
        self, undecided: UndecidedBlocks, unfenced_deadline: float, client_index: int | None = None
    ) -> ComparisonOutcome:
        """Before `unfenced_deadline`, an unknown write without a fence may be half applied."""
        start_seconds = self._faults.get_time()
        first, extent_map = undecided.observation, undecided.extent_map
        plan = self._environment.plan_sources(extent_map, client_index)
        result = await self._environment.observe_blocks(
            plan, Ranges.from_addresses(first.addresses), first.end_positions
        )
        if plan.is_read_back:
            await self._faults.refresh()
            is_due = self.get_recheck_time(undecided) <= start_seconds
            outcome = await self._merge_read_back(plan, first if is_due else None, result)
            outcome.void_addresses = first.addresses[first.addresses >= result.end]
            return outcome
        second = result.first
        assert second is not None
        is_newly_missing = self._select_unversioned_missing(extent_map, second)
        is_newly_missing &= ~self._select_unversioned_missing(extent_map, first)
        is_wrong = select_wrong(first, second, True) & ~is_newly_missing
        is_quiescent = first.history.is_quiescent & second.history.is_quiescent
        is_landing = select_possibly_landing(self._environment.context.spec.layout, first, second)
        is_wrong &= ~is_landing | (is_quiescent & (start_seconds >= unfenced_deadline))
        is_decided, is_void = await self._report_replicas(
            extent_map, second, is_wrong, undecided.seconds, start_seconds
        )
        is_undecided = (second.select_suspects() | second.select_busy()) & ~is_decided & ~is_void
        undecided_again = self._defer_blocks(second, extent_map, is_undecided)
        if undecided_again and is_quiescent[is_undecided].all():
            undecided_again = replace(
                undecided_again, quiescent_seconds=undecided.quiescent_seconds
            )
        return ComparisonOutcome(result, undecided_again, second.addresses[is_void])

    def _select_unversioned_missing(self, extent_map: ExtentMap, found: Observation) -> BoolArray:
        """Mark, with one row per copy, the missing blocks that an unseen move could explain."""
        locator = self._environment.locator
        is_unversioned = extent_map.mark_extents(lambda _, location: not location.version)
        is_tracked = extent_map.mark_extents(lambda extent, _: locator.arrivals.is_tracked(extent))
        indexes = extent_map.extent_group.get_extent_indexes(found.addresses)
        is_missing = np.isin(found.contents, (MISSING, ZEROS)) & locator.cache.moves_data
        is_missing &= is_unversioned[indexes] | (~is_tracked[indexes] & ~is_missing.all(axis=0))
        return is_missing

    def _defer_blocks(
        self, observation: Observation, extent_map: ExtentMap, mask: BoolArray
    ) -> UndecidedBlocks | None:
        if not mask.any():
            return None
        blocks = observation.select_blocks(mask).drop_bytes()
        now, heal_window = (
            self._faults.get_time(),
            self._environment.context.spec.contract.heal_window,
        )
        return UndecidedBlocks(
            blocks, extent_map.select_holding(blocks.addresses), now, now - heal_window
        )

    async def _read_back_blocks(
        self, request: ComparisonRequest, slot: int | None, on_read: Callable[[], None]
    ) -> ComparisonOutcome:
        context, scan_id = self._environment.context, secrets.token_hex(8)
        options = structs.replace(request.options, scan_id=scan_id)
        request = structs.replace(request, options=options)
        files = list_files(Scope(request.ranges, request.plan.extent_map.extent_group))
        with self._environment.client_reads.record_read(files):
            result = await self._environment.workers.run_comparison(request, slot, on_read)
        outcome = await self._merge_read_back(request.plan, None, result)
        host_index = request.plan.sources[0].index % context.spec.get_node_count("client")
        with contextlib.suppress(RpcError):  # then the replies are judged again
            name = ProcessKind.BULK.get_name(host_index)
            await context.network.call(name, RELEASE_READS, scan_id, _RELEASE_TIMEOUT_SECONDS)
        return outcome

    async def _merge_read_back(
        self, plan: SourcePlan, earlier: Observation | None, result: ComparisonResult
    ) -> ComparisonOutcome:
        """`earlier` has the same blocks, and is a heal window old."""
        client_index = plan.sources[0].index
        await self._reporter.report_file_defects(client_index, result.file_defects)
        if (found := result.first) is None:
            return ComparisonOutcome(result)
        # What a client was given is wrong whether or not it can be reproduced.
        is_wrong = select_wrong_replies(self._environment.context.spec.layout, found)
        if earlier is not None:
            earlier = earlier.select_blocks(np.isin(earlier.addresses, found.addresses))
            is_wrong |= select_wrong(earlier, found, True)[0]
        if is_wrong.any():
            await self._reporter.report_read_back(client_index, found.select_blocks(is_wrong))
        excused_count = count_excused_replies(found, is_wrong)
        count_exemption(self._environment.context, UncheckedReason.BUSY_BLOCK, excused_count)
        has_failed = found.contents[0] == UNREADABLE
        is_undecided = (found.select_suspects() | found.select_busy()) & ~is_wrong & ~has_failed
        return ComparisonOutcome(
            result,
            self._defer_blocks(found, plan.extent_map, is_undecided),
            failed_reads=found.select_blocks(has_failed) if has_failed.any() else None,
        )

    async def _report_replicas(
        self,
        extent_map: ExtentMap,
        found: Observation,
        is_wrong: BoolArray,
        generation_seconds: float,
        start_seconds: float,
    ) -> tuple[BoolArray, BoolArray]:
        """Mark the blocks that need no further look, and those whose comparison is void."""
        is_proven, is_void = await self._select_due_copies(
            extent_map, found, is_wrong, generation_seconds, start_seconds
        )
        is_reported: BoolArray = np.logical_or.reduce(is_proven)
        if is_reported.any():
            wrong, proven = found.select_blocks(is_reported), is_proven[:, is_reported]
            for servers, mask in extent_map.group_addresses(wrong.addresses):
                blocks = wrong.select_blocks(mask)
                await self._reporter.report_replicas(servers, blocks, proven[:, mask])
            layout = self._environment.context.spec.layout
            await self._heals.watch_violations(
                iterate_violations(layout, extent_map, wrong, proven)
            )
        # A new copy of reported bytes adds nothing. Its heal window would restart with each move.
        is_equal = found.contents[:, np.newaxis] == found.contents
        has_reported_bytes = (is_equal & is_proven).any(axis=1)
        is_settled = (has_reported_bytes | ~(is_wrong | found.select_illegal())).all(axis=0)
        return is_reported & is_settled, is_void

    async def _select_due_copies(
        self,
        extent_map: ExtentMap,
        found: Observation,
        is_wrong: BoolArray,
        generation_seconds: float,
        start_seconds: float,
    ) -> tuple[BoolArray, BoolArray]:
        """Mark the copies of `is_wrong` that no move or fault excuses, and the void blocks."""
        has_wrong: BoolArray = np.logical_or.reduce(is_wrong)
        is_void = np.zeros_like(has_wrong)
        if not has_wrong.any():
            return is_wrong, is_void
        found = found.select_blocks(has_wrong)
        extent_map = extent_map.select_holding(found.addresses)
        indexes = extent_map.extent_group.get_extent_indexes(found.addresses)
        if not all(location.version for location in extent_map.locations):
            is_void[has_wrong] = await self._select_possibly_moved(
                extent_map, found, is_wrong[:, has_wrong]
            )
        is_valid = await self._confirm_locations(extent_map, generation_seconds, start_seconds)
        is_void[has_wrong] |= ~is_valid[indexes]
        is_proven = is_wrong & ~is_void
        select_arrived = partial(self._select_arrived, extent_map, start_seconds)
        is_proven[:, has_wrong] &= np.select(
            [found.select_illegal().all(axis=0), found.contents > ZEROS],
            [
                select_arrived(has_source=False)[:, indexes],
                select_arrived(has_stamp=True)[:, indexes],
            ],
            select_arrived()[:, indexes],
        )
        locator = self._environment.locator
        client = self._environment.context.get_singleton(PlacementClient)
        read_age = self._faults.get_time() - start_seconds
        if not locator.has_table:
            # An extent's version can miss a move away and back, which leaves no older stamp.
            may_move = extent_map.count_copies() < len(locator.registry.get_names())
            may_move &= extent_map.mark_extents(
                lambda extent, _: client.has_failed_within(read_age, extent)
            )
            is_proven[:, has_wrong] &= (found.contents > ZEROS) | ~may_move[indexes]
        return is_proven, is_void

    async def _select_possibly_moved(
        self, extent_map: ExtentMap, found: Observation, is_wrong: BoolArray
    ) -> BoolArray:
        """Query the placement and read the blocks in turn, and mark those that have changed.

        Without a version, an extent that moved away and back looks unchanged. To be missed, it
        would have to be away during every one of these reads, and back for every query. Such a move
        can leave a copy absent or incomplete, but not with an older stamp.
        """
        is_wrong = is_wrong & (found.contents <= ZEROS)
        environment = self._environment
        indexes = extent_map.extent_group.get_extent_indexes(found.addresses)
        has_changed = np.zeros(len(found.addresses), np.bool_)
        deadline = self._faults.get_time() + _MAX_CONFIRMATION_SECONDS
        for _ in range(UNVERSIONED_CONFIRMATIONS):
            current = await environment.locator.query_locations(extent_map.extent_group)
            has_changed |= ~extent_map.mark_unchanged(current)[indexes]
            group = SourceGroup(environment.context, environment.plan_sources(extent_map))
            contents = (await group.read_blocks(found.addresses)).contents
            is_same = contents == found.contents
            is_same |= (contents == MISSING) & (found.contents == ZEROS)
            is_same |= select_repeated_damage(found.contents, contents)
            has_changed |= np.logical_or.reduce(is_wrong & ~is_same)
            if (has_changed | ~is_wrong.any(axis=0)).all() or self._faults.get_time() > deadline:
                break
        return has_changed

    async def confirm_copies(
        self, extent_map: ExtentMap, generation_seconds: float, start_seconds: float
    ) -> tuple[BoolArray, BoolArray]:
        """Ask the store and the machines what happened since a read that began at `start_seconds`.

        Mark the extents that no move, fault or heal window overlapped. Also mark, with one row per
        copy, the copies that have been on their server for long enough to be right.
        """
        is_valid = await self._confirm_locations(extent_map, generation_seconds, start_seconds)
        return is_valid, self._select_arrived(extent_map, start_seconds)

    async def _confirm_locations(
        self, extent_map: ExtentMap, generation_seconds: float, start_seconds: float
    ) -> BoolArray:
        """Mark the extents that have not moved, and that were due at `start_seconds`."""
        environment = self._environment
        current = await environment.locator.query_locations(extent_map.extent_group)
        await environment.refresh_faults(extent_map)
        is_due = environment.compute_due_times(extent_map, generation_seconds) <= start_seconds
        return is_due & extent_map.mark_unchanged(current)

    def _select_arrived(
        self,
        extent_map: ExtentMap,
        seconds: float,
        has_source: bool = True,
        has_stamp: bool = False,
    ) -> BoolArray:
        arrivals, extents = self._environment.locator.arrivals, extent_map.extent_group.numbers
        deadlines = [
            [arrivals.compute_deadline(extent, key, has_source, has_stamp) for key in item.servers]
            for extent, item in zip(extents.tolist(), extent_map.locations, strict=True)
        ]
        return seconds >= np.array(deadlines).T
