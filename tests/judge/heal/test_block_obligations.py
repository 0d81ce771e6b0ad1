"""Each defect stands beside its nearest legal twin. The block is written at 1 s, and due at 11."""

import pytest

from stamphunt.judge.heal import checker
from stamphunt.judge.heal.obligation import UNVERSIONED_READ_COUNT
from stamphunt.judge.heal.records import BlockObservation, MatchSummary
from stamphunt.judge.results import UNFENCED_UNKNOWN, WRITE_OPEN
from stamphunt.model.content import MISSING, UNREADABLE, ZEROS, Defect
from stamphunt.model.obligations import UnobservedReason
from stamphunt.model.placement import ExtentState, LocatedExtent
from tests.support.heal_logs import ADDRESS, LOCATION, NEW, NEWER, OLD, HealLog, convert_time

TORN, CORRUPT, OTHER_CORRUPT, MISDIRECTED = (
    -(digest << 3 | defect)
    for digest, defect in enumerate(
        (Defect.TORN, Defect.CORRUPT, Defect.CORRUPT, Defect.MISDIRECTED), 1
    )
)
RIGHT, STALE, ZEROED = (NEW, NEW, NEW), (NEW, NEW, OLD), (NEW, NEW, ZEROS)
UNREAD = (UNREADABLE,) * 3
MOVED = LocatedExtent((0, 1, 3), version=2)
RETURNED = LocatedExtent((0, 1, 2), version=3)
UNVERSIONED = LocatedExtent((0, 1, 2))
SHORT = LocatedExtent((0, 1), version=2)
UNKNOWN = LocatedExtent((), ExtentState.UNKNOWN)


def read(seconds, *arguments, **fields):
    return lambda log: log.read(seconds, *arguments, **fields)


def write(seconds, stamp=NEWER):
    return lambda log: log.write(seconds, stamp)


def set_state(seconds, stamps, flags=0):
    return lambda log: log.set_state(seconds, stamps, flags)


def fault(*arguments, **fields):
    return lambda log: log.fault(*arguments, **fields)


def skip(seconds):
    return lambda log: log.observe(seconds, skipped=[ADDRESS])


def stall(*arguments):
    return lambda log: log.stall(*arguments)


def read_twice(seconds, *arguments, **fields):
    return [read(seconds + delay, *arguments, **fields) for delay in (0, 0.05)]


def read_unversioned(seconds, contents, count):
    times = (seconds + index / 10 for index in range(count))
    return [read(time, contents, UNVERSIONED, may_move_unseen=True) for time in times]


def read_while_peers_move(content, step=2):
    locations = {seconds: LocatedExtent((0, 1, seconds), version=seconds) for seconds in range(20)}
    return [read(time, (content, NEW, NEW), locations[time]) for time in range(2, 20, step)]


