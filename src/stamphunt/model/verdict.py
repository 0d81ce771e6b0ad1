"""The contents of `verdict.json`, `status.json` and `samples.jsonl`."""

from typing import Any, Literal

from msgspec import Struct, field

from stamphunt.model.accounting import Accounting, UncheckedReason
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.fault_event import WallClockAnchor
from stamphunt.model.findings import FindingGroup
from stamphunt.model.heal_times import HealTimes
from stamphunt.model.obligations import Obligations
from stamphunt.model.run import FORMAT_VERSION
from stamphunt.model.scenario import Waiver
from stamphunt.model.scenario_update import ScenarioUpdate
from stamphunt.model.timeline import FaultEvent

Outcome = Literal["pass", "fail", "pending", "inconclusive"]
RunPhase = Literal["starting", "prefill", "load", "drain", "heal_window", "final_audit", "done"]

EXIT_CODES: dict[Outcome, int] = {"pass": 0, "fail": 1, "pending": 3, "inconclusive": 3}
ARCHIVE_HAS_GAPS = "the saved history has gaps, because the journal has lost records"
ARCHIVE_PENDING = "the history has not been saved yet"


class Counts(Struct, kw_only=True):
    block_writes_acknowledged: int = 0
    block_writes_unknown: int = 0
    block_writes_refused: int = 0
    block_reads_judged: int = 0
    block_reads_failed: int = 0
    block_reads_abandoned: int = 0
    block_reads_mixed: int = 0  # legal mixes of versions, under `regular`
    block_errors_excused: int = 0  # failed reads and writes that `max_error_fraction` leaves out
    blocks_prefilled: int = 0
    blocks_read_back: int = 0
    replica_blocks_verified: int = 0  # really read
    replica_blocks_holes: int = 0
    replica_blocks_pending: int = 0
    replica_bytes_read: int = 0  # by the scanners, since the coordinator's last start
    replica_bytes_read_after_load: int = 0  # a part of those
    operations_without_outcome: int = 0  # lost with their client host
    file_steps_acknowledged: int = 0
    file_steps_failed: int = 0  # refused, answered with an error, or timed out
    file_errors_excused: int = 0  # a part of `file_steps_failed`
    file_observations_judged: int = 0
    file_scripts_audited: int = 0
    faults_healed: int = 0  # `met` of the account `heals`


class Timings(Struct, kw_only=True):
    startup_seconds: float = 0.0
    prefill_seconds: float = 0.0
    load_seconds: float = 0.0
    final_audit_seconds: float = 0.0
    time_to_verdict_seconds: float = 0.0  # real time from the end of the load to this file
    checker_cpu_seconds: float = 0.0
    target_cpu_seconds: float = 0.0
    journal_wait_p50_ms: float = 0.0
    journal_wait_p99_ms: float = 0.0
    journal_wait_max_ms: float = 0.0
    judge_lag_p99_ms: float = 0.0
    blind_interval_p50_ms: float = 0.0  # from a store's reply until its record is durable
    blind_interval_p99_ms: float = 0.0


class Coverage(Struct, kw_only=True):
    # Acknowledged block writes that a read returned, or that lasted until the final audit.
    checked_write_fraction: float = 0.0
    unknown_writes_applied: int = 0
    unknown_writes_not_applied: int = 0  # overwritten or ruled out without having been seen
    audited_bytes_by_server: dict[str, int] = {}
    audit_round_count: int = 0
    audit_traffic_bytes: int = 0
    faults_with_effect: int = 0
    file_operations: list[str] = []  # those of which the store acknowledged a step


class Sample(Struct, kw_only=True):
    """The load over about one second."""

    seconds: float
    offered_block_writes_per_second: float = 0.0
    block_writes_per_second: float = 0.0  # acknowledged
    block_reads_per_second: float = 0.0
    unknown_block_writes_per_second: float = 0.0
    refused_block_writes_per_second: float = 0.0
    write_latency_p50_ms: float = 0.0  # from the scheduled start
    write_latency_p99_ms: float = 0.0
    journal_wait_p99_ms: float = 0.0
    judge_lag_ms: float = 0.0
    checker_limits_load: bool = False


class Verdict(Struct, kw_only=True):
    """The verdict so far in `status.json`, and the final one in `verdict.json`."""

    format_version: int = FORMAT_VERSION
    verdict: Outcome
    reasons: list[str]
    finding_count: int = 0  # waived findings included
    waived_finding_count: int = 0
    finding_groups: list[FindingGroup] = []
    waivers: list[Waiver] = []
    scenario_updates: list[ScenarioUpdate] = []  # `scenario` and `waivers` include them
    heal_window_seconds: float
    # "incremental" if copies that were read during the load count, because they have not changed.
    audit_basis: Literal["full", "incremental"] = "full"
    oldest_verification_seconds: float = 0.0  # the age of the oldest read that counts
    counts: Counts = field(default_factory=Counts)
    accounting: Accounting = field(default_factory=Accounting)  # zero until the last is judged
    accounting_during_faults: Accounting = field(default_factory=Accounting)
    obligations: Obligations = {}
    exemptions: dict[UncheckedReason, int] = {}  # of other evidence; only in the final verdict
    timings: Timings = field(default_factory=Timings)
    coverage: Coverage = field(default_factory=Coverage)
    fault_coverage: FaultCoverage = field(default_factory=FaultCoverage)
    heal_times: HealTimes = field(default_factory=HealTimes)
    faults: list[FaultEvent] = []  # the open and the latest ones
    omitted_fault_count: int = 0  # the others, which `faults.jsonl` has too
    wall_clock_anchors: list[WallClockAnchor] = []  # convert run seconds, for display
    phase: RunPhase = "starting"
    phase_begin_seconds: dict[RunPhase, float] = {}
    seconds: float = 0.0  # run seconds
    phase_fraction: float = 0.0  # progress of the current phase
    phase_seconds_left: float | None = None
    waiting_for: str = ""  # what the current step is waiting for, once that takes long
    sample: Sample | None = None  # the newest
    warnings: list[str] = []
    archive_error: str = ""  # why `history/` is absent or incomplete
    label: str = ""  # names the release under test
    run_id: str
    seed: int
    versions: dict[str, str] = {}
    scenario: dict[str, Any] = {}  # resolved
