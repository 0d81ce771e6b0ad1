"""Facts that weaken a verdict without changing it."""

from collections.abc import Sequence

from stamphunt.model.evidence import DrainEvidence
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultEvent


def describe_unconfirmed_faults(faults: Sequence[FaultEvent]) -> list[str]:
    """Warn of planned faults that were not applied in time. A generated one may be skipped."""
    late = [
        f"fault {event.action} on {event.node} reached its machine only after its phase had ended"
        for event in faults
        if event.is_late and event.confirmed and not event.sequence_id
    ]
    return late + [
        f"fault {event.action} on {event.node} was scheduled, but "
        + ("had nothing to act on" if event.skipped else "never confirmed")
        for event in faults
        if event.planned
        and not (event.skipped and event.sequence_id)
        and not (event.confirmed or event.error or event.end_seconds is None)
    ]


def describe_paused_load(paused_seconds: float, load_seconds: float) -> list[str]:
    """Warn of a load that was shorter than its duration suggests."""
    if not paused_seconds:
        return []
    return [
        f"the load was paused for {paused_seconds:.1f} of {load_seconds:.1f} s, "
        "because the judge lag exceeded checker.max_judge_lag"
    ]


def describe_weak_settings(spec: RunSpec) -> list[str]:
    """Warn of legal settings under which `pass` says less than its reason suggests."""
    warnings = []
    if spec.contract.replica_count == 1:
        warnings.append("contract.replica_count = 1, so one copy of each block is enough to pass")
    if spec.scenario.workload.read_fraction == 1 and not spec.layout.prefill_blocks:
        warnings.append("workload.read_fraction = 1 without a prefill, so no block is written")
    return warnings


def describe_stalls(stall_seconds: float, indirect_error_count: int) -> list[str]:
    """Even the shortest stall is named if errors may have been attributed to it."""
    is_short = stall_seconds < 0.1
    if is_short and not (stall_seconds and indirect_error_count):
        return []
    duration = format(stall_seconds, ".3f" if is_short else ".1f")
    return [
        f"a server's machine was stalled for {duration} s, as by an overloaded CPU or "
        "disk, which extended heal windows and can make requests time out"
    ]


def describe_lost_hosts(
    drain: DrainEvidence | None, open_events: Sequence[FaultEvent], has_audit_loss: bool = False
) -> list[str]:
    """A host that the drain did without has come back if it is not in `open_events`.

    `has_audit_loss` says that the final audit did without a host, which may have been drained.
    """
    hosts = set(drain.lost_hosts if drain else ())
    faulted = {event.index for event in open_events if event.role == "client"}
    absent = faulted if has_audit_loss else hosts & faulted
    warnings = []
    if absent:
        warnings.append(
            f"client hosts {sorted(absent)} did not come back, and their last results are lost"
        )
    if returned := sorted(hosts - absent):
        warnings.append(
            f"client hosts {returned} came back only after the drain, "
            "so some of their last results may be missing"
        )
    return warnings
