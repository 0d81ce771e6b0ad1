"""Open defects, as whole runs on virtual time. Each test states the right behavior."""

import pytest

from tests.support.simulation.whole_run.cases import Case, StoreDefect, TimedFault
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

LOST_HOST = 2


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
