"""A remote view of one server's disk is a replica, and must not count as a mount of the store."""

import pytest

from tests.targets.test_remote_files import identify_file

SHARED_SOURCE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="all unnamed FUSE mounts count as one source"
)


@pytest.mark.parametrize(
    ("client_source", "replica_source"),
    [("mirror", "server:/disk"), pytest.param("/dev/fuse", "/dev/fuse", marks=SHARED_SOURCE)],
)
def test_fuse_files_with_different_change_times_differ(tmp_path, client_source, replica_source):
    client_file = identify_file(tmp_path, "fuse", client_source, "/", ctime_ns=1)
    replica_file = identify_file(tmp_path, "fuse", replica_source, "/", ctime_ns=2)
    assert not replica_file.is_same_file(client_file)
