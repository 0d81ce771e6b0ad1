"""Polls the placement, and reports the extents that lack copies after their heal deadline."""

import asyncio
import logging
import math
from dataclasses import dataclass
from typing import NoReturn

import numpy as np
from msgspec import structs

from stamphunt.audit.placement_history import PlacementChange
from stamphunt.audit.scheduler.acknowledged import AcknowledgedBlock, find_acknowledged_blocks
from stamphunt.audit.scheduler.environment import AuditEnvironment
from stamphunt.audit.scope import Geometry, Ranges, Scope
from stamphunt.audit.timeouts import get_late_heal_wait
from stamphunt.model.findings import Finding, FindingKind
from stamphunt.model.layout import split_address
from stamphunt.model.placement import ExtentState
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_MIN_POLL_SECONDS = 0.5
_IDLE_SECONDS_PER_QUERY_SECOND = 4  # so that a slow query leaves the store to the load
_EXTENTS_PER_STEP = 256
_MAX_WATCHED_FINDINGS = 1 << 14


@dataclass
class _ReportedShortage:
    finding: Finding
    origin_seconds: float  # from which its heal window counted


class RedundancyWatch:
    def __init__(self, environment: AuditEnvironment) -> None:
        self._environment = environment
        self._faults = environment.faults
        self._spec = environment.context.spec
        self._history = environment.locator.history
        # When an overdue shortage was last found to hold no data; infinity once it is reported.
        self._examined_seconds: dict[PlacementChange, float] = {}
        self._reported: dict[PlacementChange, _ReportedShortage] = {}
        self._progress_seconds = -math.inf

    async def run(self) -> NoReturn:
        loop = asyncio.get_running_loop()
        while True:
            start_time, query_seconds = loop.time(), 0.0
            try:
                await self._environment.locator.query_tracked_extents()
                query_seconds = loop.time() - start_time
                window_start = self._faults.get_time() - self._spec.contract.heal_window
                await self.examine_shortages(window_start)
            except RpcError as error:
                logger.info("cannot check the redundancy: %s", error)
            await asyncio.sleep(
                max(_MIN_POLL_SECONDS, _IDLE_SECONDS_PER_QUERY_SECOND * query_seconds)
            )

    def get_wait_deadline(self) -> float:
        """Return until when the final audit waits for an under-replicated extent to heal."""
        if any(change.location.servers for change in self._reported):
            return self._progress_seconds + get_late_heal_wait(self._spec)
        return -math.inf

    async def examine_shortages(self, since_seconds: float) -> None:
        """Report the overdue shortages, unless one was found empty after `since_seconds`."""
        await self._report_late_heals()
        now, shortages = self._faults.get_time(), self._history.shortages
        self._examined_seconds = {
            change: seconds
            for change, seconds in self._examined_seconds.items()
            if change.end_seconds is None
        }
        members = sorted(
            member
            for member, change in shortages.items()
            if self._examined_seconds.get(change, -math.inf) < since_seconds
            and self._history.get_heal_deadline(member, change.location) <= now
        )
        for start in range(0, len(members), _EXTENTS_PER_STEP):
            await self._examine_members(members[start : start + _EXTENTS_PER_STEP])

    async def _examine_members(self, members: list[int]) -> None:
        environment, layout = self._environment, self._spec.layout
        geometry = await environment.locator.get_geometry()
        units = geometry.create_units(np.array(members))
        start_seconds = self._faults.get_time()
        blocks = await find_acknowledged_blocks(
            environment.judges, Scope(Ranges.from_files(layout, layout.file_blocks), units)
        )
        current = await environment.locator.query_locations(units)
        await self._faults.refresh()
        overdue = {
            member: self._history.shortages[member]
            for member, location in zip(members, current.locations, strict=True)
            if member in self._history.shortages
            and location.state != ExtentState.UNKNOWN
            and self._history.get_heal_deadline(member, location) <= start_seconds
        }
        reports = {
            change: _ReportedShortage(
                self._create_finding(geometry, change, blocks[member]),
                self._history.get_change_origin(change),
            )
            for member, change in overdue.items()
            if member in blocks
        }
        await environment.reporter.report_shortages([item.finding for item in reports.values()])
        for change in overdue.values():
            self._examined_seconds[change] = math.inf if change in reports else start_seconds
        if reports and len(self._reported) < _MAX_WATCHED_FINDINGS:
            self._reported |= reports
            self._progress_seconds = self._faults.get_time()

    def _create_finding(
        self, geometry: Geometry, change: PlacementChange, block: AcknowledgedBlock
    ) -> Finding:
        layout, servers = self._spec.layout, change.location.servers
        first = split_address(block.address)[1] // geometry.unit_blocks * geometry.unit_blocks
        last = min(first + geometry.unit_blocks, layout.file_blocks) - 1
        copies = f"only {len(servers)} of {self._spec.contract.replica_count} copies"
        summary = (
            f"After the heal window, the store lists {copies if servers else 'no valid copy'} of "
            f"the extent with the blocks {first:,} to {last:,}, which holds acknowledged data."
        )
        return self._environment.reporter.create_shortage_finding(
            block.address, block.stamps, servers, change.departed, summary
        )

    async def _report_late_heals(self) -> None:
        findings = []
        for change in [change for change in self._reported if change.end_seconds is not None]:
            assert change.end_seconds is not None
            reported = self._reported.pop(change)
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
