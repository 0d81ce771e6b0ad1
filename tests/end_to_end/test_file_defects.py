"""A route that shows a file as empty, short, long or absent fails, although the replicas match."""

import os
import shutil

import pytest

from benchmarks.support.scenarios import read_json_lines, run_scenario
from tests.support.example_adapter import install_example_adapter
from tests.support.runs import Run, run_command, wait_until
from tests.support.unobserved import REAL_TIME_SETTINGS

FILE_SIZE = 1 << 20

# While the file "defect" exists, each of the files f0 to f4 has a defect of its own. A read that
# exposes one leaves a marker. The error of f4 is what a dead server's Unix socket gives.
DEFECTIVE_CLIENT = f"""
read_correctly = MirrorClient.read_into


def read_with_defects(self, path, offset, buffer):
    byte_count = read_correctly(self, path, offset, buffer)
    root, name = Path(self._directories[0]).parent, Path(path).name
    if not (root / "defect").exists():
        return byte_count
    size = {{"f0": 0, "f1": {FILE_SIZE // 2 + 100}, "f2": {2 * FILE_SIZE}}}.get(name, {FILE_SIZE})
    wrong_count = max(0, min(len(buffer), size - offset))
    if wrong_count != byte_count or name in ("f3", "f4"):
        with (root / f"exposed-{{name}}").open("a") as stream:
            stream.write("." * (name != "f2" or offset == {FILE_SIZE}))
    if name == "f3":
        raise FileNotFoundError(2, os.strerror(2), path)
    if name == "f4":
        raise FileNotFoundError(2, os.strerror(2))
    return wrong_count


MirrorClient.read_into = read_with_defects
"""


def get_kinds_by_file(findings):
    return {(os.path.basename(finding["file"]), finding["kind"]) for finding in findings}


def test_defects_that_end_before_the_audit_are_found_through_a_threaded_session(tmp_path):
    environment = install_example_adapter(tmp_path, DEFECTIVE_CLIENT)
    scenario_path, store = tmp_path / "mirror.toml", tmp_path / "mirror"
    scenario = scenario_path.read_text().replace('"5s"', '"1h"')
    scenario_path.write_text(scenario + "file_count = 6\nzipf_exponent = 0\nread_fraction = 0.95\n")
    markers = [store / f"exposed-f{index}" for index in range(5)]
    with Run(tmp_path, environment=environment) as run:
        run.start(scenario_path).wait_for_phase("load")
        (store / "defect").touch()
        wait_until(lambda: all(path.exists() and path.stat().st_size > 1 for path in markers))
        (store / "defect").unlink()
        assert run.read_status()["phase"] == "load"
        run.finish_load().wait_for_verdict("fail")
    assert get_kinds_by_file(run.read_findings()) == {
        ("f0", "wrong_size"),
        ("f1", "wrong_size"),
        ("f2", "wrong_size"),
        ("f3", "missing_file"),
    }


@pytest.mark.parametrize("damaged_mount", ["A", "B"])
def test_verify_checks_every_file_through_every_mount(tmp_path, damaged_mount):
    (replica := tmp_path / "replica").mkdir()
    for name in "AB":
        (tmp_path / name).symlink_to(replica)
    settings = {
        "duration": "2s",
        "target": {
            "adapter": "posix",
            "mounts": [f"{tmp_path}/A", f"{tmp_path}/B"],
            "replica_directories": [str(replica)],
        },
        "contract": {"heal_window": "1s"},
        "workload": {
            "client_count": 2,
            "host_count": 1,
            "file_count": 5,
            "file_size": "1MiB",
            "block_writes_per_second": 100,
            "operation_timeout": "30s",
        },
    }
    assert run_scenario(settings | REAL_TIME_SETTINGS, tmp_path / "run")["verdict"] == "pass"

    (mount := tmp_path / damaged_mount).unlink()
    [directory] = shutil.copytree(replica, mount).iterdir()
    for name, size in {"f0": 0, "f1": FILE_SIZE - 1, "f2": 2 * FILE_SIZE}.items():
        os.truncate(directory / name, size)
    (directory / "f3").unlink()
    result = run_command("verify", tmp_path / "run")
    assert result.returncode == 1, result.stdout + result.stderr
    findings = read_json_lines(tmp_path / "run/verify/findings.jsonl")
    assert get_kinds_by_file(findings) == {
        ("f0", "wrong_size"),
        ("f1", "wrong_size"),
        ("f2", "wrong_size"),
        ("f3", "missing_file"),
    }
    assert {finding["request"]["mount"] for finding in findings} == {str(mount)}

    shutil.rmtree(directory)  # as if the store were not mounted
    result = run_command("verify", tmp_path / "run")
    assert result.returncode in (2, 3), result.stdout + result.stderr
