"""A copy of a scripted file heals on time or late, also while the coordinator has an outage."""

from functools import partial
from operator import methodcaller

import pytest

from stamphunt.workload.files.execution import ScriptExecution
from tests.coordinator.test_simulated_updates import send_update
from tests.independent.heal.twins import apply_variants
from tests.support.simulation.whole_run.adapter import SimulatedTarget
from tests.support.simulation.whole_run.cases import Case, TimedFault
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.properties import select_heal_accounts
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

# The server is back at 5.1 s, and heals at 5.4 s. That is due at 6.1 s.
CASE = Case(0, load_seconds=12.0, planned_faults=(create_fault("server", "kill", [1], 0.1, 5.0),))
LONG_FAULT_CASE = Case(
    0, load_seconds=26.0, planned_faults=(create_fault("server", "kill", [1], 0.1, 19.0),)
)
TIMELY_SECONDS = 0.3
DECIDED, UNOBSERVED = ["pass", "fail"], ["inconclusive", "inconclusive"]


def corrupt_copy(injector, group, server, duration):
    injector.damage_count += 1
    change = methodcaller("write_bytes", 0, b"corrupt" * 100)
    group.change_copy(server, methodcaller("change_file", group.expected.list_files()[0], change))
    injector._store.call_later(duration, group.change_copy, server, lambda _: group.expected)


def corrupt_missed_script(duration):
    """The heal corrupts the server's copy of the first script that it missed, for `duration`."""

    def handle_event(injector, trigger, group, *_, server=None, **__):
        is_script = not group.pages and group.expected.list_files()
        if trigger == "heal" and is_script and not injector.damage_count:
            corrupt_copy(injector, group, server, duration)

    DefectInjector.handle_event = handle_event


def corrupt_ended_script(duration):
    """Without any fault, one copy of the tenth script with a file is corrupt from its end on."""
    run_script, groups = ScriptExecution.run_script, []

    async def run_and_corrupt(execution):
        entry, store = await run_script(execution), SimulatedTarget.store
        script_id = entry.script_id
        group = store.get_script_group(
            script_id.get_path(execution._spec.layout, f"{script_id.number}")
        )
        groups.extend([group] * bool(group.expected.list_files()))
        if len(groups) == 10 and not store.defect.damage_count:
            corrupt_copy(store.defect, group, min(group.copies), duration)
            store.defect._on_first_damage()
        return entry

    ScriptExecution.run_script = run_and_corrupt


def run_twins(case, damage, late_seconds, *variants):
    """Return the results with damage that lasts TIMELY_SECONDS, and `late_seconds`."""
    results = [
        run_cases([case], partial(apply_variants, partial(damage, seconds), *variants))[0]
        for seconds in (TIMELY_SECONDS, late_seconds)
    ]
    assert results[0].report.finding_count == 0
    for result in results:
        assert (result.damage_count, len(result.injections)) == (1, len(case.timed_faults))
        accounts = select_heal_accounts(result.report)
        assert select_heal_accounts(result.follow_ups["check"]) == accounts
        is_unobserved = bool(accounts["scripted_copies"]["unobserved"])
        assert is_unobserved or result.report.outcome != "inconclusive", result.report
    return results


def list_outcomes(results):
    return [result.report.outcome for result in results]


@pytest.mark.parametrize(
    ("case", "fault", "late_seconds", "expected"),
    [
        (CASE, TimedFault("load", 5.3, "crash_coordinator"), 2.2, DECIDED),
        (CASE, TimedFault("load", 5.6, "pause", "coordinator-0", 5.0), 4.0, UNOBSERVED),
        # The successor's cursor is after the damaged script, so only the rule's state has it.
        (LONG_FAULT_CASE, TimedFault("load", 11.0, "crash_coordinator"), 4.0, DECIDED),
        (CASE, TimedFault("load", 11.0, "crash_coordinator"), 4.0, DECIDED),
    ],
    ids=["crash_in_window", "pause_at_deadline", "crash_in_fault", "crash_after_deadline"],
)
def test_late_heal_never_passes_and_timely_heal_has_no_finding(case, fault, late_seconds, expected):
    results = run_twins(case._replace(timed_faults=(fault,)), corrupt_missed_script, late_seconds)
    assert list_outcomes(results) == expected
    for result in results:
        heals = result.report.obligations["heals"]
        assert heals["unobserved"] == ({"not_read": 1} if expected == UNOBSERVED else {})
        assert heals["violated"] == (result.report.outcome == "fail")


@pytest.mark.parametrize(
    ("faults", "expected"),
    [
        ((), DECIDED),
        ((TimedFault("damage", 0.01, "pause", "coordinator-0", 6.0),), UNOBSERVED),
        ((TimedFault("damage", 0.01, "hang", "coordinator-0", 6.0),), UNOBSERVED),
    ],
    ids=["no_outage", "pause", "crash"],
)
def test_damage_without_a_fault_is_decided_or_counted(faults, expected):
    """The outage precedes the first comparison of the script."""
    case = Case(0, load_seconds=20.0, timed_faults=faults)
    assert list_outcomes(run_twins(case, corrupt_ended_script, 5.0)) == expected


def test_update_before_the_deadline_forgets_no_wrong_copy():
    update = partial(send_update, "load", 14.0, {"duration": 27.0})
    assert list_outcomes(run_twins(LONG_FAULT_CASE, corrupt_missed_script, 4.0, update)) == DECIDED


def test_other_damage_of_a_wrong_copy_begins_no_new_window():
    """The copy is absent during the fault, and corrupt until 0.8 s after its deadline."""
    assert list_outcomes(run_twins(LONG_FAULT_CASE, corrupt_missed_script, 1.5)) == DECIDED
