"""The only output directory of a run must not be refused as a copy or as outdated."""

import shutil
import signal
import subprocess

import pytest

from stamphunt.model.output_files import COMMIT_MARKS_DIRECTORY
from stamphunt.runtime.commit_marks import lacks_commits, remove_commit_marks
from stamphunt.runtime.run_directory import read_spec
from tests.end_to_end.test_release_cycle import create_posix_settings, create_run, start_posix_run
from tests.independent.commands.test_crashed_directories import (
    check_snapshot_is_refused,
    crash_after_snapshot,
    kill_run,
)
from tests.support.runs import COMMAND, run_command, wait_until
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("options", [["--moved"], []])
def test_run_is_finished_after_its_volume_lost_unsynced_data(tmp_path, options):
    (store := tmp_path / "store").mkdir()
    with start_posix_run(create_run(tmp_path, "first"), store, "1h") as run:
        run.wait_for_load_seconds(1)
        kill_run(run)
    for path in run.directory.glob(f"{COMMIT_MARKS_DIRECTORY}/*"):
        path.write_bytes(b"")  # they are never synced
    result = run_command("finish", run.directory, *options)
    remove_commit_marks(run.directory, read_spec(run.directory))
    assert result.returncode in (0, 3), result.stderr


def test_moved_does_not_delete_the_commit_marks_through_a_copy(tmp_path):
    def wait_for_commit(_, snapshot):
        wait_until(lambda: lacks_commits(snapshot, read_spec(snapshot)))

    (store := tmp_path / "store").mkdir()
    directory, snapshot = crash_after_snapshot(tmp_path, store, wait_for_commit)
    shutil.copy(directory / "owner.json", snapshot)  # as if the generation had not advanced
    assert run_command("finish", snapshot, "--moved").returncode == 2
    check_snapshot_is_refused(directory, snapshot)
    remove_commit_marks(directory, read_spec(directory))


def create_interrupted_campaign(tmp_path, store):
    (path := tmp_path / "run.toml").write_text(
        format_test_scenario(create_posix_settings(store, "1h"))
    )
    directory = tmp_path / "campaign"
    command = [*COMMAND, "campaign", path, "--seeds=1", "--output-directory", directory]
    with subprocess.Popen(command) as process:
        try:
            samples = directory / "seed-1/samples.jsonl"
            wait_until(lambda: samples.exists() and samples.stat().st_size)
        finally:
            process.send_signal(signal.SIGINT)
    return directory


def test_moved_campaign_of_an_earlier_version_is_finished(tmp_path):
    (store := tmp_path / "store").mkdir()
    directory = create_interrupted_campaign(tmp_path, store)
    (directory / "seed-1/owner.json").unlink()
    moved = shutil.copytree(directory, tmp_path / "moved")
    shutil.rmtree(directory)
    result = run_command("finish", moved, "--moved")
    assert result.returncode in (0, 3), result.stderr
