"""What the begin of the observation period decides: earlier faults, and the limit on stalls."""

import pytest

from tests.support.heal_logs import NEW, OLD, HealLog

RIGHT, STALE = (NEW, NEW, NEW), (NEW, NEW, OLD)


@pytest.mark.parametrize(
    ("reads", "expected"),
    [
        ([(109, RIGHT)], "met"),
        ([(110.1, STALE), (112, RIGHT)], "violated"),
        ([(112, RIGHT)], "not_read"),
    ],
)
def test_fault_of_the_prefill_is_due_a_window_after_the_prefill(reads, expected):
    log = HealLog(is_open=False)
    log.fault(1, 5)
    log.apply_period(100, is_open=True)
    log.set_state(0, [NEW])
    log.observe(100.5, server_samples={2: 10})
    for seconds, contents in [(101, STALE), *reads]:
        log.read(seconds, contents)
    assert log.finish()["heals"] == {expected: 1}


@pytest.mark.parametrize(
    ("limit", "stall_seconds", "expected"),
    [(0.5, 10, "met"), (0.5, 11, "stalled"), (0.9, 80, "met"), (0.05, 2, "stalled")],
)
def test_heal_beyond_max_stall_fraction_is_unobserved(limit, stall_seconds, expected):
    log = HealLog(is_open=False)
    log.apply_period(0, is_open=True, max_stall_fraction=limit)
    log.write(1)
    log.read(2, STALE)
    log.stall(3, 3 + stall_seconds)
    log.read(10 + stall_seconds, RIGHT)
    assert log.finish()["sampled_writes"] == {expected: 1}
