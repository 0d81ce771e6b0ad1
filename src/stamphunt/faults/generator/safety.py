"""Decides whether the store promises to survive the loss of a server's copies."""

from stamphunt.faults.generator.state import ServerSet, StoreState
from stamphunt.model.fault_settings import DESTRUCTIVE_ACTIONS, FaultAction
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Contract

_AUDIT_TIMEOUT_INTERVALS = 5


def is_survivable(action: FaultAction, server: int, contract: Contract, state: StoreState) -> bool:
    """Return whether `action` on `server` leaves a current copy of every acknowledged write.

    In each replica set of the server, and since that set's last audit:

    * fewer than `min_durable_copies` servers are damaged, this one included, so that no write has
      lost all of the copies that its acknowledgement promised;
    * another member has had no fault, so that one copy is complete.
    """
    if action not in DESTRUCTIVE_ACTIONS:
        return True
    health, index = state.health, state.placement
    if index is None or not state.is_placement_current:
        return False
    # A placement from before the last damage may lack a set that joins that server and this one.
    last_damage = health.get_last_damage("server")
    if last_damage and state.placement_seconds <= last_damage.begin_seconds:
        return False
    # A store that promises one copy still has to survive its own commands, one at a time.
    limit = max(contract.min_durable_copies, 2 if action == "command" else 1)

    def has_spare_copy(sets: list[ServerSet], member_count: int) -> bool:
        damaged = {server}.union(*map(health.get_damaged_servers, sets))
        stale = {server}.union(*map(health.get_stale_servers, sets))
        return len(damaged) < limit and len(stale) < member_count

    if not index.placement.is_exact:  # then any servers may form a set
        return has_spare_copy(index.sets, contract.replica_count)
    return all(has_spare_copy([servers], len(servers)) for servers in index.get_sets([server]))


def is_awaiting_audit(servers: ServerSet, spec: RunSpec, state: StoreState) -> bool:
    """Return whether a replica set holds evidence that an audit round is still going to read."""
    if state.health.is_audited(servers):
        return False
    interval, timeout = spec.scenario.audit.interval, 0.0
    if interval and spec.contract.compare_replicas:
        timeout = spec.contract.heal_window + _AUDIT_TIMEOUT_INTERVALS * interval
    deadline = state.health.get_heal_deadline(servers)
    return state.now_seconds < state.health.compute_deadline(servers, deadline, timeout)
