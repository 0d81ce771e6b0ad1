"""Overlap the stages of a command whose kernels release the GIL."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_MAX_PENDING_ITEMS = 4


def map_in_thread(function: Callable[[Item], Result], items: Iterable[Item]) -> Iterator[Result]:
    """Like `map`, but one other thread calls `function`, a few items ahead of the consumer.

    The consumer's thread advances `items`, so that a read that blocks can be interrupted. Results
    and exceptions come in the same order as from `map`.
    """
    executor = ThreadPoolExecutor(1)
    futures: deque[Future[Result]] = deque()
    iterator = iter(items)
    try:
        while True:
            try:
                futures.append(executor.submit(function, next(iterator)))
            except Exception as error:
                yield from (future.result() for future in futures)
                if isinstance(error, StopIteration):
                    return
                raise
            if len(futures) == _MAX_PENDING_ITEMS:
                yield futures.popleft().result()
    finally:
        executor.shutdown(cancel_futures=True)
