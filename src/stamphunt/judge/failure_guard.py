"""Stops an object from being used after one of its methods has failed.

An exception, such as ENOSPC, can interrupt an update of the judge's storage at any point. What is
left may lack blocks, events or index entries, and would give wrong answers and wrong checkpoints.
All of it can be computed again from the last checkpoint and the log, so it is never repaired.
"""

import functools
import inspect
from collections.abc import Callable
from typing import NoReturn


class FailureGuard:
    """Once a public method of a subclass has raised, each of them raises that exception again.

    This covers every public method, also one that is added later. The exception is `close`.
    """

    failure: Exception | None = None

    def __init_subclass__(cls) -> None:
        for name, member in list(vars(cls).items()):
            if inspect.isfunction(member) and not name.startswith("_") and name != "close":
                setattr(cls, name, _guard_method(member))

    def record_failure(self, error: Exception) -> None:
        """Refuse all later calls."""
        self.failure = self.failure or error

    def _raise_failure(self, error: Exception) -> NoReturn:
        raise error


def _guard_method(method: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(method)
    def call_method(guard: FailureGuard, *arguments: object, **keywords: object) -> object:
        if guard.failure is not None:
            guard._raise_failure(guard.failure)
        try:
            return method(guard, *arguments, **keywords)
        except Exception as error:
            guard.record_failure(error)
            guard._raise_failure(guard.failure or error)

    return call_method
