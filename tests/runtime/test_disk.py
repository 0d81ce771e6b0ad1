import ctypes
import errno
import os
import subprocess
import threading

import pytest

from stamphunt.filestore.sparse_files import SparseFiles
from stamphunt.runtime.disk import QUOTA_FILE, Disk, punch_hole
from stamphunt.runtime.disk_faults import (
    clear_disk_faults,
    fail_range,
    lose_power,
    set_sync_delay,
    stall_syncs,
)

OLD, NEW = b"o" * 512, b"n" * 512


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


def collect_outcomes(tmp_path, change_disk):
    """Return each state of the files that a power loss after `change_disk` leaves."""
    outcomes = []
    for seed in range(60):
        directory = tmp_path / str(seed)
        disk = Disk(directory, volatile=True)
        disk.create_directory(directory / "d")
        disk.sync_directory(directory)
        change_disk(disk, directory / "d")
        lose_power(directory, seed)
        outcome = {path.name: path.read_bytes() for path in directory.glob("d/*")}
        if outcome not in outcomes:
            outcomes.append(outcome)
    return outcomes


def create_synced_file(disk, path, content):
    file = disk.open_file(path, create=True)
    file.write(0, content)
    file.sync()
    disk.sync_directory(path.parent)
    return file


def test_power_loss_tears_unsynced_writes_by_sector(tmp_path):
    def overwrite(disk, directory):
        create_synced_file(disk, directory / "a", OLD * 3).write(512, NEW * 2)
        assert (directory / "a").read_bytes() == OLD + NEW * 2

    contents = {outcome["a"] for outcome in collect_outcomes(tmp_path, overwrite)}
    assert contents == {OLD + second + third for second in (OLD, NEW) for third in (OLD, NEW)}


def test_power_loss_reverts_the_size_and_the_data_of_an_append_independently(tmp_path):
    def append(disk, directory):
        create_synced_file(disk, directory / "a", OLD).write(512, NEW)

    contents = {outcome["a"] for outcome in collect_outcomes(tmp_path, append)}
    assert contents == {OLD, OLD + NEW, OLD + bytes(512)}


@pytest.mark.parametrize("method", ["truncate", "punch_hole"])
def test_power_loss_restores_data_that_was_cut_off_without_a_sync(tmp_path, method):
    def cut_off(disk, directory):
        file = create_synced_file(disk, directory / "a", OLD * 2)
        file.truncate(512) if method == "truncate" else file.punch_hole(512, 512)

    contents = {outcome["a"] for outcome in collect_outcomes(tmp_path, cut_off)}
    assert contents == {OLD * 2, OLD + bytes(512)} | ({OLD} if method == "truncate" else set())


def test_power_loss_reverts_a_suffix_of_the_directory_changes(tmp_path):
    def replace_and_remove(disk, directory):
        create_synced_file(disk, directory / "a", OLD)
        create_synced_file(disk, directory / "b", NEW)
        disk.rename_file(directory / "b", directory / "a")
        disk.remove_file(directory / "a")

    outcomes = collect_outcomes(tmp_path, replace_and_remove)
    assert sorted(outcomes, key=len) == [{}, {"a": NEW}, {"a": OLD, "b": NEW}]


def test_synced_file_is_lost_without_a_sync_of_its_directory(tmp_path):
    def create(disk, directory):
        file = disk.open_file(directory / "a", create=True)
        file.write(0, NEW)
        file.sync()

    assert sorted(collect_outcomes(tmp_path, create), key=len) == [{}, {"a": NEW}]


def test_sync_covers_the_changes_of_a_killed_process(tmp_path):
    def restart_and_sync(disk, directory):
        create_synced_file(disk, directory / "a", OLD).write(0, NEW)
        disk.rename_file(directory / "a", directory / "b")
        restarted = Disk(disk.directory, volatile=True)
        restarted.open_file(directory / "b").sync()
        restarted.sync_directory(directory)

    assert collect_outcomes(tmp_path, restart_and_sync) == [{"b": NEW}]


def test_power_loss_ignores_the_leftovers_in_a_reused_undo_file(tmp_path):
    def write_twice(disk, directory):
        file = create_synced_file(disk, directory / "a", OLD * 16)
        file.write(0, NEW)
        file.write(4096, NEW)
        file.sync()
        file.write(0, OLD)

    contents = {outcome["a"] for outcome in collect_outcomes(tmp_path, write_twice)}
    assert contents == {first + OLD * 7 + NEW + OLD * 7 for first in (OLD, NEW)}


def test_stalled_sync_covers_only_earlier_writes(tmp_path, monkeypatch):
    def write_during_sync(disk, directory):
        file = create_synced_file(disk, directory / "a", OLD * 2)
        file.write(0, NEW)
        monkeypatch.setattr(disk, "wait_for_sync_delay", lambda: file.write(512, NEW))
        file.sync()

    contents = {outcome["a"] for outcome in collect_outcomes(tmp_path, write_during_sync)}
    assert contents == {NEW + OLD, NEW + NEW}


