"""A machine returns in a later command than the one that it left."""

import contextlib
import os
import shutil
import signal
import subprocess

import psutil
import pytest

from benchmarks.support.scenarios import format_scenario, merge_settings
from tests.end_to_end.test_release_cycle import create_posix_settings
from tests.independent.clusters.test_cluster_commands import MirroredCluster
from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.runs import COMMAND, Run, wait_until
from tests.support.unobserved import format_test_scenario

pytestmark = [pytest.mark.slow, requires_etcd]


# A machine's index in the cluster file may change between a run and its continuation.
SETTINGS = {"duration": "3s", "contract": {"heal_window": "3s"}}


def test_run_continues_with_reordered_machines(tmp_path):
    (second_directory := tmp_path / "second").mkdir()
    with Machines(tmp_path) as machines:
        arguments = "--cluster", machines.cluster_file
        with Run(tmp_path, machines.hub_prefix) as first:
            first.start_scenario(SETTINGS, *arguments).wait_for_verdict("pass")
        machines.launcher.send_signal(signal.SIGINT)
        machines.launcher.wait()
        machines.settings["machines"].sort(key=lambda machine: "checker" in machine["roles"])
        machines.cluster_file.write_text(format_scenario(machines.settings))
        machines.start_nodes()
        with Run(second_directory, machines.hub_prefix) as second:
            second.start_scenario(SETTINGS, *arguments, "--continue-from", first.directory)
            second.wait_for_verdict("pass")


# A lost client host that returns after the verdict must not block later verifications.
LOST_MACHINE_INDEX = 4


def run_without_client_machine(machines, directory):
    (store := directory / "store").mkdir()
    overrides = {"audit": {"final_timeout": "15s"}, "workload": {"operation_timeout": "1s"}}
    settings = merge_settings(create_posix_settings(store, "1h"), overrides)
    (directory / "scenario.toml").write_text(format_test_scenario(settings))
    command, output_directory = [*machines.hub_prefix, *COMMAND], directory / "run"
    options = f"--cluster={machines.cluster_file}", f"--output-directory={output_directory}"
    log_path = output_directory / "logs" / "coordinator-0.log"
    with subprocess.Popen([*command, "run", directory / "scenario.toml", *options]) as process:
        try:
            wait_until(lambda: log_path.exists() and "step LOAD" in log_path.read_text())
            wait_until(lambda: count_acknowledged_writes(machines))
            machines.set_link_state(LOST_MACHINE_INDEX, "down")
            subprocess.run([*command, "finish", output_directory])
        finally:
            process.terminate()
    return output_directory


def count_acknowledged_writes(machines):
    return machines.query_json(0, "status")["counts"]["block_writes_acknowledged"]


def has_open_write(machines):
    command = [*machines.hub_prefix, *COMMAND, "explain", machines.cluster_file, "f0"]
    return any(b" open" in subprocess.check_output([*command, str(block)]) for block in (4, 8, 12))


def reconnect_relay_before_node(machines):
    """`stamphunt node` would stop the relay as soon as it reads that the run has ended."""
    processes = psutil.Process(machines.launcher.pid).children()
    (node,) = (item for item in processes if machines.names[LOST_MACHINE_INDEX] in item.cmdline())
    node.suspend()
    try:
        machines.set_link_state(LOST_MACHINE_INDEX, "up")
        with contextlib.suppress(AssertionError):  # it is also correct to journal no intent
            wait_until(lambda: has_open_write(machines), timeout_seconds=30)
    finally:
        node.resume()
    wait_until(lambda: not node.children())


def test_verify_passes_after_a_lost_client_host_returns(tmp_path):
    with Machines(tmp_path) as machines:
        output_directory = run_without_client_machine(machines, tmp_path)
        reconnect_relay_before_node(machines)
        result = subprocess.run([*machines.hub_prefix, *COMMAND, "verify", output_directory])
        assert result.returncode == 0


# A node that has missed the end of a command must use the next command's scenario.
def write_scenario(cluster, mount):
    overrides = {
        "target": {"mounts": [str(mount)], "servers": [], "replica_directories": []},
        "contract": {"compare_replicas": False},
        "audit": {"final_timeout": "60s"},
    }
    return cluster.write_scenario(overrides)


def kill_verification(cluster, empty_mount):
    """The verification cannot end before the SIGKILL, because `empty_mount` has no store."""
    arguments = *write_scenario(cluster, empty_mount), "--continue-from=first"
    command = [*cluster.hub_prefix, *COMMAND, "run", *arguments, "--output-directory=second"]
    log_path = cluster.directory / "second" / "logs" / "coordinator-0.log"
    with subprocess.Popen(command, cwd=cluster.directory, start_new_session=True) as process:
        try:
            wait_until(lambda: log_path.exists() and "step AUDIT" in log_path.read_text())
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def test_verify_does_not_use_the_mounts_of_a_killed_continuation(tmp_path):
    store, other_mount = tmp_path / "store", tmp_path / "other"
    store.mkdir()
    other_mount.mkdir()
    with MirroredCluster(tmp_path) as cluster:
        arguments = *write_scenario(cluster, store), "--output-directory=first"
        cluster.run_command("run", *arguments).check_returncode()
        kill_verification(cluster, other_mount)
        shutil.copytree(store, other_mount, dirs_exist_ok=True)
        (path,) = store.glob("*/f0")
        path.write_bytes(bytes(path.stat().st_size))
        assert cluster.run_command("verify", "first").returncode == 1
