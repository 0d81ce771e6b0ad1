"""A judge that is restored for one address, as `explain` does on a saved run."""

import numpy as np
import pytest

from stamphunt.judge import sorted_runs
from stamphunt.judge.block_index import sorted_index
from stamphunt.judge.block_index.files import CorruptFileError
from stamphunt.judge.block_index.segment import IndexSegment
from stamphunt.judge.judge import Judge
from stamphunt.model.records import RecordKind
from tests.support.judge_histories import LAYOUT, History, get_legal_stamps

FIRST_KEY_OFFSET = 48


def test_few_segments_are_verified_and_damage_never_changes_the_answer(tmp_path, monkeypatch):
    monkeypatch.setattr(sorted_runs, "MERGE_STEP_ROWS", 8)
    monkeypatch.setattr(sorted_index, "SEGMENT_ROWS", 8)
    judge, history = Judge(LAYOUT, "regular", tmp_path), History()
    for addresses in np.random.default_rng(1).integers(400, size=(5, 40)).tolist():
        for address in addresses:
            history.write(RecordKind.WRITE_ACKNOWLEDGED, address=address)
        judge.apply(history.get_records()[judge.position :])
        for _ in range(40):
            paths = judge.write_checkpoint()
    expected = [get_legal_stamps(judge, address) for address in range(401)]
    assert len(paths) > 12

    def restore_stamps(address):
        restored = Judge.restore(LAYOUT, "regular", tmp_path, paths, only_address=address)
        return get_legal_stamps(restored, address)

    opened_paths, open_segment = set(), IndexSegment.open
    monkeypatch.setattr(
        IndexSegment, "open", lambda path: opened_paths.add(path) or open_segment(path)
    )
    for address, stamps in enumerate(expected):
        opened_paths.clear()
        assert restore_stamps(address) == stamps
        assert len(opened_paths) <= 4

    for path in paths[:-1]:
        data, address = path.read_bytes(), open_segment(path).first_key
        damaged_key = (1 << 40).to_bytes(8, "little")
        path.write_bytes(data[:FIRST_KEY_OFFSET] + damaged_key + data[FIRST_KEY_OFFSET + 8 :])
        with pytest.raises(CorruptFileError):
            restore_stamps(address)
        path.write_bytes(data)
