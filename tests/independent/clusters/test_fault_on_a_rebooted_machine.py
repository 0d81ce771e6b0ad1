"""A machine that is off when its run is stopped must undo its hook fault when it returns.

Found by an independent tester (a model).
"""

import subprocess

import pytest

from tests.end_to_end.test_leftover_faults import write_fault_files
from tests.independent.cluster_harness import MACHINE_INDEXES, SupervisedMachines
from tests.support.etcd import requires_etcd
from tests.support.runs import COMMAND, wait_until

pytestmark = [pytest.mark.slow, requires_etcd]


def test_returning_machine_undoes_the_fault_of_a_stopped_run(tmp_path):
    scenario, host_config = write_fault_files(tmp_path, "1h")
    index, fault_marker = MACHINE_INDEXES["server"][0], tmp_path / "down"
    log_path, machines = tmp_path / f"node-{index}.log", SupervisedMachines(tmp_path)
    machines.settings["machines"][index]["servers"] = [str(tmp_path / "store")]

    def restart_node(*options):
        machines.kill_node(index)
        log_path.write_text("")
        machines.start_node(index, *options)

    with machines:
        restart_node(host_config)
        options = f"--cluster={machines.cluster_file}", f"--output-directory={tmp_path / 'run'}"
        with subprocess.Popen([*machines.hub_prefix, *COMMAND, "run", scenario, *options]) as run:
            try:
                wait_until(lambda: fault_marker.exists() or run.poll() is not None)
                machines.kill_node(index)
            finally:
                run.terminate()
        assert fault_marker.exists()
        (tmp_path / "repaired").touch()

        machines.start_node(index)  # without its hooks, the fault must not count as undone
        wait_until(lambda: "cannot be carried out" in log_path.read_text())
        restart_node(host_config)
        wait_until(lambda: not fault_marker.exists())
        wait_until(lambda: len(machines.list_pids(index)) == 1)  # the agent has exited
