"""A failed write lands after the final audit, but within `late_write_window`."""

import errno
from functools import partial

import pytest

from tests.support.simulation.whole_run.cases import Case, StoreBehavior, StoreDefect, TimedFault
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.store import SimulatedStore

pytestmark = pytest.mark.slow

LATE_WRITE_WINDOW = 14.0
LANDING_DELAY = 13.0


def delay_first_write(is_closing_write):
    """The first such write fails, and the store applies it after LANDING_DELAY."""
    inject_error, delayed_calls = SimulatedStore._inject_error, []

    def inject_delay(store, call, groups, states, operation):
        is_enabled = store.defect._remaining_count > 0
        is_selected = call.is_mutation and store.truth.is_after_load(call) == is_closing_write
        if is_enabled and is_selected and not delayed_calls:
            delayed_calls.append(call)
            call.has_failed = True
            store.call_later(LANDING_DELAY, operation)
            raise OSError(errno.ETIMEDOUT, "the write is still queued")
        inject_error(store, call, groups, states, operation)

    SimulatedStore._inject_error = inject_delay


@pytest.mark.parametrize("is_closing_write", [False, True], ids=["load", "closing_probe"])
@pytest.mark.parametrize(("trigger", "expected"), [("failed_write", "fail"), ("move", "pass")])
def test_verdict_covers_a_write_that_lands_after_the_audit(is_closing_write, trigger, expected):
    """The store moves no data, so with `trigger="move"` it is correct."""
    contract = {"late_write_window": LATE_WRITE_WINDOW}
    case = Case(
        0,
        StoreBehavior(confirms_fences=False, lag_seconds=0.5),
        StoreDefect("blocks", "flip", "all", trigger, "load", 1.0),
        has_files=False,
        contract=contract,
    )
    cases = [
        case,
        case._replace(contract=contract | {"compare_replicas": False}),
        case._replace(timed_faults=(TimedFault("final_audit", 5.0, "crash_coordinator"),)),
    ]
    reports = [
        result.report for result in run_cases(cases, partial(delay_first_write, is_closing_write))
    ]
    assert [report.outcome for report in reports] == [expected] * len(cases), reports
