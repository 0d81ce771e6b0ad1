"""A machine that is off when its run is stopped must undo its hook fault when it returns.

Found by an independent tester (a model).
"""

import subprocess
import sys

import pytest

from tests.end_to_end.test_leftover_faults import write_fault_files
from tests.independent.cluster_harness import MACHINE_INDEXES, SupervisedMachines
from tests.support.etcd import requires_etcd
from tests.support.runs import COMMAND, wait_until

pytestmark = [pytest.mark.slow, requires_etcd]

# As another run that ends, or that is also cleaned, while the machine is off.
REPLACE_ANNOUNCEMENT = """
import sys
from pathlib import Path
from msgspec import structs
from stamphunt.deployment.announcement import Announcer
from stamphunt.deployment.cluster_file import load_cluster
from stamphunt.runtime.run_directory import read_spec

announcer, spec = Announcer(load_cluster(Path(sys.argv[1]))), read_spec(Path(sys.argv[2]))
spec = structs.replace(spec, layout=structs.replace(spec.layout, run_id=1))
announcer.announce_run(spec, is_running=False)
if sys.argv[3] == "none":
    with announcer.announce_cleaning(spec, is_fault_check=False):
        pass
"""


@pytest.mark.parametrize("announcement", ["same_run", "another_run", "none"])
def test_returning_machine_undoes_the_fault_of_a_stopped_run(tmp_path, announcement):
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
        if announcement != "same_run":
            arguments = machines.cluster_file, tmp_path / "run", announcement
            command = [sys.executable, "-c", REPLACE_ANNOUNCEMENT, *arguments]
            subprocess.run([*machines.hub_prefix, *command], check=True)

        machines.start_node(index)  # without its hooks, the fault must not count as undone
        wait_until(lambda: "cannot be carried out" in log_path.read_text())
        restart_node(host_config)
        wait_until(lambda: not fault_marker.exists())
        wait_until(lambda: len(machines.list_pids(index)) == 1)  # the agent has exited
