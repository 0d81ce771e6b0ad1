"""Damage that a waiver's `action` covered stays waived in a continuation."""

from stamphunt.model.findings import FindingKind
from tests.end_to_end.test_release_cycle import create_posix_settings, create_run
from tests.support.runs import run_command
from tests.support.unobserved import format_test_scenario

KINDS = "replica_mismatch", "stale_read", "lost_write", "late_heal"
SETTINGS = {
    "duration": "3s",
    "target": {"server_count": 3},
    "contract": {"heal_window": "2s"},
    "workload": {"file_count": 2, "block_writes_per_second": 100},
    "waivers": [{"kind": kind, "action": "kill", "reason": "known"} for kind in KINDS],
}


def test_remaining_damage_stays_waived(tmp_path):
    settings = SETTINGS | {"faults": [{"at": "0.5s", "nodes": [1], "duration": "2s"}]}
    with create_run(tmp_path, "first").start_scenario(settings, "--bug=lost_heal=0.5") as first:
        assert first.wait_for_verdict("pass")["waived_finding_count"]
    arguments = "--continue-from", first.directory
    with create_run(tmp_path, "second").start_scenario(SETTINGS, *arguments) as second:
        second.wait_for_verdict("pass")


def test_only_the_earlier_runs_damage_is_waived(tmp_path):
    (store := tmp_path / "store").mkdir()
    resume_path, hooks_path = tmp_path / "resume", tmp_path / "hooks.toml"
    hooks_path.write_text(
        f'[hooks]\nkill = "true"\nrestart = "until [ -e {resume_path} ]; do sleep 0.1; done"\n'
    )
    settings = create_posix_settings(store, "4s")
    settings["workload"] |= {"prefill_fraction": 1, "files": {"operations": ["append"]}}
    kinds = map(str, FindingKind)  # the script's kind of damage depends on whether it has ended
    settings["waivers"] = [{"kind": kind, "action": "kill", "reason": "known"} for kind in kinds]
    faults = [{"at": "0.5s", "action": "kill", "nodes": [0], "duration": "3s"}]
    (path := tmp_path / "scenario.toml").write_text(
        format_test_scenario(settings | {"faults": faults})
    )
    with create_run(tmp_path, "first").start(path, "--host-config", hooks_path) as first:
        first.wait_for_phase("drain")
        (directory,) = store.iterdir()
        script_path = next(item for item in sorted(directory.glob("s*/*")) if item.stat().st_size)
        script_path.write_bytes(b"")
        with (directory / "f0").open("r+b") as stream:
            stream.write(bytes(64 << 10))
        resume_path.touch()
        first.wait_for_verdict("pass")
    damaged = {store / item["file"] for item in first.read_findings()}
    assert damaged == {directory / "f0", script_path}

    path.write_text(format_test_scenario(settings))
    with create_run(tmp_path, "second").start(path, "--continue-from", first.directory) as second:
        second.wait_for_verdict("pass")
    for command in ("verify", "check"):
        assert run_command(command, second.directory).returncode == 0
    # The same bytes in the same blocks, which have been written since.
    (directory / "f0").write_bytes(bytes(64 << 10))
    assert run_command("verify", second.directory).returncode == 1
