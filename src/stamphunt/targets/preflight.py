"""Finds set-up errors that would otherwise appear as findings. It writes only to the probe file.

Wrong content that proves no set-up error is returned, and becomes a finding.
Each client and each server gets a bounded number of requests, and all of them run concurrently.
"""

import asyncio
import itertools
import secrets
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec import structs

from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.content import (
    MISSING,
    UNREADABLE,
    ZEROS,
    Defect,
    get_defect,
    make_stamp,
)
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import Layout, make_address, split_address
from stamphunt.model.placement import Placement, compute_extent
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.units import format_size
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets import control_protocol as protocol
from stamphunt.targets.control_protocol import (
    BlockContent,
    Probe,
    ReplicaProbe,
    Reply,
    call_any,
    is_legal_content,
)
from stamphunt.targets.mount_table import RemoteFile
from stamphunt.targets.mounted import MountedTarget
from stamphunt.targets.placement_client import LocatedExtent, PlacementClient
from stamphunt.targets.protocol import PAGE_SIZE
from stamphunt.targets.registry import describe_route, load_adapter
from stamphunt.targets.threaded import run_in_thread
from stamphunt.targets.token_proof import TokenProof
from stamphunt.targets.tokens import open_token_proof
from stamphunt.targets.wrong_reads import is_wrong_at_any_time
from stamphunt.transport.method import Method, Request, RpcError

T = TypeVar("T")

_TIMEOUT_SECONDS = 120.0
_VISIBILITY_ROUND_COUNT = 24  # a cache may hide only some writes
_CACHE_PROOF_COUNT = 4  # pairs of reads; a store that picks a stale replica at random fails them
_ATOMICITY_ROUND_COUNT = 32
_CONCURRENT_WRITE_COUNT = 4
_SAMPLE_FILE_COUNT = 32
_MAX_REPLICATION_SECONDS = 10.0
_RETRY_DELAY_SECONDS = 0.1


class WrongContent(NamedTuple):
    address: int
    expected: list[int]
    found: BlockContent
    client_index: int | None = None  # that read it, unless it was found on a replica
    server_name: str = ""
    path: str = ""  # see `WrongRead`


class _ReplicaProblem(NamedTuple):
    address: int
    server: int | None  # None for too few copies
    text: str


class _ProblemTracker:
    """A set-up error persists. A move may begin at any time, but its problem ends."""

    def __init__(self) -> None:
        # These are by address and server.
        self._previous: dict[tuple[int, int | None], _ReplicaProblem] = {}
        self._begin_times: dict[tuple[int, int | None], float] = {}
        self._ended_keys: set[tuple[int, int | None]] = set()

    def select_oldest(self, problems: list[_ReplicaProblem]) -> _ReplicaProblem | None:
        """Call with the problems of each round. Those that have ended before are left out."""
        now = asyncio.get_running_loop().time()
        current = {(item.address, item.server): item for item in problems}
        for key, problem in self._previous.items():
            if (problem.address, None) in current:  # a failed query lists no server
                current.setdefault(key, problem)
        self._ended_keys.update(self._previous.keys() - current.keys())
        self._previous = current
        for key in current:
            self._begin_times.setdefault(key, now)
        return next(
            (current[key] for key in self._begin_times if key not in self._ended_keys), None
        )

    def get_age_seconds(self, problem: _ReplicaProblem) -> float:
        begin_time = self._begin_times[problem.address, problem.server]
        return asyncio.get_running_loop().time() - begin_time


async def run_preflight(context: NodeContext) -> list[WrongContent]:
    """Raise ConfigurationError with the first cause, or RpcError if a node does not answer."""
    preflight, stored = Preflight(context), open_written_stamps(context)
    earlier_stamps = await stored.load_value() if context.spec.continuation_index else {}
    preflight.overwritten_stamps = {*itertools.chain(*earlier_stamps.values())}
    wrong_contents = await preflight.run_checks()
    await stored.save_value(earlier_stamps | preflight.get_legal_stamps())
    await open_token_proof(context).save_value(preflight.has_proven_tokens)
    return wrong_contents


def open_written_stamps(context: NodeContext) -> StoredValue[dict[int, list[int]]]:
    """The legal stamps of each block that the preflight check wrote, by address."""
    return StoredValue(context.metadata, "preflight/stamps", dict[int, list[int]])


