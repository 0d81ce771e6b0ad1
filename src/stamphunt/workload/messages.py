"""Messages between clients, relays and the load controller.

Requests and outcomes are not among them: they pass through the spools. No message lists the replica
sets, of which a store may have tens of thousands.
"""

from enum import IntEnum

from msgspec import Struct, field

from stamphunt.model.arrays import Int64Array
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.load_override import LoadOverride
from stamphunt.model.placement_index import PlacementCursor, PlacementDelta
from stamphunt.transport.method import Method

SYNC_INTERVAL_SECONDS = 0.5
SYNC_TIMEOUT_SECONDS = 3.0
CONTROL_TIMEOUT_SECONDS = 8.0

Hint = tuple[int, int]  # the address and block count of a range


class LoadControl(Struct, frozen=True, kw_only=True):
    """What clients do. A change voids the whole plan."""

    is_loading: bool = False  # the load phase is running, even if it is paused
    rate_multiplier: float = 0.0  # 0 stops new requests
    files: tuple[int, int] = (0, 0)
    drain_token: int = 0  # if not 0, names the drain that relays report on


class RecoveryStage(IntEnum):
    FAILOVER = 0  # a fault has just begun
    DEGRADED = 1
    HEALING = 2  # its faults have ended, and it is neither verified nor past its heal deadline


class Steering(Struct, frozen=True, kw_only=True):
    """Where requests go. A change replaces the upcoming requests that it affects."""

    stages: dict[int, RecoveryStage] = {}  # by server
    full_servers: list[int] = []  # their disk is full
    overrides: list[LoadOverride] = []


class HeldDelta(Struct, array_like=True, eq=False):
    version: int
    starts_empty: bool  # instead of from the relay's version
    toggled: Int64Array  # the addresses that are added or removed


class FaultSpan(Struct, frozen=True, array_like=True):
    server: int | None  # None if it may affect any block
    begin_seconds: float
    end_seconds: float  # infinite while the fault lasts


class FaultState(Struct, frozen=True, kw_only=True):
    # By event ID: the faults under which a write that has no outcome yet may have been issued.
    intervals: dict[str, FaultSpan] = {}
    # Where errors are expected, because of a fault or the recovery from it.
    excused_servers: list[int] = []
    excuses_all_servers: bool = False
    lacks_locations: bool = False  # the only reason for that: the placement is a sample
    excused_hosts: list[int] = []


class RelayControl(Struct, frozen=True, kw_only=True):
    version: int = 0
    load: LoadControl = field(default_factory=LoadControl)
    steering: Steering = field(default_factory=Steering)
    faults: FaultState = field(default_factory=FaultState)


class SyncReply(Struct, array_like=True):
    run_seconds: float
    control: RelayControl | None  # None if the relay has this version
    placement: PlacementDelta | None = None
    held: HeldDelta | None = None


class FailedBlocks(Struct, frozen=True, array_like=True):
    """Failures outside faults, from one client host on one replica set."""

    host_index: int
    servers: tuple[int, ...]  # empty if any server may be involved
    counts: OutcomeCounts


class UnlocatedOutcomes(Struct, frozen=True, array_like=True):
    """One client host's outcomes during `FaultState.lacks_locations`."""

    counts: OutcomeCounts = OutcomeCounts()
    failed_ranges: list[Hint] = []  # of the last call that failed


class LoadCounts(Struct, kw_only=True):
    """Totals over an interval. A histogram is a flat array of (bucket, count) pairs."""

    seconds: float
    acknowledged_blocks: int
    unknown_blocks: int
    refused_blocks: int
    read_blocks: int
    outcomes_outside_faults: OutcomeCounts
    failures_outside_faults: list[FailedBlocks]  # a part of those outcomes
    is_cpu_bound: bool  # most clients are late, and not because of the store
    longest_journal_wait_seconds: float
    write_latencies: Int64Array
    journal_waits: Int64Array
    fault_block_writes: dict[str, int]
    failed_write_addresses: list[int]  # the latest few
    unlocated: UnlocatedOutcomes | None = None


class OverdueCalls(Struct, frozen=True, array_like=True):
    """One process's calls that are past their timeout, and that the store has not completed."""

    count: int
    # Of the oldest call. The first is on the host's clock, and only identifies that call.
    timed_out_at: int
    seconds_since_timeout: float
    is_final: bool = False  # no later fault excuses the oldest call; set by `ExpiredCalls`


class HostStatus(Struct, kw_only=True):
    client_count: int
    is_connecting: bool  # still opening the connections that the load needs
    drain_token: int
    undrained_cause: str  # empty once the drain of `drain_token` has finished
    counts: LoadCounts  # since the previous status
    # By writer. A client that died with overdue calls is omitted.
    overdue_calls: dict[int, OverdueCalls | None] = {}


class SyncRequest(Struct, array_like=True):
    host_index: int
    control_version: int  # 0 before the first reply
    placement_cursor: PlacementCursor
    held_version: int
    status: HostStatus | None  # many hosts send it only once per SYNC_INTERVAL_SECONDS of load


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
# Relay to coordinator: a long poll.
SYNC: Method[SyncRequest, SyncReply] = Method("workload.sync", SyncRequest, SyncReply)
# Coordinator to relay: the writers whose spools are still in use, or not yet journaled.
LIST_SPOOLS: Method[None, list[int]] = Method("workload.list_spools", None, list[int])
