"""The default scenario, with and without bugs, and how a run ends."""

import base64
import errno
import json
import re
import shutil
import signal

import psutil
import pytest

from benchmarks.support.scenarios import read_json_lines
from stamphunt.filestore.bugs import BLOCK_BUG_PROBABILITIES
from tests.support.runs import Run, is_alive, run_command, wait_until


def test_bug_free_store_is_pending_in_the_heal_window_and_then_passes(tmp_path):
    with Run(tmp_path).start() as run:
        assert run.raise_priority().wait_for_phase("heal_window")["verdict"] == "pending"
        verdict = run.wait_for_verdict("pass")
    assert verdict["finding_count"] == 0
    assert run.read_findings() == run.read_injections() == []
    allowed = ["machine was stalled"]
    commands = {event["detail"] for event in verdict["faults"] if event["node"] == "server-0"}
    if commands & {"remove_server", "replace_server"}:  # so the listed rebalance may find no data
        allowed.append("command on server-0 was scheduled, but had nothing to act on")
    for event in verdict["faults"]:  # a server exits if a write or a sync of its disk fails
        effect = event["detail"].partition(" ")[0]
        if event["action"] == "syscall_fault" and effect in ("EIO", "ENOSPC"):
            allowed.append(rf"^{event['node']} on local failed .*Error\({getattr(errno, effect)},")
    assert [text for text in verdict["warnings"] if not re.search("|".join(allowed), text)] == []
    # Otherwise the coordinator has moved a shard to another judge, which then follows several.
    assert "cannot connect to judge" not in (run.directory / "logs/coordinator-0.log").read_text()
    for name in ("block_writes_unknown", "block_writes_refused", "faults_healed"):
        assert verdict["counts"][name] > 0, name
    assert verdict["counts"]["replica_blocks_verified"] >= 3 * 2 * 1536  # the prefill
    assert verdict["counts"]["replica_blocks_pending"] == 0
    assert run_command("check", run.directory).returncode == run.process.returncode


@pytest.mark.parametrize("bug", BLOCK_BUG_PROBABILITIES)
def test_bug_is_reported_with_evidence_on_injected_blocks_only(bug, tmp_path):
    with Run(tmp_path).start("--bug", bug) as run:
        run.wait_for_verdict("fail")
    findings = run.assert_findings_are_injected()
    for finding in findings:
        assert finding["expected_stamps"]
        assert len(base64.b64decode(finding["found_bytes"])) == 4096
        assert len(finding["replicas"]) == 3
    copy = shutil.copytree(run.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    result = run_command("check", copy, "--json")
    assert result.returncode == 1
    assert sorted(map(json.dumps, json.loads(result.stdout)["findings"])) == sorted(
        map(json.dumps, findings)
    )


def test_lost_heal_is_found_without_any_client_read(tmp_path):
    settings = {"workload": {"read_fraction": 0}, "faults": [{"at": "1s", "nodes": [2]}]}
    with Run(tmp_path).start_scenario(settings, "--bug", "lost_heal") as run:
        run.wait_for_verdict("fail")
    samples = read_json_lines(run.directory / "samples.jsonl")
    assert {sample["block_reads_per_second"] for sample in samples} == {0}
    found = {(item["kind"], item["source"]) for item in run.assert_findings_are_injected()}
    assert ("replica_mismatch", "audit") in found
    assert "read" not in {source for _, source in found}  # only the closing probes read


def test_server_that_never_returns_leaves_the_verdict_pending(tmp_path):
    settings = {"duration": "3s", "faults": [{"at": "1s", "nodes": [2], "duration": "forever"}]}
    with Run(tmp_path).start_scenario(settings) as run:
        verdict = run.wait_for_verdict("pending")
    assert verdict["finding_count"] == 0
    assert verdict["counts"]["replica_blocks_pending"] > 0
    assert any("server-2" in reason for reason in verdict["reasons"])


def test_faults_during_a_paused_load_are_inconclusive(tmp_path):
    settings = {
        "workload": {"phases": [{"at": "1s", "rate_multiplier": 0}]},
        "faults": [{"at": "6s", "nodes": [2], "duration": "1s"}],
    }
    with Run(tmp_path).start_scenario(settings) as run:
        verdict = run.wait_for_verdict("inconclusive")
    assert any("no effect" in reason for reason in verdict["reasons"])


def test_interrupt_leaves_no_process_and_no_filler(tmp_path):
    faults = [
        {"at": "0.5s", "action": "pause", "nodes": [0], "duration": "1h"},
        {"at": "0.5s", "action": "fill_disk", "nodes": [1], "duration": "1h"},
    ]
    with Run(tmp_path).start_scenario({"duration": "1h", "faults": faults}) as run:
        wait_until(lambda: list(run.directory.rglob("*filler*")))
        server = run.find_process("server-0")
        wait_until(lambda: server.status() == psutil.STATUS_STOPPED)
        processes = run.list_processes()
        run.process.send_signal(signal.SIGINT)
        run.wait_for_verdict("inconclusive")
    assert [process for process in processes if is_alive(process)] == []
    assert list(run.directory.rglob("*filler*")) == []
