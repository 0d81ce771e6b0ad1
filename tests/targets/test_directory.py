"""Direct reads of a replica's file."""

import contextlib
import errno
import os
import subprocess
from contextlib import nullcontext

import pytest

from stamphunt.targets.directory import DirectoryReplicaFile, read_cached_range
from stamphunt.targets.protocol import allocate_buffer
from tests.support.namespaces import enter_namespaces

PART = b"x" * (128 << 10)


@pytest.mark.slow
def test_delayed_allocation_beyond_the_end_is_no_read_error(request, tmp_path):
    if not enter_namespaces(request, "mkfs.xfs"):
        return
    script = "truncate -s 512M image; mkfs.xfs -q image; mkdir disk; mount -o loop image disk"
    subprocess.run(["bash", "-ec", script], cwd=tmp_path, check=True)
    path = tmp_path / "disk" / "file"
    with path.open("xb", buffering=0) as stream:  # XFS keeps its preallocation until the close
        for _ in range(11):
            stream.write(PART)
        os.posix_fallocate(stream.fileno(), 1_449_896, 7501)
        os.pwrite(stream.fileno(), b"y" * 700, 1_457_397)
        os.fsync(stream)
        buffer = allocate_buffer(2 << 20)
        with contextlib.closing(DirectoryReplicaFile(path)) as replica:
            byte_count = replica.read_into(0, buffer)
    assert buffer[:byte_count].tobytes() == path.read_bytes()


@pytest.mark.parametrize("has_failed_page", [False, True])
def test_cached_read_tells_a_failed_page_from_the_end(tmp_path, monkeypatch, has_failed_page):
    def read_until_failed_page(descriptor, length, offset):
        if offset >= 4096 and has_failed_page:
            raise OSError(errno.EIO, "failed page")
        return read_at(descriptor, min(length, 4096), offset)

    (path := tmp_path / "copy").write_bytes(data := os.urandom(6000))
    read_at = os.pread
    monkeypatch.setattr(os, "pread", read_until_failed_page)
    with pytest.raises(OSError, match="failed page") if has_failed_page else nullcontext():
        assert read_cached_range(path, 0, 8192) == data
