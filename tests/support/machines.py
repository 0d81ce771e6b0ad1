"""A cluster of machines made of network namespaces, with a real etcd and mutual TLS."""

import json
import secrets
import shlex
import signal
import subprocess

from benchmarks.support.scenarios import format_scenario
from tests.support.etcd import EtcdCluster
from tests.support.namespaces import require_root
from tests.support.runs import COMMAND

_HUB_ADDRESS = "192.0.2.1"
_ROLES = [["checker", "server"]] * 3 + [["client"]] * 2


def _run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


class Machines:
    """etcd and the coordinator are in the hub namespace, which has the bridge."""

    def __init__(self, directory, launcher_suffix="", roles=_ROLES):
        require_root("ip")
        self.hub = f"sh{secrets.token_hex(4)}"
        self.names = [f"{self.hub}-{index}" for index in range(len(roles))]
        self.hub_prefix = ["ip", "netns", "exec", self.hub]
        self.etcd = EtcdCluster(directory, _HUB_ADDRESS, self.hub_prefix, use_tls=True)
        self.cluster_file = directory / "cluster.toml"
        self.launcher = None
        self.settings = {
            "etcd": self.etcd.urls,
            "launcher": "ip netns exec {host} " + launcher_suffix,
            "command": shlex.join(COMMAND),
            "coordinator": {"address": _HUB_ADDRESS},
            "machines": [
                {"name": name, "address": f"192.0.2.{10 + index}", "roles": roles[index]}
                for index, name in enumerate(self.names)
            ],
        }

    def __enter__(self):
        try:
            self._create_namespaces()
            self.cluster_file.write_text(format_scenario(self.settings))
            subprocess.run([*COMMAND, "credentials", self.cluster_file], check=True)
            self.etcd.start()
            self.start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        if self.launcher:
            self.launcher.send_signal(signal.SIGINT)
            self.launcher.wait()
        self.etcd.kill()
        for name in (*self.names, self.hub):
            subprocess.run(["ip", "netns", "delete", name], check=False)

    def start_nodes(self):
        self.launcher = subprocess.Popen([*COMMAND, "launch", self.cluster_file])

    def set_link_state(self, machine_index, state):
        _run_ip(f"-n {self.hub} link set port{machine_index} {state}")

    def query_json(self, machine_index, command, *arguments):
        """Run a command with the cluster file as its location, on one of the machines."""
        prefix = ["ip", "netns", "exec", self.names[machine_index]]
        result = subprocess.run(
            [*prefix, *COMMAND, command, self.cluster_file, *arguments, "--json"],
            capture_output=True,
            text=True,
        )
        assert result.stdout, result.stderr
        return json.loads(result.stdout)

    def list_pids(self, machine_index):
        output = subprocess.check_output(["ip", "netns", "pids", self.names[machine_index]])
        return [int(pid) for pid in output.split()]

    def _create_namespaces(self):
        for name in (self.hub, *self.names):
            _run_ip(f"netns add {name}")
            _run_ip(f"-n {name} link set lo up")
        _run_ip(f"-n {self.hub} link add bridge0 up type bridge")
        _run_ip(f"-n {self.hub} address add {_HUB_ADDRESS}/24 dev bridge0")
        for index, machine in enumerate(self.settings["machines"]):
            name = machine["name"]
            _run_ip(f"-n {self.hub} link add port{index} type veth peer name eth0 netns {name}")
            _run_ip(f"-n {self.hub} link set port{index} master bridge0 up")
            _run_ip(f"-n {name} address add {machine['address']}/24 dev eth0")
            _run_ip(f"-n {name} link set eth0 up")
