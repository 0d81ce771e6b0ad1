"""An outage of a machine is also a fault of its joined servers and its metadata nodes."""

import contextlib
import ctypes
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.cluster_harness import Outage, RecordedClusterRun
from tests.independent.harness import assert_empty
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.protocol import EXTENT_SIZE, SERVERS
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import wait_until

MACHINE_SERVERS = {5: SERVERS[:1], 6: SERVERS[1:2], 7: SERVERS[2:]}
JOINED_SERVER = "store:6"  # on the machine of SERVERS[0]
HEAL_WINDOW = 20


class StaleThirdCopyStore(ReplicatedStore):
    """Every third copy is on `third_server`, which misses the writes while `is_stale`."""

    settings = {
        "duration": "2m",
        "contract": {"heal_window": HEAL_WINDOW},
        "workload": {"block_writes_per_second": 50},
    }
    is_stale = False

    def __init__(self, host, third_server):
        super().__init__(1, host)
        self.third_server = third_server

    def allocate_file(self, path, size):
        for index in range(0 if path in self.sizes else size // EXTENT_SIZE):
            self.placement[path, index] = [*SERVERS[1:3], self.third_server]
            for server in self.placement[path, index]:
                self.copies[server][path, index] = bytearray(EXTENT_SIZE)
        self.sizes[path] = size

    def write(self, path, offset, data):
        return self.store_bytes(path, offset, data, slice(2 if self.is_stale else 3))

    def heal_copies(self):
        for extent, copy in self.copies[self.third_server].items():
            copy[:] = self.copies[SERVERS[1]][extent]
        self.is_stale = False


def start_store(stack, namespace, store):
    """Moves the calling thread into `namespace`."""
    with Path("/run/netns", namespace).open("rb") as stream:
        assert ctypes.CDLL(None).setns(stream.fileno(), 0) == 0
    return stack.enter_context(store)


def check_heal_after_outage(directory, third_server, metadata_names):
    """The machine of SERVERS[0] is cut off, and the store heals within a window of its return."""
    run = RecordedClusterRun(directory)
    machines = run.machines
    for index, servers in MACHINE_SERVERS.items():
        machines.settings["machines"][index]["servers"] = servers
    machines.settings["machines"][5]["metadata"] = metadata_names
    with contextlib.ExitStack() as stack:
        stack.enter_context(run)
        host = machines.settings["coordinator"]["address"]
        store = StaleThirdCopyStore(host, third_server)
        with ThreadPoolExecutor(1) as executor:
            executor.submit(start_store, stack, machines.hub, store).result()
        target = {"adapter": store.adapter, "host": host, "port": store.port}
        settings = merge_settings(SETTINGS | {"target": target}, store.settings)
        run.start_settings(settings, "--cluster", machines.cluster_file)
        schedule_heal = partial(
            store.run_call, 0, "schedule_call", [HEAL_WINDOW, store.heal_copies]
        )
        steps = [(1.1, partial(setattr, store, "is_stale", True)), (20.9, schedule_heal)]
        run.apply_outages([Outage(1, "cut", "server", 0, 20)], steps)
        wait_until(lambda: not store.is_stale)
        run.process.terminate()
        run.process.wait(60)
    assert_empty([finding["summary"] for finding in run.read_findings()])


@pytest.mark.slow
def test_heal_of_a_joined_server_after_its_machine_returns_is_no_finding(tmp_path):
    check_heal_after_outage(tmp_path, JOINED_SERVER, [])


@pytest.mark.slow
def test_heal_after_the_machine_of_a_metadata_node_returns_is_no_finding(tmp_path):
    check_heal_after_outage(tmp_path, SERVERS[3], ["master"])
