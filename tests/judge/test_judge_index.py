"""The sorted index against a dictionary, and the judge's files."""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from stamphunt.judge import sorted_runs
from stamphunt.judge.block_index import sorted_index
from stamphunt.judge.block_index.files import CorruptFileError, IndexDirectory
from stamphunt.judge.judge import Judge
from stamphunt.judge.rule import heap
from stamphunt.model.records import RecordKind
from tests.support.judge_histories import LAYOUT, MODELS, History, get_legal_stamps


@pytest.mark.parametrize("has_executor", [False, True])
@pytest.mark.parametrize("seed", range(6))
def test_sorted_index_equals_a_dictionary(seed, has_executor, tmp_path, monkeypatch):
    monkeypatch.setattr(sorted_runs, "MERGE_STEP_ROWS", 256)
    monkeypatch.setattr(sorted_index, "SEGMENT_ROWS", 700)
    monkeypatch.setattr(sorted_index, "MAX_UNSAVED_ROWS", 100)
    rng, key_limit = random.Random(seed), 6000
    index, expected = sorted_index.SortedIndex(IndexDirectory(tmp_path), 3), {}
    executor = ThreadPoolExecutor(1)
    if has_executor:
        index.set_executor(executor)
    for generation in range(80):
        keys = sorted(rng.sample(range(key_limit), rng.choice([1, 30, 400])))
        for key in keys:
            row_count = rng.choices([1, 5, 300], [200, 20, 1])[0]
            expected[key] = [[key, rng.getrandbits(60), generation] for _ in range(row_count)]
        index.add_rows(np.array([row for key in keys for row in expected[key]]))
        for _ in range(rng.randrange(30)):
            if has_executor:
                executor.submit(int).result()  # only the last step overlaps the searches
            index.advance_merge()

        keys = sorted(rng.sample(range(key_limit), rng.choice([1, 500])))
        rows = sorted(index.find_rows(np.array(keys)).tolist(), key=lambda row: row[0])
        assert rows == [row for key in keys for row in expected.get(key, [])]

        bounds = sorted(rng.sample(range(key_limit), 6))
        starts, ends = bounds[0::2], bounds[1::2]
        minimum, limit = rng.randint(0, generation), rng.choice([0, 1, 50, key_limit])
        matching = [
            key
            for start, end in zip(starts, ends, strict=True)
            for key in range(start, end)
            if key in expected and expected[key][0][2] >= minimum
        ]
        found = index.scan_keys(np.array(starts), np.array(ends), minimum, limit)
        assert found.tolist() == matching[:limit]

        end = index.find_scan_end(starts[0], 20)
        assert end > starts[0]
        assert sum(starts[0] < key < end for key in expected) <= 20 * index.run_count
        assert end == sorted_runs.NO_KEY or end in expected
    assert index.run_count < 20


def test_error_of_a_merge_step_on_an_executor_reaches_the_caller(tmp_path):
    index = sorted_index.SortedIndex(IndexDirectory(tmp_path / "index"), 3)
    for start in range(sorted_runs.MERGE_RATIO):
        index.add_rows((start * 30_000 + np.arange(30_000)).reshape(-1, 3))
    shutil.rmtree(tmp_path / "index")
    with ThreadPoolExecutor(1) as executor, pytest.raises(FileNotFoundError):
        index.set_executor(executor)
        for _ in range(10):
            index.advance_merge()
            executor.submit(int).result()


def write_blocks(judge, history, start, count):
    for address in range(start, start + count, 100):
        stamp = history.write(RecordKind.WRITE_ACKNOWLEDGED, address=address, count=100)
    judge.apply(history.get_records()[judge.position :])
    return stamp


def test_checkpoints_share_files_and_obsolete_files_are_deleted(tmp_path):
    directory, history = tmp_path / "index", History()
    judge = Judge(LAYOUT, "regular", directory, cache_blocks=10_000)
    write_blocks(judge, history, 0, 200_000)
    first = judge.write_checkpoint()
    write_blocks(judge, history, 500_000, 100)
    second = judge.write_checkpoint()
    assert sum(path.stat().st_size for path in set(second) - set(first)) < 100_000
    assert sum(path.stat().st_size for path in second) > 200_000 * 24

    for _ in range(12):
        stamp = write_blocks(judge, history, 0, 200_000)
    assert all(path.exists() for path in second)
    for _ in range(30):
        paths = judge.write_checkpoint()
    assert set(directory.iterdir()) == set(paths)

    copy = shutil.copytree(directory, tmp_path / "copy")
    restored = Judge.restore(LAYOUT, "regular", copy, [copy / path.name for path in paths])
    assert (restored.position, restored.counts) == (judge.position, judge.counts)
    assert get_legal_stamps(restored, 199_999) == [stamp]


@pytest.mark.parametrize("damage", ["flip", "version", "truncate", "delete", "consistency"])
@pytest.mark.parametrize("file_index", [0, -1])
def test_restore_rejects_damaged_checkpoints(tmp_path, damage, file_index):
    judge = Judge(LAYOUT, "regular", tmp_path)
    write_blocks(judge, History(), 0, 1000)
    paths = judge.write_checkpoint()
    data = bytearray(paths[file_index].read_bytes())
    if damage in ("flip", "version"):
        data[len(data) // 2 if damage == "flip" else 8] ^= 2
    paths[file_index].write_bytes(data[:0] if damage == "truncate" else data)
    if damage == "delete":
        paths.pop(file_index)
    consistency = "linearizable" if damage == "consistency" else "regular"
    with pytest.raises(CorruptFileError):
        Judge.restore(LAYOUT, consistency, tmp_path, paths)


def test_wiped_directory_raises_os_error(tmp_path):
    judge = Judge(LAYOUT, "regular", tmp_path / "index", cache_blocks=1000)
    shutil.rmtree(tmp_path / "index")
    with pytest.raises(FileNotFoundError):
        write_blocks(judge, History(), 0, 200_000)


@pytest.mark.parametrize("consistency", MODELS)
def test_state_of_a_block_that_is_never_idle_stays_bounded(consistency):
    history = History()
    write, read = history.write(), history.begin_read()
    for _ in range(5000):
        next_write, next_read = history.write(), history.begin_read()
        history.end_read(read, write)
        history.append(RecordKind.WRITE_ACKNOWLEDGED, write)
        write, read = next_write, next_read
    judge, violations = history.judge(consistency)
    assert violations == []
    assert judge._state.heap[heap.NODE_COUNT] < 12
