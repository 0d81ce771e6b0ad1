"""`stamphunt update` with real processes. `coordinator/test_simulated_updates.py` has the rest."""

import json
import signal
import subprocess

import psutil

from benchmarks.support.scenarios import format_scenario, merge_settings
from tests.end_to_end.test_failover import count_standby_terms
from tests.independent.cluster_harness import send_signal
from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.runs import (
    COMMAND,
    SMALL_SCENARIO,
    Run,
    is_alive,
    list_effective_faults,
    wait_until,
)

# A test that waits for events takes as long as the machine needs, so it knows no share of the time.
UNTIMED_LIMITS = {
    "min_load_fraction": 0,
    "min_fault_fraction": 0,
    "min_narrow_bound_fraction": 0,
    "max_error_fraction": 1,
    "max_stall_fraction": 1,
    "max_unchecked_fraction": 1,
    "max_unobserved_fraction": 1,
    "needs_heal_per_action": False,
}
FIRST = {"duration": "1h", "workload": {"block_writes_per_second": 100}, "verdict": UNTIMED_LIMITS}
CHANGED = FIRST | {
    "duration": "2h",
    "workload": {"block_writes_per_second": 250},
    "faults": [{"action": "kill", "nodes": [1], "every": "4s", "duration": "1s"}],
    "waivers": [{"kind": "late_write", "reason": "known"}],
}
ENDED = CHANGED | {"duration": "5s"}


def send_update(run, settings, location=None, prefix=()):
    path = run.directory.with_name("update.toml")
    path.write_text(format_scenario(merge_settings(SMALL_SCENARIO, settings)))
    command = [*prefix, *COMMAND, "update", location or run.directory, path]
    result = subprocess.run(command, capture_output=True, text=True)
    return result.returncode, result.stdout + result.stderr


def wait_for_changed_load(run, kill_count):
    run.wait_for_status(
        lambda status: (
            len(list_effective_faults(status)) > kill_count
            and status["sample"]
            and status["sample"]["offered_block_writes_per_second"] > 200
        )
    )


def test_update_outlasts_a_stop_and_refuses_other_changes(tmp_path):
    with Run(tmp_path).start_scenario(FIRST) as run:
        run.wait_for_load_seconds(1)
        exit_code, output = send_update(run, CHANGED | {"contract": {"heal_window": "9s"}})
        assert exit_code == 2 and "cannot change contract.heal_window" in output, output
        assert send_update(run, FIRST) == (0, "Nothing has changed.\n")
        exit_code, output = send_update(run, CHANGED)
        assert exit_code == 0 and "duration from 1 h to 2 h" in output, output
        wait_for_changed_load(run, 0)
    # The resumed run starts with this file, and must add to it.
    status = json.loads((run.directory / "status.json").read_text())
    kill_count = len(list_effective_faults(status))
    exit_code, output = send_update(run, ENDED)
    assert exit_code == 2 and "is not running" in output, output
    with run.start("--resume"):
        wait_for_changed_load(run, kill_count + 1)
        assert send_update(run, CHANGED) == (0, "Nothing has changed.\n")
        assert send_update(run, ENDED)[0] == 0
        verdict = run.wait_for_verdict("pass")
    assert [len(update["changes"]) for update in verdict["scenario_updates"]] == [4, 1]
    assert [waiver["reason"] for waiver in verdict["waivers"]] == ["known"]


@requires_etcd
def test_cluster_checks_an_update_on_its_machines_and_keeps_it_after_a_takeover(tmp_path):
    with Machines(tmp_path) as machines, Run(tmp_path, machines.hub_prefix) as run:
        run.start_scenario(FIRST, "--cluster", machines.cluster_file).wait_for_load_seconds(1)
        options = machines.cluster_file, ["ip", "netns", "exec", machines.names[3]]
        command = {"action": "command", "name": "absent", "nodes": [1], "every": "4s"}
        exit_code, output = send_update(run, FIRST | {"faults": [command]}, *options)
        assert exit_code == 2 and f"machine {machines.names[1]}: faults[0]" in output, output
        assert send_update(run, CHANGED, *options)[0] == 0
        wait_for_changed_load(run, 0)
        processes = [psutil.Process(run.process.pid), *run.list_processes()]
        send_signal([process.pid for process in processes], signal.SIGKILL)
        wait_until(lambda: not any(map(is_alive, processes)))
        wait_until(lambda: count_standby_terms(tmp_path))
        exit_code, output = send_update(run, ENDED, None, machines.hub_prefix)
        assert exit_code == 0 and "duration from 2 h to" in output, output
        verdict = machines.query_json(4, "attach", "--output-directory", tmp_path / "copy")
    assert verdict["verdict"] == "pass", verdict["reasons"]
    assert [len(update["changes"]) for update in verdict["scenario_updates"]] == [4, 1]
