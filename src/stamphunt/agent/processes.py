"""The processes that make up a run."""

from collections.abc import Iterator
from typing import NamedTuple

from stamphunt.model.process_names import format_name
from stamphunt.model.roles import Role
from stamphunt.model.run import RunSpec
from stamphunt.runtime.terms import count_candidates, get_candidate_machine
from stamphunt.targets.registry import list_store_services

_CHECKER_KINDS: dict[Role, tuple[str, ...]] = {
    "coordinator": ("coordinator",),
    "checker": ("journal", "judge", "clock"),
    "server": ("scanner",),
    "client": ("relay", "bulk"),
}


class Process(NamedTuple):
    kind: str
    number: int
    role: Role
    node_index: int
    is_service: bool = False  # part of the store under test

    @property
    def name(self) -> str:
        return format_name(self.kind, self.number)

    @property
    def node_name(self) -> str:
        return format_name(self.role, self.node_index)


def list_processes(spec: RunSpec) -> Iterator[Process]:
    """Yield every process but the agents, the standbys and the metadata store, in start order."""
    services = list_store_services(spec.scenario)
    for role, kinds in _CHECKER_KINDS.items():
        for index in range(spec.get_node_count(role)):
            for service in services:
                if service.role == role:
                    yield Process(service.name, index, role, index, is_service=True)
            for kind in kinds:
                yield Process(kind, index, role, index)
            if role == "client" and spec.layout.script_shard_count:
                yield Process("files", index, role, index)
    workload = spec.scenario.workload
    for index in range(workload.client_count):
        yield Process("client", index, "client", index % workload.host_count)


def list_standbys(spec: RunSpec) -> list[Process]:
    indexes = range(1, count_candidates(spec))
    return [Process("coordinator", index, "coordinator", 0) for index in indexes]


def get_machine_index(spec: RunSpec, process: Process) -> int:
    if process.kind == "coordinator":
        return get_candidate_machine(spec, process.number)
    return spec.machine_indexes[process.role][process.node_index]
