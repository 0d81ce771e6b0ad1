"""Waived damage of the probe file is repaired during a continuation."""

from functools import partial
from operator import methodcaller

import pytest

from stamphunt.coordinator.probe_file_audit import ProbeFileAudit
from tests.support.simulation.whole_run.adapter import SimulatedTarget
from tests.support.simulation.whole_run.cases import Case
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.simulation.whole_run.trees import PAGE_SIZE
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow


def run_case(case, variant):
    """Raise no AssertionError if the damage is missing, or the run has no verdict."""
    [result] = run_cases([case], variant)
    if result.damage_count != 1 or result.report.outcome not in ("pass", "fail"):
        pytest.fail(f"{result.damage_count=}, {result.report=}")
    return result


def repair_probe_block_in_continuation(returns):
    """A restart corrupts a block of the probe file. The follow-up verifies a continuation."""
    run_hook, run_follow_up = SimulatedStore.run_hook, SimulatedRun._run_follow_up
    audit_file = ProbeFileAudit.run

    def get_last_group():
        groups = SimulatedTarget.store.groups.values()
        return [group for group in groups if group.name.endswith("/probe")][-1]

    def corrupt_copy():
        group = get_last_group()
        change = methodcaller("write_bytes", group.pages[1] * PAGE_SIZE + 100, b"corrupt")
        group.change_copy(min(group.copies), methodcaller("change_file", group.name, change))

    def run_hook_and_corrupt(store, name, server):
        run_hook(store, name, server)
        if name == "restart" and server == min(get_last_group().copies):
            store.defect.damage_count += 1
            corrupt_copy()

    async def repair_and_audit(audit):
        if audit._context.spec.continuation_index and not audit._context.is_verify:
            group = get_last_group()
            group.change_copy(min(group.copies), lambda _: group.expected)
        return await audit_file(audit)

    def continue_and_verify(run, name):
        if (report := run_follow_up(run, "continue")).outcome != "pass":
            return report._replace(outcome="error")
        if returns:
            corrupt_copy()
        return run._run_command(name, run._directory / "continuation")

    SimulatedStore.run_hook, ProbeFileAudit.run = run_hook_and_corrupt, repair_and_audit
    SimulatedRun._run_follow_up = continue_and_verify


@pytest.mark.parametrize(("returns", "expected"), [(False, "pass"), (True, "fail")])
def test_repair_of_the_probe_file_during_a_run_ends_its_waiver(returns, expected):
    case = Case(
        0,
        load_seconds=9.0,
        has_files=False,
        planned_faults=tuple(
            create_fault("server", "kill", [server], 0.5 + 2.5 * server, 0.5) for server in range(3)
        ),
        waivers=({"kind": "corrupt_block", "action": "kill", "reason": "known"},),
        follow_ups=("verify",),
    )
    result = run_case(case, partial(repair_probe_block_in_continuation, returns))
    report = result.follow_ups["verify"]
    if not result.report.finding_count or report.outcome not in ("pass", "fail"):
        pytest.fail(f"{result.report=}, {report=}")
    assert report.outcome == expected, report