class Preflight:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._network = context.network
        self._spec = context.spec
        self._layout = context.spec.layout
        scenario = context.spec.scenario
        self._client_count = load_adapter(scenario.target.adapter).get_distinct_client_count(
            scenario
        )
        self.placements = PlacementClient(context)
        self._descriptions: list[str] = []
        self._writers: dict[int, int] = {}  # by sample address, unless it is client 0
        self._sequences = itertools.count(1 + secrets.randbits(38))
        self._resent_stamps: set[int] = set()  # whose first request may still land
        self._wrong_contents: list[WrongContent] = []
        self._last_stamps: dict[int, list[int]] = {}  # by address
        self.overwritten_stamps: set[int] = set()  # of earlier runs, which cannot land any more
        self.has_proven_tokens = False

    def _is_legal(self, content: int, expected: list[int]) -> bool:
        return is_legal_content(content, expected) and content not in self.overwritten_stamps

    def get_legal_stamps(self) -> dict[int, list[int]]:
        others = [*sorted(self._resent_stamps), protocol.ROUTE_PROBE_STAMP]
        return {address: stamps + others for address, stamps in self._last_stamps.items()}

    async def run_checks(self) -> list[WrongContent]:
        """Also return the wrong reads of an earlier check that a crash has interrupted."""
        earlier = await self._list_saved_reads(should_delete=False)
        try:
            return earlier + await self._check_set_up()
        except ConfigurationError:  # it explains the wrong reads
            await self._list_saved_reads(should_delete=True)
            raise

    async def _list_saved_reads(self, should_delete: bool) -> list[WrongContent]:
        hosts = range(self._spec.get_node_count("client"))
        replies = await gather_results(self.list_host_reads(host, should_delete) for host in hosts)
        return [*itertools.chain(*replies)]

    async def list_host_reads(self, host: int, should_delete: bool = False) -> list[WrongContent]:
        """Return the wrong reads that a client host has saved, once its reads have returned."""
        reads = await self._call_client(host, protocol.LIST_WRONG_READS, should_delete)
        return [
            WrongContent(
                probe.address, probe.expected or [ZEROS], found, probe.client_index, path=path
            )
            for probe, found, path in map(structs.astuple, reads)
        ]

    async def _check_set_up(self) -> list[WrongContent]:
        clients = range(self._client_count)
        self._descriptions = await gather_results(
            self._call_client(index, protocol.CHECK_CLIENT, index) for index in clients
        )
        # Clients form a ring, and each reads what the next one writes, in a block of its own.
        wave_size = self._layout.file_blocks
        for first in clients[::wave_size]:
            await gather_results(map(self._check_visibility, clients[first : first + wave_size]))
        for reader in sorted({item.client_index or 0 for item in self._wrong_contents}):
            await self._check_client_cache(reader)
        if self._layout.block_size > PAGE_SIZE:
            await self._check_block_atomicity()
        if self._spec.contract.compare_replicas:
            await self._check_replicas()
            if issubclass(load_adapter(self._spec.scenario.target.adapter), MountedTarget):
                await self._check_replica_directories()
            if not self._wrong_contents:  # or the proof's writes could destroy the evidence
                self.has_proven_tokens = await self._prove_tokens()
        hosts = range(self._spec.get_node_count("client"))
        await gather_results(self._call_client(host, protocol.CLOSE_PROBES, None) for host in hosts)
        return self._wrong_contents

    async def _check_visibility(self, reader: int) -> None:
        writer, address = self._get_ring_position(reader)
        found = await self._access_probe(Probe(reader, address))  # fills a cache, if there is one
        if is_wrong_at_any_time(found.content, []):
            self._wrong_contents.append(WrongContent(address, [ZEROS], found, reader))
        for _ in range(_VISIBILITY_ROUND_COUNT):
            await self._check_read(reader, address, [await self._write_probe(writer, address)])

    async def _check_client_cache(self, reader: int) -> None:
        """A cache is proven if the reader keeps an old stamp that the writer and the replicas lack.

        No other block is written meanwhile, so that no update can be lost to a neighbor.
        """
        writer, address = self._get_ring_position(reader)
        for _ in range(_VISIBILITY_ROUND_COUNT if writer != reader else 0):
            stamp = await self._write_probe(writer, address)
            old_content = await self._check_read(reader, address, [stamp])
            if old_content == stamp or old_content < 0:
                continue
            if await self._is_stored(address, old_content):
                continue
            clients = [writer, reader] * _CACHE_PROOF_COUNT
            contents = [await self._check_read(client, address, [stamp]) for client in clients]
            if contents == [stamp, old_content] * _CACHE_PROOF_COUNT:
                raise ConfigurationError(
                    f"after {self._descriptions[writer]} acknowledged a write to "
                    f"{self._layout.get_path(self._layout.file_count)}, a read through "
                    f"{self._descriptions[reader]} returned the previous content: a client cache "
                    "hides acknowledged writes, or the two do not show the same files"
                )

    async def _is_stored(self, address: int, content: int) -> bool:
        if not self._spec.contract.compare_replicas:
            return False
        extent = (await self.locate_addresses([address]))[address]
        copies = await self.read_copies(address, extent)
        return any(copy.content == content for copy in copies.values())

    async def read_copies(self, address: int, extent: LocatedExtent) -> dict[int, BlockContent]:
        """Return the block's content by server."""
        extent_blocks = await self.placements.get_extent_blocks()
        copies = await gather_results(
            self._read_replica(
                ReplicaProbe(server, address, extent.key, extent_blocks, may_be_damaged=True)
            )
            for server in extent.servers
        )
        return dict(zip(extent.servers, copies, strict=True))

    def _get_ring_position(self, reader: int) -> tuple[int, int]:
        """Return the client that writes for `reader`, and their block."""
        address = make_address(self._layout.file_count, reader % self._layout.file_blocks)
        return (reader + 1) % self._client_count, address

    async def _check_block_atomicity(self) -> None:
        """Find a client that splits a block into several requests, although no mount says so."""
        address = make_address(self._layout.file_count, 0)
        writers = range(min(_CONCURRENT_WRITE_COUNT, self._spec.scenario.workload.client_count))
        for _ in range(_ATOMICITY_ROUND_COUNT):
            stamps = await gather_results(self._write_probe(writer, address) for writer in writers)
            self._last_stamps[address] = stamps
            content = await self._check_read(0, address, stamps)
            if content < 0 and get_defect(content) == Defect.TORN:
                raise ConfigurationError(
                    f"block_size = {format_size(self._layout.block_size)} is larger than what the "
                    f"store writes atomically: {len(writers)} concurrent writes of one block "
                    f"through {self._descriptions[0]} left a mix of them. Use a smaller block_size"
                )

    async def _check_replicas(self) -> None:
        """Read stamps all over the probe file, and zeros in the other files, on their servers."""
        table = None
        if not await self.placements.get_extent_blocks():
            table = await self.placements.query_placement()
        expected_contents = {}
        for address in select_sample_addresses(self._layout, table):
            file_index, _ = split_address(address)
            is_probe = file_index == self._layout.file_count
            if is_probe:
                expected_contents[address] = await self._write_probe(0, address)
            elif not self._spec.continuation_index:  # or the earlier runs have written there
                expected_contents[address] = ZEROS
        # Every other client writes too, since a mount may bypass the store and reach one replica.
        blocks = reversed(range(self._layout.file_blocks))
        addresses = (make_address(self._layout.file_count, block) for block in blocks)
        unwritten = (address for address in addresses if address not in self._last_stamps)
        self._writers = dict(zip(unwritten, range(1, self._client_count), strict=False))
        for address, writer in self._writers.items():  # in turn: the blocks may share a page
            expected_contents[address] = await self._write_probe(writer, address)
        # A store may acknowledge a write before its last replica has it, and may move extents.
        loop = asyncio.get_running_loop()
        start_time, window = loop.time(), self._spec.contract.heal_window
        tracker = _ProblemTracker()
        while True:
            elapsed_seconds, damaged = loop.time() - start_time, list[WrongContent]()
            problem = await self._find_replica_problem(expected_contents, damaged, tracker)
            if problem:
                if tracker.get_age_seconds(problem) >= min(window, _MAX_REPLICATION_SECONDS):
                    raise ConfigurationError(problem.text)
            elif not damaged or elapsed_seconds >= window:
                self._wrong_contents += damaged
                return
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def _check_replica_directories(self) -> None:
        """Find a replica directory that is a mount of the store. It has every sample block too."""
        names = self._spec.server_names
        client_files = await gather_results(
            self._call_client(index, protocol.IDENTIFY_CLIENT_FILE, index)
            for index in range(self._client_count)
        )
        servers = await self._list_used_servers()
        files = await gather_results(
            self.call_scanner(server, protocol.IDENTIFY_REPLICA_FILE, server) for server in servers
        )
        for server, file in zip(servers, files, strict=True):
            # The export of a store's only server does show its copy.
            identity = file if len(names) > 1 else RemoteFile(inode=file.inode)
            for description, client_file in zip(self._descriptions, client_files, strict=True):
                if identity.is_same_file(client_file):
                    raise ConfigurationError(
                        f"the replica directory of server {names[server]} is a mount of the "
                        f"store, like {description}, and not that server's own copy. List the "
                        "directory on its disk, or set contract.compare_replicas = false"
                    )

    async def _prove_tokens(self) -> bool:
        """Use a block that the check of the replicas has written."""
        address = make_address(self._layout.file_count, self._layout.file_blocks - 1)
        proof = TokenProof(self._context, self.placements.registry)

        async def locate_block() -> LocatedExtent:
            return (await self.locate_addresses([address]))[address]

        return await proof.run(locate_block, lambda: self._write_probe(0, address))

    async def _find_replica_problem(
        self,
        expected_contents: dict[int, int],
        damaged: list[WrongContent],
        tracker: _ProblemTracker,
    ) -> _ReplicaProblem | None:
        """Return a set-up error. Add the wrong copies that no set-up explains to `damaged`."""
        extents = await self.locate_addresses(list(expected_contents))
        extent_blocks = await self.placements.get_extent_blocks()
        probes = [
            ReplicaProbe(server, address, extent.key, extent_blocks)
            for address, extent in extents.items()
            for server in extent.servers
        ]
        contents = await gather_results(map(self._read_replica, probes))
        results = list(zip(probes, contents, strict=True))
        confirmed_servers = {
            probe.server_index
            for probe, found in results
            if ZEROS != found.content == expected_contents[probe.address]
        }
        problems = []
        for probe, found in results:
            content, expected = found.content, expected_contents[probe.address]
            is_legal = self._is_legal(content, [expected, *self._resent_stamps])
            if is_legal or (probe.key and (content, expected) == (MISSING, ZEROS)):
                continue
            # Shards and stripes leave holes, short files and misplaced blocks on such a server.
            is_damage = content > 0 or (content < 0 and get_defect(content) <= Defect.CORRUPT)
            if not (is_damage and probe.server_index in confirmed_servers):
                text = self._describe_mismatch(probe, content)
                problems.append(_ReplicaProblem(probe.address, probe.server_index, text))
                continue
            name = self.placements.registry.get_name(probe.server_index)
            damaged.append(WrongContent(probe.address, [expected], found, server_name=name))
        for address, extent in extents.items():
            is_written = expected_contents[address] != ZEROS
            replica_count = self._spec.contract.replica_count
            if extent_blocks and is_written and len(extent.servers) < replica_count:
                text = (
                    f"the store names {len(extent.servers)} servers for a block that was just "
                    f"written (state {extent.state.name}), but contract.replica_count is "
                    f"{replica_count}; see the client host's log"
                )
                problems.append(_ReplicaProblem(address, None, text))
        if problem := tracker.select_oldest(problems):
            return problem
        if extent_blocks and probes:
            # A server that holds none of the sample must at least have its storage.
            await gather_results(
                self._read_replica(structs.replace(probes[0], server_index=server))
                for server in await self._list_used_servers()
            )
        return None

    async def locate_addresses(self, addresses: list[int]) -> dict[int, LocatedExtent]:
        if not (extent_blocks := await self.placements.get_extent_blocks()):
            table = await self.placements.query_placement()
            return {item: LocatedExtent(tuple(table.get_servers(item))) for item in addresses}
        extents_per_file = -(-self._layout.file_blocks // extent_blocks)
        numbers, indexes = np.unique(
            compute_extent(np.array(addresses), extent_blocks, extents_per_file),
            return_inverse=True,
        )
        extents = await self.placements.locate_extents(numbers)
        return {item: extents[index] for item, index in zip(addresses, indexes, strict=True)}

    async def _list_used_servers(self) -> list[int]:
        """Leave out the spare servers of the cluster file, and those that the store has retired."""
        scenario = self._spec.scenario
        adapter = load_adapter(scenario.target.adapter)
        names = set(await run_in_thread(lambda: adapter.get_server_names(scenario)))
        names -= set(await run_in_thread(lambda: adapter.list_unused_servers(scenario)))
        return [index for index, name in enumerate(self._spec.server_names) if name in names]

    async def _read_replica(self, probe: ReplicaProbe) -> BlockContent:
        return await self.call_scanner(probe.server_index, protocol.READ_REPLICA, probe)

    async def call_scanner(
        self,
        server_index: int,
        method: Method[Request, Reply[T]],
        request: Request,
        retry_seconds: float | None = None,
    ) -> T:
        registry = self.placements.registry
        if (scanner_index := registry.get_scanner_index(server_index)) is None:
            raise ConfigurationError(
                f"the store has data on server {registry.get_name(server_index)}, which "
                "neither [target] nor the cluster file lists"
            )
        name = ProcessKind.SCANNER.get_name(scanner_index)
        return await self._call_process(name, method, request, retry_seconds)

    def _describe_mismatch(self, probe: ReplicaProbe, content: int) -> str:
        file_index, block = split_address(probe.address)
        state = "is missing or short" if content == MISSING else "has other content"
        writer = self._descriptions[self._writers.get(probe.address, 0)]
        advice = "" if probe.key else ". It must hold whole files, not shards or stripes"
        return (
            f"the replica path of server {self.placements.registry.get_name(probe.server_index)} "
            f"does not match the store: {self._layout.get_path(file_index)} was written through "
            f"{writer}, but {state} there at offset "
            f"{block * self._layout.block_size}{advice}"
        )

    async def _write_probe(self, client_index: int, address: int) -> int:
        stamp = make_stamp(protocol.PROBE_WRITER, next(self._sequences))
        self._last_stamps[address] = [stamp]
        await self._access_probe(Probe(client_index, address, stamp))
        return stamp

    async def _check_read(self, client_index: int, address: int, expected: list[int]) -> int:
        expected = [*expected, *self._resent_stamps]
        found = await self._access_probe(Probe(client_index, address, expected=expected))
        if not self._is_legal(found.content, expected):
            self._wrong_contents.append(WrongContent(address, expected, found, client_index))
        return found.content

    async def _access_probe(self, probe: Probe) -> BlockContent:
        found = await self._call_client(probe.client_index, protocol.ACCESS_PROBE, probe)
        if found.content == UNREADABLE:
            raise ConfigurationError(
                f"a {'write' if probe.stamp else 'read'} of "
                f"{self._layout.get_path(self._layout.file_count)} through "
                f"{self._descriptions[probe.client_index % self._client_count]} failed; "
                "see the client host's log"
            )
        return found

    async def _call_client(
        self, client_index: int, method: Method[Request, Reply[T]], request: Request
    ) -> T:
        host_index = client_index % self._spec.get_node_count("client")
        try:
            return await self._call_process(ProcessKind.BULK.get_name(host_index), method, request)
        except RpcError as error:
            call = "a call"
            if isinstance(request, Probe):
                call = "a write" if request.stamp else "a read"
            route = describe_route(self._spec, client_index)
            raise RpcError(f"{call} on {route} did not complete: {error}") from error

    async def _call_process(
        self,
        name: str,
        method: Method[Request, Reply[T]],
        request: Request,
        retry_seconds: float | None = None,
    ) -> T:
        def record_retry() -> None:
            if isinstance(request, Probe) and request.stamp:
                self._resent_stamps.add(request.stamp)

        total_timeout = _TIMEOUT_SECONDS if retry_seconds is None else retry_seconds
        return await call_any(
            self._network, [name], method, request, _TIMEOUT_SECONDS, total_timeout, record_retry
        )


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
    first_probe_extent, table_size = layout.file_count * table.units_per_file, len(table.table)
    extents = np.concatenate(
        [
            first_probe_extent + np.arange(min(table.units_per_file, table_size)),
            np.arange(min(first_probe_extent, table_size)),
        ]
    )
    _, first_indexes = np.unique(table.table[extents % table_size], return_index=True)
    addresses: dict[int, int] = {}  # by server
    for extent in extents[np.sort(first_indexes)].tolist():
        file_index, extent_index = divmod(extent, table.units_per_file)
        address = make_address(file_index, extent_index * table.unit_blocks)
        for server in table.get_servers(address):
            addresses.setdefault(server, address)
    return list(addresses.values())