# The steps after the write, and the results of the block in order.
CASES = {
    "healed_in_time": ([read(2, STALE), read(11.2, RIGHT)], ["met"]),
    "stale_after_deadline": ([read(2, STALE), read(11.1, STALE), read(13, RIGHT)], ["violated"]),
    "stale_just_before_deadline": ([read(2, STALE), read(10.9, STALE), read(11.2, RIGHT)], ["met"]),
    "no_read_at_deadline": ([read(2, STALE), read(11.6, RIGHT)], ["not_read"]),
    "never_read_again": ([read(2, STALE)], ["not_read"]),
    "never_read": ([], ["not_read"]),
    "one_wrong_read": ([read(11.1, STALE), read(12, RIGHT)], ["unconfirmed"]),
    "one_read_journaled_twice": ([read(11.1, STALE)] * 2 + [read(12, RIGHT)], ["unconfirmed"]),
    "slow_read_after_a_later_one": ([read(10.5, UNREAD), read(10, RIGHT)], ["met"]),
    "slow_read_after_a_later_wrong_one": ([read(10.5, STALE), read(10, RIGHT)], ["not_read"]),
    "lost_on_all_copies": (read_twice(11.1, (OLD, OLD, OLD)), ["violated"]),
    "violation_counts_once": ([*read_twice(11.1, STALE), *read_twice(30, STALE)], ["violated"]),
    "surplus_copy": (read_twice(12, (*RIGHT, OLD), LocatedExtent((0, 1, 2, 3))), ["violated"]),
    "unread_peer_hides_nothing": (read_twice(11.1, (UNREADABLE, NEW, OLD)), ["violated"]),
    "unread_copy_is_not_met": (read_twice(11.1, (NEW, NEW, UNREADABLE)), ["not_read"]),
    # A scanner answers, but has no time for the block.
    "skipped_in_time": ([read(2, UNREAD), skip(7)], []),
    "skipped_after_the_deadline": ([read(2, UNREAD), skip(12)], ["not_read"]),
    "skipped_after_a_wrong_read": ([read(2, STALE), skip(7)], ["not_read"]),
    # Varying bytes.
    "varying_corrupt_bytes": (
        [read(11.1, (NEW, NEW, CORRUPT)), read(11.2, (NEW, NEW, OTHER_CORRUPT))],
        ["violated"],
    ),
    "copy_that_is_being_filled": (
        [read(10.8, ZEROED), read(11.1, (NEW, NEW, TORN)), read(11.2, RIGHT)],
        ["met"],
    ),
    # Later writes.
    "overwritten_before_deadline": (
        [read(2, STALE), write(5), read(6, (NEWER,) * 3)],
        ["superseded", "met"],
    ),
    "overwritten_after_deadline": (
        [read(2, STALE), write(12), read(13, (NEWER,) * 3)],
        ["overwritten", "met"],
    ),
    "overwritten_after_one_overdue_read": (
        [read(11.1, STALE), write(11.2), read(11.3, (NEWER,) * 3)],
        ["overwritten", "met"],
    ),
    "frozen_copy_of_a_hot_block": (
        [read(2, STALE), write(9), read(11.1, (NEWER, NEWER, OLD))],
        ["superseded", "violated"],
    ),
    "frozen_copy_that_nobody_reads_at_its_deadline": (
        [read(2, STALE), write(9), read(9.2, (NEWER, NEWER, OLD)), read(18.5, (NEWER,) * 3)],
        ["superseded", "not_read"],
    ),
    "frozen_copy_that_is_overdue_before_a_move": (
        [
            read(2, STALE),
            write(9),
            *read_twice(12, (NEWER, NEWER, OLD), after=None),
            lambda log: log.update(13),
            read(18.5, (NEWER,) * 3, RETURNED),
        ],
        ["superseded", "moved"],
    ),
    "trailing_copy_of_a_hot_block": (
        [read(2, STALE), write(9), *read_twice(11.1, (NEWER, NEWER, NEW)), read(12, (NEWER,) * 3)],
        ["superseded", "met"],
    ),
    "zeros_that_each_write_causes": (
        [read(2, ZEROED), write(9), read(11.1, (NEWER, NEWER, ZEROS)), read(12, (NEWER,) * 3)],
        ["superseded", "met"],
    ),
    "zeros_on_a_quiescent_block": ([read(2, ZEROED), read(11.1, ZEROED)], ["violated"]),
    "refused_write_supersedes_nothing": (
        [read(2, STALE), lambda log: log.write(8, is_acknowledged=False), read(17, RIGHT)],
        ["not_read"],
    ),
    # Writes that can still land.
    "disagreement_of_legal_contents": (
        [set_state(1, [NEW, NEWER]), *read_twice(11.1, (NEW, NEW, NEWER))],
        ["violated"],
    ),
    "disagreement_before_the_fence": (
        [set_state(1, [NEW, NEWER], UNFENCED_UNKNOWN), *read_twice(30, (NEW, NEW, NEWER))],
        ["unfenced_write"],
    ),
    "window_begins_at_the_fence": (
        [
            set_state(1, [NEW, NEWER], UNFENCED_UNKNOWN),
            read(2, (NEW, NEW, NEWER)),
            set_state(20, [NEW, NEWER]),
            *read_twice(29, (NEW, NEW, NEWER)),
            read(30, (NEWER,) * 3),
        ],
        ["superseded", "met"],
    ),
    **{
        f"{name}_{flag_name}": (
            [set_state(1, [NEW, NEWER], flag), *read_twice(12, contents)],
            ["violated" if is_wrong else "unfenced_write"],
        )
        for flag_name, flag in (("unfenced", UNFENCED_UNKNOWN), ("open", WRITE_OPEN))
        for name, contents, is_wrong in (
            ("torn", (NEW, NEW, TORN), False),
            ("zeroed", ZEROED, False),
            ("absent", (NEW, NEW, MISSING), False),
            ("zeroed_beside_an_unread_source", (UNREADABLE, ZEROS, ZEROS), False),
            ("zeroed_without_a_source", (ZEROS,) * 3, flag == UNFENCED_UNKNOWN),
            ("stale", STALE, True),
            ("misdirected", (NEW, NEW, MISDIRECTED), True),
        )
    },
    # Faults.
    "fault_extends_deadline": ([fault(0.5, 8), *read_twice(17, STALE), read(18, RIGHT)], ["met"]),
    "stale_after_fault_deadline": ([fault(0.5, 8), *read_twice(18.1, STALE)], ["violated"]),
    "fault_of_a_peer": ([fault(9, 12, 0), *read_twice(21, STALE), read(22, RIGHT)], ["met"]),
    "fault_of_the_metadata": (
        [fault(9, 12, None), *read_twice(21, STALE), read(22, RIGHT)],
        ["met"],
    ),
    "fault_of_another_server": ([fault(9, 12, 5), *read_twice(12, STALE)], ["violated"]),
    "longer_window_of_a_wipe": (
        [fault(0.2, 0.5, window=120), *read_twice(119, ZEROED), read(120, RIGHT)],
        ["met"],
    ),
    "fault_that_never_ends": ([fault(5, None), *read_twice(400, STALE)], ["not_due"]),
    "fault_that_is_logged_late": ([*read_twice(12, STALE), fault(9, 13), read(14, RIGHT)], ["met"]),
    "skipped_fault": (
        [read(2, STALE), fault(10, 10, skipped=True), read(19, STALE), read(19.9, RIGHT)],
        ["not_read"],
    ),
    "fault_that_may_have_begun_after_the_deadline": (
        [read(2, STALE), read(19, STALE), read(19.9, RIGHT), fault(10, 27, begin_slack=15)],
        ["not_read"],
    ),
    "fault_after_the_proof": (
        [*read_twice(12, STALE), fault(13, 14), read(15, RIGHT)],
        ["violated"],
    ),
    "fault_after_an_unread_deadline": (
        [read(2, STALE), fault(13, 14), read(15, RIGHT)],
        ["not_read"],
    ),
    "uncertain_end_of_a_fault": (
        [fault(0.5, 8, slack=5), *read_twice(20, STALE), read(21, RIGHT)],
        ["not_read"],
    ),
    # Stalls.
    "stall_extends_deadline": ([stall(3, 6), *read_twice(13.8, STALE), read(14, RIGHT)], ["met"]),
    "stale_after_a_stall": ([stall(3, 6), *read_twice(14.1, STALE)], ["violated"]),
    "stall_of_another_server": ([stall(3, 6, 5), *read_twice(11.1, STALE)], ["violated"]),
    "alternating_stalls_add_up": (
        [stall(3, 5, 0), stall(6, 8, 1), *read_twice(14.8, STALE), read(15, RIGHT)],
        ["met"],
    ),
    "simultaneous_stalls_count_once": (
        [stall(3, 5, 0), stall(3, 5, 1), *read_twice(13.1, STALE)],
        ["violated"],
    ),
    "stall_after_deadline": ([stall(11.5, 20), *read_twice(21, STALE)], ["violated"]),
    "doubled_deadline": (
        [stall(10, 16), stall(16.5, 22), *read_twice(31, STALE), read(31.5, RIGHT)],
        ["stalled"],
    ),
    "heal_that_needs_none_of_its_long_stalls": (
        [fault(0.5, 20), stall(2, 28), read(3, STALE), read(29, RIGHT)],
        ["met"],
    ),
    "heal_that_needs_its_long_stalls": (
        [fault(0.5, 20), stall(2, 28), read(3, STALE), read(31, RIGHT)],
        ["stalled"],
    ),
    "whole_window_after_doubling": (
        [stall(10, 16), stall(16.5, 22), *read_twice(32.1, STALE)],
        ["violated"],
    ),
    # Moves.
    "moved_during_the_read": (
        [read(2, ZEROED), read(11.1, ZEROED, after=MOVED), read(11.2, RIGHT, MOVED)],
        ["met"],
    ),
    "new_copy_has_its_own_window": (
        [read(2, STALE), read(8, ZEROED, MOVED), read(17, ZEROED, MOVED), read(18, RIGHT, MOVED)],
        ["moved"],
    ),
    "new_copy_after_its_window": (
        [read(2, STALE), read(8, ZEROED, MOVED), read(18.1, ZEROED, MOVED)],
        ["violated"],
    ),
    **{
        f"replacement_{name}_{result}": (
            [
                fault(0.5, 30, 5),
                *(read(time, ZEROED, **fields) for time in (2, 20, 39, last_seconds)),
                read(last_seconds + 0.2, RIGHT, **fields),
            ],
            [result],
        )
        for name, fields, timely_result in (
            ("of_a_known_server", {"departed_servers": (5,), "located_at": convert_time(1)}, "met"),
            (
                "of_an_unseen_server",
                {"may_be_replacement": True, "located_at": convert_time(1)},
                "not_read",
            ),
        )
        for last_seconds, result in ((39.5, timely_result), (40.1, "violated"))
    },
    "later_fault_of_a_departed_server": (
        [fault(5, 30, 5), *read_twice(12, ZEROED, departed_servers=(5,))],
        ["violated"],
    ),
    "copy_that_returned_between_two_queries": (
        [read(2, STALE), *read_twice(12, STALE, RETURNED), read(13, RIGHT, RETURNED)],
        ["moved"],
    ),
    "copy_that_may_precede_the_first_query": (
        [*read_twice(12, ZEROED, located_at=convert_time(11)), read(13, RIGHT)],
        ["moved"],
    ),
    "unversioned_copy_in_two_brief_moves": (
        [*read_unversioned(2, ZEROED, 1), *read_unversioned(13, ZEROED, 1)],
        ["unconfirmed"],
    ),
    "unversioned_copy_that_stays_zeroed": (
        [*read_unversioned(2, ZEROED, 1), *read_unversioned(13, ZEROED, UNVERSIONED_READ_COUNT)],
        ["violated"],
    ),
    "unversioned_copy_that_is_away_during_many_rapid_reads": (
        [
            *read_unversioned(2, ZEROED, 1),
            *(read(13 + i / 100, ZEROED, UNVERSIONED, may_move_unseen=True) for i in range(60)),
        ],
        ["unconfirmed"],
    ),
    "stale_copy_whose_peers_keep_moving": (read_while_peers_move(OLD), ["violated"]),
    "zeroed_copy_whose_peers_keep_moving": (read_while_peers_move(ZEROS), ["moved"]),
    "torn_copy_whose_peers_keep_moving": (read_while_peers_move(TORN), ["moved"]),
    "stale_copy_whose_peer_moved_in_a_gap_of_the_reads": (
        read_while_peers_move(OLD, step=6),
        ["moved"],
    ),
    "unversioned_stale_copy": (read_unversioned(11.1, STALE, 2), ["violated"]),
    "stale_when_it_is_listed_again": (
        [read(2, RIGHT[:2], SHORT), read(3, STALE, RETURNED), read(13.1, STALE, RETURNED)],
        ["violated"],
    ),
    # Outages of the placement query.
    "version_spans_a_placement_outage": (
        [*read_twice(12, STALE, after=None), read(20, RIGHT)],
        ["violated"],
    ),
    "copy_heals_within_a_placement_outage": (
        [*read_twice(12, STALE, after=None), read(13, RIGHT, after=None), read(20, RIGHT)],
        ["violated"],
    ),
    "move_during_a_placement_outage": (
        [*read_twice(12, STALE, after=None), read(20, RIGHT, RETURNED)],
        ["moved"],
    ),
    "no_version_spans_a_placement_outage": (
        [*read_twice(12, STALE, UNVERSIONED, after=None), read(20, RIGHT, UNVERSIONED)],
        ["unknown_location"],
    ),
    "zeros_during_a_placement_outage": (
        [*read_twice(12, ZEROED, after=None), read(20, RIGHT)],
        ["unknown_location"],
    ),
    "never_located": ([read(2, (), UNKNOWN, None), read(20, RIGHT)], ["unknown_location"]),
}

