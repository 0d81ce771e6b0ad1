"""Whole runs on virtual time, in which calls on scripted files fail or do not return."""

import errno
from functools import partial

import pytest

from tests.support.simulation.whole_run import error_variants
from tests.support.simulation.whole_run.cases import DATA_SERVERS, Case, StoreBehavior, TimedFault
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow


def create_command(seconds):
    """It excuses the errors of every file, and makes no call fail."""
    return create_fault("server", "command", list(DATA_SERVERS), 0.0, seconds, name="rebalance")


def assert_verdict(case, variant, expected_reason):
    """Without `expected_reason`, the run must pass."""
    [result] = run_cases([case], variant)
    expected = "inconclusive" if expected_reason else "pass"
    assert result.report.outcome == result.follow_ups["check"].outcome == expected, result.report
    assert any(expected_reason in reason for reason in result.report.reasons), result.report


@pytest.mark.parametrize(
    ("method_name", "seconds", "expected_reason"),
    [
        ("sync", 1000, "1 call(s) on scripted files had not returned"),
        ("read_file", 1000, "1 call(s) on scripted files had not returned"),
        ("make_directory", 1000, "1 call(s) on scripted files had not returned"),
        ("sync", 22, ""),
    ],
)
def test_blocked_call_rules_out_pass_until_it_returns(method_name, seconds, expected_reason):
    variant = partial(error_variants.block_second_call, method_name, seconds)
    assert_verdict(Case(0, load_seconds=8.0), variant, expected_reason)


def test_unsupported_directory_sync_is_a_failed_step():
    variant = error_variants.refuse_directory_syncs_of_scripts
    assert_verdict(Case(0, load_seconds=8.0), variant, "of the kind sync_directory failed")


def test_unsupported_hole_punching_is_left_out():
    variant = partial(error_variants.fail_calls, "punch_hole", errno.EOPNOTSUPP, 1)
    assert_verdict(Case(0, load_seconds=8.0), variant, "")


@pytest.mark.parametrize(
    ("is_in_fault", "expected_reason"),
    [(False, "reads of scripted files failed or timed out outside"), (True, "")],
)
def test_failed_reads_are_limited_outside_faults(is_in_fault, expected_reason):
    variant = partial(error_variants.fail_calls, "read_file", errno.EIO, 3, is_in_fault)
    case = Case(0, load_seconds=14.0, planned_faults=(create_command(4.0),))
    assert_verdict(case, variant, expected_reason)


def test_steps_during_faults_do_not_dilute_the_errors_outside_them():
    """About 1% of all steps fail, but a fifth of those after the fault."""
    variant = partial(error_variants.fail_calls, "sync", errno.EIO, 1, False)
    case = Case(0, load_seconds=60.0, planned_faults=(create_command(50.0),))
    assert_verdict(case, variant, "file steps failed or timed out outside")


def test_copies_that_are_one_inode_are_a_missing_replica():
    [result] = run_cases([Case(0)], partial(error_variants.give_identities_to_copies, "none"))
    assert result.report.outcome == "pass", result.report
    [result] = run_cases([Case(0)], partial(error_variants.give_identities_to_copies, "1"))
    assert result.report.outcome == "fail" and "missing_replica" in result.report.reasons[0]


@pytest.mark.parametrize("shared_index", [None, 0, 1])
def test_extents_that_are_one_inode_are_a_missing_replica(shared_index):
    variant = partial(error_variants.give_identities_to_extents, shared_index)
    [result] = run_cases([Case(0, StoreBehavior(placement="chunks"))], variant)
    if shared_index is None:
        assert result.report.outcome == "pass", result.report
    else:
        assert result.report.outcome == "fail" and "missing_replica" in result.report.reasons[0]


def test_reads_of_a_host_that_returns_after_the_drain_are_judged():
    fault = create_fault("client", "partition", [1], 6.0, "forever")
    variant = partial(error_variants.corrupt_reads_of_a_host_that_returns_after_the_drain, 1)
    [result] = run_cases([Case(0, load_seconds=9.0, planned_faults=(fault,))], variant)
    for report in result.report, result.follow_ups["check"]:
        assert report.outcome == "fail" and "corrupt_block" in report.reasons[0], report


def test_timeouts_during_a_stall_are_no_errors():
    case = Case(0, load_seconds=8.0, timed_faults=(TimedFault("load", 4.0, "stall", seconds=3.0),))
    assert_verdict(case, None, "")


@pytest.mark.parametrize("does_append_fail", [False, True])
def test_reader_may_see_the_effect_of_a_failure_before_the_writer_does(does_append_fail):
    variant = partial(error_variants.show_zeros_for_unsynced_appends, does_append_fail)
    [result] = run_cases([Case(0, load_seconds=40.0, contract={"atomic_append": True})], variant)
    assert bool(result.report.finding_count) != does_append_fail, result.report
    assert result.follow_ups["check"].finding_count == result.report.finding_count
