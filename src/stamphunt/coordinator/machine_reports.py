"""Until when each machine has reported, and which of its stalls the log still lacks.

Times are run seconds, as in `fault_log.py`.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from stamphunt.agent.protocol import AgentReport, ReportRequest
from stamphunt.agent.stall_monitor import get_detection_seconds
from stamphunt.clock.samples import MAX_DRIFT, bound_past_time
from stamphunt.model.run import RunSpec

_CLUSTER_DETECTION_SECONDS = 2.25  # an agent notices a gap in its contact with etcd after 2 s


class StallBounds(NamedTuple):
    id: str
    machine_index: int
    begin: tuple[float, float]
    end: tuple[float, float]
    key: tuple[str, int] | None = None  # the agent's incarnation, and its number for the stall


class _MachineRecord:
    def __init__(self) -> None:
        self.request_seconds = -math.inf  # of the last report that was applied
        self.reported_seconds = -math.inf  # that report was still current at this time
        self.stall_lengths: dict[str, float] = {}  # by ID, in that report
        self.confirmed_stall = "", 0  # as in ReportRequest


class MachineReports:
    def __init__(self, spec: RunSpec) -> None:
        self._machines = [_MachineRecord() for _ in spec.machine_names]
        # For this long after its begin, a fault or a stall may be missing from a report.
        self.detection_seconds = (
            _CLUSTER_DETECTION_SECONDS
            if len(spec.machine_names) > 1
            else get_detection_seconds(spec.contract.heal_window)
        )
        self.unlogged_stalls: dict[str, StallBounds] = {}  # by ID; the log's writer takes them

    def get_reported_time(self, machine_index: int) -> float:
        """Return when the machine's last report was still current, or -infinity."""
        return self._machines[machine_index].reported_seconds

    def get_watermark(self, machine_index: int) -> float:
        """Return the time before which the machine has reported everything."""
        return self.get_reported_time(machine_index) - self.detection_seconds

    def create_request(self, machine_index: int, now: float) -> ReportRequest:
        return ReportRequest(now, self._machines[machine_index].confirmed_stall)

    def apply_report(
        self, machine_index: int, request: ReportRequest, report: AgentReport, now: float
    ) -> None:
        """Call it once the report's faults are in the timeline."""
        machine, lengths = self._machines[machine_index], {}
        for stall in report.stalls:
            stall_id = f"{report.incarnation}-{stall.number}"
            lengths[stall_id] = stall.seconds
            if machine.stall_lengths.get(stall_id) != stall.seconds:
                begin, end = (
                    bound_past_time(request.sent_seconds, now, age_seconds)
                    for age_seconds in (stall.age_seconds, stall.age_seconds - stall.seconds)
                )
                key = report.incarnation, stall.number
                self.add_stall(StallBounds(stall_id, machine_index, begin, end, key))
        machine.stall_lengths = lengths
        machine.request_seconds = machine.reported_seconds = request.sent_seconds

    def apply_heartbeat(self, machine_index: int, request_seconds: float, age: float) -> None:
        """The reply to the request of `request_seconds` was still current `age` seconds later.

        The time of its arrival would prove nothing, because this process may have been paused.
        """
        machine = self._machines[machine_index]
        if request_seconds == machine.request_seconds:
            machine.reported_seconds = request_seconds + age * (1 - MAX_DRIFT)

    def add_stall(self, stall: StallBounds) -> None:
        self.unlogged_stalls[stall.id] = stall

    def confirm_stalls(self, stalls: Iterable[StallBounds]) -> None:
        """Every shard has `stalls`, and all that were taken before them."""
        for stall in stalls:
            if stall.key:
                self._machines[stall.machine_index].confirmed_stall = stall.key
