"""Whole runs with faults on a correct store that the host configuration describes by `command`."""

import contextlib
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import tomli_w

from stamphunt.faults.actions.server_process import find_processes
from tests.independent.harness import make_fault
from tests.support.namespaces import enter_namespaces, mount_tmpfs
from tests.support.plugins import install_adapters
from tests.support.runs import Run, wait_until

SCRIPT = Path(__file__).parents[1] / "primary_backup_server.py"
ADAPTER = "tests.independent.primary_backup_adapter:PrimaryTarget"


class DescribedStore(contextlib.ExitStack):
    """Three servers. With `uses_tcp`, they need a private network namespace."""

    def __init__(self, directory, uses_tcp=False, recovery_seconds=0):
        super().__init__()
        self.directory = directory
        # Relative to `directory`, because the path of a Unix socket has at most 107 bytes.
        self.enter_context(contextlib.chdir(directory))
        self.addresses = [f"700{index}" if uses_tcp else f"{index}.sock" for index in range(3)]
        self.tables = []
        for index, address in enumerate(self.addresses):
            (data_directory := directory / f"data{index}").mkdir()
            arguments = SCRIPT, data_directory, address, self.addresses[0], recovery_seconds
            command = [sys.executable, "-S", *map(str, arguments)]
            self.tables.append({"command": command, "data_directory": str(data_directory)})
            self.callback(kill_processes, command)
        self.server_names = [table["data_directory"] for table in self.tables]

    def start_process(self, command):
        process = self.enter_context(subprocess.Popen(command))
        self.callback(process.kill)
        return process

    def start_servers(self, indexes):
        for index in indexes:
            self.start_process(self.tables[index]["command"])
        wait_until(lambda: all(is_listening(self.addresses[index]) for index in indexes))

    def start_run(self, *faults, duration=4):
        host_path = self.directory / "host.toml"
        host_path.write_text(
            tomli_w.dumps({"servers": {str(i): table for i, table in enumerate(self.tables)}})
        )
        address = self.addresses[0]
        settings = {
            "duration": duration,
            "target": {"adapter": "primary", "directories": self.server_names, "address": address},
            "workload": {
                "client_count": 2,
                "file_count": 2,
                "file_size": "2MiB",
                "block_writes_per_second": 100,
            },
            "audit": {"final_timeout": 5},
            "faults": faults,
        }
        (scenario_path := self.directory / "scenario.toml").write_text(tomli_w.dumps(settings))
        environment = install_adapters(self.directory, primary=ADAPTER)
        run = self.enter_context(Run(self.directory, environment=environment))
        return run.start(scenario_path, "--host-config", host_path)


def kill_processes(command):
    for process in find_processes(command):
        process.kill()


def is_listening(address):
    if address.isdecimal():
        return f":{int(address):04X} 00000000:0000 0A" in Path("/proc/net/tcp").read_text()
    return Path(address).exists()


@pytest.mark.parametrize("uses_tcp", [True, False])
def test_server_that_the_run_started_is_back_only_when_it_listens(request, tmp_path, uses_tcp):
    if not enter_namespaces(request):
        return
    with DescribedStore(tmp_path, uses_tcp, recovery_seconds=6) as store:
        store.start_servers([0, 2])
        run = store.start_run(make_fault(2, "kill", "server", [1]), duration=12)
        (event,) = run.wait_for_verdict("pass")["faults"]
    assert event["end_seconds"] - event["begin_seconds"] > 6


def test_partition_that_meets_no_packet_is_not_carried_out(request, tmp_path):
    if not enter_namespaces(request):
        return
    with DescribedStore(tmp_path) as store:
        store.start_servers([0, 1, 2])
        run = store.start_run(make_fault(1, "partition", "server", [0]))
        (event,) = run.wait_for_verdict("inconclusive")["faults"]
    assert event["skipped"]


def test_kill_does_not_hit_another_program_with_the_same_base_name(tmp_path):
    for release in "old", "new":
        (tmp_path / release).mkdir()
        shutil.copy(shutil.which("sleep"), tmp_path / release / "filesrv")
    with DescribedStore(tmp_path) as store:
        store.start_servers([0, 1, 2])
        store.tables[2]["command"] = [f"{tmp_path}/new/filesrv", "301"]
        store.tables[2]["ready"] = "true"  # it never listens
        store.callback(kill_processes, store.tables[2]["command"])
        other_process = store.start_process([f"{tmp_path}/old/filesrv", "301"])
        store.start_run(make_fault(1, "kill", "server", [2])).process.wait()
        assert other_process.poll() is None


def test_wipe_of_another_servers_data_directory_is_refused(tmp_path):
    with DescribedStore(tmp_path) as store:
        store.start_servers([0, 1, 2])
        (other_path := tmp_path / "data1" / "other_file").touch()
        store.tables[2] |= {
            "data_directory": store.tables[1]["data_directory"],
            "allow_destructive": ["wipe_disk"],
        }
        run = store.start_run(make_fault(1, "wipe_disk", "server", [2]))
        wait_until(lambda: run.process.poll() is not None or not other_path.exists())
        assert other_path.exists()
        assert run.process.returncode == 2


def test_full_disk_ends_while_a_server_cannot_start_on_it(request, tmp_path):
    if not enter_namespaces(request):
        return
    with DescribedStore(tmp_path, uses_tcp=True) as store:
        (tmp_path / "data1").rmdir()
        mount_point = mount_tmpfs(tmp_path / "data1", "32M")
        store.tables[1] |= {"fill_file_system": str(mount_point), "timeout": 20}
        store.start_servers([0, 1, 2])
        kill = make_fault(1, "kill", "server", [1], duration=2)
        fill = make_fault(2, "fill_disk", "server", [1], duration=3)
        _, event = store.start_run(kill, fill, duration=6).wait_for_verdict("pass")["faults"]
    assert event["end_seconds"] - event["begin_seconds"] < 15


def test_server_that_exits_slowly_after_an_injected_error_is_restarted(request, tmp_path):
    if not enter_namespaces(request):
        return
    with DescribedStore(tmp_path, uses_tcp=True) as store:
        store.start_servers([0, 1, 2])
        fault = make_fault(2, "syscall_fault", "server", [0], effect="EIO", call="fdatasync")
        store.start_run(fault, duration=8).wait_for_verdict("pass")


def test_delay_link_that_holds_no_message_is_not_carried_out(tmp_path):
    fault = {
        "at": 1,
        "action": "delay_link",
        "sides": [["client-0"], ["server-0"]],
        "min_packet_size": 60000,
        "duration": 2,
    }
    settings = {
        "duration": 4,
        "contract": {"heal_window": 3},
        "workload": {"write_blocks": [1, 1], "block_writes_per_second": 20},
        "faults": [fault],
    }
    with Run(tmp_path) as run:
        events = run.start_scenario(settings).wait_for_verdict("inconclusive")["faults"]
    assert all(event["skipped"] for event in events if event["planned"])
