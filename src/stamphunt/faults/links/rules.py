"""Turns a fault into link rules, and names the machines that enforce them."""

from stamphunt.faults.protocol import FaultOrder
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.model.run import RunSpec
from stamphunt.model.sides import STORE_ROLES, Node, resolve_sides
from stamphunt.transport.links import LinkRule


def get_node_id(node: Node) -> int:
    role, index = node
    return 1 + index * len(STORE_ROLES) + STORE_ROLES.index(role)


def is_emulated_metadata_fault(fault: FaultSettings, has_services: bool) -> bool:
    """A store that stamphunt runs shares the checker's metadata store, so only its links stop."""
    return has_services and fault.role == "metadata" and fault.action != "command"


def list_link_nodes(spec: RunSpec, order: FaultOrder) -> list[Node]:
    nodes = [node for side in resolve_sides(spec, order.settings) for node in side]
    return nodes or [(order.settings.role, order.index)]


def list_order_machines(spec: RunSpec, order: FaultOrder, has_services: bool) -> list[int]:
    """Return the indexes of the machines whose agents must get `order`."""
    if is_emulated_metadata_fault(order.settings, has_services):
        return sorted({*spec.machine_indexes["server"], *spec.machine_indexes["client"]})
    nodes = list_link_nodes(spec, order)
    if has_services:
        # The store's own processes filter these links. The metadata node's machine is that of
        # the first coordinator, and a fault that waited for it would not end after its loss.
        nodes = [(role, index) for role, index in nodes if role != "metadata"] or nodes
    return sorted({spec.machine_indexes[role][index] for role, index in nodes})


def build_link_rules(spec: RunSpec, order: FaultOrder) -> list[LinkRule]:
    """A fault without `sides` is between its node and all others."""
    fault = order.settings
    sides: list[frozenset[int] | None]
    sides = [frozenset(map(get_node_id, side)) for side in resolve_sides(spec, fault)]
    sides = sides or [frozenset([get_node_id((fault.role, order.index))]), None]
    direction = "outbound" if fault.action == "delay_link" else fault.direction
    is_drop = fault.action not in ("delay_link", "pause")
    return [
        LinkRule(order.id, sources, destinations, is_drop, fault.min_packet_size)
        for source_index, sources in enumerate(sides)
        for destination_index, destinations in enumerate(sides)
        if source_index != destination_index
        and (direction != "outbound" or source_index == 0)
        and (direction != "inbound" or destination_index == 0)
    ]
