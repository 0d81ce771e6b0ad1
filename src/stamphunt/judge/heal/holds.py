"""The blocks that writes must avoid, so that a wrong copy reaches its deadline.

They follow from the rule's state, so a successor of the judge holds the same blocks.
"""

import math
from collections import Counter

from stamphunt.judge.heal.checker import HealState
from stamphunt.judge.heal.records import NO_SERVER
from stamphunt.model.run import RunSpec

_MAX_HELD_BLOCKS = 8192  # of all shards, unless the servers are many
_MIN_HELD_BLOCKS_PER_SERVER = 64
_MAX_HELD_FRACTION = 0.25


def compute_hold_limit(spec: RunSpec) -> int:
    """Return the number of blocks that one shard may hold for one server."""
    layout, server_count = spec.layout, max(len(spec.server_names), 1)
    file_blocks = spec.scenario.workload.working_set_size // layout.block_size or layout.file_blocks
    count = max(_MAX_HELD_BLOCKS, _MIN_HELD_BLOCKS_PER_SERVER * server_count)
    count = min(count, int(_MAX_HELD_FRACTION * layout.file_count * file_blocks))
    return math.ceil(count / (server_count * layout.shard_count))


def list_held_blocks(state: HealState, limit: int) -> list[int]:
    """Return the oldest `limit` blocks of each server on which two reads found them wrong.

    Until a server has half of what it missed, none of its blocks is among them, so that writes race
    with its heal.
    """
    suspects = [
        (suspect.since, block.address, server)
        for block in state.open_blocks.values()
        for server, suspect in block.suspects.items()
        if server != NO_SERVER and suspect.read_count > 1
    ]
    wrong_counts = Counter(server for _, _, server in suspects)
    healed_counts: dict[int, int] = {}
    for heal in state.fault_heals.values():  # the last fault of a server counts
        healed_counts |= dict.fromkeys(heal.servers, heal.healed_count)
    held, counts = set(), Counter[int]()
    for _, address, server in sorted(suspects):
        if counts[server] < limit and healed_counts.get(server, math.inf) >= wrong_counts[server]:
            counts[server] += 1
            held.add(address)
    return sorted(held)
