"""Decides how each fault is carried out, and refuses those that cannot be."""

from collections.abc import Iterator
from pathlib import Path

from stamphunt.faults.actions.filler import check_fill_target
from stamphunt.faults.actions.loop_disk import find_loop_disk_obstacle
from stamphunt.faults.actions.partition import build_ruleset, is_local_run, load_ruleset
from stamphunt.faults.host_config import HookName, Hooks, HostConfig
from stamphunt.faults.protocol import FaultError, FaultOrder
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import ROLES, Role
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import FaultAction, FaultSettings, Scenario
from stamphunt.targets.registry import load_adapter

_REQUIRED_HOOKS: dict[FaultAction, tuple[HookName, ...]] = {
    "kill": ("kill", "restart"),
    "pause": ("pause", "resume"),
    "fill_disk": ("fill", "unfill"),
    "wipe_disk": ("kill", "wipe", "restart"),
    "power_loss": ("power_loss", "restart"),
    "partition": ("partition", "reconnect"),
}
_PROCESS_ROLES = {"relay": "client", "client": "client", "journal": "checker", "judge": "checker"}


def is_external(role: Role, has_services: bool) -> bool:
    """Return whether nodes of `role` are servers of a store that stamphunt does not run."""
    return role == "server" and not has_services


def use_real_disk_faults(scenario: Scenario) -> bool:
    has_services = bool(load_adapter(scenario.target.adapter).services)
    if scenario.disk_faults == "emulated" or not any(
        _has_disk_fault(scenario, role, has_services) for role in ROLES
    ):
        return False
    return scenario.disk_faults == "real" or not find_loop_disk_obstacle()


def has_real_disk(spec: RunSpec, role: Role, has_services: bool) -> bool:
    """Return whether each node of `role` keeps its data in a loop file system."""
    is_real = spec.real_disk_faults or spec.scenario.disk_faults == "real"
    return is_real and _has_disk_fault(spec.scenario, role, has_services)


def needs_volatile_disk(spec: RunSpec, role: Role, has_services: bool) -> bool:
    return (
        any(fault.role == role and fault.action == "power_loss" for fault in spec.scenario.faults)
        and not is_external(role, has_services)
        and not has_real_disk(spec, role, has_services)
    )


def list_local_nodes(spec: RunSpec, machine_index: int) -> Iterator[tuple[Role, int]]:
    for role, machine_indexes in spec.machine_indexes.items():
        for index, owner in enumerate(machine_indexes):
            if owner == machine_index:
                yield role, index


def check_faults(
    spec: RunSpec, machine_index: int, host_config: HostConfig, has_services: bool
) -> None:
    """Raise ConfigurationError unless this machine can carry out every fault that may hit it."""
    local_nodes = list(list_local_nodes(spec, machine_index))
    victims: dict[tuple[Role, int], Hooks] = {}
    for number, fault in enumerate(spec.scenario.faults):
        label = f"faults[{number}] (action={fault.action!r}, role={fault.role!r})"
        try:
            _check_settings(spec, fault)
            indexes = [
                index
                for role, index in local_nodes
                if role == fault.role and (not fault.nodes or index in fault.nodes)
            ]
            external = is_external(fault.role, has_services)
            for index in indexes:
                hooks = host_config.get_hooks(spec, fault.role, index, external)
                victims[fault.role, index] = hooks
                if external:
                    _check_hooks(fault, spec.server_names[index], hooks, host_config.path)
                elif index == indexes[0]:
                    _check_own_node(spec, fault, index, hooks)
        except (FaultError, OSError) as error:
            raise ConfigurationError(f"{label} cannot be carried out: {error}") from error
    _check_victims(spec, victims)


def _has_disk_fault(scenario: Scenario, role: Role, has_services: bool) -> bool:
    return not is_external(role, has_services) and any(
        fault.role == role and fault.action in ("fill_disk", "power_loss")
        for fault in scenario.faults
    )


