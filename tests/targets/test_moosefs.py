"""Parsing of storage classes, and reading of chunk files."""

import contextlib
import os
import time

import pytest

from stamphunt.targets.moosefs.chunks import MooseChunkReader
from stamphunt.targets.moosefs.master import parse_goal
from stamphunt.targets.protocol import ReplicaUnavailableError, allocate_buffer

CLASSES_3 = """\
3 : 3 ; admin_only: NO ; mode: STD ; create_labels: [*] , [*] , [*] ; keep_labels: [*] , [*] , [*]
late : 1->2 ; admin_only: NO ; mode: STD ; create_labels: [*] ; keep_labels: [*] , [*]
"""
CLASSES_4 = """\
name: EC4+1
\tclassid: 3
\tcreate_labels: not defined - using keep settings
\tkeep_labels: 2*
\tarch_labels: @4+1 ; arch_delay: 1d ; arch_min_size: 524288

name: 5
\tclassid: 8
\tcreate_labels: not defined - using keep settings
\tkeep_labels: 3*
\tarch_labels: not defined - using keep settings
"""


def test_goal_is_known_only_for_a_class_with_one_number_of_copies():
    assert [parse_goal(CLASSES_3, name) for name in ("3", "late")] == [3, None]
    assert [parse_goal(CLASSES_4, name) for name in ("5", "EC4+1")] == [3, None]


def test_absent_or_renamed_chunk_lists_only_changed_directories(tmp_path, monkeypatch):
    for number in range(256):
        (tmp_path / f"{number:02X}").mkdir()
    keys = [f"{7:016X}_{version:08X}" for version in range(3)]
    (path := tmp_path / f"07/chunk_{keys[1]}.mfs").write_bytes(b"h" * 8192 + b"data")
    time.sleep(0.05)  # a directory that changed within one clock tick is listed again
    reader, listed, list_directory = MooseChunkReader([tmp_path]), set(), os.listdir
    assert reader.list_extents(keys) == keys
    monkeypatch.setattr(os, "listdir", lambda path: listed.add(path) or list_directory(path))
    with pytest.raises(FileNotFoundError):
        reader.read_cached_extent(f"{8:016X}_{1:08X}", 0, 1)
    assert not listed
    path.rename(path.with_name(f"chunk_{keys[2]}.mfs"))
    assert [reader.read_cached_extent(key, 1, 9) for key in keys] == [b"ata"] * 3
    assert listed == {path.parent}


def test_reader_follows_a_chunk_to_its_new_version_and_disk(tmp_path):
    disks = [tmp_path / "first", tmp_path / "second"]
    reader, key = MooseChunkReader(disks), "0000000000000007_00000001"

    def read_chunk():
        with contextlib.closing(reader.open_extent(key)) as file:
            buffer = allocate_buffer(4096)
            assert (file.get_size(), file.find_data(0)) == (3, (0, 3))
            return buffer[: file.read_into(0, buffer)].tobytes()

    with pytest.raises(ReplicaUnavailableError):
        reader.list_extents([key])
    for subdirectory in (disk / f"{number:02X}" for disk in disks for number in range(256)):
        subdirectory.mkdir(parents=True)
    with pytest.raises(FileNotFoundError):
        read_chunk()
    (old_path := disks[0] / f"00/chunk_{key}.mfs").write_bytes(b"h" * 8192 + b"old")
    assert read_chunk() == b"old"
    old_path.unlink()
    assert reader.list_extents([key]) == []
    (disks[1] / "FE/chunk_0000000000000007_00000002.mfs").write_bytes(b"h" * 8192 + b"new")
    assert (reader.list_extents([key]), read_chunk()) == ([key], b"new")
