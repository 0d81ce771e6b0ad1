"""A relay's spot checks: compare the replicas of a range before a write erases the evidence.

A range is checked shortly before a write, for damage at rest, and after it, for damage by it.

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

from stamphunt.model.content import PREFILL_STAMP, ZEROS
from stamphunt.model.layout import BLOCK_MASK
from stamphunt.model.placement import Placement
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.records import RecordKind
from stamphunt.model.run import COORDINATOR
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import RpcError
from stamphunt.transport.task_set import TaskSet
from stamphunt.workload.messages import (
    FORWARD_CHECKS,
    MAX_QUARANTINED_BLOCKS,
    QUARANTINE,
    QUARANTINE_LEASE_SECONDS,
    CheckRequest,
    FaultState,
    QuarantineUpdate,
)
from stamphunt.workload.planner.fault_policy import get_steering_limit
from stamphunt.workload.planner.hints import HintQueue
from stamphunt.workload.planner.mix import compute_lookahead_rate, get_spot_check_rate
from stamphunt.workload.requests import READ_THEN_WRITE, WRITE, RequestArray
from stamphunt.workload.spool.layout import EventArray
from stamphunt.workload.spot_check.batcher import Batcher
from stamphunt.workload.spot_check.replica_reads import (
    ContentsByServer,
    ReplicaContents,
    ReplicaReads,
)
from stamphunt.workload.spot_check.routing import compute_next_hops
from stamphunt.workload.spot_check.token_bucket import TokenBucket

logger = logging.getLogger(__name__)

_CHECK_BYTES = 64 << 10  # a longer check counts as several
_MAX_CHECK_BYTES = 1 << 20
_MAX_TASKS = 512  # apart from those that hold a quarantine
_CALL_TIMEOUT_SECONDS = 1.0
# For how long a check before a write waits for others, at each hop. Three such waits and a
# quarantine must fit into the time until the write is due.
_BATCH_SECONDS = 0.1
_READS_PER_DELAY = 12
# Of all hosts together, because every quarantine sends a control message to every client.
_QUARANTINES_PER_SECOND = 10
_QUARANTINE_BURST = 20
_MIN_INTERVAL_SECONDS = 0.005
_FIRST_RECHECK_SECONDS = 0.05
_MAX_DELAY_SECONDS = 2.0
# The delay is a multiple of the longest time for which a write was recently seen to be incomplete.
_DELAY_MARGIN = 1.3
_DELAY_DECAY = 0.997  # per check


class _Check(NamedTuple):
    address: int
    block_count: int
    stamp: int | None  # None before the write
    delay_seconds: float  # the store's delay when the check began
    started_at: float


class SpotChecker:
    def __init__(self, context: NodeContext, hints: HintQueue) -> None:
        spec, workload = context.spec, context.spec.scenario.workload
        rate = get_spot_check_rate(spec)
        self._network = context.network
        self._hints = hints
        self._host_index, self._host_count = context.index, workload.host_count
        self._server_count = len(spec.server_names)
        self._block_size = spec.layout.block_size
        self._max_quarantine_seconds = get_steering_limit(spec.contract.heal_window)
        self._max_quarantined_count = max(MAX_QUARANTINED_BLOCKS // workload.host_count, 16)
        burst = max(rate / 4, 1) if rate else 0
        self._is_enabled = rate > 0
        lookahead_rate = compute_lookahead_rate(spec)
        self._upcoming_samples = TokenBucket(lookahead_rate, lookahead_rate and 2 * burst)
        self._samples = TokenBucket(rate, burst)  # of this host's acknowledged writes
        self._checks_after = TokenBucket(rate, burst)  # of the writes that this relay owns
        self._checks_before = TokenBucket(rate, rate)  # they arrive in batches
        self._quarantines = TokenBucket(
            _QUARANTINES_PER_SECOND / workload.host_count, _QUARANTINE_BURST
        )
        self._placement: Placement | None = None
        self._next_hops: list[int] = []  # by replica set
        self._forwarder: Batcher[int, CheckRequest] = Batcher(
            lambda host_index, requests: self._tasks.start_task(
                self._forward_checks(host_index, requests)
            )
        )
        self._reads = ReplicaReads(context.network)
        self._faulty_servers: Collection[int] = ()
        self._healing_servers: Collection[int] = ()
        self._tasks = TaskSet()
        self.quarantined: set[int] = set()
        self.check_count = 0
        # How long the store takes to update its replica files after an acknowledgement.
        self.delay_seconds = 0.0
        context.network.register(FORWARD_CHECKS, self._receive_checks)

    def set_faults(self, faults: FaultState, placement: Placement) -> None:
        if placement is not self._placement:
            self._placement = placement
            self._next_hops = compute_next_hops(
                placement, self._server_count, self._host_index, self._host_count
            )
        self._faulty_servers = faults.faulty_servers
        self._healing_servers = faults.healing_servers

    def list_peers(self) -> set[str]:
        """Return the processes that the checks call. They are known after `set_faults`."""
        names: set[str] = set()
        if self._is_enabled and self._placement is not None:
            for hop, servers in zip(self._next_hops, self._placement.replica_sets, strict=True):
                if hop == self._host_index:
                    names.update(map(ProcessKind.SCANNER.get_name, self._select_readable(servers)))
                else:
                    names.add(ProcessKind.RELAY.get_name(hop))
        return names

    def add_upcoming_requests(self, upcoming: RequestArray) -> None:
        """Check the ranges that are about to be overwritten."""
        if self._placement is None or not self._upcoming_samples.has_tokens():
            return
        is_write = (upcoming["pattern"] == WRITE) | (upcoming["pattern"] == READ_THEN_WRITE)
        for request in upcoming.compress(is_write):
            if not self._sample_range(self._upcoming_samples, request, None):
                return

    def observe_events(self, events: EventArray) -> None:
        """Check the acknowledged writes. A rare one lasts until an audit, and needs no check."""
        if not len(events) or self._placement is None or not self._samples.has_tokens():
            return
        is_checked = (events["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value) & ~events["is_rare"]
        for index in is_checked.nonzero()[0]:
            event = events[index]
            if not self._sample_range(self._samples, event, int(event["operation"])):
                return

    def close(self) -> None:
        self._forwarder.close()
        self._reads.close()
        self._tasks.cancel_tasks()

    def _sample_range(self, tokens: TokenBucket, row: np.void, stamp: int | None) -> bool:
        address = int(row["address"])
        block_count = self._limit_range(address, int(row["count"]))
        if has_tokens := tokens.take_tokens(self._get_cost(block_count)):
            self._route_check(address, block_count, stamp)
        return has_tokens

    def _limit_range(self, address: int, block_count: int) -> int:
        assert self._placement is not None
        unit_blocks = self._placement.unit_blocks
        unit_rest = unit_blocks - (address & BLOCK_MASK) % unit_blocks
        return min(block_count, unit_rest, _MAX_CHECK_BYTES // self._block_size)

    def _get_cost(self, block_count: int) -> float:
        return max(1, block_count * self._block_size / _CHECK_BYTES)

    def _receive_checks(self, requests: list[CheckRequest], _: Connection) -> None:
        for request in requests:
            self._route_check(*request)

    def _route_check(self, address: int, block_count: int, stamp: int | None) -> None:
        """Check the range here, or pass it towards its owner. Without capacity, skip it."""
        if self._placement is None or len(self._tasks) >= _MAX_TASKS + len(self.quarantined):
            return
        next_hop = self._next_hops[self._placement.get_set_index(address)]
        tokens = self._checks_before if stamp is None else self._checks_after
        if next_hop != self._host_index:
            wait_seconds = _BATCH_SECONDS if stamp is None else 0.0
            self._forwarder.add_item(next_hop, (address, block_count, stamp), wait_seconds)
        elif tokens.take_tokens(self._get_cost(block_count)):
            check = _Check(address, block_count, stamp, self.delay_seconds, time.monotonic())
            self._tasks.start_task(self._check_range(check))

    async def _forward_checks(self, host_index: int, requests: list[CheckRequest]) -> None:
        with contextlib.suppress(RpcError):
            connection = await self._network.get_connection(ProcessKind.RELAY.get_name(host_index))
            connection.notify(FORWARD_CHECKS, requests)

    async def _check_range(self, check: _Check) -> None:
        suspects = await self._find_suspects(check) - self.quarantined
        self.check_count += 1
        has_capacity = len(self.quarantined) < self._max_quarantined_count
        if suspects and has_capacity and self._quarantines.take_tokens():
            self.quarantined |= suspects
            logger.info("quarantined addresses=%s", sorted(suspects))
            try:
                await self._hold_blocks(suspects, check)
            finally:
                self.quarantined -= suspects

    async def _find_suspects(self, check: _Check) -> set[int]:
        """Return the blocks with invalid bytes, or with the same disagreement in two reads."""
        address, block_count, stamp, delay_seconds, _ = check
        servers = self._get_servers(address, self._faulty_servers)
        if stamp is None:
            first = await self._reads.read_range(servers, address, block_count, _BATCH_SECONDS)
        else:
            first = await self._wait_for_write(servers, check)
        if invalid := {block for block, found in first.items() if min(found.values()) < 0}:
            return invalid
        # A replica may be stale during its heal window.
        if healthy := [server for server in servers if server not in self._healing_servers]:
            first = {block: {s: found[s] for s in healthy} for block, found in first.items()}
        else:
            return set()
        if stamp is not None:
            self._aim_read(check, first)
        if not any(map(_is_suspect, first.values())):
            return set()
        incomplete_at = time.monotonic()
        await asyncio.sleep(max(delay_seconds, _MIN_INTERVAL_SECONDS))
        second = await self._reads.read_range(
            healthy, address, block_count, delay_seconds / _READS_PER_DELAY
        )
        if any(_is_complete(second[b], stamp) and _is_suspect(first[b]) for b in second):
            self._increase_delay(check, incomplete_at)
        return {
            block
            for block, found in second.items()
            if min(found.values()) < 0 or (_is_suspect(found) and found == first[block])
        }

    async def _wait_for_write(self, servers: list[int], check: _Check) -> ReplicaContents:
        """Read until the store's delay has passed, or a result is final.

        The delay is an upper bound. A single read at its end would often come after the next write.
        """
        address, block_count, stamp, delay_seconds, started_at = check
        self.delay_seconds *= _DELAY_DECAY
        if delay_seconds < _MIN_INTERVAL_SECONDS:
            return await self._reads.read_range(servers, address, block_count, 0.0)
        interval = max(delay_seconds / _READS_PER_DELAY, _MIN_INTERVAL_SECONDS)
        incomplete_at = None
        while True:
            contents = await self._reads.read_range(servers, address, block_count, interval)
            if not contents or any(min(found.values()) < 0 for found in contents.values()):
                return contents
            if all(_is_complete(found, stamp) for found in contents.values()):
                if incomplete_at and not any(server in self._healing_servers for server in servers):
                    self._increase_delay(check, incomplete_at)
                return contents
            if (incomplete_at := time.monotonic()) >= started_at + delay_seconds:
                return contents

    def _aim_read(self, check: _Check, contents: ReplicaContents) -> None:
        """If no replica has a block of the write, only a client's read can prove that it is lost.

        Another client's stamp is more likely a later write, so it is less urgent.
        """
        others = [
            max(found.values())
            for found in contents.values()
            if found and check.stamp not in found.values()
        ]
        if others and min(others) in (ZEROS, PREFILL_STAMP):
            self._hints.add_suspect((check.address, check.block_count))
        elif others:
            self._hints.add_recent_writes([(check.address, check.block_count)])

    def _increase_delay(self, check: _Check, incomplete_at: float) -> None:
        """The write of `check` has reached all replicas, after time `incomplete_at`.

        One step is limited, because the cause may have been a fault that was not known yet.
        """
        delay = _DELAY_MARGIN * (incomplete_at - check.started_at) + _MIN_INTERVAL_SECONDS
        limit = min(2 * check.delay_seconds + _FIRST_RECHECK_SECONDS, _MAX_DELAY_SECONDS)
        self.delay_seconds = max(self.delay_seconds, min(delay, limit))

    async def _hold_blocks(self, suspects: set[int], check: _Check) -> None:
        """Renew the quarantine of `suspects`, and end it for those whose replicas agree."""
        deadline = time.monotonic() + self._max_quarantine_seconds
        interval = _FIRST_RECHECK_SECONDS
        update = QuarantineUpdate(sorted(suspects), [])
        while True:
            with contextlib.suppress(RpcError):
                await self._network.call(COORDINATOR, QUARANTINE, update, _CALL_TIMEOUT_SECONDS)
            if not update.held or time.monotonic() > deadline:
                return
            incomplete_at = time.monotonic()
            await asyncio.sleep(interval)
            interval = min(2 * interval, QUARANTINE_LEASE_SECONDS / 4)
            first, last = update.held[0], update.held[-1]
            servers = self._get_servers(first)
            found = await self._reads.read_range(servers, first, last - first + 1, interval / 4)
            released = [block for block in update.held if found and not _is_suspect(found[block])]
            if any(_is_complete(found[block], check.stamp) for block in released):
                self._increase_delay(check, incomplete_at)
            update = QuarantineUpdate(sorted(set(update.held) - set(released)), released)

    def _get_servers(self, address: int, excluded: Collection[int] = ()) -> list[int]:
        assert self._placement is not None
        servers = self._select_readable(self._placement.get_servers(address))
        return [server for server in servers if server not in excluded]

    def _select_readable(self, servers: list[int]) -> list[int]:
        """A server that joined during the run has no scanner of its own."""
        return [server for server in servers if server < self._server_count]


def _is_suspect(found: ContentsByServer) -> bool:
    contents = set(found.values())
    return len(contents) > 1 or min(contents, default=0) < 0


def _is_complete(found: ContentsByServer, stamp: int | None) -> bool:
    return set(found.values()) == {stamp}