MISSING_COPY_CASES = {
    "restored_in_time": ([read(2, RIGHT[:2], SHORT), read(12, RIGHT, MOVED)], ["met"]),
    "never_restored": ([read(2, RIGHT[:2], SHORT), read(12.1, RIGHT[:2], SHORT)], ["violated"]),
    "write_postpones_nothing": (
        [read(2, RIGHT[:2], SHORT), write(9), read(12.1, (NEWER,) * 2, SHORT)],
        ["superseded", "violated"],
    ),
    "two_moves_with_no_query_between": (
        [read(2, RIGHT[:2], SHORT), read(13, RIGHT[:2], LocatedExtent((0, 1), version=4))],
        ["moved"],
    ),
    "second_move_gets_its_own_window": (
        [read(time, RIGHT[:2], SHORT) for time in (2, 8)]
        + [read(time, RIGHT[:2], LocatedExtent((0, 3), version=3)) for time in (11, 20)],
        ["moved"],
    ),
    "due_a_window_after_the_first_data": (
        [
            set_state(1, [ZEROS]),
            read(2, (ZEROS,) * 2, SHORT),
            write(25),
            *(read(time, (NEWER,) * 2, SHORT) for time in (25.1, 34.9)),
            read(35, (NEWER,) * 3, MOVED),
        ],
        ["met"],
    ),
    "unlisted_during_its_fault": (
        [
            read(2, RIGHT[:2], SHORT),
            fault(0.5, 30),
            read(39, RIGHT[:2], SHORT),
            read(40, RIGHT, MOVED),
        ],
        ["met"],
    ),
    "later_faults_of_a_server_that_may_have_lost_the_copy": (
        [fault(0.5, 1.5, 5), read(2, RIGHT[:2], SHORT), fault(9, 12, 5), read(20, RIGHT, MOVED)],
        ["moved"],
    ),
    "fault_of_a_server_that_has_not_lost_the_copy": (
        [fault(0.5, 30, 5), read(2, RIGHT[:2], SHORT, former_server=2), read(35, RIGHT, MOVED)],
        ["moved"],
    ),
    "fault_of_a_possible_destination": (
        [
            read(2, RIGHT[:2], SHORT),
            fault(9, 12, 5),
            read(21, RIGHT[:2], SHORT),
            read(22, RIGHT, MOVED),
        ],
        ["fault_on_other_server"],
    ),
    "due_after_a_window_without_faults": (
        [read(2, RIGHT[:2], SHORT), fault(9, 12, 5), read(22.1, RIGHT[:2], SHORT)],
        ["violated"],
    ),
}


