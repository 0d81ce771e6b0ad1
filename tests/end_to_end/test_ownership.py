"""Commands on directories that do not own the store's files, and results that must not be lost."""

import json
import os
import shutil
import signal
import subprocess
import tarfile

import pytest

from tests.end_to_end.test_release_cycle import create_posix_settings, create_run, start_posix_run
from tests.support.command_line import run_stamphunt
from tests.support.namespaces import require_root
from tests.support.runs import COMMAND, run_command, wait_until
from tests.support.unobserved import format_test_scenario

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


def test_clean_removes_only_what_its_directory_owns(tmp_path, store, directory):
    arguments = store, "1s", "--continue-from", directory
    with start_posix_run(create_run(tmp_path, "stopped"), *arguments) as stopped:
        wait_until((stopped.directory / "run.json").exists)
        stopped.process.send_signal(signal.SIGKILL)
    run_stamphunt("clean", stopped.directory)
    run_stamphunt("verify", directory)
    run_stamphunt("bundle", directory)
    shutil.unpack_archive(directory / "bundle.tar.gz", tmp_path)
    copy = shutil.copytree(directory, tmp_path / "copy")
    for other in (copy, directory / "verify", tmp_path / "bundle"):
        assert str(other) in run_stamphunt("clean", other, exit_code=2).stderr
    assert "is a copy of" in run_stamphunt("verify", copy, exit_code=2).stderr
    assert len(list(store.glob("*/f1"))) == 1

    renamed = directory.rename(tmp_path / "renamed")
    assert "is a copy of" in run_stamphunt("clean", copy, exit_code=2).stderr
    (renamed / "metadata.json").write_text("{}")
    (renamed / "nodes").symlink_to((renamed / "nodes").rename(tmp_path / "large-disk"))
    run_stamphunt("clean", renamed)
    assert not list(store.iterdir())
    assert (renamed / "metadata.json").exists() and list((tmp_path / "large-disk").iterdir())


def test_only_one_of_two_concurrent_continuations_runs(tmp_path, store, directory):
    arguments = store, "2s", "--continue-from", directory
    with (
        start_posix_run(create_run(tmp_path, "left"), *arguments) as left,
        start_posix_run(create_run(tmp_path, "right"), *arguments) as right,
    ):
        assert sorted(run.process.wait() for run in (left, right)) == [0, 2]


def test_earlier_run_is_not_cleaned_during_its_verification(tmp_path, store, directory):
    arguments = store, "1s", "--continue-from", directory
    with start_posix_run(create_run(tmp_path, "next"), *arguments) as run:
        wait_until((run.directory / "verify").exists)
        run.process.send_signal(signal.SIGSTOP)
        try:
            run_stamphunt("status", run.directory, exit_code=3)
            assert "still running" in run_stamphunt("clean", directory, exit_code=2).stderr
        finally:
            run.process.send_signal(signal.SIGCONT)
        run.wait_for_verdict("pass")


def test_continuation_resumes_after_a_kill_during_the_transfer(tmp_path, store, directory):
    arguments = store, "1s", "--continue-from", directory
    with start_posix_run(create_run(tmp_path, "next"), *arguments) as run:
        wait_until((directory / "retired").exists)
        run.process.kill()
        run.process.wait()
        link = run.directory / "unverified-earlier-run"
        link.unlink(missing_ok=True)
        link.symlink_to(directory)  # as before the last step of the transfer
        run.start("--resume").wait_for_verdict("pass")


def test_refused_continuation_keeps_the_files_and_can_be_continued(tmp_path, store, directory):
    clone = shutil.copytree(store, tmp_path / "clone")
    contents = {path: path.read_bytes() for path in store.glob("*/f?")}
    settings = create_posix_settings(store, "1s")
    settings["target"]["replica_directories"] = [str(clone)]
    (scenario := tmp_path / "clone.toml").write_text(format_test_scenario(settings))
    options = "--continue-from", directory, "--output-directory", tmp_path / "refused"
    assert "preflight check failed" in run_stamphunt("run", scenario, *options, exit_code=2).stderr
    assert {path: path.read_bytes() for path in store.glob("*/f?")} == contents

    arguments = store, "1s", "--continue-from", tmp_path / "refused"
    with start_posix_run(create_run(tmp_path, "next"), *arguments) as run:
        run.wait_for_verdict("pass")


def test_check_repeats_the_findings_of_a_failed_continuation(tmp_path, store, directory):
    with next(store.glob("*/f0")).open("r+b") as stream:
        stream.write(b"X" * 10_000)
    arguments = store, "1s", "--continue-from", directory
    with start_posix_run(create_run(tmp_path, "next"), *arguments) as run:
        run.wait_for_verdict("fail")
    result = json.loads(run_stamphunt("check", run.directory, "--json", exit_code=1).stdout)
    assert result["findings"] == run.read_findings()


