"""Only the read-back of a verification returns an unknown write, which may then be reverted."""

import errno
from functools import partial

import pytest

from stamphunt.coordinator.probes import ClosingProbes
from tests.independent.heal.twins import SparseLoadCase
from tests.support.simulation.whole_run.cases import DATA_SERVERS, StoreBehavior
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow


def show_failed_write_to_first_verification(is_reverted):
    """The result of the follow-up is that of a second verification."""
    inject_error, run_follow_up = SimulatedStore._inject_error, SimulatedRun._run_follow_up
    run_probes, failed_writes = ClosingProbes.run, []

    def fail_first_write(store, call, groups, states, operation):
        if call.is_mutation and store.truth.fault_periods and not failed_writes:
            failed_writes.append((groups[0], operation))
            raise OSError(errno.EIO, "the outcome is unknown")
        inject_error(store, call, groups, states, operation)

    def verify_twice(run, name):
        ((group, operation),) = failed_writes
        earlier_tree = group.expected
        operation()
        assert group.expected != earlier_tree
        report = run_follow_up(run, name)
        assert report.outcome == "pass", report
        for server in list(group.copies) if is_reverted else ():
            group.change_copy(server, lambda _: earlier_tree)
        return run_follow_up(run, name)

    # The probes overwrite only a sample of the blocks with a failed write.
    ClosingProbes.run = lambda probes, placement, _, *rest: run_probes(probes, placement, [], *rest)
    SimulatedStore._inject_error, SimulatedRun._run_follow_up = fail_first_write, verify_twice


@pytest.mark.parametrize(
    ("consistency", "is_reverted", "expected"),
    [("linearizable", True, "fail"), ("linearizable", False, "pass"), ("regular", True, "pass")],
)
def test_second_verification_finds_a_reverted_write(consistency, is_reverted, expected):
    case = SparseLoadCase(
        0,
        StoreBehavior(confirms_fences=False),
        has_files=False,
        contract={"consistency": consistency, "late_write_window": 14.0},
        planned_faults=(create_fault("server", "kill", [DATA_SERVERS[0]], 1.0, 1.0),),
        follow_ups=("verify",),
    )
    (result,) = run_cases([case], partial(show_failed_write_to_first_verification, is_reverted))
    assert result.report.outcome == "pass", result.report
    report = result.follow_ups["verify"]
    assert (report.outcome, bool(report.finding_count)) == (expected, expected == "fail"), report
