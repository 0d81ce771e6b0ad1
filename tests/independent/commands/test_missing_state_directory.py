"""Without a lasting state directory, an older copy of a run must not pass for the current one."""

import json
import os
import shutil

import pytest

from stamphunt.model.output_files import FINISH_REQUEST_FILE
from stamphunt.runtime.commit_marks import SHARED_MEMORY_DIRECTORY
from stamphunt.runtime.run_directory import has_final_verdict
from tests.end_to_end.test_release_cycle import (
    assert_refusal,
    create_run,
    start_posix_run,
)
from tests.independent.commands.test_refused_originals import create_interrupted_campaign
from tests.support.runs import run_command

pytestmark = pytest.mark.slow


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    (tmp_path / "store").mkdir()
    yield tmp_path / "store"
    remove_counters(tmp_path)


def remove_counters(tmp_path):
    """As a new container does."""
    shutil.rmtree(tmp_path / "state", ignore_errors=True)
    for path in tmp_path.rglob("owner.json"):
        lineage = json.loads(path.read_text())["lineage"]
        (SHARED_MEMORY_DIRECTORY / f"stamphunt-{lineage}.version").unlink(missing_ok=True)


def complete_run(tmp_path, store, name, *arguments):
    with start_posix_run(create_run(tmp_path, name), store, "1s", *arguments) as run:
        run.wait_for_verdict("pass")
    return run.directory


def restore_backup(backup, directory):
    """Keep the inode of `directory`, as `rm -r` and `tar -x` often do on ext4."""
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(backup, directory, dirs_exist_ok=True)


def create_outdated_copy(tmp_path, store):
    directory = complete_run(tmp_path, store, "first")
    backup = shutil.copytree(directory, tmp_path / "backup")
    following = complete_run(tmp_path, store, "next", "--continue-from", directory)
    restore_backup(backup, directory)
    return directory, following


def test_outdated_copy_is_refused_without_a_writable_state_directory(tmp_path, store, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", os.devnull)
    directory, following = create_outdated_copy(tmp_path, store)
    for arguments in ["verify"], ["verify", "--moved"], ["clean", "--moved"]:
        assert_refusal(run_command(*arguments, directory), "is outdated")
    assert run_command("verify", following).returncode == 0


def test_outdated_copy_is_refused_in_a_new_container(tmp_path, store):
    directory, following = create_outdated_copy(tmp_path, store)
    remove_counters(tmp_path)
    for command in "verify", "clean":
        assert_refusal(run_command(command, directory), "pass --moved")
    renamed = following.rename(tmp_path / "renamed")
    assert run_command("verify", renamed).returncode == 0
    shutil.rmtree(directory)
    assert_refusal(run_command("verify", tmp_path / "backup"), "pass --moved")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the store has no record of an owner")
def test_moved_does_not_accept_an_outdated_copy_in_a_new_container(tmp_path, store):
    directory, _ = create_outdated_copy(tmp_path, store)
    remove_counters(tmp_path)
    assert_refusal(run_command("verify", directory, "--moved"), "is outdated")


def test_current_copy_is_continued_in_a_new_container_with_moved(tmp_path, store):
    directory = complete_run(tmp_path, store, "first")
    restore_backup(shutil.copytree(directory, tmp_path / "backup"), directory)
    remove_counters(tmp_path)
    assert_refusal(run_command("verify", directory), "pass --moved")
    following = complete_run(tmp_path, store, "next", "--continue-from", directory, "--moved")
    remove_counters(tmp_path)
    assert run_command("clean", following).returncode == 0
    assert not list(store.iterdir())


def test_copied_campaign_is_resumed_in_a_new_container_with_moved(tmp_path, store):
    directory = create_interrupted_campaign(tmp_path, store)
    moved = shutil.copytree(directory, tmp_path / "moved")
    shutil.rmtree(directory)
    remove_counters(tmp_path)
    (moved / "seed-1" / FINISH_REQUEST_FILE).touch()  # it ends the load
    arguments = "campaign", "--resume", "--output-directory", moved
    assert_refusal(run_command(*arguments), "pass --moved")
    result = run_command(*arguments, "--moved")
    assert result.returncode in (0, 3), result.stderr
    assert has_final_verdict(moved / "seed-1")
