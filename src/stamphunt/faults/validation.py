"""Refuses the faults that a machine cannot carry out, and finds those that it can."""

import itertools
import sys
from collections.abc import Set
from functools import cache
from pathlib import Path

from stamphunt.faults.actions.loop_disk import find_loop_disk_obstacle
from stamphunt.faults.actions.partition import (
    can_isolate_network,
    is_local_run,
)
from stamphunt.faults.actions.server_process import ServerProcess
from stamphunt.faults.generator.composer import PATTERN_NAMES
from stamphunt.faults.host_config import HostConfig
from stamphunt.faults.protocol import FaultError, ServerCapabilities
from stamphunt.faults.requirements import (
    check_fault,
    describe_node,
    has_disk_fault,
    is_external,
    list_commands,
    list_local_nodes,
)
from stamphunt.faults.requirements import has_real_disk as has_real_disk
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_settings import (
    CALL_EFFECTS,
    DAMAGES,
    FAULT_ACTIONS,
    LINK_ACTIONS,
    FaultAction,
    FaultSettings,
    validate_faults,
)
from stamphunt.model.roles import ROLES, Role
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.sides import STORE_ROLES, Node, resolve_sides
from stamphunt.model.toml_file import InvalidValueError, suggest_name
from stamphunt.targets.registry import list_store_services

# What the generator may do to a node, by role, apart from faults with sides.
GENERATED_ACTIONS: dict[Role, tuple[FaultAction, ...]] = {
    "server": tuple(action for action in FAULT_ACTIONS if action != "delay_link"),
    "metadata": ("kill", "pause", "partition", "syscall_fault"),
    "client": ("kill", "pause"),
}


def use_real_disk_faults(scenario: Scenario) -> bool:
    has_services = bool(list_store_services(scenario))
    if scenario.disk_faults == "emulated" or not any(
        has_disk_fault(scenario, role, has_services) for role in ROLES
    ):
        return False
    return scenario.disk_faults == "real" or not find_loop_disk_obstacle()


def needs_volatile_disk(spec: RunSpec, role: Role, has_services: bool) -> bool:
    return (
        "power_loss" in spec.scenario.get_fault_actions(role)
        and not is_external(role, has_services)
        and not has_real_disk(spec, role, has_services)
    )


def check_faults(
    spec: RunSpec,
    machine_index: int,
    host_config: HostConfig,
    has_services: bool,
    faulted_nodes: Set[Node] = frozenset(),
) -> None:
    """Raise ConfigurationError unless this machine can carry out every fault that may hit it.

    Print the actions that the generator has to leave out. `faulted_nodes` are in a fault now: they
    have passed as victims before, and their processes may be down.
    """
    node_counts = {role: spec.get_node_count(role) for role in ROLES}
    validate_faults(spec.scenario.faults, spec.scenario.duration, node_counts)
    local_nodes = list(list_local_nodes(spec, machine_index))
    victims: set[Node] = set()
    for number, fault in enumerate(spec.scenario.faults):
        label = f"faults[{number}] (action={fault.action!r}, role={fault.role!r})"
        sides = resolve_sides(spec, fault, f"faults[{number}].sides")
        indexes = fault.nodes or spec.list_victim_indexes(fault.role)
        named = set(itertools.chain(*sides)) or {(fault.role, index) for index in indexes}
        nodes = [node for node in local_nodes if node in named]
        victims.update(nodes)
        try:
            _check_random_damage(spec, fault)
            for node in nodes[:1] if has_services else nodes:
                check_fault(spec, fault, node, host_config, has_services)
        except (FaultError, OSError) as error:
            raise ConfigurationError(f"{label} cannot be carried out: {error}") from error
    if spec.scenario.fault_generator is not None and not spec.server_names:
        raise ConfigurationError("[fault_generator] needs servers, but the adapter names none")
    for name in (spec.scenario.fault_generator and spec.scenario.fault_generator.patterns) or ():
        if name not in PATTERN_NAMES:
            key = "fault_generator.patterns"
            raise InvalidValueError(key, name, suggest_name(name, PATTERN_NAMES))
    obstacles: dict[tuple[Role, FaultAction], str] = {}
    for role in STORE_ROLES:
        found = find_capabilities(spec, machine_index, host_config, has_services, role)
        victims.update((role, index) for index, item in found.items() if item.actions)
        for item in reversed(found.values()):
            obstacles |= {(role, action): text for action, text in item.obstacles.items()}
    _check_data_directories(spec, local_nodes, victims, host_config, has_services)
    _check_victims(spec, sorted(victims - faulted_nodes), host_config, has_services)
    for node in local_nodes:
        if spec.is_retired(*node):
            _print_note(f"the faults leave out {describe_node(spec, node)}: it holds no data")
    for (role, action), text in obstacles.items():
        _print_note(f"[fault_generator] leaves out {action} on {role} nodes: {text}")
    if spec.scenario.fault_generator is not None and not (spec.metadata_names or machine_index):
        _print_note(
            "[fault_generator] leaves out the metadata service: no [metadata] table names it"
        )


