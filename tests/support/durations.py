"""The recorded duration of each test, which `make test-durations` refreshes.

A line has the elapsed seconds, the CPU seconds with child processes, and the test's name.
The name has no path, so that a test keeps its duration when it moves to another file.
"""

import contextlib
import os
import random
from pathlib import Path

DURATIONS_PATH = Path(__file__).parents[1] / "durations.tsv"
_FIRST_TEST_SECONDS = 400  # a test of this length starts first: about half of the slow tests' time


def read_durations(path=DURATIONS_PATH):
    """Return the elapsed seconds by name. Of tests with the same name, the longest counts."""
    rows = (line.split("\t") for line in path.read_text().splitlines())
    return dict(sorted((name, float(seconds)) for seconds, _, name in rows))


def draw_start_fraction(name, seconds):
    """Return the share of the slow tests that start before this one. It is the same in each run.

    The long tests need the most cores, so they overload the machine if they all start first.
    A long test must still end before the last short ones do.
    """
    return random.Random(name).random() * max(1 - seconds / _FIRST_TEST_SECONDS, 0) ** 2


@contextlib.contextmanager
def record_duration(path, name):
    start_times = os.times()
    yield
    *cpu_seconds, seconds = (
        end - start for start, end in zip(start_times, os.times(), strict=True)
    )
    with path.open("a") as stream:
        stream.write(f"{seconds:.1f}\t{sum(cpu_seconds):.1f}\t{name}\n")
