"""Whole runs on virtual time, in which the placement is unavailable or changes during a check."""

import errno
import itertools
import math
from functools import partial
from unittest import mock

import pytest

from stamphunt.audit.files.environment import FileAuditEnvironment
from stamphunt.audit.files.inspection import ScriptInspection
from stamphunt.targets.preflight import Preflight
from stamphunt.workload.files.execution import ScriptExecution
from tests.support.simulation.whole_run.adapter import SimulatedTarget
from tests.support.simulation.whole_run.cases import (
    HEAL_WINDOW,
    SPARE_SERVER,
    Case,
    StoreBehavior,
    TimedFault,
)
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.sessions import SimulatedFileSession
from tests.support.simulation.whole_run.trees import create_error
from tests.support.unobserved import PLACEMENT_CHANGE, assert_passed_unless_unobserved
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

HOLDER, OTHER_SERVER = 0, 1


def fail_create_before_placement_outage(server, outage_seconds, should_move=False):
    """In the fault, one creation returns EEXIST. `server` has the file if it is HOLDER."""
    create_file, numbers = SimulatedFileSession.create_file, itertools.count()

    async def create_and_fail(session, path):
        handle, store = await create_file(session, path), session.store
        is_selected = (server in store.get_script_group(path).copies) == (server == HOLDER)
        if store.is_available(server) or not is_selected or next(numbers):
            return handle
        store.placement_outage_end = store.loop.time() + outage_seconds
        store.defect.damage_count += 1
        if should_move:
            store.call_later(outage_seconds - 0.5, store.move_groups, 1.0, HOLDER)
        raise create_error(errno.EEXIST, path)

    SimulatedFileSession.create_file = create_and_fail


def run_command_after_long_outage(command):
    """Run `command` in place of the follow-up `check`, once the outage has ended."""
    fail_create_before_placement_outage(OTHER_SERVER, math.inf)
    run_follow_up = SimulatedRun._run_follow_up

    def end_outage_and_run(run, _):
        run._store.placement_outage_end = 0.0
        return run_follow_up(run, command)

    SimulatedRun._run_follow_up = end_outage_and_run


def create_case(server, placement="table", **fields):
    faults = (create_fault("server", "kill", [server], 0.1, 5.0),)
    return Case(0, StoreBehavior(placement), load_seconds=6.0, planned_faults=faults, **fields)


@pytest.mark.parametrize(
    ("server", "should_move", "expected"),
    [(SPARE_SERVER, False, "fail"), (HOLDER, False, "pass"), (HOLDER, True, "pass")],
)
def test_reply_is_decided_after_a_placement_outage(server, should_move, expected):
    crash = TimedFault("heal_window", 0.1, "crash_coordinator")
    cases = [create_case(server, placement) for placement in ("table", "extents", "chunks")]
    cases.append(create_case(server, timed_faults=(crash,)))
    variant = partial(fail_create_before_placement_outage, server, 12.0, should_move)
    for result in run_cases(cases, variant, 2):
        assert result.damage_count == 1
        if expected == "pass":  # `variant` has a placement outage
            assert_passed_unless_unobserved(result.report.to_verdict(), PLACEMENT_CHANGE)
        else:
            assert result.report.outcome == expected, result.report
        assert result.follow_ups["check"].outcome == result.report.outcome


@pytest.mark.parametrize("command", ["verify", "continue"])
def test_later_command_decides_a_reply_that_stayed_pending(command):
    variant = partial(run_command_after_long_outage, command)
    [result] = run_cases([create_case(OTHER_SERVER)], variant)
    assert result.report.outcome == "pending", result.report
    assert result.follow_ups["check"].outcome == "fail", result.follow_ups


def fail_placement_queries_of_suspects():
    async def fail_query(*_):
        return ScriptInspection(errors=["the placement query failed"])

    fail_create_before_placement_outage(OTHER_SERVER, 0.0)
    FileAuditEnvironment.collect_evidence = fail_query
    ScriptExecution._locate_files = mock.AsyncMock(return_value=())


def test_undecided_reply_rules_out_pass_after_a_complete_audit():
    [result] = run_cases([create_case(OTHER_SERVER)], fail_placement_queries_of_suspects)
    for report in result.report, result.follow_ups["check"]:
        assert report.outcome == "pending", report
        assert "a reply is legal only if" in report.reasons[0]


def move_probe_extent_at_replication_deadline(moves_again):
    """One copy is away until shortly before the deadline, and another from then until after it.

    With `moves_again`, the first extent lacks a copy at the deadline too.
    """
    find_problem, numbers = Preflight._find_replica_problem, itertools.count()

    async def move_and_find(preflight, *arguments):
        if not next(numbers):
            store = SimulatedTarget.store
            first, *_, last = (g for g in store.groups.values() if g.name.endswith("/probe"))
            store._move_copy(first, None)
            store.call_later(0.5 * HEAL_WINDOW, store._move_copy, last, None)
            if moves_again:
                store.call_later(0.95 * HEAL_WINDOW, store._move_copy, first, None)
        return await find_problem(preflight, *arguments)

    Preflight._find_replica_problem = move_and_find


@pytest.mark.parametrize("moves_again", [False, True])
def test_preflight_check_refuses_only_a_persistent_lack_of_copies(moves_again):
    cases = [
        Case(0, StoreBehavior("chunks", move_seconds=seconds), has_files=False, follow_ups=())
        for seconds in (0.7 * HEAL_WINDOW, 3 * HEAL_WINDOW)
    ]
    variant = partial(move_probe_extent_at_replication_deadline, moves_again)
    transient, persistent = run_cases(cases, variant, 2)
    assert (transient.report.outcome, transient.stop_reasons) == ("pass", [])
    assert "the store names 2 servers" in persistent.stop_reasons[0]
