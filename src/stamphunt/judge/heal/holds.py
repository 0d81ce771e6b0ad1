"""The blocks that writes must avoid, so that a wrong copy reaches its deadline.

They follow from the rule's state, so a successor of the judge holds the same blocks.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from operator import attrgetter
from typing import NamedTuple

from stamphunt.judge.heal.checker import HealState
from stamphunt.judge.heal.records import NO_SERVER
from stamphunt.model.run import RunSpec

_MAX_HELD_BLOCKS = 8192  # of all shards, unless the servers are many
_MIN_HELD_BLOCKS_PER_SERVER = 64
_MAX_HELD_FRACTION = 0.25
_WRITES_PER_EXEMPT_RANGE = 8  # so that few writes touch two ranges
_HASH_MULTIPLIER = 0x9E3779B97F4A7C15

_AddressesByServer = defaultdict[int, list[int]]


class _PendingCopies(NamedTuple):
    """Each list begins with the oldest obligation."""

    invalid: _AddressesByServer  # the copy has invalid bytes
    unexplained: _AddressesByServer  # the copy is wrong, and no fault explains that
    missed: _AddressesByServer  # a heal has to copy it
    unfenced: _AddressesByServer  # the copies differ, and each is legal until the write fence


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
        invalid, unexplained, missed, unfenced = _classify_copies(state, fault_ends)
        violated = _AddressesByServer(list)  # they may still heal late
        for address in sorted(state.violations.watched):
            violation = state.violations.by_address[address]
            if not violation.lacks_copy:
                violated[violation.wrong_servers[0]].append(address)
        held = set[int]()
        for server in {*invalid, *unexplained, *missed, *unfenced, *violated}:
            eligible: Iterable[int] = missed[server]
            if healed_counts.get(server, 0) < len(missed[server]):
                eligible = itertools.filterfalse(self._is_exempt, eligible)
            by_priority = (
                invalid[server],
                unexplained[server],
                eligible,
                unfenced[server],
                violated[server],
            )
            held.update(itertools.islice(itertools.chain(*by_priority), self.limit))
        return sorted(held)

    def _is_exempt(self, address: int) -> bool:
        digest = address // self._range_blocks * _HASH_MULTIPLIER % 2**64
        return digest / 2**64 >= self._held_fraction


def _classify_copies(state: HealState, fault_ends: dict[int, float]) -> _PendingCopies:
    """It creates no object per copy, since those would trigger garbage collections."""
    invalid, unexplained, missed, unfenced = (_AddressesByServer(list) for _ in range(4))
    blocks = sorted(state.open_blocks.values(), key=attrgetter("address"))
    for block in sorted(blocks, key=attrgetter("start")):
        address, start, suspects = block.address, block.start, block.suspects
        servers = block.list_pending_servers()
        for server in block.right_reads if block.is_unfenced and not servers else ():
            unfenced[server].append(address)
        for server in servers:
            if server in suspects and suspects[server].is_invalid:
                invalid[server].append(address)
            elif start <= fault_ends.get(server, 0) or server == NO_SERVER:
                missed[server].append(address)
            elif server in suspects:
                unexplained[server].append(address)
    return _PendingCopies(invalid, unexplained, missed, unfenced)
