"""Any machine makes the result files again from the metadata store."""

import random

import pytest

from stamphunt.coordinator.shared_files import LOG_FILES, RESULT_FILES, SharedFiles
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import FAULTS_FILE, FINDINGS_FILE, VERDICT_FILE
from tests.support.memory_store import MemoryStore
from tests.support.nodes import create_spec


@pytest.fixture(autouse=True)
def use_small_chunks(monkeypatch):
    monkeypatch.setattr("stamphunt.coordinator.shared_files._CHUNK_BYTES", 16)


def create_machines(directory, store):
    for name in "first", "second":
        (directory / name).mkdir()
        yield SharedFiles(create_spec([]), store, directory / name)


def append_bytes(path, data):
    with path.open("ab") as stream:
        stream.write(data)


def is_log(name):
    return name in LOG_FILES


async def test_log_survives_alternating_coordinators_that_leave_unshared_bytes(tmp_path):
    generator, expected = random.Random(1), b""
    machines = list(create_machines(tmp_path, store := MemoryStore()))
    for _ in range(100):
        index = generator.randrange(2)
        path = tmp_path / ("first", "second")[index] / FAULTS_FILE
        await machines[index].download_files(is_log)
        append_bytes(path, b"")
        assert path.read_bytes().startswith(expected)
        append_bytes(path, generator.randbytes(generator.choice([1, 7, 16, 40])))
        await machines[index].upload_files(LOG_FILES)
        expected = path.read_bytes()
        append_bytes(path, generator.randbytes(generator.choice([0, 5, 40])))
    assert sum("chunks/" in key for key in store.entries) == -(-len(expected) // 16)


async def test_files_of_an_interrupted_upload_stay_invisible(tmp_path):
    first, second = create_machines(tmp_path, store := MemoryStore())
    (tmp_path / "first" / FINDINGS_FILE).write_bytes(b"early" * 10)
    await first.upload_files(RESULT_FILES)
    (tmp_path / "first" / FINDINGS_FILE).write_bytes(b"final" * 10)

    async def crash_before_commit(*_):
        raise SystemError

    store.compare_and_swap = crash_before_commit
    with pytest.raises(SystemError):
        await first.upload_files(RESULT_FILES, {VERDICT_FILE: b"fail"})
    await second.download_files(lambda _: True)
    assert {path.name: path.read_bytes() for path in (tmp_path / "second").iterdir()} == {
        FINDINGS_FILE: b"early" * 10
    }

    del store.compare_and_swap
    await first.upload_files(RESULT_FILES, {VERDICT_FILE: b"fail"})
    await second.download_files(is_log)
    assert (tmp_path / "second" / FINDINGS_FILE).read_bytes() == b"final" * 10
    assert (tmp_path / "second" / VERDICT_FILE).read_bytes() == b"fail"

    await first.upload_files([], {VERDICT_FILE: None})
    assert await second.list_names() == [FINDINGS_FILE]


async def test_lost_chunk_and_name_outside_the_directory_are_errors(tmp_path):
    first, second = create_machines(tmp_path, store := MemoryStore())
    await first.upload_files([], {"../outside": b"text", FINDINGS_FILE: b"text"})
    with pytest.raises(ConfigurationError, match="outside"):
        await second.download_files(lambda _: True)
    await store.delete_prefix("results/0/chunks/")
    with pytest.raises(ConfigurationError, match="has lost"):
        await second.download_files(lambda name: name == FINDINGS_FILE)
