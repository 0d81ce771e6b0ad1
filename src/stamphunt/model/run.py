"""The immutable description of one run, which every node receives.

A node is a role and an index, such as server 2. It has one data directory and several processes:

| Role        | Processes                                                        |
|-------------|------------------------------------------------------------------|
| server      | `scanner-N`, and the adapter's services, such as `server-N`      |
| checker     | `journal-N`, `judge-N`, `clock-N`                                |
| client      | `relay-N`, `bulk-N`, `client-K`, and the adapter's services      |
| coordinator | `coordinator-0`                                                  |
| metadata    | none: the store's metadata service is only a victim of faults    |

Client K runs on client host `K % host_count`. Each machine runs one `agent-N`. On a cluster, the
machine of history node N also runs the standby `coordinator-(N + 1)`.
"""

from collections.abc import Mapping, Sequence

from msgspec import Struct, field, structs

from stamphunt.model.content import FIRST_CLIENT_WRITER
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.layout import Layout
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import Role
from stamphunt.model.scenario import Contract, Scenario

FORMAT_VERSION = 1
# Of a saved shard. Version 2 orders operations by measured times, and version 3 has messages.
HISTORY_FORMAT_VERSION = 3
COORDINATOR = ProcessKind.COORDINATOR.get_name(0)
METADATA_PROCESS = ProcessKind.METADATA.get_name(0)  # serves the SQLite store of a local run


def select_metadata_machines(machine_indexes: Mapping[Role, Sequence[int]]) -> set[int]:
    """Omit machine 0, which also stands for a metadata node that no machine lists."""
    return set(machine_indexes.get("metadata", ())) - {0}


class Endpoint(Struct, frozen=True, array_like=True):
    """Where a process serves RPC. It serves Prometheus metrics on `port + 1`."""

    host: str
    port: int


class RunSpec(Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    scenario: Scenario
    layout: Layout
    contract: Contract
    server_names: list[str]  # as shown in findings, by server index
    metadata_names: list[str] = []  # of the nodes of the store's metadata service, by index
    endpoints: dict[str, Endpoint]  # by process name; clients do not listen
    machine_names: tuple[str, ...] = ("local",)
    machine_indexes: dict[Role, list[int]] = {}  # by role and node index
    real_disk_faults: bool = False  # loop file systems instead of emulation
    label: str = ""  # names the release under test
    # What the earlier runs of a campaign covered, so that this run prefers other fault sequences.
    earlier_coverage: FaultCoverage = field(default_factory=FaultCoverage)
    stop_on_fail: bool = False
    probe_on_fail: bool = False  # the closing probes may overwrite damaged blocks
    continuation_index: int = 0  # the number of earlier runs on the same files and history
    earlier_contracts: tuple[Contract, ...] = ()  # of those runs; empty in earlier releases
    incarnation_offset: int = 0  # shifts the clients' writer IDs, which are their session IDs
    # Indexes of the servers that the store had retired at the start, and that no fault names.
    # The run neither starts them nor draws faults for them.
    retired_servers: tuple[int, ...] = ()

    def get_script_contract(self, continuation_index: int) -> Contract:
        """Return the contract for one run's scripts. A later run cannot add promises to it."""
        if continuation_index >= len(self.earlier_contracts):
            return self.contract
        earlier = self.earlier_contracts[continuation_index]
        return structs.replace(
            self.contract,
            atomic_append=self.contract.atomic_append and earlier.atomic_append,
            sync_reports_loss=self.contract.sync_reports_loss and earlier.sync_reports_loss,
        )

    def get_node_count(self, role: Role) -> int:
        return {
            "server": len(self.server_names),
            "checker": self.scenario.checker.node_count,
            "client": self.scenario.workload.host_count,
            "coordinator": 1,
            "metadata": len(self.metadata_names),
        }[role]

    def is_retired(self, role: Role, index: int) -> bool:
        return role == "server" and index in self.retired_servers

    def list_victim_indexes(self, role: Role) -> list[int]:
        """Return the nodes of `role` that a fault without `nodes` may hit."""
        indexes = range(self.get_node_count(role))
        return [index for index in indexes if not self.is_retired(role, index)]

    def list_store_machines(self) -> set[int]:
        """Return the machines with a server or a metadata node of the store."""
        return {*self.machine_indexes["server"], *select_metadata_machines(self.machine_indexes)}

    def get_agent_name(self, role: Role, index: int) -> str:
        return ProcessKind.AGENT.get_name(self.machine_indexes[role][index])

    def make_writer(self, host_index: int, counter: int) -> int:
        """Return the host's `counter`-th writer ID."""
        return FIRST_CLIENT_WRITER + counter * self.scenario.workload.host_count + host_index

    @property
    def clients_per_host(self) -> int:
        return -(-self.scenario.workload.client_count // self.scenario.workload.host_count)

    def make_client_writer(self, client_index: int, incarnation: int) -> int:
        """Return the writer ID of one process of a client. Each restart is a new `incarnation`."""
        index_on_host, host_index = divmod(client_index, self.scenario.workload.host_count)
        incarnation += self.incarnation_offset
        return self.make_writer(host_index, incarnation * self.clients_per_host + index_on_host)

    def get_writer_client(self, writer: int) -> int:
        """The inverse of `make_client_writer`. Runs of format 1 had another numbering."""
        return (writer - FIRST_CLIENT_WRITER) % (
            self.clients_per_host * self.scenario.workload.host_count
        )

    def get_writer_host(self, writer: int) -> int:
        return (writer - FIRST_CLIENT_WRITER) % self.scenario.workload.host_count
