"""A run outlives `stamphunt launch`, and machines are replaced during it."""

import json
import shutil
import signal
import subprocess
import sys
import time

import psutil

from tests.end_to_end.test_updates import UNTIMED_LIMITS
from tests.independent.cluster_harness import send_signal
from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.namespaces import enter_namespaces
from tests.support.runs import COMMAND, Run, is_alive, wait_until

pytestmark = requires_etcd

ROLES = [["checker"]] * 3 + [["client"]] * 2 + [["server"]]
REPLACED_MACHINES = HISTORY_MACHINE, CLIENT_MACHINE = 1, 3
SETTINGS = {
    "duration": "1h",
    "target": {"server_count": 3},
    "workload": {"block_writes_per_second": 200},
    "verdict": UNTIMED_LIMITS,
}
SCRAPER = """
import ssl, sys, urllib.request
context = ssl.create_default_context(cafile=f"{sys.argv[1]}/authority.pem")
context.check_hostname = False
context.load_cert_chain(f"{sys.argv[1]}/certificate.pem", f"{sys.argv[1]}/key.pem")
handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
print(urllib.request.build_opener(*handlers).open(sys.argv[2], timeout=10).read().decode())
"""


class NamedMachines(Machines):
    """The cluster file has host names, which a private /etc/hosts resolves."""

    def __init__(self, directory):
        super().__init__(directory, roles=ROLES)
        self._directory = directory
        self._addresses = {item["name"]: item["address"] for item in self.settings["machines"]}
        self._write_hosts()
        subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)

    def _create_namespaces(self):
        super()._create_namespaces()
        for machine in self.settings["machines"]:
            del machine["address"]

    def _write_hosts(self):
        lines = [f"{address} {name}\n" for name, address in self._addresses.items()]
        (self._directory / "hosts").write_text("".join(["127.0.0.1 localhost\n", *lines]))

    def list_nodes(self):
        """Return the process that the launcher has started on each machine."""
        children = {item.pid: item for item in psutil.Process(self.launcher.pid).children()}
        pids = map(self.list_pids, range(len(ROLES)))
        return [next(children[pid] for pid in items if pid in children) for items in pids]

    def get_data_directory(self, index):
        return next(self._directory.glob("data/stamphunt-*")) / self.names[index]

    def destroy_machine(self, index):
        def kill_remaining_processes():
            send_signal(pids := self.list_pids(index), signal.SIGKILL)
            return not pids

        self.set_link_state(index, "down")
        wait_until(kill_remaining_processes)
        shutil.rmtree(self.get_data_directory(index))

    def connect_machine(self, index, address):
        self._addresses[self.names[index]] = address
        self._write_hosts()
        for arguments in (["flush"], ["add", f"{address}/24"]):
            command = ["ip", "-n", self.names[index], "address", *arguments, "dev", "eth0"]
            subprocess.run(command, check=True)
        self.set_link_state(index, "up")

    def read_metric(self, run, process_name, name):
        host, port = json.loads((run.directory / "run.json").read_text())["endpoints"][process_name]
        arguments = self._directory / "credentials", f"https://{host}:{port + 1}/metrics"
        command = [*self.hub_prefix, sys.executable, "-c", SCRAPER, *arguments]
        lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
        return sum(float(line.split()[1]) for line in lines if line.startswith(f"stamphunt_{name}"))


def end_launcher(machines, signal_number):
    machines.launcher.send_signal(signal_number)
    machines.launcher.wait()


def list_down_nodes(status):
    return {event["node"] for event in status["faults"] if event["end_seconds"] is None}


def has_all_segments(machines):
    """Return whether the replaced history node has each shard's segments of a surviving one."""
    expected, found = (
        {path.name for path in machines.get_data_directory(index).glob("nodes/*/*/segments/*")}
        for index in (0, HISTORY_MACHINE)
    )
    return {name.split("-")[0] for name in expected} == {"0", "1", "2"} and found >= expected


def test_run_outlives_its_launcher_and_takes_in_replaced_machines(request, tmp_path):
    if not enter_namespaces(request, "etcd"):
        return
    signal.signal(signal.SIGHUP, signal.SIG_DFL)  # `launch` inherits it
    with NamedMachines(tmp_path) as machines, Run(tmp_path, machines.hub_prefix) as run:
        run.start_scenario(SETTINGS, "--cluster", machines.cluster_file).wait_for_load_seconds(2)
        nodes = machines.list_nodes()
        end_launcher(machines, signal.SIGHUP)

        for index in REPLACED_MACHINES:
            machines.destroy_machine(index)
        run.wait_for_status(lambda status: list_down_nodes(status) >= {"checker-1", "client-0"})
        run.wait_for_load_seconds(run.read_status()["timings"]["load_seconds"] + 12)
        for index in REPLACED_MACHINES:
            machines.connect_machine(index, f"192.0.2.{100 + index}")
        start = time.monotonic()
        machines.start_nodes()  # it takes over the four nodes that are running
        conditions = {
            "client": lambda: machines.read_metric(run, "relay-0", "relay_block_writes_ack"),
            "leader": lambda: machines.read_metric(run, "journal-1", "journal_led_shards"),
            "judge": lambda: machines.read_metric(run, "judge-1", "judged_records"),
            "copies": lambda: has_all_segments(machines),
            "timeline": lambda: not list_down_nodes(run.read_status()),
        }
        for name, condition in conditions.items():
            wait_until(condition)
            print(f"{name} after {time.monotonic() - start:.1f} s")
        kept = [index for index in range(len(ROLES)) if index not in REPLACED_MACHINES]
        assert all(is_alive(nodes[index]) for index in kept)

        subprocess.run([*machines.hub_prefix, *COMMAND, "finish", run.directory])
        verdict = run.wait_for_verdict("pass")
        assert verdict["archive_error"] == ""
        end_launcher(machines, signal.SIGINT)
        wait_until(lambda: not any(map(machines.list_pids, range(len(ROLES)))))


def test_sigterm_to_launch_stops_nodes_only_between_runs(tmp_path):
    roles = [["checker", "client", "server"]] * 3
    with Machines(tmp_path, roles=roles) as machines, Run(tmp_path, machines.hub_prefix) as run:
        run.start_scenario(SETTINGS, "--cluster", machines.cluster_file).wait_for_load_seconds(1)
        nodes = psutil.Process(machines.launcher.pid).children()
        end_launcher(machines, signal.SIGTERM)
        machines.start_nodes()
        subprocess.run([*machines.hub_prefix, *COMMAND, "finish", run.directory])
        run.wait_for_verdict("pass")
        assert len(nodes) == 3 and all(map(is_alive, nodes))
        logs = [tmp_path / "data" / f"{name}.log" for name in machines.names]
        wait_until(lambda: all("is ended" in path.read_text() for path in logs))
        end_launcher(machines, signal.SIGTERM)
        wait_until(lambda: not any(map(is_alive, nodes)))
