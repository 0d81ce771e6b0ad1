"""A continuation waives the damage that remains from an earlier run's fault, and no other."""

import json
import os

import pytest

from benchmarks.support.scenarios import format_scenario
from stamphunt.model.findings import FindingKind
from tests.end_to_end.test_release_cycle import create_posix_settings, create_run
from tests.independent.continuation import test_interrupted_verification as verification
from tests.support.command_line import run_stamphunt
from tests.support.runs import run_command
from tests.support.unobserved import format_test_scenario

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
    path.write_text(format_test_scenario(settings | {"faults": faults}))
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
    (path := tmp_path / "second.toml").write_text(format_test_scenario(settings))
    with create_run(tmp_path, "second").start(path, "--continue-from", first.directory) as second:
        second.wait_for_verdict("pass")


# Only a verification that finds a block correct ends the waiver of its damage.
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
    path.write_text(format_test_scenario(settings))
    hooks_path.write_text('[hooks]\nkill = "true"\nrestart = "false"\n')
    arguments = "run", path, "--host-config", hooks_path, "--output-directory"
    require_exit_code(3, *arguments, first)
    next(tmp_path.glob("store/*/f0")).write_bytes(bytes(FILE_SIZE))
    hooks_path.write_text('[hooks]\nkill = "true"\nrestart = "true"\n')
    require_exit_code(0, "verify", first, "--host-config", hooks_path)
    path.write_text(format_test_scenario(settings | {"faults": []}))
    result = run_command(*arguments, tmp_path / "second", "--continue-from", first)
    assert result.returncode == 0, result.stdout
    require_exit_code(0, *arguments, tmp_path / "third", "--continue-from", tmp_path / "second")


# A waiver's `action` covers stored damage only until a verification finds the block correct.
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
    (path := tmp_path / "second.toml").write_text(format_test_scenario(settings))
    with create_run(tmp_path, "second").start(path, "--continue-from", first.directory) as second:
        assert second.process.wait() == 1


# Waived damage that is still stored stays waived in a continuation, also in the file `probe`.
@pytest.mark.parametrize("block", [200, 1])
def test_waived_probe_block_stays_waived(tmp_path, block):
    """The preflight check reads block 1 before it writes there, and never accesses block 200."""
    (store := tmp_path / "store").mkdir()
    marker_path, hooks_path = tmp_path / "damaged", tmp_path / "hooks.toml"
    offset = block * BLOCK_SIZE + 900
    command = f"printf XXXX | dd of=$(echo {store}/*/probe) bs=1 seek={offset} conv=notrunc"
    hooks_path.write_text(
        f'[hooks]\nkill = "true"\nrestart = "! mkdir {marker_path} || {command}"\n'
    )
    settings = {
        "duration": "3s",
        "target": {"adapter": "posix", "mounts": [str(store)], "replica_directories": [str(store)]},
        "contract": {"heal_window": "1s"},
        "workload": {
            "client_count": 2,
            "file_count": 2,
            "file_size": "1MiB",
            "block_writes_per_second": 50,
            "operation_timeout": "30s",
        },
        "faults": [{"at": "0.5s", "action": "kill", "nodes": [0], "duration": "2s"}],
        "waivers": [{"kind": "corrupt_block", "action": "kill", "reason": "known"}],
    }
    (path := tmp_path / "scenario.toml").write_text(format_test_scenario(settings))
    arguments = "run", path, "--host-config", hooks_path, "--output-directory"
    result = run_command(*arguments, tmp_path / "first")
    assert (result.returncode, "waived: 1" in result.stdout) == (0, True), result.stdout
    for earlier, name in ("first", "second"), ("second", "third"):
        result = run_command(*arguments, tmp_path / name, "--continue-from", tmp_path / earlier)
        assert result.returncode == 0, result.stdout


# A continuation's `pass` names the findings that were waived in its verification.
run, store = verification.run, verification.store


def test_continuation_reports_the_waived_finding_of_its_verification(tmp_path, run, store):
    """The verification finds a corrupt copy, which its read-back then repairs."""
    store.holds_replies = False
    path, directory = tmp_path / "run.toml", tmp_path / "second"
    path.write_text(f'{path.read_text()}\n[[waivers]]\nkind = "corrupt_block"\nreason = "known"\n')
    options = "--continue-from", run.directory, "--output-directory", directory, "--json"
    verdict = json.loads(run_stamphunt("run", path, *options, env=run.environment).stdout)
    if verification.list_kinds(directory / "verify") != ["corrupt_block"]:
        pytest.fail("the verification did not report the corrupt copy")
    assert "corrupt_block" in " ".join(verdict["reasons"])
