"""The resolved scenario: sizes in bytes, durations in seconds. `docs/scenarios.md` has each key."""

from typing import Any, Literal

from msgspec import Struct, field

from stamphunt.model.fault_settings import (
    FAULT_ACTIONS,
    FaultGeneratorSettings,
)
from stamphunt.model.fault_settings import FaultAction as FaultAction
from stamphunt.model.fault_settings import FaultSettings as FaultSettings
from stamphunt.model.findings import FaultLocation, FindingKind, FindingSource
from stamphunt.model.roles import Role
from stamphunt.model.scripted_files import FileSettings
from stamphunt.model.settings import KIB as KIB
from stamphunt.model.settings import MIB as MIB
from stamphunt.model.settings import Duration as Duration
from stamphunt.model.settings import Fraction as Fraction
from stamphunt.model.settings import Section as Section
from stamphunt.model.settings import Size as Size

Consistency = Literal["regular", "linearizable"]


class TargetSettings(Section, frozen=True, kw_only=True):
    adapter: str = "reference"
    # Every other key of the [target] table. The adapter's `options_type` validates them.
    options: dict[str, Any] = {}


class CheckerSettings(Section, frozen=True, kw_only=True):
    node_count: int = 3
    shard_count: int = 0  # 0 means one per history node
    region_size: Size = 64 * MIB
    batch_delay: Duration = 0.0  # how long a relay collects records before it sends them
    max_judge_lag: Duration = 5.0  # beyond this the load pauses
    checkpoint_interval: Duration = 30.0
    copy_history: bool = True  # from the history nodes of a cluster into the output directory


class ContractSettings(Section, frozen=True, kw_only=True):
    """Overrides of the adapter's contract."""

    consistency: Consistency | None = None
    heal_window: Duration | None = None
    late_write_window: Duration | None = None
    replica_count: int | None = None
    compare_replicas: bool | None = None
    atomic_refusal: bool | None = None
    min_durable_copies: int | None = None
    min_complete_copies: int | None = None
    repairs_corruption: bool | None = None
    keeps_corrupt_copies: bool | None = None
    metadata_cache_window: Duration | None = None
    atomic_append: bool | None = None
    sync_reports_loss: bool | None = None


class AuditSettings(Section, frozen=True, kw_only=True):
    mode: Literal["auto", "incremental", "full"] = "auto"
    scan_rate: Size = 200 * MIB  # bytes per second that one server's disks can give to the audit
    interval: Duration = 2.0  # between batches of the scrub; 0 disables it, and the rechecks
    scrub_rate: Size = 4 * MIB  # bytes per second and server, during the load
    final_timeout: Duration | None = None  # without progress; None derives it from heal_window
    max_abandoned_read_fraction: Fraction = 0.5


class VerdictSettings(Section, frozen=True, kw_only=True):
    """How much evidence `pass` needs."""

    min_load_fraction: Fraction = 0.25  # of the planned block writes
    min_fault_fraction: Fraction = 0.9  # of the planned faults
    max_error_fraction: Fraction = 0.02  # of the reads, and of the writes, outside faults
    max_lost_outcome_fraction: Fraction = 0.01  # beyond it, coinciding faults are not tested
    min_narrow_bound_fraction: Fraction = 0.5  # of all operations, and of those during faults
    max_unchecked_fraction: Fraction = 0.1  # of each account, over the run and during faults
    max_unobserved_fraction: Fraction = 0.01  # of the obligations in an account
    needs_heal_per_action: bool = True
    max_stall_fraction: Fraction = 0.5  # of the time until a heal; beyond it, that is unobserved
    min_fault_coverage: Fraction = 0.0  # of the fault transitions, over all runs of a campaign


class Phase(Section, frozen=True, kw_only=True):
    at: Duration = 0.0
    files: tuple[int, int] | None = None  # inclusive index range
    rate_multiplier: float = 1.0


