"""Which pairs of mounts show one remote file, by the mount table."""

import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from stamphunt.targets import mount_table


@pytest.mark.parametrize(
    ("type_name", "first", "second", "is_same"),
    [
        ("nfs4", ("a:/v", "/"), ("a:/v", "/"), True),
        ("nfs4", ("a:/v", "/x"), ("a:/v/x", "/"), True),
        ("nfs4", ("a:/v", "/"), ("b:/v", "/"), False),
        ("nfs4", ("a:/v", "/"), ("a:/v", "/replica"), False),
        ("fuse.glusterfs", ("a:/v", "/"), ("b:/v", "/"), True),
        ("fuse", ("mirror", "/"), ("mirror", "/"), True),
        ("fuse", ("/dev/fuse", "/"), ("/dev/fuse", "/"), False),
        ("tmpfs", ("tmpfs", "/"), ("tmpfs", "/"), False),
    ],
)
def test_files_with_equal_inode_numbers(tmp_path, type_name, first, second, is_same):
    def identify_file(source, root):
        (table := tmp_path / "mountinfo").write_text(
            f"1 0 0:99 {root} /store rw - {type_name} {source} rw\n"
        )
        status = SimpleNamespace(st_dev=os.makedev(0, 99), st_ino=7)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(mount_table, "_MOUNTINFO_PATH", table)
            patch.setattr(Path, "stat", lambda _: status)
            return mount_table.identify_remote_file(Path("/store/probe"))

    assert identify_file(*first).is_same_file(identify_file(*second)) == is_same
