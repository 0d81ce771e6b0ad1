"""Reads blocks from the scanners of their servers, or through one client."""

import asyncio
import contextlib
import secrets
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec import Struct, field

from stamphunt.audit import protocol
from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.protocol import ContentsRequest, Handle, ScanOptions, ScanRequest
from stamphunt.audit.scope import Ranges, Scope
from stamphunt.audit.worker.judges import TrafficCounter
from stamphunt.model.arrays import Int64Array
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.server_registry import ServerRegistry
from stamphunt.transport.method import Method, Request, Response, RpcError
from stamphunt.transport.task_set import TaskSet

_TIMEOUT_SECONDS = protocol.POLL_SECONDS + 8.0
_MAX_IDLE_SECONDS = 120.0  # longer than GlusterFS blocks a call for a paused brick
_MAX_KEPT_BYTES = 48 << 20
_MAX_QUEUE_DEPTH = 4  # for a list of blocks
_SOURCE_BITS = 20

_cancellations = TaskSet()


class SourceError(Exception):
    """A source gave no result. The message names it."""

    def __init__(self, message: str, source_index: int) -> None:
        super().__init__(message)
        self.source_index = source_index


class Source(Struct, frozen=True, array_like=True):
    index: int  # of a server or a client
    process: str | None  # None for a server that no scanner can read
    name: str  # for people

    @classmethod
    def from_server(cls, registry: ServerRegistry, index: int) -> "Source":
        scanner = registry.get_scanner_index(index)
        process = None if scanner is None else ProcessKind.SCANNER.get_name(scanner)
        return cls(index, process, registry.get_name(index))

    @classmethod
    def from_client(cls, client_index: int, host_count: int) -> "Source":
        host = client_index % host_count
        return cls(client_index, ProcessKind.BULK.get_name(host), f"client host {host}")


class SourcePlan(Struct, array_like=True):
    """Who reads which extents. Without `is_read_back`, all of them have equally many copies."""

    extent_map: ExtentMap
    sources: list[Source]  # every server of `extent_map`, or one client
    is_read_back: bool = False

    @classmethod
    def from_servers(cls, registry: ServerRegistry, extent_map: ExtentMap) -> "SourcePlan":
        servers = sorted({server for item in extent_map.locations for server in item.servers})
        return cls(extent_map, [Source.from_server(registry, server) for server in servers])

    @property
    def copy_count(self) -> int:
        return 1 if self.is_read_back else len(self.extent_map.locations[0].servers)


class ReadStatistics(Struct, array_like=True):
    traffic: TrafficCounter = field(default_factory=TrafficCounter)
    read_bytes: dict[int, int] = field(default_factory=Counter)  # by source index
    sources_without_holes: set[int] = set()  # their file systems report holes as data


@dataclass(frozen=True)
class BlockContents:
    """What the sources hold at some addresses. `contents` has one row per copy."""

    contents: Int64Array
    invalid_bytes: list[dict[int, bytes]]  # by row and address
    read_counts: Int64Array  # the blocks that all sources together read, by extent
    file_defects: dict[int, int]  # as in `protocol.Contents`

    def get_invalid_bytes(self, column: int, address: int) -> dict[int, bytes]:
        """Return, by content ID, the kept bytes of the block `address`, which is in `column`."""
        pairs = zip(self.contents[:, column].tolist(), self.invalid_bytes, strict=True)
        return {content: kept[address] for content, kept in pairs if address in kept}


def create_handle(slot: int | None = None) -> Handle:
    """Without `slot`, the handle replaces no other."""
    return Handle(-1 - secrets.randbits(42) if slot is None else slot, secrets.randbits(32))


