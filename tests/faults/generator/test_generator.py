"""The fault generator on a simulated clock."""

import itertools
import random
import tomllib
from collections import Counter

import pytest
from msgspec import structs

from stamphunt.faults.coverage import compute_coverage
from stamphunt.faults.generator.generator import FaultGenerator
from stamphunt.faults.generator.safety import is_survivable
from stamphunt.faults.generator.schedule import FaultSchedule
from stamphunt.faults.protocol import ServerCapabilities
from stamphunt.faults.replay import format_replay
from stamphunt.model.fault_coverage import FaultCoverage, parse_sequence_class
from stamphunt.model.fault_settings import FAULT_ACTIONS, FaultGeneratorSettings
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.targets.registry import load_adapter
from tests.support.fault_simulation import (
    HEAL_SECONDS,
    FaultSimulation,
    create_event,
    list_ring_sets,
)
from tests.support.nodes import create_spec

CONTRACT = Contract(heal_window=2.0, min_durable_copies=2, repairs_corruption=True)
RANDOM_SETS = [random.Random(index).sample(range(12), 3) for index in range(30)]


def create_generator_spec(server_count=9, duration=200, seed=1, **settings):
    scenario = Scenario(
        seed=seed, duration=duration, fault_generator=FaultGeneratorSettings(**settings)
    )
    return create_spec([], scenario, CONTRACT, server_count)


def simulate_generator(spec, coverage=None, **options):
    return FaultSimulation(spec, **options).run(FaultGenerator(spec, coverage or FaultCoverage()))


def get_coverage(simulation):
    return compute_coverage(simulation.get_events(), FAULT_ACTIONS, has_primary=True)


def find_unsafe_faults(simulation):
    """Return the faults that take a second copy between two audits, or the last complete one."""
    unsafe = []
    for servers in simulation.placement.sets:
        history = [(seconds, None) for seconds, audited in simulation.audits if audited == servers]
        history += [(e.begin_seconds, e) for e in simulation.get_events() if e.index in servers]
        destroyed, faulted = set(), set()
        for _, event in sorted(history, key=lambda item: item[0]):
            if event is None:
                destroyed, faulted = set(), set()
                continue
            faulted.add(event.index)
            if event.action in ("wipe_disk", "corrupt_disk", "command"):
                destroyed.add(event.index)
                if len(destroyed) > 1 or faulted == set(servers):
                    unsafe.append(event)
    return unsafe


def test_faults_follow_from_the_seed():
    first, same, other = (
        simulate_generator(create_generator_spec(duration=30, seed=seed)).faults
        for seed in (1, 1, 2)
    )
    assert first == same != other


@pytest.mark.parametrize("sets", [[[0, 1, 2]], list_ring_sets(12), RANDOM_SETS])
@pytest.mark.parametrize("audit_delay", [0.2, 20])  # the generator stops waiting for the latter
def test_no_fault_takes_a_copy_that_may_be_the_last(sets, audit_delay):
    spec = create_generator_spec(12, duration=400)
    simulation = simulate_generator(spec, sets=sets, audit_delay=audit_delay)
    assert any(event.action in ("wipe_disk", "command") for event in simulation.get_events()) or (
        audit_delay == 20
    )
    assert find_unsafe_faults(simulation) == []


def test_faults_are_unsafe_without_the_safety_check(monkeypatch):
    monkeypatch.setattr("stamphunt.faults.generator.sequence.is_survivable", lambda *_: True)
    assert find_unsafe_faults(simulate_generator(create_generator_spec()))


def test_damage_needs_an_exact_and_current_placement():
    def can_wipe(is_exact=True, **changes):
        simulation = FaultSimulation(create_generator_spec(), is_exact=is_exact)
        simulation.health.apply_event(create_event(0, 1, 2, "wipe_disk"))
        simulation.now = 3
        state = simulation.get_state()
        return is_survivable("wipe_disk", 4, CONTRACT, type(state)(**vars(state) | changes))

    assert can_wipe()
    assert not can_wipe(is_exact=False)
    assert not can_wipe(is_placement_current=False)
    assert not can_wipe(placement_seconds=0.5)


@pytest.mark.parametrize("sets", [list_ring_sets(12), RANDOM_SETS])
def test_every_set_gets_heal_windows_without_faults(sets):
    simulation = simulate_generator(create_generator_spec(12), sets=sets)
    for event in simulation.get_events():
        for servers in simulation.placement.get_sets([event.index]):
            assert event.begin_seconds > 170 or any(
                audited == servers and 0 < seconds - event.begin_seconds < 30
                for seconds, audited in simulation.audits
            )


