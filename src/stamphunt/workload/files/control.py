"""How `files-N` learns from the coordinator whether to run scripts, and what time it is."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from typing import NoReturn

from msgspec import Struct, field

from stamphunt.judge.files.entries import FaultSpans
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.terms import call_coordinator
from stamphunt.transport.method import Method, RpcError
from stamphunt.workload.messages import OverdueCalls

_MIN_POLL_SECONDS = 0.25
_MAX_POLLS_PER_SECOND = 250  # of all hosts together, as far as the lease allows
_DRAIN_POLL_SECONDS = 0.05
_LEASE_SECONDS = 2.0  # below MAX_UNNOTICED_OUTAGE_SECONDS, which widens a coordinator's faults
_MAX_CLOCK_DRIFT = 0.001


class ScriptHostReport(Struct):
    host_index: int
    is_drained: bool  # it was told to drain, and everything that it has seen is journaled
    writer: int  # identifies the process
    overdue_calls: OverdueCalls | None


class CommitReply(Struct):
    writer: int
    open_call_count: int  # calls to the store that have not returned


class ScriptControl(Struct):
    run_seconds: float = 0.0
    steps_per_second: float = 0.0  # for one host
    is_draining: bool = False
    is_during_fault: bool = False  # of any part of the store
    recent_faults: FaultSpans = field(default_factory=FaultSpans)  # unless `sync_reports_loss`
    is_paused: bool = False  # scripts wait after their next sync
    max_lease_seconds: float = _LEASE_SECONDS


GET_SCRIPT_CONTROL: Method[ScriptHostReport, ScriptControl] = Method(
    "files.get_control", ScriptHostReport, ScriptControl
)
# Served by `files-N`. It returns once every entry that the host has recorded is in the journal.
COMMIT_ENTRIES: Method[None, CommitReply] = Method("files.commit", None, CommitReply)


class ScriptControlLink:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._sent_at = self._received_at = -math.inf
        self.control = ScriptControl()
        self.drain_requested = asyncio.Event()
        self._updated = asyncio.Event()

    async def run(
        self,
        writer: int,
        is_idle: Callable[[], bool],
        collect_overdue_calls: Callable[[], OverdueCalls | None],
    ) -> NoReturn:
        interval = self._context.spec.scenario.workload.host_count / _MAX_POLLS_PER_SECOND
        interval = min(max(interval, _MIN_POLL_SECONDS), 0.4 * _LEASE_SECONDS)
        while True:
            is_drained = self.control.is_draining and is_idle()
            report = ScriptHostReport(
                self._context.index, is_drained, writer, collect_overdue_calls()
            )
            sent_at = time.monotonic()
            with contextlib.suppress(RpcError):
                self.control = await call_coordinator(
                    self._context, GET_SCRIPT_CONTROL, report, _LEASE_SECONDS
                )
                self._sent_at, self._received_at = sent_at, time.monotonic()
                self._updated.set()
                self._updated.clear()
            if self.control.is_draining:
                self.drain_requested.set()
            is_awaited = self.control.is_draining and not report.is_drained
            await asyncio.sleep(_DRAIN_POLL_SECONDS if is_awaited else interval)

    def has_lease(self) -> bool:
        lease_seconds = min(_LEASE_SECONDS, self.control.max_lease_seconds)
        return time.monotonic() < self._sent_at + lease_seconds

    async def wait_for_lease(self) -> None:
        """Nobody records faults while the coordinator is away, so no step starts then."""
        while not self.has_lease():
            await self._updated.wait()

    async def wait_while_paused(self) -> None:
        while self.control.is_paused:
            await self._updated.wait()

    async def wait_for_update(self) -> None:
        """Return once `control` is newer than this call."""
        now = time.monotonic()
        while self._sent_at < now:
            await self._updated.wait()

    def get_earliest_seconds(self) -> float:
        """Return a lower bound of the run clock."""
        elapsed = min(time.monotonic() - self._received_at, _LEASE_SECONDS)
        return self.control.run_seconds + elapsed * (1 - _MAX_CLOCK_DRIFT)

    def get_latest_seconds(self) -> float:
        """Return an upper bound of the run clock."""
        elapsed = time.monotonic() - self._sent_at
        return self.control.run_seconds + elapsed * (1 + _MAX_CLOCK_DRIFT)
