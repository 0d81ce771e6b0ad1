"""Server 2 is down from 1 s to 5 s, so its heal is due at 15 s. A script ends at 2 s."""

import pytest

from stamphunt.judge.files.entries import ScriptEntry
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.heal.reports import build_report, list_open_scripts
from stamphunt.judge.heal.scripts import CopyState, ScriptComparisons, ScriptRead
from tests.support.heal_logs import HealLog, convert_time

ENTRY = ScriptEntry(ScriptId(1, 2, 0), 0, 0)
RIGHT, UNREAD, WRONG, MISSING, UNDECIDED, REPORTED, ABANDONED = CopyState


def compare_script(log, seconds, state, servers=(0, 1, 2), entry=None, match_count=0):
    read = ScriptRead(ENTRY.script_id, state, servers, seconds, 2, entry)
    origins = (convert_time(0),) * 2
    log.apply_record(ScriptComparisons(log.get_instant(seconds), origins, [read], match_count))


def create_log(first_state=WRONG, servers=(0, 1, 2)):
    """The server's blocks are right."""
    log = HealLog()
    log.fault(1, None)
    compare_script(log, 3, first_state, servers, ENTRY)
    log.fault(1, 5)
    log.observe(5.5, server_samples={2: 10})
    return log


@pytest.mark.parametrize("first_state", [WRONG, UNREAD])
@pytest.mark.parametrize(
    ("seconds", "state", "expected"),
    [
        (15.4, RIGHT, "met"),
        (15.6, RIGHT, "not_read"),
        (14, WRONG, "not_read"),
        (16, ABANDONED, "not_read"),
        (16, REPORTED, "violated"),
    ],
)
def test_heal_has_the_result_of_a_script_that_its_server_missed(
    first_state, seconds, state, expected
):
    log = create_log(first_state)
    compare_script(log, seconds, state)
    assert log.finish() == {"heals": {expected: 1}, "scripted_copies": {expected: 1}}


@pytest.mark.parametrize(("seconds", "expected"), [(12.4, "met"), (12.6, "not_read")])
def test_fault_of_another_server_does_not_extend_the_window(seconds, expected):
    log = create_log(servers=(0, 1, 3))
    compare_script(log, seconds, RIGHT, (0, 1, 3))
    assert log.finish() == {"heals": {"met": 1}, "scripted_copies": {expected: 1}}


@pytest.mark.parametrize(("seconds", "expected"), [(15.4, "met"), (15.6, "fault_on_other_server")])
def test_unlisted_copy_has_the_deadline_of_any_earlier_fault(seconds, expected):
    log = create_log(MISSING, (0, 1))
    compare_script(log, seconds, RIGHT, (0, 1))
    assert log.finish()["scripted_copies"] == {expected: 1}


def test_script_that_an_unknown_step_can_explain_does_not_fall_due():
    log = create_log(UNDECIDED)
    compare_script(log, 40, RIGHT)
    assert log.finish() == {"heals": {"met": 1}, "scripted_copies": {"superseded": 1}}


def test_open_script_stays_in_the_state_for_a_successor():
    log = create_log()
    log.update(100)
    assert list_open_scripts(log.checker)[1] == [ENTRY]
    assert build_report(log.checker).open_fault_ids and not build_report(log.checker).is_settled
    compare_script(log, 101, RIGHT)
    assert list_open_scripts(log.checker)[1] == []


def test_repeated_message_counts_once():
    log = HealLog()
    for _ in range(2):
        compare_script(log, 3, RIGHT, entry=ENTRY, match_count=5)
    assert log.finish() == {"scripted_copies": {"met": 6}}
