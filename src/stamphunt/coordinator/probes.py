"""The closing probes: a write and a read on every replica set and through every client route.

They follow the final audit, because an access can repair a replica. A sample of the files and the
blocks of the latest failed writes get a probe too, because a store can fail in part. The calls are
in the history, and the written blocks are then audited again, with their neighbors.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Collection

import numpy as np

from stamphunt.audit.scheduler.routes import list_abandoned_hosts
from stamphunt.audit.scope import Ranges
from stamphunt.coordinator.lost_hosts import select_lost_hosts
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.evidence import ProbeEvidence
from stamphunt.model.layout import BLOCK_MASK, Layout, make_address, split_address
from stamphunt.model.placement import Placement
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.registry import describe_route, load_adapter
from stamphunt.transport.method import RpcError
from stamphunt.workload.closing_calls import RUN_CLOSING_CALL, ClosingCall

_ADDRESSES_KEY = "audit/probes"
_RETRY_DELAY_SECONDS = 0.5
_CALL_MARGIN_SECONDS = 5.0
_CONCURRENT_PROBE_COUNT = 64
_MAX_PROBED_FILE_COUNT = 256
_MAX_PROBE_DISTANCE = 4096  # in blocks, from a damaged block to the one that is probed instead
_NEIGHBOR_BYTES = 128 << 10  # on each side of a written block


def select_set_addresses(
    layout: Layout, placement: Placement, first_file: int = 0
) -> dict[tuple[int, ...], int]:
    """Return one block of each replica set that holds a part of the data files.

    It is in a file from `first_file` on, if the set has one.
    """
    extents_per_file = placement.units_per_file
    extent_count = layout.file_count * extents_per_file
    extents = np.arange(min(len(placement.table), extent_count))
    if first_file and placement.is_exact:
        preferred = extents + first_file * extents_per_file
        extents = np.append(preferred[preferred < extent_count], extents)
    table = placement.table[extents % len(placement.table)]
    addresses: dict[tuple[int, ...], int] = {}
    for extent in extents[np.sort(np.unique(table, return_index=True)[1])].tolist():
        file_index, extent_index = divmod(extent, extents_per_file)
        address = make_address(file_index, extent_index * placement.unit_blocks)
        if servers := tuple(sorted(set(placement.get_servers(address)))):
            addresses.setdefault(servers, address)
    return addresses


def add_neighbors(layout: Layout, addresses: list[int]) -> Ranges:
    """Return the ranges around the ascending `addresses`."""
    centers, count = np.array(addresses, np.int64), -(-_NEIGHBOR_BYTES // layout.block_size)
    file_starts = centers & ~BLOCK_MASK
    return Ranges(
        np.maximum(centers - count, file_starts),
        np.minimum(centers + count + 1, file_starts + layout.file_blocks),
    ).coalesce()


def _find_intact_block(
    layout: Layout,
    placement: Placement,
    address: int,
    select_damaged: Callable[[Int64Array], BoolArray],
) -> int | None:
    """Return `address`, or else the nearest undamaged block of its extent."""
    block = address & BLOCK_MASK
    start = block - block % placement.unit_blocks
    end = min(start + placement.unit_blocks, layout.file_blocks, block + _MAX_PROBE_DISTANCE)
    offsets = np.arange(max(start, block - _MAX_PROBE_DISTANCE), end) - block
    offsets = offsets[~select_damaged(address + offsets)]
    return address + int(offsets[np.abs(offsets).argmin()]) if len(offsets) else None


class ClosingProbes:
    def __init__(
        self,
        context: NodeContext,
        faults: FaultView,
        record_killed_call: Callable[[], Awaitable[None]],
    ) -> None:
        """`record_killed_call` is awaited when the connection to `bulk-N` breaks during a write."""
        self._record_killed_call = record_killed_call
        self._context = context
        self._spec = spec = context.spec
        self._faults = faults
        adapter = load_adapter(spec.scenario.target.adapter)
        self._clients = range(adapter.get_distinct_client_count(spec.scenario))
        self._slots = asyncio.Semaphore(_CONCURRENT_PROBE_COUNT)
        self._lost_hosts: set[int] = set()
        # The blocks that this or an earlier coordinator may have written since their audit.
        self.unaudited_addresses = StoredValue(context.metadata, _ADDRESSES_KEY, list[int])
        self.completed_count = 0
        self._errors: dict[str, str] = {}  # by subject, the most general one first

    @property
    def errors(self) -> dict[str, str]:
        """The last error of each probe that is being retried."""
        return {subject: error for subject, error in self._errors.items() if error}

    async def run(
        self,
        placement: Placement,
        failed_addresses: Collection[int],
        select_damaged: Callable[[Int64Array], BoolArray] | None = None,
        first_file: int = 0,
    ) -> ProbeEvidence:
        """Retry failed calls until cancelled. No block that `select_damaged` marks is written.

        The files before `first_file` are avoided, because a write makes their copies unverified.
        """
        layout, clients = self._spec.layout, self._clients
        self._lost_hosts |= list_abandoned_hosts(self._faults)
        set_addresses = select_set_addresses(layout, placement, first_file)
        files = range(first_file, layout.file_count)
        file_indexes = files[:: -(-len(files) // _MAX_PROBED_FILE_COUNT)]
        failed_addresses = [item for item in failed_addresses if split_address(item)[0] in files]
        subjects = {
            address: f"the replica set [{', '.join(map(self._get_server_name, servers))}]"
            for servers, address in set_addresses.items()
        }
        for address in [*failed_addresses, *(make_address(index, 0) for index in file_indexes)]:
            subjects.setdefault(address, self._describe_block(address))
        route_addresses = [
            make_address(files[index], ~block % layout.file_blocks)
            for block, index in (divmod(client, len(files)) for client in clients)
        ]
        targets = {
            address: _find_intact_block(layout, placement, address, select_damaged)
            if select_damaged
            else address
            for address in (*subjects, *route_addresses)
        }
        addresses = {address for address in targets.values() if address is not None}
        earlier = await self.unaudited_addresses.load_value()
        await self.unaudited_addresses.save_value(sorted({*earlier, *addresses}))
        probes = [
            self._run_probe(describe_route(self._spec, client), targets[address], [client])
            for client, address in enumerate(route_addresses)
        ]
        for first, (address, subject) in zip(itertools.cycle(clients), subjects.items()):
            order = [*clients[first:], *clients[:first]]
            probes.append(self._run_probe(subject, targets[address], order))
        results = await gather_results(probes)
        failures = []
        if skipped_count := sum(address is None for address in targets.values()):
            failures.append(
                f"{skipped_count:,} closing probe(s) were skipped, because they would overwrite "
                "damaged blocks; `run --probe-on-fail` allows that"
            )
        elif not all(results[len(clients) :]):
            failures.append("no client host was left for the closing probes")
        return ProbeEvidence(
            replica_set_count=len(set_addresses),
            route_count=sum(results[: len(clients)]),
            failures=failures,
        )

    async def read_blocks(self, addresses: list[int]) -> None:
        """Enter a read of each block in the history, unless every client host is lost."""
        clients = self._clients
        self._lost_hosts |= list_abandoned_hosts(self._faults)

        async def read_block(first: int, address: int) -> None:
            subject = self._describe_block(address)
            for client in itertools.chain(clients[first:], clients[:first]):
                if await self._repeat_call(subject, ClosingCall(client, address, False)):
                    self.completed_count += 1
                    break
            self._errors.pop(subject, None)

        await gather_results(map(read_block, itertools.cycle(clients), addresses))

    async def _run_probe(self, subject: str, address: int | None, clients: list[int]) -> bool:
        """Use the first of `clients` whose host is not lost. Return False if there is none."""
        if address is None:
            return False
        self._errors[subject] = ""
        for client in clients:
            write, read = ClosingCall(client, address, True), ClosingCall(client, address, False)
            if await self._repeat_call(subject, write) and await self._repeat_call(subject, read):
                self.completed_count += 1
                return True
        return False

    async def _repeat_call(self, subject: str, call: ClosingCall) -> bool:
        """Return True once the store has served `call`, or False once its host is lost."""
        host = self._get_host(call.client_index)
        while host not in self._lost_hosts and (error := await self._send_call(host, call)):
            self._errors[subject] = error
            if await select_lost_hosts(self._context, self._faults, [host]):
                self._lost_hosts.add(host)
            else:
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
        self._errors[subject] = ""
        return host not in self._lost_hosts

    async def _send_call(self, host: int, call: ClosingCall) -> str:
        """Return a description of the failure, or an empty string."""
        name = ProcessKind.BULK.get_name(host)
        timeout = self._spec.scenario.workload.operation_timeout + _CALL_MARGIN_SECONDS
        request = "a write to" if call.is_write else "a read of"
        failure = f"{request} {self._describe_block(call.address)} failed"
        try:
            async with self._slots:
                is_served = await self._context.network.call(name, RUN_CLOSING_CALL, call, timeout)
        except RpcError as error:
            if call.is_write and type(error) is RpcError:  # the connection was lost
                await self._record_killed_call()
            return f"{failure}: {error}"
        return "" if is_served else failure

    def _describe_block(self, address: int) -> str:
        file_index, block = split_address(address)
        return f"{self._spec.layout.get_path(file_index)}, block {block}"

    def _get_host(self, client: int) -> int:
        return client % self._spec.get_node_count("client")

    def _get_server_name(self, index: int) -> str:
        names = self._spec.server_names
        return names[index] if index < len(names) else f"joined server {index}"
