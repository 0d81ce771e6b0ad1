"""The scenarios of `examples/`, against GlusterFS, MooseFS and CephFS."""

import subprocess
from pathlib import Path

import pytest

from benchmarks.support.scenarios import (
    format_scenario,
    merge_settings,
    read_json_lines,
    run_scenario,
)
from tests.support.real_stores import (
    HOST_CONFIG_PATH,
    SHARDED,
    STORE_DIRECTORY,
    call_store,
    enter_store,
    read_example,
)
from tests.support.runs import Run, run_command

BLOCK_SIZE = 4096


def run_example(directory, store_name, scenario_name, expected="pass", **overrides):
    settings = merge_settings(read_example(store_name, scenario_name), overrides)
    verdict = run_scenario(settings, directory / "run", "--host-config", HOST_CONFIG_PATH)
    assert verdict["verdict"] == expected, verdict["reasons"]
    assert verdict["counts"]["replica_blocks_verified"] > 0
    return verdict


def has_valid_first_chunk(path, server):
    """Ask MooseFS itself, which replaces copies when it balances its disks."""
    output = subprocess.check_output(["mfsfileinfo", STORE_DIRECTORY / "A" / path], text=True)
    return f"{server} (status:VALID)" in output.partition("chunk 1:")[0]


def verify_changed_byte(directory, path, offset, server, result=None):
    result = result or run_command("verify", directory / "run")
    assert result.returncode == 1, result.stdout + result.stderr
    [finding] = read_json_lines(directory / "run/verify/findings.jsonl")
    assert (finding["kind"], finding["file"]) == ("corrupt_block", str(path))
    assert (finding["block"], finding["first_wrong_byte"]) == divmod(offset, BLOCK_SIZE)
    assert [item["server"] for item in finding["replicas"] if item["state"] == "wrong"] == [server]


def get_store_path(file_name):
    [directory] = (STORE_DIRECTORY / "A").glob("stamphunt-*")
    return Path(directory.name, file_name)


def verify_changed_byte_on_brick(directory, brick_number):
    brick = STORE_DIRECTORY / f"disk{brick_number}/brick"
    copy = next(path for path in brick.glob("stamphunt-*/f*") if path.stat().st_size)
    call_store("invert_byte", copy, 30_000)
    server = call_store("get_server_name", brick_number)
    verify_changed_byte(directory, copy.relative_to(brick), 30_000, server)


@pytest.mark.parametrize("store_name", ["gluster", "moosefs", "cephfs"])
@pytest.mark.parametrize(("action", "listed_action"), [("kill", "pause"), ("pause", "kill")])
def test_store_passes_generated_faults_while_it_rebalances(
    request, tmp_path, store_name, action, listed_action
):
    """A run has time for few steps, so only one with a single action is certain to generate it."""
    if enter_store(request, store_name, REBALANCE_INTERVAL=5):
        verdict = run_example(
            tmp_path,
            store_name,
            "kills",
            # MooseFS blocks its clients for about 20 s after all chunkservers were killed.
            duration="60s" if store_name == "moosefs" else "30s",
            fault_generator={"actions": [action]},
            faults=[{"at": "22s", "action": listed_action, "nodes": [1], "duration": "2s"}],
        )
        confirmed = [fault for fault in verdict["faults"] if fault["confirmed"]]
        assert {fault["action"] for fault in confirmed if fault["sequence_id"]} == {action}


@pytest.mark.parametrize(
    ("store_name", "variables", "offset"),
    [("gluster", SHARDED, 5_000_000), ("moosefs", {}, 1_000_000), ("cephfs", {}, 5_000_000)],
)
def test_changed_byte_is_located(request, tmp_path, store_name, variables, offset):
    if enter_store(request, store_name, **variables):
        run_example(tmp_path, store_name, "healthy", contract={"heal_window": "4s"})
        path = get_store_path("f2")
        for _ in range(5):
            server = call_store("change_byte", path, offset)
            result = run_command("verify", tmp_path / "run")
            if store_name != "moosefs" or result.returncode or has_valid_first_chunk(path, server):
                break
        verify_changed_byte(tmp_path, path, offset, server, result)


@pytest.mark.parametrize("scenario_name", ["add-brick", "replace-brick"])
def test_gluster_passes_and_its_new_brick_is_verified(request, tmp_path, scenario_name):
    if enter_store(request, "gluster", SERVER_COUNT=3):
        verdict = run_example(tmp_path, "gluster", scenario_name)
        # The waiver of add-brick.toml has no action, so it also covers findings outside the fault.
        [fault] = [fault for fault in verdict["faults"] if fault["action"] == "command"]
        heal_deadline = fault["end_seconds"] + fault["heal_window_seconds"]
        for finding in read_json_lines(tmp_path / "run/findings.jsonl"):
            assert fault["begin_seconds"] < finding["seconds"] < heal_deadline
        verify_changed_byte_on_brick(tmp_path, 3)


def test_second_run_continues_after_a_restart_and_a_replaced_brick(request, tmp_path):
    if not enter_store(request, "gluster", SERVER_COUNT=3):
        return
    settings = merge_settings(read_example("gluster"), {"contract": {"heal_window": "4s"}})
    (tmp_path / "long.toml").write_text(format_scenario({**settings, "duration": "10min"}))
    with Run(tmp_path) as run:
        run.start(tmp_path / "long.toml").wait_for_load_seconds(3)
        assert run_command("finish", run.directory).returncode == 0
        run.wait_for_verdict("pass")
    call_store("call_for_all_servers", "hook_kill", "hook_restart")
    call_store("command_replace_brick", 1)

    copy = STORE_DIRECTORY / "disk3/brick" / get_store_path("f2")
    call_store("invert_byte", copy, 30_000)
    damaged_content = copy.read_bytes()
    verdict = run_scenario(settings, tmp_path / "damaged", "--continue-from", run.directory)
    assert (verdict["verdict"], verdict["finding_count"]) == ("fail", 1)
    assert copy.read_bytes() == damaged_content

    call_store("invert_byte", copy, 30_000)
    verdict = run_scenario(settings, tmp_path / "repaired", "--continue-from", run.directory)
    assert verdict["verdict"] == "pass" and verdict["counts"]["block_writes_acknowledged"] > 0


def test_moosefs_without_any_chunk_fails_a_client_only_run(request, tmp_path):
    if not enter_store(request, "moosefs", IO_RETRIES=2):
        return
    target = read_example("moosefs")["target"]
    settings = read_example("moosefs") | {
        "target": {
            "adapter": "posix",
            "mounts": target["mounts"],
            "servers": [*target["chunkservers"]],
        },
        "faults": [{"at": "2s", "action": "wipe_disk", "nodes": [*range(5)], "duration": "1s"}],
    }
    verdict = run_scenario(settings, tmp_path / "run", "--host-config", HOST_CONFIG_PATH)
    assert verdict["verdict"] == "fail", verdict["reasons"]
    findings = read_json_lines(tmp_path / "run/findings.jsonl")
    assert "unreadable_block" in {finding["kind"] for finding in findings}
