"""Parsing of `mfsfileinfo`, and reading of chunk files."""

import contextlib
import os
import time
from pathlib import Path

import pytest

from stamphunt.model.placement import ExtentLocation, ExtentState
from stamphunt.targets.moosefs.chunks import MooseChunkReader
from stamphunt.targets.moosefs.master import parse_file_info, parse_goal
from stamphunt.targets.protocol import ReplicaUnavailableError, allocate_buffer

FILE_INFO = """\
/m (1)/f1:
\tchunk 0: empty
\tchunk 1: 000000000000001A_0000000B / (id:26 ver:11)
\t\tcopy 1: 10.0.0.1:9422 (status:VALID)
\t\tcopy 2: 10.0.0.2:9422 (status:MARKED FOR REMOVAL)
\t\tcopy 3: 10.0.0.3:9422 (status:WRONG VERSION , MARKED FOR REMOVAL)
\t\tcopy 4: 10.0.0.4:9422 (status:INVALID)
\tchunk 2: 000000000000001B_00000001 / (id:27 ver:1)
\t\tno valid copies !!!
/m (1)/f10:
\tchunk 0: empty
/m (1)/f10 [1]: master query: receive error
/m (1)/f11: realpath error on (/m (1)/f11): ENOENT (No such file or directory)
/m (1)/f12:
\tno chunks - empty file
"""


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


def test_failed_query_is_not_taken_for_a_hole():
    paths = [Path(f"/m (1)/f{index}") for index in (1, 10, 11, 12, 13)]
    servers = "10.0.0.1:9422", "10.0.0.2:9422"
    assert parse_file_info(FILE_INFO, paths) == {
        paths[0]: {
            1: ExtentLocation(servers, ExtentState.PLACED, "000000000000001A_0000000B", 11),
            2: ExtentLocation((), ExtentState.LOST, "000000000000001B_00000001", 1),
        },
        paths[3]: {},
    }


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        (["copy 1: 10.0.0.1:9422 ; status:VALID"], ExtentState.PLACED),
        (["copy 1: 10.0.0.1:9422 ; status:INVALID"], ExtentState.LOST),
        (["missing data copies / data parts - unrecoverable"], ExtentState.LOST),
        (["EC part DE0: 10.0.0.1:9422 ; status:VALID"], ExtentState.UNKNOWN),
        (["copy 1: 10.0.0.1:9422 ; status:VALID", "EC part DE0: x"], ExtentState.UNKNOWN),
        (["copy 1: 10.0.0.1:9422 ; status:???"], ExtentState.UNKNOWN),
        (["copy 1: 10.0.0.1:9422 (status:VALIDATING)"], ExtentState.UNKNOWN),
        ([], ExtentState.UNKNOWN),
    ],
)
def test_chunk_is_lost_only_if_every_line_is_recognized(lines, expected):
    header = "/f:\n\tchunk 0: 000000000000001A_0000000B / (id:26 ver:11) ; mtime:1 (1970)\n"
    output = header + "".join(f"\t\t{line}\n" for line in lines)
    assert parse_file_info(output, [Path("/f")])[Path("/f")][0].state == expected


def test_unrecognized_chunk_line_is_not_taken_for_a_hole():
    assert parse_file_info("/f:\n\tchunk 0: id=26 version=11\n", [Path("/f")]) == {}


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