def run_steps(steps, account):
    log = HealLog()
    log.write(1)
    for step in steps:
        step(log)
    return log.finish().get(account, {})


@pytest.mark.parametrize("name", CASES)
def test_result_of_a_write(name):
    steps, expected = CASES[name]
    assert run_steps(steps, "sampled_writes") == dict.fromkeys(expected, 1)


@pytest.mark.parametrize("name", MISSING_COPY_CASES)
def test_result_of_a_missing_copy(name):
    steps, expected = MISSING_COPY_CASES[name]
    assert run_steps(steps, "missing_copies") == dict.fromkeys(expected, 1)


def test_missing_copy_that_is_not_due_at_the_end_is_left_to_the_final_audit():
    log = HealLog()
    log.write(1)
    log.read(2, RIGHT[:2], SHORT)
    assert log.finish(5) == {}


def test_open_fault_of_a_possible_former_holder_excuses_zeros_whatever_its_watermark():
    log = HealLog()
    log.write(1)
    log.fault(0.5, None, server=5)
    for seconds in 2, 12:
        log.read(seconds, ZEROED, may_be_replacement=True, located_at=convert_time(1))
    log.update(13, server_seconds={5: 1})
    assert not log.checker.state.violations.by_address


@pytest.mark.parametrize("watermark_seconds", [12.5, 11])
@pytest.mark.parametrize(
    ("server", "fault_begin", "read_times", "expected"),
    [
        (5, 5, (2, 12), "violated"),
        (5, 5, (12,), "unobserved"),
        (3, 5, (2, 12), "violated"),
        (5, 0.5, (2, 12), "met"),
    ],
)
def test_move_after_a_wrong_read_adds_no_fault_that_excuses_it(
    watermark_seconds, server, fault_begin, read_times, expected
):
    """The copy moves to server 3. Only a fault from before `located_at` excuses its zeros."""
    log, fields = HealLog(), {"may_be_replacement": True, "located_at": convert_time(1)}
    log.write(1)
    log.fault(fault_begin, 9, server)
    for seconds in read_times:
        log.read(seconds, ZEROED, **fields)
    log.update(12.5, watermark_seconds=watermark_seconds)
    log.read(13, RIGHT[:2], SHORT, **fields)
    log.read(14, RIGHT, MOVED, **fields)
    log.finish()
    assert next(item.result for item in log.results if item.subject == ADDRESS) == expected


