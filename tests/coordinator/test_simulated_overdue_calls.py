"""Calls that outlast their timeout while checker processes die, as whole runs on virtual time."""

from functools import partial

import pytest

from tests.coordinator.test_simulated_known_limits import run_damaging_case
from tests.support.simulation.whole_run.adapter import SimulatedTarget
from tests.support.simulation.whole_run.cases import Case, TimedFault
from tests.support.simulation.whole_run.error_variants import block_second_call
from tests.support.simulation.whole_run.ground_truth import GroundTruth
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.unobserved import CHECKER_OUTAGE, STALL, assert_passed_unless_unobserved
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow


def delay_one_write(reply_delay):
    record_write, blocked_calls = GroundTruth.record_block_write, []

    def record_and_block(truth, call, path, pages):
        record_write(truth, call, path, pages)
        if truth.fault_periods and not blocked_calls:
            call.reply_delay = reply_delay
            blocked_calls.append(call)
            SimulatedTarget.store.defect.damage_count += 1

    GroundTruth.record_block_write = record_and_block


def run_with_kill(process_kind, phase, delay, reply_delay, load_seconds=3.0):
    """The process kind "machine" stands for every process of the run, as after Ctrl-C."""
    kills = [TimedFault(phase, delay, "hang", f"{process_kind}-{index}", 0.0) for index in range(2)]
    case = Case(
        0,
        load_seconds=load_seconds,
        has_files=False,
        planned_faults=(create_fault("server", "slow_disk", [1], 0.5, 1.0),),
        timed_faults=(TimedFault(phase, delay, "crash_machine"),)
        if process_kind == "machine"
        else tuple(kills),
    )
    return run_damaging_case(case, partial(delay_one_write, reply_delay))


@pytest.mark.parametrize("process_kind", ["relay", "client", "machine"])
def test_call_that_never_returns_rules_out_pass_after_a_crash_in_the_drain(process_kind):
    report = run_with_kill(process_kind, "drain", 5.0, reply_delay=1000.0)
    assert "never completed 1 call(s)" in report.reasons[0], report


def test_call_that_has_had_its_time_rules_out_pass_after_a_crash_in_the_load():
    report = run_with_kill("client", "load", 27.0, reply_delay=1000.0, load_seconds=30.0)
    assert "never completed 1 call(s)" in report.reasons[0], report


@pytest.mark.parametrize(
    ("kill_delay", "reply_delay"), [(10.0, 15.0), (28.0, 25.0)], ids=["too_early", "completed"]
)
def test_slow_call_does_not_prevent_pass_after_a_crash_in_the_load(kill_delay, reply_delay):
    report = run_with_kill("client", "load", kill_delay, reply_delay, load_seconds=30.0)
    assert report.outcome == "pass", report


def test_blocked_scripted_call_rules_out_pass_after_its_process_has_died():
    kills = (TimedFault("load", 27.0, "hang", f"files-{index}", 0.0) for index in range(2))
    case = Case(0, load_seconds=30.0, timed_faults=tuple(kills))
    (result,) = run_cases([case], partial(block_second_call, "sync", 1000))
    assert result.report.outcome == "inconclusive", result.report


def run_with_blocked_scripted_call(case, method_name, call_seconds):
    (result,) = run_cases([case], partial(block_second_call, method_name, call_seconds))
    assert len(result.injections) == len(case.timed_faults)
    assert result.follow_ups["check"].outcome == result.report.outcome
    return result.report


@pytest.mark.parametrize("method_name", ["sync", "read_file", "make_directory"])
def test_blocked_scripted_call_rules_out_pass_after_a_resume(method_name):
    case = Case(
        0, load_seconds=8.0, timed_faults=(TimedFault("final_audit", 5.0, "crash_machine"),)
    )
    report = run_with_blocked_scripted_call(case, method_name, 1000)
    assert "1 call(s) on scripted files had not returned" in report.reasons[0], report


def test_blocked_scripted_call_rules_out_pass_after_the_loss_of_its_host():
    """One of the two cases loses the host that has the call."""
    for host in range(2):
        fault = create_fault("client", "kill", [host], 27.0, "forever")
        case = Case(0, load_seconds=30.0, planned_faults=(fault,))
        report = run_with_blocked_scripted_call(case, "sync", 1000)
        assert "1 call(s) on scripted files had not returned" in report.reasons[0], report


@pytest.mark.parametrize(
    ("kill_delay", "call_seconds", "planned_faults"),
    [
        pytest.param(10.0, 15.0, (), id="too_early"),
        pytest.param(28.0, 25.0, (), id="completed"),
        pytest.param(27.0, 1000.0, (create_fault("server", "pause", [1], 0.0, 28.0),), id="fault"),
    ],
)
def test_slow_scripted_call_does_not_prevent_pass_after_a_resume(
    kill_delay, call_seconds, planned_faults
):
    crash = TimedFault("load", kill_delay, "crash_machine")
    case = Case(0, load_seconds=30.0, planned_faults=planned_faults, timed_faults=(crash,))
    report = run_with_blocked_scripted_call(case, "sync", call_seconds)
    assert_passed_unless_unobserved(report.to_verdict(), CHECKER_OUTAGE | STALL)


def test_later_fault_excuses_no_expired_call_after_a_coordinator_restart():
    kills = [TimedFault("load", 32.0, "hang", f"client-{index}", 0.0) for index in range(2)]
    case = Case(
        0,
        load_seconds=35.0,
        has_files=False,
        planned_faults=tuple(
            create_fault("server", "slow_disk", [1], at, 1.0) for at in (0.5, 27.0)
        ),
        timed_faults=(TimedFault("load", 29.0, "crash_coordinator"), *kills),
    )
    report = run_damaging_case(case, partial(delay_one_write, 1000.0))
    assert "never completed 1 call(s)" in report.reasons[0], report
