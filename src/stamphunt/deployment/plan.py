"""Turn a scenario, and optionally a cluster file, into the description of a run."""

import ipaddress
import itertools
import secrets
import socket
from collections import Counter
from pathlib import Path

from msgspec import structs

from stamphunt.agent.processes import get_machine_index, list_processes, list_standbys
from stamphunt.agent.protocol import MAX_UNNOTICED_OUTAGE_SECONDS
from stamphunt.deployment.cluster_file import Cluster, Machine
from stamphunt.faults.host_config import HostConfig
from stamphunt.faults.validation import use_real_disk_faults
from stamphunt.model.content import WRITER_LIMIT
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import Layout
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import ROLES, Role
from stamphunt.model.run import METADATA_PROCESS, Endpoint, RunSpec
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.sides import resolve_sides
from stamphunt.model.toml_file import InvalidValueError
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.registry import list_store_services, load_adapter

_PORTS_PER_PROCESS = 2
_LOCAL_PORT_COUNT = 32
_EPHEMERAL_PORTS_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
_LOCAL_NODE_BITS = 12


def plan_layout(scenario: Scenario) -> Layout:
    file_blocks = scenario.workload.file_size // scenario.block_size
    checker = scenario.checker
    region_blocks = checker.region_size // scenario.block_size
    # Further shards would get no region, and still cost watermarks, generations and polls.
    usable_count = scenario.workload.file_count + (file_blocks - 1) // region_blocks
    shard_count = min(checker.shard_count, max(usable_count, checker.node_count))
    return Layout(
        run_id=secrets.randbits(63),
        block_size=scenario.block_size,
        file_count=scenario.workload.file_count,
        file_blocks=file_blocks,
        prefill_blocks=int(file_blocks * scenario.workload.prefill_fraction),
        region_blocks=region_blocks,
        shard_count=shard_count or checker.node_count,
        script_shard_count=_count_script_shards(scenario),
    )


def _count_script_shards(scenario: Scenario) -> int:
    """Raises ConfigurationError if the adapter lacks an operation of [workload.files]."""
    if (settings := scenario.workload.files) is None:
        return 0
    supported = load_adapter(name := scenario.target.adapter).get_file_operations(scenario)
    if not set(settings.operations or ()) <= set(supported):
        raise InvalidValueError(
            "workload.files.operations",
            settings.operations,
            f"adapter {name!r} supports {', '.join(supported) or 'no file operation'}",
        )
    return min(scenario.checker.node_count, scenario.workload.host_count) if supported else 0


def resolve_contract(scenario: Scenario) -> Contract:
    overrides = structs.asdict(scenario.contract)
    contract = structs.replace(
        load_adapter(scenario.target.adapter).get_contract(scenario),
        **{key: value for key, value in overrides.items() if value is not None},
    )
    if contract.late_write_window is None:
        return structs.replace(contract, late_write_window=contract.heal_window)
    return contract


def check_contract(contract: Contract, server_count: int) -> None:
    """`server_count` is 0 for a store whose replicas cannot be read."""
    if 0 < server_count < contract.replica_count:
        raise InvalidValueError(
            "contract.replica_count",
            contract.replica_count,
            f"the store has {server_count} servers",
        )
    for name in "min_durable_copies", "min_complete_copies":
        if not 1 <= (count := getattr(contract, name)) <= contract.replica_count:
            problem = f"expected 1 to contract.replica_count = {contract.replica_count}"
            raise InvalidValueError(f"contract.{name}", count, problem)


