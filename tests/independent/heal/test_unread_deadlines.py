"""A heal deadline falls into an outage of a part of the checker, in a run on virtual time."""

import pytest

from tests.independent.heal.twins import (
    EARLY_REPLY,
    LATE,
    LATE_REPLY,
    TIMELY,
    SparseLoadCase,
    assert_counted,
    assert_decided,
    run_twins,
)
from tests.support.simulation.whole_run.cases import DATA_SERVERS, HEAL_WINDOW, TimedFault
from tests.support.unobserved import CHECKER_OUTAGE, STALL


class RareScrubCase(SparseLoadCase):
    def build_scenario(self):
        return super().build_scenario() | {"audit": {"interval": "2m"}}


@pytest.mark.parametrize("case_type", [SparseLoadCase, RareScrubCase])
def test_late_heal_fails_with_any_audit_interval(case_type):
    assert_decided(run_twins([], case_type=case_type))


@pytest.mark.parametrize("processes", [["relay-0"], ["judge-0"], ["relay-0", "judge-0"]], ids=str)
def test_late_heal_fails_while_another_client_host_and_a_judge_are_paused(processes):
    faults = [TimedFault("load", 2.0, "pause", name) for name in processes]
    twins = run_twins(faults, twins=(LATE_REPLY, EARLY_REPLY), host_index=1, load_seconds=18.0)
    assert_decided(twins, CHECKER_OUTAGE)


@pytest.mark.parametrize(
    ("pause_seconds", "damage", "has_cached_reads"),
    [
        (6.0, ("roll_back", "one"), True),  # the host is not dropped
        (100.0, ("roll_back", "one"), True),  # it is lost
        (12.0, ("roll_back", "one"), True),
        (12.0, ("roll_back", "one"), False),
        (12.0, ("tear", "one"), True),
        (12.0, ("tear", "all"), True),
        (12.0, ("flip", "one"), True),
    ],
    ids=str,
)
def test_damage_by_a_silent_hosts_write_counts_only_after_its_reply(
    pause_seconds, damage, has_cached_reads
):
    twins = run_twins(
        [TimedFault("load", 2.0, "pause", "relay-0", pause_seconds)],
        twins=(LATE_REPLY, EARLY_REPLY),
        damage=damage,
        load_seconds=18.0,
        has_cached_reads=has_cached_reads,
    )
    assert_decided(twins, CHECKER_OUTAGE)


@pytest.mark.parametrize(("anchor", "delay"), [("load", 2.0), ("damage", 0.6)])
def test_deadline_within_the_takeover_of_a_judge_is_unobserved(anchor, delay):
    assert_counted(run_twins([TimedFault(anchor, delay, "pause", "judge-0")]), CHECKER_OUTAGE)


@pytest.mark.parametrize(("anchor", "delay"), [("load", 2.0), ("damage", 0.6)])
def test_deadline_is_unobserved_while_all_judges_are_paused(anchor, delay):
    assert_counted(run_twins([TimedFault(anchor, delay, "judge_outage")]), CHECKER_OUTAGE)


def test_deadline_is_unobserved_while_the_scanners_are_paused():
    pauses = [TimedFault("damage", 0.8, "pause", f"scanner-{index}") for index in DATA_SERVERS]
    assert_counted(run_twins(pauses), CHECKER_OUTAGE)


@pytest.mark.parametrize("has_cached_reads", [True, False])
@pytest.mark.parametrize("server", [1, 2], ids=["unrelated", "peer"])
def test_deadline_is_enforced_while_another_servers_scanner_is_paused(server, has_cached_reads):
    """The block is on the servers 0, 2 and 3, and stale on server 0."""
    faults = [TimedFault("load", 1.0, "pause", f"scanner-{server}")]
    twins = TIMELY, {"duration": 6 * HEAL_WINDOW}
    assert_decided(
        run_twins(faults, twins=twins, has_cached_reads=has_cached_reads), CHECKER_OUTAGE
    )


@pytest.mark.parametrize(
    ("seconds", "damage", "has_cached_reads"),
    [(30.0, "roll_back", True), (12.0, "tear", False)],
)
def test_deadline_is_enforced_while_the_coordinator_is_paused(seconds, damage, has_cached_reads):
    faults = [TimedFault("damage", 0.6, "pause", "coordinator-0", seconds)]
    assert_decided(run_twins(faults, damage=(damage, "one"), has_cached_reads=has_cached_reads))


def test_stall_during_a_pause_of_the_coordinator_extends_the_deadline():
    """The store's clock stops during the stall, so the copies heal 2 s later than without it."""
    pause = TimedFault("damage", 0.6, "pause", "coordinator-0")
    faults = [pause, TimedFault("damage", 0.8, "stall", seconds=2.0)]
    twins = {"duration": 0.85 * HEAL_WINDOW}, {"duration": LATE["duration"] + HEAL_WINDOW}
    assert_decided(run_twins(faults, twins=twins), STALL)
