"""A server's outage excuses incomplete listings, even if the timeline is unavailable meanwhile."""

import contextlib
import ctypes
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.cluster_harness import Outage, RecordedClusterRun
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.protocol import SERVERS
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import wait_until

# By machine index. Machine 2 is a history node too, and holds a copy of every scripted file.
MACHINE_SERVERS = {2: SERVERS[2:3], 5: SERVERS[:1], 6: SERVERS[1:2], 7: SERVERS[3:]}


class ListsNothingDuringOutage(ReplicatedFileStore):
    is_server_down = False

    def list_directory(self, path):
        return [] if self.is_server_down else super().list_directory(path)


def start_store_in_namespace(stack, namespace, host):
    def start_store():
        with Path("/run/netns", namespace).open("rb") as stream:
            assert ctypes.CDLL(None).setns(stream.fileno(), 0) == 0
        return stack.enter_context(ListsNothingDuringOutage(1, host))

    with ThreadPoolExecutor(1) as executor:  # `setns` affects only the calling thread
        return executor.submit(start_store).result()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("server_action", "other_outages"),
    [
        pytest.param("cut", [], id="control"),
        pytest.param(
            "cut",
            [Outage(8, "kill", "etcd", index, 13) for index in (0, 1)],
            id="etcd_down",
        ),
        pytest.param(
            "cut",
            [Outage(9.1, "kill", "coordinator", 0, 15)],
            id="coordinator_down",
        ),
        pytest.param(
            "power_off",
            [
                *(Outage(1, "kill", "etcd", index, 11) for index in (0, 1)),
                Outage(9.1, "kill", "coordinator", 0, 18),
            ],
            id="etcd_and_coordinator_down",
        ),
    ],
)
def test_listing_during_a_server_outage_is_no_finding(tmp_path, server_action, other_outages):
    outage = Outage(9, server_action, "checker", 2, 12)
    run = RecordedClusterRun(tmp_path)
    cluster_settings = run.machines.settings
    for index, servers in MACHINE_SERVERS.items():
        machine = cluster_settings["machines"][index]
        machine.update(servers=servers, roles=sorted({"server", *machine["roles"]}))
    with contextlib.ExitStack() as stack:
        stack.enter_context(run)
        host = cluster_settings["coordinator"]["address"]
        store = start_store_in_namespace(stack, run.machines.hub, host)
        target = {"adapter": store.adapter, "host": host, "port": store.port}
        settings = merge_settings(SETTINGS | {"duration": "24s", "target": target}, store.settings)
        run.start_settings(settings, "--cluster", run.machines.cluster_file)
        set_server_down = partial(setattr, store, "is_server_down")
        steps = [
            (outage.at + 0.01, partial(set_server_down, True)),
            (outage.at + outage.duration - 0.01, partial(set_server_down, False)),
        ]
        run.apply_outages([outage, *other_outages], steps)
        wait_until(lambda: run.process.poll() is not None, timeout_seconds=240)
    assert [finding["summary"] for finding in run.read_findings()][:1] == []
    assert run.process.returncode in (0, 3)