@pytest.mark.parametrize(
    ("fault_begin", "healed_at", "expected"),
    [(49, 53, []), (49.9, 53, []), (49.9, 70, ["not_read"]), (50.5, 53, ["unconfirmed"])],
)
def test_stored_block_that_is_first_read_while_a_wipe_begins(fault_begin, healed_at, expected):
    """A block that a read has opened counts only if it is violated or unobserved."""
    log = HealLog()
    log.set_state(1, [NEW])
    log.read(50, ZEROED)
    log.fault(fault_begin, 52, action="wipe_disk", begin_slack=0.4)
    log.read(healed_at, RIGHT)
    assert list(log.finish().get("sampled_writes", ())) == expected


def test_block_without_data_needs_no_copies():
    log = HealLog()
    log.set_state(0, [ZEROS])
    for seconds in 1, 20:
        log.read(seconds, (), LocatedExtent((), ExtentState.HOLE))
    assert log.finish() == {}


@pytest.mark.parametrize(("silent_server", "is_decided"), [(5, True), (2, False)])
def test_violation_waits_only_for_the_watermark_of_its_own_servers(silent_server, is_decided):
    log = HealLog()
    log.write(1)
    for seconds in 11.1, 11.2:
        log.read(seconds, STALE)
    log.update(20, server_seconds={silent_server: 9})
    expected = {"violated" if is_decided else "not_read": 1}
    assert log.finish(21, has_watermark=False) == {"sampled_writes": expected}


