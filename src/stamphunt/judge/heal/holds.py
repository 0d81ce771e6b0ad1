"""The blocks that writes must avoid, so that a wrong copy reaches its deadline.

They follow from the rule's state, so a successor of the judge holds the same blocks.
"""

import math
from collections import Counter
from collections.abc import Iterator
from enum import IntEnum

from stamphunt.judge.heal.checker import HealState
from stamphunt.judge.heal.obligation import BlockObligation
from stamphunt.judge.heal.records import NO_SERVER
from stamphunt.model.run import RunSpec

_MAX_HELD_BLOCKS = 8192  # of all shards, unless the servers are many
_MIN_HELD_BLOCKS_PER_SERVER = 64
_MAX_HELD_FRACTION = 0.25
_WRITES_PER_EXEMPT_RANGE = 8  # so that few writes touch two ranges
_HASH_MULTIPLIER = 0x9E3779B97F4A7C15


class _Priority(IntEnum):
    INVALID = 0  # a copy has invalid bytes
    UNEXPLAINED = 1  # a copy is wrong, and no fault explains that
    MISSED = 2  # a heal has to copy it
    UNFENCED = 3  # the copies differ, and the heal window starts with the write fence
    VIOLATED = 4  # it may still heal late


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

    def list_held_blocks(self, state: HealState) -> list[int]:
        """Until a server has half of what it missed, a share of that stays writable.

        Those writes race with its heal.
        """
        fault_ends: dict[int, float] = {}
        healed_counts: dict[int, int] = {}
        for heal in state.fault_heals.values():  # the last fault of a server counts
            end = heal.fault.end.latest.time if heal.fault.end else math.inf
            fault_ends |= dict.fromkeys(heal.servers, end)
            healed_counts |= dict.fromkeys(heal.servers, heal.healed_count)
        copies = [
            (priority, block.start, block.address, server)
            for block in state.open_blocks.values()
            for priority, server in _classify_copies(block, fault_ends)
        ]
        for address in state.violations.watched:
            violation = state.violations.by_address[address]
            if not violation.lacks_copy:
                copies.append((_Priority.VIOLATED, 0, address, violation.wrong_servers[0]))
        missed_counts = Counter(item[3] for item in copies if item[0] == _Priority.MISSED)
        held, counts = set(), Counter[int]()
        for priority, _, address, server in sorted(copies):
            is_healing = healed_counts.get(server, 0) < missed_counts[server]
            is_exempt = priority == _Priority.MISSED and is_healing and self._is_exempt(address)
            if counts[server] < self.limit and not is_exempt:
                counts[server] += 1
                held.add(address)
        return sorted(held)

    def _is_exempt(self, address: int) -> bool:
        digest = address // self._range_blocks * _HASH_MULTIPLIER % 2**64
        return digest / 2**64 >= self._held_fraction


def _classify_copies(
    block: BlockObligation, fault_ends: dict[int, float]
) -> Iterator[tuple[_Priority, int]]:
    servers = block.list_pending_servers()
    if block.is_unfenced and not servers:  # the copies differ, and each is legal until the fence
        yield from ((_Priority.UNFENCED, server) for server in block.right_reads)
    for server in servers:
        suspect = block.suspects.get(server)
        if suspect and suspect.is_invalid:
            yield _Priority.INVALID, server
        elif block.start <= fault_ends.get(server, 0) or server == NO_SERVER:
            yield _Priority.MISSED, server
        elif suspect:
            yield _Priority.UNEXPLAINED, server
