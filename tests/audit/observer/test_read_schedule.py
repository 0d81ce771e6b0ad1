"""When the observer reads a block that the rule has open. It is written at 1 s, and due at 11 s."""

from stamphunt.audit.observer.schedule import ReadSchedule
from stamphunt.judge.heal.records import BlockObservation
from stamphunt.model.content import UNREADABLE
from tests.support.heal_logs import ADDRESS, LOCATION, NEW, OLD, HealLog, convert_time

STEP_SECONDS = 0.2
STALE = NEW, NEW, OLD


def create_schedule():
    log = HealLog()
    log.write(1)
    log.read(1.2, STALE)
    return log, ReadSchedule(log.checker, round(STEP_SECONDS * 1e9))


def list_read_times(schedule, start, end, contents=STALE):
    times = []
    for step in range(round(start / STEP_SECONDS), round(end / STEP_SECONDS)):
        now = convert_time(step * STEP_SECONDS)
        schedule.update_faults()
        for watch in schedule.take_due_watches(now, now):
            schedule.record_read(watch, BlockObservation(ADDRESS, LOCATION, contents), now, False)
            watch.busy_until = 0
            times.append(round(step * STEP_SECONDS, 1))
    return times


def test_new_observer_reads_an_open_obligation_with_a_backoff_and_at_its_deadline():
    _, schedule = create_schedule()
    times = list_read_times(schedule, 3, 11.2)
    assert (times[0], times[-1]) == (3, 11) and len(times) < 8


def test_block_is_not_read_during_a_fault_but_at_its_end_and_at_the_new_deadline():
    log, schedule = create_schedule()
    list_read_times(schedule, 1.4, 2)
    log.fault(2, None)
    assert list_read_times(schedule, 2, 9) == []
    log.fault(2, 9)
    times = list_read_times(schedule, 9, 19.2)
    assert (times[0], times[-1]) == (9, 19)


def test_block_is_read_at_its_earliest_deadline_while_the_end_of_a_fault_may_be_unknown():
    log, schedule = create_schedule()
    list_read_times(schedule, 1.4, 2)
    log.fault(2, None)
    assert list_read_times(schedule, 2, 12.6) == [12, 12.2, 12.4]


def test_stamp_of_an_intent_is_no_match_once_the_rule_has_rejected_it():
    _, schedule = create_schedule()
    watch = schedule.add_write(ADDRESS, convert_time(1), OLD)
    found = BlockObservation(ADDRESS, LOCATION, (OLD,) * 3)
    schedule.record_read(watch, found, convert_time(2), True)
    assert schedule.take_due_watches(convert_time(3), convert_time(1)) == []
    assert schedule.take_due_watches(convert_time(4), convert_time(3)) == [watch]
    assert watch.stamp is None


def test_flood_of_wrong_blocks_is_read_at_a_bounded_rate_and_sampled():
    _, schedule = create_schedule()
    for address in range(100, 20_000):
        schedule.add_write(address, convert_time(1), NEW)
    times = (convert_time(20 + step / 100) for step in range(100))
    assert 1500 < sum(len(schedule.take_due_watches(now, 0)) for now in times) < 2600
    assert schedule.compute_missed_fraction() < 0.1


def test_overdue_block_that_only_lacks_a_read_is_retried_with_an_exponential_backoff():
    log, unread = HealLog(), (NEW, NEW, UNREADABLE)
    log.write(1)
    log.read(1.2, unread)
    schedule = ReadSchedule(log.checker, round(STEP_SECONDS * 1e9))
    times = list_read_times(schedule, 1.4, 60, unread)
    assert 11 in times
    assert len([time for time in times if time > 15]) <= 3
    assert times[-1] > 20


def test_block_that_the_rule_opens_after_the_first_pass_is_read():
    log = HealLog()
    schedule = ReadSchedule(log.checker, round(STEP_SECONDS * 1e9))
    assert list_read_times(schedule, 0.2, 1) == []
    log.write(1)
    log.read(1.2, STALE)
    assert list_read_times(schedule, 1.4, 1.6) == [1.4]


def test_block_that_a_replay_opens_is_read():
    log, (replay, _) = HealLog(), create_schedule()
    schedule = ReadSchedule(log.checker, round(STEP_SECONDS * 1e9))
    assert list_read_times(schedule, 0.2, 1) == []
    log.checker.replace_state(replay.checker.state)
    assert list_read_times(schedule, 1.4, 1.6) == [1.4]


def test_queued_block_precedes_the_backlog_once_the_rule_has_a_suspect():
    log = HealLog()
    schedule = ReadSchedule(log.checker, round(STEP_SECONDS * 1e9))
    for address in [*range(ADDRESS + 1, ADDRESS + 5000), ADDRESS]:
        schedule.add_write(address, convert_time(1), NEW)
    assert ADDRESS not in [item.address for item in schedule.take_due_watches(convert_time(2), 0)]
    log.write(1)
    log.read(2.2, STALE)
    assert schedule.take_due_watches(convert_time(2.4), 0)[0].address == ADDRESS


def test_matched_block_is_read_again_if_a_slower_pass_finds_it_wrong_before_the_rule_does():
    _, schedule = create_schedule()
    watch = schedule.add_write(ADDRESS, convert_time(1), NEW)
    found = BlockObservation(ADDRESS, LOCATION, (NEW,) * 3)
    schedule.record_read(watch, found, convert_time(2), True)
    assert schedule.take_due_watches(convert_time(3), convert_time(1)) == []
    schedule.record_read(watch, BlockObservation(ADDRESS, LOCATION, STALE), convert_time(3), False)
    assert schedule.take_due_watches(convert_time(4), convert_time(1)) == [watch]


def test_each_faulty_server_adds_some_writes_to_a_full_sample_in_each_fault():
    log, schedule = create_schedule()
    counts = []
    for begin in 2, 4:
        log.fault(begin, None)
        schedule.update_faults()
        counts.append(sum(schedule.take_server_quota([0, 1, 2]) for _ in range(100)))
        assert not schedule.take_server_quota([0, 1, 3])
        log.fault(begin, begin + 1)
        schedule.update_faults()
    assert counts == [16, 16]


def test_lag_of_the_judge_delays_repeated_reads_but_not_the_one_at_the_deadline():
    (_, regular), (_, lagging) = create_schedule(), create_schedule()
    lagging.lag = 5 * 10**9
    regular_times, times = (list_read_times(item, 1.4, 11.2) for item in (regular, lagging))
    assert times[1] > 3 > regular_times[3] and times[-1] == 11
