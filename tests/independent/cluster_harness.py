"""Recorded runs on a cluster of network namespaces, with outages that stamphunt is not told of."""

import contextlib
import math
import os
import shutil
import signal
import subprocess
import time
from collections import namedtuple
from functools import partial

from tests.independent.harness import RecordedRun
from tests.independent.store import REPLICAS
from tests.support.machines import Machines
from tests.support.namespaces import require_root
from tests.support.runs import COMMAND, wait_until

MACHINE_INDEXES = {"checker": [0, 1, 2], "client": [3, 4], "server": [5, 6, 7]}

# `role` is a key of MACHINE_INDEXES, "etcd" or "coordinator". `at` and `duration` are seconds, and
# a `duration` of None never ends. The actions on a machine:
#   kill       SIGKILL of every process
#   pause      SIGSTOP of every process
#   cut        its link is down, also to etcd and the coordinator
#   power_off  `cut` and `kill`, so that no peer sees a connection close
#   wipe       `kill`, and a restart with an empty data directory
#   roll_back  `kill`, and a restart with the data directory of SNAPSHOT_AGE_SECONDS earlier
# etcd members and the coordinator have `kill` and `pause`.
Outage = namedtuple("Outage", "at action role index duration")

SNAPSHOT_AGE_SECONDS = 2


def destroys_copy(outage):
    return outage.action in ("wipe", "roll_back") or outage.duration is None


def send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class SupervisedMachines(Machines):
    """Starts each `stamphunt node` itself, so that a killed one stays down."""

    def __init__(self, directory):
        require_root("etcd")
        roles = [[role] for role, indexes in MACHINE_INDEXES.items() for _ in indexes]
        super().__init__(directory, roles=roles)
        self.directory = directory
        self.environment = None
        self._nodes = {}

    def __exit__(self, *_):
        for index in list(self._nodes):
            self.kill_node(index)
        super().__exit__()

    def start_nodes(self):
        for index in range(len(self.names)):
            self.start_node(index)

    def start_node(self, index, *options):
        name = self.names[index]
        command = ["ip", "netns", "exec", name, *COMMAND, "node", self.cluster_file, name]
        with (self.directory / f"node-{index}.log").open("ab") as log:
            self._nodes[index] = subprocess.Popen(
                [*command, *options], stdout=log, stderr=log, env=self.environment
            )

    def signal_node(self, index, signal_number):
        send_signal([self._nodes[index].pid, *self.list_pids(index)], signal_number)

    def kill_node(self, index):
        def kill_remaining_processes():
            self.signal_node(index, signal.SIGKILL)
            return not self.list_pids(index)

        wait_until(kill_remaining_processes)
        self._nodes.pop(index).wait()

    def list_data_directories(self, index):
        return list(self.directory.glob(f"data/stamphunt-*/{self.names[index]}"))

    def wipe_disk(self, index):
        for path in self.list_data_directories(index):
            shutil.rmtree(path)

    def save_snapshot(self, index):
        """Copy the data directory while the machine is paused."""
        (path,) = self.list_data_directories(index)
        self.signal_node(index, signal.SIGSTOP)
        subprocess.run(["cp", "-a", "--sparse=always", path, f"{path}.old"], check=True)
        self.signal_node(index, signal.SIGCONT)

    def restore_snapshot(self, index):
        (path,) = self.list_data_directories(index)
        shutil.rmtree(path)
        os.rename(f"{path}.old", path)


class RecordedClusterRun(RecordedRun):
    def __init__(self, parent_directory, store=None):
        self.machines = SupervisedMachines(parent_directory)
        super().__init__(parent_directory, store, self.machines.hub_prefix)
        self.machines.environment = self.environment
        for index, replica in zip(MACHINE_INDEXES["server"], REPLICAS, strict=True):
            if store:
                self.machines.settings["machines"][index]["servers"] = [replica]

    def __enter__(self):
        self.machines.__enter__()
        return self

    def __exit__(self, *_):
        super().__exit__()
        self.machines.__exit__()

    def start_scenario(self, settings):
        if not self.store:  # each replica group is on three machines
            settings = {**settings, "target": {"server_count": 6}}
        return super().start_scenario(settings, "--cluster", self.machines.cluster_file)

    def list_reference_replica_roots(self):
        return list(self.machines.directory.glob("data/stamphunt-*/*/**/server-*/files"))

    def apply_outages(self, outages, other_steps=()):
        """Run all (seconds, function) steps, timed from the start of the load, in any phase."""
        self.replica_outages += [
            (REPLICAS[outage.index], outage.at, outage.at + (outage.duration or math.inf))
            for outage in outages
            if outage.role == "server"
        ]
        self.has_client_outage |= any(outage.role == "client" for outage in outages)
        self.hosts_without_spools |= {
            outage.index for outage in outages if outage.role == "client" and destroys_copy(outage)
        }
        steps = [step for outage in outages for step in self._list_steps(outage)]
        self.wait_for_status(lambda status: status["phase"] not in (None, "starting", "prefill"))
        previous_seconds = 0
        for seconds, function in sorted([*steps, *other_steps], key=lambda step: step[0]):
            time.sleep(seconds - previous_seconds)
            previous_seconds = seconds
            function()

    def _list_steps(self, outage):
        begin_functions, end_functions = self._list_functions(outage)
        steps = [(outage.at, function) for function in begin_functions]
        if outage.duration is not None:
            steps += [(outage.at + outage.duration, function) for function in end_functions]
        if outage.action == "roll_back":
            index = MACHINE_INDEXES[outage.role][outage.index]
            seconds = outage.at - SNAPSHOT_AGE_SECONDS
            steps.append((seconds, partial(self.machines.save_snapshot, index)))
        return steps

    def _list_functions(self, outage):
        """Return the functions that begin `outage`, and those that end it."""
        machines, etcd = self.machines, self.machines.etcd
        if outage.role == "coordinator":
            kill, start = self.kill, partial(self.start, "--resume")
            signal_processes = self._signal_coordinator
        elif outage.role == "etcd":
            kill, start = partial(etcd.kill, [outage.index]), partial(etcd.start, [outage.index])

            def signal_processes(signal_number):
                etcd.members[outage.index].send_signal(signal_number)
        else:
            index = MACHINE_INDEXES[outage.role][outage.index]
            kill, start = partial(machines.kill_node, index), partial(machines.start_node, index)
            signal_processes = partial(machines.signal_node, index)
            cut, connect = (partial(machines.set_link_state, index, s) for s in ("down", "up"))
            machine_functions = {
                "cut": ([cut], [connect]),
                "power_off": ([cut, kill], [connect, start]),
                "wipe": ([kill, partial(machines.wipe_disk, index)], [start]),
                "roll_back": ([kill, partial(machines.restore_snapshot, index)], [start]),
            }
            if outage.action in machine_functions:
                return machine_functions[outage.action]
        pause, resume = (partial(signal_processes, s) for s in (signal.SIGSTOP, signal.SIGCONT))
        return {"kill": ([kill], [start]), "pause": ([pause], [resume])}[outage.action]

    def _signal_coordinator(self, signal_number):
        processes = [self.process, *self.list_processes()]
        send_signal([process.pid for process in processes], signal_number)
