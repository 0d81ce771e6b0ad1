"""MooseFS rejects a chunk file whose version is not the master's, so it is no copy."""

import pytest

from benchmarks.support.scenarios import read_json_lines
from stamphunt.targets.moosefs.chunks import MooseChunkReader
from tests.independent.real_stores.test_gluster_absent_files import run_scenario
from tests.support.moosefs_chunks import query_chunks
from tests.support.real_stores import STORE_DIRECTORY, confirm_command, enter_store
from tests.support.runs import run_command

CHUNK_ID = "000000000000000A"
CHUNKSERVERS = {f"192.0.2.1:{9500 + index}": f"/run/store/disk{index}" for index in range(3)}


@pytest.mark.parametrize(("stored_version", "is_rejected"), [(1, True), (2, False), (3, True)])
def test_chunk_file_with_another_version_is_read_and_rejected(
    tmp_path, stored_version, is_rejected
):
    for number in range(256):
        (tmp_path / f"{number:02X}").mkdir()
    reader, key = MooseChunkReader([tmp_path]), f"{CHUNK_ID}_00000002"
    assert not reader.describe_rejection(key)
    path = tmp_path / "00" / f"chunk_{CHUNK_ID}_{stored_version:08X}.mfs"
    path.write_bytes(bytes(8192) + b"data")
    assert bool(reader.describe_rejection(key)) == is_rejected
    assert reader.read_cached_extent(key, 0, 4) == b"data"
    path.rename(path.with_name(f"chunk_{key}.mfs"))
    assert not reader.describe_rejection(key)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("pattern", "outdated_count"), [("f0", 2), ("f1", 3), ("probe", 2), ("s*-*/*", 2)]
)
def test_chunk_file_with_an_outdated_version_is_no_copy(request, tmp_path, pattern, outdated_count):
    # A scrub would make the master drop the renamed copies, which gives another finding.
    if not enter_store(request, "moosefs", SERVER_COUNT=3, IO_RETRIES=6, HDD_TEST_SPEED=0):
        return
    workload = {"file_size": "72MiB", "prefill_fraction": 0.0, "block_writes_per_second": 200}
    if "*" in pattern:
        workload["files"] = {"operations": ["write"]}
    target = {"adapter": "moosefs", "chunkservers": CHUNKSERVERS}
    result = run_scenario(tmp_path, {"target": target, "workload": workload})
    confirm_command(result, tmp_path / "run")
    files = query_chunks(sorted(STORE_DIRECTORY.glob(f"A/stamphunt-*/{pattern}")))
    index, path = max((index, path) for path, chunks in files.items() for index in chunks)
    key, servers = files[path][index].key, list(CHUNKSERVERS)[:outdated_count]
    for number in range(outdated_count):
        (chunk_file,) = STORE_DIRECTORY.glob(f"disk{number}/*/chunk_{key}.mfs")
        chunk_file.rename(chunk_file.with_name(f"chunk_{key.partition('_')[0]}_00000000.mfs"))
    result = run_command("verify", tmp_path / "run")
    assert result.returncode == 1, result.stdout + result.stderr
    reported = {
        (STORE_DIRECTORY / "A" / finding["file"], replica["server"])
        for finding in read_json_lines(tmp_path / "run/verify/findings.jsonl")
        if "but the master lists chunk" in finding["summary"]
        for replica in finding["replicas"]
        if replica["state"] != "correct"
    }
    assert reported == {(path, server) for server in servers}
