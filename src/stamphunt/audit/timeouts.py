"""The audit's timeouts that follow from the scenario."""

import asyncio
import math
from collections.abc import Callable

from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView

MAX_FAULT_RESTARTS = 10  # a server that keeps crashing must not postpone the verdict
HOST_LOSS_SECONDS = 30.0  # after which a run does without a client host that is down
# Reads that confirm a wrong copy. Without versions, a move away and back looks like no change.
UNVERSIONED_CONFIRMATIONS = 32
MAX_CONFIRMING_READS = 16  # that try to see corrupt bytes again
_MIN_READ_TIMEOUT_SECONDS = 10.0
_MAX_READ_TIMEOUT_SECONDS = 100.0  # longer than GlusterFS blocks a call for a paused brick
_MAX_LATE_HEAL_WAIT_SECONDS = 120.0
_FAILED_RUN_EXTRA_SECONDS = 60.0
_POLL_SECONDS = 0.25


class BoundedHealDeadline:
    """The time from which a timeout counts. Ended faults postpone it a limited number of times."""

    def __init__(self, health: ReplicaSetHealth, start_seconds: float) -> None:
        self._health = health
        self._seconds = max(start_seconds, health.get_heal_deadline(None, ended_only=True))
        self._restart_count = 0

    def refresh_seconds(self) -> float:
        if any(e.action == "crash" and e.role == "server" for e in self._health.get_open_events()):
            return self._seconds  # the heal window of that server's earlier crash is void
        deadline = self._health.get_heal_deadline(None, ended_only=True)
        if deadline > self._seconds and self._restart_count <= MAX_FAULT_RESTARTS:
            self._seconds, self._restart_count = deadline, self._restart_count + 1
        return self._seconds


async def wait_for_heal_windows(
    faults: FaultView, on_poll: Callable[[], None] = lambda: None
) -> None:
    """Wait out the ended faults of all servers. Later faults do not prolong the wait."""
    deadline = faults.health.get_heal_deadline(None, ended_only=True)
    while faults.get_time() < deadline:
        on_poll()
        await asyncio.sleep(_POLL_SECONDS)


def compute_landing_deadline(
    spec: RunSpec, health: ReplicaSetHealth, since_seconds: float
) -> float:
    """Return until when the unknown writes or steps that ended by `since_seconds` can land.

    An open fault does not count: its own replicas are pending, and it may never end.
    """
    if (deadline := health.get_late_write_deadline(None, (), since_seconds)) < math.inf:
        return deadline
    return health.compute_deadline(None, since_seconds, spec.contract.late_write_window or 0.0)


def get_final_timeout(spec: RunSpec) -> float:
    """Return the seconds without progress after which the final audit ends."""
    if spec.scenario.audit.final_timeout is not None:
        return spec.scenario.audit.final_timeout
    outages = [
        fault.duration
        for fault in spec.scenario.faults
        if fault.phase == "final_audit" and fault.duration != "forever"
    ]
    return min(max(20.0, 2 * spec.contract.heal_window), 600.0) + max(outages, default=0.0)


def get_failed_run_wait(spec: RunSpec) -> float:
    """Return for how long in total the final audit of a failed run waits without reading."""
    return 2 * spec.contract.heal_window + _FAILED_RUN_EXTRA_SECONDS


def get_late_heal_wait(spec: RunSpec) -> float:
    """Return how long the final audit waits for the next overdue replica to heal."""
    return min(spec.contract.heal_window, _MAX_LATE_HEAL_WAIT_SECONDS)


def get_read_timeout(spec: RunSpec) -> float:
    """Return the seconds after which a read of the read-back counts as failed."""
    timeout = max(get_final_timeout(spec) / 2, _MIN_READ_TIMEOUT_SECONDS)
    return min(timeout, _MAX_READ_TIMEOUT_SECONDS)
