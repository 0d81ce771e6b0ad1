"""How long the store took to heal, as `verdict.json` reports it."""

import bisect
import itertools
import math
from collections import Counter

from msgspec import Struct


class HealTimes(Struct, frozen=True, kw_only=True):
    """Seconds from the end of a server's fault until its replicas were seen to be current.

    Each time is an upper bound. The quantiles include the unhealed faults, each with the time of
    its finding, so that a store that never heals cannot look faster.
    """

    fault_count: int = 0  # the faults whose heal was measured
    unhealed_fault_count: int = 0  # the faults with a finding that no late heal has followed
    p50_seconds: float | None = None
    p90_seconds: float | None = None
    p99_seconds: float | None = None
    max_seconds: float | None = None


class HealHistogram:
    def __init__(self) -> None:
        self._counts: Counter[float] = Counter()  # by seconds, rounded up to two significant digits
        self._unhealed_count = 0

    def add_time(self, seconds: float, is_unhealed: bool) -> None:
        step = 10.0 ** (math.floor(math.log10(max(seconds, 0.001))) - 1)
        self._counts[round(math.ceil(seconds / step) * step, 4)] += 1
        self._unhealed_count += is_unhealed

    def get_heal_times(self) -> HealTimes:
        if not (times := sorted(self._counts)):
            return HealTimes()
        totals = list(itertools.accumulate(self._counts[seconds] for seconds in times))

        def get_quantile(share: float) -> float:
            return times[bisect.bisect_left(totals, share * totals[-1])]

        return HealTimes(
            fault_count=totals[-1] - self._unhealed_count,
            unhealed_fault_count=self._unhealed_count,
            p50_seconds=get_quantile(0.5),
            p90_seconds=get_quantile(0.9),
            p99_seconds=get_quantile(0.99),
            max_seconds=get_quantile(1.0),
        )
