"""What follows a violation. Server 2 is down from 1 s to 5 s, and misses a write at 2 s."""

import pytest
from msgspec import structs

from stamphunt.archive.replica_findings import merge_replica_violations
from stamphunt.findings.ledger import FindingLedger
from stamphunt.judge.heal import violations
from stamphunt.judge.heal.backlog import compute_backlog
from stamphunt.judge.heal.copies import BlockState
from stamphunt.judge.heal.holds import HoldPolicy
from stamphunt.judge.heal.records import NO_SERVER, BlockObservation
from stamphunt.judge.heal.reports import HealTotals, build_report
from stamphunt.judge.results import UNFENCED_UNKNOWN
from stamphunt.model.content import UNREADABLE
from stamphunt.model.placement import LocatedExtent
from tests.judge.heal.test_block_obligations import CORRUPT, MOVED, SHORT
from tests.judge.heal.test_fault_heals import RIGHT, STALE, create_log_with_a_missed_write
from tests.support.heal_logs import ADDRESS, LOCATION, NEW, NEWER, OLD, HealLog, convert_time
from tests.support.nodes import create_spec


def create_violated_log():
    log = create_log_with_a_missed_write()
    log.read(15.1, STALE)
    log.update(16)
    return log


def get_violation(log):
    return log.checker.state.violations.by_address[ADDRESS]


def get_heal_times(log):
    log.finish()
    totals = HealTotals(1, 0)
    totals.add_report(0, build_report(log.checker))
    times = totals.heal_histogram.get_heal_times()
    return times.fault_count, times.unhealed_fault_count, times.max_seconds


def test_timely_heal_is_timed_from_the_end_of_the_last_fault_of_its_servers():
    log = create_log_with_a_missed_write()
    log.fault(6, 8, server=1)
    log.read(10.49, RIGHT)
    assert get_heal_times(log) == (1, 0, 2.5)


@pytest.mark.parametrize("contents", [RIGHT, (UNREADABLE, NEW, NEW)])
def test_late_heal_is_timed_at_its_read(contents):
    log = create_violated_log()
    log.read(40, STALE)
    log.update(41)
    log.read(44.99, contents)
    log.update(46)
    assert get_violation(log).heal_duration == pytest.approx(40e9)
    assert get_heal_times(log) == (1, 0, 40)


@pytest.mark.parametrize("repair", ["write", "fault", "after the watch"])
def test_repair_by_another_event_is_no_late_heal(repair):
    log = create_violated_log()
    if repair == "write":
        log.write(17, NEWER)
    elif repair == "fault":
        log.fault(17, 18, server=0)
    else:
        log.update(140)
    log.read(141, log.stamps * 3)
    assert (get_violation(log).is_watched, get_violation(log).heal_duration) == (False, None)
    assert get_heal_times(log)[1:] == (1, 11)


@pytest.mark.parametrize(
    ("fault_begin", "expected_duration"), [(15.105, None), (17, None), (19.5, 14.01e9)]
)
def test_late_heal_waits_for_the_record_of_a_fault_before_it(fault_begin, expected_duration):
    log = create_violated_log()
    log.read(19, RIGHT)
    log.update(20, watermark_seconds=16)
    log.read(20.5, RIGHT)
    assert (get_violation(log).is_watched, get_violation(log).heal_duration) == (True, None)
    assert not build_report(log.checker).is_settled
    log.fault(fault_begin, fault_begin + 1)
    log.update(22)
    assert not get_violation(log).is_watched
    assert get_violation(log).heal_duration == pytest.approx(expected_duration)


def test_repair_without_a_later_watermark_is_no_late_heal():
    log = create_violated_log()
    log.read(19, RIGHT)
    log.finish(has_watermark=False)
    assert (get_violation(log).is_watched, get_violation(log).heal_duration) == (False, None)


@pytest.mark.parametrize("has_fault", [False, True])
def test_copy_that_a_fault_of_its_unknown_holder_restores_is_no_late_heal(has_fault):
    log = HealLog()
    log.set_state(0, [NEW])
    for seconds in range(1, 14):
        log.read(seconds, (NEW, NEW), SHORT)
    log.update(14)
    assert get_violation(log).is_watched
    if has_fault:
        log.fault(15, 16, server=2)
    log.read(17, RIGHT)
    log.update(18)
    assert (get_violation(log).heal_duration is None) == has_fault


def test_damage_that_returns_after_a_late_heal_is_a_new_violation():
    log = create_violated_log()
    for seconds, contents in (17, RIGHT), (18, STALE), (19, STALE):
        log.read(seconds, contents)
    assert log.finish()["sampled_writes"] == {"violated": 2}


@pytest.mark.parametrize(
    ("contents", "wrong_servers", "is_watched"),
    [(STALE, (2,), True), ((OLD,) * 3, (0, 1, 2), False), ((NEW, CORRUPT, NEW), (1,), False)],
)
def test_violation_names_each_proven_copy(contents, wrong_servers, is_watched):
    log = HealLog()
    log.write(1)
    for seconds in 2, 11.1:
        log.read(seconds, contents)
    log.update(12)
    violation = get_violation(log)
    assert (violation.wrong_servers, violation.is_watched) == (wrong_servers, is_watched)
    assert (violation.found.contents, violation.state.stamps) == (contents, [NEW])


def test_copy_that_trails_a_later_write_is_not_named_beside_a_frozen_one():
    log = HealLog()
    log.write(1)
    log.read(2, STALE)
    log.write(9, NEWER)
    log.read(11.1, (NEWER, NEW, OLD))
    log.update(12)
    assert get_violation(log).wrong_servers == (2,)


