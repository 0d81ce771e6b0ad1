"""Reports an extent that lacks a copy once, whichever of its blocks proves that."""

import numpy as np
from msgspec import structs

from stamphunt.audit.evidence.reporter import Reporter
from stamphunt.audit.locator import Locator
from stamphunt.audit.scheduler.acknowledged import AcknowledgedBlock, find_acknowledged_blocks
from stamphunt.audit.scope import Geometry, Ranges, Scope
from stamphunt.audit.worker.judges import Judges
from stamphunt.clock.machine import NANOSECONDS_PER_SECOND
from stamphunt.findings.table import AuditStage
from stamphunt.judge.heal.violations import ReplicaViolation
from stamphunt.model.findings import Finding, FindingKind
from stamphunt.model.layout import split_address
from stamphunt.model.run import RunSpec


class MissingCopyReporter:
    def __init__(self, spec: RunSpec, judges: Judges, locator: Locator, reporter: Reporter) -> None:
        self._spec = spec
        self._judges = judges
        self._locator = locator
        self._reporter = reporter
        self._findings: dict[int, Finding] = {}  # by extent, until its late heal
        self._healed_times: dict[int, int] = {}  # by extent
        self._stages: dict[int, AuditStage] = {}  # of their last reports

    async def report_shortages(self, violations: list[ReplicaViolation]) -> None:
        """A finding names its extent's first acknowledged block, so repetitions are equal.

        Each stage reports it again, because the manifest has only what the last one found.
        """
        by_extent = {
            item.found.extent: item
            for item in violations
            if item.since >= self._healed_times.get(item.found.extent, item.since)
        }
        stage = self._reporter.get_audit_stage()
        repeated = [key for key in by_extent if self._stages.get(key, stage) != stage]
        await self._reporter.report_findings([self._findings[key] for key in repeated])
        self._stages |= dict.fromkeys(self._findings.keys() & repeated, stage)
        if not (extents := sorted(by_extent.keys() - self._findings.keys())):
            return
        layout, geometry = self._spec.layout, await self._locator.get_geometry()
        known = np.array([extent for extent in extents if extent < geometry.period], np.int64)
        scope = Scope(
            Ranges.from_files(layout, layout.file_blocks), geometry.create_extent_group(known)
        )
        blocks, findings = await find_acknowledged_blocks(self._judges, scope), {}
        for extent in extents:
            violation = by_extent[extent]
            own_block = AcknowledgedBlock(violation.found.address, violation.state.stamps)
            block = blocks.get(extent, own_block)
            findings[extent] = self._create_finding(geometry, violation, block)
        await self._reporter.report_under_replication(list(findings.values()))
        self._findings |= findings
        self._stages |= dict.fromkeys(findings, stage)

    async def report_late_heals(self, violations: list[ReplicaViolation]) -> None:
        by_extent = {item.found.extent: item for item in violations}
        seconds_by_extent = {
            extent: (item.heal_duration or 0) / NANOSECONDS_PER_SECOND
            for extent, item in by_extent.items()
        }
        findings = [
            structs.replace(
                finding,
                kind=FindingKind.LATE_HEAL,
                heal_seconds=round(seconds, 3),
                summary=f"{finding.summary} It had all copies after {seconds:.1f} s.",
            )
            for extent, seconds in seconds_by_extent.items()
            if (finding := self._findings.get(extent))
        ]
        await self._reporter.report_findings(findings)
        for extent, violation in by_extent.items():
            if self._findings.pop(extent, None):
                self._healed_times[extent] = violation.healed_at
            self._stages.pop(extent, None)

    def _create_finding(
        self, geometry: Geometry, violation: ReplicaViolation, block: AcknowledgedBlock
    ) -> Finding:
        layout, servers = self._spec.layout, violation.found.location.servers
        first = split_address(block.address)[1] // geometry.extent_blocks * geometry.extent_blocks
        last = min(first + geometry.extent_blocks, layout.file_blocks) - 1
        copies = f"only {len(servers)} of {self._spec.contract.replica_count} copies"
        summary = (
            f"After the heal window, the store lists {copies if servers else 'no valid copy'} of "
            f"the extent with the blocks {first:,} to {last:,}, which holds acknowledged data."
        )
        departed = tuple(sorted({*violation.servers, *violation.found.departed_servers[-1:]}))
        return self._reporter.create_under_replication_finding(
            block.address, block.stamps, servers, departed, summary
        )
