"""The scenarios of `examples/`, against GlusterFS, MooseFS and CephFS.

No result may depend on whether a race in a store occurs, so `confirm_run` decides each run.
"""

import shutil
import tomllib
from pathlib import Path

import pytest

from benchmarks.support.scenarios import (
    merge_settings,
    read_json_lines,
    run_scenario,
)
from examples.compare_copies import find_differing_blocks, list_copies
from tests.support.real_stores import (
    HOST_CONFIG_PATH,
    SHARDED,
    STORE_DIRECTORY,
    call_store,
    confirm_run,
    confirm_verdict,
    enter_store,
    read_example,
)
from tests.support.runs import Run, has_enough_load, list_effective_faults, run_command
from tests.support.unobserved import format_test_scenario

BLOCK_SIZE = 4096
# With several servers down at once, MooseFS can lose chunks, and GlusterFS writes.
SINGLE_OUTAGES = {
    "fault_generator": {"repeat": True, "max_parallel_sequences": 1},
    "faults": [
        {"id": action, "action": action, "nodes": [0], "at": "1s", "duration": "2s"}
        | {"phase": "generator", "guarded": True}
        | {"sequence_id": action, "sequence_servers": [0, 1, 2]}
        for action in ("kill", "pause")
    ],
}
# A drawn sequence can take a heal window, so the first few may all have the same action.
TEMPLATES_THEN_DRAWS = SINGLE_OUTAGES | {"fault_generator": {"max_steps": 2}}


def start_example(directory, store_name, scenario_name, **overrides):
    settings = merge_settings(read_example(store_name, scenario_name), overrides)
    if store_name == "moosefs":  # a second mount can return old data
        settings["target"]["mounts"][1:], settings["waivers"] = [], []
    (path := directory / "scenario.toml").write_text(format_test_scenario(settings))
    return Run(directory).start(path, "--host-config", HOST_CONFIG_PATH)


def confirm_compared_run(run):
    verdict = confirm_run(run)
    assert verdict["counts"]["replica_blocks_verified"] > 0
    return verdict


def list_generated_actions(status):
    """Return the actions of the generated faults that have ended, and have met writes."""
    events = [event for event in status["faults"] if event["sequence_id"] and event["end_seconds"]]
    return {event["action"] for event in events if event["confirmed"] and event["block_writes"]}


def has_drawn_fault(status):
    """The faults of a template have no class."""
    return any(event["sequence_class"] for event in list_effective_faults(status))


def verify_changed_byte(directory, path, offset, server, known_blocks=()):
    result = run_command("verify", directory / "run")
    assert result.returncode == 1, result.stdout + result.stderr
    findings = read_json_lines(directory / "run/verify/findings.jsonl")
    [finding] = [item for item in findings if (item["file"], item["block"]) not in known_blocks]
    assert (finding["kind"], finding["file"]) == ("corrupt_block", str(path))
    assert (finding["block"], finding["first_wrong_byte"]) == divmod(offset, BLOCK_SIZE)
    assert [item["server"] for item in finding["replicas"] if item["state"] == "wrong"] == [server]


def get_store_path(file_name):
    [directory] = (STORE_DIRECTORY / "A").glob("stamphunt-*")
    return Path(directory.name, file_name)


