"""The audit's timeouts that follow from the scenario."""

from stamphunt.model.run import RunSpec

_MIN_READ_TIMEOUT_SECONDS = 10.0
_MAX_READ_TIMEOUT_SECONDS = 100.0  # longer than GlusterFS blocks a call for a paused brick
_MAX_LATE_HEAL_WAIT_SECONDS = 120.0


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


def get_late_heal_wait(spec: RunSpec) -> float:
    """Return how long the final audit waits for the next overdue replica to heal."""
    return min(spec.contract.heal_window, _MAX_LATE_HEAL_WAIT_SECONDS)


def get_read_timeout(spec: RunSpec) -> float:
    """Return the seconds after which a read of the read-back counts as failed."""
    timeout = max(get_final_timeout(spec) / 2, _MIN_READ_TIMEOUT_SECONDS)
    return min(timeout, _MAX_READ_TIMEOUT_SECONDS)
