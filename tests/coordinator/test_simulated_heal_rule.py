"""The heal rule on whole runs whose store heals late, beside the same runs with a timely store."""

import functools

import pytest

from stamphunt.audit.observer.shard import ShardObserver
from stamphunt.judge.heal.checker import HealChecker
from tests.support.simulation.whole_run.cases import Case, StoreBehavior, StoreDefect, TimedFault
from tests.support.simulation.whole_run.pool import run_breaching_cases, run_cases
from tests.support.simulation.whole_run.properties import (
    is_passed_or_unobserved,
    select_heal_accounts,
)

pytestmark = pytest.mark.slow

# The server is back at 1.5 s, so its heal is due at 2.5 s. The load ends before it is back.
KILL = {"role": "server", "action": "kill", "nodes": [1], "at": 0.3, "duration": 1.2}
CASE = Case(1, load_seconds=1.2, has_files=False, planned_faults=(KILL,))
TIMELY_SECONDS, LATE_SECONDS = 0.95, 1.7


def run_twins(case, *arguments, **behavior):
    results = run_cases(
        [
            case._replace(behavior=StoreBehavior(heal_seconds=seconds, **behavior))
            for seconds in (TIMELY_SECONDS, LATE_SECONDS)
        ],
        *arguments,
        process_count=2,
    )
    for result in results:
        assert result.heals.errors == []
        accounts = select_heal_accounts(result.report)
        assert select_heal_accounts(result.follow_ups["check"]) == accounts
    assert not results[0].heals.violated_addresses
    return results


def get_heal_counts(result):
    account = result.report.obligations["heals"]
    return account["met"], account["violated"], sum(account["unobserved"].values())


MET, VIOLATED, UNOBSERVED = (1, 0, 0), (0, 1, 0), (0, 0, 1)


@pytest.mark.parametrize(
    ("fault", "behavior", "expected"),
    [
        (None, {}, [MET, VIOLATED]),
        (None, {"placement": "chunks", "has_cached_reads": False}, [MET, VIOLATED]),
        (TimedFault("load", 1.8, "hang", "judge-0", 0.0), {}, [MET, VIOLATED]),
        (TimedFault("load", 1.8, "hang", "judge-2", 3.0), {}, [MET, VIOLATED]),
        (TimedFault("load", 1.8, "hang", "scanner-4", 3.0), {}, [MET, VIOLATED]),
        (TimedFault("load", 1.0, "pause", "relay-0", 4.0), {}, [MET, VIOLATED]),
        # Nobody reads the stored blocks of a server whose return is not in the log.
        (TimedFault("load", 1.3, "pause", "coordinator-0", 3.0), {}, [UNOBSERVED, VIOLATED]),
        (TimedFault("load", 2.0, "judge_outage", seconds=2.0), {}, [UNOBSERVED, UNOBSERVED]),
    ],
    ids=lambda item: f"{item.action}-{item.process}" if isinstance(item, TimedFault) else "",
)
def test_timely_and_late_heal_under_a_fault_of_the_checker(fault, behavior, expected):
    timely, late = run_twins(CASE._replace(timed_faults=(fault,) if fault else ()), **behavior)
    assert len(late.injections) == bool(fault) and late.heals.breaches
    assert [get_heal_counts(timely), get_heal_counts(late)] == expected
    outcomes = {MET: "pass", VIOLATED: "fail", UNOBSERVED: "inconclusive"}
    assert late.report.outcome == outcomes[expected[1]], late.report
    assert is_passed_or_unobserved(timely) and not timely.report.finding_count, timely.report
    if expected[1] == VIOLATED:
        assert not late.heals.list_missed_breaches()


def test_copy_with_a_media_error_is_violated_and_not_merely_unread():
    defect = StoreDefect("blocks", "unreadable", "one", "write", "load", 1.0)
    [result] = run_breaching_cases([CASE._replace(defect=defect, planned_faults=())])
    account = result.report.obligations["sampled_writes"]
    assert (result.heals.errors, account["violated"], account["unobserved"]) == ([], 1, {})


def break_method(owner, name):
    def raise_error(*_):
        raise ZeroDivisionError

    setattr(owner, name, raise_error)


@pytest.mark.parametrize(
    ("owner", "name", "reason"),
    [
        (ShardObserver, "_collect_blocks", "not_read"),
        (HealChecker, "_apply_observation", "checker_error"),
    ],
)
def test_exception_in_the_observer_or_the_rule_is_inconclusive(owner, name, reason):
    [result] = run_cases([CASE], functools.partial(break_method, owner, name))
    accounts = result.report.obligations
    assert (result.report.outcome, result.report.finding_count) == ("inconclusive", 0)
    for name in "heals", "sampled_writes":
        assert (accounts[name]["met"], list(accounts[name]["unobserved"])) == (0, [reason])
