"""Converts between the heal rule's violations and the observations that `Reporter` takes."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from stamphunt.audit.evidence.reporter import Reporter
from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.worker.observation import BlockHistory, Observation
from stamphunt.clock.machine import NANOSECONDS_PER_SECOND
from stamphunt.judge.heal.copies import BlockState
from stamphunt.judge.heal.records import BlockObservation
from stamphunt.judge.heal.violations import ReplicaViolation
from stamphunt.judge.results import BlockStates
from stamphunt.model.arrays import BoolArray
from stamphunt.model.layout import Layout


async def report_wrong_copies(
    reporter: Reporter, layout: Layout, violations: list[ReplicaViolation], is_healed: bool
) -> None:
    """With `is_healed`, each of `violations` becomes a `late_heal`."""
    groups = defaultdict(list)
    for item in sorted(violations, key=lambda item: item.found.address):
        duration = item.heal_duration if is_healed else None
        servers = tuple(item.found.list_read_servers())
        groups[servers, item.found.location.servers, duration].append(item)
    for (servers, listed, duration), group in groups.items():
        await reporter.report_replicas(
            servers,
            _create_observation(layout, servers, group),
            np.array([[server in item.wrong_servers for item in group] for server in servers]),
            None if duration is None else duration / NANOSECONDS_PER_SECOND,
            () if servers == listed else listed,
            {item.found.address: item.position for item in group},
        )


def iterate_violations(
    layout: Layout, extent_map: ExtentMap, found: Observation, is_wrong: BoolArray
) -> Iterator[ReplicaViolation]:
    """Describe the blocks of a comparison of the final audit."""
    group, states, contents = extent_map.extent_group, found.history.states, found.contents
    for index, extent_index in enumerate(group.get_extent_indexes(found.addresses).tolist()):
        address, location = found.addresses.item(index), extent_map.locations[extent_index]
        changed = states.changed_positions.item(index)
        yield ReplicaViolation(
            BlockObservation(address, location, tuple(contents[:, index].tolist())),
            BlockState(states.get_stamps(index), changed, states.flags.item(index)),
            tuple(np.compress(is_wrong[:, index], location.servers).tolist()),
            location.servers,
            changed,
            found.end_positions[layout.get_shard(address)],
        )


def _create_observation(
    layout: Layout, servers: tuple[int, ...], violations: list[ReplicaViolation]
) -> Observation:
    blocks, states = [item.found for item in violations], [item.state for item in violations]
    block_states = BlockStates(
        np.array([block.address for block in blocks]),
        np.array([state.changed_position for state in states]),
        np.array([state.flags for state in states]),
        np.cumsum([0, *(len(state.stamps) for state in states)]),
        np.array([stamp for state in states for stamp in state.stamps]),
    )
    history = BlockHistory(block_states, block_states.flags == 0, np.zeros(len(blocks), np.bool_))
    rows = [np.array([block.get_content(server) for block in blocks]) for server in servers]
    invalid_bytes = [
        {
            item.address: item.invalid_bytes[server]
            for item in blocks
            if server in item.invalid_bytes
        }
        for server in servers
    ]
    positions = [max(item.position for item in violations)] * layout.shard_count
    return Observation(rows, invalid_bytes, history, positions)
