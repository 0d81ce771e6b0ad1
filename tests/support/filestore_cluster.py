"""Runs the reference store as real processes, with every connection through a stallable proxy."""

import asyncio
import contextlib
import json
import logging
import multiprocessing
import os
import shutil
import signal

import numpy as np
import uvloop
from msgspec import structs

from stamphunt.filestore.membership import MembershipTable
from stamphunt.filestore.plan_store import PlanStore
from stamphunt.filestore.topology import GroupTopology
from stamphunt.model.layout import split_address
from stamphunt.model.run import Endpoint
from stamphunt.model.scenario import KIB, Scenario, TargetSettings, WorkloadSettings
from stamphunt.runtime.disk import QUOTA_FILE
from stamphunt.runtime.disk_faults import lose_power, stall_syncs
from stamphunt.targets.protocol import BlockStatus, IoBatch, allocate_buffer
from stamphunt.targets.reference import ReferenceTarget
from tests.support.nodes import (
    METADATA_OWNER,
    create_context,
    create_spec,
    start_metadata_store,
    wait_until,
)

GATEWAYS = ["gateway-0", "gateway-1"]
_PROCESSES = multiprocessing.get_context("forkserver")
_PROCESSES.set_forkserver_preload(["stamphunt.targets.reference", "stamphunt.metadata.remote"])


def run_service(spec, name, directory, volatile):
    log_format = "%(asctime)s %(message)s"
    logging.basicConfig(filename=directory / f"{name}.log", level=logging.INFO, format=log_format)
    service = next(s for s in ReferenceTarget.services if name.startswith(s.name))

    async def serve():
        context = create_context(spec, name, directory, volatile=volatile)
        asyncio.get_running_loop().call_soon(context.network.listen, name)
        await service.run(context)

    uvloop.run(serve())