class SourceGroup:
    """One scan at a time on each source of `plan`. A scan replaces the last one with its `slot`."""

    def __init__(
        self,
        context: NodeContext,
        plan: SourcePlan,
        statistics: ReadStatistics | None = None,
        slot: int | None = None,
    ) -> None:
        self._network = context.network
        self._plan = plan
        self._statistics = statistics or ReadStatistics()
        self._handle = create_handle(slot)
        self._extent_indexes = (
            {plan.sources[0].index: np.arange(len(plan.extent_map.locations))}
            if plan.is_read_back
            else plan.extent_map.group_by_server()
        )

    def get_handle(self, source: Source) -> Handle:
        """One scanner may read several servers."""
        return Handle(self._handle.slot << _SOURCE_BITS | source.index, self._handle.nonce)

    def get_holders(self, addresses: Int64Array) -> Int64Array:
        """Return the indexes of the sources that read `addresses`, one row per copy."""
        if self._plan.is_read_back:
            return np.full((1, len(addresses)), self._plan.sources[0].index)
        return self._plan.extent_map.get_holders(addresses)

    async def call_all(
        self, method: Method[Request, Response], create_request: Callable[[Source], Request]
    ) -> list[Response]:
        return await gather_results(
            self.call_source(source, method, create_request(source))
            for source in self._plan.sources
        )

    async def scan_ranges(self, ranges: Ranges, options: ScanOptions) -> int:
        """Return the address below which all sources have scanned their part of `ranges`."""
        try:
            return await self._wait_for_scans(ranges, options)
        except BaseException:
            # The reads of a read-back may repair a replica that is compared next.
            for source in self._plan.sources:
                _cancellations.start_task(self._cancel_scan(source))
            raise

    async def take_contents(self, addresses: Int64Array, end: int) -> BlockContents:
        """End the scans. `addresses` must ascend."""
        is_held = {
            source.index: holders == source.index
            for holders in [self.get_holders(addresses)]
            for source in self._plan.sources
        }
        replies = await self.call_all(
            protocol.GET_CONTENTS,
            lambda source: ContentsRequest(
                self.get_handle(source), addresses[is_held[source.index].any(axis=0)], end
            ),
        )
        copy_count = self._plan.copy_count
        result = BlockContents(
            np.empty((copy_count, len(addresses)), np.int64),
            [{} for _ in range(copy_count)],
            np.zeros(len(self._plan.extent_map.locations), np.int64),
            replies[0].file_defects,
        )
        free_bytes = _MAX_KEPT_BYTES
        for source, reply in zip(self._plan.sources, replies, strict=True):
            mask = is_held[source.index]
            result.contents.T[mask.T] = reply.contents
            result.read_counts[self._extent_indexes[source.index]] += reply.read_counts
            for address, data in reply.invalid_bytes.items():
                column = int(addresses.searchsorted(address))
                is_requested = column < len(addresses) and addresses[column] == address
                if is_requested and mask[:, column].any() and free_bytes >= len(data):
                    result.invalid_bytes[int(mask[:, column].argmax())][address] = data
                    free_bytes -= len(data)
        return result

    async def read_blocks(self, addresses: Int64Array) -> BlockContents:
        """Read the replicas of `addresses`, which must ascend."""
        depth = min(len(addresses), _MAX_QUEUE_DEPTH)
        options = ScanOptions(queue_depth=depth, keep_invalid_bytes=True)
        end = await self.scan_ranges(Ranges.from_addresses(addresses), options)
        return await self.take_contents(addresses, end)

    async def call_source(
        self, source: Source, method: Method[Request, Response], request: Request
    ) -> Response:
        if source.process is None:
            problem = "no machine of the cluster file has a server of its host"
            raise SourceError(f"{source.name} cannot be read: {problem}", source.index)
        try:
            response = await self._network.call(source.process, method, request, _TIMEOUT_SECONDS)
        except RpcError as error:
            raise SourceError(f"{source.name} cannot be read: {error}", source.index) from error
        self._statistics.traffic.add_call(request, response)
        return response

    async def _cancel_scan(self, source: Source) -> None:
        with contextlib.suppress(SourceError):  # then the scan expires
            await self.call_source(source, protocol.CANCEL_SCAN, self.get_handle(source))

    def _create_scan_request(
        self, source: Source, ranges: Ranges, options: ScanOptions
    ) -> ScanRequest:
        extent_map, indexes = self._plan.extent_map, self._extent_indexes[source.index]
        scope = Scope(ranges, extent_map.extent_group.select_extents(indexes))
        keys = [extent_map.locations[index].key for index in indexes.tolist()]
        keys = keys if any(keys) and not self._plan.is_read_back else []
        return ScanRequest(self.get_handle(source), scope, source.index, options, keys)

    async def _wait_for_scans(self, ranges: Ranges, options: ScanOptions) -> int:
        loop, sources = asyncio.get_running_loop(), self._plan.sources
        read_bytes = [0] * len(sources)
        deadlines = [loop.time() + _MAX_IDLE_SECONDS] * len(sources)
        statuses = await self.call_all(
            protocol.START_SCAN, lambda source: self._create_scan_request(source, ranges, options)
        )
        while True:
            for index, (source, status) in enumerate(zip(sources, statuses, strict=True)):
                if status.has_read_holes:
                    self._statistics.sources_without_holes.add(source.index)
                if byte_count := status.read_bytes - read_bytes[index]:
                    read_bytes[index] = status.read_bytes
                    self._statistics.read_bytes[source.index] += byte_count
                    deadlines[index] = loop.time() + _MAX_IDLE_SECONDS
                elif status.end is None and loop.time() > deadlines[index]:
                    message = f"{source.name} has read nothing for {_MAX_IDLE_SECONDS:g} s"
                    raise SourceError(message, source.index)
            ends = [status.end for status in statuses if status.end is not None]
            if len(ends) == len(statuses):
                return min(ends)
            # Polling also keeps the finished scans from expiring.
            statuses = await self.call_all(protocol.POLL_SCAN, self.get_handle)
