"""The auditor's view of scanners and read-back processes."""

import asyncio
import contextlib
import secrets
from collections.abc import Callable
from dataclasses import dataclass

from stamphunt.audit import protocol
from stamphunt.audit.protocol import (
    Contents,
    ContentsRequest,
    Handle,
    PollRequest,
    ScanRequest,
    ScanStatus,
)
from stamphunt.audit.scope import Ranges, Scope, Units
from stamphunt.audit.worker.judges import TrafficCounter
from stamphunt.model.arrays import Int64Array
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.run import RunSpec
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import Method, Request, Response, RpcError
from stamphunt.transport.network import Network
from stamphunt.transport.task_set import TaskSet

_TIMEOUT_SECONDS = 8.0  # in addition to the wait for a scan
_STALL_SECONDS = 120.0  # longer than GlusterFS blocks a call for a paused brick

_cancellations = TaskSet()


class SourceError(Exception):
    """A source gave no result. The message names it."""


@dataclass(frozen=True)
class Source:
    process: str
    name: str  # for people

    @classmethod
    def from_server(cls, spec: RunSpec, index: int) -> "Source":
        return cls(ProcessKind.SCANNER.get_name(index), spec.server_names[index])

    @classmethod
    def from_host(cls, index: int) -> "Source":
        return cls(ProcessKind.BULK.get_name(index), f"client host {index}")


def create_handle(slot: int | None = None) -> Handle:
    """Without `slot`, the handle replaces no other."""
    return Handle(-1 - secrets.randbits(62) if slot is None else slot, secrets.randbits(32))


@dataclass
class SourceGroup:
    """Sources that read the same blocks at the same time."""

    network: Network
    sources: list[Source]
    traffic: TrafficCounter | None = None
    on_read: Callable[[Source, int], None] = lambda source, byte_count: None
    is_read_back: bool = False
    poll_seconds: float = protocol.POLL_SECONDS

    async def call(
        self, source: Source, method: Method[Request, Response], request: Request
    ) -> Response:
        is_poll = isinstance(request, PollRequest)
        timeout = _TIMEOUT_SECONDS + (self.poll_seconds if is_poll else protocol.POLL_SECONDS)
        try:
            response = await self.network.call(source.process, method, request, timeout)
        except RpcError as error:
            raise SourceError(f"{source.name} cannot be read: {error}") from error
        if self.traffic:
            self.traffic.add_call(request, response)
        return response

    async def call_all(self, method: Method[Request, Response], request: Request) -> list[Response]:
        return await gather_results(self.call(source, method, request) for source in self.sources)

    async def scan(self, request: ScanRequest) -> int:
        """Return the address below which all sources have scanned."""
        try:
            return await self._wait_for_scan(request)
        except BaseException:
            # A batch can take minutes, and its reads may repair a replica that is compared next.
            for source in self.sources:
                _cancellations.start_task(self._cancel_scan(source, request.handle))
            raise

    async def _cancel_scan(self, source: Source, handle: Handle) -> None:
        with contextlib.suppress(SourceError):  # then the scan expires
            await self.call(source, protocol.CANCEL_SCAN, handle)

    async def _wait_for_scan(self, request: ScanRequest) -> int:
        loop = asyncio.get_running_loop()
        previous = [ScanStatus(0, None)] * len(self.sources)
        deadlines = [loop.time() + _STALL_SECONDS] * len(self.sources)
        statuses = await self.call_all(protocol.START_SCAN, request)
        while True:
            for index, (source, status) in enumerate(zip(self.sources, statuses, strict=True)):
                if byte_count := status.read_bytes - previous[index].read_bytes:
                    self.on_read(source, byte_count)
                    deadlines[index] = loop.time() + _STALL_SECONDS
                elif status.end is None and loop.time() > deadlines[index]:
                    raise SourceError(f"{source.name} has read nothing for {_STALL_SECONDS:g} s")
            ends = [status.end for status in statuses if status.end is not None]
            if len(ends) == len(statuses):
                return min(ends)
            # Polling also keeps the finished scans from expiring.
            poll = PollRequest(request.handle, self.poll_seconds)
            previous, statuses = statuses, await self.call_all(protocol.POLL_SCAN, poll)

    async def read_blocks(self, addresses: Int64Array, units: Units) -> list[Contents]:
        """Read `addresses`, which must ascend, and return the result of each source."""
        handle = create_handle()
        scope = Scope(Ranges.from_addresses(addresses), units)
        await self.scan(ScanRequest(handle, scope, False, min(len(addresses), 4), True))
        return await self.call_all(protocol.GET_CONTENTS, ContentsRequest(handle, addresses, True))
