"""Finds out which extents hold acknowledged data."""

from typing import NamedTuple

import numpy as np

from stamphunt.audit.scope import ADDRESS_LIMIT, Scope
from stamphunt.audit.worker.judges import Judges

_BLOCKS_PER_STEP = 1024


class AcknowledgedBlock(NamedTuple):
    address: int
    stamps: list[int]  # its legal contents


async def find_acknowledged_blocks(judges: Judges, scope: Scope) -> dict[int, AcknowledgedBlock]:
    """Return the first block that must not hold zeros, for each member of `scope` that has one."""
    generation = await judges.take_generation()
    found: dict[int, AcknowledgedBlock] = {}
    units, cursor = scope.units, 0
    while len(units.members) and cursor < ADDRESS_LIMIT:
        remaining = Scope(scope.ranges, units).clip(cursor)
        cursor, batch = await judges.plan_batch(
            remaining, generation, _BLOCKS_PER_STEP, _BLOCKS_PER_STEP, excludes_holes=True
        )
        if not len(addresses := batch.get_addresses()):
            continue
        history = await judges.get_history(addresses, generation, generation)
        indexes = np.flatnonzero(~history.select_possibly_zero())
        members, firsts = np.unique(
            units.geometry.get_members(addresses[indexes]), return_index=True
        )
        for member, index in zip(members.tolist(), indexes[firsts].tolist(), strict=True):
            found[member] = AcknowledgedBlock(
                int(addresses[index]), history.states.get_stamps(index)
            )
        units = units.select_members(~np.isin(units.members, members))
    return found
