import errno

import pytest

from stamphunt.runtime.disk import QUOTA_FILE, Disk


def test_quota_refuses_new_space_and_allows_overwrites(tmp_path):
    disk = Disk(tmp_path)
    file = disk.open_file(tmp_path / "data", create=True)
    file.write(0, b"a" * 4096)
    file.write(1 << 20, b"b" * 4096)
    (tmp_path / QUOTA_FILE).touch()
    file.allocate(0, 4096)
    for offset in (4096, 2 << 20):
        with pytest.raises(OSError) as error:
            file.allocate(offset, 4096)
        assert error.value.errno == errno.ENOSPC
    with pytest.raises(OSError):
        disk.open_file(tmp_path / "other", create=True)
    (tmp_path / QUOTA_FILE).unlink()
    file.allocate(4096, 4096)


def test_volatile_file_loses_only_unsynced_writes(tmp_path):
    file = Disk(tmp_path, volatile=True).open_file(tmp_path / "data", create=True)
    file.write(0, b"synced")
    file.sync()
    file.write(4, b"XY")
    file.write(8, b"tail")
    assert file.read(2, 100) == b"ncXY\0\0tail"
    file.close()
    assert (tmp_path / "data").read_bytes() == b"synced"
