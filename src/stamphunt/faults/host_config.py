"""A host's own configuration file: the only source of the commands that faults run."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, structs

from stamphunt.faults.commands import run_command
from stamphunt.faults.protocol import FaultError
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


_DEFAULT_TIMEOUT_SECONDS = 60.0


@dataclass(frozen=True)
class Hooks:
    """The hooks of one node. Values from the run reach a command only as environment variables."""

    table: HookTable
    variables: dict[str, str]
    directory: Path | None

    def has_hook(self, name: HookName) -> bool:
        return getattr(self.table, name) is not None

    def run_hook(self, name: HookName, direction: str = "both") -> None:
        """Block until the hook, if it is defined, has succeeded. Raises FaultError."""
        if (command := getattr(self.table, name)) is None:
            return
        try:
            run_command(
                command,
                timeout_seconds=self.table.timeout or _DEFAULT_TIMEOUT_SECONDS,
                variables={**self.variables, "STAMPHUNT_DIRECTION": direction},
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
        tables: list[Struct | None] = [self.content.network]
        if role == "server":
            variables["STAMPHUNT_SERVER"] = spec.server_names[index]
        if is_external:
            keys = str(index), spec.server_names[index]
            tables = [self.content.hooks, *map(self.content.servers.get, keys)]
        values = {
            key: value
            for table in tables
            if table is not None
            for key, value in structs.asdict(table).items()
            if value is not None
        }
        return Hooks(HookTable(**values), variables, self.path.parent if self.path else None)


def load_host_config(path: Path | None) -> HostConfig:
    return HostConfig() if path is None else HostConfig(path.absolute(), load_toml(path, _HostFile))
