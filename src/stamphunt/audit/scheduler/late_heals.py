"""Turns a reported mismatch into a `late_heal`, if a recheck queue finds that it has healed."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NoReturn

import numpy as np

from stamphunt.audit.extent_map import Servers
from stamphunt.audit.recheck.recovery import RecoveryTracker
from stamphunt.audit.scheduler.environment import AuditEnvironment
from stamphunt.audit.scope import NO_ADDRESSES, Ranges, merge_addresses
from stamphunt.audit.timeouts import get_late_heal_lifetime, get_late_heal_wait
from stamphunt.audit.worker.observation import Observation
from stamphunt.audit.worker.sources import SourceError
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import MISSING
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import RpcError

_MAX_WATCHED_BLOCKS = 1 << 16
_MAX_WATCHED_MISMATCHES = 512


@dataclass(eq=False)
class _Mismatch:
    servers: Servers
    observation: Observation
    is_wrong: BoolArray  # by copy and block
    origin_seconds: float  # from which its heal window counted
    reported_seconds: float
    progress_seconds: float  # when it was reported, or some of its blocks last healed

    def list_wrong_servers(self) -> list[int]:
        return list(itertools.compress(self.servers, map(np.any, self.is_wrong)))


class LateHealWatch:
    def __init__(
        self,
        environment: AuditEnvironment,
        recoveries: RecoveryTracker,
        queue_blocks: Callable[[Int64Array], None],
        dismiss_blocks: Callable[[Int64Array], None],
    ) -> None:
        self._recoveries = recoveries
        self._queue_blocks = queue_blocks
        self._dismiss_blocks = dismiss_blocks
        self._candidates = NO_ADDRESSES
        self._has_pass_ended = asyncio.Event()
        self._environment = environment
        self._faults = environment.faults
        self._spec = environment.context.spec
        self._mismatches: list[_Mismatch] = []
        self._healed_seconds: dict[int, float] = {}  # by server: the last read that found a heal

    def watch_mismatch(
        self, servers: Servers, found: Observation, is_wrong: BoolArray, generation_seconds: float
    ) -> None:
        """Watch the blocks of `found` that are stale or absent on some copies and right on one."""
        for server in itertools.compress(servers, map(np.any, is_wrong)):
            self._recoveries.record_finding(server)
        is_healable = ((found.contents >= 0) | (found.contents == MISSING)).all(axis=0)
        is_healable &= found.history.is_quiescent & ~found.select_illegal().all(axis=0)
        watched = self.list_addresses()
        is_healable &= ~np.isin(found.addresses, watched)
        is_healable &= np.cumsum(is_healable) <= _MAX_WATCHED_BLOCKS - len(watched)
        if not is_healable.any() or len(self._mismatches) >= _MAX_WATCHED_MISMATCHES:
            return
        now, is_wrong = self._faults.get_time(), is_wrong[:, is_healable]
        wrong_servers = np.array(servers)[np.logical_or.reduce(is_wrong, axis=1)].tolist()
        origins = (
            self._faults.health.get_last_fault_end(wrong_servers),
            generation_seconds,
            now - self._spec.contract.heal_window,
        )
        observation = found.select_blocks(is_healable).drop_bytes()
        self._queue_blocks(observation.addresses)
        origin_seconds = next(filter(math.isfinite, origins))
        self._mismatches.append(_Mismatch(servers, observation, is_wrong, origin_seconds, now, now))

    def list_addresses(self) -> Int64Array:
        return merge_addresses([item.observation.addresses for item in self._mismatches])

    def add_candidates(self, addresses: Int64Array) -> None:
        self._candidates = merge_addresses([self._candidates, addresses])
        self._has_pass_ended.set()

    def get_wait_deadline(self) -> float:
        """Return until when the final audit waits for a mismatch to heal."""
        latest = max((item.progress_seconds for item in self._mismatches), default=-math.inf)
        return latest + get_late_heal_wait(self._spec)

    async def run(self) -> NoReturn:
        lifetime = get_late_heal_lifetime(self._spec)
        while True:
            await self._has_pass_ended.wait()
            self._has_pass_ended.clear()
            now, candidates, self._candidates = (
                self._faults.get_time(),
                self._candidates,
                NO_ADDRESSES,
            )
            await gather_results(
                self._confirm_heal(item)
                for item in (list(self._mismatches) if len(candidates) else [])
                if np.isin(item.observation.addresses, candidates, assume_unique=True).any()
            )
            self._mismatches = [
                item
                for item in self._mismatches
                if item.is_wrong.size
                and now < item.reported_seconds + lifetime
                and not self._has_new_fault(item)
            ]

    def _has_new_fault(self, mismatch: _Mismatch) -> bool:
        """The recovery from another fault can repair a copy that would never have healed."""
        return self._faults.health.get_last_fault_end(mismatch.servers) > mismatch.reported_seconds

    async def _confirm_heal(self, mismatch: _Mismatch) -> None:
        with contextlib.suppress(SourceError, RpcError):
            is_healed, is_overwritten = await self._read_again(mismatch.observation)
            is_overwritten |= self._environment.client_reads.select_read_since(
                mismatch.observation.addresses, mismatch.reported_seconds
            )
            is_healed &= ~is_overwritten
            now = self._faults.get_time()
            if is_healed.any():  # the report of thousands of findings takes seconds
                self._healed_seconds |= dict.fromkeys(mismatch.list_wrong_servers(), now)
            if is_healed.any() and not self._has_new_fault(mismatch):
                await self._environment.reporter.report_replicas(
                    mismatch.servers,
                    mismatch.observation.select_blocks(is_healed),
                    mismatch.is_wrong[:, is_healed],
                    heal_seconds=now - mismatch.origin_seconds,
                )
                mismatch.progress_seconds = now
            is_kept, servers = ~is_healed & ~is_overwritten, set(mismatch.list_wrong_servers())
            self._dismiss_blocks(mismatch.observation.addresses[~is_kept])
            mismatch.observation = mismatch.observation.select_blocks(is_kept)
            mismatch.is_wrong = mismatch.is_wrong[:, is_kept]
            if is_healed.any():
                wrong_servers = (item.list_wrong_servers() for item in self._mismatches)
                for server in servers.difference(*wrong_servers):
                    self._recoveries.record_late_heal(server, self._healed_seconds[server])

    async def _read_again(self, first: Observation) -> tuple[BoolArray, BoolArray]:
        """Mark the blocks that are now right on all copies, and those that were written again."""
        environment, addresses = self._environment, first.addresses
        is_healed, is_overwritten = np.zeros((2, len(addresses)), np.bool_)
        located = await environment.locator.locate_blocks(addresses)
        for extent_map in located.split_by_copy_count():
            plan, is_held = (
                environment.plan_sources(extent_map),
                extent_map.extent_group.contains(addresses),
            )
            result = await environment.observe_blocks(
                plan, Ranges.from_addresses(addresses[is_held]), first.end_positions
            )
            assert result.first is not None
            is_overwritten[is_held] = ~result.first.history.is_quiescent
            if plan.copy_count >= self._spec.contract.replica_count:
                is_healed[is_held] = ~result.first.select_suspects()
        return is_healed & ~is_overwritten, is_overwritten
