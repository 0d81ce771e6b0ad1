"""Decides how each fault is carried out, and refuses those that cannot be."""

from collections.abc import Iterator
from pathlib import Path

from stamphunt.faults.actions.filler import check_fill_target
from stamphunt.faults.actions.loop_disk import find_loop_disk_obstacle
from stamphunt.faults.actions.partition import (
    build_ruleset,
    can_isolate_network,
    is_local_run,
    load_ruleset,
)
from stamphunt.faults.host_config import HookName, Hooks, HostConfig
from stamphunt.faults.protocol import FaultError, FaultOrder, ServerCapabilities
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_settings import (
    DAMAGES,
    FAULT_ACTIONS,
    FaultAction,
    FaultSettings,
    validate_faults,
)
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import ROLES, Role
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.toml_file import suggest_name
from stamphunt.targets.registry import load_adapter

_REQUIRED_HOOKS: dict[FaultAction, tuple[HookName, ...]] = {
    "kill": ("kill", "restart"),
    "pause": ("pause", "resume"),
    "fill_disk": ("fill", "unfill"),
    "wipe_disk": ("kill", "wipe", "restart"),
    "power_loss": ("power_loss", "restart"),
    "partition": ("partition", "reconnect"),
    "corrupt_disk": ("corrupt",),
    "slow_disk": ("slow_disk", "restore_disk"),
}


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
        "power_loss" in spec.scenario.get_fault_actions(role)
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
    node_counts = {role: spec.get_node_count(role) for role in ROLES}
    validate_faults(spec.scenario.faults, spec.scenario.duration, node_counts)
    local_nodes = list(list_local_nodes(spec, machine_index))
    victims: dict[tuple[Role, int], Hooks] = {}
    for number, fault in enumerate(spec.scenario.faults):
        label = f"faults[{number}] (action={fault.action!r}, role={fault.role!r})"
        try:
            _check_random_damage(spec, fault)
            indexes = [
                index
                for role, index in local_nodes
                if role == fault.role and (not fault.nodes or index in fault.nodes)
            ]
            external = is_external(fault.role, has_services)
            for index in indexes:
                victims[fault.role, index] = host_config.get_hooks(
                    spec, fault.role, index, external
                )
                if external or index == indexes[0]:
                    _check_fault(spec, fault, index, host_config, external)
        except (FaultError, OSError) as error:
            raise ConfigurationError(f"{label} cannot be carried out: {error}") from error
    if spec.scenario.fault_generator is not None and not spec.server_names:
        raise ConfigurationError("[fault_generator] needs servers, but the adapter names none")
    for index in find_capabilities(spec, machine_index, host_config, has_services):
        victims["server", index] = host_config.get_hooks(spec, "server", index, not has_services)
    _check_victims(spec, victims)


def find_capabilities(
    spec: RunSpec, machine_index: int, host_config: HostConfig, has_services: bool
) -> dict[int, ServerCapabilities]:
    """Return what the generator may do to this machine's servers. Raises ConfigurationError."""
    indexes = [index for role, index in list_local_nodes(spec, machine_index) if role == "server"]
    if spec.scenario.fault_generator is None or not indexes:
        return {}
    if has_services:
        return dict.fromkeys(indexes, _probe_server(spec, indexes[0], host_config, False))
    return {index: _probe_server(spec, index, host_config, True) for index in indexes}


