"""`check --waivers` decides a failed run again."""

from functools import partial
from operator import methodcaller

import pytest

from tests.support.simulation.whole_run.cases import Case
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.trees import PAGE_SIZE

pytestmark = pytest.mark.slow

WAIVER = {"kind": "corrupt_block", "reason": "ticket 7"}
PROBED_BLOCK, PREFILLED_BLOCK = 0, 9


def damage_store_after_load(second_defect, run_options):
    """Corrupt a copy of a block that the closing probes would write, and maybe zero another."""
    begin_phase, run_command = SimulatedRun._begin_phase, SimulatedRun._run_command

    def damage_copy(run, block, data):
        groups = run._store.groups.values()
        (group,) = (g for g in groups if g.name.endswith("/f0") and block in g.pages)
        change = methodcaller("write_bytes", block * PAGE_SIZE, data)
        group.change_copy(min(group.copies), methodcaller("change_file", group.name, change))

    def begin_phase_and_damage(run, phase):
        if phase == "heal_window" and phase not in run._phases:
            damage_copy(run, PROBED_BLOCK, b"corrupt")
        if phase == second_defect and phase not in run._phases:
            damage_copy(run, PREFILLED_BLOCK, bytes(PAGE_SIZE))
        begin_phase(run, phase)

    def run_with_options(run, name, *arguments):
        return run_command(run, name, *arguments, *run_options * (name == "run"))

    def check_with_waiver(run, name):
        """In the plain case, the reasons end with the report of a later `verify`."""
        path = run._write_toml("waivers.toml", {"waivers": [WAIVER]})
        report = run._run_command(name, run._output, f"--waivers={path}")
        if second_defect or run_options:
            return report
        return report._replace(reasons=[*report.reasons, run_command(run, "verify", run._output)])

    SimulatedRun._begin_phase, SimulatedRun._run_command = begin_phase_and_damage, run_with_options
    SimulatedRun._run_follow_up = check_with_waiver


def run_and_check(second_defect=None, run_options=()):
    variant = partial(damage_store_after_load, second_defect, run_options)
    (result,) = run_cases([Case(0)], variant)
    assert result.report.outcome == "fail", result.report
    return result.follow_ups["check"]


def test_run_that_fails_on_a_known_defect_passes_with_its_waiver():
    report = run_and_check()
    assert (report.outcome, report.finding_count) == ("pass", 1), report
    assert (report.reasons[-1].outcome, report.reasons[-1].finding_count) == ("fail", 1), report


@pytest.mark.parametrize("phase", ["heal_window", "probes"])
def test_second_defect_still_fails_the_run(phase):
    report = run_and_check(phase)
    assert report.outcome == "fail", report
    assert report.reasons[0].startswith("1 replica_mismatch"), report


def test_run_that_stopped_at_its_finding_cannot_pass():
    report = run_and_check(run_options=("--stop-on-fail",))
    assert report.outcome == "inconclusive", report
    assert any("skipped checks" in reason for reason in report.reasons)
