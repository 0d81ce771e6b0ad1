from pathlib import Path

import pytest

from stamphunt.deployment.plan import plan_run
from stamphunt.model.scenario import FaultSettings, Scenario
from stamphunt.targets.registry import load_adapter
from tests.support.namespaces import enter_namespaces


@pytest.mark.slow
def test_local_run_listens_outside_the_ephemeral_ports(request):
    if not enter_namespaces(request):
        return
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("9000 40000")
    ports = {item.port for _ in range(20) for item in plan_run(Scenario(), None).endpoints.values()}
    assert not any(9000 <= port <= 40000 for port in ports)


@pytest.mark.parametrize(
    ("fault_keys", "expected"),
    [
        ({}, (1, 2)),
        ({"nodes": [1]}, (2,)),
        ({"count": 7}, (1, 2)),
        ({"count": 8}, ()),
        ({"role": "client", "nodes": [1]}, (1, 2)),
        ({"action": "partition", "sides": [["server-0"], ["server-2"]]}, (1,)),
    ],
)
def test_unused_server_is_retired_unless_a_fault_names_it(monkeypatch, fault_keys, expected):
    scenario = Scenario(faults=[FaultSettings(at=1, **fault_keys)])
    names = plan_run(scenario, None).server_names
    adapter = load_adapter(scenario.target.adapter)
    monkeypatch.setattr(adapter, "list_unused_servers", lambda _: names[1:3])
    spec = plan_run(scenario, None)
    assert (spec.server_names, spec.retired_servers) == (names, expected)
