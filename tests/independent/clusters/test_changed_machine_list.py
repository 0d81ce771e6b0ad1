"""A machine's index in the cluster file may change between a run and its continuation."""

import signal

import pytest

from benchmarks.support.scenarios import format_scenario
from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.runs import Run

pytestmark = [pytest.mark.slow, requires_etcd]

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
