import contextlib
import inspect
import os
from pathlib import Path

import hypothesis
import pytest
import uvloop

from tests.support.admission import wait_for_idle_processors
from tests.support.durations import draw_start_fraction, read_durations, record_duration

SLOW_DIRECTORIES = [Path(__file__).parent / name for name in ("end_to_end", "independent")]
MAX_QUICK_SECONDS = 5
# A slow test without a recorded duration starts early, because it may be long.
DEFAULT_SLOW_SECONDS = 60

# Otherwise each process that imports NumPy starts a thread per core, and these spin for a while.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
# This built-in profile has fixed seeds, and no limits on the time of an example.
hypothesis.settings.load_profile("ci")


def pytest_addoption(parser):
    parser.addoption("--record-durations", type=Path, help="append each test's duration to a file")
    parser.addoption(
        "--wait-for-processors", action="store_true", help="start no test on a saturated machine"
    )


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """Mark the slow tests, and order the tests of parallel workers."""
    durations = read_durations()
    for item in items:
        if item.get_closest_marker("slow") or is_slow_by_kind(item):
            item.add_marker("slow")
            durations.setdefault(item.name, DEFAULT_SLOW_SECONDS)
        elif durations.get(item.name, 0) > MAX_QUICK_SECONDS and not item.get_closest_marker(
            "quick"
        ):
            item.add_marker("slow")
    if hasattr(config, "workerinput"):
        items.sort(key=lambda item: -durations.get(item.name, 0))
        items.sort(
            key=lambda item: (
                draw_start_fraction(item.name, durations[item.name])
                if item.get_closest_marker("slow")
                else 1
            )
        )


def is_slow_by_kind(item):
    """A test that can skip needs root or a server, so it is not among the quick tests."""
    return item.get_closest_marker("skipif") or any(map(item.path.is_relative_to, SLOW_DIRECTORIES))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    if item.config.getoption("wait_for_processors"):
        wait_for_idle_processors()
    path = item.config.getoption("record_durations")
    with record_duration(path, item.name) if path else contextlib.nullcontext():
        return (yield)


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Run `async def` tests on uvloop."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    uvloop.run(pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names}))
    return True


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    """In CI every test must run, so a skip is a failure. An expected failure has run."""
    report = yield
    is_skipped = report.skipped and not hasattr(report, "wasxfail")
    if is_skipped and os.environ.get("STAMPHUNT_FORBID_SKIPS"):
        report.outcome = "failed"
    return report
