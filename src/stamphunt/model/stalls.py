"""How long each machine has been stalled, and the deadlines that follow. Times are run seconds."""

import bisect
from collections.abc import Collection, Iterable
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct

_MAX_SPAN_COUNT = 256
_MAX_WINDOW_COUNT = 4


class StallSpan(NamedTuple):
    begin: float
    end: float
    seconds: float  # stalled between the two: all of that time, unless spans have been merged


class StallCounter(Struct):
    """One machine's cumulative stalled time. Its memory is bounded, so old stalls lose their times.

    That can only make an old deadline later.
    """

    total_seconds: float = 0.0
    spans: list[StallSpan] = []  # ascending and disjoint

    def add_stall(self, begin: float, end: float) -> None:
        """Time that is already counted does not count again."""
        spans = self.spans
        first = bisect.bisect_left(spans, begin, key=lambda span: span.end)
        last = bisect.bisect_right(spans, end, key=lambda span: span.begin)
        merged = _merge_spans([StallSpan(begin, end, end - begin), *spans[first:last]])
        self.total_seconds += merged.seconds - sum(span.seconds for span in spans[first:last])
        spans[first:last] = [merged]
        if len(spans) > _MAX_SPAN_COUNT:
            half = _MAX_SPAN_COUNT // 2
            spans[:half] = [_merge_spans(spans[index : index + 2]) for index in range(0, half, 2)]

    def list_spans(self, start: float) -> list[StallSpan]:
        """Return the spans that end after `start`."""
        return self.spans[bisect.bisect_right(self.spans, start, key=attrgetter("end")) :]


def extend_deadline(counters: Iterable[StallCounter], start: float, duration: float) -> float:
    """Return when `duration` seconds without a stall in any of `counters` have passed."""
    deadline, counted_until = start + duration, start
    for begin, end, seconds in sorted([s for item in counters for s in item.list_spans(start)]):
        if begin < start:  # a merged span keeps as much of its stalls as fits
            begin = start
        if begin >= deadline:
            break
        if seconds < end - begin:  # its stalls may be anywhere in it, so they may overlap no other
            deadline += seconds
        else:
            deadline += max(0.0, end - max(begin, counted_until))
            counted_until = max(counted_until, end)
    return deadline


def extend_heal_deadline(counters: Collection[StallCounter], start: float, window: float) -> float:
    """Like `extend_deadline`, but once stalls have doubled `window`, it must pass without one.

    A disk that is slow throughout delays a heal by more than its stalls. It has no such window, so
    _MAX_WINDOW_COUNT windows between its stalls are enough.
    """
    deadline = extend_deadline(counters, start, window)
    if deadline <= start + 2 * window:
        return deadline
    free_since = start
    for span in sorted(span for item in counters for span in item.list_spans(start)):
        if span.begin >= free_since + window:
            break
        free_since = max(free_since, span.end)
    limit = extend_deadline(counters, start, _MAX_WINDOW_COUNT * window)
    return min(max(deadline, free_since + window), limit)


def _merge_spans(spans: list[StallSpan]) -> StallSpan:
    begin, end = min(span.begin for span in spans), max(span.end for span in spans)
    return StallSpan(begin, end, min(end - begin, sum(span.seconds for span in spans)))
