"""Run descriptions and node contexts for tests that start only some of a run's processes."""

import asyncio
import inspect
import secrets
import time

from stamphunt.metadata.remote import RemoteStore, serve_metadata
from stamphunt.metadata.sqlite import SqliteStore
from stamphunt.model.layout import Layout
from stamphunt.model.run import Endpoint, RunSpec
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import Disk
from stamphunt.transport.credentials import Credentials
from stamphunt.transport.network import Network

CREDENTIALS = Credentials(b"test token")
METADATA_OWNER = "metadata-0"


def create_loopback_address():
    return "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))


def create_spec(process_names, scenario=None, contract=None, server_count=0):
    """Describe a run whose processes listen on a random loopback address."""
    scenario = scenario or Scenario()
    workload = scenario.workload
    host = create_loopback_address()
    file_blocks = workload.file_size // scenario.block_size
    return RunSpec(
        scenario=scenario,
        layout=Layout(
            run_id=secrets.randbits(63),
            block_size=scenario.block_size,
            file_count=workload.file_count,
            file_blocks=file_blocks,
            prefill_blocks=int(file_blocks * workload.prefill_fraction),
            region_blocks=scenario.checker.region_size // scenario.block_size,
            shard_count=scenario.checker.shard_count or scenario.checker.node_count,
        ),
        contract=contract or Contract(heal_window=1.0, late_write_window=1.0),
        server_names=[f"server-{index}" for index in range(server_count)],
        endpoints={
            name: Endpoint(host, 7000 + 2 * index)
            for index, name in enumerate([METADATA_OWNER, *process_names])
        },
    )


def start_metadata_store(spec, directory):
    """Serve a SQLite store on the running event loop, and return its network."""
    network = Network(spec.endpoints, CREDENTIALS)
    serve_metadata(network, SqliteStore(directory / "metadata.sqlite"))
    network.listen(METADATA_OWNER)
    return network


def create_context(spec, name, directory, node_name=None, volatile=False):
    """Create the context of process `name`, with its data in `directory / node_name`."""
    data_directory = directory / (node_name or name)
    data_directory.mkdir(parents=True, exist_ok=True)
    network = Network(spec.endpoints, CREDENTIALS)
    return NodeContext(
        spec=spec,
        name=name,
        index=int(name.rpartition("-")[2]),
        network=network,
        metadata=RemoteStore(network, METADATA_OWNER),
        disk=Disk(data_directory, volatile),
        machine_directory=directory,
    )


async def wait_until(predicate, timeout_seconds=60):
    """Poll `predicate`, which may be a coroutine function, and return its first true value."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        value = predicate()
        if value := (await value if inspect.isawaitable(value) else value):
            return value
        assert time.monotonic() < deadline, f"{predicate} was false for {timeout_seconds} s"
        await asyncio.sleep(0.02)
