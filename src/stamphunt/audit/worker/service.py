"""The audit worker of a history node, which runs in its judge process."""

import asyncio
from collections.abc import Coroutine
from typing import Any, NamedTuple

from stamphunt.audit.protocol import POLL_SECONDS, Handle
from stamphunt.audit.slots import SlotTable
from stamphunt.audit.worker import protocol
from stamphunt.audit.worker.comparison import Comparison, JudgeSlots
from stamphunt.audit.worker.judges import Judges
from stamphunt.audit.worker.protocol import (
    ComparisonRequest,
    ComparisonResult,
    ComparisonStatus,
    SourceFailure,
)
from stamphunt.audit.worker.sources import ReadStatistics, SourceError, SourceGroup
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RemoteError


class _Job(NamedTuple):
    task: asyncio.Task[ComparisonResult]
    statistics: ReadStatistics


class AuditWorker:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        history = HistoryClient(context, JournalClient(context))
        self._judges = Judges(context.spec.layout, history)
        self._judge_slots = JudgeSlots(context.index)
        self._jobs: SlotTable[_Job] = SlotTable(_cancel_job)
        register = context.network.register
        register(protocol.START_COMPARISON, lambda request, _: self._start_comparison(*request))
        register(protocol.POLL_COMPARISON, lambda handle, _: self._poll_comparison(handle))
        register(protocol.CANCEL_COMPARISON, lambda handle, _: self._jobs.release_handle(handle))

    def _start_comparison(
        self, handle: Handle, request: ComparisonRequest
    ) -> Coroutine[Any, Any, ComparisonStatus]:
        statistics = ReadStatistics()
        comparison = Comparison(
            self._context,
            self._judges,
            self._judge_slots,
            SourceGroup(self._context, request.plan, statistics, handle.slot),
            request,
            statistics.traffic,
        )
        task = asyncio.create_task(comparison.run())
        task.add_done_callback(lambda done: done.cancelled() or done.exception())
        self._jobs.put(handle, _Job(task, statistics))
        return self._poll_comparison(handle)

    async def _poll_comparison(self, handle: Handle) -> ComparisonStatus:
        task, statistics = self._jobs.get(handle)
        await asyncio.wait([task], timeout=POLL_SECONDS)
        if not task.done():
            return ComparisonStatus(statistics)
        if task.cancelled():
            raise RemoteError("the comparison was replaced by a newer one")
        self._jobs.release_handle(handle)
        try:
            return ComparisonStatus(statistics, task.result())
        except SourceError as error:
            return ComparisonStatus(statistics, None, SourceFailure(str(error), error.source_index))


def _cancel_job(job: _Job) -> None:
    job.task.cancel()
