"""Notices when the placement that the clients were given is out of date."""

import asyncio
from collections.abc import Awaitable, Callable

from xxhash import xxh3_128_hexdigest

from stamphunt.coordinator.state import CoordinatorState, save_state
from stamphunt.model.placement import Placement
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.codec import ENCODER

_POLLS_PER_WINDOW = 4
_MIN_INTERVAL_SECONDS = 0.2


async def wait_for_placement_change(
    context: NodeContext,
    state: CoordinatorState,
    placement: Placement,
    get_placement: Callable[[], Awaitable[Placement]],
) -> None:
    """Return once any coordinator of the run has seen two placements. `placement` is current."""
    window = context.spec.contract.late_write_window or 0.0
    if not state.first_placement_digest:
        state.first_placement_digest = _compute_digest(placement)
        await save_state(context.metadata, state)
    while not state.has_placement_changed:
        if _compute_digest(placement) != state.first_placement_digest:
            state.has_placement_changed = True  # saved with the next load sample
        else:
            await asyncio.sleep(max(window / _POLLS_PER_WINDOW, _MIN_INTERVAL_SECONDS))
            placement = await get_placement()


def _compute_digest(placement: Placement) -> str:
    replica_sets = [sorted(set(servers)) for servers in placement.replica_sets]
    fields = replica_sets, placement.unit_blocks, placement.units_per_file, placement.table
    return xxh3_128_hexdigest(ENCODER.encode(fields))