def _probe_server(
    spec: RunSpec, index: int, host_config: HostConfig, external: bool
) -> ServerCapabilities:
    """Leave out what cannot be carried out, unless the scenario lists it."""
    settings = spec.scenario.fault_generator
    assert settings is not None
    hooks = host_config.get_hooks(spec, "server", index, external)
    damages = hooks.get_damages() if external else DAMAGES
    commands = _list_commands(spec, hooks) if settings.commands is None else settings.commands
    actions: list[FaultAction] = []
    problems = []
    for action in dict.fromkeys(settings.actions or FAULT_ACTIONS):
        is_listed = settings.actions or (action == "command" and settings.commands)
        if action == "partition" and not (is_listed or external or _can_cut_off_alone(spec, index)):
            continue
        try:
            _check_survivable(action, spec.contract)
            for name in commands if action == "command" and commands else [""]:
                fault = FaultSettings(action=action, name=name, damage=damages[0])
                _check_fault(spec, fault, index, host_config, external)
        except (FaultError, OSError) as error:
            problems.append(f"[fault_generator] cannot carry out {action}: {error}")
            if is_listed:
                raise ConfigurationError(problems[-1]) from error
        else:
            actions.append(action)
    if not actions:
        raise ConfigurationError(f"{problems[0]}. No other action is possible either")
    return ServerCapabilities(actions=tuple(actions), commands=tuple(commands), damages=damages)


def _can_cut_off_alone(spec: RunSpec, index: int) -> bool:
    """On a cluster, a partition cuts off every node of the server's machine."""
    if is_local_run(spec):
        return can_isolate_network()
    return len(list(list_local_nodes(spec, spec.machine_indexes["server"][index]))) == 1


def _check_survivable(action: FaultAction, contract: Contract) -> None:
    if action == "corrupt_disk" and not contract.repairs_corruption:
        raise FaultError("contract.repairs_corruption is false")
    if action in ("wipe_disk", "corrupt_disk") and contract.min_durable_copies < 2:
        raise FaultError(
            "with contract.min_durable_copies = 1, any copy may be the only one of a write"
        )


def _list_commands(spec: RunSpec, hooks: Hooks) -> list[str]:
    adapter = load_adapter(spec.scenario.target.adapter)
    return sorted({*hooks.table.commands, *adapter.get_command_names(spec.scenario)})


def _check_fault(
    spec: RunSpec, fault: FaultSettings, index: int, host_config: HostConfig, external: bool
) -> None:
    hooks = host_config.get_hooks(spec, fault.role, index, external)
    source = str(host_config.path or "a file given with --host-config")
    if fault.action == "command":
        names = _list_commands(spec, hooks) if fault.role == "server" else hooks.table.commands
        if fault.name not in names:
            raise FaultError(
                f"neither the adapter nor [hooks.commands] in {source} has "
                + (f"{fault.name!r}; {suggest_name(fault.name, names)}" if names else "a command")
            )
    elif external:
        _check_hooks(fault, spec.server_names[index], hooks, source)
    else:
        _check_own_node(spec, fault, index, hooks)


def _has_disk_fault(scenario: Scenario, role: Role, has_services: bool) -> bool:
    actions = scenario.get_fault_actions(role) & {"fill_disk", "power_loss"}
    return bool(actions) and not is_external(role, has_services)


def _check_random_damage(spec: RunSpec, fault: FaultSettings) -> None:
    node_count = spec.get_node_count(fault.role)
    if fault.destroys_copies and not fault.nodes:
        copy_count = spec.contract.replica_count if fault.role == "server" else node_count
        if fault.count > 1 or copy_count < 2:
            raise FaultError(
                f"{fault.action} on count={fault.count} random nodes may destroy every copy of "
                "confirmed data; name them in `nodes` if that is intended"
            )


def _check_hooks(fault: FaultSettings, server: str, hooks: Hooks, source: str) -> None:
    mount_point = hooks.table.fill_file_system
    if fault.action == "fill_disk" and mount_point and not hooks.has_hook("fill"):
        check_fill_target(Path(mount_point))
    elif missing := [name for name in _REQUIRED_HOOKS[fault.action] if not hooks.has_hook(name)]:
        alternative = ", or fill_file_system," if fault.action == "fill_disk" else ""
        raise FaultError(
            f"server {server} needs the hooks {', '.join(missing)}{alternative} in {source}"
        )
    elif fault.action == "corrupt_disk" and fault.damage not in hooks.get_damages():
        raise FaultError(f"`damages` of server {server} in {source} lacks {fault.damage!r}")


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
