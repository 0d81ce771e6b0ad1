"""The store keeps five copies, which is more than its contract promises."""

from operator import methodcaller

import pytest

from tests.coordinator.test_simulated_known_limits import run_damaging_case
from tests.independent.heal.twins import SparseLoadCase
from tests.support.simulation.whole_run import store
from tests.support.simulation.whole_run.cases import DATA_SERVERS, HEAL_WINDOW, Case, StoreDefect
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow


def heal_last_copy_late():
    """One write leaves the copy on the last server corrupt for four heal windows."""

    def corrupt_copy(injector, trigger, group, path=None, offset=0, *_, **__):
        if injector._is_triggered(trigger, group):
            server, change = max(group.copies), methodcaller("write_bytes", offset, b"corrupt")
            group.change_copy(server, methodcaller("change_file", path, change))
            injector._count_damage(group)
            injector._store.call_later(
                4 * HEAL_WINDOW, group.change_copy, server, lambda _: group.expected
            )

    store.REPLICA_COUNT, DefectInjector.handle_event = len(DATA_SERVERS), corrupt_copy
    store.SimulatedStore.serve_tree = lambda _, group: group.expected


@pytest.mark.parametrize("replica_count", [3, 2])
def test_late_heal_of_a_surplus_copy_fails(replica_count):
    case = SparseLoadCase(
        0,
        defect=StoreDefect("blocks", "flip", "one", "write", "load", 2.0),
        load_seconds=8.0,
        has_files=False,
        contract={"replica_count": replica_count},
    )
    report = run_damaging_case(case, heal_last_copy_late)
    assert report.outcome == "fail", report


def test_correct_surplus_copies_pass():
    faults = tuple(
        create_fault("server", "kill", [index], 1.0 + 4 * index, 1.0) for index in (0, 1)
    )
    case = Case(
        0, load_seconds=9.0, has_files=False, contract={"replica_count": 2}, planned_faults=faults
    )
    (result,) = run_cases([case], heal_last_copy_late)  # `case` has no defect to trigger
    assert result.report.outcome == "pass", result.report