def _check_settings(spec: RunSpec, fault: FaultSettings) -> None:
    node_count = spec.get_node_count(fault.role)
    if any(not 0 <= index < node_count for index in fault.nodes):
        raise FaultError(f"nodes={fault.nodes}, but the run has {node_count} such nodes")
    if not fault.nodes and not 1 <= fault.count <= node_count:
        raise FaultError(f"count={fault.count}, but the run has {node_count} such nodes")
    if fault.every == 0:
        raise FaultError("every=0 is not a period")
    if fault.process != "all":
        if fault.action not in ("kill", "pause") or _PROCESS_ROLES[fault.process] != fault.role:
            raise FaultError(
                f"process={fault.process!r} needs action 'kill' or 'pause' and "
                f"role={_PROCESS_ROLES[fault.process]!r}"
            )
        hosts = fault.nodes or range(node_count)
        if fault.process == "client" and max(hosts) >= spec.scenario.workload.client_count:
            raise FaultError(f"client host {max(hosts)} has no client process")
    if fault.action == "wipe_disk" and fault.role in ("server", "checker") and not fault.nodes:
        copy_count = spec.contract.replica_count if fault.role == "server" else node_count
        if fault.count > 1 or copy_count < 2:
            raise FaultError(
                f"wiping count={fault.count} random nodes may destroy every copy of confirmed "
                "data; name them in `nodes` if that is intended"
            )


def _check_hooks(fault: FaultSettings, server: str, hooks: Hooks, path: Path | None) -> None:
    mount_point = hooks.table.fill_file_system
    if fault.action == "fill_disk" and mount_point and not hooks.has_hook("fill"):
        check_fill_target(Path(mount_point))
    elif missing := [name for name in _REQUIRED_HOOKS[fault.action] if not hooks.has_hook(name)]:
        alternative = ", or fill_file_system," if fault.action == "fill_disk" else ""
        raise FaultError(
            f"server {server} needs the hooks {', '.join(missing)}{alternative} in "
            f"{path or 'a file given with --host-config'}"
        )


def _check_own_node(spec: RunSpec, fault: FaultSettings, index: int, hooks: Hooks) -> None:
    if fault.action in ("fill_disk", "power_loss") and has_real_disk(spec, fault.role, True):
        if obstacle := find_loop_disk_obstacle():
            raise FaultError(f"a loop file system for real disk faults failed: {obstacle}")
    elif fault.action == "partition" and not hooks.has_hook("partition"):
        host = spec.endpoints[spec.get_agent_name(fault.role, index)].host
        agents = [
            spec.endpoints[ProcessKind.AGENT.get_name(number)]
            for number in range(len(spec.machine_names))
        ]
        if not is_local_run(spec) and [agent.host for agent in agents].count(host) > 1:
            raise FaultError(f"several machines share the address {host}")
        order = FaultOrder(id="check", settings=fault, index=index)
        try:
            load_ruleset(build_ruleset(spec, order, "stamphunt_check"), check_only=True)
        except FaultError as error:
            raise FaultError(f"it needs root and nftables, or [network] hooks: {error}") from error


def _check_victims(spec: RunSpec, victims: dict[tuple[Role, int], Hooks]) -> None:
    filled: dict[int, str] = {}
    for (role, index), hooks in victims.items():
        name = f"server {spec.server_names[index]}" if role == "server" else f"{role} {index}"
        try:
            hooks.run_hook("check")
        except FaultError as error:
            raise ConfigurationError(f"{name}: {error}") from error
        mount_point = hooks.table.fill_file_system
        if mount_point and Path(mount_point).exists():
            other = filled.setdefault(Path(mount_point).stat().st_dev, name)
            if other != name:
                raise ConfigurationError(
                    f"fill_file_system={mount_point} is shared by {other} and {name}, "
                    "so a fault on one would hit both"
                )
