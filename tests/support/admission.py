"""Delays the start of a test while the processors are saturated.

A real-time test needs processor time when it asks for it. The slow tests use about two thirds of
the machine on average, but far more when many of them start their processes together.
"""

import fcntl
import os
import time

import psutil

MAX_BUSY_PERCENT = 85
MAX_WAIT_SECONDS = 30  # other programs may keep the machine busy for ever
SAMPLE_SECONDS = 0.1


def measure_busy_percent():
    percents = psutil.cpu_percent(SAMPLE_SECONDS, percpu=True)
    allowed = [percents[index] for index in os.sched_getaffinity(0) if index < len(percents)]
    return sum(allowed or percents) / len(allowed or percents)


def wait_for_idle_processors():
    """The workers take turns, so each one sees the load of the test that started before."""
    deadline = time.monotonic() + MAX_WAIT_SECONDS
    with open(__file__) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        while measure_busy_percent() > MAX_BUSY_PERCENT and time.monotonic() < deadline:
            pass
