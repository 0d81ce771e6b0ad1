"""Bounds on the reference time at which a host's clock showed a given time.

The exchanges on both sides of a time give its causal bounds, which assume nothing about the clocks.
Each of the two also gives an estimate of the offset between the clocks. If the estimates agree, the
bounds span both. Their intersection would be wrong after a short freeze of either clock.

Within one epoch both bounds are non-decreasing functions of the local time.
"""

from typing import NamedTuple

from stamphunt.judge.jit import subroutine
from stamphunt.model.arrays import RecordArray

MAX_DRIFT_PPM = 200
MAX_EXCHANGE_GAP_NANOSECONDS = 2_000_000_000
_DRIFT_DIVISOR = 1_000_000 // MAX_DRIFT_PPM


class Bound(NamedTuple):
    time: int
    causal_time: int
    is_estimated: bool


@subroutine
def find_lower_neighbors(exchanges: RecordArray, local_time: int) -> tuple[int, int]:
    """Return the indexes of the exchanges that ended last before and first after `local_time`.

    They are -1 and `len(exchanges)` if there is none. A frozen clock makes equal times ambiguous.
    """
    after = len(exchanges)
    while after > 0 and exchanges[after - 1]["received_at"] > local_time:
        after -= 1
    before = after - 1
    while before >= 0 and exchanges[before]["received_at"] == local_time:
        before -= 1
    return before, after


@subroutine
def find_upper_neighbors(exchanges: RecordArray, local_time: int) -> tuple[int, int]:
    """Like `find_lower_neighbors`, by the times at which the exchanges began."""
    after = len(exchanges)
    while after > 0 and exchanges[after - 1]["sent_at"] > local_time:
        after -= 1
    before = after - 1
    while before >= 0 and exchanges[before]["sent_at"] == local_time:
        before -= 1
    return before, after


@subroutine
def _estimate_offset(exchanges: RecordArray, index: int, local_time: int) -> tuple[int, int]:
    """Return the range of `reference time - local time` at `local_time`, by one exchange."""
    exchange = exchanges[index]
    elapsed = max(local_time - exchange["sent_at"], exchange["received_at"] - local_time)
    drift = 0 if exchange["is_exact"] else elapsed // _DRIFT_DIVISOR + 1
    return (
        exchange["reference_time"] - exchange["received_at"] - drift,
        exchange["reference_time"] - exchange["sent_at"] + drift,
    )


@subroutine
def _span_offsets(
    exchanges: RecordArray, before: int, after: int, local_time: int
) -> tuple[bool, int, int]:
    """Return whether the two exchanges agree on the offset, and the range that spans both."""
    if before < 0 or after == len(exchanges):
        return False, 0, 0
    first, second = exchanges[before], exchanges[after]
    first_low, first_high = _estimate_offset(exchanges, before, local_time)
    second_low, second_high = _estimate_offset(exchanges, after, local_time)
    is_recent = second["received_at"] - first["sent_at"] <= MAX_EXCHANGE_GAP_NANOSECONDS
    agrees = (
        first["epoch"] == second["epoch"]
        and (is_recent or first["is_exact"] != 0)
        and max(first_low, second_low) <= min(first_high, second_high)
    )
    return agrees, min(first_low, second_low), max(first_high, second_high)


@subroutine
def compute_lower_bound(exchanges: RecordArray, local_time: int) -> Bound:
    before, after = find_lower_neighbors(exchanges, local_time)
    causal_time = exchanges[before]["reference_time"] if before >= 0 else 0
    agrees, offset, _ = _span_offsets(exchanges, before, after, local_time)
    time = max(local_time + offset, causal_time) if agrees else causal_time
    return Bound(time, causal_time, agrees)


@subroutine
def compute_upper_bound(exchanges: RecordArray, local_time: int) -> Bound:
    """The last of `exchanges` must have begun after the clock was read."""
    before, after = find_upper_neighbors(exchanges, local_time)
    causal_time = exchanges[min(after, len(exchanges) - 1)]["reference_time"]
    agrees, _, offset = _span_offsets(exchanges, before, after, local_time)
    time = min(local_time + offset, causal_time) if agrees else causal_time
    return Bound(time, causal_time, agrees)
