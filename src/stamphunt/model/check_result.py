"""The answer of `stamphunt check`."""

from typing import Literal

from msgspec import Struct

from stamphunt.model.findings import Finding, FindingGroup, FindingKind
from stamphunt.model.obligations import Obligations
from stamphunt.model.run import FORMAT_VERSION
from stamphunt.model.scenario import Consistency
from stamphunt.model.verdict import Outcome

HistoryValue = int | str


class HistoryOperation(Struct, kw_only=True):
    """An operation of a JSON Lines history. Line numbers start at 1."""

    f: Literal["write", "read"]
    process: HistoryValue
    value: HistoryValue | None
    outcome: Literal["open", "ok", "fail", "info"]
    invoke_line: int
    completion_line: int | None = None
    fence_line: int | None = None


class HistoryFinding(Struct, kw_only=True):
    """A finding in a JSON Lines history, which has values instead of stamps and bytes."""

    kind: FindingKind
    file: HistoryValue
    block: int
    line: int  # of the event that completes the proof
    found_value: HistoryValue
    expected_values: list[HistoryValue]
    summary: str
    operations: list[HistoryOperation] = []


class CheckResult(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    verdict: Outcome
    reasons: list[str]
    consistency: Consistency
    finding_count: int  # exact; `findings` may be shorter
    operation_count: int  # reads and writes, per block
    findings: list[Finding] | list[HistoryFinding]  # of a saved run, or of a JSON Lines file
    finding_groups: list[FindingGroup] = []  # of a saved run
    warnings: list[str] = []  # the saved run's decisions with other waivers
    obligations: Obligations = {}  # the heal rule's are replayed, and the others are the run's
