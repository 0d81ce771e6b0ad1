"""A client sends the bytes of one mix four times, and then only its content ID."""

import pytest

from stamphunt.model.records import RecordKind
from stamphunt.stamp.blocks import identify_bytes
from tests.judge.ordering.test_late_outcomes import drop_first_host, mix_versions
from tests.judge.ordering.test_ordered_judge import judge_log
from tests.support.ordering_logs import LAYOUT, ScriptedLog


@pytest.mark.parametrize("is_host_dropped", [False, True])
async def test_journaled_bytes_of_a_repeated_mix_are_not_lost(tmp_path, is_host_dropped):
    log = ScriptedLog()
    reader, writer = log.hosts
    old_stamp, new_stamp = writer.add_write(0, 0.01, 0.02), writer.plan_write(0)
    writer.add_record(RecordKind.WRITE_UNKNOWN, 0, new_stamp, 0.03, 0.04)
    log.ship_records(0.05)
    mix = mix_versions(0, old_stamp, new_stamp, 512)
    for begin in (0.1, 0.2, 0.3, 0.4):
        reader.add_read(0, 0, begin, begin + 0.01, data=mix)
    if is_host_dropped:
        drop_first_host(log)
    log.ship_records(11.5, 11.75, 12)
    log.add_control(RecordKind.GENERATION, 12.1)
    reader.add_read(0, identify_bytes(LAYOUT, 0, mix), 12.2, 12.21)
    judge = await judge_log(log, 13, tmp_path, "regular")
    assert (judge.violations, judge.ordered.counts.reads_assumed_mixed) == ([], 0)
