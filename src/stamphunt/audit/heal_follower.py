"""The coordinator's side of the heal rule: it polls each shard, and reports the violations.

It decides nothing and has no durable state. A successor fetches all violations again, and the
ledger drops the repetitions.
"""

import asyncio
import contextlib
import itertools
import logging
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NoReturn

import numpy as np

from stamphunt.audit.evidence.missing_copies import MissingCopyReporter
from stamphunt.audit.evidence.violations import report_wrong_copies
from stamphunt.audit.observer.protocol import (
    MAX_VIOLATIONS_PER_POLL,
    POLL_OBSERVER,
    ObserverRequest,
    ObserverStatus,
)
from stamphunt.audit.recovery import Backlog
from stamphunt.audit.scheduler.environment import AuditEnvironment
from stamphunt.audit.scope import NO_ADDRESSES, merge_addresses
from stamphunt.audit.timeouts import get_late_heal_wait
from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NANOSECONDS_PER_SECOND, NO_CLOCK
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.heal.records import NO_SERVER
from stamphunt.judge.heal.violations import MAX_VIOLATIONS, ReplicaViolation
from stamphunt.model.arrays import Int64Array
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_SERVER_POLLS_PER_SECOND = 2400  # the size of a reply grows with the servers
_MAX_SUSPECTS_PER_POLL = 4096
_VIOLATIONS_PER_MESSAGE = 1024


