"""The account `heals`. Server 2 is down from 1 s to 5 s, so its heal is due at 15 s."""

import pytest

from stamphunt.judge.heal.holds import HoldPolicy
from stamphunt.judge.heal.obligation import HealResult
from stamphunt.judge.heal.records import BlockObservation
from stamphunt.judge.heal.reports import HealReport, HealTotals
from stamphunt.model.content import UNREADABLE
from stamphunt.model.obligations import (
    AccountName,
    ObligationAccount,
    ObligationResult,
    UnobservedReason,
)
from tests.support.heal_logs import ADDRESS, LOCATION, NEW, OLD, HealLog

RIGHT, STALE = (NEW, NEW, NEW), (NEW, NEW, OLD)


def create_log_with_a_missed_write():
    log = HealLog()
    log.fault(1, None)
    log.write(2)
    log.read(3, STALE)
    log.fault(1, 5)
    log.observe(5.5, server_samples={2: 10})
    return log


@pytest.mark.parametrize(
    ("reads", "expected"),
    [
        ([(15.2, RIGHT)], "met"),
        ([(15.2, STALE), (17, RIGHT)], "violated"),
        ([(17, RIGHT)], "not_read"),
        ([], "not_read"),
    ],
)
def test_matching_sample_does_not_outweigh_a_missed_write(reads, expected):
    log = create_log_with_a_missed_write()
    for seconds, contents in reads:
        log.read(seconds, contents)
    assert log.finish()["heals"] == {expected: 1}


@pytest.mark.parametrize(
    ("seconds", "match_count", "expected"),
    [(6, 1, {"met": 1}), (6, 0, {}), (4, 1, {"not_read": 1}), (16, 1, {"not_read": 1})],
)
def test_fault_without_writes_needs_a_timely_sample(seconds, match_count, expected):
    log = HealLog()
    log.fault(1, 5)
    log.observe(seconds, server_samples={2: match_count})
    assert log.finish().get("heals", {}) == expected


@pytest.mark.parametrize(("is_read", "expected"), [(True, "met"), (False, "not_read")])
def test_write_that_nobody_located_counts_against_the_fault(is_read, expected):
    log = HealLog()
    log.write(2)
    log.fault(1, 5)
    log.observe(6, server_samples={2: 1})
    if is_read:
        log.read(6, RIGHT)
    assert log.finish()["heals"] == {expected: 1}


def test_missed_write_that_a_slow_scanner_skips_stays_in_the_sample():
    log = HealLog()
    log.fault(1, None)
    log.write(2)
    log.read(3, (NEW, NEW, UNREADABLE))
    log.fault(1, 5)
    log.observe(11, server_samples={2: 1}, skipped=[ADDRESS])
    assert log.finish()["heals"] == {"not_read": 1}


def test_stored_block_that_a_wipe_lost_violates_the_heal():
    log = HealLog()
    log.set_state(0, [NEW])
    log.fault(1, 5, action="wipe_disk")
    for seconds in 6, 15.1:
        log.read(seconds, (NEW, NEW, 0), former_server=2)
    assert log.finish()["heals"] == {"violated": 1}


@pytest.mark.parametrize(
    ("seconds", "expected"), [(8, {"met": 2}), (20, {"superseded": 1, "met": 1})]
)
def test_new_fault_supersedes_only_a_heal_that_needed_its_time(seconds, expected):
    log = create_log_with_a_missed_write()
    if seconds < 10:
        log.read(seconds, RIGHT)
    log.fault(10, 12, server=1)
    log.observe(13, server_samples={1: 10})
    log.read(20, RIGHT)
    assert log.finish()["heals"] == expected


@pytest.mark.parametrize(("seconds", "result"), [(15.2, "met"), (21, "not_read")])
def test_silent_agent_of_a_peer_makes_no_late_heal_met_or_violated(seconds, result):
    log = create_log_with_a_missed_write()
    log.fault(10, 12, server=1, action="unreachable")
    log.observe(13, server_samples={1: 0})
    for time, contents in (seconds - 0.1, STALE), (seconds, RIGHT):
        log.read(time, contents)
    counts = log.finish()
    assert counts["sampled_writes"] == {result: 1} and result in counts["heals"]