def verify_changed_byte_on_brick(directory, brick_number):
    brick = STORE_DIRECTORY / f"disk{brick_number}/brick"
    known_blocks = find_differing_blocks()
    copy = next(
        path
        for (name, _), paths in sorted(list_copies().items())
        for path in paths
        if path.is_relative_to(brick) and (name, 30_000 // BLOCK_SIZE) not in known_blocks
    )
    call_store("invert_byte", copy, 30_000)
    server = call_store("get_server_name", brick_number)
    verify_changed_byte(directory, copy.relative_to(brick), 30_000, server, known_blocks)


@pytest.mark.parametrize(
    ("store_name", "overrides"),
    [
        ("moosefs", SINGLE_OUTAGES),
        ("gluster", SINGLE_OUTAGES | {"contract": {"heal_window": "40s"}}),
        ("cephfs", TEMPLATES_THEN_DRAWS | {"contract": {"heal_window": "40s"}}),
    ],
    ids=["moosefs", "gluster", "cephfs"],
)
def test_store_passes_generated_faults_while_it_rebalances(
    request, tmp_path, store_name, overrides
):
    if not enter_store(request, store_name, REBALANCE_INTERVAL=5):
        return
    overrides = overrides | {"duration": "10min"}
    with start_example(tmp_path, store_name, "kills", **overrides) as run:
        run.wait_for_load_seconds(15)
        run.wait_for_status(lambda status: list_generated_actions(status) == {"kill", "pause"})
        if not overrides["fault_generator"].get("repeat"):
            run.wait_for_status(has_drawn_fault)
        # Generated outages can cover nearly all of a short load, and they block the clients.
        run.wait_for_status(lambda status: has_enough_load(status, margin_seconds=10))
        run_command("finish", run.directory)
        verdict = confirm_compared_run(run)
    assert list_generated_actions(verdict) == {"kill", "pause"}


@pytest.mark.parametrize("store_name", ["gluster", "cephfs"])
def test_store_passes_the_faults_that_follow_from_its_description(request, tmp_path, store_name):
    steps = [  # those that need traffic come before those that can stall it
        {"action": "syscall_fault", "nodes": [0], "call": "f*sync"},
        {"action": "delay_link", "sides": [["client-0"], ["server-0", "server-1", "server-2"]]},
        {"action": "partition", "sides": [["server-0", "client-1"], ["server-1", "server-2"]]},
        {"action": "pause", "role": "metadata", "nodes": [0]},
        {"action": "kill", "role": "client", "process": "mount", "nodes": [1]},
    ]
    faults = [step | {"at": 1 + 4 * index, "duration": 2} for index, step in enumerate(steps)]
    if enter_store(request, store_name, SERVER_COUNT=3):
        overrides = {"duration": "25s", "contract": {"heal_window": "25s"}, "faults": faults}
        with start_example(tmp_path, store_name, "healthy", **overrides) as run:
            verdict = confirm_run(run)
        events = [event for event in verdict["faults"] if event["planned"]]
        assert {event["id"][0] for event in events if event["confirmed"]} == set("01234")
        assert {event["id"][0] for event in events if event["triggered_seconds"]} == set("012")


@pytest.mark.parametrize(
    ("store_name", "variables", "offset"),
    [
        ("gluster", SHARDED, 5_000_000),
        # A move reads the copy, so MooseFS could find and replace it before `verify` has started.
        ("moosefs", {"REBALANCE_LIMITS": "0,0"}, 1_000_000),
        ("cephfs", {}, 5_000_000),
    ],
)
def test_changed_byte_is_located(request, tmp_path, store_name, variables, offset):
    if enter_store(request, store_name, **variables):
        with start_example(tmp_path, store_name, "healthy", contract={"heal_window": "4s"}) as run:
            confirm_run(run)
        path = get_store_path("f2")
        verify_changed_byte(tmp_path, path, offset, call_store("change_byte", path, offset))


@pytest.mark.parametrize("scenario_name", ["add-brick", "replace-brick"])
def test_gluster_passes_and_its_new_brick_is_verified(request, tmp_path, scenario_name):
    if enter_store(request, "gluster", SERVER_COUNT=3):
        with start_example(tmp_path, "gluster", scenario_name) as run:
            verdict = confirm_compared_run(run)
        reported = {(item["file"], item["block"]) for item in run.read_findings()}
        assert find_differing_blocks() <= reported
        # The waiver of add-brick.toml has no action, so it also covers findings outside the fault.
        [fault] = [fault for fault in verdict["faults"] if fault["action"] == "command"]
        heal_deadline = fault["end_seconds"] + fault["heal_window_seconds"]
        for finding in (item for item in run.read_findings() if item["waiver"]):
            assert fault["begin_seconds"] < finding["seconds"] < heal_deadline
        verify_changed_byte_on_brick(tmp_path, 3)


def test_second_run_continues_after_a_restart_and_a_replaced_brick(request, tmp_path):
    if not enter_store(request, "gluster", SERVER_COUNT=3):
        return
    settings = merge_settings(read_example("gluster"), {"contract": {"heal_window": "4s"}})
    (tmp_path / "long.toml").write_text(format_test_scenario({**settings, "duration": "10min"}))
    with Run(tmp_path) as run:
        run.start(tmp_path / "long.toml").wait_for_load_seconds(3)
        assert run_command("finish", run.directory).returncode == 0
        confirm_run(run)
    call_store("call_for_all_servers", "hook_kill", "hook_restart")
    call_store("command_replace_brick", 1)
    described_bricks = set(tomllib.loads(HOST_CONFIG_PATH.read_text())["servers"])
    assert described_bricks == {call_store("get_server_name", number) for number in (0, 2, 3)}

    copy = STORE_DIRECTORY / "disk3/brick" / get_store_path("f2")
    call_store("invert_byte", copy, 30_000)
    damaged_content = copy.read_bytes()
    verdict = run_scenario(settings, tmp_path / "damaged", "--continue-from", run.directory)
    assert (verdict["verdict"], verdict["finding_count"]) == ("fail", 1)
    assert copy.read_bytes() == damaged_content

    call_store("invert_byte", copy, 30_000)
    assert run_command("status", run.directory).returncode == 1
    shutil.rmtree(*run.directory.glob("verify-*"))  # the failed verification
    run_scenario(settings, tmp_path / "repaired", "--continue-from", run.directory)
    assert confirm_verdict(tmp_path / "repaired")["counts"]["block_writes_acknowledged"] > 0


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
    run_scenario(settings, tmp_path / "run", "--host-config", HOST_CONFIG_PATH)
    assert confirm_verdict(tmp_path / "run")["verdict"] == "fail"
    findings = read_json_lines(tmp_path / "run/findings.jsonl")
    assert "unreadable_block" in {finding["kind"] for finding in findings}
