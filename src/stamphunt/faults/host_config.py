"""A host's own configuration file: the only source of the commands that faults run."""

import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, structs

from stamphunt.faults.actions.exit_guards import ExitCommand
from stamphunt.faults.commands import run_command
from stamphunt.faults.protocol import FaultError
from stamphunt.model.fault_settings import Damage, PermanentDamage
from stamphunt.model.roles import Role
from stamphunt.model.run import RunSpec
from stamphunt.model.run_events import RunEvent
from stamphunt.model.toml_file import load_toml
from stamphunt.targets.registry import load_adapter

HookName = Literal[
    "check",
    "kill",
    "restart",
    "pause",
    "resume",
    "fill",
    "unfill",
    "wipe",
    "power_loss",
    "power_on",
    "partition",
    "reconnect",
    "slow_disk",
    "restore_disk",
    "corrupt",
    "heal",
    "ready",
    "get_pid",
]
Command = Annotated[str, Meta(min_length=1)] | Annotated[list[str], Meta(min_length=1)]
_Timeout = Annotated[float, Meta(gt=0, le=1e6, extra={"unit": "duration"})]


class HookTable(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # The description of a process, from which faults follow. A hook replaces its built-in step.
    command: Command | None = None
    unit: Annotated[str, Meta(pattern=r"\A[^-\s]\S*\Z")] | None = None
    get_pid: Command | None = None  # for a process whose command line differs from `command`
    ready: Command | None = None  # returns when a restarted server is back
    data_directory: Annotated[str, Meta(min_length=1)] | None = None
    allow_destructive: list[Literal["wipe_disk", "corrupt_disk"]] | None = None  # there
    check: Command | None = None
    kill: Command | None = None
    restart: Command | None = None
    pause: Command | None = None
    resume: Command | None = None
    fill: Command | None = None
    unfill: Command | None = None
    wipe: Command | None = None
    power_loss: Command | None = None
    power_on: Command | None = None
    partition: Command | None = None
    reconnect: Command | None = None
    slow_disk: Command | None = None
    restore_disk: Command | None = None
    corrupt: Command | None = None
    damages: Annotated[list[PermanentDamage], Meta(min_length=1)] | None = (
        None  # that `corrupt` can do
    )
    commands: dict[str, Command] = {}  # by the `name` of a fault
    heal: Command | None = None
    fill_file_system: str | None = None  # the mount point that the built-in filler fills
    timeout: _Timeout | None = None


class NetworkTable(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    partition: Command
    reconnect: Command
    check: Command | None = None
    timeout: _Timeout | None = None


class _HostFile(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    hooks: HookTable = HookTable()  # for every server of this host
    servers: dict[str, HookTable] = {}  # by server name or index; overrides `hooks`
    metadata: dict[str, HookTable] = {}  # the nodes of the store's metadata service, by name
    mounts: dict[str, HookTable] = {}  # FUSE daemons or gateways, by mount point or host index
    network: NetworkTable | None = None  # replaces nftables for the nodes that stamphunt runs
    collect_logs: Command | None = None  # at a signature's first finding, and for `bundle`
    on_event: Command | None = None
    describe_store: Command | None = None  # prints the store's version and configuration


_DEFAULT_TIMEOUT_SECONDS = 60.0
_DEFAULT_DAMAGES: tuple[Damage, ...] = ("flip", "zero")
BUILT_IN_DAMAGES: tuple[Damage, ...] = ("flip", "zero", "roll_back", "transient")


@dataclass(frozen=True)
class Hooks:
    """The hooks of one node. Values from the run reach a command only as environment variables."""

    table: HookTable
    variables: dict[str, str]
    directory: Path | None
    mount_point: str | None = None

    @property
    def is_described(self) -> bool:
        return bool(self.table.command or self.table.unit)

    @property
    def data_directory(self) -> Path | None:
        return self.resolve_path(path) if (path := self.table.data_directory) else None

    def resolve_path(self, path: str) -> Path:
        return (self.directory or Path.cwd()) / path

    def has_hook(self, name: HookName) -> bool:
        return getattr(self.table, name) is not None

    def get_damages(self) -> tuple[Damage, ...]:
        default = _DEFAULT_DAMAGES if self.has_hook("corrupt") else BUILT_IN_DAMAGES
        return tuple(self.table.damages or default)

    def get_timeout(self) -> float:
        return self.table.timeout or _DEFAULT_TIMEOUT_SECONDS

    def run_hook(self, name: HookName, **values: object) -> str:
        """Return the output of the hook, if it is defined. Blocks, and raises FaultError.

        Each of `values` becomes a variable, such as STAMPHUNT_DIRECTION for `direction`.
        """
        command = getattr(self.table, name)
        return "" if command is None else self._run_with_values(name, command, values)

    def run_hook_at_exit(self, name: HookName, **values: object) -> ExitCommand | None:
        if not (command := getattr(self.table, name)):
            return None
        return ExitCommand(command, self._get_variables(values), self.directory, self.get_timeout())

    def run_named_command(self, name: str) -> None:
        self._run_with_values(f"commands.{name}", self.table.commands[name], {})

    def _get_variables(self, values: dict[str, object]) -> dict[str, str]:
        variables = {f"STAMPHUNT_{key.upper()}": str(value) for key, value in values.items()}
        return {**self.variables, "STAMPHUNT_DIRECTION": "both", **variables}

    def _run_with_values(self, name: str, command: Command, values: dict[str, object]) -> str:
        return run_command(
            command,
            label=f"hook {name}",
            timeout_seconds=self.get_timeout(),
            variables=self._get_variables(values),
            directory=self.directory,
        )


@dataclass(frozen=True)
class HostConfig:
    path: Path | None = None
    content: _HostFile = field(default_factory=_HostFile)

    def get_hooks(self, spec: RunSpec, role: Role, index: int, is_external: bool) -> Hooks:
        """`is_external` means that the node belongs to a store that stamphunt does not run."""
        variables = {"STAMPHUNT_ROLE": role, "STAMPHUNT_INDEX": str(index)}
        shared = self.content.hooks
        tables: list[Struct | None] = [HookTable(timeout=shared.timeout), self.content.network]
        if role == "server":
            variables["STAMPHUNT_SERVER"] = spec.server_names[index]
        if is_external and role == "metadata":
            variables["STAMPHUNT_SERVER"] = spec.metadata_names[index]
            tables[1] = self.content.metadata.get(spec.metadata_names[index])
        elif is_external:
            keys = str(index), spec.server_names[index]
            tables = [shared, *map(self.content.servers.get, keys)]
        return Hooks(self._merge_tables(tables), variables, self._get_directory())

    def get_mount_hooks(self, spec: RunSpec, host_index: int) -> Hooks:
        """Return the hooks of the store's process on a client host."""
        routes = list_host_routes(spec, host_index)
        route = routes[0] if len(routes) == 1 else ""
        tables: list[Struct | None] = [HookTable(timeout=self.content.hooks.timeout)]
        tables += map(self.content.mounts.get, (str(host_index), route))
        variables = {"STAMPHUNT_ROLE": "client", "STAMPHUNT_INDEX": str(host_index)}
        variables["STAMPHUNT_SERVER"] = route
        mount_point = route if route.startswith("/") and route in self.content.mounts else None
        return Hooks(self._merge_tables(tables), variables, self._get_directory(), mount_point)

    def _merge_tables(self, tables: list[Struct | None]) -> HookTable:
        values = {
            key: value
            for table in tables
            if table is not None
            for key, value in structs.asdict(table).items()
            if value is not None
        }
        values["commands"] = {
            name: command
            for table in (self.content.hooks, *tables)
            if isinstance(table, HookTable)
            for name, command in table.commands.items()
        }
        return HookTable(**values)

    def collect_logs(self, output_directory: Path, timeout_seconds: float = 600.0) -> bool:
        """Run the `collect_logs` hook. Return False if there is none. Raises FaultError."""
        if (command := self.content.collect_logs) is not None:
            variables = {"STAMPHUNT_OUTPUT_DIRECTORY": str(output_directory.absolute())}
            run_command(
                command,
                label="hook collect_logs",
                timeout_seconds=timeout_seconds,
                variables=variables,
                directory=self._get_directory(),
            )
        return command is not None

    def notify_owner(self, spec: RunSpec, event: RunEvent, timeout_seconds: float) -> None:
        """Run the `on_event` hook, if there is one. Raises FaultError."""
        if (command := self.content.on_event) is not None:
            run_command(
                command,
                label="hook on_event",
                timeout_seconds=timeout_seconds,
                variables={
                    "STAMPHUNT_EVENT": event.type,
                    "STAMPHUNT_MESSAGE": event.message,
                    "STAMPHUNT_VERDICT": event.verdict,
                    "STAMPHUNT_WAIVED": str(event.is_waived).lower(),
                    "STAMPHUNT_RUN_ID": f"{spec.layout.run_id:016x}",
                },
                directory=self._get_directory(),
            )

    def describe_store(self) -> str | None:
        """Return the output of the `describe_store` hook, if there is one."""
        if (command := self.content.describe_store) is None:
            return None
        try:
            return run_command(
                command,
                label="hook describe_store",
                timeout_seconds=self.content.hooks.timeout or _DEFAULT_TIMEOUT_SECONDS,
                directory=self._get_directory(),
            )
        except FaultError as error:
            # The hook may need a server that only the run starts.
            print(f"warning: {error}", file=sys.stderr)
            return f"{error}\n"

    def _get_directory(self) -> Path | None:
        return self.path.parent if self.path else None


def list_host_routes(spec: RunSpec, host_index: int) -> list[str]:
    """Return the names of the routes to the store, such as mounts, that a client host uses."""
    scenario, adapter = spec.scenario, load_adapter(spec.scenario.target.adapter)
    client_count = adapter.get_distinct_client_count(scenario)
    clients = range(host_index, client_count, scenario.workload.host_count)
    return sorted(filter(None, {adapter.get_route_name(scenario, client) for client in clients}))


def load_host_config(path: Path | None) -> HostConfig:
    return HostConfig() if path is None else HostConfig(path.absolute(), load_toml(path, _HostFile))
