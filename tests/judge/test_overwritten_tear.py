"""Reads return a mix with a killed client's write, which is overwritten before its fence."""

import pytest

from stamphunt.model.findings import FindingKind
from stamphunt.model.records import RecordKind
from tests.judge.test_judge_cases import ACKNOWLEDGED, mix_blocks
from tests.support.judge_histories import History

KILLED_WRITER = 5


@pytest.mark.parametrize("is_killed", [False, True])
def test_overwritten_mix_has_the_same_verdict_as_with_a_surviving_client(is_killed):
    """The store cannot tell these histories apart: in both, the call runs until the overwrite."""
    history = History()
    old, new = history.write(ACKNOWLEDGED), history.write(writer=KILLED_WRITER)
    if is_killed:
        history.append_control(RecordKind.WRITER_CLOSED, content=KILLED_WRITER)
    for _ in range(3):
        history.read(mix_blocks(new, old, 512))
    latest = history.write()
    if not is_killed:
        history.append(ACKNOWLEDGED, new)
    history.append(ACKNOWLEDGED, latest)
    history.append_control(RecordKind.WRITER_FENCED, content=KILLED_WRITER)
    history.read(latest)
    assert history.get_kinds("regular") == []
    assert history.get_kinds("linearizable") == [FindingKind.TORN_BLOCK]
