"""Keeps the observers and the heal rule from starving their judge. What they skip is unobserved."""

import time
from collections.abc import Callable

_MAX_SHARE = 0.15  # of the event loop's time, for choosing blocks and for the rule
_BURST_SECONDS = 3.0  # for which that share can be saved up
_MAX_PAUSE_SECONDS = 3.0  # a pause of the process looks like work
_MAX_LAG_SHARE = 0.2  # of the judge lag at which the load pauses


class WorkBudget:
    def __init__(self, get_lag_seconds: Callable[[], float], max_judge_lag: float) -> None:
        self.get_lag_seconds = get_lag_seconds
        self._max_lag_seconds = _MAX_LAG_SHARE * max_judge_lag
        self._spent_until = 0.0

    def add_work(self, seconds: float) -> None:
        now = time.monotonic()
        spent_until = max(self._spent_until, now - _BURST_SECONDS) + seconds / _MAX_SHARE
        self._spent_until = min(spent_until, now + _MAX_PAUSE_SECONDS)

    def allows_pass(self) -> bool:
        is_current = self.get_lag_seconds() <= self._max_lag_seconds
        return is_current and time.monotonic() >= self._spent_until
