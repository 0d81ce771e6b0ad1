"""Reads of a host that cannot reach the reference clock, and returns later."""

from types import SimpleNamespace

import pytest

from stamphunt.coordinator.load_recorder import count_bounds
from stamphunt.findings.verdict import decide_verdict
from stamphunt.model.evidence import BoundCounts
from stamphunt.model.findings import FindingKind
from stamphunt.model.records import RecordKind
from tests.coordinator.test_verdict import SPEC, change_part
from tests.judge.ordering.test_ordered_judge import judge_log, list_violations
from tests.support.ordering_logs import ScriptedLog


async def check_stale_read(directory, outage_seconds, drift_ppm=0):
    log = ScriptedLog()
    writer, reader = log.hosts
    writer.add_write(5, 1.0, 1.01)
    writer.ship_records(1.25)
    if outage_seconds > 10:
        log.add_control(RecordKind.HOST_DROPPED, 10.0, 1)
        writer.ship_records(11.0)
    reader.add_read(5, 0, 1.2, 1.21)
    reader.shift_clock(outage_seconds * drift_ppm / 1e6)
    judge = await judge_log(log, outage_seconds, directory)
    assert list_violations(judge) == [(FindingKind.LOST_WRITE, 5, 0)]


@pytest.mark.parametrize("drift_ppm", [-150, 0, 150])
@pytest.mark.parametrize("outage_seconds", [3.2, 119.0])
async def test_stale_read_of_a_disconnected_host_is_reported(tmp_path, outage_seconds, drift_ppm):
    await check_stale_read(tmp_path, outage_seconds, drift_ppm)


async def test_read_during_a_long_disconnection_is_unobserved(tmp_path):
    """A stale read gives the log of a timely one on a clock that ran ahead, and then froze."""
    judges = []
    for lead_seconds in 0.0, 0.75:
        log = ScriptedLog()
        writer, reader = log.hosts
        writer.add_write(5, 1.0, 1.01)
        writer.ship_records(1.25)
        log.add_control(RecordKind.HOST_DROPPED, 10.0, 1)
        writer.ship_records(11.0)
        reader.shift_clock(lead_seconds)
        reader.add_read(5, 0, 1.2 - lead_seconds, 1.21 - lead_seconds)
        reader.shift_clock(-lead_seconds)
        judges.append(await judge_log(log, 121.0, tmp_path / str(lead_seconds)))
    assert judges[0].log.tobytes() == judges[1].log.tobytes()
    for judge in judges:
        assert judge.violations == []
        bounds = count_bounds([SimpleNamespace(ordering=judge.ordered.get_ordering_status())])
        outcome, reasons = decide_verdict(SPEC, change_part("history", bounds=bounds))
        assert outcome == "pass"
        assert reasons[1].startswith("the order of 1 of 2 block calls is unobserved")
    beyond_limit = change_part("history", bounds=bounds + BoundCounts(wide=1))
    assert decide_verdict(SPEC, beyond_limit)[0] == "inconclusive"


@pytest.mark.parametrize("is_step_first", [False, True])
@pytest.mark.parametrize("step_seconds", [-0.5, -0.01, 0.01, 0.5])
@pytest.mark.parametrize("outage_seconds", [3.2, 119.0])
async def test_clock_step_of_a_disconnected_host_causes_no_finding(
    tmp_path, outage_seconds, step_seconds, is_step_first
):
    log = ScriptedLog()
    writer, reader = log.hosts
    stamp = writer.add_write(5, 1.0, 1.001)
    writer.ship_records(1.25)
    reader.shift_clock(step_seconds * is_step_first)
    reader.add_read(5, stamp, 1.0001, 1.0008)
    reader.add_read(5, 0, 1.0002, 1.0009)
    reader.shift_clock(step_seconds * (not is_step_first))
    assert (await judge_log(log, outage_seconds, tmp_path)).violations == []
