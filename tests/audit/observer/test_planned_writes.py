"""A copy is damaged at rest for some seconds, and only the read before a write can notice that."""

from functools import partial
from operator import methodcaller

import pytest

from stamphunt.audit.observer.samples import WriteSampler
from tests.independent.heal.twins import PrefilledCase
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.simulation.whole_run.trees import PAGE_SIZE


class UnscrubbedCase(PrefilledCase):
    def build_scenario(self):
        return super().build_scenario() | {"audit": {"scrub_rate": 0}}


def damage_copies_temporarily(reads_planned_blocks):
    """In the first 7 s of the load, every block has a flipped copy until it is written."""
    begin_phase = SimulatedRun._begin_phase

    def damage_copies(store):
        for group in store.groups.values():
            for page in group.pages if "/f" in group.name else ():
                change = methodcaller("write_bytes", page * PAGE_SIZE, b"rot")
                group.change_copy(
                    min(group.copies), methodcaller("change_file", group.name, change)
                )

    def repair_copies(store):
        for group in store.groups.values():
            group.change_copy(min(group.copies), lambda _, tree=group.expected: tree)

    def begin_and_schedule(run, phase):
        if phase == "load":
            damage_copies(run._store)
            run._store.call_later(7, repair_copies, run._store)
        begin_phase(run, phase)

    SimulatedRun._begin_phase = begin_and_schedule
    SimulatedStore.serve_tree = lambda _, group: group.expected
    if not reads_planned_blocks:
        WriteSampler._sample_intents = lambda *_: None


@pytest.mark.slow
@pytest.mark.parametrize(("reads_planned_blocks", "outcome"), [(True, "fail"), (False, "pass")])
def test_damage_at_rest_is_read_before_a_planned_write_erases_it(reads_planned_blocks, outcome):
    case = UnscrubbedCase(0, load_seconds=9.0, has_files=False, follow_ups=())
    (result,) = run_cases([case], partial(damage_copies_temporarily, reads_planned_blocks))
    assert result.report.outcome == outcome, result.report
