"""What happens to a cluster while its coordinator is down must not change the verdict."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest

from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.runs import Run, wait_until

pytestmark = requires_etcd


def start_run(machines, directory, settings):
    run = Run(directory, machines.hub_prefix)
    return run.start_scenario(settings, "--cluster", machines.cluster_file)


def kill_run(run):
    for process in [*run.list_processes(), run.process]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, signal.SIGKILL)
    run.process.wait()


def test_reboot_while_the_coordinator_is_down_enters_the_timeline(tmp_path):
    with Machines(tmp_path) as machines, start_run(machines, tmp_path, {}) as run:
        run.wait_for_phase("heal_window")
        kill_run(run)
        for pid in machines.list_pids(1):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        verdict = run.start("--resume").wait_for_verdict("pass")
    crashed = {event["node"] for event in verdict["faults"] if event["action"] == "crash"}
    assert crashed >= {"checker-1", "server-1", "server-4"}


def test_run_resumes_at_a_changed_coordinator_address(tmp_path):
    def change_address(verb, address):
        command = "ip", "address", verb, f"{address}/24", "dev", "bridge0"
        subprocess.run([*machines.hub_prefix, *command], check=True)

    machines, old_address, new_address = Machines(tmp_path), "192.0.2.50", "192.0.2.51"
    machines.settings["coordinator"]["address"] = old_address
    with machines:
        change_address("add", old_address)
        with start_run(machines, tmp_path, {}) as run:
            run.wait_for_load_seconds(1)
            kill_run(run)
            change_address("delete", old_address)
            change_address("add", new_address)
            path = machines.cluster_file
            path.write_text(path.read_text().replace(old_address, new_address))
            run.start("--resume").wait_for_verdict("pass")


@pytest.mark.parametrize("has_coordinator_changes", [True, False])
def test_etcd_backup_from_the_current_phase_is_refused(tmp_path, has_coordinator_changes):
    with Machines(tmp_path) as machines, start_run(machines, tmp_path, {"duration": "1h"}) as run:
        run.wait_for_load_seconds(2)
        machines.etcd.save_backup()
        run.wait_for_load_seconds(run.read_status()["timings"]["load_seconds"] + 15)
        kill_run(run)
        machines.etcd.restore_backup()
        if not has_coordinator_changes:  # as if only other machines had written since the backup
            (run.directory / "heartbeat.version").unlink()
            shutil.rmtree(run.directory / "etcd-versions")
        assert run.start("--resume").process.wait(120) == 2
        assert "it has lost changes" in run.log_path.read_text()


def test_lost_client_host_that_returns_to_a_new_coordinator_stops_its_load(tmp_path):
    settings = {"duration": "6s", "contract": {"heal_window": "10s"}}
    with Machines(tmp_path) as machines, start_run(machines, tmp_path, settings) as run:
        run.wait_for_load_seconds(4)
        machines.set_link_state(4, "down")
        log_path = run.directory / "logs/coordinator-0.log"
        wait_until(lambda: "step HEAL" in log_path.read_text())
        run.find_process("coordinator-0").kill()
        wait_until(lambda: log_path.read_text().count("step HEAL") == 2)
        machines.set_link_state(4, "up")
        run.process.wait(150)
        run.wait_for_verdict("pass")
