"""Finds set-up errors that would otherwise appear as findings. It writes only to the probe file.

Each client and each server gets a constant number of requests, and all of them run concurrently.
"""

import asyncio
import itertools
import secrets
from typing import TypeVar

import numpy as np

from stamphunt.model.content import MISSING, UNREADABLE, WRITER_LIMIT, ZEROS, make_stamp
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import make_address, split_address
from stamphunt.model.placement import Placement
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets import control_protocol as protocol
from stamphunt.targets.control_protocol import Probe, Reply, call_any
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.method import Method, Request

T = TypeVar("T")

_TIMEOUT_SECONDS = 120.0
_VISIBILITY_ROUND_COUNT = 24  # a cache may hide only some writes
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
        await self._check_replicas(await self._call_client(0, protocol.GET_PLACEMENT, None))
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

    async def _check_replicas(self, placement: Placement) -> None:
        """Check one block per replica set: a stamp if the set has a part of the probe file."""
        file_count, units_per_file = self._layout.file_count, placement.units_per_file
        first_probe_unit = file_count * units_per_file
        table_size = len(placement.table)
        units = np.concatenate(
            [
                first_probe_unit + np.arange(min(units_per_file, table_size)),
                np.arange(min(first_probe_unit, table_size)),
            ]
        )
        _, firsts = np.unique(placement.table[units % table_size], return_index=True)
        checks: dict[int, tuple[int, int]] = {}
        for unit in units[np.sort(firsts)].tolist():
            file_index, number = divmod(unit, units_per_file)
            address = make_address(file_index, number * placement.unit_blocks)
            if servers := [item for item in placement.get_servers(address) if item not in checks]:
                is_probe = file_index == file_count
                expected = await self._write_probe(0, address) if is_probe else ZEROS
                checks.update(dict.fromkeys(servers, (address, expected)))
        await gather_results(self._check_replica(server, *checks[server]) for server in checks)

    async def _check_replica(self, server: int, address: int, expected: int) -> None:
        loop = asyncio.get_running_loop()
        # A store may acknowledge a write before its last replica has it.
        deadline = loop.time() + min(self._spec.contract.heal_window, _MAX_REPLICATION_SECONDS)
        name = ProcessKind.SCANNER.get_name(server)
        while (
            content := await self._call_process(name, protocol.READ_REPLICA, address)
        ) != expected:
            if loop.time() >= deadline:
                path = self._layout.get_path(split_address(address)[0])
                state = "is missing or short" if content == MISSING else "has other content"
                raise ConfigurationError(
                    f"the replica path of server {self._spec.server_names[server]} does not match "
                    f"the store: {path} was written through {self._descriptions[0]}, "
                    f"but {state} there"
                )
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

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
                f"{self._descriptions[probe.client_index]} failed; see the client host's log"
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
