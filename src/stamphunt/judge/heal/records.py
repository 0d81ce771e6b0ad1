"""The messages that the heal rule reads from the log. Times are reference times in nanoseconds."""

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import UNREADABLE, Defect, get_defect
from stamphunt.model.fault_log import Instant
from stamphunt.model.placement import LocatedExtent

NO_SERVER = -1
NEVER = (1 << 63) - 1

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def compute_sample_ranks(keys: Int64Array) -> NDArray[np.float64]:
    """Return a hash of each key, from 0 to 1."""
    return keys.view(np.uint64) * _HASH_MULTIPLIER / 2.0**64


class ObservationPeriod(Struct, frozen=True, array_like=True):
    """Begins or ends the obligations of one run. The end closes all that are still open."""

    continuation_index: int
    is_open: bool
    created_at: Instant
    heal_window_seconds: float
    replica_count: int
    max_stall_fraction: float = 0.5


class BlockObservation(Struct, frozen=True, array_like=True, gc=False):
    """What the copies of one block held."""

    address: int
    location: LocatedExtent  # from a query before the read
    contents: tuple[int, ...]  # by server of `location`; UNREADABLE for a copy that was not read
    location_after: LocatedExtent | None = None  # from a query that began after the read
    located_at: int = 0  # every query since then has returned `location`
    may_move_unseen: bool = False  # the store moves data, and `location` has no version
    acknowledged_at: int = NEVER  # of its last write; the order dates a late outcome too late
    former_server: int = NO_SERVER  # a server that had a fault while it held a copy
    extent: int = 0  # its number in the placement
    invalid_bytes: dict[int, bytes] = {}  # by server; only of some blocks that are due
    departed_servers: tuple[int, ...] = ()  # that earlier queries have listed
    may_be_replacement: bool = False  # before `located_at`, any server may have held a copy

    def get_content(self, server: int) -> int:
        """Return the content ID for a finding, which has no separate one for a media error."""
        content = self.contents[self.location.servers.index(server)]
        return UNREADABLE if content < 0 and get_defect(content) == Defect.UNREADABLE else content

    def list_read_servers(self) -> list[int]:
        copies = zip(self.location.servers, self.contents, strict=True)
        return [server for server, content in copies if content != UNREADABLE]


class MatchSummary(Struct, frozen=True, array_like=True):
    """The sampled acknowledgements at the log positions [start, end) were read.

    Each copy held the last of them, apart from `deferred` and the blocks in the same message.
    """

    start: int
    end: int
    sample_fraction: float
    unsampled: list[int] = []  # further blocks outside the sample
    deferred: list[int] = []  # left to a later summary of this range

    def select_covered(self, log_positions: Int64Array) -> BoolArray:
        return (self.start <= log_positions) & (log_positions < self.end)

    def select_sampled(self, addresses: Int64Array) -> BoolArray:
        is_sampled = compute_sample_ranks(addresses ^ self.start << 20) < self.sample_fraction
        return is_sampled & ~np.isin(addresses, self.unsampled)


class EpochChange(Struct, frozen=True, array_like=True):
    """A failover of the reference clock, as a third clock measured it."""

    epoch: int  # the new one
    boundary: int  # between all times of the previous epoch and all times of this one
    skipped: int  # by how much the reference time advanced more than real time


class ReplicaObservation(Struct, frozen=True, array_like=True):
    """Reads that began after `begin` and ended before `end`."""

    begin: int
    end: Instant
    blocks: list[BlockObservation]
    summary: MatchSummary | None = None
    # By server whose stored blocks were sampled after a fault: how many of them matched.
    server_samples: dict[int, int] = {}
    epoch_change: EpochChange | None = None  # the latest one
    skipped: list[int] = []  # blocks that an answering scanner had no time for
    # The writes of these times [start, end) are outside the sample: the regular batching of
    # outcomes has used up a heal window that is shorter than it.
    expired_times: tuple[int, int] = (0, 0)
