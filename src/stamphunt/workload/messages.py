"""Messages between clients, relays and the load controller.

Times are `time.monotonic()` values. They cross only the link between a client and its relay, which
run on the same machine.
"""

from msgspec import Struct

from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import Placement
from stamphunt.transport.method import Method

SYNC_INTERVAL_SECONDS = 0.25
HEARTBEAT_INTERVAL_SECONDS = 2.0
CONTROL_TIMEOUT_SECONDS = 8.0
QUARANTINE_LEASE_SECONDS = 4.0
MAX_QUARANTINED_BLOCKS = 1024

Hint = tuple[int, int]  # the address and block count of an aimed read, or of an upcoming write
# The address, block count and stamp of a spot check. The stamp is None before the write.
CheckRequest = tuple[int, int, int | None]


class LoadControl(Struct, frozen=True, kw_only=True):
    """What clients do. Replica sets are indexes into `Placement.replica_sets`."""

    is_loading: bool = False  # the load phase is running, even if it is paused
    rate_multiplier: float = 0.0  # 0 stops new requests
    files: tuple[int, int] = (0, 0)
    drain_token: int = 0  # if not 0, a client reports it once its operations have ended
    full_sets: list[int] = []  # a server's disk is full
    steering_salts: dict[int, list[int]] = {}  # by replica set: one salt per unaudited fault
    quarantined: list[int] = []  # ascending addresses that writes avoid
    # Where a fault is active, or ended less than `late_write_window` ago.
    unsettled_sets: list[int] = []
    unsettled_hosts: list[int] = []


class Lease(Struct, frozen=True, array_like=True):
    """The last LoadControl on this connection was current at some moment after `valid_at`."""

    valid_at: float
    connected_since: float  # the relay has had no gap in its control messages since then


class Submission(Struct, array_like=True, kw_only=True):
    """Records of one client, for any shards. Only a payload's owner decides its shard.

    On this link, `content` of WRITE_ACKNOWLEDGED is the latency in microseconds, and its `flags`
    are 1 if the range is rarely written.
    """

    number: int  # grows by one per submission
    records: bytes
    created_at: float
    has_begins: bool = False  # operations wait for these records
    has_outcomes: bool = False
    needs_confirmation: bool = False  # otherwise a later confirmation covers it
    hint_count: int = 0  # aimed reads that the client asks for
    upcoming_writes: list[Hint] | None = None
    is_checker_bound: bool = False
    drain_token: int = 0


class Confirmation(Struct, array_like=True):
    number: int  # this submission and all earlier ones are durable
    lease: Lease
    hints: list[Hint]  # at most `hint_count`
    hint_count: int


class ControlUpdate(Struct, array_like=True):
    lease: Lease
    control: LoadControl | None = None  # None if unchanged
    placement: Placement | None = None  # only in the first update of a connection


class LoadCounts(Struct, kw_only=True):
    """Totals over an interval. A histogram is a flat array of (bucket, count) pairs."""

    acknowledged_blocks: int
    unknown_blocks: int
    refused_blocks: int
    read_blocks: int
    submission_count: int
    checker_bound_count: int
    longest_journal_wait_seconds: float
    write_latencies: Int64Array
    journal_waits: Int64Array
    blind_intervals: Int64Array
    fault_block_writes: dict[str, int]


class RelayStatus(Struct, kw_only=True):
    host_index: int
    control_version: int  # 0 before the first reply
    client_count: int
    is_connecting: bool  # still opening the connections that the load needs
    drain_token: int  # the token that all clients of the host have reported, or 0
    counts: LoadCounts  # since the previous status


class RelayControl(Struct, kw_only=True):
    version: int  # names all fields but `placement`
    load: LoadControl
    active_faults: dict[str, list[int]]  # affected replica sets by event ID
    faulty_servers: list[int] = []
    healing_servers: list[int] = []  # within the heal window of a fault that has ended
    placement: Placement | None = None  # only if the relay's control_version was 0


class QuarantineUpdate(Struct, array_like=True):
    held: list[int]  # addresses to quarantine for the next QUARANTINE_LEASE_SECONDS
    released: list[int]


# Client to relay. REGISTER carries the client index.
REGISTER: Method[int, None] = Method("workload.register", int, None)
SUBMIT: Method[Submission, None] = Method("workload.submit", Submission, None)
# Relay to client.
CONFIRM: Method[Confirmation, None] = Method("workload.confirm", Confirmation, None)
UPDATE: Method[ControlUpdate, None] = Method("workload.update", ControlUpdate, None)
# Relay to the next relay: ranges that were just written.
OFFER_HINTS: Method[list[Hint], None] = Method("workload.offer_hints", list[Hint], None)
# Relay to relay: spot checks on the way to their owners.
FORWARD_CHECKS: Method[list[CheckRequest], None] = Method(
    "workload.forward_checks", list[CheckRequest], None
)
# Relay to coordinator.
QUARANTINE: Method[QuarantineUpdate, None] = Method("workload.quarantine", QuarantineUpdate, None)
# Relay to coordinator: a long poll. The reply is None if the control is unchanged.
SYNC: Method[RelayStatus, RelayControl | None] = Method(
    "workload.sync", RelayStatus, RelayControl | None
)
