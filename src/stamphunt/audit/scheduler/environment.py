"""What all parts of the audit in the coordinator share."""

import math
from dataclasses import dataclass
from functools import cache

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from stamphunt.audit.evidence.reporter import Reporter
from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.locator import Locator
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.scheduler.worker_pool import WorkerPool
from stamphunt.audit.scope import Ranges
from stamphunt.audit.worker.judges import Judges
from stamphunt.audit.worker.protocol import ComparisonRequest, ComparisonResult
from stamphunt.audit.worker.sources import Source, SourcePlan
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext

FloatArray = NDArray[np.float64]

_MAX_QUEUE_DEPTH = 4  # for a list of blocks


class Generation(Struct, frozen=True):
    positions: list[int]  # by shard
    seconds: float  # run seconds, read after it was taken


@dataclass(frozen=True, kw_only=True)
class AuditEnvironment:
    context: NodeContext
    faults: FaultView
    judges: Judges
    locator: Locator
    workers: WorkerPool
    reporter: Reporter
    route_count: int  # the clients 0 to `route_count - 1` cover every host and mount

    async def take_generation(self) -> Generation:
        return Generation(await self.judges.take_generation(), self.faults.get_time())

    def compute_window_end(self, servers: Servers | None, start_seconds: float) -> float:
        """Return when a heal window from `start_seconds` ends, with the stalls known so far."""
        window = self.context.spec.contract.heal_window
        return self.faults.health.compute_deadline(servers, start_seconds, window)

    def compute_due_times(
        self, extent_map: ExtentMap, start_seconds: float = -math.inf, ended_only: bool = False
    ) -> FloatArray:
        """Return from when each member may be compared: infinity during a fault.

        `start_seconds` is the time of the start generation. With `ended_only`, open faults do not
        count, and neither does the start generation where no replica is read.
        """
        history, health = self.locator.history, self.faults.health

        @cache
        def compute_due_time(servers: Servers) -> float:
            healed_seconds = health.get_heal_deadline(servers or None, ended_only)
            if ended_only and not servers:
                return healed_seconds
            return max(healed_seconds, self.compute_window_end(servers or None, start_seconds))

        times = np.array([compute_due_time(item.servers) for item in extent_map.locations])
        if history.shortages:
            for index, member in enumerate(extent_map.units.members.tolist()):
                if member in history.shortages:
                    location = extent_map.locations[index]
                    deadline = history.get_heal_deadline(member, location, ended_only)
                    times[index] = max(times[index], deadline)
        return times

    def plan_sources(self, extent_map: ExtentMap, client_index: int | None = None) -> SourcePlan:
        """Read from the servers of `extent_map`, or back through the client `client_index`."""
        if client_index is None:
            return SourcePlan.from_servers(self.locator.registry, extent_map)
        source = Source.from_client(client_index, self.context.spec.get_node_count("client"))
        return SourcePlan(extent_map, [source], is_read_back=True)

    async def observe_blocks(
        self, plan: SourcePlan, ranges: Ranges, start_positions: list[int]
    ) -> ComparisonResult:
        """Read and judge every block of `ranges`. Only a read-back may end early."""
        options = ScanOptions(
            queue_depth=min(len(ranges), _MAX_QUEUE_DEPTH),
            keep_invalid_bytes=True,
            may_end_early=plan.is_read_back,
            reads_single_blocks=True,
        )
        return await self.workers.run_comparison(
            ComparisonRequest(plan, ranges, start_positions, options, returns_all_blocks=True)
        )
