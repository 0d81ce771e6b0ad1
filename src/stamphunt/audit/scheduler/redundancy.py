"""Polls the placement, and reports the extents that lack copies after their heal deadline."""

import asyncio
import logging
import math
from dataclasses import dataclass
from typing import NoReturn

import numpy as np
from msgspec import structs

from stamphunt.audit.placement_history import PlacementChange
from stamphunt.audit.recheck.subjects import Backlog
from stamphunt.audit.scheduler.acknowledged import (
    AcknowledgedBlock,
    find_acknowledged_blocks,
    find_first_acknowledgement,
)
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scope import ExtentGroup, Geometry, Ranges, Scope
from stamphunt.audit.timeouts import get_late_heal_wait
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.findings import Finding, FindingKind
from stamphunt.model.layout import split_address
from stamphunt.model.placement import ExtentState
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_EXTENTS_PER_STEP = 256
_MAX_WATCHED_FINDINGS = 1 << 14
_EXTENTS_PER_SEARCH = 4096
_SEARCH_INTERVAL_SECONDS = 0.25
_IDLE_SECONDS_PER_SEARCH_SECOND = 4
_MAX_SEARCH_PAUSE_SECONDS = 2.0
_SLOW_SEARCH_SECONDS = 0.5
_MAX_BACKDATING_SECONDS = 2.0  # per search


@dataclass
class _ReportedChange:
    finding: Finding
    origin_seconds: float  # from which its heal window counted
    reported_seconds: float


