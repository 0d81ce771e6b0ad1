"""A timeout that follows the latency that it guards."""


class AdaptiveTimeout:
    """Lasting slowness raises it without bound, so that it cannot cause a livelock.

    A sample counts as at most the current timeout, so one long stall raises it only briefly.
    """

    def __init__(self, base_seconds: float, min_seconds: float = 0.0) -> None:
        self._min_seconds = min_seconds
        self._base_seconds = base_seconds
        self._mean_seconds = 0.0
        self.seconds = max(base_seconds, min_seconds)

    def add_sample(self, seconds: float) -> None:
        self._mean_seconds += (min(seconds, self.seconds) - self._mean_seconds) / 8
        self.seconds = max(self._base_seconds + 4 * self._mean_seconds, self._min_seconds)
