"""The adapter of the reference store. See `docs/reference-store.md`."""

import asyncio
import math
import time
from pathlib import Path

from stamphunt.filestore.data_files import FILES_DIRECTORY
from stamphunt.filestore.gateway import run_gateway
from stamphunt.filestore.injector import read_injections
from stamphunt.filestore.membership import count_in_sync_replicas
from stamphunt.filestore.messages import LAST_SEQUENCE
from stamphunt.filestore.options import ReferenceOptions, parse_options
from stamphunt.filestore.server import run_server
from stamphunt.filestore.topology import REPLICA_COUNT, GroupTopology, get_server_name
from stamphunt.metadata.retry import retry_until_available
from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.directory import DirectoryReplicaReader
from stamphunt.targets.protocol import ReplicaReader, Service, Target
from stamphunt.targets.reference_session import ReferenceSession

_THIRD_REPLICA_TIMEOUT_SECONDS = 20.0


class ReferenceTarget(Target):
    options_type = ReferenceOptions
    services = (Service("server", "server", run_server), Service("gateway", "client", run_gateway))
    logs_injections = True

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._topology = GroupTopology(context.spec)
        self._placement: Placement | None = None
        self._fence_session: ReferenceSession | None = None

    @classmethod
    def get_contract(cls, scenario: Scenario) -> Contract:
        return Contract(consistency="linearizable", heal_window=10.0, confirms_fences=True)

    @classmethod
    def get_server_names(cls, scenario: Scenario) -> list[str]:
        return [get_server_name(index) for index in range(parse_options(scenario).server_count)]

    async def create_files(self) -> None:
        """Servers create their files when they format their disks, so only wait for the groups."""
        metadata, group_count = self.context.metadata, self._topology.group_count
        unavailable_time = time.monotonic()
        while True:
            counts = await retry_until_available(
                lambda: count_in_sync_replicas(metadata, group_count)
            )
            if min(counts) == 0:
                unavailable_time = time.monotonic()
            is_overdue = time.monotonic() > unavailable_time + _THIRD_REPLICA_TIMEOUT_SECONDS
            if min(counts) == REPLICA_COUNT or is_overdue:
                return
            await asyncio.sleep(0.05)

    async def get_placement(self) -> Placement:
        if self._placement is None:
            self._placement = self._topology.create_placement()
        return self._placement

    async def open_session(self, client_index: int, session_id: int) -> ReferenceSession:
        session = self._create_session(client_index, session_id)
        await session.connect()
        return session

    def open_replica(self, server_index: int) -> ReplicaReader:
        return DirectoryReplicaReader(self.context.disk.directory / FILES_DIRECTORY)

    async def fence_session(self, session_id: int) -> bool:
        if self._fence_session is None:
            self._fence_session = self._create_session(self.context.index, session_id=0)
        group_indexes = range(self._topology.group_count)
        return await self._fence_session.fence_groups(group_indexes, session_id, LAST_SEQUENCE)

    @classmethod
    def read_injections(cls, machine_directory: Path) -> bytes:
        return read_injections(machine_directory)

    def _create_session(self, client_index: int, session_id: int) -> ReferenceSession:
        context, workload = self.context, self.context.spec.scenario.workload
        host_index = client_index % workload.host_count
        # The prefill and the read-back wait for every reply.
        timeout = workload.operation_timeout if context.name.startswith("client-") else math.inf
        return ReferenceSession(context.network, self._topology, host_index, session_id, timeout)
