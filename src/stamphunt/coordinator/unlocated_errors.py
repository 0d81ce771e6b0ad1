"""Estimates the failures on healthy replica sets of a store whose placement is only sampled.

During any server's fault, the relays cannot tell which calls it reaches. So the coordinator asks
the store for the servers of a few failed calls, and takes them for the others.
"""

import asyncio
import random
from collections.abc import Collection
from typing import NoReturn

import numpy as np

from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.extent_state import ExtentState
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView
from stamphunt.targets.placement_cache import PlacementCache
from stamphunt.targets.placement_client import PlacementUnavailableError
from stamphunt.workload.controller import LoadController
from stamphunt.workload.messages import UnlocatedOutcomes
from stamphunt.workload.planner.fault_policy import REPORT_DELAY_SECONDS

_INTERVAL_SECONDS = 1.0
_IDLE_SECONDS_PER_QUERY_SECOND = 4
_SAMPLE_SIZE = 8  # of each query


class UnlocatedErrors:
    def __init__(self, spec: RunSpec, placement: PlacementCache, faults: FaultView) -> None:
        self._spec = spec
        self._placement = placement
        self._faults = faults
        self._random = random.Random(spec.scenario.seed)
        self.error_count = 0.0  # of blocks on healthy replica sets
        self.call_count = 0.0  # the same with the successes

    async def run(self, controller: LoadController) -> NoReturn:
        begin_seconds = self._faults.get_time()
        while True:
            end_seconds = self._faults.get_time()
            reports, controller.new_unlocated = controller.new_unlocated, []
            await self.add_reports(reports, begin_seconds)
            begin_seconds, query_seconds = end_seconds, self._faults.get_time() - end_seconds
            await asyncio.sleep(_INTERVAL_SECONDS + _IDLE_SECONDS_PER_QUERY_SECOND * query_seconds)

    async def add_reports(
        self, reports: list[tuple[UnlocatedOutcomes, list[int]]], begin_seconds: float
    ) -> None:
        """`reports` have arrived since `begin_seconds`, each with the servers that were excused.

        If their failures cannot be located, their successes do not count either.
        """
        failed = [item for item in reports if item[0].counts.failed_count]
        weights = [outcomes.counts.failed_count for outcomes, _ in failed]
        sample = self._random.choices(failed, weights, k=_SAMPLE_SIZE) if failed else []
        if not reports or self._placement.has_table:  # an inexact table cannot locate a block
            return
        addresses = [
            [start + i for start, count in outcomes.failed_ranges for i in range(count)]
            for outcomes, _ in sample
        ]
        try:
            flat = np.array([item for call in addresses for item in call], np.int64)
            locations = iter(await self._placement.locate_addresses(flat) if sample else [])
        except PlacementUnavailableError:
            return
        for call, (_, excused_servers) in zip(addresses, sample, strict=True):
            extents = [next(locations) for _ in call]
            servers = {server for extent in extents for server in extent.servers}
            is_located = all(
                extent.state != ExtentState.UNKNOWN
                and len(extent.servers) >= max(self._spec.contract.replica_count, 1)
                for extent in extents
            )
            is_healthy = is_located and servers.isdisjoint(excused_servers)
            if is_healthy and not self._had_disturbance(servers, begin_seconds):
                self.error_count += sum(weights) / _SAMPLE_SIZE
                self.call_count += sum(weights) / _SAMPLE_SIZE
        for outcomes, excused_servers in reports:
            self.call_count += self._estimate_healthy_successes(outcomes.counts, excused_servers)

    def _had_disturbance(self, servers: Collection[int], report_seconds: float) -> bool:
        """Return whether `servers` had a fault or a long stall since a reported call began."""
        health, timeout = self._faults.health, self._spec.scenario.workload.operation_timeout
        begin_seconds = report_seconds - REPORT_DELAY_SECONDS - timeout
        now = self._faults.get_time()
        stall_seconds = health.compute_deadline(servers, begin_seconds, now - begin_seconds) - now
        return health.get_last_fault_end(servers) > begin_seconds or stall_seconds > timeout / 2

    def _estimate_healthy_successes(self, counts: OutcomeCounts, excused: list[int]) -> float:
        """Assume that an extent's servers are independent draws."""
        fraction = max(1 - len(excused) / len(self._spec.server_names), 0.0)
        success_count = counts.call_count - counts.failed_count
        return success_count * fraction**self._spec.contract.replica_count
