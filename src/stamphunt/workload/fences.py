"""Write fences for a live client's unknown writes.

A missing fence can only excuse a loss, while a wrong one makes a false finding. So in every doubt,
and beyond MAX_UNFENCED_WRITES, a write stays unfenced until its writer is fenced as a whole.
"""

import asyncio
import logging
import math
import time
from collections import deque
from dataclasses import dataclass

import numpy as np

from stamphunt.model.arrays import BoolArray
from stamphunt.model.placement import Placement
from stamphunt.model.records import RecordKind
from stamphunt.model.scenario import Contract
from stamphunt.targets.protocol import Session
from stamphunt.workload.messages import LoadControl
from stamphunt.workload.outbox import Outbox

logger = logging.getLogger(__name__)

MAX_UNFENCED_WRITES = 10_000
_MAX_CONCURRENT_FENCES = 8
_FENCE_TIMEOUT_SECONDS = 10.0
_RETRY_DELAY_SECONDS = 0.2
_WINDOW_CHECK_INTERVAL_SECONDS = 0.2


@dataclass(slots=True)
class _UnknownWrite:
    address: int
    is_unknown: BoolArray  # per block
    returned_at: float  # infinite while the call is outstanding


class WriteFencer:
    def __init__(self, contract: Contract, session: Session, outbox: Outbox) -> None:
        self._contract = contract
        self._session = session
        self._outbox = outbox
        self._writes: dict[int, _UnknownWrite] = {}  # by sequence
        self._queue: deque[int] = deque()  # sequences that wait for a fence call
        self._workers: set[asyncio.Task[None]] = set()
        self._next_check_at = 0.0

    def add_write(
        self, sequence: int, address: int, is_unknown: BoolArray, has_returned: bool
    ) -> None:
        if max(len(self._writes), len(self._queue)) >= MAX_UNFENCED_WRITES:
            return
        returned_at = time.monotonic() if has_returned else math.inf
        self._writes[sequence] = _UnknownWrite(address, is_unknown, returned_at)
        if self._contract.confirms_fences:
            self._queue.append(sequence)
            if len(self._workers) < _MAX_CONCURRENT_FENCES:
                self._workers.add(asyncio.create_task(self._request_fences()))

    def record_late_reply(self, sequence: int, is_unknown: BoolArray) -> None:
        if not is_unknown.any():
            self._writes.pop(sequence, None)
        elif write := self._writes.get(sequence):
            write.is_unknown, write.returned_at = is_unknown, time.monotonic()

    def fence_after_window(
        self, control: LoadControl, placement: Placement, connected_since: float, valid_at: float
    ) -> None:
        """Fence writes whose window had passed by `valid_at`, when `control` was current."""
        if self._contract.confirms_fences or not self._writes or valid_at < self._next_check_at:
            return
        self._next_check_at = valid_at + _WINDOW_CHECK_INTERVAL_SECONDS
        window = self._contract.late_write_window
        assert window is not None
        if connected_since > valid_at - window:
            return
        unsettled_sets = set(control.unsettled_sets)
        for sequence, write in list(self._writes.items()):
            if write.returned_at > valid_at - window:
                continue
            addresses = np.arange(write.address, write.address + len(write.is_unknown))
            if unsettled_sets.isdisjoint(placement.get_set_indexes(addresses).tolist()):
                self._record_fence(sequence)

    def close(self) -> None:
        for worker in self._workers:
            worker.cancel()

    async def _request_fences(self) -> None:
        while self._queue:
            sequence = self._queue.popleft()
            if (write := self._writes.get(sequence)) is None:
                continue
            if await self._request_fence(sequence, write):
                self._record_fence(sequence)
                self._outbox.flush()
            else:
                self._queue.append(sequence)
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
        self._workers.discard(asyncio.current_task())

    async def _request_fence(self, sequence: int, write: _UnknownWrite) -> bool:
        try:
            async with asyncio.timeout(_FENCE_TIMEOUT_SECONDS):
                block_count = len(write.is_unknown)
                return await self._session.fence_write(write.address, block_count, sequence)
        except TimeoutError:
            return False
        except Exception:
            logger.exception("fence_write failed for sequence=%d", sequence)
            return False

    def _record_fence(self, sequence: int) -> None:
        if (write := self._writes.pop(sequence, None)) is None:
            return  # a late reply resolved it during the fence call
        edges = np.flatnonzero(np.diff(write.is_unknown, prepend=False, append=False)).tolist()
        for start, end in zip(edges[::2], edges[1::2], strict=True):
            address = write.address + start
            self._outbox.add_range(RecordKind.WRITE_FENCED, address, end - start, sequence)
