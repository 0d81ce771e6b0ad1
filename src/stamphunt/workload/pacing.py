"""When requests are due. No I/O: time is an argument, in seconds."""

import math
import random
from typing import NamedTuple

from stamphunt.model.scenario import WorkloadSettings
from stamphunt.model.timing import MIN_PLAN_SECONDS

# The plan reaches this far ahead, so the load outlasts a journal outage of MIN_PLAN_SECONDS.
MAX_PLAN_SECONDS = MIN_PLAN_SECONDS + 1.0
PERMIT_SECONDS = 6.0  # clients stop this long after the last scan that the journal confirmed
# Older requests are dropped, so that a long stall is not followed by an equally long overload.
MAX_BACKLOG_SECONDS = 5.0
_GROUPS_PER_SECOND = 2000
# Of the rate that the spools are sized for: the most that `stamphunt update` may set, and the most
# at which a whole plan fits. The difference comes from the slots for the backlog.
MAX_RATE_FACTOR = 10
_FULL_PLAN_RATE_FACTOR = 1.5


def compute_plan_fraction(workload: WorkloadSettings, rate_multiplier: float) -> float:
    """Return the fraction of MAX_PLAN_SECONDS whose requests fit into the spools at this rate."""
    max_multiplier = _FULL_PLAN_RATE_FACTOR * workload.max_rate_multiplier
    return max_multiplier / max(rate_multiplier, max_multiplier)


def compute_group_interval(client_count: int) -> float:
    """Return the seconds of arrivals that a client starts together.

    A wake-up costs far more than a request, so the groups of all clients together are bounded. See
    journal/client-batching.md.
    """
    return min(max(client_count / _GROUPS_PER_SECOND, 0.02), 1.0)


class DutyCycle(NamedTuple):
    """Compresses the arrivals of each period into its first `active_fraction`."""

    period: float
    active_fraction: float
    origin: float

    def compress_time(self, uniform_time: float) -> float:
        return uniform_time - (uniform_time - self.origin) % self.period * (
            1 - self.active_fraction
        )

    def expand_time(self, time: float) -> float:
        """Return the first uniform time that `compress_time` maps to `time` or later."""
        offset = (time - self.origin) % self.period
        return time - offset + min(offset / self.active_fraction, self.period)


def list_duty_cycles(workload: WorkloadSettings, host_index: int, origin: float) -> list[DutyCycle]:
    """`origin` is the same moment on all hosts: they burst together, and are idle in turn."""
    idle_origin = origin + workload.idle_period * host_index / workload.host_count
    cycles = (
        DutyCycle(workload.idle_period, 1 - workload.idle_fraction, idle_origin),
        DutyCycle(workload.burst_period, workload.burst_fraction, origin),
    )
    return [cycle for cycle in cycles if cycle.active_fraction < 1]


class ArrivalSchedule:
    """One client's open-loop arrivals, in groups whose size grows with the rate."""

    def __init__(
        self,
        generator: random.Random,
        arrivals_per_second: float,
        group_interval: float,
        cycles: list[DutyCycle],
    ) -> None:
        self.group_size = math.ceil(arrivals_per_second * group_interval)
        self._generator = generator
        self._mean_gap = self.group_size / arrivals_per_second
        self._cycles = cycles
        self._next_at = -math.inf  # a uniform time, before the duty cycles

    def take_group_times(self, now: float, end: float) -> list[float]:
        """Return the due times of the next groups before `end`. Those before `now` are skipped."""
        for cycle in reversed(self._cycles):
            now, end = cycle.expand_time(now), cycle.expand_time(end)
        if self._next_at < now:
            self._next_at = now + self._generator.random() * self._mean_gap
        times = []
        while self._next_at < end:
            times.append(self._next_at)
            self._next_at += (0.5 + self._generator.random()) * self._mean_gap
        for cycle in self._cycles:
            times = list(map(cycle.compress_time, times))
        return times


class ConcurrencyWindow:
    """The calls that an unthrottled client keeps open.

    The window grows while the store answers quickly, and shrinks before its queues alone would
    turn calls into timeouts.
    """

    def __init__(self, max_size: int, timeout: float) -> None:
        self._max_size = max_size
        self._timeout = timeout
        self.size = float(min(max_size, 4))

    def record_latency(self, call_count: int, seconds: float) -> None:
        if seconds < self._timeout / 8:
            self.size = min(self.size + call_count / 4, self._max_size)
        elif seconds > self._timeout / 4:
            self.size = max(self.size - call_count / 2, 1.0)