@pytest.mark.parametrize(("acknowledged_at", "expected"), [(29, "met"), (1, "not_read")])
def test_late_outcome_is_dated_at_its_acknowledgement(acknowledged_at, expected):
    log = HealLog()
    log.write(30)
    log.read(31, RIGHT, acknowledged_at=convert_time(acknowledged_at))
    assert log.finish() == {"sampled_writes": {expected: 1}}


@pytest.mark.parametrize(
    ("seconds", "summary", "expected"),
    [
        (2, MatchSummary(0, 4, 1.0), {"met": 3, "superseded": 1}),
        (12, MatchSummary(0, 4, 1.0), {"not_read": 4}),
        (2, MatchSummary(1, 4, 1.0), {"met": 2, "superseded": 1, "not_read": 1}),
        (2, MatchSummary(0, 4, 1.0, deferred=[100]), {"met": 2, "superseded": 1, "not_read": 1}),
        (2, MatchSummary(0, 4, 1.0, unsampled=[102]), {"met": 2}),
        (2, MatchSummary(0, 4, 0.0), {}),
    ],
)
def test_summary_meets_only_the_sampled_writes_that_it_covers_in_time(seconds, summary, expected):
    log = HealLog()
    for log_position, address in enumerate([100, 101, 102, 102]):
        log.write(1, address=address, log_position=log_position)
    for _ in range(2):
        log.observe(seconds, summary=summary)
    assert log.finish().get("sampled_writes", {}) == expected