class StoreCluster:
    """Use as `async with`. With `volatile`, every kill is a power loss."""

    def __init__(
        self,
        directory,
        server_count=3,
        block_size=4 * KIB,
        file_size=512 * KIB,
        bugs=None,
        volatile=False,
        use_proxies=False,
        chunk_size=64 * KIB,
        repairs_corruption=False,
        **options,
    ):
        options |= {"server_count": server_count, "chunk_size": chunk_size, "bugs": bugs or {}}
        scenario = Scenario(
            block_size=block_size,
            target=TargetSettings(options=options),
            workload=WorkloadSettings(file_count=2, file_size=file_size),
        )
        self.directory = directory
        self.servers = ReferenceTarget.get_server_names(scenario)
        contract = ReferenceTarget.get_contract(scenario)
        if repairs_corruption:
            contract = structs.replace(contract, repairs_corruption=True, heal_window=3.0)
        self.spec = create_spec(self.servers + GATEWAYS, scenario, contract, len(self.servers))
        self.layout = self.spec.layout
        self.processes = {}
        self._volatile = volatile
        self._use_proxies = use_proxies
        self._specs = dict.fromkeys(self.servers + GATEWAYS, self.spec)
        self._stalled_links = set()
        self._proxies = []

    async def __aenter__(self):
        self._metadata_network = start_metadata_store(self.spec, self.directory)
        if self._use_proxies:
            for name in self._specs:
                endpoints = dict(self.spec.endpoints)
                for peer in {METADATA_OWNER, *self.servers} - {name}:
                    endpoints[peer] = await self._start_proxy(name, peer)
                self._specs[name] = structs.replace(self.spec, endpoints=endpoints)
        self.context = create_context(self.spec, "bulk-0", self.directory)
        self.target = ReferenceTarget(self.context)
        self.placement = await self.target.get_placement()
        for name in self._specs:
            self.start(name)
        await self.target.create_files()
        return self

    async def __aexit__(self, *_):
        crashed = [name for name, process in self.processes.items() if not process.is_alive()]
        for name in list(self.processes):
            self.kill(name)
        self.context.network.close()
        self._metadata_network.close()
        self._stalled_links.clear()
        for proxy in self._proxies:
            proxy.close()
        assert not crashed

    def start(self, name):
        arguments = self._specs[name], name, self.directory, self._volatile
        self.processes[name] = _PROCESSES.Process(target=run_service, args=arguments, daemon=True)
        self.processes[name].start()

    def kill(self, name):
        process = self.processes.pop(name)
        if self._volatile:
            stall_syncs(self.directory / name)
        process.kill()
        process.join()
        assert process.exitcode == -signal.SIGKILL, f"{name} had crashed"
        if self._volatile:
            lose_power(self.directory / name, process.pid)

    def wipe(self, name):
        shutil.rmtree(self.directory / name, ignore_errors=True)

    @contextlib.contextmanager
    def stop(self, *names):
        for name in names:
            self.kill(name)
        try:
            yield
        finally:
            for name in names:
                self.start(name)

    @contextlib.contextmanager
    def pause(self, name):
        process = self.processes[name]
        os.kill(process.pid, signal.SIGSTOP)
        try:
            yield
        finally:
            if process.is_alive():
                os.kill(process.pid, signal.SIGCONT)

    @contextlib.contextmanager
    def fill_disk(self, name):
        path = self.directory / name / QUOTA_FILE
        path.parent.mkdir(exist_ok=True)
        path.touch()
        try:
            yield
        finally:
            path.unlink(missing_ok=True)

    @contextlib.contextmanager
    def stall(self, links):
        """Hold back the bytes of each (sender, receiver), and deliver them afterwards."""
        links = set(links) - self._stalled_links
        self._stalled_links |= links
        try:
            yield
        finally:
            self._stalled_links -= links

    async def get_memberships(self):
        table = MembershipTable(self.context.metadata, GroupTopology(self.spec))
        return await table.load_memberships()

    async def wait_for_moves(self):
        """Wait until every group is on its planned servers, and update `placement`."""
        plans = PlanStore(self.context, GroupTopology(self.spec))
        await plans._load_plan()

        async def check_groups():
            groups = zip(await self.get_memberships(), plans.plan.groups, strict=True)
            return all(set(m.list_participants()) == set(planned) for m, planned in groups)

        await wait_until(check_groups)
        self.placement = await self.target.get_placement()

    async def wait_for_in_sync(self, predicate):
        """Wait until `predicate` holds for every group's in-sync set."""

        async def check_groups():
            return all(predicate(m.in_sync) for m in await self.get_memberships())

        await wait_until(check_groups)

    def read_injections(self):
        return list(map(json.loads, ReferenceTarget.read_injections(self.directory).splitlines()))

    def get_replica_path(self, server_index, file_index):
        return self.directory / f"server-{server_index}/files" / self.layout.get_path(file_index)

    def read_replicas(self, address):
        """Return the block's stored bytes on each of its servers. None is a missing file."""
        file_index, block = split_address(address)
        contents = []
        for server_index in self.placement.get_servers(address):
            try:
                with self.get_replica_path(server_index, file_index).open("rb", 0) as stream:
                    size = self.layout.block_size
                    contents.append(os.pread(stream.fileno(), size, block * size))
            except FileNotFoundError:
                contents.append(None)
        return contents

    async def execute(self, session, address, block_count, data=None, sequence=0):
        """Write `data`, or read if it is None. Return the completed batch."""
        batch = IoBatch(
            addresses=np.array([address]),
            offsets=np.array([0, block_count]),
            is_write=np.array([data is not None]),
            sequences=np.array([sequence]),
            buffer=allocate_buffer(block_count * self.layout.block_size),
            statuses=np.zeros(block_count, np.uint8),
            served_by=np.array([-1]),
        )
        if data is not None:
            batch.buffer[:] = np.frombuffer(data, np.uint8)
        is_complete = asyncio.Event()
        session.submit(batch, lambda _: is_complete.set())
        await is_complete.wait()
        return batch

    async def write_until_acknowledged(self, session, address, data, sequence=0):
        async def try_write():
            block_count = len(data) // self.layout.block_size
            batch = await self.execute(session, address, block_count, data, sequence)
            return (batch.statuses == BlockStatus.OK).all()

        await wait_until(try_write)

    async def read_until_successful(self, session, address, block_count):
        async def try_read():
            batch = await self.execute(session, address, block_count)
            return (batch.statuses == BlockStatus.OK).all() and batch.buffer.tobytes()

        return await wait_until(try_read)

    async def _start_proxy(self, source, destination):
        async def forward(reader, writer, link):
            with contextlib.closing(writer), contextlib.suppress(OSError, RuntimeError):
                while True:
                    data = await reader.read(1 << 20)
                    while link in self._stalled_links:
                        await asyncio.sleep(0.02)
                    if not data:
                        return
                    writer.write(data)

        async def serve_connection(reader, writer):
            with (
                contextlib.closing(writer),
                contextlib.suppress(OSError, asyncio.CancelledError),
            ):
                peer_reader, peer_writer = await asyncio.open_connection(host, endpoint.port)
                await asyncio.gather(
                    forward(reader, peer_writer, (source, destination)),
                    forward(peer_reader, writer, (destination, source)),
                )

        endpoint = self.spec.endpoints[destination]
        host = endpoint.host
        self._proxies.append(await asyncio.start_server(serve_connection, host, 0))
        return Endpoint(host, self._proxies[-1].sockets[0].getsockname()[1])
