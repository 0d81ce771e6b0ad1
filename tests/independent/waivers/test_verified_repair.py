"""A waiver's `action` covers stored damage only until a verification finds the block correct."""

import pytest

from benchmarks.support.scenarios import format_scenario
from tests.end_to_end.test_release_cycle import create_run
from tests.independent.waivers.test_inherited_waivers import (
    FILE_SIZE,
    create_settings,
    replace_blocks,
    run_with_fault,
)
from tests.support.runs import run_command


@pytest.mark.slow
@pytest.mark.parametrize(
    ("was_damaged", "command"), [(False, "run"), (True, "run"), (True, "verify")]
)
def test_loss_after_a_verified_repair_is_not_waived(tmp_path, was_damaged, command):
    contents = []

    def erase_file(path):
        contents.append(path.read_bytes())
        if was_damaged:
            path.write_bytes(bytes(FILE_SIZE))

    settings = create_settings(tmp_path)
    first = run_with_fault(tmp_path, settings, "kill", erase_file)
    first.wait_for_verdict("pass")
    (file_path,) = tmp_path.glob("store/*/f0")
    damaged = file_path.read_bytes() if was_damaged else bytes(FILE_SIZE)
    replace_blocks(file_path, bytes(FILE_SIZE), contents[0])
    result = run_command("verify", first.directory)
    if result.returncode or "waived" in result.stdout:
        pytest.fail(result.stdout)
    file_path.write_bytes(damaged)
    if command == "verify":
        assert run_command("verify", first.directory).returncode == 1
        return
    (path := tmp_path / "second.toml").write_text(format_scenario(settings))
    with create_run(tmp_path, "second").start(path, "--continue-from", first.directory) as second:
        assert second.process.wait() == 1
