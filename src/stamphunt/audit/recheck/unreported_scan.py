"""Looks for unequal copies of the blocks that a silent client host may be writing.

Its clients go on with their plans, but the log has only the intents, so no outcome queues a block.
"""

import math

import numpy as np

from stamphunt.audit.recheck.intake import compute_read_rate, count_load_blocks, list_addresses
from stamphunt.audit.recheck.protocol import compute_pass_interval
from stamphunt.audit.recheck.reader import CopyReader
from stamphunt.audit.recheck.rows import select_unhealed
from stamphunt.audit.scope import NO_ADDRESSES, merge_addresses
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import UNREADABLE
from stamphunt.model.run import RunSpec

MAX_WATERMARK_AGE_SECONDS = 1.5  # a client host that is not silent sends one at least every second

_BACKOFF_SHARE_OF_AGE = 0.05  # so that a host that is lost for good costs few reads
_MAX_HELD_BLOCKS = 1024  # of all shards
_MAX_HELD_SHARE = 1 / 16  # of the blocks that the load writes


class UnreportedWriteScan:
    """Reads the blocks of one shard in turn, and those with unequal copies in every pass."""

    def __init__(self, spec: RunSpec, reader: CopyReader) -> None:
        self._layout = layout = spec.layout
        self._reader = reader
        pass_count = compute_read_rate(spec) * compute_pass_interval(spec)
        self._pass_limit = math.ceil(pass_count / layout.shard_count)
        held_count = min(_MAX_HELD_BLOCKS, _MAX_HELD_SHARE * count_load_blocks(spec))
        self._held_limit = math.ceil(held_count / layout.shard_count)
        self._addresses = self._unread_addresses = self._unequal_addresses = NO_ADDRESSES
        self._changed_seconds = self._next_round_seconds = -math.inf
        self.suspect_addresses = NO_ADDRESSES  # unequal in the last two passes
        self._uncached_addresses = NO_ADDRESSES  # of the last pass: no copy has cached reads
        self._heal_window = spec.contract.heal_window
        self._first_deadline = math.inf  # no write to `_addresses` is due before it

    def set_writes(self, writes: RecordArray, now: float) -> None:
        """`writes` are all writes of silent hosts that have no outcome."""
        if not len(self._addresses):
            self._first_deadline = now - MAX_WATERMARK_AGE_SECONDS + self._heal_window
        if not np.array_equal(addresses := list_addresses(self._layout, writes), self._addresses):
            self._addresses, self._changed_seconds, self._next_round_seconds = addresses, now, now
            self._unread_addresses = np.intersect1d(self._unread_addresses, addresses, True)
            self._unequal_addresses = np.intersect1d(self._unequal_addresses, addresses, True)
            self.suspect_addresses = np.intersect1d(self.suspect_addresses, addresses, True)

    def list_held_blocks(self) -> Int64Array:
        return self.suspect_addresses[: self._held_limit]

    def list_offered_blocks(self, now: float) -> Int64Array:
        """Return the blocks for direct reads. Before a deadline, those can hide a missing fsync."""
        if now < self._first_deadline:
            return self.suspect_addresses
        return merge_addresses([self.suspect_addresses, self._uncached_addresses])

    async def read_blocks(self, now: float, faulty_servers: set[int]) -> Int64Array:
        """Do the reads of one pass, and return the server of each copy that was read."""
        self._uncached_addresses = NO_ADDRESSES
        if not len(self._unread_addresses) and now >= self._next_round_seconds:
            self._unread_addresses = self._addresses
            self._next_round_seconds = now + _BACKOFF_SHARE_OF_AGE * (now - self._changed_seconds)
        due_addresses = self._unread_addresses[: self._pass_limit]
        if not len(addresses := merge_addresses([self._unequal_addresses, due_addresses])):
            return NO_ADDRESSES
        copies = await self._reader.read_copies(addresses, faulty_servers)
        self._unread_addresses = self._unread_addresses[self._pass_limit :]
        unequal_addresses = addresses[select_unhealed(copies.contents)][: self._pass_limit]
        self.suspect_addresses = np.intersect1d(unequal_addresses, self._unequal_addresses, True)
        self._unequal_addresses = unequal_addresses
        is_silent = np.isin(copies.servers, list(self._reader.silent_servers))
        is_uncached = (copies.contents == UNREADABLE) & ~copies.is_skipped & ~is_silent
        self._uncached_addresses = addresses[is_uncached.all(axis=1)]
        servers: Int64Array = copies.servers[copies.contents != UNREADABLE]
        return servers
