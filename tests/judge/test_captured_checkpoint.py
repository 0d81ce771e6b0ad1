import numpy as np

from stamphunt.judge.judge import Judge
from stamphunt.model.records import RecordKind
from tests.support.judge_histories import LAYOUT, History


def test_captured_checkpoint_is_unaffected_by_later_records(tmp_path):
    history, judge = History(), Judge(LAYOUT, "linearizable", tmp_path)
    unknown = history.write(RecordKind.WRITE_UNKNOWN)
    judge.apply(records := history.get_records())
    captured = judge.capture_checkpoint()
    history.read(unknown)
    history.write(address=1)
    judge.apply(later := history.get_records()[len(records) :])

    restored = Judge.restore(LAYOUT, "linearizable", tmp_path, captured.write_manifest())
    addresses = np.array([0, 1])
    assert restored.get_block_states(addresses).stamps.tolist() == [0, unknown, 0]
    assert restored.apply(later) == []
    assert restored.get_block_states(addresses).get_stamps(0) == [unknown]
    assert restored.counts == judge.counts
