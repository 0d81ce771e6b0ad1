"""The generator repeats an action that has no observed heal."""

import pytest

from stamphunt.faults.generator.generator import FaultGenerator
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.obligations import ObligationAccount
from tests.faults.generator.test_generator import CONTRACT, create_generator_spec
from tests.support.fault_simulation import FaultSimulation

CHANGE_SECONDS = 30


def start_generator(seed, heals):
    spec = create_generator_spec(duration=1000, seed=seed)
    generator = FaultGenerator(spec, FaultCoverage())
    simulation = FaultSimulation(spec).run(generator, CHANGE_SECONDS)
    simulation.heals = heals
    return simulation, generator


def list_new_events(simulation):
    events = simulation.get_events()
    old_ids = {item.sequence_id for item in events if item.begin_seconds < CHANGE_SECONDS}
    return [item for item in events if item.sequence_id not in old_ids]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("counts", [{"superseded": 2}, {"unobserved": {"not_read": 1}}])
def test_action_without_an_observed_heal_is_repeated_alone(seed, counts):
    heals = {"kill": ObligationAccount(met=1), "slow_disk": ObligationAccount(**counts)}
    simulation, generator = start_generator(seed, heals)
    events = list_new_events(simulation.run(generator, 80))
    repeat = next(item for item in events if item.sequence_class == "slow_disk any")
    assert events.index(repeat) < 10
    assert [item for item in events if item.sequence_id == repeat.sequence_id] == [repeat]
    deadline = repeat.end_seconds + CONTRACT.heal_window
    assert [
        item
        for item in events
        if (item.role, item.index) == ("server", repeat.index)
        and repeat.begin_seconds < item.begin_seconds < deadline
    ] == []
    assert len({item.sequence_class for item in events}) > 10
