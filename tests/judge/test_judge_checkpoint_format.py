"""A checkpoint that the first release wrote, with open operations. Never regenerate it."""

import shutil
from pathlib import Path

import numpy as np

from stamphunt.judge.block_index.outcomes import OutcomeIndex
from stamphunt.judge.judge import Judge
from tests.judge.test_judge_properties import describe_judge
from tests.support.judge_histories import LAYOUT

BLOCK_COUNT = 60


def test_format_1_checkpoint_continues_like_a_replay(tmp_path, monkeypatch):
    directory = shutil.copytree(Path(__file__).parent / "checkpoint-format-1", tmp_path / "index")
    records = np.load(directory / "records.npy")
    paths = [*directory.glob("*.segment"), *directory.glob("*.manifest")]
    judge = Judge.restore(LAYOUT, "linearizable", directory, paths)
    assert (judge.position, judge.get_unsettled_writers().tolist()) == (600, [3, 5, 6])

    expected_judge = Judge(LAYOUT, "linearizable", None)
    with monkeypatch.context() as patch:  # that release had no index of predecessors
        patch.setattr(OutcomeIndex, "add_predecessor", lambda *_: None)
        expected_judge.apply(records[: judge.position])
    assert describe_judge(judge, BLOCK_COUNT) == describe_judge(expected_judge, BLOCK_COUNT)
    events = judge.apply(records[600:1000])
    # This checkpoint has segments of both formats.
    judge = Judge.restore(LAYOUT, "linearizable", directory, judge.write_checkpoint())
    events += judge.apply(records[1000:])
    assert events == expected_judge.apply(records[600:])
    assert len(events) > 5
    assert describe_judge(judge, BLOCK_COUNT) == describe_judge(expected_judge, BLOCK_COUNT)
