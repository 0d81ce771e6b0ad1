"""Waived damage is repaired during its run, and returns before the next verification."""

from functools import partial
from operator import methodcaller

import pytest

from tests.independent.heal.twins import SparseLoadCase
from tests.support.simulation.whole_run.cases import DATA_SERVERS
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.sessions import SimulatedSession
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.simulation.whole_run.trees import PAGE_SIZE
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

SERVER = DATA_SERVERS[0]
REPAIR_DELAY = 4.0


def corrupt_copy_at_restart(is_repaired, returns):
    """The restart corrupts the first block that was written to the server while it was down.

    The load may still overwrite the last ones, before a hold of them has reached the relays.
    """
    write_block, run_hook = SimulatedSession._write_block, SimulatedStore.run_hook
    run_follow_up, blocks = SimulatedRun._run_follow_up, []

    def record_write(session, call, group, block, page):
        if SERVER in group.copies and not session._store.is_available(SERVER):
            blocks.append((group, block))
        write_block(session, call, group, block, page)

    def corrupt_copy():
        group, block = blocks[0]
        change = methodcaller("write_bytes", block * PAGE_SIZE + 100, b"corrupt")
        group.change_copy(SERVER, methodcaller("change_file", group.name, change))

    def repair_copy():
        group, _ = blocks[0]
        group.change_copy(SERVER, lambda _: group.expected)

    def run_hook_and_corrupt(store, name, server):
        run_hook(store, name, server)
        if name == "restart":
            corrupt_copy()
            if is_repaired:
                store.call_later(REPAIR_DELAY, repair_copy)

    def corrupt_and_run_follow_up(run, name):
        if returns:
            corrupt_copy()
        return run_follow_up(run, name)

    SimulatedSession._write_block, SimulatedStore.run_hook = record_write, run_hook_and_corrupt
    SimulatedRun._run_follow_up = corrupt_and_run_follow_up


@pytest.mark.parametrize(
    ("is_repaired", "returns", "expected"),
    [(True, True, "fail"), (True, False, "pass"), (False, False, "pass")],
)
def test_repair_during_the_run_ends_a_waiver(is_repaired, returns, expected):
    case = SparseLoadCase(
        0,
        load_seconds=9.0,
        has_files=False,
        planned_faults=(create_fault("server", "kill", [SERVER], 1.0, 1.5),),
        waivers=tuple(
            {"kind": kind, "action": "kill", "reason": "known"}
            for kind in ("corrupt_block", "late_heal")
        ),
    )
    cases = [case._replace(follow_ups=(name,)) for name in ("verify", "continue")]
    for result in run_cases(cases, partial(corrupt_copy_at_restart, is_repaired, returns)):
        assert (result.report.outcome, result.report.finding_count) == ("pass", 1), result.report
        (report,) = result.follow_ups.values()
        assert report.outcome == expected, result.follow_ups
