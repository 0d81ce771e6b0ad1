"""The record that `stamphunt check --waivers` leaves in a run's output directory."""

import time

from msgspec import Struct

from stamphunt.model.findings import FindingGroup
from stamphunt.model.run import FORMAT_VERSION
from stamphunt.model.scenario import Waiver
from stamphunt.model.verdict import Outcome


class WaiverCheck(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    unix_seconds: float
    waivers: list[Waiver]
    verdict: Outcome
    reasons: list[str]
    finding_groups: list[FindingGroup]

    def describe_decision(self) -> str:
        """The line contains the waivers' reasons, which are the user's text."""
        counts: dict[tuple[str, str], int] = {}
        for group in self.finding_groups:
            if group.waiver is not None:
                key = group.kind, group.waiver
                counts[key] = counts.get(key, 0) + group.count
        waived = [f"{count:,} {kind} ({reason})" for (kind, reason), count in counts.items()]
        date = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(self.unix_seconds))
        return (
            f"`stamphunt check --waivers` decided this run again on {date}, as {self.verdict}; "
            f"waived: {', '.join(waived) or 'nothing'}"
        )
