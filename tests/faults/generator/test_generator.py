"""The fault generator on a simulated clock."""

import itertools
import random
import tomllib
from collections import Counter, defaultdict

import pytest
from msgspec import structs

from stamphunt.faults.coverage import compute_coverage
from stamphunt.faults.generator.generator import FaultGenerator
from stamphunt.faults.generator.safety import is_survivable
from stamphunt.faults.generator.schedule import FaultSchedule
from stamphunt.faults.generator.sequence import extract_sequences
from stamphunt.faults.protocol import ServerCapabilities
from stamphunt.faults.replay import format_replay
from stamphunt.model.fault_coverage import FaultCoverage, parse_sequence_class
from stamphunt.model.fault_settings import FAULT_ACTIONS, FaultGeneratorSettings, FaultSettings
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.targets.registry import load_adapter
from tests.support.fault_simulation import (
    CAPABILITIES,
    HEAL_SECONDS,
    FaultSimulation,
    create_event,
    list_ring_sets,
)
from tests.support.nodes import create_spec

CONTRACT = Contract(heal_window=2.0, min_durable_copies=2, repairs_corruption=True)
RANDOM_SETS = [random.Random(index).sample(range(12), 3) for index in range(30)]


def create_generator_spec(server_count=9, duration=200, seed=1, contract=CONTRACT, **settings):
    scenario = Scenario(
        seed=seed, duration=duration, fault_generator=FaultGeneratorSettings(**settings)
    )
    spec = create_spec([], scenario, contract, server_count)
    return structs.replace(spec, metadata_names=["metadata-0"])


def simulate_generator(spec, coverage=None, **options):
    return FaultSimulation(spec, **options).run(FaultGenerator(spec, coverage or FaultCoverage()))


def get_coverage(simulation):
    return compute_coverage(simulation.get_events(), CAPABILITIES.actions, has_primary=True)


def find_unsafe_faults(simulation, needs_fault_free_member=True):
    """Return the faults that take a second unverified copy of a set, or its last complete one."""
    history = simulation.verifications + [
        (event.begin_seconds, event)
        for event in simulation.health.list_changes(0)
        if event.role == "server"
    ]
    unsafe, destroyed, faulted = [], set(), set()
    for _, item in sorted(history, key=lambda item: item[0]):
        if isinstance(item, int):
            destroyed, faulted = destroyed - {item}, faulted - {item}
            continue
        faulted.add(item.index)
        if item.action in ("wipe_disk", "corrupt_disk", "command"):
            destroyed.add(item.index)
            for servers in map(set, simulation.placement.get_sets([item.index])):
                if len(destroyed & servers) > 1 or (needs_fault_free_member and servers <= faulted):
                    unsafe.append(item)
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


def test_two_complete_copies_permit_damage_after_a_fault_on_every_member():
    contract = structs.replace(CONTRACT, min_complete_copies=2)
    simulation = simulate_generator(create_generator_spec(12, contract=contract))
    assert find_unsafe_faults(simulation)
    assert find_unsafe_faults(simulation, needs_fault_free_member=False) == []


def test_call_fails_only_while_no_peer_has_a_fault_if_one_copy_is_promised():
    contract = structs.replace(CONTRACT, min_durable_copies=1)
    patterns = ["fail_call", "fail_heal_call", "restart_survivors"]
    simulation = simulate_generator(create_generator_spec(7, 400, 1, contract, patterns=patterns))
    events = [event for event in simulation.health.list_changes(0) if event.role == "server"]
    failed_ids = {f.event_id for f in simulation.faults if f.settings.effect in ("EIO", "ENOSPC")}
    assert failed_ids
    for failed, other in itertools.product(map(simulation.health.get_event, failed_ids), events):
        if other.index in simulation.placement.get_peers(failed.index):
            first, second = sorted((failed, other), key=lambda event: event.begin_seconds)
            assert first.end_seconds <= second.begin_seconds


def test_metadata_service_and_mounts_have_one_fault_at_a_time():
    events = simulate_generator(create_generator_spec(60, duration=100)).get_events()
    for role in "metadata", "client":
        selected = [event for event in events if event.role == role]
        assert {event.action for event in selected} == {"kill", "pause"}
        assert all(a.end_seconds <= b.begin_seconds for a, b in itertools.pairwise(selected))


