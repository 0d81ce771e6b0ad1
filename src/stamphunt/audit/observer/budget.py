"""Sizes the sample of writes, so that it overloads neither the judge nor the scanners.

It never skips a read of a block that a sample has chosen.
"""

import time
from collections.abc import Callable

_MAX_SHARE = 0.15  # of the event loop's time, for choosing blocks and for the rule
_BURST_SECONDS = 3.0  # for which that share can be saved up
_MAX_DEBT_SECONDS = 3.0  # a pause of the process looks like work
_MAX_LAG_SHARE = 0.2  # of the judge lag at which the load pauses
_STEP_SECONDS = 0.2  # between two changes of the fraction
_MIN_FRACTION = 1 / 256
_MIN_COUNTS = 2, 32  # with a slow scanner, and without one
_GROWTH_FACTOR = 1.2
_SCANNER_GROWTH_FACTOR = 1.04  # a direct read follows its write by half of a heal window


class WorkBudget:
    def __init__(self, get_lag_seconds: Callable[[], float], max_judge_lag: float) -> None:
        self.get_lag_seconds = get_lag_seconds
        self._max_lag_seconds = _MAX_LAG_SHARE * max_judge_lag
        self._spent_until = self._next_step_time = 0.0
        self._has_slow_reply = False
        self._cpu_fraction = self._scanner_fraction = 1.0

    @property
    def min_count(self) -> float:
        """The blocks of one sample, whatever the fraction."""
        return max(_MIN_COUNTS[1] * self._scanner_fraction, _MIN_COUNTS[0])

    def add_work(self, seconds: float) -> None:
        now = time.monotonic()
        spent_until = max(self._spent_until, now - _BURST_SECONDS) + seconds / _MAX_SHARE
        self._spent_until = min(spent_until, now + _MAX_DEBT_SECONDS)

    def record_slow_reply(self) -> None:
        """A scanner that does not answer at all must not shrink the sample."""
        self._has_slow_reply = True

    def is_exceeded(self) -> bool:
        is_lagging = self.get_lag_seconds() > self._max_lag_seconds
        return is_lagging or time.monotonic() < self._spent_until

    def update_fraction(self) -> float:
        """Return the factor for the size of the next sample."""
        if (now := time.monotonic()) >= self._next_step_time:
            factor = 0.5 if self.is_exceeded() else _GROWTH_FACTOR
            self._cpu_fraction = _clamp_fraction(self._cpu_fraction * factor)
            factor = 0.5 if self._has_slow_reply else _SCANNER_GROWTH_FACTOR
            self._scanner_fraction = _clamp_fraction(self._scanner_fraction * factor)
            self._next_step_time, self._has_slow_reply = now + _STEP_SECONDS, False
        return min(self._cpu_fraction, self._scanner_fraction)


def _clamp_fraction(fraction: float) -> float:
    return min(max(fraction, _MIN_FRACTION), 1.0)
