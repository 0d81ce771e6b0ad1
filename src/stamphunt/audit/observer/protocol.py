"""The coordinator's poll of a shard's observer and heal rule. Repeating one has no effect."""

from msgspec import Struct

from stamphunt.judge.heal.backlog import HealBacklog
from stamphunt.judge.heal.violations import ReplicaViolation
from stamphunt.model.arrays import Int64Array
from stamphunt.model.run import RunSpec
from stamphunt.transport.method import Method

MAX_VIOLATIONS_PER_POLL = 4096


class ObserverRequest(Struct, frozen=True):
    shard: int
    instance_id: str  # of the last reply. For another instance, `first_sequence` is 0.
    first_sequence: int
    suspects: Int64Array  # blocks in which the scrub has found a difference


class ObserverStatus(Struct, frozen=True, kw_only=True):
    instance_id: str
    is_observing: bool  # the period of this run is open
    violations: list[ReplicaViolation]
    has_dropped_violations: bool  # that no reply of this instance has returned
    backlog: HealBacklog
    held_addresses: list[int]
    open_block_count: int
    read_counts: dict[int, int]  # blocks since the last poll, by server


POLL_OBSERVER: Method[ObserverRequest, ObserverStatus] = Method(
    "audit.poll_observer", ObserverRequest, ObserverStatus
)


def has_observers(spec: RunSpec) -> bool:
    """Return whether replicas are read during the load."""
    interval = spec.scenario.audit.interval
    return bool(interval and spec.contract.compare_replicas and spec.server_names)
