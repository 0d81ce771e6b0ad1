"""Placement queries fail from before a copy's heal deadline until after its late heal."""

import errno
from functools import partial

import pytest

from tests.coordinator.test_simulated_known_limits import run_damaging_case
from tests.independent.heal.test_temporary_replica_states import (
    SparseLoadCase,
    limit_damage_duration,
)
from tests.support.simulation.whole_run.cases import HEAL_WINDOW, StoreDefect
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.store import SimulatedStore

OUTAGE_DELAY_SECONDS = 0.8
HEAL_SECONDS = 4 * HEAL_WINDOW


def configure_late_heal(has_placement_outage):
    limit_damage_duration(1, HEAL_SECONDS, delays_reply=False)
    handle_event, errors = DefectInjector.handle_event, []

    def schedule_outage(injector, *arguments, **options):
        was_damaged = injector.damage_count
        handle_event(injector, *arguments, **options)
        if injector.damage_count and not was_damaged and has_placement_outage:
            injector._store.call_later(OUTAGE_DELAY_SECONDS, errors.append, errno.ENOTCONN)
            injector._store.call_later(HEAL_SECONDS + OUTAGE_DELAY_SECONDS, errors.clear)

    def check_placement_service(_):
        if errors:
            raise OSError(errors[0], "the mount for placement queries is down")

    DefectInjector.handle_event = schedule_outage
    SimulatedStore.check_placement_service = check_placement_service


@pytest.mark.slow
@pytest.mark.parametrize("has_outage", [False, True])
def test_late_heal_does_not_pass_while_placement_queries_fail(has_outage):
    defect = StoreDefect("blocks", "roll_back", "one", "write", "load", 2.1)
    case = SparseLoadCase(0, defect=defect, load_seconds=18.0, has_files=False)
    report = run_damaging_case(case, partial(configure_late_heal, has_outage))
    assert report.outcome != "pass", report
