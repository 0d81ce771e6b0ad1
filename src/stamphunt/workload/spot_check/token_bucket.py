"""A rate limit."""

import time


class TokenBucket:
    def __init__(self, rate: float, capacity: float) -> None:
        self._rate = rate
        self._capacity = self._tokens = capacity
        self._updated_at = time.monotonic()

    def has_tokens(self) -> bool:
        now = time.monotonic()
        self._tokens = min(self._tokens + (now - self._updated_at) * self._rate, self._capacity)
        self._updated_at = now
        return self._tokens >= 1

    def take_tokens(self, count: float = 1) -> bool:
        """Succeed if there is one token. The rest of `count` may be borrowed."""
        if not self.has_tokens():
            return False
        self._tokens -= count
        return True
