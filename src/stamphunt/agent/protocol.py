"""RPC methods of the agents and the coordinator."""

from msgspec import Struct

from stamphunt.model.run_events import RunEvent
from stamphunt.model.scenario import Scenario
from stamphunt.model.scenario_update import ScenarioUpdate
from stamphunt.model.sides import Node
from stamphunt.model.timeline import FaultEvent
from stamphunt.transport.method import Method


class Crash(Struct):
    """The unplanned exits of one process, or the outages of the metadata store."""

    count: int
    error: str  # the newest
    is_down: bool
    node: Node | None = None  # set for a process of a store that stamphunt does not run


class Stall(Struct):
    """A time during which the machine's scheduler or disk did not respond."""

    number: int  # counts the stalls of one agent incarnation
    age_seconds: float  # since its begin
    seconds: float  # grows in later reports while it lasts


class AgentReport(Struct):
    # Changes when the agent, and so every process of its machine, restarts. Empty if none runs.
    incarnation: str
    crashes: dict[str, Crash]  # by process name
    configuration_error: str  # the first that a process reported
    unkillable_processes: list[str] = []  # alive after SIGKILL, as in a call on a hung mount
    stalls: list[Stall] = []  # the recent ones, and those that are not confirmed
    # Changes when the machine restarts, but not when a run is stopped and resumed.
    machine_incarnation: str = ""
    # Changes with each gap in the machine's contact with etcd. Empty during a gap, and in a
    # local run.
    contact_token: str = ""
    metadata_error: str = ""  # set if etcd has lost a change of this machine


class ReportRequest(Struct, frozen=True):
    sent_seconds: float  # on the coordinator's clock
    # An agent's incarnation and the number of a stall. The log has all of its earlier stalls.
    confirmed_stall: tuple[str, int] = ("", 0)


class Heartbeat(Struct, frozen=True, array_like=True):
    machine_index: int
    is_report_current: bool  # of the last report
    request_seconds: float  # `ReportRequest.sent_seconds` of that report
    age_seconds: float  # of that report


class CpuUsage(Struct):
    checker_seconds: float = 0.0
    target_seconds: float = 0.0


class FaultRequest(Struct):
    request_id: str  # random, and the same in each retry
    is_begin: bool
    server: str  # a name, an index or "metadata"


class UpdateRequest(Struct):
    request_id: str  # random, and the same in each retry
    scenario: Scenario


GET_REPORT: Method[ReportRequest, AgentReport] = Method(
    "agent.get_report", ReportRequest, AgentReport
)
# From an agent, without a reply.
HEARTBEAT: Method[Heartbeat, None] = Method("agent.heartbeat", Heartbeat, None)
GET_CPU_USAGE: Method[None, CpuUsage] = Method("agent.get_cpu_usage", None, CpuUsage)
SELECT_DEAD_WRITERS: Method[list[int], list[int]] = Method(
    "agent.select_dead_writers", list[int], list[int]
)
STOP_CLIENTS: Method[None, None] = Method("agent.stop_clients", None, None)
# The request is a byte offset. An empty reply is the end.
READ_INJECTIONS: Method[int, bytes] = Method("agent.read_injections", int, bytes)
# These two return the hook's error, or an empty string. The second takes a directory name.
NOTIFY_OWNER: Method[RunEvent, str] = Method("agent.notify_owner", RunEvent, str)
COLLECT_LOGS: Method[str, str] = Method("agent.collect_logs", str, str)
RECORD_FAULT: Method[FaultRequest, FaultEvent] = Method(
    "coordinator.record_fault", FaultRequest, FaultEvent
)
# The reply is None if nothing differs.
UPDATE_SCENARIO: Method[UpdateRequest, ScenarioUpdate | None] = Method(
    "coordinator.update_scenario", UpdateRequest, ScenarioUpdate | None
)

HEARTBEAT_INTERVAL_SECONDS = 1.0
AGENT_TIMEOUT_SECONDS = 3.0
EVENT_HOOK_TIMEOUT_SECONDS = 60.0
# A machine can be away for this long without an entry in the fault timeline.
MAX_UNNOTICED_OUTAGE_SECONDS = 3.5

STATUS_KEY = "coordinator/status"
