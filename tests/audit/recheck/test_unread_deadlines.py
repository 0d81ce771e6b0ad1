"""A heal deadline falls into an outage of a part of the checker, in a run on virtual time."""

from functools import partial

import pytest

from tests.coordinator.test_simulated_known_limits import mark_open_defect, run_damaging_case
from tests.independent.heal.test_temporary_replica_states import (
    SparseLoadCase,
    limit_damage_duration,
)
from tests.support.simulation.whole_run.cases import (
    DATA_SERVERS,
    HEAL_WINDOW,
    StoreBehavior,
    StoreDefect,
    TimedFault,
)

pytestmark = pytest.mark.slow

KINDS = {"roll_back": "late_heal", "tear": "torn_block", "flip": "corrupt_block"}
SILENT_HOST = TimedFault("load", 1.2, "pause", "relay-0")


class PrefilledCase(SparseLoadCase):
    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["workload"]["prefill_fraction"] = 1.0
        return scenario


def run_with_outage(
    faults,
    damage_windows,
    damage="roll_back",
    scope="one",
    delays_reply=False,
    case_type=SparseLoadCase,
    **behavior,
):
    """A write of host 0 leaves its block damaged for `damage_windows` heal windows."""
    case = case_type(
        0,
        behavior=StoreBehavior(**behavior),
        defect=StoreDefect("blocks", damage, scope, "write", "load", 2.1),
        load_seconds=10.0,
        has_files=False,
        timed_faults=tuple(faults),
    )
    variant = partial(limit_damage_duration, 0, damage_windows * HEAL_WINDOW, delays_reply)
    return run_damaging_case(case, variant)


def assert_failed(report, damage="roll_back"):
    assert report.outcome == "fail", report
    assert KINDS[damage] in report.reasons[0], report


@pytest.mark.parametrize(
    ("damage", "scope", "has_cached_reads"),
    [
        ("tear", "one", True),
        ("tear", "all", True),
        ("flip", "one", True),
        ("roll_back", "one", False),
    ],
)
def test_damage_by_a_silent_hosts_write_counts_only_after_its_reply(
    damage, scope, has_cached_reads
):
    run_case = partial(
        run_with_outage, [SILENT_HOST], 4, damage, scope, has_cached_reads=has_cached_reads
    )
    assert_failed(run_case(delays_reply=False), damage)
    assert run_case(delays_reply=True).outcome == "pass"


@pytest.mark.parametrize(
    ("action", "damage", "has_cached_reads"),
    [("pause", "roll_back", True), ("pause", "tear", True), ("judge_outage", "roll_back", False)],
)
def test_deadline_is_enforced_while_no_judge_has_the_shard(action, damage, has_cached_reads):
    faults = [TimedFault("damage", 0.6, action, "judge-0")]
    run_case = partial(run_with_outage, faults, damage=damage, has_cached_reads=has_cached_reads)
    assert_failed(run_case(2.5), damage)
    assert run_case(0.9).outcome == "pass"


@pytest.mark.parametrize("has_cached_reads", [True, False])
@pytest.mark.parametrize("server", [1, 2], ids=["unrelated", "peer"])
def test_deadline_is_enforced_while_another_servers_scanner_is_paused(server, has_cached_reads):
    """The block is on the servers 0, 2 and 3, and stale on server 0."""
    faults = [TimedFault("load", 1.0, "pause", f"scanner-{server}")]
    run_case = partial(run_with_outage, faults, has_cached_reads=has_cached_reads)
    assert_failed(run_case(6))
    assert run_case(0.9).outcome == "pass"


@pytest.mark.parametrize(("damage", "has_cached_reads"), [("roll_back", True), ("tear", False)])
def test_deadline_is_enforced_while_the_coordinator_is_paused(damage, has_cached_reads):
    faults = [TimedFault("damage", 0.6, "pause", "coordinator-0")]
    run_case = partial(run_with_outage, faults, damage=damage, has_cached_reads=has_cached_reads)
    assert_failed(run_case(2.5), damage)
    assert run_case(0.9).outcome == "pass"


def test_stall_during_a_pause_of_the_coordinator_extends_the_deadline():
    """The store's clock stops during the stall, so the copy heals after 2.85 heal windows."""
    pause = TimedFault("damage", 0.6, "pause", "coordinator-0")
    report = run_with_outage([pause, TimedFault("damage", 0.8, "stall", seconds=2.0)], 0.85)
    assert report.outcome == "pass", report


@mark_open_defect("the stalls of a long pause are not known, so its reads are discarded")
def test_deadline_is_enforced_during_a_long_pause_of_the_coordinator():
    fault = TimedFault("damage", 0.6, "pause", "coordinator-0", seconds=30.0)
    assert_failed(run_with_outage([fault], 2.5))


@pytest.mark.parametrize(
    ("anchor", "placement", "case_type"),
    [
        ("load", "table", SparseLoadCase),
        ("damage", "chunks", PrefilledCase),
        pytest.param(
            "damage",
            "chunks",
            SparseLoadCase,
            marks=mark_open_defect("an unseen move explains zeros"),
        ),
    ],
)
def test_deadline_is_enforced_during_a_placement_outage(anchor, placement, case_type):
    faults = [TimedFault(anchor, 0.6, "placement_outage", seconds=6.0)]
    run_case = partial(run_with_outage, faults, case_type=case_type, placement=placement)
    assert_failed(run_case(2.5))
    assert run_case(0.9).outcome == "pass"


def test_heal_in_time_passes_while_the_scanners_are_paused():
    pauses = (TimedFault("damage", 0.8, "pause", f"scanner-{index}") for index in DATA_SERVERS)
    report = run_with_outage(pauses, 0.95)
    assert report.outcome == "pass", report