class WorkloadSettings(Section, frozen=True, kw_only=True):
    client_count: int = 64
    host_count: int = 2
    file_count: int = 16
    file_size: Size = 64 * MIB
    prefill_fraction: Fraction = 0.5
    block_writes_per_second: float = 2000  # 0 is unthrottled
    read_fraction: Fraction = 0.5
    write_blocks: tuple[int, int] = (1, 8)
    read_blocks: tuple[int, int] = (1, 8)
    zipf_exponent: float = 0.99
    operation_timeout: Duration = 1.0
    aimed_read_fraction: Fraction = 0.8  # of all reads
    steering_fraction: Fraction = 0.8  # of the blocks that a heal must copy: these are held
    spot_checks_per_second: float = 100_000  # per host: the most writes that are rechecked
    rotation_fraction: Fraction = 0.9  # of the writes to frequent blocks; see journal/rotation.md
    probe_fraction: Fraction = 0.08  # of the block writes: race probes
    boundary_fraction: Fraction = 0.0  # of the requests: ranges across a chunk boundary
    working_set_size: Size = 0  # per file; 0 is the whole file
    burst_fraction: Fraction = 1.0  # of each burst_period, in which all hosts issue its load
    burst_period: Duration = 1.0
    idle_fraction: Fraction = 0.0  # of each idle_period, in which a host is idle; hosts take turns
    idle_period: Duration = 4.0
    phases: list[Phase] = []
    files: FileSettings | None = None  # its presence turns scripted files on

    @property
    def max_rate_multiplier(self) -> float:
        return max([1.0, *(phase.rate_multiplier for phase in self.phases)])


class Waiver(Section, frozen=True, kw_only=True):
    kind: FindingKind
    reason: str
    action: FaultAction | None = None  # waive only what a fault with this action may have caused
    source: FindingSource | None = None
    fault_location: FaultLocation | None = None
    pattern: str | None = None  # a regular expression for the summary and the script's steps
    max_staleness: Duration | None = None
    max_count: int | None = None  # per run; beyond it, the waiver covers nothing


class Scenario(Section, frozen=True, kw_only=True):
    seed: int = 1
    duration: Duration = 30.0
    block_size: Size = 4 * KIB
    # How fill_disk and power_loss act on our own nodes. "auto" is "real" with root.
    disk_faults: Literal["auto", "real", "emulated"] = "auto"
    target: TargetSettings = field(default_factory=TargetSettings)
    checker: CheckerSettings = field(default_factory=CheckerSettings)
    contract: ContractSettings = field(default_factory=ContractSettings)
    audit: AuditSettings = field(default_factory=AuditSettings)
    verdict: VerdictSettings = field(default_factory=VerdictSettings)
    workload: WorkloadSettings = field(default_factory=WorkloadSettings)
    faults: list[FaultSettings] = []
    fault_generator: FaultGeneratorSettings | None = None
    waivers: list[Waiver] = []

    def get_fault_actions(self, role: Role) -> set[FaultAction]:
        """Return the actions that the tables or the generator may apply to nodes of `role`."""
        actions = {item.action for item in self.faults if item.role == role and item.max_count != 0}
        if self.fault_generator is not None and role == "server":
            actions.update(self.fault_generator.actions or FAULT_ACTIONS)
        return actions


class Contract(Struct, frozen=True, kw_only=True):
    """What the store promises."""

    consistency: Consistency = "regular"
    heal_window: float
    late_write_window: float | None = None  # None means heal_window; resolved in a RunSpec
    replica_count: int = 3
    confirms_fences: bool = False  # whether the adapter implements write fences
    compare_replicas: bool = True  # False is a client-only qualification
    atomic_refusal: bool = True  # a refused request leaves all of its blocks unchanged
    min_durable_copies: int = 1  # the copies that an acknowledgement promises
    min_complete_copies: int = 1  # the replicas that always hold every acknowledged write
    repairs_corruption: bool = False  # the store masks and repairs one damaged copy
    keeps_corrupt_copies: bool = False  # it discards none before it has read an intact one
    # The rest concerns scripted files.
    metadata_cache_window: float = 3.0  # how long clients may cache sizes and names
    atomic_append: bool = True  # without a fault, no reader gets an append's size before its bytes
    sync_reports_loss: bool = False  # a sync fails if a fault has lost any step before it
