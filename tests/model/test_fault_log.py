from msgspec import msgpack, structs

from stamphunt.model.fault_log import (
    FaultInterval,
    FaultTable,
    FaultUpdate,
    FaultWatermark,
    Instant,
    TimeBounds,
)


def create_bounds(earliest, latest):
    return TimeBounds(Instant(earliest, 1), Instant(latest, 1))


def create_fault(fault_id, begin, end=None, servers=(0,), action="kill"):
    bounds = create_bounds(*begin), end and create_bounds(*end)
    return FaultInterval(fault_id, action, "server", 0, servers, (), 10.0, *bounds)


def apply_update(table, created_at, *intervals, is_first=False, **watermark):
    update = FaultUpdate(
        Instant(created_at, 1), list(intervals), FaultWatermark(**watermark), is_first
    )
    return table.apply_update(msgpack.decode(msgpack.encode(update), type=FaultUpdate))


def test_resent_update_does_not_reopen_a_fault():
    table, opened, ended = (
        FaultTable(),
        create_fault("a", (1, 2)),
        create_fault("a", (1, 2), (5, 6)),
    )
    assert apply_update(table, 3, opened, time=2) == [opened]
    assert apply_update(table, 7, ended, time=6) == [ended]
    table = msgpack.decode(msgpack.encode(table), type=FaultTable)
    assert apply_update(table, 3, opened, time=2) == []
    assert apply_update(table, 7, ended, time=6) == []
    assert table.get_watermark([0]) == 6
    assert apply_update(table, 9, opened, is_first=True) == []
    assert not table.open_faults


def test_first_update_of_a_coordinator_ends_the_faults_that_it_does_not_know():
    table = FaultTable()
    apply_update(table, 3, create_fault("saved", (2, 3)), create_fault("unsaved", (1, 2)))
    assert apply_update(table, 9, create_fault("saved", (0, 9)), is_first=True) == [
        create_fault("saved", (2, 9)),
        create_fault("unsaved", (1, 2), (1, 9)),
    ]
    assert list(table.open_faults) == ["saved"]


def test_successor_does_not_widen_the_begin_of_a_confirmed_fault():
    table = FaultTable()
    apply_update(table, 3, structs.replace(create_fault("a", (2, 3)), confirmed=True))
    assert apply_update(table, 9, create_fault("a", (0, 9)), is_first=True) == [
        create_fault("a", (2, 3))
    ]


def test_fault_whose_end_a_successor_cannot_bound_ends_after_its_known_begin():
    table = FaultTable()
    apply_update(table, 6, create_fault("a", (5, 6)))
    assert apply_update(table, 9, create_fault("a", (0, 9), (0, 9)), is_first=True) == [
        create_fault("a", (5, 9), (5, 9))
    ]


def test_stall_is_returned_each_time_that_it_grows():
    table = FaultTable()
    for end in (2, 3):
        stall = create_fault("a", (1, 1), (end, end), action="stall")
        assert apply_update(table, end, stall) == [stall]


def test_silent_machine_and_open_fault_delay_only_the_watermark_of_their_servers():
    table = FaultTable()
    faults = create_fault("a", (1, 2), servers=(4,)), create_fault("b", (1, 2), servers=())
    apply_update(table, 30, *faults, time=29, end_time=20, server_times={7: 25})
    watermarks = [table.get_watermark(item) for item in ([1, 2, 3], [3, 4], [3, 7], None)]
    assert watermarks == [29, 20, 25, 20]
    apply_update(table, 31, create_fault("c", (3, 4), servers=None), time=30, end_time=21)
    assert table.get_watermark([1, 2, 3]) == 21