def test_restored_backup_is_refused_once_the_files_have_changed(tmp_path, store):
    with start_posix_run(create_run(tmp_path, "first"), store, "1h") as run:
        run.wait_for_phase("load")
    for name in ("current", "outdated"):
        shutil.copytree(run.directory, tmp_path / name)
    for name, exit_codes in (("current", (0, 3)), ("outdated", (2,))):
        shutil.rmtree(run.directory)
        (tmp_path / name).rename(run.directory)
        result = run_command("finish", run.directory)
        assert result.returncode in exit_codes, result.stdout + result.stderr
    assert "restore from a backup" in result.stderr


def test_only_one_of_a_renamed_directory_and_its_copy_stays_usable(tmp_path, store, directory):
    (tmp_path / "elsewhere").mkdir()
    renamed = directory.rename(tmp_path / "elsewhere/renamed")
    arguments = store, "1s", "--continue-from", shutil.copytree(renamed, tmp_path / "copy")
    with start_posix_run(create_run(tmp_path, "next"), *arguments) as run:
        run.wait_for_verdict("pass")
    for command in ("verify", "clean"):
        assert "is outdated" in run_stamphunt(command, renamed, exit_code=2).stderr


def test_damaged_run_description_is_refused(directory):
    path = directory / "run.json"
    path.write_text(path.read_text().replace('"shard_count": 3', '"shard_count": 1'))
    for command in ("check", "export", "verify"):
        assert "is damaged" in run_stamphunt(command, directory, exit_code=2).stderr

    fields = json.loads(path.read_text())
    del fields["checksum"]  # as in earlier releases
    path.write_text(json.dumps(fields))
    assert "but the run judged" in run_stamphunt("check", directory, exit_code=3).stdout


def test_output_directory_whose_name_is_not_utf8(tmp_path, store):
    (scenario := tmp_path / "s.toml").write_text(
        format_test_scenario(create_posix_settings(store, "1s"))
    )
    directory = tmp_path / os.fsdecode(b"r\xe9sultat")
    result = run_stamphunt("run", scenario, "--output-directory", directory, "--json")
    assert not json.loads(result.stdout)["archive_error"]
    next(store.glob("*/f0")).write_bytes(b"X" * 65536)
    options = "--continue-from", directory, "--output-directory", tmp_path / "next"
    run_stamphunt("run", scenario, *options, "--json", exit_code=1)
    run_stamphunt("verify", directory, exit_code=1)
    run_stamphunt("status", directory, "--json", exit_code=1)


def test_verify_reads_files_that_are_not_writable(store, directory):
    require_root()
    script = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, store]
    run_stamphunt("verify", directory, program=[*prefix, *COMMAND])


def test_failed_verification_outlasts_a_later_pass(tmp_path, store, directory):
    (path,) = store.glob("*/f0")
    intact = path.read_bytes()
    path.write_bytes(intact[:5000] + b"XXXX" + intact[5004:])
    run_stamphunt("verify", directory, exit_code=1)
    path.write_bytes(intact)
    run_stamphunt("verify", directory)

    arguments = store, "1s", "--continue-from", directory
    with start_posix_run(create_run(tmp_path, "next"), *arguments) as continuation:
        assert continuation.process.wait() == 2
    run_stamphunt("finish", directory, exit_code=1)
    assert "corrupt_block" in run_stamphunt("status", directory, exit_code=1).stdout
    result = json.loads(run_stamphunt("compare", directory, directory, "--json").stdout)
    assert [item["verdict"] for item in result["results"]] == ["fail", "fail"]
    run_stamphunt("bundle", directory, "--output", directory / "verdict.json", exit_code=2)
    run_stamphunt("bundle", directory)
    with tarfile.open(directory / "bundle.tar.gz") as archive:
        assert json.load(archive.extractfile("bundle/verdict.json"))["verdict"] == "fail"
        for name in ("findings.jsonl", "findings.txt"):
            assert b"corrupt_block" in archive.extractfile(f"bundle/{name}").read()
        earlier = json.load(archive.extractfile("bundle/before-verify/verdict.json"))
        assert earlier["verdict"] == "pass"
    shutil.unpack_archive(directory / "bundle.tar.gz", tmp_path)
    assert "May hold: write" in run_stamphunt("explain", tmp_path / "bundle", "f0", "1").stdout


def test_campaign_stops_on_a_full_disk_and_loses_no_seed(tmp_path, store):
    require_root()
    (tmp_path / "scenario.toml").write_text(
        format_test_scenario(create_posix_settings(store, "1s"))
    )
    script = """
        mkdir out && mount -t tmpfs -o size=400m tmpfs out
        "$@" scenario.toml --seeds 1-3 &
        until [ -e out/c/seed-2.log ]; do sleep 0.01; done
        cat /dev/zero >out/filler 2>/dev/null
        wait $!; echo "exit code $?" >&2
        rm out/filler && test -s out/c/report.html && "$@" --resume --json
    """
    command = [*COMMAND, "campaign", "--output-directory", "out/c"]
    result = subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, "sh", *command],
        cwd=tmp_path,
        capture_output=True,
        text=True,
    )
    assert "No space left on device\nexit code 4" in result.stderr
    runs = json.loads(result.stdout)["runs"]
    assert [(run["seed"], run["verdict"]) for run in runs] == [(n, "pass") for n in (1, 2, 3)]
