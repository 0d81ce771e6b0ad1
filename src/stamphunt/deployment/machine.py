"""What all processes of one run on one machine have in common."""

import secrets
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec import json
from xxhash import xxh3_64_intdigest

from stamphunt.clock.machine import read_boot_id
from stamphunt.deployment.cluster_file import Cluster
from stamphunt.metadata.machine_changes import MachineChanges
from stamphunt.metadata.remote import RemoteStore
from stamphunt.metadata.store import MetadataStore
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.run import METADATA_PROCESS, RunSpec
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import Disk
from stamphunt.runtime.terms import TermGate
from stamphunt.transport.credentials import Credentials
from stamphunt.transport.network import Network

if TYPE_CHECKING:
    from stamphunt.metadata.etcd import EtcdStore


@dataclass(frozen=True, kw_only=True)
class MachineRun:
    spec: RunSpec
    index: int  # of this machine
    directory: Path  # the output directory on the coordinator's machine
    credentials: Credentials
    cluster: Cluster | None  # None in a local run
    is_verify: bool = False  # only audit again
    incarnation: str = field(default_factory=read_boot_id)  # of this machine
    session: bytes = field(default_factory=lambda: secrets.token_bytes(8))  # of a command
    is_detached: bool = False  # SIGTERM leaves a cluster's run to the standbys

    def create_context(self, name: str, disk: Disk, source_name: str | None) -> NodeContext:
        """Connections of a local run start at the address of process `source_name`.

        It is None for a caller that is not one of the run's processes.
        """
        endpoints = self.spec.endpoints
        source_host = endpoints[source_name].host if source_name and not self.cluster else None
        # The runs of a cluster use the same ports, and machines change over at different moments.
        identity = compute_spec_checksum(self.spec) if self.cluster else self.spec.layout.run_id
        token = b"%s/%x" % (self.credentials.token, identity)
        network = Network(endpoints, replace(self.credentials, token=token), source_host)
        metadata: MetadataStore
        if self.cluster is None:
            metadata = RemoteStore(network, METADATA_PROCESS)
        else:
            machine_name = self.spec.machine_names[self.index]
            changes = MachineChanges(self.directory, machine_name, name) if source_name else None
            metadata = open_etcd(self.cluster, get_run_prefix(self.spec), changes)
            is_agent = name == ProcessKind.AGENT.get_name(self.index)
            network.admit_term = TermGate(self.directory, is_agent).admit_term
        return NodeContext(
            spec=self.spec,
            name=name,
            index=int(name.rpartition("-")[2]),
            network=network,
            metadata=metadata,
            disk=disk,
            machine_directory=self.directory,
            is_verify=self.is_verify,
        )


def normalize_spec(spec: RunSpec) -> RunSpec:
    """Return `spec` as run.json has it: an int in a float field is a float, a datetime a string."""
    return json.decode(json.encode(spec), type=RunSpec)


def compute_spec_checksum(spec: RunSpec) -> int:
    return xxh3_64_intdigest(json.encode(normalize_spec(spec), order="sorted"))


def get_run_prefix(spec: RunSpec) -> str:
    return f"{spec.layout.run_id:016x}/"


def open_etcd(
    cluster: Cluster, key_prefix: str = "", changes: MachineChanges | None = None
) -> "EtcdStore":
    from stamphunt.metadata.etcd import EtcdStore  # slow, and a local run does not need it

    prefix = f"stamphunt/{cluster.name}/{key_prefix}"
    return EtcdStore(cluster.etcd, prefix, Path(cluster.credentials), changes)
