"""Copies that have matched are damaged without a write, in a run on virtual time with no scrub."""

from operator import methodcaller

from tests.independent.heal.twins import PrefilledCase
from tests.support.simulation.whole_run.cases import DATA_SERVERS, HEAL_WINDOW, StoreDefect
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.simulation.whole_run.trees import PAGE_SIZE
from tests.support.verdicts import create_fault

SERVER = DATA_SERVERS[0]


class UnscrubbedCase(PrefilledCase):
    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["audit"]["scrub_rate"] = 0
        scenario["workload"]["file_size"] = "512KiB"
        return scenario


class ReadOnlyCase(UnscrubbedCase):
    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["workload"]["read_fraction"] = 1.0
        return scenario


def damage_copies(store):
    """They are repaired long before the final audit, and no client reads them."""

    def repair_copy(group):
        group.change_copy(SERVER, lambda _: group.expected)

    for group in store.groups.values():
        if SERVER in group.copies:
            for page in group.pages:
                write_bytes = methodcaller("write_bytes", page * PAGE_SIZE, b"corrupt")
                group.change_copy(SERVER, methodcaller("change_file", group.name, write_bytes))
            store.truth.record_damage(group)
            store.call_later(4 * HEAL_WINDOW, repair_copy, group)


def damage_server_before_its_deadline():
    run_hook = SimulatedStore.run_hook

    def run_hook_and_damage(store, name, server):
        run_hook(store, name, server)
        if name == "restart":
            store.call_later(0.7 * HEAL_WINDOW, damage_copies, store)

    SimulatedStore.run_hook = run_hook_and_damage
    SimulatedStore.serve_tree = lambda _, group: group.expected


def damage_server_during_the_load():
    DefectInjector.enable_defect = lambda injector: damage_copies(injector._store)
    SimulatedStore.serve_tree = lambda _, group: group.expected


def run_with_damage(case, variant):
    [result] = run_cases([case._replace(has_files=False, follow_ups=())], variant)
    assert (result.report.outcome, result.false_findings) == ("fail", []), result.report
    return result.report


def test_stored_blocks_that_have_matched_after_a_fault_are_read_again_at_its_deadline():
    kill = create_fault("server", "kill", [SERVER], 1.0, 1.0)
    case = ReadOnlyCase(0, load_seconds=9.0, planned_faults=(kill,))
    report = run_with_damage(case, damage_server_before_its_deadline)
    assert report.obligations["heals"]["violated"] == 1


def test_damage_is_reported_before_a_planned_write_erases_it():
    """About 45 planned writes meet the damage. Without their reads, 3 blocks were reported."""
    defect = StoreDefect("blocks", "flip", "one", "idle", "load", 7.0)
    case = UnscrubbedCase(0, defect=defect, load_seconds=14.0)
    assert run_with_damage(case, damage_server_during_the_load).finding_count > 20
