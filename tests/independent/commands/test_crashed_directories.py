"""The guards of an output directory also hold after a crash, and refuse no correct use."""

import contextlib
import os
import shutil
from unittest.mock import patch

import psutil
import pytest

from stamphunt.model.output_files import COMMIT_MARKS_DIRECTORY
from stamphunt.runtime.commit_marks import (
    SHARED_MEMORY_DIRECTORY,
    get_state_directory,
    lacks_commits,
    remove_commit_marks,
)
from stamphunt.runtime.run_directory import read_spec
from tests.end_to_end.test_release_cycle import assert_refusal, create_run, start_posix_run
from tests.support.runs import is_alive, run_command, wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def store(tmp_path):
    (tmp_path / "store").mkdir()
    return tmp_path / "store"


def apply_to_processes(run, method):
    processes = [psutil.Process(run.process.pid), *run.list_processes()]
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            method(process)
    return processes


def kill_run(run):
    processes = apply_to_processes(run, psutil.Process.kill)
    run.process.wait()
    wait_until(lambda: not any(map(is_alive, processes)))


def test_clean_keeps_the_only_history_after_a_power_loss(tmp_path, store):
    with start_posix_run(create_run(tmp_path, "first"), store, "1h") as run:
        run.wait_for_load_seconds(1)
        kill_run(run)
    (run.directory / "status.json").write_bytes(b"")  # as on XFS, because it is not synced
    assert run_command("clean", run.directory).returncode == 2


def crash_after_snapshot(tmp_path, store, wait_before_crash):
    """Return the run's directory and its snapshot."""
    with start_posix_run(create_run(tmp_path, "first"), store, "1h") as run:
        run.wait_for_load_seconds(1)
        apply_to_processes(run, psutil.Process.suspend)
        try:
            snapshot = shutil.copytree(run.directory, tmp_path / "snapshot")
        finally:
            apply_to_processes(run, psutil.Process.resume)
        wait_before_crash(run, snapshot)
        kill_run(run)
    return run.directory, snapshot


def clear_shared_marks(directory):
    """As a reboot does."""
    (path,) = SHARED_MEMORY_DIRECTORY.glob(f"{read_spec(directory).layout.directory}-commits-*")
    shutil.rmtree(path)


def check_snapshot_is_refused(directory, snapshot):
    shutil.rmtree(directory)
    assert_refusal(run_command("finish", snapshot.rename(directory)), "is outdated")


def test_restored_snapshot_of_a_crashed_run_causes_no_finding(tmp_path, store):
    def wait_before_crash(run, _):
        run.wait_for_load_seconds(run.read_status()["timings"]["load_seconds"] + 8)

    directory, snapshot = crash_after_snapshot(tmp_path, store, wait_before_crash)
    check_snapshot_is_refused(directory, snapshot)
    assert_refusal(run_command("finish", directory, "--moved"), "is outdated")
    remove_commit_marks(directory, read_spec(directory))  # as on another machine
    assert_refusal(run_command("finish", directory), "may be outdated")
    assert_refusal(run_command("finish", directory, "--moved"), "may be outdated")


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_snapshot_from_just_before_a_crash_is_refused(tmp_path, store, is_rebooted):
    def wait_for_commit(_, snapshot):
        # The durable mark is written last.
        with patch("stamphunt.runtime.commit_marks.SHARED_MEMORY_DIRECTORY", tmp_path):
            wait_until(lambda: lacks_commits(snapshot, read_spec(snapshot)))

    directory, snapshot = crash_after_snapshot(tmp_path, store, wait_for_commit)
    if is_rebooted:
        clear_shared_marks(directory)
    check_snapshot_is_refused(directory, snapshot)
    remove_commit_marks(directory, read_spec(directory))


def test_copy_from_after_a_crash_is_accepted(tmp_path, store):
    with start_posix_run(create_run(tmp_path, "first"), store, "1h") as run:
        run.wait_for_load_seconds(1)
        kill_run(run)
    copy = shutil.copytree(run.directory, tmp_path / "copy")
    shutil.rmtree(run.directory)
    result = run_command("finish", copy)
    assert result.returncode in (0, 3), result.stdout + result.stderr
    assert not list(SHARED_MEMORY_DIRECTORY.glob(f"{read_spec(copy).layout.directory}-commits-*"))


def test_original_is_accepted_after_a_power_loss(tmp_path, store):
    with start_posix_run(create_run(tmp_path, "first"), store, "1h") as run:
        run.wait_for_load_seconds(1)
        kill_run(run)
    clear_shared_marks(run.directory)
    for path in run.directory.glob(f"{COMMIT_MARKS_DIRECTORY}/*"):
        path.write_bytes(b"")  # they are never synced
    pattern = f"{read_spec(run.directory).layout.directory}-commits-*"
    assert list(get_state_directory().glob(pattern))
    result = run_command("finish", run.directory)
    assert result.returncode in (0, 3), result.stdout + result.stderr
    assert not list(get_state_directory().glob(pattern))


def test_clean_needs_no_home_directory(tmp_path, store, monkeypatch):
    monkeypatch.delenv("XDG_STATE_HOME", raising=False)
    monkeypatch.setenv("HOME", os.devnull)
    with start_posix_run(create_run(tmp_path, "first"), store, "1s") as run:
        run.wait_for_verdict("pass")
    assert run_command("clean", run.directory).returncode == 0


def test_stopped_continuation_does_not_crash_after_a_rename(tmp_path, store):
    with start_posix_run(create_run(tmp_path, "first"), store, "1s") as first:
        first.wait_for_verdict("pass")
    arguments = store, "1s", "--continue-from", first.directory
    with start_posix_run(create_run(tmp_path, "second"), *arguments) as second:
        wait_until((second.directory / "run.json").exists)
        kill_run(second)
    first.directory.rename(tmp_path / "renamed")
    result = run_command("run", "--resume", "--output-directory", second.directory)
    assert result.returncode in (0, 2), result.stderr