def find_capabilities(
    spec: RunSpec,
    machine_index: int,
    host_config: HostConfig,
    has_services: bool,
    role: Role = "server",
) -> dict[int, ServerCapabilities]:
    """Return what the generator may do to this machine's nodes. Raises ConfigurationError."""
    nodes = list_local_nodes(spec, machine_index)
    indexes = [node[1] for node in nodes if node[0] == role and not spec.is_retired(*node)]
    if spec.scenario.fault_generator is None or not indexes:
        return {}
    if has_services:
        return dict.fromkeys(indexes, _inspect_node(spec, (role, indexes[0]), host_config, True))
    return {index: _inspect_node(spec, (role, index), host_config, False) for index in indexes}


@cache  # a campaign prints each note once
def _print_note(text: str) -> None:
    print(f"note: {text}", file=sys.stderr)


def _inspect_node(
    spec: RunSpec, node: Node, host_config: HostConfig, has_services: bool
) -> ServerCapabilities:
    """Leave out what cannot be carried out. That is an error if it is listed, for a server."""
    settings, (role, index) = spec.scenario.fault_generator, node
    assert settings is not None
    hooks = host_config.get_hooks(spec, role, index, is_external(role, has_services))
    damages = hooks.get_damages()
    if has_services:  # its disks also emulate unreadable sectors
        damages = tuple(dict.fromkeys(DAMAGES + damages))
    commands = list_commands(spec, hooks) if settings.commands is None else settings.commands
    obstacles: dict[FaultAction, str] = {}

    def is_possible(action: FaultAction, sides: list[list[str]]) -> bool:
        try:
            _check_survivable(action, spec.contract)
            for name in commands if action == "command" and commands else [""]:
                fault = FaultSettings(
                    action=action,
                    role=role,
                    sides=sides,
                    process="mount" if role == "client" else "all",
                    name=name,
                    damage=damages[0],
                )
                check_fault(spec, fault, node, host_config, has_services)
        except (FaultError, OSError) as error:
            obstacles.setdefault(action, str(error))
            return False
        return True

    selected = list(dict.fromkeys(settings.actions or FAULT_ACTIONS))
    candidates = set(GENERATED_ACTIONS[role])
    if has_services and role == "metadata":
        candidates.remove("syscall_fault")
    if has_services and role == "server" and not _can_cut_off_node(spec, index):
        candidates.remove("partition")
    actions = tuple(a for a in selected if a in candidates and is_possible(a, []))
    links = tuple(
        a for a in selected if a in LINK_ACTIONS and is_possible(a, [[f"{role}-{index}"]])
    )
    obstacles = {key: text for key, text in obstacles.items() if key not in (*actions, *links)}
    if role == "server" and obstacles:
        problems = {a: f"[fault_generator] cannot carry out {a}: {t}" for a, t in obstacles.items()}
        for action, problem in problems.items():
            if settings.actions or (action == "command" and settings.commands):
                raise ConfigurationError(problem)
        if not (actions or links):
            problem = next(iter(problems.values()))
            raise ConfigurationError(f"{problem}. No other action is possible either")
    return ServerCapabilities(
        actions=actions,
        commands=tuple(commands),
        damages=damages,
        link_actions=links,
        # No contract says how many copies the metadata has, so its disk gets no errors.
        call_effects=CALL_EFFECTS if role == "server" else ("kill", "delay"),
        obstacles=obstacles,
    )


