"""A lost client host that returns after the verdict must not block later verifications.

Found by an independent tester (a model).
"""

import contextlib
import subprocess

import psutil
import pytest

from benchmarks.support.scenarios import format_scenario, merge_settings
from tests.end_to_end.test_release_cycle import create_posix_settings
from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.runs import COMMAND, wait_until

pytestmark = [pytest.mark.slow, requires_etcd]

LOST_MACHINE_INDEX = 4


def run_without_client_machine(machines, directory):
    (store := directory / "store").mkdir()
    overrides = {"audit": {"final_timeout": "15s"}, "workload": {"operation_timeout": "1s"}}
    settings = merge_settings(create_posix_settings(store, "1h"), overrides)
    (directory / "scenario.toml").write_text(format_scenario(settings))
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
