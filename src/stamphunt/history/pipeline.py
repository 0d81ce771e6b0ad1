"""Overlap the stages of a command whose kernels release the GIL."""

from collections import deque
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")

_READ_AHEAD_ITEMS = 4


def iterate_in_thread(items: Iterator[Item]) -> Generator[Item, None, None]:
    """Advance `items`, which never yields None, a few steps ahead on another thread.

    An exception is raised after the items that preceded it.
    """
    executor = ThreadPoolExecutor(1)
    try:
        futures = deque(executor.submit(next, items, None) for _ in range(_READ_AHEAD_ITEMS))
        while (item := futures.popleft().result()) is not None:
            futures.append(executor.submit(next, items, None))
            yield item
    finally:
        executor.shutdown(cancel_futures=True)
