"""In `verify`, a waiver's `action` covers the run's damage, and none from after its audit."""

import os

from benchmarks.support.scenarios import read_json_lines
from tests.support.runs import Run, run_command
from tests.support.unobserved import format_test_scenario


def zero_file(path):
    path.write_bytes(bytes(path.stat().st_size))


def run_with_waived_damage(tmp_path, kinds, damage_files):
    """Return the run's directory in the store, and a function that verifies the run."""
    (store := tmp_path / "store").mkdir()
    resume_path, hooks_path = tmp_path / "resume", tmp_path / "hooks.toml"
    hooks_path.write_text(
        f'[hooks]\nkill = "true"\nrestart = "until [ -e {resume_path} ]; do sleep 0.1; done"\n'
    )
    settings = {
        "duration": "4s",
        "target": {"adapter": "posix", "mounts": [str(store)], "replica_directories": [str(store)]},
        "contract": {"heal_window": "1s"},
        "workload": {
            "client_count": 2,
            "file_count": 2,
            "file_size": "64KiB",
            "prefill_fraction": 1,
            "block_writes_per_second": 100,
            "operation_timeout": "30s",
            "files": {"operations": ["append"]},
        },
        "faults": [{"at": "0.5s", "action": "kill", "nodes": [0], "duration": "3s"}],
        "waivers": [{"kind": kind, "action": "kill", "reason": "known"} for kind in kinds],
    }
    (path := tmp_path / "scenario.toml").write_text(format_test_scenario(settings))

    def run_verify(expected_code):
        result = run_command("verify", run.directory, "--host-config", hooks_path)
        assert result.returncode == expected_code, result.stdout + result.stderr
        findings = read_json_lines(run.directory / "verify/findings.jsonl")
        return {(store / item["file"], item["waiver"]) for item in findings}

    with Run(tmp_path).start(path, "--host-config", hooks_path) as run:
        run.wait_for_phase("drain")
        (directory,) = store.iterdir()
        damage_files(directory)
        resume_path.touch()
        assert run.wait_for_verdict("pass")["waived_finding_count"]
    return directory, run_verify


def test_damage_after_a_complete_audit_is_not_waived(tmp_path):
    def damage_files(directory):
        with (directory / "f0").open("r+b") as stream:
            stream.write(bytes(64 << 10))

    kinds = "lost_write", "stale_read", "wrong_size"
    directory, run_verify = run_with_waived_damage(tmp_path, kinds, damage_files)
    assert run_verify(0) == {(directory / "f0", "known")}

    zero_file(directory / "f1")
    script_path = next(item for item in sorted(directory.glob("s*/*")) if item.stat().st_size)
    os.truncate(script_path, 0)
    assert run_verify(1) == {
        (directory / "f0", "known"),
        (directory / "f1", None),
        (script_path, None),
    }


def invert_byte(path, offset):
    with path.open("r+b") as stream:
        (value,) = os.pread(stream.fileno(), 1, offset)
        os.pwrite(stream.fileno(), bytes([value ^ 0xFF]), offset)


def test_further_damage_of_a_waived_scripted_file_is_not_waived(tmp_path):
    damaged_paths = []

    def damage_files(directory):
        paths = sorted(directory.glob("s*/*"))
        damaged_paths.append(next(item for item in paths if item.stat().st_size > 2000))
        invert_byte(damaged_paths[0], 2000)

    _, run_verify = run_with_waived_damage(tmp_path, ["corrupt_block"], damage_files)
    (path,) = damaged_paths
    assert run_verify(0) == {(path, "known")}
    invert_byte(path, 100)
    assert run_verify(1) == {(path, None)}
