"""Which pairs of mounts show one remote file, by the mount table."""

import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from stamphunt.targets import mount_table
from stamphunt.targets.file_status import UncachedStatus, query_uncached_status


def identify_file(tmp_path, type_name, source, root, ctime_ns):
    (table := tmp_path / "mountinfo").write_text(
        f"1 0 0:99 {root} /store rw - {type_name} {source} rw\n"
    )
    status = SimpleNamespace(st_dev=os.makedev(0, 99), st_ino=7)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(mount_table, "_MOUNTINFO_PATH", table)
        patch.setattr(
            mount_table, "query_uncached_status", lambda _: UncachedStatus(7, 0, ctime_ns)
        )
        patch.setattr(Path, "stat", lambda _: status)
        return mount_table.identify_remote_file(Path("/store/probe"))


@pytest.mark.parametrize(
    ("type_name", "first", "second", "is_same"),
    [
        ("nfs4", ("a:/v", "/"), ("a:/v", "/"), True),
        ("nfs4", ("a:/v", "/x"), ("a:/v/x", "/"), True),
        ("nfs4", ("a:/v", "/"), ("b:/v", "/"), False),
        ("nfs4", ("a:/v", "/"), ("a:/v", "/replica"), False),
        ("fuse.glusterfs", ("a:/v", "/"), ("b:/v", "/"), True),
        ("fuse", ("mirror", "/"), ("mirror", "/"), True),
        ("fuse", ("/dev/fuse", "/"), ("/dev/fuse", "/"), True),
        ("tmpfs", ("tmpfs", "/"), ("tmpfs", "/"), False),
    ],
)
def test_files_with_equal_inode_numbers(tmp_path, type_name, first, second, is_same):
    file = identify_file(tmp_path, type_name, *first, ctime_ns=1)
    assert file.is_same_file(identify_file(tmp_path, type_name, *second, ctime_ns=2)) == is_same


@pytest.mark.parametrize(
    ("type_name", "is_same"),
    [("nfs4", True), ("cifs", True), ("fuse.glusterfs", True), ("xfs", False)],
)
def test_files_with_equal_inode_numbers_and_change_times(tmp_path, type_name, is_same):
    file = identify_file(tmp_path, "nfs4", "a:/v", "/", ctime_ns=1)
    assert file.is_same_file(identify_file(tmp_path, type_name, "b:/v", "/", ctime_ns=1)) == is_same


def test_uncached_status_equals_stat(tmp_path):
    (path := tmp_path / "file").write_bytes(b"data")
    assert query_uncached_status(str(path)) == (path.stat().st_ino, 4, path.stat().st_ctime_ns)
