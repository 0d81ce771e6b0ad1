"""A stopped run keeps its findings, its history and its files, whatever command follows."""

import contextlib
import json
import os
import pty
import shutil
import signal
import subprocess

import pytest

from tests.end_to_end.test_release_cycle import create_posix_settings, create_run, start_posix_run
from tests.support.command_line import run_stamphunt
from tests.support.runs import COMMAND, wait_until
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow


@pytest.fixture
def store(tmp_path):
    (tmp_path / "store").mkdir()
    return tmp_path / "store"


@pytest.fixture
def failed_run(tmp_path, store):
    """A run that has findings in `findings.jsonl`, and was stopped during its load."""

    def damage_file():
        with next(store.glob("*/f0")).open("r+b") as stream:
            stream.write(b"X" * 65536)
        return run.read_status()["verdict"] == "fail" and run.read_findings()

    with start_posix_run(create_run(tmp_path, "failed"), store, "1h") as run:
        run.wait_for_phase("load")
        wait_until(damage_file)
        run.process.terminate()
        run.wait_for_verdict("fail")
    return run


def read_store(store):
    return {path: path.read_bytes() for path in store.glob("*/f?")}


def list_finding_keys(run):
    return {(item["file"], item["block"], item["found_bytes"]) for item in run.read_findings()}


def write_posix_scenario(directory, store, duration):
    path = directory / "scenario.toml"
    path.write_text(format_test_scenario(create_posix_settings(store, duration)))
    return path


def read_status(directory):
    path = directory / "status.json"
    return json.loads(path.read_text()) if path.exists() else {}


def test_incomplete_directory_is_not_resumed(tmp_path, store, failed_run):
    directory, contents = failed_run.directory, read_store(store)
    keys = list_finding_keys(failed_run)
    run_stamphunt("bundle", directory)
    shutil.unpack_archive(directory / "bundle.tar.gz", tmp_path)
    assert "only results" in run_stamphunt("finish", tmp_path / "bundle", exit_code=2).stderr
    assert "finish" not in run_stamphunt("check", tmp_path / "bundle", exit_code=2).stderr

    for path in {*directory.glob("metadata.*"), *directory.rglob("*.version")}:
        path.unlink()
    assert "lacks metadata.sqlite" in run_stamphunt("finish", directory, exit_code=2).stderr
    (directory / "metadata.sqlite").touch()
    assert "no record of the run" in run_stamphunt("finish", directory, exit_code=2).stderr

    assert read_store(store) == contents and list_finding_keys(failed_run) == keys
    assert json.loads((directory / "verdict.json").read_text())["verdict"] == "fail"
    assert not (directory / "finish-requested").exists()


def test_clean_refuses_to_delete_an_unsaved_history(store, failed_run):
    directory = failed_run.directory
    assert "has not saved" in run_stamphunt("clean", directory, exit_code=2).stderr
    run_stamphunt("finish", directory, exit_code=1)
    run_stamphunt("clean", directory)
    assert not list(store.iterdir())
    run_stamphunt("check", directory, exit_code=1)


def test_clean_discards_an_unsaved_history_on_request(store, failed_run):
    run_stamphunt("clean", failed_run.directory, "--discard-history")
    assert not list(store.iterdir()) and not (failed_run.directory / "nodes").exists()


def test_fail_verdict_outlasts_the_loss_of_the_journal(failed_run):
    directory, keys = failed_run.directory, list_finding_keys(failed_run)
    earlier = read_status(directory)
    journal_nodes = list(directory.glob("nodes/checker-*"))
    assert journal_nodes
    for path in journal_nodes:
        shutil.rmtree(path)

    def is_resumed(status):
        assert status["verdict"] == "fail" and status["finding_count"] >= earlier["finding_count"]
        return status["seconds"] > earlier["seconds"] + 3

    with failed_run.start("--resume") as run:
        wait_until(lambda: is_resumed(read_status(directory)) or run.process.poll() is not None)
        run.process.terminate()
        assert run.wait_for_verdict("fail")["finding_count"] >= earlier["finding_count"]
    assert list_finding_keys(run) >= keys
    assert "<failure" in (directory / "junit.xml").read_text()


def test_empty_status_file_after_a_power_loss_is_rebuilt(failed_run):
    directory = failed_run.directory
    (directory / "verdict.json").unlink()
    (directory / "status.json").write_bytes(b"")
    assert "corrupt_block" in run_stamphunt("status", directory, exit_code=1).stdout
    verdict = json.loads(run_stamphunt("finish", directory, "--json", exit_code=1).stdout)
    assert verdict["phase"] == "done"
    assert verdict["finding_count"] == len(failed_run.read_findings())


def test_finish_rewrites_reports_that_are_older_than_the_verdict(failed_run):
    path = failed_run.directory / "junit.xml"
    stopped_report = shutil.copy2(path, failed_run.directory.parent)
    run_stamphunt("finish", failed_run.directory, exit_code=1)
    final_report = path.read_text()
    shutil.copy2(stopped_report, path)
    assert path.read_text() != final_report
    run_stamphunt("finish", failed_run.directory, exit_code=1)
    assert path.read_text() == final_report


def test_blocked_output_does_not_stop_the_agent(tmp_path, store):
    directory, scenario = tmp_path / "run", write_posix_scenario(tmp_path, store, "1h")
    os.mkfifo(pipe := tmp_path / "pipe")
    with (
        open(os.open(pipe, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as filler,
        pipe.open("wb") as stderr,
    ):
        command = [*COMMAND, "run", scenario, "--output-directory", directory]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=stderr)
        try:
            wait_until(lambda: read_status(directory).get("counts", {}).get("block_reads_judged"))
            while filler.write(b"."):
                pass
            (directory / "finish-requested").touch()
            wait_until((directory / "junit.xml").exists, 120)
        finally:
            filler.read()
            process.terminate()
            process.wait()
    assert json.loads((directory / "verdict.json").read_text())["phase"] == "done"


@pytest.mark.parametrize("arguments", [["run"], ["campaign", "--seeds=1"]], ids=lambda x: x[0])
def test_nohup_protects_from_sighup(tmp_path, store, arguments):
    directory, scenario = tmp_path / "run", write_posix_scenario(tmp_path, store, "3s")
    command = ["nohup", *COMMAND, *arguments, scenario, "--output-directory", directory]
    run_directory = directory if arguments == ["run"] else directory / "seed-1"
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        wait_until(lambda: read_status(run_directory).get("phase", "starting") != "starting")
        process.send_signal(signal.SIGHUP)
    assert process.returncode == 0


def test_closed_terminal_keeps_the_exit_code(failed_run):
    controller, terminal = pty.openpty()
    os.close(controller)
    with contextlib.closing(open(terminal, "wb")) as stdout:
        run_stamphunt("status", failed_run.directory, exit_code=1, stdout=stdout)
