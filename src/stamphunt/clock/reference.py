"""The reference clock: one history node's clock, on which the times of all hosts are compared.

The node is chosen by compare-and-swap. A successor on another machine starts a new epoch above
every time that its predecessor may return. A caller uses a reading only after it has confirmed
that the epoch was still the newest one, so the times in use never decrease in real time.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable

from msgspec import msgpack, structs

from stamphunt.clock import protocol as clock_protocol
from stamphunt.clock.machine import NANOSECONDS_PER_SECOND, MachineClock, create_machine_clock
from stamphunt.clock.protocol import ClockEpoch, ClockReading
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import ABSENT, MetadataUnavailableError
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RemoteError, RpcError

logger = logging.getLogger(__name__)

EPOCH_KEY = "history/clock"
FIRST_REFERENCE_TIME = 1000 * NANOSECONDS_PER_SECOND  # above every log position of format 1
# The clock outlasts an outage of the metadata store of half this duration. Each new epoch skips up
# to all of it, and positions have 55 bits: enough for 60,000 epochs.
_RESERVED_NANOSECONDS = 600 * NANOSECONDS_PER_SECOND
_RENEWAL_INTERVAL_SECONDS = 10.0
_PEER_TIMEOUT_SECONDS = 0.4
_CONFIRMATION_INTERVAL_SECONDS = 0.05  # all callers within it share one confirmation
_METADATA_DELAY_SECONDS = 0.03  # the history nodes usually answer sooner, and more cheaply


class ReferenceClock:
    def __init__(self, context: NodeContext, clock: MachineClock) -> None:
        self._context = context
        self._clock = clock
        self._epoch: ClockEpoch | None = None
        self._version: int | None = None  # of EPOCH_KEY; None before the first read
        self._is_reference = False
        self._last_time = 0
        self._election_lock = asyncio.Lock()
        self._confirmations: list[asyncio.Future[int]] = []
        self._has_confirmations = asyncio.Event()
        register = context.network.register
        register(clock_protocol.READ_CLOCK, lambda *_: self._read_clock(may_forward=True))
        register(clock_protocol.READ_OWN_CLOCK, lambda *_: self._read_clock(may_forward=False))
        register(clock_protocol.CONFIRM_EPOCH, lambda *_: self._queue_confirmation())
        register(clock_protocol.GET_KNOWN_EPOCH, lambda *_: self._get_known_epoch())

    async def run(self) -> None:
        await retry_until_available(self._load_epoch)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._answer_confirmations())
            while True:
                await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)
                if self._is_reference and (epoch := self._epoch):
                    remaining = epoch.limit - epoch.offset - self._clock.read_time()
                    if remaining < _RESERVED_NANOSECONDS // 2:
                        with contextlib.suppress(MetadataUnavailableError):
                            await self._claim_reference()

    def _read_own_clock(self) -> ClockReading | None:
        if not self._is_reference or self._epoch is None:
            return None
        now = self._clock.read_time() + self._epoch.offset
        if now == self._last_time and not self._epoch.is_only_clock:
            # A judge that has passed one generation would seem to have passed the next one.
            raise RemoteError(f"the clock of {self._context.name} has stopped")
        self._last_time = now
        return ClockReading(now, self._epoch) if now < self._epoch.limit else None

    def _read_clock(self, may_forward: bool) -> ClockReading | Awaitable[ClockReading]:
        return self._read_own_clock() or self._find_reference(may_forward)

    async def _find_reference(self, may_forward: bool) -> ClockReading:
        while (reading := self._read_own_clock()) is None:
            epoch, version = self._epoch, self._version
            is_remote = epoch is not None and epoch.node != self._context.index
            if epoch is not None and is_remote and may_forward:
                with contextlib.suppress(RpcError):
                    return await self._context.network.call(
                        ProcessKind.CLOCK.get_name(epoch.node),
                        clock_protocol.READ_OWN_CLOCK,
                        None,
                        _PEER_TIMEOUT_SECONDS,
                    )
            try:
                async with self._election_lock:
                    if self._version == version:
                        await self._load_epoch()
                    if self._version != version:
                        continue
                    if is_remote and not may_forward:
                        raise RemoteError(f"{self._context.name} is not the reference clock")
                    await self._claim_reference()
            except MetadataUnavailableError as error:
                raise RemoteError(f"cannot choose a reference clock: {error}") from error
        return reading

    async def _claim_reference(self) -> None:
        """Replace the loaded epoch, unless another node has done so."""
        epoch = create_successor(self._epoch, self._context.index, self._clock)
        version = await self._context.metadata.compare_and_swap(
            EPOCH_KEY, self._version or ABSENT, msgpack.encode(epoch)
        )
        if version is None:
            await self._load_epoch()
        elif version >= (self._version or ABSENT):
            if not self._is_reference:
                logger.info("serving the reference clock in epoch %d", epoch.number)
            self._epoch, self._version, self._is_reference = epoch, version, True

    async def _load_epoch(self) -> None:
        entry = await self._context.metadata.get(EPOCH_KEY)
        self._version = self._version or ABSENT
        if entry is not None and entry.version > self._version:
            self._epoch = msgpack.decode(entry.value, type=ClockEpoch)
            self._version, self._is_reference = entry.version, False

    def _get_known_epoch(self) -> int:
        if self._version is None:
            raise RemoteError(f"{self._context.name} has not read {EPOCH_KEY} yet")
        return self._epoch.number if self._epoch else 0

    def _queue_confirmation(self) -> asyncio.Future[int]:
        self._confirmations.append(asyncio.get_running_loop().create_future())
        self._has_confirmations.set()
        return self._confirmations[-1]

    async def _answer_confirmations(self) -> None:
        while await self._has_confirmations.wait():
            self._has_confirmations.clear()
            futures, self._confirmations = self._confirmations, []
            result = await self._find_newest_epoch()
            for future in futures:
                if future.done():
                    continue
                if isinstance(result, int):
                    future.set_result(result)
                else:
                    future.set_exception(result)
            await asyncio.sleep(_CONFIRMATION_INTERVAL_SECONDS)

    async def _find_newest_epoch(self) -> int | RemoteError:
        """Only history nodes start epochs. If one does not answer, the metadata store tells."""

        async def read_metadata() -> int:
            await asyncio.sleep(_METADATA_DELAY_SECONDS)
            await self._load_epoch()
            return self._get_known_epoch()

        tasks = [asyncio.create_task(self._ask_peers()), asyncio.create_task(read_metadata())]
        try:
            for result in asyncio.as_completed(tasks):
                with contextlib.suppress(RpcError, MetadataUnavailableError):
                    return await result
        finally:
            for task in tasks:
                task.cancel()
        return RemoteError("neither the metadata store nor all history nodes confirm the epoch")

    async def _ask_peers(self) -> int:
        context = self._context
        calls = [
            context.network.call(
                ProcessKind.CLOCK.get_name(node),
                clock_protocol.GET_KNOWN_EPOCH,
                None,
                _PEER_TIMEOUT_SECONDS,
            )
            for node in range(context.spec.scenario.checker.node_count)
            if node != context.index
        ]
        number: int = max([*await asyncio.gather(*calls), self._get_known_epoch()])
        self._is_reference &= number == self._get_known_epoch()
        return number


async def run_reference_clock(context: NodeContext) -> None:
    """The body of `clock-N`. Other work in its process would delay exchanges, and widen bounds."""
    await ReferenceClock(context, create_machine_clock(context, "checker")).run()


def create_successor(epoch: ClockEpoch | None, node: int, clock: MachineClock) -> ClockEpoch:
    """Return the epoch in which `node` is the reference. On the same clock, `epoch` continues."""
    local_time = clock.read_time()
    if epoch and epoch.clock_id == clock.id and local_time + epoch.offset >= epoch.reserved_at:
        now = local_time + epoch.offset
        return structs.replace(epoch, node=node, reserved_at=now, limit=now + _RESERVED_NANOSECONDS)
    start = epoch.limit if epoch else FIRST_REFERENCE_TIME
    return ClockEpoch(
        number=epoch.number + 1 if epoch else 1,
        node=node,
        clock_id=clock.id,
        offset=start - local_time,
        reserved_at=start,
        limit=start + _RESERVED_NANOSECONDS,
        is_only_clock=clock.is_only_clock,
    )