def test_sync_waits_until_its_delay_ends(tmp_path):
    file = Disk(tmp_path).open_file(tmp_path / "data", create=True)
    stall_syncs(tmp_path)
    thread = threading.Thread(target=file.sync)
    thread.start()
    thread.join(0.2)
    assert thread.is_alive()
    set_sync_delay(tmp_path, 0.01)
    thread.join()


def test_undo_log_of_a_deleted_file_ends_with_the_sync_of_its_directory(tmp_path):
    disk = Disk(tmp_path, volatile=True)
    file = disk.open_file(tmp_path / "a", create=True)
    file.write(0, NEW)
    file.close()
    disk.remove_file(tmp_path / "a")
    disk.sync_directory(tmp_path)
    assert not any(path.is_file() for path in tmp_path.rglob("*"))


def test_failed_sector_is_unreadable_until_it_is_written(tmp_path):
    disk = Disk(tmp_path)
    file = create_synced_file(disk, tmp_path / "data", OLD * 3)
    fail_range(tmp_path / "data", 600, 1)
    assert file.read_sectors(0, 512) == file.read_sectors(1024, 512) == OLD
    with pytest.raises(OSError) as error:
        file.read_sectors(0, 1024)
    assert error.value.errno == errno.EIO
    assert len(file.read(0, 1024)) == 1024
    file.write(512, NEW)
    assert file.read_sectors(0, 2048) == OLD + NEW + OLD


@pytest.mark.parametrize("is_copied", [True, False])
def test_power_loss_keeps_what_was_synced_after_an_earlier_run(tmp_path, is_copied):
    """The later run has a copy of the directory, or follows a run without a volatile disk."""
    for seed in range(10):
        directory = tmp_path / str(seed)
        disk = Disk(directory, volatile=True)
        disk.create_directory(directory)
        create_synced_file(disk, directory / "a", OLD).write(0, b"unsynced")
        disk.open_file(directory / "b", create=True)
        if is_copied:
            subprocess.run(["cp", "-a", directory, f"{directory}-copy"], check=True)
            directory = tmp_path / f"{seed}-copy"
        clear_disk_faults(directory)
        for name in "ab":
            create_synced_file(Disk(directory, volatile=is_copied), directory / name, NEW)
        lose_power(directory, seed)
        assert [(directory / name).read_bytes() for name in "ab"] == [NEW, NEW]


def test_hole_check_does_not_scan_beyond_its_range(tmp_path, monkeypatch):
    """SEEK_HOLE scans up to the next hole, which takes milliseconds in a large file on a tmpfs."""
    files = SparseFiles(Disk(tmp_path), tmp_path, str, 1 << 20)
    files.create_files([0])
    files.write_range(0, 0, bytes([1]) * 8192)
    files.write_range(0, 12288, bytes([1]) * 8192)
    lseek = os.lseek

    def seek_data(descriptor, offset, whence):
        assert whence != os.SEEK_HOLE
        return lseek(descriptor, offset, whence)

    monkeypatch.setattr(os, "lseek", seek_data)
    for offset, length in (0, 8192), (512, 512), (12288, 8192), (19968, 512):
        assert files.is_allocated(0, offset, length)
    for offset, length in (0, 8193), (7680, 1024), (0, 20480), (20480, 512), (1 << 20, 512):
        assert not files.is_allocated(0, offset, length)


def test_interrupted_fallocate_is_repeated(monkeypatch):
    results = [errno.EINTR, errno.EINTR, errno.ENOSPC]

    def fail_call(*_):
        ctypes.set_errno(results.pop(0))
        return -1

    monkeypatch.setattr("stamphunt.runtime.libc._LIBC.fallocate", fail_call)
    with pytest.raises(OSError) as error:
        punch_hole(0, 0, 4096)
    assert error.value.errno == errno.ENOSPC


def test_sync_of_another_directory_does_not_commit_a_creation(tmp_path):
    def create_files(disk, directory):
        disk.open_file(directory / "a", create=True)
        create_synced_file(disk, directory.parent / "b", NEW)

    assert {} in collect_outcomes(tmp_path, create_files)


def test_sync_commits_the_changes_that_its_directory_depends_on(tmp_path):
    def move_file(disk, directory):
        disk.create_directory(other := directory.parent / "other/nested")
        file = disk.open_file(other / "a", create=True)
        file.write(0, NEW)
        file.sync()
        disk.rename_file(other / "a", directory / "a")
        disk.remove_directory(other.parent)
        disk.sync_directory(directory)

    assert collect_outcomes(tmp_path, move_file) == [{"a": NEW}]


def test_synced_removal_of_a_directory_commits_the_removal_of_its_files(tmp_path):
    def replace_directory(disk, directory):
        create_synced_file(disk, directory / "a", OLD)
        disk.remove_directory(directory)
        disk.create_directory(directory)
        disk.sync_directory(directory.parent)

    assert collect_outcomes(tmp_path, replace_directory) == [{}]
