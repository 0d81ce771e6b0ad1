"""The coordinator's side of the prefill.

Every prefill write has the same stamp, so repeating one is harmless, but one that lands during the
load would look like a lost write. A session is therefore recorded in the metadata store before its
first write, and the prefill ends only after every recorded session is closed and fenced.
"""

import asyncio
import heapq
import logging
import time
from collections.abc import Callable

import numpy as np

from stamphunt.judge.client import HistoryClient
from stamphunt.metadata.retry import retry_until_available
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import make_address, split_address
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.records import RecordKind, make_control_record
from stamphunt.model.scenario import MIB
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.control import TargetControl
from stamphunt.transport.method import RpcError
from stamphunt.workload.late_writes import wait_for_late_writes
from stamphunt.workload.prefill.writer import (
    CLOSE_SESSION,
    OPEN_SESSION,
    WRITE_EXTENT,
    Extent,
    serve_prefill,
)

__all__ = ["run_prefill", "serve_prefill"]

logger = logging.getLogger(__name__)

_DONE_KEY = "prefill/done"
_PROGRESS_KEY = "prefill/written_blocks"  # all blocks before this one, in file order, are written
_SESSION_PREFIX = "prefill/sessions/"

_EXTENTS_PER_HOST = 2  # in flight
_CALL_TIMEOUT_SECONDS = 120.0
_RETRY_DELAY_SECONDS = 0.2
_CHECKPOINT_INTERVAL_SECONDS = 1.0
# Without any progress, beyond the longest fault of the prefill phase.
REFUSAL_TIMEOUT_SECONDS = 15.0
FAILURE_TIMEOUT_SECONDS = 120.0
SETTLE_TIMEOUT_SECONDS = 600.0


async def run_prefill(
    context: NodeContext,
    history: HistoryClient,
    on_progress: Callable[[float], None],
    faults: FaultView,
) -> None:
    """Write and journal the prefill, or continue an interrupted one."""
    layout, metadata = context.spec.layout, context.metadata
    if layout.prefill_blocks and not await retry_until_available(lambda: metadata.get(_DONE_KEY)):
        await _journal_extents(context, history, RecordKind.PREFILL_INTENT)
        await _ExtentScheduler(context, on_progress).write_extents()
        await _settle_sessions(context, faults)
        await _journal_extents(context, history, RecordKind.PREFILL_ACKNOWLEDGED)
        await retry_until_available(lambda: metadata.put(_DONE_KEY, b"1"))
    on_progress(1.0)


async def _journal_extents(context: NodeContext, history: HistoryClient, kind: RecordKind) -> None:
    layout = context.spec.layout
    starts = [make_address(file_index, 0) for file_index in range(layout.file_count)]
    records = [make_control_record(kind, start, start + layout.prefill_blocks) for start in starts]
    await history.append_control(np.concatenate(records))


def _get_longest_fault_seconds(context: NodeContext) -> float:
    faults = [fault for fault in context.spec.scenario.faults if fault.phase == "prefill"]
    return max((f.duration for f in faults if not isinstance(f.duration, str)), default=0.0)