class RedundancyWatch:
    def __init__(self, environment: AuditEnvironment) -> None:
        self._environment = environment
        self._faults = environment.faults
        self._spec = environment.context.spec
        self._history = environment.locator.history
        # When an overdue extent was last found to hold no data; infinity once it is reported.
        self._examined_seconds: dict[PlacementChange, float] = {}
        self._reported: dict[PlacementChange, _ReportedChange] = {}
        self._progress_seconds = -math.inf
        self._has_suspects = False
        self._last_write_seconds = math.inf  # finite only within `settle_under_replications`

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._poll_placement())
            for waits_for_judges in True, False:
                group.create_task(self._poll_first_writes(waits_for_judges))
            group.create_task(self._environment.locator.checkpoints.run())

    async def _poll_first_writes(self, waits_for_judges: bool) -> NoReturn:
        while True:
            start_seconds = self._faults.get_time()
            try:
                await self.detect_first_writes(waits_for_judges)
            except RpcError as error:
                logger.info("cannot search the under-replicated extents for data: %s", error)
            pause = _IDLE_SECONDS_PER_SEARCH_SECOND * (self._faults.get_time() - start_seconds)
            await asyncio.sleep(_SEARCH_INTERVAL_SECONDS + min(pause, _MAX_SEARCH_PAUSE_SECONDS))

    async def _poll_placement(self) -> NoReturn:
        context, cache = self._environment.context, self._environment.locator.cache
        counted_extents = 0
        while True:
            try:
                await cache.poll()
                count = cache.index.geometry.period - cache.index.tracked_count - counted_extents
                counted_extents += count
                count_exemption(context, UncheckedReason.UNKNOWN_LOCATION, count)
                await self._environment.locator.query_under_replicated_extents()
                window_start = self._faults.get_time() - self._spec.contract.heal_window
                await self.examine_under_replications(window_start)
            except RpcError as error:
                logger.info("cannot check the redundancy: %s", error)
                count_exemption(context, UncheckedReason.UNKNOWN_LOCATION)

    def get_backlog(self) -> Backlog:
        """Implements RecheckSubjects. Any server may be receiving a missing copy.

        So once the faults that caused its loss no longer explain it, all servers get a heal window
        without new fault sequences.
        """
        server_count = len(self._spec.server_names) if self._has_suspects else 0
        return Backlog(math.inf, suspect_servers=list(range(server_count)))

    def get_wait_deadline(self) -> float:
        """Return until when the final audit waits for an under-replicated extent to heal."""
        if any(change.location.servers for change in self._reported):
            return self._progress_seconds + get_late_heal_wait(self._spec)
        return -math.inf

    async def detect_first_writes(self, waits_for_judges: bool = True) -> None:
        """Start the heal window of each under-replicated extent that has got its first data.

        Without `waits_for_judges`, search only what is already judged, for extents not yet found
        empty. Neither a silent client host nor the journal delays that search.
        """
        if (geometry := self._environment.locator.geometry) is None:
            return
        extents = sorted(
            extent
            for extent, change in self._history.under_replications.items()
            if not (change.has_data or self._is_prefilled(geometry.get_start_address(extent)))
            and (waits_for_judges or not change.was_empty)
        )
        for start in range(0, len(extents), _EXTENTS_PER_SEARCH):
            numbers = np.array(extents[start : start + _EXTENTS_PER_SEARCH])
            await self._search_extents(geometry.create_extent_group(numbers), waits_for_judges)

    async def settle_under_replications(
        self, since_seconds: float, last_write_seconds: float
    ) -> None:
        """Like `examine_under_replications`, but wait for the heal windows of first writes."""
        history, self._last_write_seconds = self._history, last_write_seconds
        for change in history.under_replications.values():
            change.written_seconds = min(change.written_seconds, last_write_seconds)
        try:
            while True:
                start_seconds = self._faults.get_time()
                await self.examine_under_replications(since_seconds)
                changes = history.under_replications.values()
                if not any(
                    history.is_in_first_write_window(item, start_seconds) for item in changes
                ):
                    return
                await asyncio.sleep(_SEARCH_INTERVAL_SECONDS)
        finally:
            self._last_write_seconds = math.inf

    async def examine_under_replications(self, since_seconds: float) -> None:
        """Report the overdue extents, unless one was found empty after `since_seconds`."""
        await self._report_late_heals()
        now, under_replications = self._faults.get_time(), self._history.under_replications
        self._examined_seconds = {
            change: seconds
            for change, seconds in self._examined_seconds.items()
            if change.end_seconds is None
        }
        earliest_seconds, health = now - self._spec.contract.heal_window, self._faults.health
        departures = {
            change.departed or ()
            for change in under_replications.values()
            if max(change.seconds, change.written_seconds) <= earliest_seconds
            and change not in self._examined_seconds
        }
        self._has_suspects = any(health.get_heal_deadline(item) <= now for item in departures)
        extents = sorted(
            extent
            for extent, change in under_replications.items()
            if self._examined_seconds.get(change, -math.inf) < since_seconds
            and self._history.get_heal_deadline(extent, change.location) <= now
        )
        for start in range(0, len(extents), _EXTENTS_PER_STEP):
            await self._examine_extents(extents[start : start + _EXTENTS_PER_STEP])

    def _is_prefilled(self, address: int) -> bool:
        return split_address(address)[1] < self._spec.layout.prefill_blocks

    async def _search_extents(
        self, extent_group: ExtentGroup, waits_for_judges: bool = True
    ) -> dict[int, AcknowledgedBlock]:
        """Find acknowledged data, and record since when each extent is known to hold some."""
        layout, under_replications = self._spec.layout, self._history.under_replications
        changes = {
            extent: under_replications[extent]
            for extent in extent_group.numbers.tolist()
            if extent in under_replications
        }
        scope = Scope(Ranges.from_files(layout, layout.file_blocks), extent_group)
        if waits_for_judges:
            generation = await self._environment.take_generation()
        else:
            generation = Generation([0] * layout.shard_count, self._faults.get_time())
        blocks = await find_acknowledged_blocks(
            self._environment.judges, scope, generation.positions
        )
        for extent, change in changes.items():
            if (block := blocks.get(extent)) is None:
                change.was_empty |= waits_for_judges
                continue
            seconds = generation.seconds if block.is_quiescent else self._faults.get_time()
            limit = -math.inf if self._is_prefilled(block.address) else self._last_write_seconds
            self._history.record_data(extent, change, min(seconds, limit))
            if not change.is_reported:
                self._examined_seconds.pop(change, None)
        deadline = self._faults.get_time() + _MAX_BACKDATING_SECONDS
        for extent, change in changes.items():
            is_dated_late = change.written_seconds > generation.seconds + _SLOW_SEARCH_SECONDS
            if extent in blocks and is_dated_late and self._faults.get_time() < deadline:
                seconds = await self._find_write_time(blocks[extent].address, generation)
                self._history.record_data(extent, change, seconds)
        return blocks

    async def _find_write_time(self, address: int, start_generation: Generation) -> float:
        """Return by when the block had acknowledged data, but no time before `start_generation`.

        A write during a slow search hides earlier ones in the block's state, but not in the log.
        """
        environment, shard = self._environment, self._spec.layout.get_shard(address)
        position = await find_first_acknowledgement(environment.judges, shard, address)
        times = (
            max(generation.seconds, start_generation.seconds)
            for generation in (start_generation, *environment.recent_generations)
            if position is not None and position < generation.positions[shard]
        )
        return min(times, default=math.inf)

    async def _examine_extents(self, extents: list[int]) -> None:
        environment = self._environment
        geometry = await environment.locator.get_geometry()
        extent_group = geometry.create_extent_group(np.array(extents))
        start_seconds = self._faults.get_time()
        blocks = await self._search_extents(extent_group)
        current = await environment.locator.query_locations(extent_group)
        await self._faults.refresh()
        overdue = {
            extent: self._history.under_replications[extent]
            for extent, location in zip(extents, current.locations, strict=True)
            if extent in self._history.under_replications
            and location.state != ExtentState.UNKNOWN
            and self._history.get_heal_deadline(extent, location) <= start_seconds
        }
        reports = {
            change: _ReportedChange(
                self._create_finding(geometry, change, blocks[extent]),
                self._history.get_change_origin(change),
                self._faults.get_time(),
            )
            for extent, change in overdue.items()
            if extent in blocks
        }
        await environment.reporter.report_under_replication(
            [item.finding for item in reports.values()]
        )
        for change in overdue.values():
            change.is_reported = change in reports
            self._examined_seconds[change] = math.inf if change.is_reported else start_seconds
        if reports and len(self._reported) < _MAX_WATCHED_FINDINGS:
            self._reported |= reports
            self._progress_seconds = self._faults.get_time()

    def _create_finding(
        self, geometry: Geometry, change: PlacementChange, block: AcknowledgedBlock
    ) -> Finding:
        layout, servers = self._spec.layout, change.location.servers
        first = split_address(block.address)[1] // geometry.extent_blocks * geometry.extent_blocks
        last = min(first + geometry.extent_blocks, layout.file_blocks) - 1
        copies = f"only {len(servers)} of {self._spec.contract.replica_count} copies"
        summary = (
            f"After the heal window, the store lists {copies if servers else 'no valid copy'} of "
            f"the extent with the blocks {first:,} to {last:,}, which holds acknowledged data."
        )
        return self._environment.reporter.create_under_replication_finding(
            block.address, block.stamps, servers, change.departed, summary
        )

    def _may_have_been_repaired(self, change: PlacementChange, reported: _ReportedChange) -> bool:
        """A later fault's recovery, or the read-back, can restore a copy that would never heal."""
        servers = None if change.departed is None else {*change.departed, *change.location.servers}
        seconds, addresses = reported.reported_seconds, np.array([reported.finding.address])
        was_read = self._environment.client_reads.select_read_since(addresses, seconds).any()
        return bool(was_read) or self._faults.health.get_last_fault_end(servers) > seconds

    async def _report_late_heals(self) -> None:
        count, self._history.excused_heal_count = self._history.excused_heal_count, 0
        count_exemption(self._environment.context, UncheckedReason.FAULT_ON_OTHER_SERVER, count)
        count, self._history.restarted_window_count = self._history.restarted_window_count, 0
        count_exemption(self._environment.context, UncheckedReason.UNKNOWN_LOCATION, count)
        findings = []
        for change in [change for change in self._reported if change.end_seconds is not None]:
            assert change.end_seconds is not None
            reported = self._reported.pop(change)
            if self._may_have_been_repaired(change, reported):
                continue
            heal_seconds = round(change.end_seconds - reported.origin_seconds, 3)
            summary = f"{reported.finding.summary} It had all copies after {heal_seconds:.1f} s."
            findings.append(
                structs.replace(
                    reported.finding,
                    kind=FindingKind.LATE_HEAL,
                    heal_seconds=heal_seconds,
                    summary=summary,
                )
            )
        if findings:
            self._progress_seconds = self._faults.get_time()
        # Without findings, this waits for those that a concurrent call is reporting.
        await self._environment.reporter.report_findings(findings)