def test_finding_of_the_final_audit_closes_the_obligation_of_an_unfenced_write():
    log, contents = HealLog(), (NEW, NEW, NEWER)
    log.write(1)
    log.set_state(1, [NEW, NEWER], UNFENCED_UNKNOWN)
    log.read(2, contents)
    state = BlockState(log.stamps, convert_time(1), UNFENCED_UNKNOWN)
    found, times = BlockObservation(ADDRESS, LOCATION, contents), map(convert_time, (1, 30))
    log.apply_record(violations.ReplicaViolation(found, state, (2,), LOCATION.servers, *times))
    log.read(31, contents)
    assert log.finish() == {"sampled_writes": {"violated": 1}}


def test_dropped_violations_are_detectable(monkeypatch):
    monkeypatch.setattr(violations, "MAX_VIOLATIONS", 1)
    log = HealLog()
    log.set_state(0, [NEW])
    for seconds in 11, 12:
        log.observe(seconds, [BlockObservation(item, LOCATION, STALE, LOCATION) for item in (1, 2)])
    log.update(13)
    table = log.checker.state.violations
    assert (table.first_sequence, len(table.list_changes(0))) == (1, 1)


@pytest.mark.parametrize(("extents", "expected_count"), [((0, 0, 0), 1), ((0, 0, 1), 2)])
def test_missing_copy_is_one_obligation_per_extent(extents, expected_count):
    log = HealLog()
    log.set_state(0, [NEW])
    blocks = [
        BlockObservation(address, SHORT, RIGHT[:2], SHORT, extent=extent)
        for address, extent in enumerate(extents)
    ]
    for seconds in 2, 13:
        log.observe(seconds, blocks)
    assert log.finish() == {"missing_copies": {"violated": expected_count}}


def test_overdue_missing_copy_makes_every_server_a_suspect_until_it_is_decided():
    log = HealLog()
    log.write(1)
    log.read(2, RIGHT[:2], SHORT)
    log.fault(9, 20, server=5)
    assert compute_backlog(log.index).suspect_servers == [NO_SERVER]
    log.read(30.1, RIGHT[:2], SHORT)
    log.update(31)
    assert compute_backlog(log.index).suspect_servers == []
    log.read(32, RIGHT, MOVED)
    log.update(33)
    assert get_violation(log).heal_duration == pytest.approx(12.01e9)


def test_server_is_pending_until_its_sample_and_its_missed_writes_have_matched():
    log = HealLog()
    log.fault(1, None)
    log.write(2)
    assert compute_backlog(log.index).checked_at <= convert_time(2)
    log.read(3, (NEW, NEW, UNREADABLE))
    log.fault(1, 5)
    assert compute_backlog(log.index).pending_times == {2: convert_time(1)}
    log.observe(5.5, server_samples={2: 10})
    assert compute_backlog(log.index).pending_times == {2: convert_time(2)}
    log.read(6, RIGHT)
    assert compute_backlog(log.index).pending_times == {}


def test_share_of_the_missed_blocks_stays_writable_until_half_of_them_have_healed():
    log, policy, addresses = HealLog(), HoldPolicy(1000, 0.8), range(200)
    log.fault(1, None)
    log.set_state(2, [NEW])
    log.observe(3, [BlockObservation(item, LOCATION, STALE) for item in addresses])
    log.fault(1, 5)
    lost, *others = sorted({*addresses} - {*policy.list_held_blocks(log.index)})
    assert 20 < len(others) < 60
    healed = [BlockObservation(item, LOCATION, RIGHT) for item in addresses if item != lost]
    log.observe(6, healed)
    assert policy.list_held_blocks(log.index) == [lost]


def test_block_whose_copies_differ_under_an_unfenced_write_is_held():
    log = HealLog()
    log.write(1)
    log.set_state(1, [NEW, NEWER], UNFENCED_UNKNOWN)
    log.read(2, (NEWER, NEWER, NEW))
    assert HoldPolicy(1).list_held_blocks(log.index) == [ADDRESS]
    log.read(3, (NEWER,) * 3)
    assert not HoldPolicy(1).list_held_blocks(log.index)


def test_invalid_bytes_are_held_first():
    log = HealLog()
    log.set_state(0, [NEW])
    contents = STALE, (NEW, NEW, CORRUPT), STALE
    location = LocatedExtent((0, 1, 2))
    log.observe(3, [BlockObservation(index, location, item) for index, item in enumerate(contents)])
    assert HoldPolicy(1).list_held_blocks(log.index) == [1]


def test_check_adds_a_violation_only_if_no_note_has_its_finding():
    spec, violation = create_spec([], server_count=3), get_violation(create_violated_log())
    ledger = FindingLedger(spec.layout)
    for _ in range(2):
        merge_replica_violations(spec, ledger, [violation])
    (finding,) = ledger.findings
    assert (finding.kind, finding.address, finding.content) == ("replica_mismatch", ADDRESS, OLD)
    assert ([item.server for item in finding.replicas], ledger.count) == (["server-2"], 1)
    merge_replica_violations(spec, ledger, [structs.replace(violation, heal_duration=10**10)])
    assert [item.kind for item in ledger.findings] == ["replica_mismatch"]


@pytest.mark.parametrize(("second_version", "expected"), [(2, "violated"), (4, "moved")])
def test_two_moves_of_one_copy_are_no_lasting_shortage(second_version, expected):
    """Under a new version, the extent may have had all its copies between two reads."""
    log = HealLog()
    log.set_state(0, [NEW])
    for seconds in range(1, 14):
        log.read(
            seconds, RIGHT[:2], LocatedExtent((0, 1), version=second_version if seconds > 9 else 2)
        )
    log.read(14, RIGHT, MOVED)
    assert log.finish() == {"missing_copies": {expected: 1}}
