import json

import pytest

from benchmarks.support.scenarios import format_scenario
from stamphunt.deployment.cluster_file import generate_credentials, load_cluster
from stamphunt.deployment.launcher import build_launch_command
from stamphunt.deployment.plan import plan_run
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.scenario import Scenario
from tests.support.runs import run_command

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
        ({"machines": [{"name": "m[1-999999999]"}]}, "the range has over 10,000"),
        ({"machines": [{"name": "a[1-6000]"}, {"name": "b[1-6000]"}]}, "over 10,000 machines"),
        ({"machines": [{"name": "m[3-1]"}]}, "one ascending range"),
        ({"machines": [{"name": "r[1-2]m[1-2]"}]}, "one ascending range"),
        ({"machines": [{"name": "m[1-3]", "address": "a[1-2]"}]}, "2 addresses for 3"),
        ({"machines": [{"name": "m[0-3]"}, {"name": "m3"}]}, "'m3' is invalid or not unique"),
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


def test_range_stands_for_one_machine_per_number(tmp_path):
    machines = [
        {"name": "s[098-100]", "address": "10.0.0.[9-11]", "servers": ["{host}:/brick"]},
        {"name": "c[9-10].lab", "address": "{host}.example", "roles": ["client"]},
    ]
    cluster = load_cluster(write_cluster(tmp_path, machines=machines))
    assert [(item.name, item.address, item.servers) for item in cluster.machines] == [
        ("s098", "10.0.0.9", ["s098:/brick"]),
        ("s099", "10.0.0.10", ["s099:/brick"]),
        ("s100", "10.0.0.11", ["s100:/brick"]),
        ("c9.lab", "c9.lab.example", []),
        ("c10.lab", "c10.lab.example", []),
    ]


def test_validate_checks_the_cluster_and_sizes_each_machine(tmp_path):
    machines = [
        {"name": "h[01-12]", "roles": ["checker"]},
        {"name": "s[001-400]", "roles": ["server"]},
        {"name": "c[001-200]", "roles": ["client"]},
    ]
    arguments = "validate", "full-scale", "--cluster", write_cluster(tmp_path, machines=machines)
    assert "s001 to s400 (400): 1 server;" in run_command(*arguments).stdout
    result = json.loads(run_command(*arguments, "--json").stdout)
    assert any("cannot read the credentials" in text for text in result["warnings"])
    sizes, totals = {item["name"]: item for item in result["machines"]}, result["estimates"]
    assert len(sizes) == 613
    assert 12 * sizes["h01"]["disk_bytes"] == pytest.approx(totals["history_disk_bytes"], rel=0.01)
    assert 400 * sizes["s400"]["store_disk_bytes"] == pytest.approx(totals["store_disk_bytes"])
    assert (
        sizes["h12"]["memory_bytes"] > sizes["c001"]["memory_bytes"] > sizes["s001"]["memory_bytes"]
    )
    write_cluster(tmp_path, machines=[machines[0] | {"name": "h[1-3]"}, *machines[1:]])
    refusal = run_command(*arguments)
    assert refusal.returncode == 2 and "cluster.toml: checker.node_count = 12" in refusal.stderr


def test_node_reads_the_host_configuration_that_the_cluster_file_names(tmp_path):
    listed, given = tmp_path / "listed.toml", tmp_path / "given.toml"
    machines = [{"name": "m0", "host_config": str(listed)}]
    path = write_cluster(tmp_path, etcd=["http://127.0.0.1:1"], machines=machines)
    generate_credentials(path)
    for options, absent in ((), listed), (("--host-config", given), given):
        result = run_command("node", path, "m0", *options)
        assert result.returncode == 2 and str(absent) in result.stderr, result.stderr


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
