"""Whole runs with incomplete evidence, which must not pass, hang or invent findings."""

import json
import os
import shutil
import sqlite3
from contextlib import closing

import pytest

from tests.support.degraded_store import CORRUPTION_MARKER, create_environment
from tests.support.runs import ENDLESS_LOAD, Run, run_command, wait_until
from tests.support.verdicts import create_fault

# The fault is last, so only the closing probes can tell whether the store recovers from it.
LAST_FAULT = {"at": "1s", "action": "kill", "nodes": [2], "duration": "1s"}
LOST_HOST = create_fault("client", "kill", [1], "0.1s", "forever")
SHORT_RUN = {"duration": "3s", "contract": {"heal_window": "5s"}}


@pytest.mark.parametrize(
    ("mode", "faults", "expected_text"),
    [
        ("no_write_after_fault", [LAST_FAULT], "waiting for the closing probes"),
        ("one_set_stays_read_only", [LAST_FAULT], "replica set [server-2, server-3, server-4]"),
        ("one_host_stays_read_only", [LAST_FAULT], "on client host 1: a write"),
        ("refused_writes", [], "block writes outside faults"),
        ("failed_reads", [], "block reads outside faults"),
        ("refused_writes", [LOST_HOST], "block writes outside faults"),
    ],
)
def test_store_that_does_not_serve_is_inconclusive(mode, faults, expected_text, tmp_path):
    settings = SHORT_RUN | {"target": {"adapter": "degraded"}, "faults": faults}
    with Run(tmp_path, environment=create_environment(tmp_path, mode)) as run:
        verdict = run.start_scenario(settings).wait_for_verdict("inconclusive")
    reasons = " ".join(verdict["reasons"])
    was_stalled = any("was stalled" in text for text in verdict["warnings"])
    if was_stalled and "outside faults" in expected_text and expected_text not in reasons:
        expected_text = "during short stalls"  # one stall can be near every call of the load
    assert verdict["finding_count"] == 0 and expected_text in reasons
    counts = verdict["counts"]
    if mode == "no_write_after_fault":
        assert counts["block_errors_excused"] > 0
    elif not faults and not was_stalled:
        error_count = counts["block_writes_refused"] + counts["block_reads_failed"]
        assert counts["block_errors_excused"] < error_count
    assert (
        LAST_FAULT not in faults or "| waiting for the closing probes (" in run.log_path.read_text()
    )
    result = json.loads(run_command("check", run.directory, "--json").stdout)
    assert (result["verdict"], result["reasons"]) == ("inconclusive", verdict["reasons"])


def test_corrupt_reads_during_a_journal_outage_at_the_end_of_the_load_are_reported(tmp_path):
    fault = create_fault("checker", "kill", [0, 1], "2.7s", "12s", process="journal")
    settings = SHORT_RUN | ENDLESS_LOAD | {"target": {"adapter": "degraded"}, "faults": [fault]}
    settings["workload"] = {"prefill_fraction": 0}
    environment = create_environment(tmp_path, "corrupt_reads_during_fault")
    with Run(tmp_path, environment=environment).start_scenario(settings) as run:
        wait_until((tmp_path / CORRUPTION_MARKER).exists)
        verdict = run.request_finish().wait_for_verdict("fail")
    assert {item["kind"] for item in run.read_findings()} == {"corrupt_block"}
    outage_ends = [event["end_seconds"] for event in verdict["faults"] if event["planned"]]
    assert verdict["phase_begin_seconds"]["drain"] < min(outage_ends)


def test_faults_that_fall_due_in_a_pause_of_the_coordinator_follow_it(tmp_path):
    faults = [
        {"every": "0.2s", "action": "pause", "nodes": [0], "duration": "0.1s"},
        create_fault("coordinator", "pause", [0], "1s", "4s"),
    ]
    with Run(tmp_path).start_scenario(SHORT_RUN | {"duration": "7s", "faults": faults}) as run:
        verdict = run.wait_for_verdict("pass")
    pauses = [
        item for item in verdict["faults"] if (item["action"], item["role"]) == ("pause", "server")
    ]
    assert len(pauses) >= 30  # of 34; only 14 fall due outside the coordinator's pause


