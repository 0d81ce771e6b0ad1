"""The schedule of an incremental audit."""

import pytest

from stamphunt.model.layout import Layout
from stamphunt.model.scenario import AuditSettings, Contract, Scenario
from stamphunt.model.verification import plan_for_disks


def create_plan(mode, scan_seconds=1, file_count=256, duration=3600.0, **contract):
    """One disk reads the three copies and the read-back in `scan_seconds`."""
    layout = Layout(1, 4096, file_count, scan_seconds, scan_seconds, 8, 1)
    audit = AuditSettings(mode=mode, scan_rate=4 * 4096 * file_count)
    scenario = Scenario(duration=duration, audit=audit)
    return plan_for_disks(scenario, layout, Contract(heal_window=30.0, **contract), 1)


def test_default_is_incremental_only_beyond_ten_minutes():
    assert create_plan("auto", 600) is None and create_plan("auto", 601)
    assert create_plan("incremental") and create_plan("full", 10**6) is None
    assert create_plan("incremental", file_count=1) is None
    assert create_plan("incremental", compare_replicas=False) is None


@pytest.mark.parametrize("file_count", [2, 7, 256, 100_000])
@pytest.mark.parametrize("duration", [3.0, 3600.0, 259_200.0])
def test_each_file_is_read_only_before_its_scan_and_some_stay_writable(file_count, duration):
    plan = create_plan("incremental", 5000, file_count, duration)
    assert plan.count_read_only_files(0.39 * duration) == 0
    assert 0 < plan.count_read_only_files(2 * duration) == plan.file_count < file_count
    for index in range(0, plan.file_count, 1 + file_count // 500):
        assert plan.count_read_only_files(plan.get_scan_time(index)) > index
        assert plan.get_scan_time(index) < duration
    assert plan.get_last_damage_time(duration) < plan.get_last_damage_time(0) == plan.begin_seconds
