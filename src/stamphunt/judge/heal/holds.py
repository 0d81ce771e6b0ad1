"""The blocks that writes must avoid, so that a wrong copy reaches its deadline.

They follow from the rule's state, so a successor of the judge holds the same blocks.
"""

import itertools
import math
from collections import defaultdict

from stamphunt.judge.heal.index import CopyGroup, ObligationIndex
from stamphunt.judge.heal.records import NEVER, NO_SERVER
from stamphunt.model.run import RunSpec

_MAX_HELD_BLOCKS = 8192  # of all shards, unless the servers are many
_MIN_HELD_BLOCKS_PER_SERVER = 64
_MAX_HELD_FRACTION = 0.25
_WRITES_PER_EXEMPT_RANGE = 8  # so that few writes touch two ranges
_HASH_MULTIPLIER = 0x9E3779B97F4A7C15


def count_load_blocks(spec: RunSpec) -> int:
    """Return the number of blocks that the load draws its addresses from."""
    working_set_blocks = spec.scenario.workload.working_set_size // spec.layout.block_size
    return spec.layout.file_count * (working_set_blocks or spec.layout.file_blocks)


class HoldPolicy:
    def __init__(self, limit: int, held_fraction: float = 1.0, range_blocks: int = 1) -> None:
        """`limit` is the number of blocks that one shard may hold for one server."""
        self.limit = limit
        self._held_fraction = held_fraction
        self._range_blocks = range_blocks

    @classmethod
    def from_spec(cls, spec: RunSpec) -> "HoldPolicy":
        workload, server_count = spec.scenario.workload, max(len(spec.server_names), 1)
        count = max(_MAX_HELD_BLOCKS, _MIN_HELD_BLOCKS_PER_SERVER * server_count)
        count = min(count, int(_MAX_HELD_FRACTION * count_load_blocks(spec)))
        return cls(
            math.ceil(count / (server_count * spec.layout.shard_count)),
            workload.steering_fraction,
            _WRITES_PER_EXEMPT_RANGE * (workload.write_blocks[1] - 1) + 1,
        )

    def list_held_blocks(self, index: ObligationIndex) -> list[int]:
        """Until a server has half of what it missed, a share of that stays writable.

        Those writes race with its heal.
        """
        index.apply_changes()
        state = index.checker.state
        fault_ends = {NO_SERVER: NEVER}
        healed_counts: dict[int, int] = {}
        for heal in state.fault_heals.values():  # the last fault of a server counts
            end = heal.fault.end.latest.time if heal.fault.end else NEVER
            fault_ends |= dict.fromkeys(heal.servers, end)
            healed_counts |= dict.fromkeys(heal.servers, heal.healed_count)
        violated = defaultdict[int, list[int]](list)  # they may still heal late
        for address in sorted(state.violations.watched):
            violation = state.violations.by_address[address]
            if not violation.lacks_copy:
                violated[violation.wrong_servers[0]].append(address)
        held = set[int]()
        groups = CopyGroup.INVALID, CopyGroup.PENDING, CopyGroup.UNFENCED
        for server in {*index.list_servers(*groups), *violated}:
            end = fault_ends.get(server, 0)
            missed = index.iterate_addresses(CopyGroup.PENDING, server, until=end)
            if healed_counts.get(server, 0) < index.count_blocks(CopyGroup.PENDING, server, end):
                missed = itertools.filterfalse(self._is_exempt, missed)
            by_priority = (
                index.iterate_addresses(CopyGroup.INVALID, server),
                index.iterate_addresses(CopyGroup.WRONG, server, after=end),  # no fault explains it
                missed,
                index.iterate_addresses(CopyGroup.UNFENCED, server),
                violated[server],
            )
            held.update(itertools.islice(itertools.chain(*by_priority), self.limit))
        return sorted(held)

    def _is_exempt(self, address: int) -> bool:
        digest = address // self._range_blocks * _HASH_MULTIPLIER % 2**64
        return digest / 2**64 >= self._held_fraction
