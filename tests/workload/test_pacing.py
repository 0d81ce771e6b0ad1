import random

import numpy as np
import pytest

from stamphunt.model.scenario import WorkloadSettings
from stamphunt.workload.pacing import ArrivalSchedule, list_duty_cycles


def list_arrivals(rate, host_index=0, **workload):
    """Plan 120 s, in steps of 1 s that each reach 6 s ahead."""
    cycles = list_duty_cycles(WorkloadSettings(**workload), host_index, origin=0.0)
    schedule = ArrivalSchedule(random.Random(1), rate, 0.01, cycles)
    times = [time for now in range(115) for time in schedule.take_group_times(now, now + 6)]
    assert times == sorted(times) and times[0] >= 0 and times[-1] < 120
    assert len(times) * schedule.group_size == pytest.approx(120 * rate, rel=0.05)
    return np.array(times)


@pytest.mark.parametrize("rate", [8, 5000])
def test_schedule_spreads_its_arrivals(rate):
    assert np.diff(list_arrivals(rate)).max() <= 1.5 * max(1 / rate, 0.01)


def test_schedule_skips_the_time_in_which_nothing_was_planned():
    schedule = ArrivalSchedule(random.Random(1), 100, 0.01, [])
    schedule.take_group_times(0, 6)
    assert min(schedule.take_group_times(60, 66)) >= 60


def test_hosts_burst_together_and_are_idle_in_turn():
    shape = {"burst_fraction": 0.25, "idle_fraction": 0.5, "idle_period": 4.0}
    first, second = (list_arrivals(100, host_index, **shape) for host_index in (0, 1))
    assert (np.concatenate((first, second)) % 1).max() < 0.25
    assert (first % 4).max() < 2 <= (second % 4).min()
