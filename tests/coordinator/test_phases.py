"""The phase machine alone."""

import pytest
from msgspec import structs

from stamphunt.coordinator.phases import (
    PhaseMachine,
    StallLimit,
    Step,
    StepProgress,
    plan_steps,
)
from stamphunt.coordinator.state import CoordinatorState
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.evidence import DrainEvidence
from stamphunt.model.fault_settings import FaultGeneratorSettings
from tests.support.nodes import create_spec

SPEC = create_spec([])
STEPS = plan_steps("run", "starting")


def advance_to_step(step, spec=SPEC):
    machine = PhaseMachine(spec, "run", CoordinatorState())
    machine.begin_step(0, 0)
    while machine.step != step:
        machine.complete_step(DrainEvidence())
        machine.begin_step(0, 0)
    return machine


@pytest.mark.parametrize("step", STEPS)
def test_every_step_has_a_deadline_and_a_progress_line(step):
    machine, progress = advance_to_step(step), StepProgress("the cause")
    assert any(machine.advance_time(seconds, progress) for seconds in range(3600))
    line = machine.describe_wait(3)
    assert line.startswith(f"waiting for {step} (") and line.endswith("s): the cause")
    if step in (Step.CONTACT_MACHINES, Step.CREATE_FILES):
        with pytest.raises(ConfigurationError, match="the cause"):
            machine.expire_step()
    else:
        machine.expire_step()
        assert machine.step != step


def test_progress_and_pauses_of_the_coordinator_do_not_use_up_a_timeout():
    machine = advance_to_step(Step.PROBE)
    assert not machine.advance_time(1000, StepProgress())
    for seconds in range(1000, 2000):
        assert not machine.advance_time(seconds, StepProgress(marker=seconds // 10))


@pytest.mark.parametrize("expires_again", [False, True])
def test_next_coordinator_repeats_an_expired_drain(expires_again):
    machine = advance_to_step(Step.DRAIN)
    assert Step.DRAIN in plan_steps("run", machine.state.phase)
    machine.expire_step()
    assert machine.begin_step(1, 1)
    restarted = PhaseMachine(SPEC, "run", machine.state)
    while restarted.step:
        if restarted.step == Step.DRAIN and expires_again:
            restarted.expire_step()
        else:
            restarted.complete_step(DrainEvidence())
    assert (restarted.state.drain is None) == expires_again
    assert list(restarted.state.expired_steps) == ["DRAIN"] * expires_again


@pytest.mark.parametrize(
    ("stalled_fraction", "is_waiting", "expected_seconds"),
    [(1.0, True, 121), (0.9, True, None), (1.0, False, None)],
)
def test_endless_stall_ends_the_wait_for_a_heal(stalled_fraction, is_waiting, expected_seconds):
    limit = StallLimit()
    failure_times = (
        seconds
        for seconds in range(10_000)
        if limit.describe_excess(1000 + seconds, 900 + stalled_fraction * seconds, is_waiting)
    )
    assert next(failure_times, None) == expected_seconds


@pytest.mark.parametrize("step", [Step.HEAL, Step.AUDIT])
def test_audit_outlasts_the_wipe_heal_window(step):
    generator = FaultGeneratorSettings(wipe_heal_window=4 * 3600)
    spec = structs.replace(SPEC, scenario=structs.replace(SPEC.scenario, fault_generator=generator))
    machine = advance_to_step(step, spec)
    assert not any(machine.advance_time(seconds, StepProgress()) for seconds in range(4 * 3600))