def _can_cut_off_node(spec: RunSpec, index: int) -> bool:
    """On a cluster, a partition without sides cuts off every node of the server's machine."""
    settings = spec.scenario.fault_generator
    if is_local_run(spec):
        return can_isolate_network()
    nodes = list(list_local_nodes(spec, spec.machine_indexes["server"][index]))
    return len(nodes) == 1 or bool(settings and settings.actions)


def _check_survivable(action: FaultAction, contract: Contract) -> None:
    if action == "corrupt_disk" and not contract.repairs_corruption:
        raise FaultError("contract.repairs_corruption is false")
    if action in ("wipe_disk", "corrupt_disk") and contract.min_durable_copies < 2:
        raise FaultError(
            "with contract.min_durable_copies = 1, any copy may be the only one of a write"
        )


def _check_random_damage(spec: RunSpec, fault: FaultSettings) -> None:
    node_count = spec.get_node_count(fault.role)
    if fault.destroys_copies and not fault.nodes:
        copy_count = spec.contract.replica_count if fault.role == "server" else node_count
        if fault.count > 1 or copy_count < 2:
            raise FaultError(
                f"{fault.action} on count={fault.count} random nodes may destroy every copy of "
                "confirmed data; name them in `nodes` if that is intended"
            )


def _check_victims(
    spec: RunSpec, victims: list[Node], host_config: HostConfig, has_services: bool
) -> None:
    filled: dict[int, str] = {}
    owners: dict[int, str] = {}  # by process ID
    for role, index in victims:
        name = describe_node(spec, (role, index))
        hooks = host_config.get_hooks(spec, role, index, is_external(role, has_services))
        try:
            is_mount = role == "client" and not has_services
            described = host_config.get_mount_hooks(spec, index) if is_mount else hooks
            if described.is_described:
                (process := ServerProcess(described)).check_description()
                for pid in process.list_pids():
                    if (other := owners.setdefault(pid, name)) != name:
                        raise FaultError(f"process {pid} also belongs to {other}")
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


def _check_data_directories(
    spec: RunSpec,
    nodes: list[Node],
    victims: set[Node],
    host_config: HostConfig,
    has_services: bool,
) -> None:
    """A wipe must delete nothing but its victim's data, whatever the other `nodes` permit."""
    earlier: list[tuple[Path, str, bool]] = []
    for node in nodes:
        name, hooks = (
            describe_node(spec, node),
            host_config.get_hooks(spec, *node, is_external(node[0], has_services)),
        )
        if hooks.data_directory is None:
            continue
        directory = hooks.data_directory.resolve()
        prefix = f"{name}: data_directory={directory}"
        if node in victims and not directory.is_dir():
            raise ConfigurationError(f"{prefix} is not a directory")
        is_damaged = node in victims and bool(hooks.table.allow_destructive)
        protected = {
            hooks.resolve_path(".").resolve(): "the host's file",
            Path(sys.prefix): "Python",
        }
        overlaps = [
            item for item in protected.items() if is_damaged and item[0].is_relative_to(directory)
        ]
        overlaps += (
            (path, owner)
            for path, owner, is_other_damaged in earlier
            if is_damaged or is_other_damaged
            if path.is_relative_to(directory) or directory.is_relative_to(path)
        )
        if overlaps:
            raise ConfigurationError(f"{prefix} overlaps {overlaps[0][0]} of {overlaps[0][1]}")
        earlier.append((directory, name, is_damaged))
