"""The closing probes: a write and a read on every replica set and through every client route.

They follow the final audit, because an access can repair a replica. A probe writes a new stamp to
the probe file. A replica set that holds no part of that file gets one of its blocks rewritten with
its current content, which leaves the history valid whatever becomes of the write. So do a sample of
the data files and the blocks of the latest failed writes, because a store can fail in part.
"""

import asyncio
import itertools
import secrets
from collections import defaultdict
from collections.abc import Collection

import numpy as np

from stamphunt.judge.client import HistoryClient
from stamphunt.model.content import UNREADABLE, WRITER_LIMIT, make_stamp
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.evidence import ProbeEvidence
from stamphunt.model.layout import Layout, make_address, split_address
from stamphunt.model.placement import Placement
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.control_protocol import ACCESS_PROBE, Probe, call_any
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.method import RpcError

_RETRY_DELAY_SECONDS = 0.5
_CALL_MARGIN_SECONDS = 5.0
_CONCURRENT_PROBE_COUNT = 64
_MAX_PROBED_FILE_COUNT = 256


class _AccessError(Exception):
    """The store or the client host did not serve a request."""


def select_set_addresses(layout: Layout, placement: Placement) -> dict[tuple[int, ...], int]:
    """Return one block of each replica set, in the probe file if possible."""
    table_size, units_per_file = len(placement.table), placement.units_per_file
    first_probe_unit = layout.file_count * units_per_file
    probe_units = first_probe_unit + np.arange(min(units_per_file, table_size))
    units = np.concatenate([probe_units, np.arange(min(first_probe_unit, table_size))])
    _, first_indexes = np.unique(placement.table[units % table_size], return_index=True)
    addresses: dict[tuple[int, ...], int] = {}
    for unit in units[np.sort(first_indexes)].tolist():
        file_index, extent_index = divmod(unit, units_per_file)
        address = make_address(file_index, extent_index * placement.unit_blocks)
        if servers := tuple(sorted(set(placement.get_servers(address)))):
            addresses.setdefault(servers, address)
    return addresses


class ClosingProbes:
    def __init__(self, context: NodeContext, history: HistoryClient) -> None:
        self._network = context.network
        self._spec = context.spec
        self._history = history
        self._sequences = itertools.count(1 + secrets.randbits(38))
        self._slots = asyncio.Semaphore(_CONCURRENT_PROBE_COUNT)
        self._block_locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._unknown_stamps: set[int] = set()  # of failed writes, which may land at any time
        self.completed_count = 0
        self.errors: dict[str, str] = {}  # the last one of each probe that is being retried

    async def run(
        self,
        placement: Placement,
        lost_hosts: Collection[int],
        failed_addresses: Collection[int],
    ) -> ProbeEvidence:
        """Retry failed requests until cancelled. A wrong reply is final."""
        spec, layout = self._spec, self._spec.layout
        route_count = load_adapter(spec.scenario.target.adapter).get_distinct_client_count(
            spec.scenario
        )
        clients = [item for item in range(route_count) if self._get_host(item) not in lost_hosts]
        if not clients:
            return ProbeEvidence(failures=["no client host was left for the closing probes"])
        set_addresses = select_set_addresses(layout, placement)
        probes = [
            self._run_probe(
                f"the route of client {client} on client host {self._get_host(client)}",
                client,
                make_address(layout.file_count, client % layout.file_blocks),
            )
            for client in clients
        ]
        for client, (servers, address) in zip(itertools.cycle(clients), set_addresses.items()):
            names = ", ".join(map(self._get_server_name, servers))
            probes.append(self._run_probe(f"the replica set [{names}]", client, address))
        file_indexes = range(0, layout.file_count, -(-layout.file_count // _MAX_PROBED_FILE_COUNT))
        addresses = {*failed_addresses, *(make_address(index, 0) for index in file_indexes)}
        for client, address in zip(itertools.cycle(clients), sorted(addresses)):
            probes.append(self._rewrite_block(client, address))
        return ProbeEvidence(
            replica_set_count=len(set_addresses),
            route_count=len(clients),
            failures=[failure for failure in await gather_results(probes) if failure],
        )

    async def _rewrite_block(self, client: int, address: int) -> str:
        failure = await self._run_probe(self._describe_block(address), client, address)
        return "" if self._spec.scenario.waivers else failure  # the block may have a waived finding

    async def _run_probe(self, subject: str, client: int, address: int) -> str:
        """Return a description of a wrong reply, or an empty string."""
        while True:
            try:
                async with self._block_locks[address], self._slots:
                    is_correct = await self._write_and_read(client, address)
                break
            except _AccessError as error:
                self.errors[subject] = str(error)
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
        self.errors.pop(subject, None)
        self.completed_count += 1
        if is_correct:
            return ""
        return (
            f"the closing probe of {subject} read wrong content in {self._describe_block(address)}"
        )

    async def _write_and_read(self, client: int, address: int) -> bool:
        if split_address(address)[0] == self._spec.layout.file_count:
            stamp, legal_stamps = make_stamp(WRITER_LIMIT - 1, next(self._sequences)), []
            self._unknown_stamps.add(stamp)
        else:
            states = await self._history.get_block_states(np.array([address], np.int64))
            stamp, legal_stamps = (
                await self._access_block(Probe(client, address)),
                states.get_stamps(0),
            )
            if stamp not in legal_stamps:
                return False
        await self._access_block(Probe(client, address, stamp))
        self._unknown_stamps.discard(stamp)
        content = await self._access_block(Probe(client, address))
        return content in (stamp, *legal_stamps, *self._unknown_stamps)

    async def _access_block(self, probe: Probe) -> int:
        name = ProcessKind.BULK.get_name(self._get_host(probe.client_index))
        timeout = self._spec.scenario.workload.operation_timeout + _CALL_MARGIN_SECONDS
        request = "a read of" if probe.stamp is None else "a write to"
        request += f" {self._describe_block(probe.address)}"
        try:
            content = await call_any(self._network, [name], ACCESS_PROBE, probe, timeout, 0)
        except (ConfigurationError, RpcError) as error:
            raise _AccessError(f"{request} failed: {error}") from error
        if content == UNREADABLE:
            raise _AccessError(f"{request} failed")
        return content

    def _describe_block(self, address: int) -> str:
        file_index, block = split_address(address)
        return f"{self._spec.layout.get_path(file_index)}, block {block}"

    def _get_host(self, client: int) -> int:
        return client % self._spec.get_node_count("client")

    def _get_server_name(self, index: int) -> str:
        names = self._spec.server_names
        return names[index] if index < len(names) else f"joined server {index}"