def test_faults_are_unsafe_without_the_safety_check(monkeypatch):
    for module in "generator", "safety":
        monkeypatch.setattr(f"stamphunt.faults.generator.{module}.is_survivable", lambda *_: True)
    assert find_unsafe_faults(simulate_generator(create_generator_spec()))


def test_damage_needs_an_exact_and_current_placement():
    def can_wipe(is_exact=True, **changes):
        simulation = FaultSimulation(create_generator_spec(), is_exact=is_exact)
        simulation.health.apply_event(create_event(0, 1, 2, "wipe_disk"))
        simulation.now = 3
        state = simulation.get_state()
        state = type(state)(**vars(state) | changes)
        return is_survivable(FaultSettings(action="wipe_disk"), 4, simulation.spec, state)

    assert can_wipe()
    assert not can_wipe(is_exact=False)
    assert not can_wipe(is_placement_current=False)
    assert not can_wipe(placement_seconds=0.5)


@pytest.mark.parametrize("sets", [list_ring_sets(12), RANDOM_SETS])
def test_server_is_verified_between_two_sequences(sets):
    simulation = simulate_generator(create_generator_spec(12), sets=sets)
    for server in range(12):
        events = [
            e for e in simulation.health.get_last_events([server], 9999) if e.role == "server"
        ]
        times = [seconds for seconds, verified in simulation.verifications if verified == server]
        pairs = [(a, b) for a, b in itertools.pairwise(events) if a.sequence_id != b.sequence_id]
        assert pairs
        for first, second in pairs:
            assert any(first.end_seconds < seconds <= second.begin_seconds for seconds in times)


@pytest.mark.parametrize("sets", [list_ring_sets(12), RANDOM_SETS])
def test_set_with_a_suspect_copy_gets_no_fault(sets):
    spec = create_generator_spec(12)
    simulation = FaultSimulation(spec, sets=sets)
    simulation.health.suspect_servers = set(sets[0])
    assert simulation.run(FaultGenerator(spec, FaultCoverage())).faults
    assert simulation.health.get_last_events(sets[0], 1) == []


def test_no_sequence_starts_while_the_load_is_paused():
    spec = create_generator_spec()
    simulation, generator = FaultSimulation(spec), FaultGenerator(spec, FaultCoverage())
    simulation.is_load_paused = True
    assert simulation.run(generator, end_seconds=100).faults == []
    simulation.is_load_paused = False
    assert simulation.run(generator).faults


def test_steps_have_the_victims_and_the_times_that_their_classes_name(monkeypatch):
    # Half of the stages are random steps, which alone have every victim with every timing.
    monkeypatch.setattr("stamphunt.faults.generator.composer._RANDOM_STEP_WEIGHT", 30)
    simulation = simulate_generator(create_generator_spec(18, 1800), undo_seconds=0.05)
    get_event, checked = simulation.health.get_event, set()
    faults = {fault.event_id: fault.settings for fault in simulation.faults}
    for event in simulation.get_events():
        fault, classes = faults[event.id], parse_sequence_class(event.sequence_class)
        step, prefix = classes[-1], f"{event.sequence_id}-{len(classes)}"
        assert step.action == event.action and (step.timing == "first") != bool(classes[1:])
        if fault.nodes and step.relation == "primary":
            assert event.index == min(fault.sequence_servers)
        assert f"{prefix}-1" not in faults or step.relation == "all"
        if predecessor := get_event(fault.predecessor_id):
            delay = event.begin_seconds - (predecessor.end_seconds or 1e9)
            assert (delay < 0) == (step.timing in ("during_fault", "on_trigger"))
            assert (
                step.timing != "on_trigger" or event.begin_seconds > predecessor.triggered_seconds
            )
            assert step.timing != "at_return" or delay < 0.03
            assert step.timing != "after_heal" or delay > HEAL_SECONDS
        previous = faults.get(f"{event.sequence_id}-{len(classes) - 1}-0")
        if previous and previous.nodes and fault.nodes and previous.role == fault.role == "server":
            if step.relation in ("same", "peer", "last_up"):
                assert (fault.nodes == previous.nodes) == (step.relation == "same")
            checked.add((step.relation, step.timing))
    relations = "same", "peer", "primary", "last_up", "all"
    timings = "during_fault", "at_return", "during_heal", "after_heal"
    checked -= {(relation, "on_trigger") for relation in relations}  # only patterns have these
    assert checked == set(itertools.product(relations, timings))
    assert {fault.action for fault in faults.values()} == set(FAULT_ACTIONS)


