"""A copy of a scripted file heals on time or late, while the coordinator has an outage."""

from functools import partial
from operator import methodcaller

import pytest

from tests.support.simulation.whole_run.cases import Case, TimedFault
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.properties import select_heal_accounts
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

# The server is back at 5.1 s, so its heal is due at 6.1 s.
CASE = Case(0, load_seconds=12.0, planned_faults=(create_fault("server", "kill", [1], 0.1, 5.0),))
LONG_FAULT_CASE = Case(
    0, load_seconds=26.0, planned_faults=(create_fault("server", "kill", [1], 0.1, 19.0),)
)
TIMELY_SECONDS = 0.3
UNOBSERVED = ["inconclusive", "inconclusive"]


def corrupt_script(duration):
    """The heal corrupts the server's copy of the first script that it missed, for `duration`."""

    def corrupt_copy(injector, trigger, group, *_, server=None, **__):
        paths = group.expected.list_files()
        if trigger == "heal" and not group.pages and paths and not injector.damage_count:
            injector.damage_count += 1
            change = methodcaller("write_bytes", 0, b"corrupt" * 100)
            group.change_copy(server, methodcaller("change_file", paths[0], change))
            injector._store.call_later(
                duration, group.change_copy, server, lambda _: group.expected
            )

    DefectInjector.handle_event = corrupt_copy


@pytest.mark.parametrize(
    ("case", "fault", "late_seconds", "expected"),
    [
        (CASE, TimedFault("load", 5.3, "crash_coordinator"), 2.2, UNOBSERVED),
        (CASE, TimedFault("load", 5.6, "pause", "coordinator-0", 5.0), 4.0, UNOBSERVED),
        # The successor continues after the damaged script, which it compares only in the audit.
        (LONG_FAULT_CASE, TimedFault("load", 11.0, "crash_coordinator"), 4.0, UNOBSERVED),
        (CASE, TimedFault("load", 11.0, "crash_coordinator"), 4.0, ["pass", "fail"]),
    ],
    ids=["crash_in_window", "pause_at_deadline", "crash_in_fault", "crash_after_deadline"],
)
def test_late_heal_never_passes_and_timely_heal_has_no_finding(case, fault, late_seconds, expected):
    timely, late = (
        run_cases([case._replace(timed_faults=(fault,))], partial(corrupt_script, seconds))[0]
        for seconds in (TIMELY_SECONDS, late_seconds)
    )
    assert [timely.report.outcome, late.report.outcome] == expected
    assert timely.report.finding_count == 0
    for result in timely, late:
        assert (result.damage_count, len(result.injections)) == (1, 1)
        accounts = select_heal_accounts(result.report)
        assert accounts["heals"]["unobserved"] == (
            {"not_read": 1} if expected == UNOBSERVED else {}
        )
        assert select_heal_accounts(result.follow_ups["check"]) == accounts
