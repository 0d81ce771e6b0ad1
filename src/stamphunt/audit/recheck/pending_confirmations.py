"""Confirmations of earlier reads that no caller awaits. They outlast the phases of a run.

A late heal erases what a read has found, so such a read cannot be repeated.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Hashable
from typing import NoReturn, TypeVar

from stamphunt.audit.worker.sources import SourceError
from stamphunt.model.accounting import UncheckedReason
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

Result = TypeVar("Result")
Confirmation = Callable[[], Awaitable[object]]  # it may be cancelled and called again

CONFIRMATION_TIMEOUT_SECONDS = 300.0
PLACEMENT_RETRY_SECONDS = 0.5
_MAX_DEFERRED_CALL_COUNT = 32  # each keeps its read, and repeats a placement query


class UnknownExtentError(Exception):
    """All extents of a confirmation are UNKNOWN. A later call of it may succeed."""


class PendingConfirmations:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._deadlines: dict[Confirmation, float] = {}  # times of the event loop
        self._deferred_keys: dict[Confirmation, set[Hashable]] = {}
        self._has_new_call = asyncio.Event()

    def add_call(self, call: Confirmation, deadline: float | None = None) -> None:
        self._deadlines[call] = _compute_deadline() if deadline is None else deadline
        self._has_new_call.set()

    def defer_call(self, call: Confirmation, block_keys: set[Hashable]) -> None:
        """Add `call`, which raised UnknownExtentError, unless others cover all its `block_keys`.

        The queues offer an undecided block again in each pass.
        """
        if not (new_keys := block_keys.difference(*self._deferred_keys.values())):
            return
        if len(self._deferred_keys) < _MAX_DEFERRED_CALL_COUNT:
            self._deferred_keys[call] = new_keys
            self.add_call(call)
        else:
            count_exemption(self._context, UncheckedReason.UNKNOWN_LOCATION)

    async def run_call(self, call: Callable[[], Awaitable[Result]]) -> Result:
        """Return the result of `call`. If the caller is cancelled, `call` becomes pending."""
        deadline = _compute_deadline()
        try:
            return await call()
        except asyncio.CancelledError:
            self.add_call(call, deadline)
            raise

    async def run(self) -> NoReturn:
        """A cancellation leaves the unfinished calls pending."""
        started: set[Confirmation] = set()
        async with asyncio.TaskGroup() as group:
            while True:
                self._has_new_call.clear()
                for call, deadline in self._deadlines.items():
                    if call not in started:
                        group.create_task(self._finish_call(call, deadline))
                started = set(self._deadlines)
                await self._has_new_call.wait()
        raise AssertionError("the loop ends only with an exception")

    async def finish_calls(self) -> None:
        """Call while `run` is not running."""
        await gather_results(map(self._finish_call, self._deadlines, self._deadlines.values()))

    async def _finish_call(self, call: Confirmation, deadline: float) -> None:
        try:
            async with asyncio.timeout_at(deadline):
                await _retry_call(call)
        except (RpcError, SourceError, TimeoutError) as error:
            logger.warning("cannot confirm an earlier read: %r", error)
            count_exemption(self._context, UncheckedReason.UNKNOWN_LOCATION)
        self._deadlines.pop(call, None)
        self._deferred_keys.pop(call, None)


async def _retry_call(call: Confirmation) -> object:
    while True:
        try:
            return await call()
        except UnknownExtentError:
            await asyncio.sleep(PLACEMENT_RETRY_SECONDS)


def _compute_deadline() -> float:
    return asyncio.get_running_loop().time() + CONFIRMATION_TIMEOUT_SECONDS
