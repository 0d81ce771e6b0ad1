"""An extent lacks a copy for a time, while other servers have one fault after another."""

import pytest

from tests.support.simulation.whole_run.cases import SPARE_SERVER, Case, StoreBehavior, StoreDefect
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.unobserved import exceeds_only_unobserved_limit
from tests.support.verdicts import create_fault


class GeneratedFaultCase(Case):
    def build_scenario(self):
        return super().build_scenario() | {"fault_generator": {"actions": ["kill", "pause"]}}


def restore_dropped_copy():
    drop_copy = SimulatedStore.drop_copy

    def drop_and_restore(store, group, server):
        drop_copy(store, group, server)
        store.call_later(
            store.defect._defect.duration, lambda: store._set_copy(group, server, group.expected)
        )

    SimulatedStore.drop_copy = drop_and_restore


def run_with_missing_copy(case, seconds):
    defect = StoreDefect("blocks", "drop_copy", "one", "write", "load", 1.0, duration=seconds)
    case = case._replace(behavior=StoreBehavior("extents"), defect=defect, has_files=False)
    [result] = run_cases([case], restore_dropped_copy)
    assert (result.damage_count, result.heals.errors) == (1, [])
    return result.report


def test_missing_copy_is_unobserved_if_listed_faults_leave_no_heal_window():
    """A correct store that keeps choosing the spare server for the copy does exactly the same."""
    faults = [create_fault("server", "kill", [SPARE_SERVER], 1.5 + at, 0.5) for at in range(7)]
    faults.append(create_fault("server", "pause", [0, 1], 10.0, 0.5))  # one must meet writes
    report = run_with_missing_copy(Case(0, load_seconds=11.0, planned_faults=tuple(faults)), 5.0)
    assert exceeds_only_unobserved_limit(report.to_verdict(), {"fault_on_other_server"}), report
    assert report.obligations["missing_copies"]["met"] == 0


@pytest.mark.parametrize("seed", range(2))
def test_generator_pauses_until_the_deadline_of_a_missing_copy_is_enforced(seed):
    """The copy is back before the load ends, so the final audit finds nothing."""
    report = run_with_missing_copy(GeneratedFaultCase(seed, load_seconds=24.0), 20.0)
    assert (report.outcome, report.finding_count) == ("fail", 1), report
    assert report.obligations["missing_copies"]["violated"] > 0
