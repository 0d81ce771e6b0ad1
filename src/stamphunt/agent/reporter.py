"""Tells the coordinator when a machine's report has changed, and otherwise that it has not."""

import asyncio
from collections.abc import Callable

from msgspec import structs

from stamphunt.agent import protocol
from stamphunt.agent.protocol import AgentReport, Heartbeat, ReportRequest
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.connection import Connection

_CHECKS_PER_HEARTBEAT = 4


class AgentReporter:
    """It notifies the connection that last asked for a report, until that report is outdated."""

    def __init__(
        self,
        context: NodeContext,
        create_report: Callable[[], AgentReport],
        confirm_stalls: Callable[[str, int], None] = lambda *_: None,
    ) -> None:
        """`confirm_stalls` gets `ReportRequest.confirmed_stall`."""
        self._machine_index = context.index
        self._create_report = create_report
        self._confirm_stalls = confirm_stalls
        self._get_time = asyncio.get_running_loop().time
        self._task: asyncio.Task[None] | None = None
        context.network.register(protocol.GET_REPORT, self._send_report)

    def _send_report(self, request: ReportRequest, connection: Connection) -> AgentReport:
        self._confirm_stalls(*request.confirmed_stall)
        created_at, report = self._get_time(), self._create_report()
        if self._task:
            self._task.cancel()
        self._task = asyncio.create_task(
            self._watch_report(request, report, created_at, connection)
        )
        return report

    async def _watch_report(
        self, request: ReportRequest, report: AgentReport, created_at: float, connection: Connection
    ) -> None:
        sent, is_current = _remove_ages(report), True
        while is_current and not connection.is_closed:
            for _ in range(_CHECKS_PER_HEARTBEAT):
                await asyncio.sleep(protocol.HEARTBEAT_INTERVAL_SECONDS / _CHECKS_PER_HEARTBEAT)
                age_seconds = self._get_time() - created_at
                if not (is_current := _remove_ages(self._create_report()) == sent):
                    break
            heartbeat = Heartbeat(
                self._machine_index, is_current, request.sent_seconds, age_seconds
            )
            connection.notify(protocol.HEARTBEAT, heartbeat)


def _remove_ages(report: AgentReport) -> AgentReport:
    """Only the last stall can be new or longer."""
    stalls = [structs.replace(stall, age_seconds=0.0) for stall in report.stalls[-1:]]
    return structs.replace(report, stalls=stalls)
