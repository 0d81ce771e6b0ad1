"""The messages between the coordinator and a shard's recheck queue. Times are run seconds.

Each request makes the queue do one pass. A queue proves nothing, so losing one costs only time.
"""

import math

import numpy as np
from msgspec import Struct, field

from stamphunt.audit.recheck.subjects import Backlog
from stamphunt.audit.scope import NO_ADDRESSES
from stamphunt.model.arrays import BoolArray, FloatArray, Int64Array
from stamphunt.model.placement import LocatedExtent
from stamphunt.model.run import RunSpec
from stamphunt.transport.method import Method

# After this and a pass interval without a message, each side reads the due blocks by itself.
MAX_PASS_DELAY_SECONDS = 0.25

_BATCHES_PER_SECOND = 2400  # of all shards to all servers
_MIN_PASS_INTERVAL_SECONDS = 0.05


class ServerFaults(Struct, array_like=True):
    """By server index. Both times are infinite during a fault."""

    end_seconds: FloatArray  # of the last fault; -infinity without one
    heal_deadlines: FloatArray  # estimates: later stalls extend them

    def get_ends(self, servers: Int64Array) -> FloatArray:
        return _get_by_server(self.end_seconds, servers)

    def get_deadlines(self, servers: Int64Array) -> FloatArray:
        return _get_by_server(self.heal_deadlines, servers)

    def select_missed(self, change_seconds: FloatArray, servers: Int64Array) -> BoolArray:
        """Mark the changes that came before the end of a fault of their server."""
        fault_ends = self.get_ends(servers)
        return (change_seconds <= fault_ends) & (fault_ends > -math.inf)


def _get_by_server(times: FloatArray, servers: Int64Array) -> FloatArray:
    """Return -infinity for the index -1, and for a server that has joined since."""
    result: FloatArray = np.append(times, -math.inf)[np.minimum(servers, len(times))]
    return result


class PassRequest(Struct, kw_only=True):
    seconds: float
    accepts_writes: bool  # False if only the final audit needs the queue, for late heals
    faults: ServerFaults
    generation_position: int  # these two convert positions to run seconds
    generation_seconds: float
    settled_position: int  # of the latest generation that is a heal window old, or 0
    unstalled_position: int = 0  # the same for servers whose machines have had no stall
    suspects: Int64Array  # blocks in which a comparison has found a difference
    reported: Int64Array  # blocks with a finding that may still become a `late_heal`
    dismissed: Int64Array  # of earlier `overdue` and `healed` blocks: those that are decided


class OverdueOffer(Struct, array_like=True):
    addresses: Int64Array
    positions: Int64Array  # each block needs a start generation after its position
    partly_read_addresses: Int64Array  # with a copy that may be wrong, and an unreadable one
    unread_servers: list[int]  # of the latter copies
    silent_servers: list[int] = []  # whose scanners do not answer the queue


class UnmatchedBlocks(Struct, array_like=True):
    """The queued blocks with the earliest deadlines. They are read even while no pass runs."""

    addresses: Int64Array = field(default_factory=lambda: NO_ADDRESSES)  # ascending
    positions: Int64Array = field(default_factory=lambda: NO_ADDRESSES)  # as in `OverdueOffer`

    def remove_blocks(self, addresses: Int64Array) -> None:
        is_kept = ~np.isin(self.addresses, addresses)
        self.addresses, self.positions = self.addresses[is_kept], self.positions[is_kept]


class IdleRead(Struct, array_like=True):
    """Unequal or invalid copies, which two direct reads found between two passes."""

    address: int
    location: LocatedExtent  # from a query before the reads, and from one after them
    contents: tuple[int, ...]
    invalid_bytes: dict[int, bytes]  # by content ID
    seconds: float  # the reads began no earlier


class PassReply(Struct, kw_only=True):
    start_seconds: float  # the queue has seen no write before this time
    backlog: Backlog
    held: Int64Array  # the blocks that writes must avoid
    overdue: OverdueOffer  # to be confirmed; offered again until they are dismissed
    healed: Int64Array  # reported blocks that match now; likewise
    # Blocks that may have a wrong copy, and a write whose outcome a silent host has not journaled.
    unreported: Int64Array = field(default_factory=lambda: NO_ADDRESSES)
    unmatched: UnmatchedBlocks = field(default_factory=UnmatchedBlocks)
    idle_reads: list[IdleRead] = []
    # The rest covers this pass only.
    heal_seconds: dict[int, float]  # by server: the longest time that a copy needed to match
    checked_write_count: int  # acknowledged block writes that were found on all replicas
    matched_copy_count: int
    read_counts: Int64Array  # blocks, by server index
    skipped_count: int  # blocks that a limit has left to clients' reads and the final audit
    queued_count: int


RUN_PASS: Method[tuple[int, PassRequest], PassReply] = Method(
    "audit.run_recheck_pass", tuple[int, PassRequest], PassReply
)


def has_early_checks(spec: RunSpec) -> bool:
    """Return whether replicas are read during the load."""
    interval = spec.scenario.audit.interval
    return bool(interval and spec.contract.compare_replicas and spec.server_names)


def compute_pass_interval(spec: RunSpec) -> float:
    """Return a second for a large store, and less for a small one or a short `audit.interval`."""
    scale = len(spec.server_names) * spec.layout.shard_count / _BATCHES_PER_SECOND
    interval = min(spec.scenario.audit.interval / 2, 1.0) or 1.0
    return max(interval * min(max(scale, 0.25), 1.0), _MIN_PASS_INTERVAL_SECONDS)
