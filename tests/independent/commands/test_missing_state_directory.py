"""Without a lasting state directory, an older copy of a run must not pass for the current one."""

import json
import os
import shutil

import pytest

from stamphunt.metadata.version_file import VersionFile
from stamphunt.model.layout import split_address
from stamphunt.model.output_files import FINISH_REQUEST_FILE
from stamphunt.runtime.run_directory import has_final_verdict, read_spec
from stamphunt.targets.owner_blocks import list_owner_addresses
from tests.end_to_end.test_release_cycle import (
    assert_refusal,
    create_run,
    start_posix_run,
)
from tests.independent.commands.test_refused_originals import create_interrupted_campaign
from tests.support.command_line import run_stamphunt
from tests.support.example_adapter import install_example_adapter
from tests.support.runs import run_command

pytestmark = pytest.mark.slow


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    (tmp_path / "store").mkdir()
    return tmp_path / "store"


def remove_state_directory(tmp_path):
    """As a new container does."""
    shutil.rmtree(tmp_path / "state", ignore_errors=True)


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
    remove_state_directory(tmp_path)
    for command in "verify", "clean":
        assert_refusal(run_command(command, directory), "is outdated")
    renamed = following.rename(tmp_path / "renamed")
    assert run_command("verify", renamed).returncode == 0
    shutil.rmtree(directory)
    assert_refusal(run_command("verify", tmp_path / "backup"), "is outdated")


def test_moved_does_not_accept_an_outdated_copy_in_a_new_container(tmp_path, store):
    directory, following = create_outdated_copy(tmp_path, store)
    remove_state_directory(tmp_path)
    for command in "verify", "clean":
        assert_refusal(run_command(command, directory, "--moved"), "is outdated")
    arguments = store, "1s", "--continue-from", directory, "--moved"
    with start_posix_run(create_run(tmp_path, "again"), *arguments) as run:
        assert run.process.wait() == 2
    assert run_command("verify", following).returncode == 0


def test_documented_adapter_keeps_the_owner_record(tmp_path, store):
    def run_in_new_container(*arguments, exit_code=0):
        remove_state_directory(tmp_path)
        return run_stamphunt(*arguments, exit_code=exit_code, env=environment, cwd=tmp_path).stderr

    environment = install_example_adapter(tmp_path)
    run = "run", "mirror.toml", "--duration=1s", "--output-directory"
    run_in_new_container(*run, "first")
    shutil.copytree(tmp_path / "first", tmp_path / "backup")
    run_in_new_container(*run, "next", "--continue-from=first")
    shutil.copytree(tmp_path / "next", tmp_path / "moved")
    for name in "first", "next":
        shutil.rmtree(tmp_path / name)
    assert "is outdated" in run_in_new_container("clean", "backup", "--moved", exit_code=2)
    assert list(tmp_path.glob("mirror/a/*/f0"))
    run_in_new_container("clean", "moved", "--moved")
    assert not list(tmp_path.glob("mirror/*/*"))


def test_counter_of_an_earlier_release_still_refuses_its_outdated_directory(tmp_path, store):
    directory = complete_run(tmp_path, store, "first")
    identity = json.loads((directory / "owner.json").read_text())
    (directory / "owner.json").write_text(json.dumps(identity | {"lineage": "a", "generation": 2}))
    (path := tmp_path / "state/stamphunt/a.version").parent.mkdir(parents=True, exist_ok=True)
    VersionFile(path).record_version(2)
    assert run_command("verify", directory).returncode == 0
    VersionFile(path).record_version(3)
    assert_refusal(run_command("clean", directory, "--moved"), "is outdated")


def test_current_copy_is_continued_in_a_new_container(tmp_path, store):
    directory = complete_run(tmp_path, store, "first")
    restore_backup(shutil.copytree(directory, tmp_path / "backup"), directory)
    remove_state_directory(tmp_path)
    assert run_command("verify", directory).returncode == 0
    following = complete_run(tmp_path, store, "next", "--continue-from", directory)
    remove_state_directory(tmp_path)
    assert run_command("clean", following).returncode == 0
    assert not list(store.iterdir())


def test_copied_campaign_is_resumed_in_a_new_container_with_moved(tmp_path, store):
    directory = create_interrupted_campaign(tmp_path, store)
    moved = shutil.copytree(directory, tmp_path / "moved")
    shutil.rmtree(directory)
    remove_state_directory(tmp_path)
    (moved / "seed-1/owner-tokens.json").unlink()  # as in an earlier release, which wrote no token
    (probe_file,) = store.glob("*/probe")
    with probe_file.open("r+b") as stream:
        layout = read_spec(moved / "seed-1").layout
        for address in list_owner_addresses(layout):
            stream.seek(split_address(address)[1] * layout.block_size)
            stream.write(bytes(layout.block_size))
    (moved / "seed-1" / FINISH_REQUEST_FILE).touch()  # it ends the load
    arguments = "campaign", "--resume", "--output-directory", moved
    assert_refusal(run_command(*arguments), "pass --moved")
    result = run_command(*arguments, "--moved")
    assert result.returncode in (0, 3), result.stderr
    assert has_final_verdict(moved / "seed-1")
