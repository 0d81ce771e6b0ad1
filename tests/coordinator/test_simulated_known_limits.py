"""Open defects, as whole runs on virtual time. Each test states the right behavior."""

import asyncio
import math
from functools import partial

import pytest

from tests.support.simulation.whole_run.cases import Case, StoreDefect, TimedFault
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

LOST_HOST = 2
PAUSE_SECONDS = 8.0


def run_damaging_case(case, variant):
    (result,) = run_cases([case], variant)
    if not result.damage_count or result.report.outcome == "error":
        pytest.fail(f"{result.damage_count=}, {result.report=}")
    return result.report


def damage_only_replies_to_the_lost_host(is_delivered=True):
    change_reply = DefectInjector.change_reply

    def change_selected_reply(injector, call, group, tree, *arguments):
        if call.host != LOST_HOST:
            return tree
        damaged = change_reply(injector, call, group, tree, *arguments)
        return damaged if is_delivered else tree

    DefectInjector.change_reply = change_selected_reply


def deliver_the_correct_reply():
    """The case's faults still follow the moment of the damage."""
    damage_only_replies_to_the_lost_host(is_delivered=False)


def create_host_outage(duration):
    return Case(
        0,
        defect=StoreDefect("blocks", "flip", "reply", "read", "load"),
        load_seconds=16.0,
        host_count=3,
        planned_faults=(create_fault("client", "kill", [LOST_HOST], 4.0, duration),),
        timed_faults=(TimedFault("damage", 0.0, "pause", f"relay-{LOST_HOST}", 4.5),),
    )


def test_corrupt_reply_that_is_still_spooled_when_its_host_is_killed_fails():
    report = run_damaging_case(create_host_outage(1.0), damage_only_replies_to_the_lost_host)
    assert report.outcome == "fail", report


def test_spooled_reply_of_a_lost_host_is_unobserved_whether_it_is_corrupt_or_not():
    corrupt, correct = (
        run_damaging_case(create_host_outage("forever"), variant)
        for variant in (damage_only_replies_to_the_lost_host, deliver_the_correct_reply)
    )
    for report in corrupt, correct:
        assert report.outcome == "pass", report
        (note,) = (reason for reason in report.reasons if "lost its last results" in reason)
        assert "are unobserved" in note and not note.startswith("0 ")


def block_calls(cause):
    """Calls wait for the paused mount's "lock", or for the end of an equally long "hang"."""
    start_call = SimulatedStore.start_call

    def is_blocked(store):
        now, periods = store.loop.time(), store.truth.fault_periods.values()
        if cause == "lock":
            return any(period.healed_time == math.inf for period in periods)
        return any(now < period.begin_time + PAUSE_SECONDS for period in periods)

    def start_call_when_unblocked(store, call, groups, operation):
        async def wait_and_call():
            while is_blocked(store):
                await asyncio.sleep(0.05)
            return await start_call(store, call, groups, operation)

        return asyncio.ensure_future(wait_and_call())

    SimulatedStore.start_call = start_call_when_unblocked


def test_timeouts_during_a_pause_of_another_mount_are_unobserved_whatever_their_cause():
    fault = create_fault("client", "pause", [1], 2.0, PAUSE_SECONDS)
    case = Case(0, load_seconds=14.0, has_files=False, planned_faults=(fault,), follow_ups=())
    case = case._replace(limits={"max_unobserved_fraction": 1.0})  # of the paused host's writes
    (control,) = run_cases([case])
    assert control.report.outcome == "pass", control.report
    for cause in "lock", "hang":
        (result,) = run_cases([case], partial(block_calls, cause))
        report = result.report
        assert (report.outcome, report.finding_count) == ("inconclusive", 0), report
        assert any("pauses of other mounts" in reason for reason in report.reasons), report
        account = report.obligations["failed_calls"]
        assert account["unobserved"]["fault_elsewhere"] and not account["violated"], account