def test_recorded_sequence_runs_on_another_replica_set():
    spec = create_generator_spec(duration=60)
    recorded = [fault.settings for fault in simulate_generator(spec).faults]
    sequences = extract_sequences(recorded)
    assert len(sequences) > 20
    for sequence_id, sequence in sequences.items():
        original = [fault for fault in recorded if fault.sequence_id == sequence_id]
        servers = dict(zip(original[0].sequence_servers, [7, 8, 6], strict=True))
        names = {f"server-{old}": f"server-{new}" for old, new in servers.items()}
        faults = sequence.instantiate("s0", [7, 8, 6], [0, 1], 1.0)
        for old, new in zip(original, faults, strict=True):
            assert new.nodes == [servers[i] if old.role == "server" else i for i in old.nodes]
            assert new.sides == [[names.get(name, name) for name in side] for side in old.sides]
        events = FaultSimulation(spec).run(FaultSchedule(spec, "load", faults), 30).get_events()
        assert events[0].begin_seconds == pytest.approx(1.0)
        assert sorted(event.id for event in events) == sorted(fault.id for fault in faults)


def test_listed_patterns_and_a_steady_load_restrict_the_sequences():
    def list_features(**settings):
        faults = simulate_generator(create_generator_spec(duration=40, **settings)).faults
        return {f.settings.action for f in faults if f.settings.sides} | {
            fault.settings.load for fault in faults
        }

    assert list_features(patterns=["split_set"]) == {"partition", "burst", "idle_reader"}
    assert list_features(patterns=[], changes_load=False) == {"steady"}


def test_durable_commit_sequences_come_first():
    events = simulate_generator(create_generator_spec(duration=25)).get_events()
    assert {"power_loss all", "wipe_disk primary"} <= {event.sequence_class for event in events}


@pytest.mark.parametrize(("duration", "expected_seconds"), [(30, 3), (3600, 20)])
def test_first_power_loss_waits_until_the_load_has_written_data(duration, expected_seconds):
    spec = create_generator_spec(3, duration)
    simulation = FaultSimulation(spec, sets=[[0, 1, 2]])
    event = simulation.run(FaultGenerator(spec, FaultCoverage()), 25).get_events()[0]
    assert event.sequence_class == "power_loss all"
    assert event.begin_seconds == pytest.approx(expected_seconds)


def test_several_copies_are_damaged_only_transiently_and_only_if_the_store_keeps_them():
    def group_faults(contract):
        sequences = defaultdict(list)
        for fault in simulate_generator(create_generator_spec(18, contract=contract)).faults:
            sequences[fault.settings.sequence_id].append(fault.settings)
        return [item for item in sequences.values() if any(f.damage == "transient" for f in item)]

    assert group_faults(CONTRACT) == []
    victim_counts = set()
    for faults in group_faults(structs.replace(CONTRACT, keeps_corrupt_copies=True)):
        damages = [fault for fault in faults if fault.damage == "transient"]
        assert len({(fault.file, fault.block, fault.block_count) for fault in damages}) == 1
        assert all(fault.action != "power_loss" for fault in faults[faults.index(damages[0]) :])
        victim_counts.add(len({fault.nodes[0] for fault in damages}))
    assert victim_counts == {2, 3}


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
    simulation.service_capabilities = ServerCapabilities(actions=())
    events = simulation.run(FaultGenerator(spec, FaultCoverage())).get_events()
    assert {(event.index, event.action) for event in events} == {(0, "kill"), (1, "pause")}
    specs = (create_generator_spec(seed=seed, omitted_action_fraction=0.5) for seed in (1, 2))
    first, second = ({e.action for e in simulate_generator(spec).get_events()} for spec in specs)
    assert first != second and len(first) < len(FAULT_ACTIONS)


@pytest.mark.slow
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


@pytest.mark.parametrize("probability", [0.0, 1.0])
def test_sequence_can_keep_a_whole_heal_window_without_faults(monkeypatch, probability):
    monkeypatch.setattr(
        "stamphunt.faults.generator.generator._FULL_WINDOW_PROBABILITY", probability
    )
    simulation = simulate_generator(create_generator_spec(3), sets=[[0, 1, 2]])
    events = [event for event in simulation.get_events() if event.role == "server"]
    gap_seconds = min(
        second.begin_seconds - first.end_seconds
        for first, second in itertools.pairwise(events)
        if first.sequence_id != second.sequence_id
    )
    assert (gap_seconds >= CONTRACT.heal_window) == bool(probability)
