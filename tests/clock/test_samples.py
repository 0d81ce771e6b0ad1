import math

import pytest

from stamphunt.clock.samples import ClockSample, ClockSamples
from stamphunt.model.fault_log import Instant


def convert_time(local_time, second_reference_seconds, second_epoch=1):
    """The samples are at the local times 10 and 310, with round trips of 2 ms."""
    samples = ClockSamples(Instant(0, 0))
    samples.add_sample(ClockSample(9.999, 10.001, Instant(1000 * 10**9, 1)))
    second = Instant(second_reference_seconds * 10**9, second_epoch)
    samples.add_sample(ClockSample(309.999, 310.001, second))
    bounds = samples.convert_time(local_time)
    return bounds.earliest.time / 1e9, bounds.latest.time / 1e9


def test_time_within_a_long_gap_is_estimated_with_a_margin_for_drift():
    earliest, latest = convert_time(110.0, 1300)
    assert 1099.6 < earliest < 1099.7 < 1100.3 < latest < 1100.4


@pytest.mark.parametrize(("seconds", "epoch"), [(1298, 1), (1302, 1), (1300, 2)])
def test_freeze_step_or_new_epoch_leaves_the_causal_bounds(seconds, epoch):
    assert convert_time(110.0, seconds, epoch) == (1000, seconds)


@pytest.mark.parametrize("local_time", [-math.inf, 5.0, 9.9989])
def test_time_before_all_samples_has_the_first_instant_as_its_lower_bound(local_time):
    assert convert_time(local_time, 1300) == (0, 1000)