def test_write_during_an_outage_of_a_machine_is_due_after_it():
    log = HealLog()
    log.write(2)
    log.fault(1, 20, action="unreachable", begin_slack=5)
    log.read(29, RIGHT)
    assert log.finish()["sampled_writes"] == {"met": 1}


def test_assumed_outage_at_an_unknown_time_is_no_obligation():
    log = HealLog()
    log.fault(1, 1, action="unreachable", slack=60)
    assert log.finish() == {}


def test_fault_is_decided_during_the_run_and_then_forgotten():
    log = create_log_with_a_missed_write()
    log.read(6, RIGHT)
    log.update(30)
    assert [item.result for item in log.results if item.account == "heals"] == ["met"]
    log.update(200)
    assert not list(log.checker.state.faults.iterate_faults(None))


def test_fault_that_never_ends_is_not_met():
    log = HealLog()
    log.fault(1, None)
    assert log.finish()["heals"] == {"not_due": 1}


def create_report(result, is_final=True):
    heal = result and HealResult(AccountName.HEALS, "fault", ObligationResult(result))
    return HealReport(0, is_final, heal_results=[("fault", "kill", heal)])


@pytest.mark.parametrize(
    ("results", "expected"),
    [
        (["met", None], ObligationAccount(met=1)),
        (["met", "violated"], ObligationAccount(violated=1)),
        (["unobserved", "met"], ObligationAccount(unobserved={UnobservedReason.NOT_READ: 1})),
        ([None, None], ObligationAccount()),
    ],
)
def test_fault_has_the_worst_result_of_all_shards(results, expected):
    totals = HealTotals(2, 0)
    for shard, result in enumerate(results):
        totals.add_report(shard, create_report(result))
    assert totals.compute_accounts(is_final=True)["heals"] == expected


def test_shard_without_a_final_report_is_unobserved():
    totals = HealTotals(2, 0)
    totals.add_report(0, create_report("met"))
    accounts = totals.compute_accounts(is_final=True)
    expected = ObligationAccount(unobserved={UnobservedReason.CHECKER_ERROR: 1})
    assert accounts["heals"] == accounts["sampled_writes"] == expected


@pytest.mark.parametrize(
    ("healed_count", "limit", "expected"), [(0, 9, []), (1, 9, [ADDRESS]), (1, 0, [])]
)
def test_wrong_block_is_held_once_its_server_has_half_of_what_it_missed(
    healed_count, limit, expected
):
    log = create_log_with_a_missed_write()
    log.write(4, address=100)
    log.set_state(2, [NEW])
    log.observe(6, [BlockObservation(100, LOCATION, RIGHT if healed_count else (NEW, NEW, 0))])
    log.read(7, STALE)
    assert HoldPolicy(limit, held_fraction=0).list_held_blocks(log.index) == expected


def test_fault_is_kept_while_a_read_waits_for_a_silent_machine():
    log = HealLog()
    log.write(2)
    log.update(12, server_seconds={0: 11.5})
    for seconds, contents in (12.1, STALE), (12.2, STALE), (14, RIGHT):
        log.read(seconds, contents)
    log.fault(1, 5)
    log.update(120, server_seconds={0: 11.5})
    assert log.finish()["sampled_writes"] == {"met": 1}


def test_block_that_two_wipes_lose_violates_both_heals():
    log = HealLog()
    log.set_state(0, [NEW])
    for end in 5, 65:
        log.fault(end - 4, end, action="wipe_disk")
        log.observe(end + 0.5, server_samples={2: 1})
        for delay in 1, 10.1:
            log.read(end + delay, (NEW, NEW, 0))
        log.update(end + 25)
    assert log.finish()["heals"] == {"violated": 2}


def test_fault_after_an_unread_deadline_supersedes_nothing():
    log = create_log_with_a_missed_write()
    log.fault(16, 17, server=1)
    log.read(18, RIGHT)
    assert list(log.finish()["heals"]) == ["not_read"]


@pytest.mark.parametrize(("begin", "expected"), [(8, "not_read"), (13, "met")])
def test_unread_write_counts_only_against_the_faults_in_its_heal_window(begin, expected):
    log = HealLog()
    log.write(2)
    log.fault(begin, begin + 1)
    log.observe(begin + 2, server_samples={2: 10})
    assert log.finish() == {"heals": {expected: 1}, "sampled_writes": {"not_read": 1}}
