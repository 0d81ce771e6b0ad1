"""A relay's spot checks: compare the replicas of a write before the next write erases the evidence.

A block whose replicas disagree is quarantined: no client writes it until they agree again. Only the
audit can report it, after the heal window, so a wrong suspicion never causes a finding. See
journal/detection.md.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from stamphunt.model.arrays import RecordArray
from stamphunt.model.content import PREFILL_STAMP, ZEROS
from stamphunt.model.layout import BLOCK_MASK
from stamphunt.model.placement import Placement
from stamphunt.model.records import RecordKind
from stamphunt.model.run import COORDINATOR
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.spot_reader import READ_CACHED
from stamphunt.transport.method import RpcError
from stamphunt.workload.fault_policy import get_steering_limit
from stamphunt.workload.hints import HintQueue
from stamphunt.workload.messages import (
    FORWARD_CHECK,
    MAX_QUARANTINED_BLOCKS,
    QUARANTINE,
    QUARANTINE_LEASE_SECONDS,
    QuarantineUpdate,
    RelayControl,
)

logger = logging.getLogger(__name__)

_CHECK_BYTES = 64 << 10  # a longer check counts as several
_MAX_CHECK_BYTES = 1 << 20
_MAX_TASKS = 512  # apart from those that hold a quarantine
_CALL_TIMEOUT_SECONDS = 1.0
# With more servers, each replica set has one owner among the relays. That bounds the connections.
_MAX_DIRECT_SERVERS = 16
_ROUTING_BASE = 16
# Of all hosts together, because every quarantine sends a control message to every client.
_QUARANTINES_PER_SECOND = 10
_QUARANTINE_BURST = 20
_MIN_INTERVAL_SECONDS = 0.005
_FIRST_RECHECK_SECONDS = 0.05
_MAX_DELAY_SECONDS = 2.0
# The delay settles where about 1 in 100 checks finds that it came too early.
_DELAY_GROWTH = 1.3
_DELAY_DECAY = 0.997

ContentsByServer = dict[int, int]  # the content IDs of one block


def get_next_hop(host_index: int, owner_index: int, host_count: int) -> int:
    """Clear the lowest digit of the ring distance, so a relay sends to 15 peers per digit."""
    distance = (owner_index - host_index) % host_count
    modulus = _ROUTING_BASE
    while distance and not distance % modulus:
        modulus *= _ROUTING_BASE
    return (host_index + distance % modulus) % host_count


class _Write(NamedTuple):
    address: int
    block_count: int
    stamp: int
    delay_seconds: float  # before its first check


class TokenBucket:
    def __init__(self, rate: float, capacity: float) -> None:
        self._rate = rate
        self._capacity = self._tokens = capacity
        self._updated_at = time.monotonic()

    def has_tokens(self) -> bool:
        now = time.monotonic()
        self._tokens = min(self._tokens + (now - self._updated_at) * self._rate, self._capacity)
        self._updated_at = now
        return self._tokens >= 1

    def take_tokens(self, count: float = 1) -> bool:
        """Succeed if there is one token. The rest of `count` may be borrowed."""
        if not self.has_tokens():
            return False
        self._tokens -= count
        return True


class SpotChecker:
    def __init__(self, context: NodeContext, hints: HintQueue) -> None:
        spec, workload = context.spec, context.spec.scenario.workload
        rate = workload.spot_checks_per_second if spec.contract.replica_count > 1 else 0
        self._network = context.network
        self._hints = hints
        self._host_index, self._host_count = context.index, workload.host_count
        self._has_owners = len(spec.server_names) > _MAX_DIRECT_SERVERS
        self._block_size = spec.layout.block_size
        self._max_quarantine_seconds = get_steering_limit(spec.contract.heal_window)
        self._max_quarantined_count = max(MAX_QUARANTINED_BLOCKS // workload.host_count, 16)
        burst = max(rate / 4, 1) if rate else 0
        self._samples = TokenBucket(rate, burst)  # of this host's writes
        self._checks = TokenBucket(rate, burst)  # of the writes that this relay owns
        self._quarantines = TokenBucket(
            _QUARANTINES_PER_SECOND / workload.host_count, _QUARANTINE_BURST
        )
        self._placement: Placement | None = None
        self._faulty_servers: Collection[int] = ()
        self._healing_servers: Collection[int] = ()
        self._tasks: set[asyncio.Task[None]] = set()
        self.quarantined: set[int] = set()
        self.check_count = 0
        # How long the store takes to update its replica files after an acknowledgement.
        self.delay_seconds = 0.0
        context.network.register(FORWARD_CHECK, lambda write, _: self._route_write(*write))

    def apply_control(self, control: RelayControl, placement: Placement) -> None:
        self._placement = placement
        self._faulty_servers = control.faulty_servers
        self._healing_servers = control.healing_servers

    def observe_records(self, records: RecordArray) -> None:
        if self._placement is None or not self._samples.has_tokens():
            return
        unit_blocks = self._placement.unit_blocks
        for index in np.flatnonzero(records["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value):
            address, _, stamp, _, count = records[index].item()[:5]
            unit_rest = unit_blocks - (address & BLOCK_MASK) % unit_blocks
            count = min(count, unit_rest, _MAX_CHECK_BYTES // self._block_size)
            if not self._samples.take_tokens(self._get_cost(count)):
                return
            self._route_write(address, count, stamp)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _get_cost(self, block_count: int) -> float:
        return max(1, block_count * self._block_size / _CHECK_BYTES)

    def _route_write(self, address: int, block_count: int, stamp: int) -> None:
        """Check the write here, or pass it towards its owner. Without capacity, skip it."""
        placement, next_hop = self._placement, self._host_index
        if placement is None or len(self._tasks) >= _MAX_TASKS + len(self.quarantined):
            return
        if self._has_owners:
            set_index = int(placement.get_set_indexes(np.array([address]))[0])
            owner_index = set_index * self._host_count // len(placement.replica_sets)
            next_hop = get_next_hop(self._host_index, owner_index, self._host_count)
        if next_hop != self._host_index:
            task = asyncio.create_task(self._forward_write(next_hop, (address, block_count, stamp)))
        elif self._checks.take_tokens(self._get_cost(block_count)):
            task = asyncio.create_task(self._check_write(address, block_count, stamp))
        else:
            return
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _forward_write(self, host_index: int, write: tuple[int, int, int]) -> None:
        with contextlib.suppress(RpcError):
            connection = await self._network.get_connection(f"relay-{host_index}")
            connection.notify(FORWARD_CHECK, write)

    async def _check_write(self, address: int, block_count: int, stamp: int) -> None:
        write = _Write(address, block_count, stamp, self.delay_seconds)
        suspects = await self._find_suspects(write) - self.quarantined
        self.check_count += 1
        has_room = len(self.quarantined) < self._max_quarantined_count
        if suspects and has_room and self._quarantines.take_tokens():
            self.quarantined |= suspects
            logger.info("quarantined addresses=%s", sorted(suspects))
            try:
                await self._hold_blocks(suspects, write)
            finally:
                self.quarantined -= suspects

    async def _find_suspects(self, write: _Write) -> set[int]:
        """Return the blocks with invalid bytes, or with the same disagreement in two reads."""
        address, block_count, stamp, delay_seconds = write
        if delay_seconds >= _MIN_INTERVAL_SECONDS:
            await asyncio.sleep(delay_seconds)
        self.delay_seconds *= _DELAY_DECAY
        servers = self._get_servers(address, self._faulty_servers)
        first = await self._read_replicas(servers, address, block_count)
        if invalid := {block for block, found in first.items() if min(found.values()) < 0}:
            return invalid
        # A replica may be stale during its heal window.
        servers = [server for server in servers if server not in self._healing_servers]
        first = {
            block: {server: found[server] for server in servers} for block, found in first.items()
        }
        self._aim_read(write, first)
        if not any(map(_is_suspect, first.values())):
            return set()
        await asyncio.sleep(max(delay_seconds, _MIN_INTERVAL_SECONDS))
        second = await self._read_replicas(servers, address, block_count)
        if any(_is_complete(second[b], stamp) and _is_suspect(first[b]) for b in second):
            self._increase_delay(write)
        return {
            block
            for block, found in second.items()
            if min(found.values()) < 0 or (_is_suspect(found) and found == first[block])
        }

    def _aim_read(self, write: _Write, contents: dict[int, ContentsByServer]) -> None:
        """If no replica has a block of the write, only a client's read can prove that it is lost.

        Another client's stamp is more likely a later write, so it is less urgent.
        """
        others = [
            max(found.values())
            for found in contents.values()
            if found and write.stamp not in found.values()
        ]
        if others and min(others) in (ZEROS, PREFILL_STAMP):
            self._hints.add_suspect((write.address, write.block_count))
        elif others:
            self._hints.add_recent_writes([(write.address, write.block_count)])

    def _increase_delay(self, write: _Write) -> None:
        """The check of `write` came too early. Concurrent ones must not compound the increase."""
        delay = write.delay_seconds * _DELAY_GROWTH + _MIN_INTERVAL_SECONDS
        self.delay_seconds = min(max(self.delay_seconds, delay), _MAX_DELAY_SECONDS)

    async def _hold_blocks(self, suspects: set[int], write: _Write) -> None:
        """Renew the quarantine of `suspects`, and end it for those whose replicas agree."""
        deadline = time.monotonic() + self._max_quarantine_seconds
        interval = _FIRST_RECHECK_SECONDS
        update = QuarantineUpdate(sorted(suspects), [])
        while True:
            with contextlib.suppress(RpcError):
                await self._network.call(COORDINATOR, QUARANTINE, update, _CALL_TIMEOUT_SECONDS)
            if not update.held or time.monotonic() > deadline:
                return
            await asyncio.sleep(interval)
            interval = min(2 * interval, QUARANTINE_LEASE_SECONDS / 4)
            first, last = update.held[0], update.held[-1]
            found = await self._read_replicas(self._get_servers(first), first, last - first + 1)
            released = [block for block in update.held if found and not _is_suspect(found[block])]
            if any(_is_complete(found[block], write.stamp) for block in released):
                self._increase_delay(write)
            update = QuarantineUpdate(sorted(set(update.held) - set(released)), released)

    def _get_servers(self, address: int, excluded: Collection[int] = ()) -> list[int]:
        assert self._placement is not None
        return [server for server in self._placement.get_servers(address) if server not in excluded]

    async def _read_replicas(
        self, servers: list[int], address: int, block_count: int
    ) -> dict[int, ContentsByServer]:
        """Return the contents by address, or nothing if one of `servers` does not answer."""
        replies = await asyncio.gather(
            *(self._read_replica(server, address, block_count) for server in servers)
        )
        return {
            block: dict(zip(servers, contents, strict=True))
            for block, contents in enumerate(zip(*replies, strict=False), address)
        }

    async def _read_replica(self, server: int, address: int, block_count: int) -> list[int]:
        try:
            return await self._network.call(
                f"scanner-{server}", READ_CACHED, (address, block_count), _CALL_TIMEOUT_SECONDS
            )
        except RpcError as error:
            logger.debug("spot check of address=%d failed: %s", address, error)
            return []


def _is_suspect(found: ContentsByServer) -> bool:
    contents = set(found.values())
    return len(contents) > 1 or min(contents, default=0) < 0


def _is_complete(found: ContentsByServer, stamp: int) -> bool:
    return set(found.values()) == {stamp}
