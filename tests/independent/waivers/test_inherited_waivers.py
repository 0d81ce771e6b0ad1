"""A continuation waives the damage that remains from an earlier run's fault, and no other."""

import pytest

from benchmarks.support.scenarios import format_scenario
from stamphunt.model.findings import FindingKind
from tests.end_to_end.test_release_cycle import create_posix_settings, create_run
from tests.support.runs import run_command

pytestmark = pytest.mark.slow

BLOCK_SIZE = 4096
FILE_SIZE = 1 << 20


def create_settings(tmp_path, compare_replicas=True):
    (store := tmp_path / "store").mkdir()
    settings = create_posix_settings(store, "3s")
    settings["contract"]["compare_replicas"] = compare_replicas
    settings["workload"] |= {
        "file_size": FILE_SIZE,
        "prefill_fraction": 1,
        "block_writes_per_second": 40,
    }
    settings["waivers"] = [
        {"kind": str(kind), "action": "kill", "reason": "known"} for kind in FindingKind
    ]
    return settings


def replace_blocks(path, old_data, new_data):
    """Copy from `new_data` each block in which the file equals `old_data`."""
    data = bytearray(path.read_bytes())
    for offset in range(0, FILE_SIZE, BLOCK_SIZE):
        block = slice(offset, offset + BLOCK_SIZE)
        if data[block] == old_data[block]:
            data[block] = new_data[block]
    path.write_bytes(data)


def run_with_fault(tmp_path, settings, action, damage_file, *arguments):
    """Call `damage_file` with the path of f0 after the load, while a fault with `action` lasts."""
    run = create_run(tmp_path, action)
    resume_path, hooks_path = tmp_path / action / "resume", tmp_path / action / "hooks.toml"
    wait = f"until [ -e {resume_path} ]; do sleep 0.1; done"
    hooks = {"kill": "true", "restart": wait, "pause": "true", "resume": wait}
    hooks_path.write_text(format_scenario({"hooks": hooks}))
    faults = [{"at": "0.2s", "action": action, "nodes": [0], "duration": "2.5s"}]
    path = run.directory.with_suffix(".toml")
    path.write_text(format_scenario(settings | {"faults": faults}))
    with run.start(path, "--host-config", hooks_path, *arguments):
        run.wait_for_phase("drain")
        damage_file(*tmp_path.glob("store/*/f0"))
        resume_path.touch()
        run.process.wait()
    return run


@pytest.mark.parametrize("was_damaged", [False, True])
def test_repaired_damage_that_another_fault_causes_again_is_not_waived(tmp_path, was_damaged):
    contents = []

    def erase_file(path):
        contents.append(path.read_bytes())
        if was_damaged:
            path.write_bytes(bytes(FILE_SIZE))

    def erase_unchanged_blocks(path):
        replace_blocks(path, contents[0], bytes(FILE_SIZE))

    settings = create_settings(tmp_path)
    first = run_with_fault(tmp_path, settings, "kill", erase_file)
    first.wait_for_verdict("pass")
    replace_blocks(*tmp_path.glob("store/*/f0"), bytes(FILE_SIZE), contents[0])
    arguments = "--continue-from", first.directory
    second = run_with_fault(tmp_path, settings, "pause", erase_unchanged_blocks, *arguments)
    assert not (second.directory / "verify/findings.jsonl").read_text()
    second.wait_for_verdict("fail")


def test_repaired_damage_that_the_same_action_causes_again_stays_waived(tmp_path):
    contents = []

    def erase_unchanged_blocks(path):
        contents.append(path.read_bytes())
        replace_blocks(path, contents[0], bytes(FILE_SIZE))

    settings = create_settings(tmp_path)
    first = run_with_fault(tmp_path, settings, "kill", erase_unchanged_blocks)
    first.wait_for_verdict("pass")
    earlier_directory = first.directory.parent.rename(tmp_path / "first") / first.directory.name
    replace_blocks(*tmp_path.glob("store/*/f0"), bytes(FILE_SIZE), contents[0])
    arguments = "--continue-from", earlier_directory
    second = run_with_fault(tmp_path, settings, "kill", erase_unchanged_blocks, *arguments)
    second.wait_for_verdict("pass")
    result = run_command("verify", second.directory)
    assert (result.returncode, "waived" in result.stdout) == (0, True), result.stdout


@pytest.mark.parametrize("compare_replicas", [True, False])
def test_damage_that_the_read_back_found_stays_waived(tmp_path, compare_replicas):
    settings = create_settings(tmp_path, compare_replicas)
    first = run_with_fault(
        tmp_path, settings, "kill", lambda path: path.write_bytes(bytes(FILE_SIZE))
    )
    assert first.wait_for_verdict("pass")["waived_finding_count"]
    assert run_command("verify", first.directory).returncode == 0
    (path := tmp_path / "second.toml").write_text(format_scenario(settings))
    with create_run(tmp_path, "second").start(path, "--continue-from", first.directory) as second:
        second.wait_for_verdict("pass")
