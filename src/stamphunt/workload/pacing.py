"""When a client starts requests. No I/O: time is an argument."""

import math
import random
from collections import deque

MAX_BACKLOG_SECONDS = 5.0
_LOOKAHEAD_SECONDS = 0.5
_GROUPS_PER_SECOND = 2000


def compute_group_interval(client_count: int) -> float:
    """Return the seconds of arrivals that a client starts together.

    A wake-up costs far more than a request, so the groups of all clients together are bounded. See
    journal/client-batching.md.
    """
    return min(max(client_count / _GROUPS_PER_SECOND, 0.02), 1.0)


class ArrivalSchedule:
    """Open-loop arrivals, in groups whose size grows with the rate.

    Arrivals that cannot start keep their scheduled time. After MAX_BACKLOG_SECONDS they are
    dropped, so that a long stall is not followed by an equally long overload.
    """

    def __init__(self, generator: random.Random, group_interval: float) -> None:
        self._group_interval = group_interval
        self._generator = generator
        self._rate = 0.0
        self._group_size = 1
        self._groups: deque[float] = deque()  # scheduled times of the groups that are due
        self.due_count = 0
        self.next_at = math.inf

    def set_rate(self, arrivals_per_second: float, now: float) -> None:
        if arrivals_per_second == self._rate:
            return
        self._rate = arrivals_per_second
        self._group_size = max(1, math.ceil(arrivals_per_second * self._group_interval))
        self._groups.clear()
        self.due_count = 0
        self.next_at = math.inf
        if arrivals_per_second:
            self.next_at = now + self._generator.random() * self._group_size / self._rate

    def advance(self, now: float) -> None:
        self.next_at = max(self.next_at, now - MAX_BACKLOG_SECONDS)
        while self.next_at <= now:
            self._groups.append(self.next_at)
            self.due_count += self._group_size
            self.next_at += (0.5 + self._generator.random()) * self._group_size / self._rate
        while self._groups and self._groups[0] < now - MAX_BACKLOG_SECONDS:
            self._groups.popleft()
            self.due_count = len(self._groups) * self._group_size

    def get_oldest_time(self, default: float) -> float:
        return self._groups[0] if self._groups else default

    def consume(self, arrival_count: int) -> None:
        self.due_count -= arrival_count
        while self._groups and (len(self._groups) - 1) * self._group_size >= self.due_count:
            self._groups.popleft()


class WriteLookahead:
    """Which of its future writes a client announces, so that their replicas are checked first.

    Writes are numbered by arrival. Each one is announced one to two periods before it starts.
    """

    def __init__(
        self, writes_per_second: float, checks_per_second: float, group_interval: float
    ) -> None:
        self._period_count = math.ceil(writes_per_second * (_LOOKAHEAD_SECONDS + group_interval))
        self._share = min(checks_per_second / writes_per_second, 1) if writes_per_second else 0
        self._credit = 0.0
        self._end_index = 0
        self.due_count = 0 if self._share else math.inf  # of started writes, for `take_range`

    def take_range(self, write_count: int) -> tuple[int, int]:
        """Return the first index and the count of the writes to announce."""
        start = max(self._end_index, write_count)
        self._end_index = write_count + 2 * self._period_count
        self.due_count = write_count + self._period_count
        count, self._credit = divmod(self._credit + self._share * (self._end_index - start), 1)
        return start, int(count)


class ConcurrencyWindow:
    """The requests that an unthrottled client keeps open.

    The window grows while the store answers quickly, and shrinks before its queues alone would
    turn calls into timeouts.
    """

    def __init__(self, max_size: int, timeout: float) -> None:
        self._max_size = max_size
        self._timeout = timeout
        self.size = float(min(max_size, 4))

    def record_latency(self, request_count: int, seconds: float) -> None:
        if seconds < self._timeout / 8:
            self.size = min(self.size + request_count / 4, self._max_size)
        elif seconds > self._timeout / 4:
            self.size = max(self.size - request_count / 2, 1.0)
