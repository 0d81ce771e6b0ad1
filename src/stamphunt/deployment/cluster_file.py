"""The cluster file: the machines of a cluster, and how they reach each other."""

import re
from collections import Counter
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

from msgspec import Meta, structs

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.scenario import Section
from stamphunt.model.toml_file import format_value, load_toml
from stamphunt.transport.credentials import TOKEN_FILE, Credentials
from stamphunt.transport.network import is_loopback

COORDINATOR_MACHINE = "coordinator"
_HOST_PATTERN = re.compile(r"[\w:-]{1,63}(\.[\w:-]{1,63})*\.?", re.ASCII)

Port = Annotated[int, Meta(ge=1024, le=65000)]


class Machine(Section, frozen=True, kw_only=True):
    name: str
    address: str = ""  # the default is the name
    port: Port = 7000  # the first of a range: two ports per listening process
    roles: list[Literal["checker", "client", "server"]] = []
    servers: list[str] = []  # of a store that stamphunt does not run: the servers on this machine
    metadata: list[str] = []  # likewise: the names of the [metadata] tables in its host file
    host_config: str = ""  # the path on that machine, which the launcher passes to its node


class CoordinatorMachine(Section, frozen=True, kw_only=True):
    address: str
    port: Port = 6900


class Cluster(Section, frozen=True, kw_only=True):
    etcd: Annotated[list[str], Meta(min_length=1)]
    coordinator: CoordinatorMachine
    machines: Annotated[list[Machine], Meta(min_length=1, max_length=10_000)]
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
