"""Finds set-up errors that would otherwise appear as findings. It writes only to the probe file.

Each client and each server gets a bounded number of requests, and all of them run concurrently.
"""

import asyncio
import itertools
import secrets
from typing import TypeVar

import numpy as np
from msgspec import structs

from stamphunt.model.content import (
    MISSING,
    UNREADABLE,
    WRITER_LIMIT,
    ZEROS,
    Defect,
    get_defect,
    make_stamp,
)
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import Layout, make_address, split_address
from stamphunt.model.placement import Placement, compute_unit
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.units import format_size
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets import control_protocol as protocol
from stamphunt.targets.control_protocol import Probe, ReplicaProbe, Reply, call_any
from stamphunt.targets.placement_client import LocatedExtent, PlacementClient
from stamphunt.targets.protocol import PAGE_SIZE
from stamphunt.targets.registry import load_adapter
from stamphunt.targets.threaded import run_in_thread
from stamphunt.transport.method import Method, Request

T = TypeVar("T")

_TIMEOUT_SECONDS = 120.0
_VISIBILITY_ROUND_COUNT = 24  # a cache may hide only some writes
_ATOMICITY_ROUND_COUNT = 32
_CONCURRENT_WRITE_COUNT = 4
_SAMPLE_FILE_COUNT = 32
_MAX_REPLICATION_SECONDS = 10.0
_RETRY_DELAY_SECONDS = 0.1


async def run_preflight(context: NodeContext) -> None:
    """Raise ConfigurationError with the first cause, or RpcError if a node does not answer."""
    await _Preflight(context).run_checks()