def test_steps_have_the_victims_and_the_times_that_their_classes_name():
    events = simulate_generator(create_generator_spec(18, 600), undo_seconds=0.05).get_events()
    steps = {}
    for event in events:
        key = event.sequence_id, parse_sequence_class(event.sequence_class)
        steps.setdefault(key, []).append(event)
    checked = set()
    for (sequence_id, classes), [event, *others] in steps.items():
        step, previous_events = classes[-1], steps.get((sequence_id, classes[:-1]), [])
        assert bool(others) == (step.relation == "all")
        if len(previous_events) == 1:
            [previous] = previous_events
            delay = event.begin_seconds - (previous.end_seconds or 1e9)
            assert (delay < 0) == (step.timing == "during_fault")
            assert step.timing != "at_return" or delay < 0.03
            assert step.timing != "after_heal" or delay > HEAL_SECONDS
            if step.relation in ("same", "peer", "last_up"):
                assert (event.index == previous.index) == (step.relation == "same")
            checked.add((step.relation, step.timing))
    assert len(checked) == 5 * 4
    assert {event.action for event in events} == set(FAULT_ACTIONS)


def test_durable_commit_sequences_come_first():
    events = simulate_generator(create_generator_spec(duration=25)).get_events()
    assert {"power_loss all", "wipe_disk primary"} <= {event.sequence_class for event in events}


def test_sequences_grow_with_the_number_of_servers_up_to_the_limit():
    def count_sequences(server_count, **settings):
        spec = create_generator_spec(server_count, duration=40, **settings)
        return len({event.sequence_id for event in simulate_generator(spec).get_events()})

    assert count_sequences(180) > 10 * count_sequences(9)
    assert count_sequences(30, max_parallel_sequences=1) < 40 / CONTRACT.heal_window


def test_only_possible_actions_are_drawn_and_a_seed_omits_some():
    spec = create_generator_spec(3, duration=100)
    simulation = FaultSimulation(spec)
    simulation.capabilities = {
        0: ServerCapabilities(actions=("kill",)),
        1: ServerCapabilities(actions=("pause",)),
    }
    events = simulation.run(FaultGenerator(spec, FaultCoverage())).get_events()
    assert {(event.index, event.action) for event in events} == {(0, "kill"), (1, "pause")}
    specs = (create_generator_spec(seed=seed, omitted_action_fraction=0.5) for seed in (1, 2))
    first, second = ({e.action for e in simulate_generator(spec).get_events()} for spec in specs)
    assert first != second and len(first) < len(FAULT_ACTIONS)


def test_feedback_from_earlier_runs_covers_more_transitions():
    covered_counts = []
    for prefer_uncovered in (False, True):
        coverage = FaultCoverage()
        for seed in range(10):
            spec = create_generator_spec(seed=seed, prefer_uncovered=prefer_uncovered)
            coverage += get_coverage(simulate_generator(spec, coverage))
        covered_counts.append(coverage.covered_transition_count)
    assert 1.1 * covered_counts[0] < covered_counts[1] < len(coverage.transitions)


def test_coverage_counts_only_confirmed_steps_under_writes():
    def get_classes(*outcomes):
        texts = ["kill any", "pause peer at_return", "kill all during_heal"]
        events = [
            create_event(0, 0, 1, sequence_id="s1", sequence_class=text, **outcome)
            for text, outcome in zip(
                itertools.accumulate(texts, "{} > {}".format), outcomes, strict=False
            )
        ]
        coverage = compute_coverage(events, ["kill", "pause"], has_primary=False)
        assert coverage.covered_transition_count == sum(len(s.steps) for s in coverage.sequences)
        return [len(item.steps) for item in coverage.sequences]

    written, idle = {"confirmed": True, "block_writes": 5}, {"confirmed": True}
    assert get_classes(written, idle, written) == [3]
    assert get_classes(written, {"block_writes": 5}, written) == [1]
    assert get_classes(idle, idle) == []


@pytest.mark.parametrize("audit_delay", [0.2, 0.6])
def test_replay_repeats_the_faults_and_stays_safe_with_a_slower_audit(audit_delay):
    spec = create_generator_spec(duration=60)
    original = simulate_generator(spec)
    text = format_replay(spec.scenario, [fault.settings for fault in original.faults])
    scenario = convert_scenario(tomllib.loads(text), lambda name: load_adapter(name).options_type)
    assert scenario.fault_generator is None
    spec = structs.replace(spec, scenario=scenario)
    replay = FaultSimulation(spec, audit_delay=audit_delay).run(FaultSchedule(spec, "load"))

    def count_faults(simulation):
        return Counter((e.sequence_id, e.sequence_class, e.index) for e in simulation.get_events())

    assert count_faults(replay) == count_faults(original)
    assert find_unsafe_faults(replay) == []
