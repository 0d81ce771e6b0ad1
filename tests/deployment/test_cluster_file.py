import pytest

from benchmarks.support.scenarios import format_scenario
from stamphunt.deployment.cluster_file import generate_credentials, load_cluster
from stamphunt.deployment.launcher import build_launch_command
from stamphunt.deployment.plan import plan_run
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.scenario import Scenario

MACHINES = [{"name": f"m{index}", "roles": ["checker", "client", "server"]} for index in range(3)]


def write_cluster(directory, **overrides):
    settings = {"etcd": ["https://m0:2379"], "coordinator": {"address": "m9"}, "machines": MACHINES}
    path = directory / "cluster.toml"
    path.write_text(format_scenario(settings | overrides))
    return path


def test_nodes_are_assigned_to_machines_with_distinct_ports(tmp_path):
    spec = plan_run(Scenario(), load_cluster(write_cluster(tmp_path)))
    assert spec.machine_indexes["server"] == [1, 2, 3] * 3
    assert [spec.endpoints[f"journal-{index}"].host for index in range(3)] == ["m0", "m1", "m2"]
    ports = [(item.host, item.port + step) for item in spec.endpoints.values() for step in (0, 1)]
    assert len(set(ports)) == len(ports)


@pytest.mark.parametrize(
    ("overrides", "expected_message"),
    [
        ({"etcd": ["http://m0:2379"]}, "must be an https:// URL"),
        ({"etcd": ["https://m0:2379,https://m1:2379"]}, "its own string"),
        ({"etcd": ["https://m0:237900"]}, "Port out of range"),
        ({"etcd": ["https://m0:0"]}, "from 1 to 65535"),
        ({"etcd": ["https://[::1:2379"]}, "Invalid IPv6 URL"),
        ({"etcd": ["https://m0..example:2379"]}, "no ASCII host name"),
        ({"etcd": ["https://mü:2379"]}, "no ASCII host name"),
        ({"machines": [{"name": f"m{index}"} for index in range(10_001)]}, "length <= 10000"),
        ({"machines": MACHINES + MACHINES[:1]}, "'m0' is invalid or not unique"),
        ({"machines": [{"name": "-oProxyCommand=x"}]}, "invalid or not unique"),
        ({"machines": MACHINES[:2]}, "needs as many machines"),
        ({"machines": [item | {"roles": ["checker"]} for item in MACHINES]}, "role 'client'"),
        ({"machines": [item | {"address": "m0"} for item in MACHINES]}, "overlapping port ranges"),
        ({"machines": [item | {"servers": ["server-0"]} for item in MACHINES]}, "server-1"),
    ],
)
def test_unusable_cluster_is_refused_with_the_cause(overrides, expected_message, tmp_path):
    with pytest.raises(ConfigurationError, match=expected_message):
        plan_run(Scenario(), load_cluster(write_cluster(tmp_path, **overrides)))


def test_credentials_are_private_and_never_overwritten(tmp_path):
    path = write_cluster(tmp_path)
    directory = generate_credentials(path)
    token = load_cluster(path).load_credentials().token
    assert {item.stat().st_mode & 0o077 for item in (directory, *directory.iterdir())} == {0}
    with pytest.raises(ConfigurationError, match="cannot create"):
        generate_credentials(path)
    assert load_cluster(path).load_credentials().token == token


def test_launcher_gets_no_argument_that_a_shell_would_interpret(tmp_path):
    path = write_cluster(tmp_path, machines=[{"name": "m0"}, {"name": "m1;reboot"}])
    cluster = load_cluster(path)
    command = build_launch_command(cluster, path, cluster.machines[0])
    assert command[:6] == ["ssh", "m0", "stamphunt", "node", str(path), "m0"]
    with pytest.raises(ConfigurationError, match="shell characters"):
        build_launch_command(cluster, path, cluster.machines[1])
