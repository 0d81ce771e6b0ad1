"""The contents of `evidence.json`: everything that a verdict is decided from.

A part that is None was not collected. The verdict never reads that as "nothing happened".
"""

from typing import Literal, Self

from msgspec import Struct, field

from stamphunt.model.accounting import Accounting
from stamphunt.model.findings import FindingGroup
from stamphunt.model.obligations import HealsByAction, Obligations
from stamphunt.model.run import FORMAT_VERSION
from stamphunt.model.scenario_update import ScenarioUpdate
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.model.signature import SequenceFindings
from stamphunt.model.verdict import RunPhase


class _Counters(Struct, frozen=True):
    """Integer fields that are added and subtracted one by one."""

    def __add__(self, other: Self) -> Self:
        return self._add_multiple(other, 1)

    def __sub__(self, other: Self) -> Self:
        return self._add_multiple(other, -1)

    def _add_multiple(self, other: Self, factor: int) -> Self:
        names = self.__struct_fields__
        return type(self)(
            **{name: getattr(self, name) + factor * getattr(other, name) for name in names}
        )


class OutcomeCounts(_Counters, frozen=True, kw_only=True):
    """Block operations by outcome."""

    writes_acknowledged: int = 0
    writes_failed: int = 0  # refused, answered with an error, or timed out
    reads_served: int = 0
    reads_failed: int = 0  # answered with an error, or timed out

    @property
    def write_count(self) -> int:
        return self.writes_acknowledged + self.writes_failed

    @property
    def read_count(self) -> int:
        return self.reads_served + self.reads_failed

    @property
    def call_count(self) -> int:
        return self.write_count + self.read_count

    @property
    def failed_count(self) -> int:
        return self.writes_failed + self.reads_failed


class BoundCounts(_Counters, frozen=True, kw_only=True):
    """Operations by the width of their time bounds."""

    narrow: int = 0
    wide: int = 0


class JudgedCounts(_Counters, frozen=True, kw_only=True):
    """Blocks that the judges have dealt with."""

    writes_acknowledged: int = 0
    writes_overwritten: int = 0  # before a check
    reads_judged: int = 0
    reads_assumed_mixed: int = 0  # a part of `reads_judged`


class HistoryEvidence(Struct, kw_only=True):
    """Present once the judges have judged every record that was journaled."""

    gaps: list[str] = []  # which records are lost or damaged
    outcomes: OutcomeCounts = field(default_factory=OutcomeCounts)
    probe_outcomes: OutcomeCounts = field(default_factory=OutcomeCounts)  # a part of `outcomes`
    operations_without_outcome: int = 0  # lost with their machine
    bounds: BoundCounts = field(default_factory=BoundCounts)
    accounting: Accounting = field(default_factory=Accounting)
    accounting_during_faults: Accounting = field(default_factory=Accounting)


class LoadEvidence(Struct, kw_only=True):
    """Present once the load has ended."""

    seconds: float  # less than the scenario's duration after `stamphunt finish`
    outcomes_outside_faults: OutcomeCounts = field(default_factory=OutcomeCounts)
    # Failed blocks on servers without a fault. See `ErrorCounter`.
    indirect_error_count: int = 0
    healthy_call_count: int = 0  # all blocks on those servers, from client hosts without a fault
    server_count: int = 0  # 0 in the evidence of earlier releases
    bounds_during_faults: BoundCounts = field(default_factory=BoundCounts)


class DrainEvidence(Struct, kw_only=True):
    """Present once every surviving client host has journaled all results that it received."""

    lost_hosts: list[int] = []  # they did not come back
    unkillable_processes: list[str] = []  # still in a call to the store
    overdue_call_counts: dict[int, int] = {}  # by host: calls that the store never completed


class FaultEvidence(Struct, kw_only=True):
    planned_count: int = 0  # faults that were due before their phase ended, skipped ones included
    carried_out_count: int = 0  # of those, the ones that their machine confirmed
    unstarted_count: int = 0  # at least this many listed faults, of any phase, got no event
    effective_count: int = 0  # server faults that were tested: confirmed, and under writes
    unobserved_count: int = 0  # not tested, because a client host lost its outcomes at that time
    expects_effect: bool = False  # whether the scenario has server faults
    errors: list[str] = []  # one sentence per fault that could not be applied or undone


class ProbeEvidence(Struct, kw_only=True):
    """The closing probes: a new write and a read on each replica set and each client route."""

    replica_set_count: int = 0
    route_count: int = 0
    failures: list[str] = []


class AuditEvidence(Struct, kw_only=True):
    """Present once the final audit has ended."""

    pending_reasons: list[str] = []  # what it could not check


class RunEvidence(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    run_id: str
    # Only "run" has a load, a drain, faults and probes. "check" stands for a saved run whose
    # release wrote no evidence.
    command: Literal["run", "verify", "check"]
    phase: RunPhase
    seconds: float = 0.0  # run seconds from the start to the verdict
    finding_groups: list[FindingGroup] = []
    sequence_counts: list[SequenceFindings] = []  # of all findings, for the gate
    # Whether an unwaived finding ended the checks, so that no later waiver can give `pass`.
    stops_at_finding: bool = True
    checker_failures: list[str] = []  # why stamphunt itself gave up
    history: HistoryEvidence | None = None
    load: LoadEvidence | None = None
    drain: DrainEvidence | None = None
    faults: FaultEvidence | None = None
    probes: ProbeEvidence | None = None
    audit: AuditEvidence | None = None
    files: FileEvidence | None = None  # present once the scripted files are judged and audited
    obligations: Obligations = {}
    scenario_updates: list[ScenarioUpdate] = []
    heals_by_action: HealsByAction = {}
    sampled_server_count: int = 0  # the exemption RECHECK_LIMIT

    def sum_accounting(self, during_faults: bool = False) -> Accounting:
        """Add up the accounts of the blocks and of the scripted files."""
        parts = (part for part in (self.history, self.files) if part)
        return sum(
            (part.accounting_during_faults if during_faults else part.accounting for part in parts),
            Accounting(),
        )
