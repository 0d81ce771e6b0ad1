"""Finds out which extents hold acknowledged data."""

from typing import NamedTuple

import numpy as np

from stamphunt.audit.scope import ADDRESS_LIMIT, Scope
from stamphunt.audit.worker.judges import Judges

_BLOCKS_PER_STEP = 1024


class AcknowledgedBlock(NamedTuple):
    address: int
    stamps: list[int]  # its legal contents


async def find_acknowledged_blocks(
    judges: Judges, scope: Scope, generation: list[int] | None = None
) -> dict[int, AcknowledgedBlock]:
    """Return the first block that must not hold zeros, for each extent of `scope` that has one.

    The judges must have reached `generation`, by default a new one.
    """
    generation = generation or await judges.take_generation()
    found: dict[int, AcknowledgedBlock] = {}
    extent_group, cursor = scope.extent_group, 0
    while len(extent_group.numbers) and cursor < ADDRESS_LIMIT:
        remaining = Scope(scope.ranges, extent_group).clip(cursor)
        cursor, batch = await judges.plan_batch(
            remaining, generation, _BLOCKS_PER_STEP, _BLOCKS_PER_STEP, excludes_holes=True
        )
        if not len(addresses := batch.get_addresses()):
            continue
        history = await judges.get_history(addresses, generation, generation)
        indexes = np.flatnonzero(~history.select_possibly_zero())
        extents, firsts = np.unique(
            extent_group.geometry.get_extents(addresses[indexes]), return_index=True
        )
        for extent, index in zip(extents.tolist(), indexes[firsts].tolist(), strict=True):
            found[extent] = AcknowledgedBlock(
                int(addresses[index]), history.states.get_stamps(index)
            )
        extent_group = extent_group.select_extents(~np.isin(extent_group.numbers, extents))
    return found
