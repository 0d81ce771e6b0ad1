"""The control run, which tells a store that has stopped healing from one that missed a heal.

It has one simple fault, of a kind that the store has healed earlier in the campaign. No I/O.
"""

from collections.abc import Iterable, Sequence

from msgspec import structs

from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import FaultAction, FaultSettings
from stamphunt.model.findings import Finding, FindingKind
from stamphunt.model.scenario import Scenario

# They destroy no copy, and have no parameter. The first ones are the surest to need a heal.
_ACTIONS: tuple[FaultAction, ...] = ("kill", "power_loss", "partition", "pause")
_HEAL_KINDS = (FindingKind.REPLICA_MISMATCH, FindingKind.MISSING_REPLICA, FindingKind.LATE_HEAL)
_MARGIN_SECONDS = 1.0  # of load before and after the fault


def list_unhealed_faults(findings: Iterable[Finding]) -> list[FaultEvent]:
    """Return the server faults that precede a missed heal, also a waived one, the oldest first."""
    events = {
        event.id: event
        for finding in findings
        if finding.kind in _HEAL_KINDS
        for event in finding.faults
        if event.role == "server"
    }
    return sorted(events.values(), key=lambda event: event.begin_seconds)


def measure_healed_faults(
    events: Iterable[FaultEvent], unhealed: Sequence[FaultEvent]
) -> dict[str, float]:
    """Return, by action, the duration of a simple fault that had writes and no missed heal."""
    unhealed_ids = {event.id for event in unhealed}
    return {
        event.action: event.end_seconds - event.begin_seconds
        for event in events
        if event.role == "server" and event.action in _ACTIONS and not event.sides
        if event.planned and event.confirmed and event.has_met_writes
        if event.end_seconds is not None and event.id not in unhealed_ids
    }


def plan_control_run(
    scenario: Scenario, server_index: int, healed_seconds: dict[str, float]
) -> Scenario | None:
    """Return None if no fault is known to heal, so that a missed heal would show no change."""
    if not (actions := [action for action in _ACTIONS if action in healed_seconds]):
        return None
    seconds = round(healed_seconds[actions[0]], 3)
    fault = FaultSettings(
        action=actions[0], nodes=[server_index], at=_MARGIN_SECONDS, duration=seconds
    )
    workload = structs.replace(
        scenario.workload, files=None, phases=[], burst_fraction=1.0, idle_fraction=0.0
    )
    return structs.replace(
        scenario,
        duration=seconds + 2 * _MARGIN_SECONDS,
        workload=workload,
        faults=[fault],
        fault_generator=None,
    )
