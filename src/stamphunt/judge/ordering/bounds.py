"""Bounds on the reference time at which a host's clock showed a given time.

The exchanges on both sides of a time give its causal bounds, which assume nothing about the clocks.
Each of the two also gives an estimate of the offset between the clocks. If the estimates agree, the
bounds span both. Their intersection would be wrong after a short freeze of either clock.

Within one epoch both bounds are non-decreasing functions of the local time.
"""

from typing import NamedTuple

import numpy as np

from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.runtime.jit import subroutine

MAX_DRIFT_PPM = 200
# The drift margin is also the tolerance within which two freezes cancel out unnoticed: 24 ms here.
MAX_EXCHANGE_GAP_NANOSECONDS = 120_000_000_000
_DRIFT_DIVISOR = 1_000_000 // MAX_DRIFT_PPM


class ClockRange(NamedTuple):
    """What two exchanges say about the reference time of the local times between them."""

    causal_low: int
    causal_high: int
    is_estimated: bool
    low_offset: int
    high_offset: int
    low_epoch: int
    high_epoch: int
    local_duration: int  # from the first exchange to the second


@subroutine
def _find_neighbors(times: Int64Array, local_time: int) -> tuple[int, int]:
    """Equal times are skipped, because a frozen clock makes their order unknown."""
    after = len(times)
    while after > 0 and times[after - 1] > local_time:
        after -= 1
    before = after - 1
    while before >= 0 and times[before] == local_time:
        before -= 1
    return before, after


@subroutine
def find_lower_neighbors(exchanges: RecordArray, local_time: int) -> tuple[int, int]:
    """Return the indexes of the exchanges that ended last before and first after `local_time`.

    They are -1 and `len(exchanges)` if there is none.
    """
    return _find_neighbors(exchanges["received_at"], local_time)


@subroutine
def find_upper_neighbors(exchanges: RecordArray, local_time: int) -> tuple[int, int]:
    """Like `find_lower_neighbors`, by the times at which the exchanges began."""
    return _find_neighbors(exchanges["sent_at"], local_time)


@subroutine
def compute_range(exchanges: RecordArray, neighbors: tuple[int, int]) -> ClockRange:
    """The last of `exchanges` must have begun after the clock was read."""
    before, after = neighbors
    first, second = exchanges[max(before, 0)], exchanges[min(after, len(exchanges) - 1)]
    causal_low, causal_high = first["reference_time"] * (before >= 0), second["reference_time"]
    local_duration = second["received_at"] - first["sent_at"]
    gap = 0 if first["is_exact"] else local_duration
    drift = -(-gap // _DRIFT_DIVISOR)
    lows = causal_low - first["received_at"], causal_high - second["received_at"]
    highs = causal_low - first["sent_at"], causal_high - second["sent_at"]
    is_estimated = (
        before >= 0
        and after < len(exchanges)
        and first["epoch"] == second["epoch"]
        and gap <= MAX_EXCHANGE_GAP_NANOSECONDS
        and max(lows) <= min(highs) + drift
    )
    return ClockRange(
        causal_low,
        causal_high,
        is_estimated,
        min(lows) - drift,
        max(highs) + drift,
        int(np.int64(first["epoch"])),
        int(np.int64(second["epoch"])),
        local_duration,
    )


@subroutine
def get_lower_bound(clock: ClockRange, local_time: int) -> int:
    """`clock` is the range of the lower neighbors of `local_time`."""
    estimate = local_time + clock.low_offset
    return max(estimate, clock.causal_low) if clock.is_estimated else clock.causal_low


@subroutine
def get_upper_bound(clock: ClockRange, local_time: int) -> int:
    """`clock` is the range of the upper neighbors of `local_time`."""
    estimate = local_time + clock.high_offset
    return min(estimate, clock.causal_high) if clock.is_estimated else clock.causal_high
