"""A chunk file that a chunkserver does not serve is no copy, even if its data is correct."""

import contextlib
import errno
import os
import struct
import subprocess
import zlib

import pytest

from benchmarks.support.scenarios import read_json_lines
from stamphunt.targets.directory import DirectoryReplicaFile
from stamphunt.targets.extents import read_stored_attributes
from stamphunt.targets.moosefs.chunks import MooseChunkReader
from stamphunt.targets.protocol import allocate_buffer
from tests.independent.real_stores.test_gluster_absent_files import run_scenario
from tests.support.moosefs_chunks import query_chunks
from tests.support.real_stores import STORE_DIRECTORY, call_store, confirm_command, enter_store
from tests.support.runs import run_command, wait_until

KEY = "000000000000000A_00000002"
BLOCK_SIZE = 64 << 10
BLOCKS = [b"a" * BLOCK_SIZE, bytes(BLOCK_SIZE), b"c" * 100 + bytes(BLOCK_SIZE - 100)]
FILE_SIZE = 8192 + len(BLOCKS) * BLOCK_SIZE


def change_file(path, changes):
    with path.open("r+b") as stream:
        for offset, data in changes.items():
            os.pwrite(stream.fileno(), data, offset)


@pytest.fixture
def chunk_path(tmp_path):
    """Block 1 and most of block 2 are holes."""
    for number in range(256):
        (tmp_path / f"{number:02X}").mkdir()
    header = struct.pack(">8sQI", b"MFSC 1.0", 10, 2).ljust(4096, b"\0")
    checksums = struct.pack(">3I", *map(zlib.crc32, BLOCKS)).ljust(4096, b"\0")
    (path := tmp_path / f"00/chunk_{KEY}.mfs").write_bytes(header + checksums + BLOCKS[0])
    change_file(path, {8192 + 2 * BLOCK_SIZE: b"c" * 100})
    os.truncate(path, FILE_SIZE)
    return path


def read_rejection(reader, is_corrupt=lambda offset, data: False, is_cached=False):
    return read_stored_attributes(reader, KEY, False, is_corrupt, is_cached).rejection


def scan_chunk(reader):
    with contextlib.closing(reader.open_extent(KEY)) as file:
        file.read_into(0, allocate_buffer(FILE_SIZE))


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, ""),
        ({7: b"1"}, ""),
        ({7: b"2"}, "the signature b'MFSC 1.2'"),
        ({15: b"\x0b"}, "the header of chunk 000000000000000B_00000002"),
        ({19: b"\x01"}, "the header of chunk 000000000000000A_00000001"),
        ({20: b"unused"}, ""),
        ({4096: bytes(4)}, "the checksum 00000000 for block 0"),
        ({4100: bytes(4)}, "the checksum 00000000 for block 1"),
        ({4104: bytes(4)}, "the checksum 00000000 for block 2"),
        ({4108: b"left"}, ""),  # by a truncation in MooseFS 3
        ({4108: b"left", 7: b"1"}, "the checksum of a block beyond its end"),
        ({4108: struct.pack(">I", zlib.crc32(BLOCKS[1])), 7: b"1"}, ""),
        ({FILE_SIZE: b"\0"}, "196,609 bytes of data"),
        ({8192 + 1025 * BLOCK_SIZE - 1: b"\0"}, "67,174,400 bytes of data"),
    ],
)
def test_only_what_a_chunkserver_validates_is_rejected(
    tmp_path, chunk_path, changes, expected, is_cached
):
    scan_chunk(reader := MooseChunkReader([tmp_path]))
    change_file(chunk_path, changes)
    rejection = read_rejection(reader, is_cached=is_cached)
    assert expected in rejection and bool(rejection) == bool(expected)


def test_short_or_unreadable_header_is_rejected(tmp_path, chunk_path, monkeypatch):
    reader = MooseChunkReader([tmp_path])
    os.truncate(chunk_path, 0)
    assert "a header of 0 bytes" in read_rejection(reader)

    def fail_read(*_):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(DirectoryReplicaFile, "read_into", fail_read)
    assert "an unreadable header" in read_rejection(reader)
    chunk_path.unlink()
    assert read_rejection(reader) == ""


def test_corrupt_data_does_not_hide_a_wrong_checksum_of_another_block(tmp_path, chunk_path):
    def is_corrupt(offset, data):
        return data != BLOCKS[offset // BLOCK_SIZE]

    reader = MooseChunkReader([tmp_path])
    change_file(chunk_path, {8192: b"X"})
    assert read_rejection(reader, is_corrupt) == ""
    change_file(chunk_path, {4104: bytes(4)})
    assert "for block 2" in read_rejection(reader, is_corrupt)


def test_blocks_that_the_scan_has_read_are_not_read_again(tmp_path, chunk_path, monkeypatch):
    scan_chunk(reader := MooseChunkReader([tmp_path]))
    positions, read_file = [], os.preadv
    monkeypatch.setattr(
        os, "preadv", lambda *arguments: positions.append(arguments[2]) or read_file(*arguments)
    )
    assert (read_rejection(reader), positions) == ("", [0])


def is_readable(path):
    return subprocess.run(["dd", f"if={path}", "of=/dev/null", "count=1"]).returncode == 0


@pytest.mark.slow
def test_findings_are_the_copies_that_moosefs_does_not_serve(request, tmp_path):
    # A scrub would make the master drop a changed copy before `verify` or the last reads see it.
    if not enter_store(request, "moosefs", SERVER_COUNT=3, IO_RETRIES=2, HDD_TEST_SPEED=0):
        return
    chunkservers = {f"192.0.2.1:{9500 + index}": f"/run/store/disk{index}" for index in range(3)}
    target = {"adapter": "moosefs", "chunkservers": chunkservers}
    workload = {"file_count": 5, "files": {"operations": ["write"]}}
    result = run_scenario(tmp_path, {"target": target, "workload": workload})
    confirm_command(result, tmp_path / "run")
    (directory,) = STORE_DIRECTORY.glob("A/stamphunt-*")
    chunks = query_chunks([*directory.glob("f?"), *directory.glob("s*-*/*")])
    scripted_path = next(path for path in chunks if path.parent != directory and 0 in chunks[path])
    changes = {
        directory / "f0": {0: b"X"},
        directory / "f1": {8: b"X"},
        directory / "f2": {16: b"X"},
        directory / "f3": {4096: bytes(4)},
        directory / "f4": {20: b"unused"},
        scripted_path: {4096: bytes(4)},
    }
    for path, change in changes.items():
        change_file(*STORE_DIRECTORY.glob(f"disk2/*/chunk_{chunks[path][0].key}.mfs"), change)
    assert run_command("verify", tmp_path / "run").returncode == 1
    reported = {
        (STORE_DIRECTORY / "A" / finding["file"], replica["server"])
        for finding in read_json_lines(tmp_path / "run/verify/findings.jsonl")
        if finding["source"] == "audit"
        for replica in finding["replicas"]
        if replica["state"] != "correct"
    }

    call_store("call_for_all_servers", "hook_kill")  # a chunkserver keeps headers in memory
    call_store("hook_restart", 2)
    wait_until(lambda: is_readable(directory / "f4"))
    unreadable = {(path, "192.0.2.1:9502") for path in changes if not is_readable(path)}
    assert reported == unreadable and len(unreadable) == len(changes) - 1
