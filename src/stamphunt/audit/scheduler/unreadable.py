"""Decides whether blocks whose read-back fails are lost to all clients.

One client's error may come from its own host, and any store fails reads for a moment. So the
blocks must fail through several routes, again and again, while those routes can use the store.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable
from functools import partial, reduce

import numpy as np

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.scheduler.comparator import Comparator, ComparisonOutcome
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scope import NO_ADDRESSES, Ranges
from stamphunt.audit.worker.observation import Observation
from stamphunt.audit.worker.protocol import ComparisonRequest
from stamphunt.audit.worker.sources import SourceError
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import UNREADABLE, WRITER_LIMIT, make_stamp
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.findings import FindingKind
from stamphunt.model.layout import make_address
from stamphunt.model.placement import ExtentState
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.shared_call import SharedCall
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets import control_protocol
from stamphunt.targets.control_protocol import Probe, call_any
from stamphunt.transport.method import RpcError

_MAX_ROUTES = 8
_MIN_ROUTES = 2
_MIN_ROUNDS = 3
_ROUND_PAUSE_SECONDS = 0.25
_MIN_FAILING_SECONDS = 3.0
_MAX_FAILING_SECONDS = 60.0  # longer than the failover timeouts of the built-in adapters' stores
_PROBE_TIMEOUT_SECONDS = 10.0
_PROBE_BLOCK_COUNT = 3  # spread over the probe file, because some of its extents may be lost too
_SCAN_OPTIONS = ScanOptions(keep_invalid_bytes=True, may_end_early=True, reads_single_blocks=True)


class UnreadableBlockCheck:
    def __init__(self, environment: AuditEnvironment, comparator: Comparator) -> None:
        self._environment = environment
        self._comparator = comparator
        self._faults = environment.faults
        self._spec = environment.context.spec
        self._routes = range(min(environment.route_count, _MAX_ROUTES))
        self._probes = [SharedCall(partial(self._probe_route, route)) for route in self._routes]
        self._probe_sequences = itertools.count(1)
        self.has_proven_loss = False
        self.has_stopped_read_back = False  # the verdict is `fail`, and each error takes long

    def stop_after_proven_loss(self) -> None:
        """End the read-back if unreadable blocks have already made the verdict `fail`."""
        waived_kinds = {waiver.kind for waiver in self._spec.scenario.waivers}
        if self.has_proven_loss and FindingKind.UNREADABLE_BLOCK not in waived_kinds:
            self.has_stopped_read_back = True

    async def resolve_blocks(
        self,
        extent_map: ExtentMap,
        addresses: Int64Array,
        generation: Generation,
        on_round: Callable[[], None],
    ) -> Int64Array:
        """Read `addresses` again, and return those that were read at last, or were reported."""
        resolved, failing = NO_ADDRESSES, addresses
        start_seconds, round_count = self._faults.get_time(), 0
        witnesses = set(self._routes)
        while True:
            outcomes = await self._read_through_routes(extent_map, failing, generation)
            witnesses.intersection_update(outcomes)
            if not outcomes:
                return resolved
            read = reduce(np.union1d, (_list_resolved(failing, item) for item in outcomes.values()))
            resolved = np.union1d(resolved, read)
            failed = _intersect_failures(list(outcomes.values()))
            if failed is None:
                return resolved
            failing, round_count = failed.addresses, 0 if len(read) else round_count + 1
            is_usable = await gather_results(self._probes[route]() for route in sorted(witnesses))
            witnesses = set(itertools.compress(sorted(witnesses), is_usable))
            is_lost = failed.history.is_quiet & ~failed.history.is_lost
            is_lost &= ~failed.history.select_possibly_zero()
            holding = extent_map.select_holding(failing)
            await self._faults.refresh()
            if (
                len(witnesses) < min(_MIN_ROUTES, len(self._routes))
                or self._environment.compute_due_times(holding).max() > start_seconds
                or not (is_lost.any() or self.has_proven_loss)
            ):
                return resolved
            on_round()
            if round_count >= _MIN_ROUNDS and self._has_failed_long_enough(holding, start_seconds):
                await self._report_loss(failed.select_blocks(is_lost), sorted(witnesses))
                return np.union1d(resolved, failing)
            await asyncio.sleep(_ROUND_PAUSE_SECONDS)

    def _has_failed_long_enough(self, extent_map: ExtentMap, start_seconds: float) -> bool:
        """An outage that nobody recorded gets a heal window too, unless the loss is evident."""
        seconds = min(
            max(self._spec.contract.heal_window, _MIN_FAILING_SECONDS), _MAX_FAILING_SECONDS
        )
        is_listed_as_lost = all(item.state == ExtentState.LOST for item in extent_map.locations)
        deadline = self._faults.health.compute_deadline(None, start_seconds, seconds)
        return self.has_proven_loss or is_listed_as_lost or self._faults.get_time() >= deadline

    async def _report_loss(self, lost: Observation, routes: list[int]) -> None:
        if len(lost.addresses):
            summary = (
                "After the heal window, every read of this acknowledged block failed through "
                f"{len(routes)} client route(s), although they could write and read other data."
            )
            await self._environment.reporter.report_read_back(routes[0], lost, summary)
        self.has_proven_loss = True

    async def _read_through_routes(
        self, extent_map: ExtentMap, addresses: Int64Array, generation: Generation
    ) -> dict[int, ComparisonOutcome]:
        """Return the outcomes of the routes whose host answers."""
        ranges, outcomes = Ranges.from_addresses(addresses), {}

        async def read_blocks(route: int) -> None:
            plan = self._environment.plan_sources(extent_map, route)
            request = ComparisonRequest(plan, ranges, generation.positions, _SCAN_OPTIONS)
            with contextlib.suppress(SourceError):
                outcomes[route] = await self._comparator.compare_blocks(request, generation)

        await gather_results(map(read_blocks, self._routes))
        return outcomes

    async def _probe_route(self, route: int) -> bool:
        """Return whether the route can write and read a block of the probe file, or a new file."""
        network, layout = self._environment.context.network, self._spec.layout
        hosts = [ProcessKind.BULK.get_name(route % self._spec.get_node_count("client"))]

        async def probe_block(number: int) -> bool:
            block = (layout.file_blocks - 1) * (number + 1) // _PROBE_BLOCK_COUNT
            address = make_address(layout.file_count, block)
            for stamp in make_stamp(WRITER_LIMIT - 1, next(self._probe_sequences)), None:
                probe, method = Probe(route, address, stamp), control_protocol.ACCESS_PROBE
                if (
                    await call_any(network, hosts, method, probe, _PROBE_TIMEOUT_SECONDS, 0)
                    == UNREADABLE
                ):
                    return False
            return True

        async def has_succeeded(probe: Awaitable[bool]) -> bool:
            with contextlib.suppress(RpcError, ConfigurationError):
                return await probe
            return False

        new_file = call_any(
            network, hosts, control_protocol.PROBE_NEW_FILE, route, _PROBE_TIMEOUT_SECONDS, 0
        )
        probes = [new_file, *map(probe_block, range(_PROBE_BLOCK_COUNT))]
        tasks = [asyncio.create_task(has_succeeded(probe)) for probe in probes]
        try:
            for next_result in asyncio.as_completed(tasks):
                if await next_result:
                    return True
            return False
        finally:
            for task in tasks:
                task.cancel()


def _list_resolved(addresses: Int64Array, outcome: ComparisonOutcome) -> Int64Array:
    return np.setdiff1d(addresses[addresses < outcome.result.end], outcome.list_open_addresses())


def _intersect_failures(outcomes: list[ComparisonOutcome]) -> Observation | None:
    """Return the blocks whose read failed in all of `outcomes`."""
    failures = [outcome.failed_reads for outcome in outcomes if outcome.failed_reads]
    if len(failures) < len(outcomes):
        return None
    common = reduce(np.intersect1d, (failure.addresses for failure in failures))
    return (
        failures[0].select_blocks(np.isin(failures[0].addresses, common)) if len(common) else None
    )
