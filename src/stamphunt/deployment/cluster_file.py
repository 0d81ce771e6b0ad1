"""The cluster file: the machines of a cluster, and how they reach each other."""

import itertools
import re
from collections import Counter
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

from msgspec import Meta, structs

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.scenario import Section
from stamphunt.model.toml_file import InvalidValueError, format_value, load_toml, prefix_errors
from stamphunt.transport.credentials import TOKEN_FILE, Credentials
from stamphunt.transport.network import is_loopback

COORDINATOR_MACHINE = "coordinator"
_HOST_PATTERN = re.compile(r"[\w:-]{1,63}(\.[\w:-]{1,63})*\.?", re.ASCII)
_RANGE_PATTERN = re.compile(r"\[([0-9]{1,9})-([0-9]{1,9})\]")
_MAX_MACHINE_COUNT = 10_000

Port = Annotated[int, Meta(ge=1024, le=65000)]


class Machine(Section, frozen=True, kw_only=True):
    name: str
    address: str = ""  # the default is the name
    port: Port = 7000  # the first of a range: two ports per listening process
    roles: list[Literal["checker", "client", "server"]] = []
    servers: list[str] = []  # of a store that stamphunt does not run: the servers on this machine
    metadata: list[str] = []  # likewise: the names of the [metadata] tables in its host file
    host_config: str = ""  # the path on that machine; `node --host-config` overrides it


class CoordinatorMachine(Section, frozen=True, kw_only=True):
    address: str
    port: Port = 6900


class Cluster(Section, frozen=True, kw_only=True):
    etcd: Annotated[list[str], Meta(min_length=1)]
    coordinator: CoordinatorMachine
    machines: Annotated[list[Machine], Meta(min_length=1, max_length=_MAX_MACHINE_COUNT)]
    name: Annotated[str, Meta(pattern=r"^[\w.-]+$")] = "default"
    credentials: str = "credentials"  # relative paths start at the cluster file
    data_directory: str = "data"
    launcher: str = "ssh {host}"
    command: str = "stamphunt"

    def get_machines(self) -> list[Machine]:
        """Return the machines by index. The first is the one that runs `stamphunt run`."""
        own = self.coordinator
        return [
            Machine(name=COORDINATOR_MACHINE, address=own.address, port=own.port),
            *(structs.replace(item, address=item.address or item.name) for item in self.machines),
        ]

    def load_credentials(self) -> Credentials:
        directory = Path(self.credentials)
        try:
            return Credentials((directory / TOKEN_FILE).read_bytes().strip(), directory)
        except OSError as error:
            raise ConfigurationError(
                f"cannot read the credentials in {directory}: {error.strerror}. Create them with "
                "`stamphunt credentials CLUSTER`, and copy the directory to every machine"
            ) from error


def load_cluster(path: Path) -> Cluster:
    cluster: Cluster = load_toml(path, Cluster)
    with prefix_errors(path):
        cluster = structs.replace(cluster, machines=_expand_machines(cluster.machines))
    for name, count in Counter(machine.name for machine in cluster.get_machines()).items():
        if count > 1 or "/" in name or name.startswith((".", "-")) or not name:
            raise ConfigurationError(f"{path}: machines.name = {name!r} is invalid or not unique")
    for url in cluster.etcd:
        try:
            _check_etcd_url(url)
        except ValueError as error:
            raise ConfigurationError(f"{path}: etcd = {format_value(url)}: {error}") from error
    base = path.absolute().parent
    return structs.replace(
        cluster,
        credentials=str(base / cluster.credentials),
        data_directory=str(base / cluster.data_directory),
    )


def _expand_machines(tables: list[Machine]) -> list[Machine]:
    """A name with a range, such as `s[001-400]`, stands for one machine per number."""
    machines: list[Machine] = []
    for index, table in enumerate(tables):
        key = f"machines[{index}]"
        names = _expand_range(f"{key}.name", table.name)
        addresses = _expand_range(f"{key}.address", table.address)
        if len(machines) + len(names) > _MAX_MACHINE_COUNT:
            problem = f"the cluster would have over {_MAX_MACHINE_COUNT:,} machines"
            raise InvalidValueError(f"{key}.name", table.name, problem)
        if len(addresses) not in (1, len(names)):
            problem = f"it has {len(addresses):,} addresses for {len(names):,} name(s)"
            raise InvalidValueError(f"{key}.address", table.address, problem)
        machines += (
            structs.replace(
                table,
                name=name,
                address=address.replace("{host}", name),
                servers=[item.replace("{host}", name) for item in table.servers],
                metadata=[item.replace("{host}", name) for item in table.metadata],
                host_config=table.host_config.replace("{host}", name),
            )
            for name, address in zip(names, itertools.cycle(addresses))
        )
    return machines


def _expand_range(key: str, text: str) -> list[str]:
    """The numbers have at least as many digits as the first one."""
    if "[" not in text:
        return [text]
    match = _RANGE_PATTERN.search(text)
    if not match or text.count("[") > 1 or int(match[1]) > int(match[2]):
        raise InvalidValueError(key, text, "expected one ascending range, such as [001-400]")
    if len(numbers := range(int(match[1]), int(match[2]) + 1)) > _MAX_MACHINE_COUNT:
        raise InvalidValueError(key, text, f"the range has over {_MAX_MACHINE_COUNT:,} numbers")
    prefix, suffix = text[: match.start()], text[match.end() :]
    return [f"{prefix}{number:0{len(match[1])}}{suffix}" for number in numbers]


def _check_etcd_url(url: str) -> None:
    """Raise ValueError unless `url` is one scheme, host and optional port."""
    if "," in url:
        raise ValueError("give each member's URL as its own string in the list")
    parts = urlsplit(url)
    host = parts.hostname or ""
    if not (parts.scheme == "https" and host) and not (
        parts.scheme == "http" and is_loopback(host)
    ):
        raise ValueError("it must be an https:// URL, or http:// on a loopback address")
    if parts.port == 0:  # reading `port` raises for every other invalid value
        raise ValueError("the port must be from 1 to 65535")
    if not _HOST_PATTERN.fullmatch(host):
        raise ValueError(f"{host=} is no ASCII host name or IP address")


def generate_credentials(cluster_file: Path) -> Path:
    """Create the directory that the cluster file names as `credentials`, and return it."""
    from stamphunt.transport.certificates import create_credentials  # slow to import

    cluster = load_cluster(cluster_file)
    directory = Path(cluster.credentials)
    try:
        create_credentials(directory, [urlsplit(url).hostname or "" for url in cluster.etcd])
    except OSError as error:
        raise ConfigurationError(f"cannot create {directory}: {error.strerror}") from error
    return directory