def test_process_that_keeps_crashing_at_the_start_is_named(tmp_path):
    with Run(tmp_path, environment=create_environment(tmp_path)) as run:
        assert run.start_scenario({"target": {"adapter": "crashing"}}).process.wait(120) == 2
    assert "times before the load: RuntimeError('the server cannot" in run.log_path.read_text()


def remove_write_ahead_log(directory):
    (directory / "metadata.sqlite-wal").unlink()


def truncate_write_ahead_log(directory):
    os.truncate(directory / "metadata.sqlite-wal", 5000)


def empty_database(directory):
    os.truncate(directory / "metadata.sqlite", 0)


def empty_database_without_witnesses(directory):
    for path in directory.glob("*.version"):
        path.unlink()
    empty_database(directory)


def change_entry(directory):
    with closing(sqlite3.connect(directory / "metadata.sqlite")) as database, database:
        database.execute("DELETE FROM entries WHERE key LIKE 'journal/shards/0/%'")


def restore_backup(directory):
    shutil.rmtree(directory / "nodes")
    ignore = shutil.ignore_patterns("*.json")
    shutil.copytree(directory.with_name("backup"), directory, ignore=ignore, dirs_exist_ok=True)


def assert_damage_is_named(directory, damage, *command):
    copy = shutil.copytree(directory, directory.with_name(damage.__name__))
    damage(copy)
    result = run_command(*command, copy)
    assert result.returncode == 2 and "is damaged" in result.stderr, result.stdout + result.stderr
    shutil.rmtree(copy)


def test_damaged_metadata_is_named_and_causes_no_finding(tmp_path):
    with Run(tmp_path).start_scenario(SHORT_RUN) as run:
        run.wait_for_load_seconds(1)
        run.process.terminate()
        run.wait_for_verdict("inconclusive")
        for damage in (remove_write_ahead_log, truncate_write_ahead_log):
            assert_damage_is_named(run.directory, damage, "run", "--resume", "--output-directory")
        shutil.copytree(run.directory, tmp_path / "backup")
        run.start("--resume").wait_for_verdict("pass")
    for damage in (empty_database, change_entry, empty_database_without_witnesses, restore_backup):
        assert_damage_is_named(run.directory, damage, "verify")
    (run.directory / "metadata.sqlite-wal").unlink(missing_ok=True)
    assert run_command("verify", run.directory).returncode == 0


@pytest.mark.slow
def test_verify_finds_damage_in_the_last_written_block(tmp_path):
    """A store that was only killed would repair the block from its log when it starts."""
    with Run(tmp_path) as run:
        run.start_scenario({"duration": "1s"}).wait_for_verdict("pass")
    for path in run.directory.glob("nodes/server-*/files/*/f0"):
        with path.open("r+b") as stream:
            stream.write(b"changed")  # block 0 of every file gets a closing probe
    assert run_command("verify", run.directory).returncode == 1


@pytest.mark.slow
def test_restart_for_verify_copies_no_block_from_a_peer(tmp_path):
    """A primary copies the blocks of its last round to its followers, unless it was trimmed."""
    workload = {"file_count": 2, "file_size": "64KiB", "prefill_fraction": 1}
    settings = {"duration": "1s", "target": {"server_count": 3}, "workload": workload}
    with Run(tmp_path) as run:
        run.start_scenario(settings).wait_for_verdict("pass")
    paths = list(run.directory.glob("nodes/server-2/files/*/f[01]"))
    assert len(paths) == 2
    for path in paths:
        path.write_bytes(b"X" * (64 << 10))
    assert run_command("verify", run.directory).returncode == 1
    assert all(path.read_bytes() == b"X" * (64 << 10) for path in paths)


@pytest.mark.slow
def test_resume_repeats_the_closing_probes_that_gave_up(tmp_path):
    settings = SHORT_RUN | {"target": {"adapter": "degraded"}, "faults": [LAST_FAULT]}
    settings |= {"workload": {"files": {}}}
    environment = create_environment(tmp_path, "one_host_fails_probes")
    with Run(tmp_path, environment=environment) as run:
        verdict = run.start_scenario(settings).wait_for_verdict("inconclusive")
    assert "waiting for the closing probes" in verdict["reasons"][0]
    with Run(tmp_path, environment=environment | {"STAMPHUNT_TEST_DEGRADATION": ""}) as run:
        run.start("--resume").wait_for_verdict("pass")
    assert run_command("check", run.directory).returncode == 0
