"""Only a verification that finds a block correct ends the waiver of its damage."""

import os

import pytest

from benchmarks.support.scenarios import format_scenario
from tests.independent.waivers.test_inherited_waivers import (
    FILE_SIZE,
    create_settings,
    run_with_fault,
)
from tests.support.runs import run_command

pytestmark = pytest.mark.slow


def require_exit_code(expected, *arguments):
    if (result := run_command(*arguments)).returncode != expected:
        pytest.fail(result.stdout + result.stderr)


def test_missing_copy_does_not_end_the_waiver_of_its_damage(tmp_path):
    settings = create_settings(tmp_path)
    settings["waivers"] += [
        {"kind": kind, "reason": "transient"} for kind in ("missing_replica", "wrong_size")
    ]
    run = run_with_fault(
        tmp_path, settings, "kill", lambda path: path.write_bytes(bytes(FILE_SIZE))
    )
    require_exit_code(0, "verify", run.directory)
    (path,) = tmp_path.glob("store/*/f0")
    data = path.read_bytes()
    os.truncate(path, FILE_SIZE // 2)
    require_exit_code(0, "verify", run.directory)
    path.write_bytes(data)
    assert run_command("verify", run.directory).returncode == 0


def test_damage_that_only_verify_has_waived_stays_waived_in_a_continuation(tmp_path):
    settings = create_settings(tmp_path) | {
        "audit": {"final_timeout": "3s"},
        "faults": [{"at": "0.2s", "action": "kill", "nodes": [0], "duration": "2.5s"}],
    }
    path, hooks_path, first = tmp_path / "run.toml", tmp_path / "hooks.toml", tmp_path / "first"
    path.write_text(format_scenario(settings))
    hooks_path.write_text('[hooks]\nkill = "true"\nrestart = "false"\n')
    arguments = "run", path, "--host-config", hooks_path, "--output-directory"
    require_exit_code(3, *arguments, first)
    next(tmp_path.glob("store/*/f0")).write_bytes(bytes(FILE_SIZE))
    hooks_path.write_text('[hooks]\nkill = "true"\nrestart = "true"\n')
    require_exit_code(0, "verify", first, "--host-config", hooks_path)
    path.write_text(format_scenario(settings | {"faults": []}))
    result = run_command(*arguments, tmp_path / "second", "--continue-from", first)
    assert result.returncode == 0, result.stdout
    require_exit_code(0, *arguments, tmp_path / "third", "--continue-from", tmp_path / "second")