@dataclass
class _FollowedShard:
    status: ObserverStatus | None = None
    next_sequence: int = 0
    backlog: Backlog = field(default_factory=Backlog)
    suspects: Int64Array = field(default_factory=lambda: NO_ADDRESSES)  # for the next poll
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class HealFollower:
    def __init__(self, environment: AuditEnvironment, history: HistoryClient) -> None:
        self._environment = environment
        self._history = history
        self._faults = environment.faults
        self._spec = spec = environment.context.spec
        self._clock = ClockClient(environment.context, NO_CLOCK)
        self._shards = [_FollowedShard() for _ in range(spec.layout.shard_count)]
        self._missing_copies = MissingCopyReporter(
            spec, environment.judges, environment.locator, environment.reporter
        )
        self._unreported: list[ReplicaViolation] = []
        self._has_unreported = asyncio.Event()
        self._report_lock = asyncio.Lock()
        # These three are by address.
        self._reported_positions: dict[int, tuple[int, bool]] = {}  # and whether it had healed
        self._reported_seconds: dict[int, float] = {}
        self._watched: set[int] = set()
        self._progress_seconds = -math.inf
        self._journaled_count = 0
        self.has_dropped_violations = False
        scale = len(spec.server_names) * spec.layout.shard_count / _SERVER_POLLS_PER_SECOND
        self.poll_interval = min(max(scale, 0.25), 1.0)

    async def run(self) -> None:
        """No shard waits for another one, and no poll for a report."""
        await gather_results(
            [self._report_forever(), *map(self._poll_forever, range(len(self._shards)))]
        )

    async def flush_violations(self) -> None:
        """Return once all violations that the judges have proven are in the ledger."""

        async def poll_until_current(index: int) -> None:
            while len((await self._poll_shard(index)).violations) == MAX_VIOLATIONS_PER_POLL:
                pass

        await gather_results(map(poll_until_current, range(len(self._shards))))
        while not await self._report_violations():
            await asyncio.sleep(self.poll_interval)

    def list_backlogs(self) -> list[Backlog]:
        return [shard.backlog for shard in self._shards]

    def list_held_blocks(self) -> Int64Array:
        lists = (shard.status.held_addresses for shard in self._shards if shard.status)
        return np.unique(np.fromiter(itertools.chain(*lists), np.int64))

    def count_open_blocks(self) -> int:
        return sum(shard.status.open_block_count for shard in self._shards if shard.status)

    def add_suspects(self, addresses: Int64Array) -> None:
        """Have the observers read `addresses`. Those beyond a limit are left to the final audit."""
        indexes = self._spec.layout.get_shard(addresses)
        for index, shard in enumerate(self._shards):
            suspects = merge_addresses([shard.suspects, addresses[indexes == index]])
            shard.suspects = suspects[:_MAX_SUSPECTS_PER_POLL]

    async def wait_for_suspects(self) -> None:
        """Return once the observers have got all suspects, and have had a poll to read them."""
        while any(len(shard.suspects) for shard in self._shards):
            await asyncio.sleep(self.poll_interval)
        await asyncio.sleep(self.poll_interval)

    def get_wait_deadline(self) -> float:
        """Return until when the final audit waits for a violated block to heal."""
        if not (self._watched and self._is_observing()):
            return -math.inf
        return self._progress_seconds + get_late_heal_wait(self._spec)

    async def report_shortages(self, violations: list[ReplicaViolation]) -> None:
        """Report the missing copies that the final audit has proven."""
        await self._missing_copies.report_shortages(violations)
        await self.watch_violations(violations)

    async def watch_violations(self, violations: Iterable[ReplicaViolation]) -> None:
        """Journal what the final audit has reported, for its obligations and its late heals."""
        if not self._is_observing():
            return
        by_shard, now = defaultdict(list), self._faults.get_time()
        for item in itertools.islice(violations, MAX_VIOLATIONS - self._journaled_count):
            if (address := item.found.address) not in self._watched:
                by_shard[self._spec.layout.get_shard(address)].append(item)
                self._journaled_count += 1
                self._reported_positions[address] = item.position, False
                self._reported_seconds[address] = now
                if item.can_heal():
                    self._watched.add(address)
                    self._progress_seconds = now
        for shard, items in by_shard.items():
            for start in range(0, len(items), _VIOLATIONS_PER_MESSAGE):
                batch = items[start : start + _VIOLATIONS_PER_MESSAGE]
                records = encode_message(MessageType.AUDIT_VIOLATIONS, batch)
                await self._history.append_records(shard, records)

    def _is_observing(self) -> bool:
        return any(shard.status and shard.status.is_observing for shard in self._shards)

    async def _poll_forever(self, index: int) -> NoReturn:
        while True:
            with contextlib.suppress(RpcError):
                await self._poll_shard(index)
            await asyncio.sleep(self.poll_interval)

    async def _poll_shard(self, index: int) -> ObserverStatus:
        shard = self._shards[index]
        async with shard.lock:
            instance_id, suspects = shard.status.instance_id if shard.status else "", shard.suspects
            request = ObserverRequest(index, instance_id, shard.next_sequence, suspects)
            status = shard.status = await self._history.call(index, POLL_OBSERVER, request)
            shard.suspects = np.setdiff1d(shard.suspects, suspects, True)
            shard.next_sequence *= status.instance_id == instance_id
            if status.violations:
                shard.next_sequence = status.violations[-1].sequence + 1
                self._unreported += status.violations
                self._has_unreported.set()
            self.has_dropped_violations |= status.has_dropped_violations
            read_bytes = self._environment.workers.statistics.read_bytes
            for server, count in status.read_counts.items():
                read_bytes[server] += count * self._spec.layout.block_size
        shard.backlog = await self._convert_backlog(status)
        return status

    async def _convert_backlog(self, status: ObserverStatus) -> Backlog:
        """Every error of the conversion makes a time earlier, which only delays a release."""
        backlog, seconds = status.backlog, self._faults.get_time()
        origin = seconds
        if status.is_observing:
            exchange = await self._clock.exchange_timestamps()
            origin -= exchange.reference_time / NANOSECONDS_PER_SECOND
        all_servers = range(len(self._environment.locator.registry.get_names()))
        return Backlog(
            origin + backlog.checked_at / NANOSECONDS_PER_SECOND
            if status.is_observing
            else -math.inf,
            {
                server: origin + time / NANOSECONDS_PER_SECOND
                for server, time in backlog.pending_times.items()
            },
            list(all_servers) if NO_SERVER in backlog.suspect_servers else backlog.suspect_servers,
        )

    async def _report_forever(self) -> NoReturn:
        while True:
            await self._has_unreported.wait()
            self._has_unreported.clear()
            while not await self._report_violations():
                await asyncio.sleep(self.poll_interval)

    async def _report_violations(self) -> bool:
        """Return False if that has failed, and must be repeated."""
        async with self._report_lock:
            try:
                while violations := self._unreported[:MAX_VIOLATIONS_PER_POLL]:
                    await self._report_batch(violations)
                    del self._unreported[: len(violations)]
            except RpcError as error:
                logger.warning("cannot report the violations of the heal rule: %s", error)
                return False
        return True

    async def _report_batch(self, violations: list[ReplicaViolation]) -> None:
        known, now = self._reported_positions, self._faults.get_time()
        by_position = {(item.found.address, item.position): item for item in violations}
        new = [
            item
            for (address, position), item in by_position.items()
            if position > known.get(address, (-1,))[0] and not self._has_late_heal(item)
        ]
        await self._report_blocks(new, is_healed=False)
        for item in new:
            known[item.found.address] = item.position, False
            self._reported_seconds[item.found.address] = now
        repaired = [
            item
            for (address, position), item in by_position.items()
            if item.healed_at and known.get(address) == (position, False)
            if not self._was_read_back(address)
        ]
        # The read-back may begin while the rule waits for the fault watermark.
        self._reported_seconds |= {item.found.address: math.inf for item in repaired}
        healed = [item for item in repaired if item.heal_duration is not None]
        await self._report_blocks(healed, is_healed=True)
        known |= {item.found.address: (item.position, True) for item in healed}
        for (address, _), item in by_position.items():
            (self._watched.add if item.is_watched else self._watched.discard)(address)
        if repaired or any(item.is_watched for item in new):
            self._progress_seconds = self._faults.get_time()

    async def _report_blocks(self, violations: list[ReplicaViolation], is_healed: bool) -> None:
        shortages = [item for item in violations if item.lacks_copy]
        wrong = [item for item in violations if not item.lacks_copy]
        await report_wrong_copies(self._environment.reporter, self._spec.layout, wrong, is_healed)
        if is_healed:
            await self._missing_copies.report_late_heals(shortages)
        else:
            await self._missing_copies.report_shortages(shortages)

    def _has_late_heal(self, violation: ReplicaViolation) -> bool:
        """Return whether an earlier coordinator has reported its late heal."""
        found, reporter = violation.found, self._environment.reporter
        if violation.heal_duration is None or found.address in self._reported_positions:
            return False
        return any(reporter.has_late_heal(found.address, content) for content in found.contents)

    def _was_read_back(self, address: int) -> bool:
        """A store may repair a file on any access, which is no heal."""
        reads, seconds = self._environment.client_reads, self._reported_seconds[address]
        return bool(reads.select_read_since(np.array([address]), seconds).any())
