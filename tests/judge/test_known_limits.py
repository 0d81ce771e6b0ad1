"""Open defects of the judge. Each test states the right behavior."""

import pytest

from stamphunt.model.records import RecordKind
from tests.judge.ordering.test_ordered_judge import judge_log
from tests.support.judge_histories import History, get_legal_stamps
from tests.support.ordering_logs import ScriptedLog


def mark_open_defect(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_defect("estimated bounds assume that a clock does not step and step back")
async def test_clock_that_steps_and_steps_back_causes_no_finding(tmp_path):
    log = ScriptedLog()
    writer, reader = log.hosts
    writer.add_write(0, 0.1, 0.11)
    step_seconds = 0.1  # the read really runs from 0.05 s to 0.06 s
    reader.add_read(0, 0, 0.05 + step_seconds, 0.06 + step_seconds)
    assert (await judge_log(log, 0.25, tmp_path)).violations == []


@mark_open_defect("the write fence of a write that a read returned retires its predecessors")
def test_refusal_after_the_write_fence_restores_the_old_content():
    history = History()
    old, refused = history.write(RecordKind.WRITE_ACKNOWLEDGED), history.write()
    history.read(refused)
    for kind in (RecordKind.WRITE_UNKNOWN, RecordKind.WRITE_FENCED, RecordKind.WRITE_REFUSED):
        history.append(kind, refused)
    assert get_legal_stamps(history.judge("linearizable")[0]) == [old]


@mark_open_defect("a version is retired together with the open write that expired it")
def test_refusal_of_a_retired_write_restores_a_concurrent_write():
    history = History()
    refused, concurrent = history.write(), history.write()
    history.read(refused)
    later = history.write()
    history.append(RecordKind.WRITE_ACKNOWLEDGED, concurrent)
    history.read(refused)
    history.append(RecordKind.WRITE_ACKNOWLEDGED, later)
    history.append(RecordKind.WRITE_REFUSED, refused)
    assert get_legal_stamps(history.judge("linearizable")[0]) == [concurrent, later]
