import inspect
import os
from pathlib import Path

import pytest
import uvloop

SLOW_DIRECTORIES = [Path(__file__).parent / name for name in ("end_to_end", "independent")]


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """A test that can skip needs root or a server, so it is not among the quick tests."""
    for item in items:
        is_in_slow_directory = any(map(item.path.is_relative_to, SLOW_DIRECTORIES))
        if is_in_slow_directory or item.get_closest_marker("skipif"):
            item.add_marker("slow")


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
