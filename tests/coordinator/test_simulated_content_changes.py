"""A failed write that clients have read, as whole runs on virtual time."""

from functools import partial

import pytest

from tests.coordinator.test_simulated_known_limits import run_damaging_case
from tests.support.simulation.whole_run import store as store_module
from tests.support.simulation.whole_run.adapter import SimulatedTarget
from tests.support.simulation.whole_run.cases import HEAL_WINDOW, Case, TimedFault
from tests.support.simulation.whole_run.ground_truth import GroundTruth
from tests.support.simulation.whole_run.trees import PAGE_SIZE
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow


def revert_observed_failed_writes_after_the_load(is_reverted=True):
    record_reply, begin_audit = GroundTruth.record_reply, GroundTruth.begin_audit
    build_scenario, observed_writes = Case.build_scenario, {}

    def build_reading_scenario(case):
        scenario = build_scenario(case)
        scenario["workload"] |= {
            "block_writes_per_second": 15,
            "read_fraction": 0.95,
            "zipf_exponent": 0,
        }
        return scenario

    def record_observed_write(truth, call, group, tree, path, offset, length):
        record_reply(truth, call, group, tree, path, offset, length)
        for write, page in truth._block_writes[path, offset // PAGE_SIZE][-1:]:
            is_settled = write.has_failed and call.begin_time > write.end_time + 5 * HEAL_WINDOW
            if is_settled and tree.get_content(path).read_bytes(offset, PAGE_SIZE) == page:
                observed_writes[write] = group, offset

    def revert_write(write, group, offset):
        store, path = SimulatedTarget.store, group.name
        old_content = store.truth.get_past_tree(group, write.begin_time).get_content(path)
        page = old_content.read_bytes(offset, PAGE_SIZE)
        tree = group.expected.change_file(path, lambda content: content.write_bytes(offset, page))
        if is_reverted:
            for server in list(group.copies):
                group.copies[server] = tree
        store.defect.damage_count += 1

    def revert_and_begin_audit(truth, groups):
        for write, (group, offset) in observed_writes.items():
            if truth._block_writes[group.name, offset // PAGE_SIZE][-1][0] is write:
                revert_write(write, group, offset)
        begin_audit(truth, groups)

    store_module._DEGRADED_ERROR_PROBABILITY = 1.0
    Case.build_scenario = build_reading_scenario
    GroundTruth.record_reply = record_observed_write
    GroundTruth.begin_audit = revert_and_begin_audit


def create_case(consistency, *later_faults):
    return Case(
        0,
        load_seconds=8.0,
        has_files=False,
        contract={"consistency": consistency},
        planned_faults=(create_fault("server", "partition", [1], 0.2, 2.0), *later_faults),
    )


@pytest.mark.parametrize("consistency", ["linearizable", "regular"])
def test_failed_write_that_was_read_long_after_its_fault_must_stay_until_the_audit(consistency):
    report = run_damaging_case(
        create_case(consistency), revert_observed_failed_writes_after_the_load
    )
    assert report.outcome == "fail", report


def test_failed_write_that_stays_passes():
    variant = partial(revert_observed_failed_writes_after_the_load, is_reverted=False)
    report = run_damaging_case(create_case("regular"), variant)
    assert report.outcome == "pass", report


def test_later_fault_may_undo_a_failed_write_that_was_read():
    case = create_case("regular", create_fault("server", "power_loss", [0, 1, 2, 3, 4], 7.8, 0.3))
    report = run_damaging_case(case, revert_observed_failed_writes_after_the_load)
    assert report.outcome == "pass", report


def test_read_before_a_coordinator_restart_still_decides_the_content():
    crash = TimedFault("heal_window", 0.3, "crash_coordinator")
    case = create_case("regular")._replace(timed_faults=(crash,))
    report = run_damaging_case(case, revert_observed_failed_writes_after_the_load)
    assert report.outcome == "fail", report
