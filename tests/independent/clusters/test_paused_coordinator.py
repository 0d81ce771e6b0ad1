"""A server's machine is cut off, and is back before a paused coordinator continues."""

import contextlib
from functools import partial

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.cluster_harness import Outage, RecordedClusterRun
from tests.independent.clusters.test_unrecorded_outages import start_store_in_namespace
from tests.independent.stores.protocol import SERVERS
from tests.independent.stores.runs import SETTINGS

MACHINE_SERVERS = {5: SERVERS[1:2], 6: SERVERS[:1], 7: SERVERS[2:]}


@pytest.mark.slow
@pytest.mark.parametrize("is_paused", [False, True])
def test_listing_during_a_server_outage_and_a_coordinator_pause_is_no_finding(tmp_path, is_paused):
    run = RecordedClusterRun(tmp_path)
    machines = run.machines
    for index, servers in MACHINE_SERVERS.items():
        machines.settings["machines"][index]["servers"] = servers
    with contextlib.ExitStack() as stack:
        stack.enter_context(run)
        host = machines.settings["coordinator"]["address"]
        store = start_store_in_namespace(stack, machines.hub, host)
        target = {"adapter": store.adapter, "host": host, "port": store.port}
        settings = merge_settings(SETTINGS | {"duration": "14s", "target": target}, store.settings)
        run.start_settings(settings, "--cluster", machines.cluster_file)
        outages = [Outage(3, "cut", "server", 0, 6)]
        outages += [Outage(3.1, "pause", "coordinator", 0, 9)] * is_paused
        set_server_down = partial(setattr, store, "is_server_down")
        steps = [(3.01, partial(set_server_down, True)), (8.99, partial(set_server_down, False))]
        run.apply_outages(outages, steps)
        run.process.wait(120)
    assert [finding["summary"] for finding in run.read_findings()][:1] == []
    assert run.process.returncode in (0, 3)
