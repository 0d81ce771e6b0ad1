"""Whole runs in which the reference store moves its replicas, under load and under faults."""

import re

from tests.support.runs import Run, run_command

SETTINGS = {
    "target": {"spare_server_count": 1, "move_rate": "4MiB"},
    "faults": [
        {"at": "0.5s", "action": "command", "name": "replace_server", "nodes": [1], "duration": 0},
        {"at": "1s", "action": "power_loss", "nodes": [5], "duration": "0.3s"},
        {"at": "3s", "action": "command", "name": "rebalance", "nodes": [3], "duration": 0},
        {"at": "3.3s", "action": "kill", "nodes": [3], "duration": "1s"},
        {"at": "5s", "action": "command", "name": "add_server", "nodes": [1], "duration": 0},
        {"at": "5.3s", "action": "pause", "nodes": [0], "duration": "1s"},
        {"at": "7s", "action": "command", "name": "remove_server", "nodes": [2], "duration": 0},
    ],
}


def test_bug_free_store_passes_while_servers_join_and_leave(tmp_path):
    with Run(tmp_path).start_scenario(SETTINGS) as run:
        verdict = run.wait_for_verdict("pass")
    assert verdict["counts"]["replica_blocks_verified"] >= 3 * 8 * 512
    logs = "".join(path.read_text() for path in run.directory.glob("logs/server-*.log"))
    assert len(re.findall("deleting the replica", logs)) >= 6

    def list_files(server):
        return sorted(run.directory.glob(f"nodes/{server}/files/*/f[0-9]*"))

    assert not any(path.read_bytes().strip(b"\0") for path in list_files("server-2"))
    path = next(path for path in list_files("server-5") if any(path.read_bytes()[:4096]))
    with path.open("r+b") as stream:
        stream.write(b"damage")
    assert run_command("verify", run.directory).returncode == 1


def test_write_that_is_lost_in_a_move_is_reported(tmp_path):
    with Run(tmp_path).start_scenario(SETTINGS, "--bug", "lost_move") as run:
        run.wait_for_verdict("fail")
    run.assert_findings_are_injected()
