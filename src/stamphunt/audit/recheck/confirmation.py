"""Gives the queues' overdue blocks to `Comparator`, which also decides for the final audit."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Iterable, Set
from dataclasses import replace
from typing import NoReturn

import numpy as np

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.recheck.due_blocks import DueBlocks
from stamphunt.audit.recheck.protocol import OverdueOffer
from stamphunt.audit.scheduler.comparator import Comparator, ComparisonOutcome, UndecidedBlocks
from stamphunt.audit.scheduler.environment import (
    AuditEnvironment,
    Generation,
    visit_readable_extents,
)
from stamphunt.audit.scope import NO_ADDRESSES, Ranges, merge_addresses
from stamphunt.audit.worker.protocol import ComparisonRequest
from stamphunt.audit.worker.sources import SourceError
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_MAX_BLOCKS = 1 << 16  # overdue, and undecided
# A comparison waits for the judges after its reads, and they can wait 12 s for a silent host.
_MAX_CONCURRENT_ROUNDS = 24
_MAX_ROUND_WAIT_SECONDS = 0.5  # then the next round starts beside it


class OverdueBlocks:
    def __init__(
        self,
        environment: AuditEnvironment,
        comparator: Comparator,
        dismiss_blocks: Callable[[Int64Array], None],
    ) -> None:
        self._environment = environment
        self._comparator = comparator
        self._dismiss_blocks = dismiss_blocks
        self._due_blocks = DueBlocks()
        self._unread_servers: dict[int, list[int]] = {}  # by due block with a wrong copy
        self._silent_servers: set[int] = set()  # of the offers since the last round
        self._undecided: list[UndecidedBlocks] = []
        self._running_addresses = NO_ADDRESSES
        self._has_pass_ended = asyncio.Event()
        self.have_calls_ended = False  # until then, only its write fence settles an unknown write

    def add_blocks(
        self, addresses: Int64Array, generation: Generation, offer: OverdueOffer
    ) -> None:
        """`addresses` are those of `offer` for which `generation` is a heal window old."""
        self._due_blocks.add_blocks(addresses, generation)
        self._silent_servers.update(offer.silent_servers)
        self._unread_servers |= dict.fromkeys(
            offer.partly_read_addresses.tolist(), offer.unread_servers
        )

    def start_round(self) -> None:
        """Call after each pass of a queue."""
        self._has_pass_ended.set()

    async def run(self) -> NoReturn:
        slots = asyncio.Semaphore(_MAX_CONCURRENT_ROUNDS)
        self._running_addresses = NO_ADDRESSES
        async with asyncio.TaskGroup() as group:
            while True:
                await slots.acquire()
                await self._has_pass_ended.wait()
                self._has_pass_ended.clear()
                task = group.create_task(self._run_round())
                task.add_done_callback(lambda _: slots.release())
                await asyncio.wait([task], timeout=_MAX_ROUND_WAIT_SECONDS)
        raise AssertionError("the loop ends only with an exception")

    async def _run_round(self) -> None:
        """A block is in one round at a time. The queues offer it again if that decides nothing."""
        undecided = [item.observation.addresses for item in self._undecided]
        self._due_blocks.remove_blocks(merge_addresses([self._running_addresses, *undecided]))
        groups = self._due_blocks.take_blocks(max(_MAX_BLOCKS - len(self._running_addresses), 0))
        due_items = self._take_due_items()
        unread_servers, self._unread_servers = self._unread_servers, {}
        silent_servers, self._silent_servers = self._silent_servers, set()
        parts = [addresses for addresses, _ in groups]
        taken = merge_addresses([*parts, *(item.observation.addresses for item in due_items)])
        self._running_addresses = merge_addresses([self._running_addresses, taken])
        calls = [self._recheck_blocks(due_items)]
        for addresses, generation in groups:
            calls.append(self._confirm_blocks(addresses, generation, silent_servers))
            if partly_read := sorted(unread_servers.keys() & addresses.tolist()):
                servers = {server for address in partly_read for server in unread_servers[address]}
                calls.append(
                    self._confirm_single_copies(np.array(partly_read), generation, servers)
                )
        try:
            await _run_comparisons(calls)
        finally:
            self._running_addresses = np.setdiff1d(self._running_addresses, taken, True)

    async def _confirm_blocks(
        self, addresses: Int64Array, generation: Generation, silent_servers: Set[int] = frozenset()
    ) -> None:
        """Only the extents of `silent_servers` wait for the timeouts of their scanners."""
        environment = self._environment
        due_extents = await environment.locate_due_extents(addresses, generation)
        if (is_unplaced := due_extents.count_copies() == 0).any():  # RedundancyWatch has these
            extent_group = due_extents.extent_group.select_extents(is_unplaced)
            self._dismiss_blocks(addresses[extent_group.contains(addresses)])

        async def compare_extents(extent_map: ExtentMap) -> None:
            held = addresses[extent_map.extent_group.contains(addresses)]
            outcome = await self._compare_blocks(extent_map, held, generation)
            self._apply_outcome(outcome, held)
            if len(outcome.void_addresses):
                await self._confirm_single_copies(outcome.void_addresses, generation, set())

        async def confirm_extents(extent_map: ExtentMap) -> None:
            if failed_servers := await visit_readable_extents(extent_map, compare_extents):
                unread = _select_server_blocks(extent_map, addresses, failed_servers)
                await self._confirm_single_copies(unread, generation, failed_servers)

        is_silent = _mark_server_extents(due_extents, silent_servers)
        parts = map(due_extents.select_extents, (~is_silent, is_silent))
        await _run_comparisons(map(confirm_extents, parts))

    async def _confirm_single_copies(
        self, addresses: Int64Array, generation: Generation, excluded_servers: set[int]
    ) -> None:
        """Report the copies that are wrong by themselves, although a peer is silent or moving.

        This dismisses no block, because its other copies still have to be compared.
        """
        locator = self._environment.locator
        listed = await locator.query_locations(
            (await locator.locate_blocks(addresses)).extent_group
        )

        async def compare_extents(extent_map: ExtentMap) -> None:
            held = addresses[extent_map.extent_group.contains(addresses)]
            await self._compare_blocks(extent_map, held, generation, listed)

        readable = listed.remove_servers(excluded_servers.__contains__)
        if failed_servers := await visit_readable_extents(readable, compare_extents):
            unread = _select_server_blocks(readable, addresses, failed_servers)
            await self._confirm_single_copies(unread, generation, excluded_servers | failed_servers)

    async def _compare_blocks(
        self,
        extent_map: ExtentMap,
        addresses: Int64Array,
        generation: Generation,
        listed: ExtentMap | None = None,
    ) -> ComparisonOutcome:
        plan, ranges = self._environment.plan_sources(extent_map), Ranges.from_addresses(addresses)
        request = ComparisonRequest(
            plan, ranges, generation.positions, ScanOptions(), reads_twice=True
        )
        return await self._comparator.compare_blocks(request, generation, listed=listed)

    def _take_due_items(self) -> list[UndecidedBlocks]:
        """A fault voids an observation's heal window. The queues then offer its blocks again."""
        now, items, self._undecided = self._environment.faults.get_time(), self._undecided, []
        times = list(map(self._comparator.get_recheck_time, items))
        self._undecided += [
            item for item, time in zip(items, times, strict=True) if now < time < math.inf
        ]
        return [item for item, time in zip(items, times, strict=True) if time <= now]

    async def _recheck_blocks(self, items: list[UndecidedBlocks]) -> None:
        for item in items:
            deadline = math.inf
            if self.have_calls_ended:
                deadline = self._comparator.compute_unfenced_deadline(item, hosts=None)
            with contextlib.suppress(SourceError):
                outcome = await self._comparator.recheck_blocks(item, deadline)
                self._apply_outcome(outcome, item.observation.addresses)

    def _apply_outcome(self, outcome: ComparisonOutcome, compared: Int64Array) -> None:
        """A block that is right but being written is queued again by that write.

        The queue may have got that write or its fence already, so unequal copies stay in it.
        """
        decided = np.setdiff1d(compared, outcome.void_addresses, True)
        if undecided := outcome.undecided:
            observation = undecided.observation
            unequal = observation.addresses[observation.select_recent_disagreements()]
            decided = np.setdiff1d(decided, unequal, True)
            suspects = observation.select_blocks(observation.select_suspects())
            decided = np.setdiff1d(decided, suspects.addresses, True)
            count = sum(len(item.observation.addresses) for item in self._undecided)
            if len(suspects.addresses) and count < _MAX_BLOCKS:
                extent_map = undecided.extent_map.select_holding(suspects.addresses)
                self._undecided.append(
                    replace(undecided, observation=suspects, extent_map=extent_map)
                )
        self._due_blocks.remove_blocks(decided)
        self._dismiss_blocks(decided)


async def _run_comparisons(calls: Iterable[Awaitable[None]]) -> None:
    """An RpcError of one of `calls` must not cancel those that have already read their copies."""
    for error in await asyncio.gather(*calls, return_exceptions=True):
        if isinstance(error, RpcError):
            logger.info("cannot confirm the overdue blocks: %s", error)
        elif error is not None:
            raise error


def _mark_server_extents(extent_map: ExtentMap, servers: Set[int]) -> BoolArray:
    return extent_map.mark_extents(lambda _, location: not servers.isdisjoint(location.servers))


def _select_server_blocks(
    extent_map: ExtentMap, addresses: Int64Array, servers: set[int]
) -> Int64Array:
    """Return the `addresses` that have a copy on one of `servers` in `extent_map`."""
    mask = _mark_server_extents(extent_map, servers)
    return addresses.compress(extent_map.extent_group.select_extents(mask).contains(addresses))
