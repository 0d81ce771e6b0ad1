"""Each single misbehavior of a store is reported exactly, also when the checker fails with it."""

import json
import os
import time

import pytest

from tests.independent.harness import RecordedRun
from tests.independent.store import READ_DEFECTS, WRITE_DEFECTS, DirectoryStore
from tests.support.runs import ENDLESS_LOAD, run_command, wait_until

pytestmark = pytest.mark.usefixtures("disable_read_timeouts")

# A read that times out is abandoned, which would excuse an injected one.
SETTINGS = {"duration": "7s", "workload": {"operation_timeout": "20s"}}


def inject_defects(run, defects):
    run.wait_for_load_seconds(1)
    run.store.armed_defects += defects
    wait_until(lambda: len(run.store.injections) == len(defects) or run.process.poll() is not None)
    assert len(run.store.injections) == len(defects)


@pytest.mark.parametrize("victim", [None, "journal-", "judge-", "coordinator-", "relay-"])
def test_defects_just_before_a_checker_crash_are_reported(tmp_path, victim):
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario(SETTINGS)
        run.wait_for_phase("load")
        processes = run.select_processes(victim) if victim else []
        defects = READ_DEFECTS + WRITE_DEFECTS

        def kill_after_last_injection(_):
            for process in processes if len(store.injections) == len(defects) else ():
                process.kill()

        store.on_injection = kill_after_last_injection
        inject_defects(run, defects)
        run.check_failing_run()


def test_defects_while_all_judges_are_paused_are_reported(tmp_path):
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario(SETTINGS)
        run.wait_for_load_seconds(1)
        judges = run.select_processes("judge-")
        for process in judges:
            process.suspend()
        inject_defects(run, READ_DEFECTS + WRITE_DEFECTS)
        for process in judges:
            process.kill()
        run.check_failing_run()


def test_findings_survive_a_kill_of_the_whole_run(tmp_path):
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario(SETTINGS)
        inject_defects(run, READ_DEFECTS + WRITE_DEFECTS)
        run.wait_for_phase("heal_window", "final_audit")
        run.kill_and_resume()
        run.check_failing_run()


def test_one_flipped_bit_in_a_cold_block_of_one_replica_fails_the_run(tmp_path):
    settings = {"duration": "3s", "workload": {"phases": [{"files": [0, 2]}]}}
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario(settings)
        run.wait_for_load_seconds(2)
        store.flip_cold_bit("f3", 77)
        for process in run.select_processes("journal-", "judge-", "scanner-"):
            process.kill()
        run.check_failing_run()
    assert run.verdict["finding_count"] == 1


@pytest.mark.parametrize("outcome", ["pass", "fail", "pending"])
def test_lagging_replica_is_pending_until_the_heal_window_has_passed(tmp_path, outcome):
    """The replica is healed inside the window, is not healed, or its fault never ends."""
    heal_window_seconds = 6
    settings = ENDLESS_LOAD | {
        "contract": {"heal_window": heal_window_seconds, "late_write_window": "3s"},
        "audit": {"final_timeout": "20s" if outcome != "pending" else "5s"},
    }
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario(settings)
        run.wait_for_phase("load")
        assert run_command("fault", run.directory, "begin", "replica-2").returncode == 0
        store.lagging_replica = "replica-2"
        write_count = len(store.received_writes)
        wait_until(lambda: len(store.received_writes) > write_count + 1000)
        run.finish_load()
        run.wait_for_phase("heal_window", "final_audit")
        differing_blocks = store.list_differing_blocks("replica-2")
        assert differing_blocks
        if outcome == "pending":
            run.load_results("pending")
            assert run.read_findings() == []
            assert run.verdict["counts"]["replica_blocks_pending"] > 0
            return
        result = run_command("status", run.directory, "--json")
        assert (result.returncode, json.loads(result.stdout)["verdict"]) == (3, "pending")
        window_end = time.monotonic() + heal_window_seconds
        assert run_command("fault", run.directory, "end", "replica-2").returncode == 0
        is_connected = False
        while True:
            verdict = json.loads((run.directory / "status.json").read_text())["verdict"]
            remaining_seconds = window_end - time.monotonic()
            if remaining_seconds < heal_window_seconds / 2 and not is_connected:
                store.reconnect_replica(should_heal=outcome == "pass")
                is_connected = True
            if remaining_seconds <= 0:
                break
            assert verdict == "pending"
            time.sleep(0.05)
        if outcome == "pass":
            run.check_passing_run()
            return
        run.load_results("fail")
    findings = run.read_findings()
    assert {(finding["file"], finding["block"]) for finding in findings} == differing_blocks
    for finding in findings:
        wrong = [item["server"] for item in finding["replicas"] if item["state"] != "correct"]
        assert (finding["kind"], wrong) == ("replica_mismatch", ["replica-2"])


def append_garbage(path, _):
    with path.open("ab") as file:
        file.write(b"garbage" * 1000)


def remove_last_byte(path, _):
    os.truncate(path, path.stat().st_size - 1)


def replace_with_symbolic_link(path, other_replica_path):
    path.unlink()
    path.symlink_to(other_replica_path)


@pytest.mark.parametrize("damage", [append_garbage, remove_last_byte, replace_with_symbolic_link])
def test_replica_file_that_is_not_an_equal_copy_does_not_pass(tmp_path, damage):
    settings = {"duration": "3s", "workload": {"phases": [{"files": [0, 2]}]}}
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario(settings)
        run.wait_for_phase("load")
        damage(*(next(store.root.glob(f"replica-{index}/*/f3")) for index in (1, 0)))
        assert run.process.wait() in (1, 3)
