"""A host's own configuration file: the only source of the commands that faults run."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, structs

from stamphunt.faults.commands import run_command
from stamphunt.faults.protocol import FaultError
from stamphunt.model.fault_settings import Damage
from stamphunt.model.roles import Role
from stamphunt.model.run import RunSpec
from stamphunt.model.toml_file import load_toml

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
]
Command = Annotated[str, Meta(min_length=1)] | Annotated[list[str], Meta(min_length=1)]
_Timeout = Annotated[float, Meta(gt=0, le=1e6, extra={"unit": "duration"})]


class HookTable(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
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
    damages: Annotated[list[Damage], Meta(min_length=1)] | None = None  # that `corrupt` can do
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
    network: NetworkTable | None = None  # replaces nftables for the nodes that stamphunt runs
    collect_logs: Command | None = None  # for `stamphunt bundle`


_DEFAULT_TIMEOUT_SECONDS = 60.0
_DEFAULT_DAMAGES: tuple[Damage, ...] = ("flip", "zero")


@dataclass(frozen=True)
class Hooks:
    """The hooks of one node. Values from the run reach a command only as environment variables."""

    table: HookTable
    variables: dict[str, str]
    directory: Path | None

    def has_hook(self, name: HookName) -> bool:
        return getattr(self.table, name) is not None

    def get_damages(self) -> tuple[Damage, ...]:
        return tuple(self.table.damages or _DEFAULT_DAMAGES)

    def get_timeout(self) -> float:
        return self.table.timeout or _DEFAULT_TIMEOUT_SECONDS

    def run_hook(self, name: HookName, **values: object) -> None:
        """Block until the hook, if it is defined, has succeeded. Raises FaultError.

        Each of `values` becomes a variable, such as STAMPHUNT_DIRECTION for `direction`.
        """
        if (command := getattr(self.table, name)) is not None:
            self._run_with_values(name, command, values)

    def run_named_command(self, name: str) -> None:
        self._run_with_values(f"commands.{name}", self.table.commands[name], {})

    def _run_with_values(self, name: str, command: Command, values: dict[str, object]) -> None:
        variables = {f"STAMPHUNT_{key.upper()}": str(value) for key, value in values.items()}
        try:
            run_command(
                command,
                timeout_seconds=self.get_timeout(),
                variables={**self.variables, "STAMPHUNT_DIRECTION": "both", **variables},
                directory=self.directory,
            )
        except FaultError as error:
            raise FaultError(f"hook {name}: {error}") from error


@dataclass(frozen=True)
class HostConfig:
    path: Path | None = None
    content: _HostFile = field(default_factory=_HostFile)

    def get_hooks(self, spec: RunSpec, role: Role, index: int, is_external: bool) -> Hooks:
        """`is_external` means that the node is a server of a store that stamphunt does not run."""
        variables = {"STAMPHUNT_ROLE": role, "STAMPHUNT_INDEX": str(index)}
        shared = self.content.hooks
        tables: list[Struct | None] = [HookTable(timeout=shared.timeout), self.content.network]
        if role == "server":
            variables["STAMPHUNT_SERVER"] = spec.server_names[index]
        if is_external:
            keys = str(index), spec.server_names[index]
            tables = [shared, *map(self.content.servers.get, keys)]
        values = {
            key: value
            for table in tables
            if table is not None
            for key, value in structs.asdict(table).items()
            if value is not None
        }
        values["commands"] = {
            name: command
            for table in (shared, *tables)
            if isinstance(table, HookTable)
            for name, command in table.commands.items()
        }
        return Hooks(HookTable(**values), variables, self._get_directory())

    def collect_logs(self, output_directory: Path) -> bool:
        """Run the `collect_logs` hook. Return False if there is none. Raises FaultError."""
        if (command := self.content.collect_logs) is not None:
            variables = {"STAMPHUNT_OUTPUT_DIRECTORY": str(output_directory.absolute())}
            run_command(command, variables=variables, directory=self._get_directory())
        return command is not None

    def _get_directory(self) -> Path | None:
        return self.path.parent if self.path else None


def load_host_config(path: Path | None) -> HostConfig:
    return HostConfig() if path is None else HostConfig(path.absolute(), load_toml(path, _HostFile))
