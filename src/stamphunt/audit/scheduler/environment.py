"""What all parts of the audit in the coordinator share."""

import logging
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import cache

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from stamphunt.audit.evidence.reporter import Reporter
from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.locator import Locator
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.scheduler.client_reads import ClientReadTimes
from stamphunt.audit.scheduler.worker_pool import WorkerPool
from stamphunt.audit.scope import Ranges
from stamphunt.audit.worker.judges import Judges
from stamphunt.audit.worker.protocol import ComparisonRequest, ComparisonResult
from stamphunt.audit.worker.sources import Source, SourceError, SourcePlan
from stamphunt.model.placement import LocatedExtent
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext

logger = logging.getLogger(__name__)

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
    client_reads: ClientReadTimes
    is_checker_unavailable: Callable[[], bool]
    get_killed_call_deadline: Callable[[], float]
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
        """Return from when each extent may be compared: infinity during a fault.

        `start_seconds` is the time of the start generation. With `ended_only`, open faults do not
        count, and neither does the start generation where no replica is read.
        """
        arrivals, health = self.locator.arrivals, self.faults.health

        @cache
        def compute_due_time(servers: Servers) -> float:
            healed_seconds = health.get_heal_deadline(servers or None, ended_only)
            if ended_only and not servers:
                return healed_seconds
            return max(healed_seconds, self.compute_window_end(servers or None, start_seconds))

        times = np.array([compute_due_time(item.servers) for item in extent_map.locations])
        # The store does not say where it will put a missing copy, so any server's fault counts.
        for index in np.flatnonzero(extent_map.mark_extents(self._has_shortage)).tolist():
            times[index] = max(times[index], health.get_heal_deadline(None, ended_only))
            shortage = arrivals.get_shortage(extent_map.extent_group.numbers.item(index))
            if shortage and not ended_only:
                since_seconds = max(shortage.seconds, start_seconds)
                times[index] = max(times[index], self.compute_window_end(None, since_seconds))
        return times

    async def refresh_faults(self, extent_map: ExtentMap) -> None:
        """Bring up to date the faults and stalls on which the deadlines of `extent_map` depend."""
        if extent_map.mark_extents(self.locator.arrivals.involves_other_servers).any():
            return await self.faults.refresh()
        return await self.faults.refresh(set(extent_map.group_by_server()))

    def _has_shortage(self, extent: int, _: LocatedExtent) -> bool:
        return self.locator.arrivals.get_shortage(extent) is not None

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


async def visit_readable_extents(
    extent_map: ExtentMap, compare_extents: Callable[[ExtentMap], Awaitable[None]]
) -> set[int]:
    """Compare all but the extents of servers that fail, and return those servers."""
    parts, failed_servers = list(extent_map.split_by_copy_count()), set()
    while parts:
        try:
            await compare_extents(part := parts.pop())
        except SourceError as error:
            logger.info("%s", error)
            mask = [error.source_index not in item.servers for item in part.locations]
            parts += part.select_extents(np.array(mask)).split_by_copy_count()
            failed_servers.add(error.source_index)
    return failed_servers