def plan_run(
    scenario: Scenario, cluster: Cluster | None, host_config: HostConfig | None = None
) -> RunSpec:
    load_adapter(scenario.target.adapter).check_access(scenario)
    spec = RunSpec(
        scenario=scenario,
        layout=plan_layout(scenario),
        contract=resolve_contract(scenario),
        server_names=load_adapter(scenario.target.adapter).get_server_names(scenario),
        metadata_names=_list_metadata_names(scenario, cluster, host_config or HostConfig()),
        endpoints={},
    )
    _check_server_indexes(spec)
    check_contract(spec.contract, len(spec.server_names))
    if spec.contract.confirms_fences and not list_store_services(scenario):
        # The store outlives the run, and may still reject the sessions that another run has fenced.
        incarnation_limit = WRITER_LIMIT // (spec.clients_per_host * scenario.workload.host_count)
        offset = spec.layout.run_id % (incarnation_limit // 2 + 1)
        spec = structs.replace(spec, incarnation_offset=offset)
    if cluster is not None:
        spec = _assign_machines(_allow_unnoticed_outage(spec), cluster)
    else:
        spec = assign_local_endpoints(
            structs.replace(
                spec,
                machine_indexes={role: [0] * spec.get_node_count(role) for role in ROLES},
                real_disk_faults=use_real_disk_faults(scenario),
            )
        )
    return structs.replace(spec, retired_servers=_list_retired_servers(spec))


def plan_machines(
    scenario: Scenario, cluster: Cluster, contract: Contract, server_names: list[str]
) -> RunSpec:
    """Assign the nodes as `plan_run` does, but without access to the store."""
    spec = RunSpec(
        scenario=scenario,
        layout=plan_layout(scenario),
        contract=contract,
        server_names=server_names,
        metadata_names=_list_metadata_names(scenario, cluster, HostConfig()),
        endpoints={},
    )
    return _assign_machines(spec, cluster)


def _list_retired_servers(spec: RunSpec) -> tuple[int, ...]:
    """The plan has them, because a server's machine may be unable to query the store."""
    scenario = spec.scenario
    if not (scenario.faults or scenario.fault_generator):
        return ()
    names = load_adapter(scenario.target.adapter).list_unused_servers(scenario)
    indexes = {index for index, name in enumerate(spec.server_names) if name in names}
    for number, fault in enumerate(scenario.faults if indexes else ()):
        sides = resolve_sides(spec, fault, f"faults[{number}].sides")
        nodes = itertools.chain(*sides, ((fault.role, index) for index in fault.nodes))
        indexes -= {index for role, index in nodes if role == "server"}
    counts = (fault.count for fault in scenario.faults if fault.role == "server")
    if max(counts, default=0) > len(spec.server_names) - len(indexes):
        return ()  # that fault needs them too
    return tuple(sorted(indexes))


def _list_metadata_names(
    scenario: Scenario, cluster: Cluster | None, config: HostConfig
) -> list[str]:
    if list_store_services(scenario):
        return ["metadata-0"]
    if cluster is None:
        return list(config.content.metadata)
    names = [name for machine in cluster.machines for name in machine.metadata]
    if len(set(names)) < len(names):
        raise InvalidValueError("machines.metadata", names, "a name is listed more than once")
    return names


def assign_local_endpoints(spec: RunSpec) -> RunSpec:
    """Give each node its own loopback address, in a random block so that runs do not collide."""
    block = 16 + secrets.randbelow((1 << 24 - _LOCAL_NODE_BITS) - 17)
    first_address = ipaddress.IPv4Address(127 << 24 | block << _LOCAL_NODE_BITS | 1)
    first_port = _find_free_ports(str(first_address))
    endpoints = {
        "agent-0": Endpoint(str(first_address), first_port),
        METADATA_PROCESS: Endpoint(str(first_address), first_port + _PORTS_PER_PROCESS),
    }
    addresses: dict[str, str] = {}
    port_counts: Counter[str] = Counter()
    for process in list_processes(spec):
        if process.kind != "client":
            host = addresses.setdefault(process.node_name, str(first_address + len(addresses) + 1))
            endpoints[process.name] = Endpoint(host, first_port + port_counts[host])
            port_counts[host] += _PORTS_PER_PROCESS
    return structs.replace(spec, endpoints=endpoints)


def _find_free_ports(host: str) -> int:
    """Return the first of a range of ports that nothing listens on.

    It avoids the ephemeral ports, which an outgoing connection may take at any time.
    """
    first_ephemeral, last_ephemeral = map(int, _EPHEMERAL_PORTS_PATH.read_text().split())
    ports = range(2000, 65536 - _LOCAL_PORT_COUNT)
    ephemeral = range(first_ephemeral - _LOCAL_PORT_COUNT, last_ephemeral + 1)
    candidates = [port for port in ports if port not in ephemeral] or ports
    for _ in range(100):
        first_port = secrets.choice(candidates)
        try:
            for port in range(first_port, first_port + _LOCAL_PORT_COUNT):
                socket.create_server((host, port)).close()
        except OSError as error:
            last_error = error
        else:
            return first_port
    raise ConfigurationError(f"cannot listen on loopback address {host}: {last_error}")


def _check_server_indexes(spec: RunSpec) -> None:
    for fault in spec.scenario.faults:
        node_count = spec.get_node_count(fault.role)
        if any(index >= node_count for index in fault.nodes) or not (node_count or fault.sides):
            raise ConfigurationError(
                f"faults.nodes = {fault.nodes}: the run has {node_count} {fault.role} nodes"
                + (
                    "; a [metadata.NAME] table of the host's file describes one"
                    * (fault.role == "metadata")
                )
            )


def _allow_unnoticed_outage(spec: RunSpec) -> RunSpec:
    """Lengthen the contract's windows, so that a short outage of a machine does not use them up."""
    contract = spec.contract
    assert contract.late_write_window is not None
    contract = structs.replace(
        contract,
        heal_window=contract.heal_window + MAX_UNNOTICED_OUTAGE_SECONDS,
        late_write_window=contract.late_write_window + MAX_UNNOTICED_OUTAGE_SECONDS,
    )
    return structs.replace(spec, contract=contract)


def _assign_machines(spec: RunSpec, cluster: Cluster) -> RunSpec:
    machines = cluster.get_machines()
    machine_indexes: dict[Role, list[int]] = {"coordinator": [0]}
    owners = {name: index for index, item in enumerate(machines) for name in item.metadata}
    machine_indexes["metadata"] = [owners.get(name, 0) for name in spec.metadata_names]
    for role in ("checker", "client"):
        machine_indexes[role] = _assign_nodes(spec, cluster, role)
    if len(set(machine_indexes["checker"])) < spec.get_node_count("checker"):
        raise ConfigurationError(
            f"checker.node_count = {spec.get_node_count('checker')} needs as many machines with "
            "the role 'checker', so that the copies of a record are on different machines"
        )
    owners = {name: index for index, item in enumerate(machines) for name in item.servers}
    if issubclass(load_adapter(spec.scenario.target.adapter), ExtentTarget):
        # A server that joins the store later needs a scanner on its machine from the start.
        spec = structs.replace(
            spec, server_names=list(dict.fromkeys([*spec.server_names, *owners]))
        )
    if not owners:
        machine_indexes["server"] = _assign_nodes(spec, cluster, "server")
    elif missing := [name for name in spec.server_names if name not in owners]:
        raise ConfigurationError(f"no machine of the cluster file lists servers = {missing}")
    else:
        machine_indexes["server"] = [owners[name] for name in spec.server_names]
    spec = structs.replace(
        spec, machine_names=tuple(item.name for item in machines), machine_indexes=machine_indexes
    )
    return _assign_cluster_endpoints(spec, machines)


def update_cluster_endpoints(spec: RunSpec, cluster: Cluster) -> RunSpec:
    """Use the current addresses. A machine that `cluster` no longer lists keeps its saved one."""
    current, machines = {item.name: item for item in cluster.get_machines()}, []
    for index, name in enumerate(spec.machine_names):
        saved = spec.endpoints[ProcessKind.AGENT.get_name(index)]
        machines.append(current.get(name, Machine(name=name, address=saved.host, port=saved.port)))
    return _assign_cluster_endpoints(spec, machines)


def _assign_cluster_endpoints(spec: RunSpec, machines: list[Machine]) -> RunSpec:
    endpoints = {
        ProcessKind.AGENT.get_name(index): Endpoint(item.address, item.port)
        for index, item in enumerate(machines)
    }
    next_ports = [item.port for item in machines]
    for process in *list_processes(spec), *list_standbys(spec):
        if process.kind != "client":
            index = get_machine_index(spec, process)
            next_ports[index] += _PORTS_PER_PROCESS
            endpoints[process.name] = Endpoint(machines[index].address, next_ports[index])
    if len(set(endpoints.values())) < len(endpoints):
        raise ConfigurationError(
            "machines of the cluster file that share an address have overlapping port ranges; "
            f"each listening process takes {_PORTS_PER_PROCESS} ports from machines.port upward"
        )
    return structs.replace(spec, endpoints=endpoints)


def _assign_nodes(spec: RunSpec, cluster: Cluster, role: Role) -> list[int]:
    candidates = [index for index, item in enumerate(cluster.get_machines()) if role in item.roles]
    node_count = spec.get_node_count(role)
    if node_count and not candidates:
        raise ConfigurationError(f"no machine of the cluster file has the role {role!r}")
    return [candidates[index % len(candidates)] for index in range(node_count)]
