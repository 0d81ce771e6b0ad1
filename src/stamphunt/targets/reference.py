"""The adapter of the reference store. See `docs/reference-store.md`."""

import asyncio
import math
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import numpy as np

from stamphunt.filestore.data_files import FILES_DIRECTORY
from stamphunt.filestore.failure_detector import query_server
from stamphunt.filestore.gateway import run_gateway
from stamphunt.filestore.injector import read_injections
from stamphunt.filestore.membership import Membership, MembershipTable
from stamphunt.filestore.messages import IS_HEALED, LAST_SEQUENCE, SHUT_DOWN
from stamphunt.filestore.options import ReferenceOptions, parse_options
from stamphunt.filestore.plan_store import PlanStore
from stamphunt.filestore.scrub import can_scrub_in_time
from stamphunt.filestore.server import run_server
from stamphunt.filestore.topology import (
    MIN_IN_SYNC_COUNT,
    REPLICA_COUNT,
    GroupTopology,
    get_server_name,
)
from stamphunt.metadata.retry import retry_until_available
from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.scripted_files import ALL_FILE_OPERATIONS, FileLocation, FileOperation
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.directory import DirectoryReplicaReader
from stamphunt.targets.protocol import ReplicaReader, Service, Target
from stamphunt.targets.reference_files import ReferenceFileSession
from stamphunt.targets.reference_session import ReferenceSession

_HEAL_WINDOW_SECONDS = 10.0
_THIRD_REPLICA_TIMEOUT_SECONDS = 20.0


class ReferenceTarget(Target):
    options_type = ReferenceOptions
    services = (
        Service("server", "server", run_server, SHUT_DOWN),
        Service("gateway", "client", run_gateway),
    )
    logs_injections = True
    writes_change_tokens = True  # it changes a replica only by system calls

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._topology = GroupTopology(context.spec)
        self._memberships = MembershipTable(context.metadata, self._topology)
        self._replica_sets: list[list[int]] = []  # as of the last `get_placement`
        self._fence_session: ReferenceSession | None = None

    @classmethod
    def get_contract(cls, scenario: Scenario) -> Contract:
        """Checksums and scrubbing cost CPU time, so only a run with `corrupt_disk` has them."""
        heal_window = scenario.contract.heal_window or _HEAL_WINDOW_SECONDS
        repairs_corruption = any(fault.action == "corrupt_disk" for fault in scenario.faults) or (
            "corrupt_disk" in scenario.get_fault_actions("server")
            and can_scrub_in_time(scenario, heal_window)
        )
        return Contract(
            consistency="linearizable",
            heal_window=_HEAL_WINDOW_SECONDS,
            confirms_fences=True,
            min_durable_copies=MIN_IN_SYNC_COUNT,
            min_complete_copies=MIN_IN_SYNC_COUNT,
            repairs_corruption=repairs_corruption,
            keeps_corrupt_copies=True,
            metadata_cache_window=0.0,
            sync_reports_loss=True,
        )

    @classmethod
    def get_server_names(cls, scenario: Scenario) -> list[str]:
        options = parse_options(scenario)
        return list(map(get_server_name, range(options.server_count + options.spare_server_count)))

    @classmethod
    def get_command_names(cls, scenario: Scenario) -> list[str]:
        if len(cls.get_server_names(scenario)) == REPLICA_COUNT:
            return []
        return ["rebalance", "add_server", "remove_server", "replace_server"]

    async def run_command(self, name: str, server_index: int) -> bool:
        return await PlanStore(self.context, self._topology).run_command(name, server_index)

    async def create_files(self) -> None:
        """Servers create their files when they format their disks, so only wait for the groups."""
        unavailable_time = time.monotonic()
        while True:
            memberships = await retry_until_available(self._memberships.load_memberships)
            in_sync_count = min(len(membership.in_sync) for membership in memberships)
            if in_sync_count == 0:
                unavailable_time = time.monotonic()
            is_overdue = time.monotonic() > unavailable_time + _THIRD_REPLICA_TIMEOUT_SECONDS
            if in_sync_count == REPLICA_COUNT or is_overdue:
                return
            await asyncio.sleep(0.05)

    async def get_placement(self) -> Placement:
        topology = self._topology
        memberships = await retry_until_available(self._memberships.load_memberships)
        self._replica_sets = [membership.servers for membership in memberships]
        return Placement(
            replica_sets=self._replica_sets,
            unit_blocks=topology.chunk_blocks,
            units_per_file=topology.chunks_per_file,
            table=np.arange(topology.group_count, dtype=np.int64),
            set_versions=[membership.move_count for membership in memberships],
            has_running_moves=any(membership.move for membership in memberships),
        )

    async def get_primary(self, servers: Sequence[int]) -> int | None:
        memberships = await self._find_groups(servers)
        return next((m.primary for m in memberships.values() if m.primary in servers), None)

    async def is_healed(self, servers: Sequence[int]) -> bool | None:
        if not (memberships := await self._find_groups(servers)):
            return None
        queries = [
            query_server(self.context.network, membership.primary, IS_HEALED, group_index)
            for group_index, membership in memberships.items()
        ]
        return all(await asyncio.gather(*queries))

    async def open_session(self, client_index: int, session_id: int) -> ReferenceSession:
        session = self._create_session(client_index, session_id)
        await session.connect()
        return session

    @classmethod
    def get_file_operations(cls, scenario: Scenario) -> Sequence[FileOperation]:
        return ALL_FILE_OPERATIONS

    async def open_file_session(self, client_index: int, session_id: int) -> ReferenceFileSession:
        host_index = client_index % self.context.spec.scenario.workload.host_count
        return ReferenceFileSession(self.context.network, self._topology, host_index, session_id)

    async def locate_file(self, path: str) -> FileLocation:
        load = partial(self._memberships.load_membership, self._topology.get_path_group(path))
        membership = await retry_until_available(load)
        return FileLocation(tuple(sorted(membership.servers)), version=membership.move_count + 1)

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

    async def _find_groups(self, servers: Sequence[int]) -> dict[int, Membership]:
        """Return the groups that were last seen on exactly `servers`, by group index."""
        if set(servers) not in map(set, self._replica_sets):
            await self.get_placement()
        return {
            index: await retry_until_available(partial(self._memberships.load_membership, index))
            for index, replica_set in enumerate(self._replica_sets)
            if set(replica_set) == set(servers)
        }

    def _create_session(self, client_index: int, session_id: int) -> ReferenceSession:
        context, workload = self.context, self.context.spec.scenario.workload
        host_index = client_index % workload.host_count
        # The prefill and the read-back wait for every reply.
        timeout = workload.operation_timeout if context.name.startswith("client-") else math.inf
        return ReferenceSession(context.network, self._topology, host_index, session_id, timeout)
