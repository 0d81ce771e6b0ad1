"""Converts the times of an event loop's clock, also past ones, into bounds in reference time."""

import bisect
from collections import deque
from operator import attrgetter

from msgspec import Struct

from stamphunt.clock.machine import NANOSECONDS_PER_SECOND
from stamphunt.model.fault_log import Instant, TimeBounds

MAX_DRIFT = 0.001  # between two machines' monotonic clocks, each of which NTP may slew
RESOLUTION_SECONDS = 0.001  # of the event loop's clock

_MAX_SAMPLE_COUNT = 7200


def bound_past_time(sent_at: float, received_at: float, age_seconds: float) -> tuple[float, float]:
    """Return local bounds for an event whose age another machine measured during a request."""
    margin = age_seconds * MAX_DRIFT
    return sent_at - age_seconds - margin, received_at - age_seconds + margin + RESOLUTION_SECONDS


class ClockSample(Struct, frozen=True, array_like=True):
    """The reference clock showed `instant` between two local times, in seconds."""

    sent_at: float
    received_at: float
    instant: Instant


class ClockSamples:
    def __init__(self, first_instant: Instant) -> None:
        """`first_instant` is the lower bound of the times before all samples."""
        self._first_instant = first_instant
        self._samples = deque[ClockSample](maxlen=_MAX_SAMPLE_COUNT)

    def add_sample(self, sample: ClockSample) -> None:
        self._samples.append(sample)

    def get_previous_sample(self, local_time: float) -> ClockSample | None:
        """Return the last sample that certainly precedes `local_time`."""
        limit = local_time - RESOLUTION_SECONDS
        index = bisect.bisect_left(self._samples, limit, key=attrgetter("received_at"))
        return self._samples[index - 1] if index else None

    def precedes_samples(self, local_time: float) -> bool:
        """Return whether `local_time` is known to precede `first_instant`, or a dropped sample."""
        first = self._samples[0]
        is_bounded = first.instant == self._first_instant or len(self._samples) == _MAX_SAMPLE_COUNT
        return is_bounded and local_time < first.sent_at

    def convert_time(self, local_time: float) -> TimeBounds:
        """`local_time` must have been read before the last sample was sent.

        The samples on both sides give causal bounds. Those are narrowed only if the two clocks have
        advanced equally in between: not across a new epoch, a step or a freeze.
        """
        samples, before = self._samples, self.get_previous_sample(local_time)
        index = bisect.bisect_right(samples, local_time, key=attrgetter("sent_at"))
        after = samples[min(index, len(samples) - 1)]
        if before is None:
            return TimeBounds(self._first_instant, after.instant)
        epoch, start = before.instant.epoch, before.instant.time
        elapsed = (after.instant.time - start) / NANOSECONDS_PER_SECOND
        # Each sample bounds the seconds from `start` to `local_time`.
        lows = local_time - before.received_at, elapsed - (after.received_at - local_time)
        highs = local_time - before.sent_at, elapsed - (after.sent_at - local_time)
        margin = 2 * RESOLUTION_SECONDS + MAX_DRIFT * (after.received_at - before.sent_at)
        if epoch != after.instant.epoch or max(lows) > min(highs) + margin:
            return TimeBounds(before.instant, after.instant)
        earliest, latest = (
            Instant(start + round(min(max(seconds, 0.0), elapsed) * NANOSECONDS_PER_SECOND), epoch)
            for seconds in (min(lows) - margin, max(highs) + margin)
        )
        return TimeBounds(earliest, latest)
