"""On a machine that is set up badly, a run ends with a verdict or names the cause."""

import contextlib
import os
import signal
import sqlite3
import subprocess
import time
from pathlib import Path

import psutil
import pytest

import stamphunt
from stamphunt.model.output_files import METADATA_FILE
from tests.support.command_line import run_stamphunt
from tests.support.namespaces import enter_namespaces, mount_tmpfs
from tests.support.runs import SMALL_SCENARIO, Run, is_alive, wait_until
from tests.support.unobserved import format_test_scenario


def mount_read_only(path):
    subprocess.run(["mount", "--bind", "-o", "ro", path, path], check=True)


def test_run_survives_repeated_coordinator_crashes(tmp_path):
    with Run(tmp_path).start_scenario({"duration": "15s"}) as run:
        for index in range(5):
            run.wait_for_load_seconds(1 + 2 * index)
            coordinator = run.find_process("coordinator-0")
            coordinator.send_signal(signal.SIGTERM)
            wait_until(lambda: not is_alive(coordinator))  # noqa: B023
        run.wait_for_verdict("pass")


@contextlib.contextmanager
def keep_metadata_log_growing(directory):
    """SQLite rewinds its log at 4 MB, and then needs no free space. A reader prevents that."""
    with contextlib.closing(sqlite3.connect(directory / METADATA_FILE)) as database:
        database.execute("BEGIN")
        database.execute("SELECT * FROM summary").fetchall()
        yield


@pytest.mark.parametrize("phase", [None, "load", "heal_window"])
def test_full_output_directory_is_named_without_a_traceback(request, tmp_path, phase):
    if not enter_namespaces(request):
        return
    with Run(mount_tmpfs(tmp_path / "disk", "1G")) as run, contextlib.ExitStack() as stack:
        run.log_path = tmp_path / "run.log"
        run.start_scenario({"duration": "5s"})
        if phase:
            run.wait_for_phase("load")
            stack.enter_context(keep_metadata_log_growing(run.directory))
            run.wait_for_phase(phase)
        # Space that the run frees is taken too.
        while run.process.poll() is None:
            with (tmp_path / "disk/filler").open("ab") as filler:
                subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)
            time.sleep(0.05)
    output = run.log_path.read_text()
    # The run can use its reserve for the verdict and the reports before the filler takes it.
    has_verdict = "Verdict: inconclusive" in output and (run.directory / "report.html").exists()
    assert run.process.returncode in ((3,) if has_verdict else (2, 4)), output
    assert "No space left on device" in output or "disk is full" in output, output  # from SQLite
    assert "Traceback" not in output, output


def test_read_only_output_directory_is_named_without_a_traceback(request, tmp_path):
    if not enter_namespaces(request):
        return
    with Run(tmp_path).start_scenario({}) as run:
        run.wait_for_phase("load")
    mount_read_only(tmp_path)
    for arguments in ([tmp_path / "new"], [run.directory, "--resume"]):
        result = run_stamphunt("run", "--output-directory", *arguments, exit_code=2)
        assert "Read-only file system" in result.stderr and "Traceback" not in result.stderr


def test_command_works_without_a_writable_kernel_cache(request, tmp_path):
    if not enter_namespaces(request):
        return
    mount_read_only(tmp_path)
    mount_read_only(Path(stamphunt.__file__).parent)
    environment = {"HOME": str(tmp_path), "PATH": os.environ["PATH"]}
    assert "unrecognized" in run_stamphunt("decode", __file__, env=environment).stdout


def test_run_ends_although_its_clients_cannot_be_killed(request, tmp_path):
    """A write to a frozen file system sleeps uninterruptibly."""
    if not enter_namespaces(request, "mkfs.ext4", "fsfreeze"):
        return
    image, mount = tmp_path / "store.img", tmp_path / "store"
    mount.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "256M"], check=True)
    subprocess.run(["mount", "-o", "loop", image, mount], check=True)
    scenario = tmp_path / "scenario.toml"
    settings = {
        **SMALL_SCENARIO,
        "duration": "5s",
        "target": {"adapter": "posix", "mounts": [str(mount)], "replica_directories": [str(mount)]},
        "contract": {"heal_window": "2s"},
    }
    scenario.write_text(format_test_scenario(settings))
    with Run(tmp_path).start(scenario) as run:
        run.wait_for_load_seconds(1)
        client = run.find_process("client-0")
        subprocess.run(["fsfreeze", "--freeze", mount], check=True)
        try:
            assert run.process.wait(400) == 3, run.log_path.read_text()
            assert psutil.pid_exists(client.pid)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", mount], check=True)
    assert (run.directory / "report.html").exists()


def test_more_replicas_than_servers_are_refused(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text("target = { server_count = 3 }\ncontract = { replica_count = 16 }\n")
    for command in ("validate", "run"):
        result = run_stamphunt(command, path, exit_code=2, cwd=tmp_path)
        assert "contract.replica_count = 16: the store has 3 servers" in result.stderr


def test_too_long_output_path_is_refused(tmp_path):
    directory = tmp_path.joinpath(*["x" * 200] * 3)
    result = run_stamphunt("run", "--output-directory", directory, exit_code=2)
    assert "characters" in result.stderr