def test_summary_meets_neither_a_listed_block_nor_an_unknown_write():
    log = HealLog()
    log.write(1, address=100, is_acknowledged=False)
    log.write(1)
    log.observe(2, [BlockObservation(ADDRESS, LOCATION, STALE)], summary=MatchSummary(0, 1, 1.0))
    assert list(log.checker.state.open_blocks) == [100, ADDRESS]
    assert log.finish() == {"sampled_writes": {"not_read": 2}}


def test_obligation_beyond_the_limit_is_unobserved(monkeypatch):
    monkeypatch.setattr(checker, "MAX_OBLIGATIONS", 0)
    log = HealLog()
    log.write(1)
    log.read(2, STALE)
    assert list(log.finish()["sampled_writes"]) == ["limit"]


def test_lost_history_gives_neither_a_violation_nor_a_met_obligation():
    log = HealLog()
    log.set_failure(UnobservedReason.HISTORY_LOST)
    log.write(1, address=100)
    log.write(1)
    log.observe(2, [BlockObservation(ADDRESS, LOCATION, STALE)], summary=MatchSummary(0, 1, 1.0))
    log.read(12, STALE)
    assert log.finish() == {"sampled_writes": {"history_lost": 2}}


def test_unread_copy_reopens_no_block_that_has_matched():
    log = HealLog()
    log.write(1)
    for seconds, contents in (2, RIGHT), (12, (UNREADABLE,) * 3), (13, RIGHT):
        log.read(seconds, contents)
    assert log.finish() == {"sampled_writes": {"met": 1}}


def test_unread_copy_reopens_no_block_whose_deadline_only_stalls_have_kept_open():
    log = HealLog()
    log.write(1)
    log.read(2, RIGHT)
    log.stall(3, 40)
    for seconds, contents in (41, UNREAD), (42, RIGHT):
        log.read(seconds, contents)
    assert log.finish() == {"sampled_writes": {"met": 1}}


def test_reads_that_known_faults_excuse_do_not_wait_for_the_watermark():
    log = HealLog()
    log.write(1)
    log.fault(0.5, 20)
    for seconds in range(21, 29):
        log.read(seconds, STALE)
    assert log.checker.state.open_blocks[ADDRESS].wrong_reads == []
