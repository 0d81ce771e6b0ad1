"""A copy of an output directory must not use or delete the original's files in the store."""

import shutil

import pytest

from stamphunt.deployment.ownership import check_ownership
from stamphunt.model.errors import ConfigurationError
from stamphunt.runtime.run_directory import read_spec
from tests.end_to_end.test_release_cycle import assert_refusal, create_run, start_posix_run
from tests.support.runs import run_command

pytestmark = pytest.mark.slow


@pytest.fixture
def store(tmp_path):
    (tmp_path / "store").mkdir()
    return tmp_path / "store"


@pytest.fixture
def directory(tmp_path, store):
    with start_posix_run(create_run(tmp_path, "first"), store, "1s") as run:
        run.wait_for_verdict("pass")
    return run.directory


def test_copy_of_a_renamed_directory_causes_no_false_finding(tmp_path, store, directory):
    renamed = directory.rename(tmp_path / "renamed")
    copy = shutil.copytree(renamed, tmp_path / "copy")
    arguments = store, "1s", "--continue-from", renamed
    with start_posix_run(create_run(tmp_path, "next"), *arguments) as continuation:
        continuation.wait_for_verdict("pass")
    assert run_command("verify", copy).returncode == 2


def test_copy_of_a_renamed_directory_cannot_be_continued(tmp_path, store, directory):
    copy = shutil.copytree(directory.rename(tmp_path / "renamed"), tmp_path / "copy")
    arguments = store, "1s", "--continue-from", copy
    with start_posix_run(create_run(tmp_path, "next"), *arguments) as continuation:
        assert continuation.process.wait() == 2


def test_clean_refuses_a_copy_of_an_earlier_versions_run(tmp_path, store, directory):
    (directory / "owner.json").unlink()  # earlier versions did not write it
    run_command("clean", shutil.copytree(directory, tmp_path / "copy"))
    assert list(store.glob("*/f0"))


def test_verify_refuses_a_copy_of_an_earlier_versions_run(tmp_path, directory):
    (directory / "owner.json").unlink()
    assert run_command("verify", shutil.copytree(directory, tmp_path / "copy")).returncode == 2


@pytest.mark.parametrize("has_birth_times", [True, False])
def test_verified_original_of_an_earlier_version_is_no_copy(
    tmp_path, directory, monkeypatch, has_birth_times
):
    (directory / "owner.json").unlink()
    assert run_command("verify", directory).returncode == 0  # it replaces run.json
    if not has_birth_times:
        monkeypatch.setattr("stamphunt.deployment.ownership._read_birth_time", lambda _: 0.0)
    check_ownership(directory, spec := read_spec(directory))
    for copy_file in (shutil.copy, shutil.copy2):
        copy = shutil.copytree(directory, tmp_path / copy_file.__name__, copy_function=copy_file)
        with pytest.raises(ConfigurationError, match="is a copy of"):
            check_ownership(copy, spec)


@pytest.mark.parametrize("used", ["original", "copy"])
def test_only_one_copy_of_an_earlier_versions_run_is_continued(tmp_path, store, directory, used):
    (directory / "owner.json").unlink()
    copy = shutil.copytree(directory, tmp_path / "copy")
    with start_posix_run(create_run(tmp_path, "bad"), store, "1s", "--continue-from", copy) as run:
        assert run.process.wait() == 2
    arguments = [directory] if used == "original" else [copy, "--moved"]
    following = create_run(tmp_path, "next")
    with start_posix_run(following, store, "1s", "--continue-from", *arguments):
        following.wait_for_verdict("pass")
    for command in ("verify", "clean"):
        result = run_command(command, copy if used == "original" else directory, "--moved")
        assert_refusal(result, "is outdated")
    assert run_command("verify", following.directory).returncode == 0


def test_clean_tells_an_earlier_versions_run_from_a_copy_with_new_times(tmp_path, store, directory):
    (directory / "owner.json").unlink()
    copy = shutil.copytree(directory, tmp_path / "copy", copy_function=shutil.copy)
    assert run_command("clean", copy).returncode == 2
    renamed = directory.rename(tmp_path / "renamed")
    for path in (renamed, *renamed.iterdir()):
        path.chmod(0o700)
    assert run_command("clean", renamed).returncode == 0
    assert not list(store.iterdir())


@pytest.mark.parametrize("ignored", [[], ["owner.json"]])
def test_clean_accepts_a_moved_directory_on_request(tmp_path, store, directory, ignored):
    copy = shutil.copytree(directory, tmp_path / "copy", ignore=shutil.ignore_patterns(*ignored))
    shutil.rmtree(directory)
    assert "--moved" in run_command("clean", copy).stderr
    assert run_command("clean", copy, "--moved").returncode == 0
    assert not list(store.iterdir())


def test_moved_directory_becomes_the_original(tmp_path, directory):
    moved = shutil.copytree(directory, tmp_path / "moved")
    assert_refusal(run_command("verify", moved, "--moved"), "use that directory")
    assert_refusal(run_command("verify", moved), "use that directory")
    shutil.rmtree(directory)
    assert run_command("verify", moved, "--moved").returncode == 0
    copy = shutil.copytree(moved, tmp_path / "copy")
    for arguments in ["verify"], ["verify", "--moved"], ["clean", "--moved"]:
        assert_refusal(run_command(*arguments, copy), f"is a copy of {moved}")
    assert run_command("verify", moved).returncode == 0