class _ExtentScheduler:
    """Assigns extents to the hosts. An extent is named by its first block, in file order."""

    def __init__(self, context: NodeContext, on_progress: Callable[[float], None]) -> None:
        self._context = context
        self._on_progress = on_progress
        self._layout = layout = context.spec.layout
        self._host_count = context.spec.scenario.workload.host_count
        self._total_blocks = layout.file_count * layout.prefill_blocks
        share_mib = self._total_blocks * layout.block_size // (64 * self._host_count * MIB)
        self._extent_blocks = min(max(share_mib, 4), 128) * MIB // layout.block_size
        self._next_start = 0
        self._unfinished: set[int] = set()
        self._retries: list[int] = []  # a heap; retries go first, which bounds `_unfinished`
        self._progress_at = time.monotonic()
        self._finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def write_extents(self) -> None:
        metadata = self._context.metadata
        if entry := await retry_until_available(lambda: metadata.get(_PROGRESS_KEY)):
            self._next_start = int(entry.value)
        if self._next_start == self._total_blocks:
            return
        workers = [
            asyncio.create_task(self._run_worker(host_index))
            for _ in range(_EXTENTS_PER_HOST)
            for host_index in range(self._host_count)
        ]
        try:
            while self._get_written_blocks() < self._total_blocks:
                done, _ = await asyncio.wait(
                    [self._finished, *workers],
                    timeout=_CHECKPOINT_INTERVAL_SECONDS,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for future in done:
                    future.result()
                await self._store_value(_PROGRESS_KEY, self._get_written_blocks())
        finally:
            for worker in workers:
                worker.cancel()

    async def _store_value(self, key: str, value: int) -> None:
        await retry_until_available(lambda: self._context.metadata.put(key, b"%d" % value))

    def _get_written_blocks(self) -> int:
        return min(self._unfinished, default=self._next_start)

    def _get_extent(self, start: int) -> tuple[int, int]:
        """Return (address, block count)."""
        file_index, block = divmod(start, self._layout.prefill_blocks)
        block_count = min(self._extent_blocks, self._layout.prefill_blocks - block)
        return make_address(file_index, block), block_count

    def _take_extent(self) -> int | None:
        if self._retries:
            return heapq.heappop(self._retries)
        if self._next_start == self._total_blocks:
            return None
        start = self._next_start
        self._next_start += self._get_extent(start)[1]
        self._unfinished.add(start)
        return start

    async def _run_worker(self, host_index: int) -> None:
        network, name = self._context.network, ProcessKind.BULK.get_name(host_index)
        session_id = None
        while True:
            start = None
            try:
                if session_id is None:
                    session_id = await network.call(name, OPEN_SESSION, None, _CALL_TIMEOUT_SECONDS)
                    await self._store_value(f"{_SESSION_PREFIX}{session_id}", host_index)
                if (start := self._take_extent()) is None:
                    await asyncio.sleep(_RETRY_DELAY_SECONDS)
                    continue
                extent = Extent(session_id, *self._get_extent(start))
                result: str = await network.call(name, WRITE_EXTENT, extent, _CALL_TIMEOUT_SECONDS)
            except RpcError as error:
                session_id, result = None, str(error)
            if start is not None and result == "written":
                self._finish_extent(start)
                continue
            if start is not None:
                heapq.heappush(self._retries, start)
            self._check_progress(name, start, result)
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    def _finish_extent(self, start: int) -> None:
        self._unfinished.remove(start)
        self._progress_at = time.monotonic()
        written_blocks = self._get_written_blocks()
        self._on_progress(written_blocks / self._total_blocks)
        if written_blocks == self._total_blocks:
            self._finished.set_result(None)

    def _check_progress(self, name: str, start: int | None, result: str) -> None:
        seconds = time.monotonic() - self._progress_at
        timeout = REFUSAL_TIMEOUT_SECONDS if result == "refused" else FAILURE_TIMEOUT_SECONDS
        if seconds < timeout + _get_longest_fault_seconds(self._context):
            return
        if start is None:
            cause = f"{name} cannot open a session: {result}"
        else:
            file_index, block = split_address(self._get_extent(start)[0])
            location = f"{self._layout.get_path(file_index)} from block {block}"
            cause = f"writes of {name} to {location}: {result}"
        if result == "refused":
            total_mib = self._total_blocks * self._layout.block_size / MIB
            cause += (
                f". The store has no space for {total_mib:,.0f} MiB: lower "
                "workload.prefill_fraction, workload.file_count or workload.file_size"
            )
        raise ConfigurationError(f"the prefill made no progress for {seconds:.0f} s: {cause}")


async def _settle_sessions(context: NodeContext, faults: FaultView) -> None:
    """Return once no prefill write can land any more."""
    entries = await retry_until_available(lambda: context.metadata.get_prefix(_SESSION_PREFIX))
    hosts = {int(key.removeprefix(_SESSION_PREFIX)): int(e.value) for key, e in entries.items()}
    contract = context.spec.contract
    window = 0.0 if contract.confirms_fences else contract.late_write_window or 0.0
    timeout = SETTLE_TIMEOUT_SECONDS + 2 * window + _get_longest_fault_seconds(context)
    operation_timeout = context.spec.scenario.workload.operation_timeout
    timeout += operation_timeout if window else 0.0
    unsettled = dict(hosts)

    async def settle_session(session_id: int) -> None:
        if await _close_session(context, hosts[session_id], session_id):
            if contract.confirms_fences:
                while not await TargetControl(context).fence_session(session_id):
                    await asyncio.sleep(_RETRY_DELAY_SECONDS)
            else:
                logger.warning("waiting late_write_window=%g s for failed prefill writes", window)
                await wait_for_late_writes(faults, hosts[session_id], operation_timeout)
        del unsettled[session_id]

    try:
        async with asyncio.timeout(timeout):
            await asyncio.gather(*map(settle_session, hosts))
    except TimeoutError:
        raise ConfigurationError(
            f"prefill writes of client hosts {sorted(set(unsettled.values()))} could still land "
            f"after {timeout:.0f} s: a host is unreachable, a call hangs, or a fault has not ended"
        ) from None


async def _close_session(context: NodeContext, host_index: int, session_id: int) -> bool:
    """Return whether a write of the session has an unknown outcome."""
    while True:
        try:
            return await context.network.call(
                ProcessKind.BULK.get_name(host_index),
                CLOSE_SESSION,
                session_id,
                _CALL_TIMEOUT_SECONDS,
            )
        except RpcError as error:
            # A process listens until it dies. One that only does not answer may still write.
            if isinstance(error.__cause__, ConnectionRefusedError):
                return True
        await asyncio.sleep(_RETRY_DELAY_SECONDS)
