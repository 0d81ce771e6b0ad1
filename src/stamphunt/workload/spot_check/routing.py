"""Which relay checks a replica set, and the path of a spot check to that relay."""

from stamphunt.model.placement import Placement

# With more servers, each replica set has one owner among the relays. That bounds the connections.
_MAX_DIRECT_SERVERS = 16
_ROUTING_BASE = 16


def get_next_hop(host_index: int, owner_index: int, host_count: int) -> int:
    """Clear the lowest digit of the ring distance, so a relay sends to 15 peers per digit."""
    distance = (owner_index - host_index) % host_count
    modulus = _ROUTING_BASE
    while distance and not distance % modulus:
        modulus *= _ROUTING_BASE
    return (host_index + distance % modulus) % host_count


def compute_next_hops(
    placement: Placement, server_count: int, host_index: int, host_count: int
) -> list[int]:
    """Return for each replica set the host that gets its checks: `host_index` for its own sets."""
    set_count = len(placement.replica_sets)
    if server_count <= _MAX_DIRECT_SERVERS:
        return [host_index] * set_count
    owners = (set_index * host_count // set_count for set_index in range(set_count))
    return [get_next_hop(host_index, owner_index, host_count) for owner_index in owners]
