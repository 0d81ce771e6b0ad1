"""A cluster's run reaches the right verdict without the machine that started it."""

import json
import shutil
import signal
import subprocess
import time

import psutil

from tests.independent.cluster_harness import send_signal
from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.runs import (
    COMMAND,
    Run,
    is_alive,
    list_effective_faults,
    run_command,
    wait_until,
)
from tests.support.unobserved import OVERLOAD, assert_passed_unless_unobserved
from tests.support.verdicts import RARE_BUG, create_fault

pytestmark = requires_etcd

# The tests end the load, and the heal window is longer than a takeover.
SETTINGS = {
    "duration": "1h",
    "contract": {"heal_window": "25s"},
    "workload": {"block_writes_per_second": 200},
}
COORDINATOR_ADDRESS = "192.0.2.50"


def change_coordinator_address(machines, verb):
    command = "ip", "address", verb, f"{COORDINATOR_ADDRESS}/24", "dev", "bridge0"
    subprocess.run([*machines.hub_prefix, *command], check=True)


def list_process_tree(pid):
    return [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]


def count_standby_terms(directory):
    logs = directory.glob("data/*/*/logs/coordinator-0.log")
    return sum(path.read_text().count("coordinating in term") for path in logs)


def wait_for_status(machines, predicate):
    def get_matching_status():
        time.sleep(2)  # each query starts a process
        return status if predicate(status := machines.query_json(3, "status")) else None

    return wait_until(get_matching_status)


def wait_for_writes(machines, count):
    """Return once the store has acknowledged `count` further writes."""
    key = "block_writes_acknowledged"
    count += machines.query_json(3, "status")["counts"][key]
    wait_for_status(machines, lambda status: status["counts"][key] >= count)


def test_detached_run_passes_after_its_machine_is_lost_during_a_wipe(tmp_path):
    faults = [create_fault("server", "wipe_disk", [0], "1s", "10s")]
    machines = Machines(tmp_path)
    machines.settings["coordinator"]["address"] = COORDINATOR_ADDRESS
    with machines, Run(tmp_path, machines.hub_prefix) as run:
        change_coordinator_address(machines, "add")
        options = "--cluster", machines.cluster_file, "--detach"
        run.start_scenario(SETTINGS | {"faults": faults}, *options)
        assert run.process.wait() == 0, run.log_path.read_text()
        pid = int((run.directory / "lock").read_text())
        try:
            wait_for_status(machines, list_effective_faults)
        finally:
            change_coordinator_address(machines, "delete")
            processes = list_process_tree(pid)
            send_signal([process.pid for process in processes], signal.SIGKILL)
        wait_until(lambda: not any(map(is_alive, processes)))
        wait_until(lambda: count_standby_terms(tmp_path))
        command = [*machines.hub_prefix, *COMMAND]
        status = subprocess.run([*command, "status", run.directory, "--json"], capture_output=True)
        assert json.loads(status.stdout)["verdict"] == "pending"
        cleaning = [*command, "clean", run.directory, "--discard-history"]
        assert b"is busy with run" in subprocess.run(cleaning, capture_output=True).stderr
        shutil.rmtree(run.directory)
        assert run.start_scenario(SETTINGS, *options).process.wait() == 2
        assert "is busy with run" in run.log_path.read_text()

        wait_for_writes(machines, 2000)
        assert machines.query_json(3, "finish")["phase"] == "done"
        verdict = machines.query_json(4, "attach", "--output-directory", copy := tmp_path / "copy")
        assert_passed_unless_unobserved(verdict, OVERLOAD)
        assert not verdict["archive_error"]
        checked = json.loads(run_command("check", copy, "--json").stdout)
        assert checked["verdict"] == verdict["verdict"] and checked["operation_count"] > 2000
        subprocess.run([*command, "clean", copy], check=True)
    events = [json.loads(line) for line in (copy / "faults.jsonl").read_text().splitlines()]
    assert [event["action"] for event in events if event["planned"]] == ["wipe_disk"]
    assert ("coordinator", "unreachable") in {(event["role"], event["action"]) for event in events}
    assert all(event["end_seconds"] is not None for event in events)
    assert (copy / "samples.jsonl").stat().st_size and (copy / "report.html").exists()


def test_paused_command_gets_the_verdict_that_a_standby_has_reached(tmp_path):
    def pause_until_takeover():
        pids = [process.pid for process in list_process_tree(run.process.pid)]
        term_count = count_standby_terms(tmp_path)
        send_signal(pids, signal.SIGSTOP)
        paused_pids.extend(pids)
        wait_until(lambda: count_standby_terms(tmp_path) > term_count)
        wait_for_writes(machines, 500)

    def count_own_terms():
        return (run.directory / "logs/coordinator-0.log").read_text().count("coordinating in term")

    paused_pids = []
    settings = SETTINGS | {"contract": {"heal_window": "8s"}, "workload": {}}
    with Machines(tmp_path) as machines, Run(tmp_path, machines.hub_prefix) as run:
        try:
            run.start_scenario(settings, "--bug", RARE_BUG, "--cluster", machines.cluster_file)
            run.wait_for_load_seconds(1)
            run.process.send_signal(signal.SIGHUP)
            term_count = count_own_terms()
            pause_until_takeover()
            send_signal(paused_pids, signal.SIGCONT)
            wait_until(lambda: count_own_terms() > term_count)
            pause_until_takeover()
            wait_for_status(machines, lambda status: status["verdict"] == "fail")
            expected = machines.query_json(3, "finish")
            term_count = count_own_terms()
        finally:
            send_signal(paused_pids, signal.SIGCONT)
        verdict = run.wait_for_verdict("fail")
    assert (verdict["phase"], verdict["seconds"]) == ("done", expected["seconds"])
    assert count_own_terms() == term_count
    assert len(run.assert_findings_are_injected()) == expected["finding_count"]
    assert json.loads(run_command("check", run.directory, "--json").stdout)["operation_count"]
