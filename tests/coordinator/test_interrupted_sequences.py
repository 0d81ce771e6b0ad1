"""The coordinator or a history node fails in the middle of generated sequences, on virtual time."""

import itertools

import pytest

from stamphunt.faults.generator import generator, safety
from stamphunt.model.health import ReplicaSetHealth
from tests.support.simulation.whole_run.cases import Case, StoreBehavior, StoreDefect
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.properties import assert_passed, find_violation
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.simulation.whole_run.trees import NameTree

pytestmark = pytest.mark.slow

INTERRUPTIONS = list(itertools.product(("coordinator", "checker"), ("kill", "pause", "partition")))


def create_case(seed, role, action, defect=None):
    """Without a defect, a heal outlasts each outage, so a new coordinator meets wiped servers."""
    faults = (
        {
            "role": role,
            "action": action,
            "nodes": [0],
            "at": at + seed % 10 / 10,
            "duration": length,
        }
        for at, length in ((1.0, 0.3), (2.2, 2.2), (5.0, 0.3))
    )
    return Case(
        seed,
        StoreBehavior(heal_seconds=0.8 if defect else 2.5),
        defect,
        load_seconds=6.0 if defect else 10.0,
        has_files=False,
        contract={} if defect else {"heal_window": 3},
        planned_faults=tuple(faults),
        has_fault_generator=True,
        follow_ups=(),
    )


def watch_store():
    """In the cases' process: draw many wipes, and add what the store saw to `stop_reasons`."""
    run_hook, begin_phase, notes = SimulatedStore.run_hook, SimulatedRun._begin_phase, []

    def check_and_run_hook(store, name, server):
        for group in store.groups.values() if name == "wipe" else ():
            peers = {peer: tree for peer, tree in group.copies.items() if peer != server}
            if server in group.copies and group.expected not in peers.values():
                notes.append("a wipe destroyed the last current copy")
            is_wiped = (tree == NameTree() and group.backlogs[peer] for peer, tree in peers.items())
            if server in group.copies and any(is_wiped):
                notes.append("two copies were wiped")
        run_hook(store, name, server)

    def check_and_begin_phase(run, phase):
        if phase == "heal_window":
            run._stop_reasons += set(notes)
            run._stop_reasons += ["a fault stayed"] * any(run._store.states.values())
        begin_phase(run, phase)

    build_scenario = Case.build_scenario
    settings = {"actions": ["wipe_disk", "kill"], "max_outage": 0.5, "max_steps": 3}
    Case.build_scenario = lambda case: build_scenario(case) | {"fault_generator": settings}
    SimulatedStore.run_hook, SimulatedRun._begin_phase = check_and_run_hook, check_and_begin_phase


def watch_store_without_safety_check():
    safety.is_survivable = generator.is_survivable = lambda *_: True
    generator.is_awaiting_verification = ReplicaSetHealth.has_suspects = lambda *_: False
    watch_store()


def has_interrupted_a_sequence(result, role):
    periods = result.fault_periods
    return any(
        fault.begin_time < outage.begin_time < fault.healed_time
        for fault, outage in itertools.product(periods, periods)
        if (fault.node[0], outage.node[0]) == ("server", role)
    )


def test_correct_store_keeps_its_copies_and_passes():
    cases = [create_case(seed, *item) for seed, item in enumerate(INTERRUPTIONS)]
    results = run_cases(cases, watch_store, 3)
    for result, (role, _) in zip(results, INTERRUPTIONS, strict=True):
        assert_passed(result)
        assert result.stop_reasons == []
        assert has_interrupted_a_sequence(result, role)
    assert any(item.action == "wipe_disk" for result in results for item in result.fault_periods)


def test_copies_are_destroyed_without_the_safety_check():
    cases = [create_case(seed, "coordinator", "kill") for seed in range(3)]
    results = run_cases(cases, watch_store_without_safety_check, 3)
    assert any("two copies were wiped" in result.stop_reasons for result in results)


def test_defective_heal_still_fails():
    defect = StoreDefect("blocks", "flip", "one", "heal", "load", count=1000)
    cases = [create_case(seed, *item, defect) for seed, item in enumerate(INTERRUPTIONS)]
    for result in run_cases(cases, process_count=3):
        assert (result.report.outcome, find_violation(result)) == ("fail", "")