class _Preflight:
    def __init__(self, context: NodeContext) -> None:
        self._network = context.network
        self._spec = context.spec
        self._layout = context.spec.layout
        scenario = context.spec.scenario
        self._client_count = load_adapter(scenario.target.adapter).get_distinct_client_count(
            scenario
        )
        self._placements = PlacementClient(context)
        self._descriptions: list[str] = []
        self._sequences = itertools.count(1 + secrets.randbits(38))

    async def run_checks(self) -> None:
        clients = range(self._client_count)
        self._descriptions = await gather_results(
            self._call_client(index, protocol.CHECK_CLIENT, index) for index in clients
        )
        # Clients form a ring, and each reads what the next one writes, in a block of its own.
        wave_size = self._layout.file_blocks
        for first in clients[::wave_size]:
            await gather_results(map(self._check_visibility, clients[first : first + wave_size]))
        if self._layout.block_size > PAGE_SIZE:
            await self._check_block_atomicity()
        if self._spec.contract.compare_replicas:
            await self._check_replicas()
        hosts = range(self._spec.get_node_count("client"))
        await gather_results(self._call_client(host, protocol.CLOSE_PROBES, None) for host in hosts)

    async def _check_visibility(self, reader: int) -> None:
        writer = (reader + 1) % self._client_count
        address = make_address(self._layout.file_count, reader % self._layout.file_blocks)
        earlier = {await self._access_probe(Probe(reader, address))}
        for _ in range(_VISIBILITY_ROUND_COUNT):
            stamp = await self._write_probe(writer, address)
            content = await self._access_probe(Probe(reader, address))
            if content != stamp:
                cause = (
                    "returned the previous content: a client cache hides acknowledged writes, "
                    "or the two do not show the same files"
                    if content in earlier
                    else "returned bytes that nobody wrote"
                )
                raise ConfigurationError(
                    f"after {self._descriptions[writer]} acknowledged a write to "
                    f"{self._layout.get_path(self._layout.file_count)}, a read through "
                    f"{self._descriptions[reader]} {cause}"
                )
            earlier.add(stamp)

    async def _check_block_atomicity(self) -> None:
        """Find a client that splits a block into several requests, although no mount says so."""
        address = make_address(self._layout.file_count, 0)
        writers = range(min(_CONCURRENT_WRITE_COUNT, self._spec.scenario.workload.client_count))
        for _ in range(_ATOMICITY_ROUND_COUNT):
            await gather_results(self._write_probe(writer, address) for writer in writers)
            content = await self._access_probe(Probe(0, address))
            if content < 0 and get_defect(content) == Defect.TORN:
                raise ConfigurationError(
                    f"block_size = {format_size(self._layout.block_size)} is larger than what the "
                    f"store writes atomically: {len(writers)} concurrent writes of one block "
                    f"through {self._descriptions[0]} left a mix of them. Use a smaller block_size"
                )

    async def _check_replicas(self) -> None:
        """Read stamps all over the probe file, and zeros in the other files, on their servers."""
        table = None
        if not await self._placements.get_extent_blocks():
            table = await self._placements.query_placement()
        expected_contents = {}
        for address in select_sample_addresses(self._layout, table):
            file_index, _ = split_address(address)
            is_probe = file_index == self._layout.file_count
            expected_contents[address] = await self._write_probe(0, address) if is_probe else ZEROS
        # A store may acknowledge a write before its last replica has it, and may move extents.
        loop = asyncio.get_running_loop()
        deadline = loop.time() + min(self._spec.contract.heal_window, _MAX_REPLICATION_SECONDS)
        while True:
            is_last_attempt = loop.time() >= deadline
            if not (problem := await self._find_replica_problem(expected_contents)):
                return
            if is_last_attempt:
                raise ConfigurationError(problem)
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def _find_replica_problem(self, expected_contents: dict[int, int]) -> str | None:
        extents = await self._locate_addresses(list(expected_contents))
        extent_blocks = await self._placements.get_extent_blocks()
        probes = [
            ReplicaProbe(server, address, extent.key, extent_blocks)
            for address, extent in extents.items()
            for server in extent.servers
        ]
        contents = await gather_results(map(self._read_replica, probes))
        for probe, content in zip(probes, contents, strict=True):
            expected = expected_contents[probe.address]
            if content != expected and not (probe.key and (content, expected) == (MISSING, ZEROS)):
                return self._describe_mismatch(probe, content)
        for address, extent in extents.items():
            is_written = expected_contents[address] != ZEROS
            replica_count = self._spec.contract.replica_count
            if extent_blocks and is_written and len(extent.servers) < replica_count:
                return (
                    f"the store names {len(extent.servers)} servers for a block that was just "
                    f"written (state {extent.state.name}), but contract.replica_count is "
                    f"{replica_count}; see the client host's log"
                )
        if extent_blocks and probes:
            # A server that holds none of the sample must at least have its storage.
            await gather_results(
                self._read_replica(structs.replace(probes[0], server_index=server))
                for server in await self._list_used_servers()
            )
        return None

    async def _locate_addresses(self, addresses: list[int]) -> dict[int, LocatedExtent]:
        if not (extent_blocks := await self._placements.get_extent_blocks()):
            table = await self._placements.query_placement()
            return {item: LocatedExtent(tuple(table.get_servers(item))) for item in addresses}
        extents_per_file = -(-self._layout.file_blocks // extent_blocks)
        numbers, indexes = np.unique(
            compute_unit(np.array(addresses), extent_blocks, extents_per_file), return_inverse=True
        )
        extents = await self._placements.locate_extents(numbers)
        return {item: extents[index] for item, index in zip(addresses, indexes, strict=True)}

    async def _list_used_servers(self) -> list[int]:
        """Leave out the spare servers of the cluster file, which have no storage yet."""
        adapter = load_adapter(self._spec.scenario.target.adapter)
        names = set(await run_in_thread(lambda: adapter.get_server_names(self._spec.scenario)))
        return [index for index, name in enumerate(self._spec.server_names) if name in names]

    async def _read_replica(self, probe: ReplicaProbe) -> int:
        registry = self._placements.registry
        if (scanner_index := registry.get_scanner_index(probe.server_index)) is None:
            raise ConfigurationError(
                f"the store has data on server {registry.get_name(probe.server_index)}, which "
                "neither [target] nor the cluster file lists"
            )
        name = ProcessKind.SCANNER.get_name(scanner_index)
        return await self._call_process(name, protocol.READ_REPLICA, probe)

    def _describe_mismatch(self, probe: ReplicaProbe, content: int) -> str:
        file_index, block = split_address(probe.address)
        state = "is missing or short" if content == MISSING else "has other content"
        advice = "" if probe.key else ". It must hold whole files, not shards or stripes"
        return (
            f"the replica path of server {self._placements.registry.get_name(probe.server_index)} "
            f"does not match the store: {self._layout.get_path(file_index)} was written through "
            f"{self._descriptions[0]}, but {state} there at offset "
            f"{block * self._layout.block_size}{advice}"
        )

    async def _write_probe(self, client_index: int, address: int) -> int:
        stamp = make_stamp(WRITER_LIMIT - 1, next(self._sequences))
        await self._access_probe(Probe(client_index, address, stamp))
        return stamp

    async def _access_probe(self, probe: Probe) -> int:
        content = await self._call_client(probe.client_index, protocol.ACCESS_PROBE, probe)
        if content == UNREADABLE:
            raise ConfigurationError(
                f"a {'write' if probe.stamp else 'read'} of "
                f"{self._layout.get_path(self._layout.file_count)} through "
                f"{self._descriptions[probe.client_index % self._client_count]} failed; "
                "see the client host's log"
            )
        return content

    async def _call_client(
        self, client_index: int, method: Method[Request, Reply[T]], request: Request
    ) -> T:
        host_index = client_index % self._spec.get_node_count("client")
        return await self._call_process(ProcessKind.BULK.get_name(host_index), method, request)

    async def _call_process(
        self, name: str, method: Method[Request, Reply[T]], request: Request
    ) -> T:
        timeout = _TIMEOUT_SECONDS
        return await call_any(self._network, [name], method, request, timeout, timeout)


def select_sample_addresses(layout: Layout, table: Placement | None) -> list[int]:
    """Select blocks that expose a store which splits files, or spreads them over its servers."""
    probe_blocks = [0, layout.file_blocks - 1]
    probe_blocks += [1 << bit for bit in range((layout.file_blocks - 1).bit_length())]
    addresses = [make_address(layout.file_count, block) for block in probe_blocks]
    file_indexes = range(0, layout.file_count, -(-layout.file_count // _SAMPLE_FILE_COUNT))
    addresses += [make_address(index, layout.file_blocks - 1) for index in file_indexes]
    if table is not None:
        addresses += _select_server_addresses(layout, table)
    return list(dict.fromkeys(addresses))


def _select_server_addresses(layout: Layout, table: Placement) -> list[int]:
    """Select one block on each server, from the probe file if the server has a part of it."""
    first_probe_unit, table_size = layout.file_count * table.units_per_file, len(table.table)
    units = np.concatenate(
        [
            first_probe_unit + np.arange(min(table.units_per_file, table_size)),
            np.arange(min(first_probe_unit, table_size)),
        ]
    )
    _, first_indexes = np.unique(table.table[units % table_size], return_index=True)
    addresses: dict[int, int] = {}  # by server
    for unit in units[np.sort(first_indexes)].tolist():
        file_index, unit_index = divmod(unit, table.units_per_file)
        address = make_address(file_index, unit_index * table.unit_blocks)
        for server in table.get_servers(address):
            addresses.setdefault(server, address)
    return list(addresses.values())
