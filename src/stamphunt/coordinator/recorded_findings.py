"""The findings that the result files held before this process started.

The journal is their primary copy, but it can be unavailable or lost when a coordinator starts.
"""

import asyncio
import contextlib
from collections.abc import Iterable
from pathlib import Path

from stamphunt.coordinator.status import create_verdict
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.ledger import FindingLedger
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.findings import FindingGroup
from stamphunt.model.output_files import STATUS_FILE, VERDICT_FILE
from stamphunt.model.run import RunSpec
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Verdict
from stamphunt.report.finding_index import get_group_cause, read_findings
from stamphunt.runtime.run_directory import read_unwaived_damage


def read_recorded_status(directory: Path, spec: RunSpec) -> Verdict:
    """`status.json` is not synced, so after a power loss it can be empty or outdated."""
    statuses = []
    for name in (STATUS_FILE, VERDICT_FILE):
        with contextlib.suppress(ConfigurationError):
            statuses.append(read_json(directory / name, Verdict))
    if statuses and statuses[-1].phase == "done":
        return statuses[-1]
    status = max(statuses or [create_verdict(spec)], key=lambda item: item.finding_count)
    if not statuses and (directory / STATUS_FILE).exists():
        status.phase = "prefill"  # the phase is lost, so the run may have written to the store
    if not status.finding_count or (status.verdict != "fail" and read_unwaived_damage(directory)):
        waivers = status.waivers if status.scenario_updates else spec.scenario.waivers
        ledger = FindingLedger(spec.layout, waivers, spec.continuation_index)
        for finding in read_findings(directory):
            ledger.restore_finding(finding)
        set_finding_groups(status, ledger.get_groups())
    return status


def set_finding_groups(status: Verdict, groups: list[FindingGroup]) -> None:
    status.finding_groups = groups
    status.finding_count = sum(group.count for group in groups)
    status.waived_finding_count = sum(group.count for group in groups if group.waiver is not None)
    if reasons := [group.describe_cause() for group in groups if group.waiver is None]:
        status.verdict, status.reasons = "fail", list(dict.fromkeys(reasons + status.reasons))


class RecordedFindings:
    def __init__(self, directory: Path, spec: RunSpec, collector: FindingCollector) -> None:
        status = read_recorded_status(directory, spec)
        self._directory = directory
        self._collector = collector
        self._count = status.finding_count
        self._groups = status.finding_groups
        # Until it is set, the ledger may lack findings of `findings.jsonl`.
        self.is_restored = not status.finding_count

    async def restore_ledger(self) -> None:
        """Wait for the journal's findings, and add the recorded ones that it has lost."""
        if self.is_restored:
            return
        await self._collector.load()
        for finding in read_findings(self._directory):
            self._collector.ledger.restore_finding(finding)
            await asyncio.sleep(0)
        if self._collector.ledger.count >= self._count:
            self._groups = []
        self.is_restored = True

    def merge_groups(self, groups: list[FindingGroup]) -> list[FindingGroup]:
        """Return the ledger's `groups`, with the recorded count where that is higher."""
        return _select_largest_groups([*groups, *self._groups]) if self._groups else groups


def _select_largest_groups(groups: Iterable[FindingGroup]) -> list[FindingGroup]:
    """Return the largest group of each cause, the largest first."""
    largest: dict[object, FindingGroup] = {}
    for group in sorted(groups, key=lambda item: -item.count):
        largest.setdefault(get_group_cause(group), group)
    return list(largest.values())
