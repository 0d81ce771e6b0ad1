"""A corrupt block is held, and then the relays stall before its heal deadline."""

from operator import methodcaller

import pytest

from tests.coordinator.test_simulated_known_limits import run_damaging_case
from tests.support.simulation.whole_run.cases import Case, StoreDefect, TimedFault
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.store import SimulatedStore

pytestmark = pytest.mark.slow

STALL_DELAY = 2.0


class HotBlockCase(Case):
    """Each block is written about twice a second."""

    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["workload"] |= {"file_size": "64KiB", "zipf_exponent": 0, "rotation_fraction": 0}
        return scenario


def corrupt_one_block_until_the_stall():
    """Each write of the block corrupts one copy again, so the hold takes effect in time."""
    first_damage = []

    def corrupt_block(injector, trigger, group, path=None, offset=0, *_, **__):
        now = injector._store.loop.time()
        if injector._is_triggered(trigger, group):
            first_damage[:] = (path, offset), now
            injector._count_damage(group)
        is_selected = trigger == "write" and first_damage and first_damage[0] == (path, offset)
        if is_selected and now < first_damage[1] + STALL_DELAY:
            change = methodcaller("write_bytes", offset + 100, b"corrupt")
            group.change_copy(min(group.copies), methodcaller("change_file", path, change))

    DefectInjector.handle_event = corrupt_block
    SimulatedStore.serve_tree = lambda _, group: group.expected


@pytest.mark.parametrize("stalled_relays", [[], ["relay-0", "relay-1"]])
def test_write_planned_before_a_hold_does_not_erase_the_damage(stalled_relays):
    case = HotBlockCase(
        0,
        defect=StoreDefect("blocks", "flip", "one", "write", "load", 2.0),
        load_seconds=12.0,
        has_files=False,
        contract={"heal_window": 6.0},
        timed_faults=tuple(
            TimedFault("damage", STALL_DELAY, "pause", name, 4.0) for name in stalled_relays
        ),
    )
    report = run_damaging_case(case, corrupt_one_block_until_the_stall)
    assert report.outcome == "fail", report
