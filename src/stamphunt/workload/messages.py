"""Messages between clients, relays and the load controller.

Requests and outcomes are not among them: they pass through the spools. Replica sets are indexes
into the `Placement.replica_sets` of the same control.
"""

from enum import IntEnum

from msgspec import Struct, field

from stamphunt.model.arrays import Int64Array
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.placement import Placement
from stamphunt.transport.method import Method

SYNC_INTERVAL_SECONDS = 0.5
SYNC_TIMEOUT_SECONDS = 3.0
CONTROL_TIMEOUT_SECONDS = 8.0
QUARANTINE_LEASE_SECONDS = 4.0
MAX_QUARANTINED_BLOCKS = 1024

Hint = tuple[int, int]  # the address and block count of a range
# The address, block count and stamp of a spot check. The stamp is None before the write.
CheckRequest = tuple[int, int, int | None]


class LoadControl(Struct, frozen=True, kw_only=True):
    """What clients do. A change voids the whole plan."""

    is_loading: bool = False  # the load phase is running, even if it is paused
    rate_multiplier: float = 0.0  # 0 stops new requests
    files: tuple[int, int] = (0, 0)
    drain_token: int = 0  # if not 0, names the drain that relays report on


class RecoveryStage(IntEnum):
    FAILOVER = 0  # a fault has just begun
    DEGRADED = 1
    HEALING = 2  # the faults have ended, but not their heal window
    HEALED = 3  # waits for its audit


class SetSteering(Struct, frozen=True, array_like=True, gc=False):
    """A replica set that has had a fault since its last audit."""

    stage: RecoveryStage
    salt: int  # assigns the set's ranges to zones
    open_zone: int


class Steering(Struct, frozen=True, kw_only=True):
    """Where writes go. A change replaces the upcoming writes that it affects."""

    sets: dict[int, SetSteering] = {}
    full_sets: list[int] = []  # a server's disk is full
    quarantined: list[int] = []  # ascending addresses that writes avoid


class FaultInterval(Struct, frozen=True, array_like=True):
    set_indexes: list[int]
    begin_seconds: float
    end_seconds: float  # infinite while the fault lasts


class FaultState(Struct, frozen=True, kw_only=True):
    # By event ID: the faults under which a write that has no outcome yet may have been issued.
    intervals: dict[str, FaultInterval] = {}
    # Where errors are expected, because of a fault or an open heal window.
    excused_sets: list[int] = []
    excused_hosts: list[int] = []
    faulty_servers: list[int] = []
    healing_servers: list[int] = []  # within the heal window of a fault that has ended


class RelayControl(Struct, frozen=True, kw_only=True):
    version: int = 0
    load: LoadControl = field(default_factory=LoadControl)
    steering: Steering = field(default_factory=Steering)
    faults: FaultState = field(default_factory=FaultState)
    placement_version: int = 0


class SyncReply(Struct, array_like=True):
    run_seconds: float
    control: RelayControl | None  # None if the relay has this version
    placement: Placement | None  # the same


class LoadCounts(Struct, kw_only=True):
    """Totals over an interval. A histogram is a flat array of (bucket, count) pairs."""

    seconds: float
    acknowledged_blocks: int
    unknown_blocks: int
    refused_blocks: int
    read_blocks: int
    outcomes_outside_faults: OutcomeCounts
    is_cpu_bound: bool  # most clients are late, and not because of the store
    longest_journal_wait_seconds: float
    write_latencies: Int64Array
    journal_waits: Int64Array
    fault_block_writes: dict[str, int]
    failed_write_addresses: list[int]  # the latest few


class HostStatus(Struct, kw_only=True):
    client_count: int
    is_connecting: bool  # still opening the connections that the load needs
    drain_token: int
    undrained_cause: str  # empty once the drain of `drain_token` has finished
    counts: LoadCounts  # since the previous status


class SyncRequest(Struct, array_like=True):
    host_index: int
    control_version: int  # 0 before the first reply
    placement_version: int
    status: HostStatus


class QuarantineUpdate(Struct, array_like=True):
    held: list[int]  # addresses to quarantine for the next QUARANTINE_LEASE_SECONDS
    released: list[int]


class PeerRequest(Struct, array_like=True):
    """The other half of a race probe."""

    pattern: int
    address: int
    stamp: int  # of the probe's write
    delay_seconds: float  # until it is due


class UnfencedWrite(Struct, array_like=True):
    address: int
    block_count: int
    seconds_since_issue: float
    seconds_since_return: float


# Client to relay. REGISTER carries the writer ID. SHIP asks to journal invalid bytes at once.
REGISTER: Method[int, None] = Method("workload.register", int, None)
SHIP: Method[None, None] = Method("workload.ship", None, None)
# Client to coordinator, through its relay: the host index and its writes. The reply has for each
# write the seconds after which to ask again, or 0 if its `late_write_window` has passed.
GET_FENCE_DELAYS: Method[tuple[int, list[UnfencedWrite]], list[float]] = Method(
    "workload.get_fence_delays", tuple[int, list[UnfencedWrite]], list[float]
)
# Relay to client. After ABANDON_SPOOL the client exits, and its successor creates a new spool.
WAKE: Method[None, None] = Method("workload.wake", None, None)
ABANDON_SPOOL: Method[None, None] = Method("workload.abandon_spool", None, None)
# Relay to the next relay: ranges that were just written, and race probes that need a peer.
OFFER: Method[tuple[list[Hint], list[PeerRequest]], None] = Method(
    "workload.offer", tuple[list[Hint], list[PeerRequest]], None
)
# Relay to relay: spot checks on the way to their owners.
FORWARD_CHECKS: Method[list[CheckRequest], None] = Method(
    "workload.forward_checks", list[CheckRequest], None
)
# Relay to coordinator.
QUARANTINE: Method[QuarantineUpdate, None] = Method("workload.quarantine", QuarantineUpdate, None)
# Relay to coordinator: a long poll.
SYNC: Method[SyncRequest, SyncReply] = Method("workload.sync", SyncRequest, SyncReply)
# Coordinator to relay: the writers whose spools are still in use, or not yet journaled.
LIST_SPOOLS: Method[None, list[int]] = Method("workload.list_spools", None, list[int])
