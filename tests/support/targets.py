"""An adapter with its services, client hosts and scanners, all on the running event loop."""

import asyncio
import contextlib
import itertools

import numpy as np
from msgspec import structs

from stamphunt.model.scenario import KIB, MIB, Scenario, TargetSettings, WorkloadSettings
from stamphunt.targets.control import TargetControl, serve_replica_probe, serve_target_control
from stamphunt.targets.protocol import IoBatch, allocate_buffer
from stamphunt.targets.registry import load_adapter
from tests.support.nodes import create_context, create_spec, start_metadata_store

BLOCK_SIZE = 4 * KIB

_sequences = itertools.count(1)


def create_target_spec(adapter_name, options, heal_window=1.0, **workload_keys):
    workload = WorkloadSettings(**{"file_count": 12, "file_size": MIB, **workload_keys})
    scenario = Scenario(
        target=TargetSettings(adapter=adapter_name, options=options), workload=workload
    )
    adapter = load_adapter(adapter_name)
    servers = adapter.get_server_names(scenario)
    counts = {"server": len(servers), "client": workload.host_count}
    kinds = [("bulk", "client"), ("scanner", "server")]
    kinds += [(service.name, service.role) for service in adapter.services]
    names = [f"{kind}-{index}" for kind, role in kinds for index in range(counts[role])]
    contract = structs.replace(adapter.get_contract(scenario), heal_window=heal_window)
    return structs.replace(create_spec(names, scenario, contract), server_names=servers)


class TargetRig:
    def __init__(self, spec, directory):
        self.spec = spec
        self.coordinator = create_context(spec, "coordinator-0", directory)
        self.control = TargetControl(self.coordinator)
        self.targets = {}  # by process name


@contextlib.asynccontextmanager
async def start_target_rig(spec, directory):
    adapter = load_adapter(spec.scenario.target.adapter)
    services = {service.name: service for service in adapter.services}
    harness = TargetRig(spec, directory)
    networks, tasks = [start_metadata_store(spec, directory), harness.coordinator.network], []
    for name in spec.endpoints:
        kind, _, index = name.rpartition("-")
        if kind == "metadata":
            continue
        role = services[kind].role if kind in services else "client" if kind == "bulk" else "server"
        context = create_context(spec, name, directory, f"nodes/{role}-{index}")
        networks.append(context.network)
        if kind in services:
            tasks.append(asyncio.create_task(services[kind].run(context)))
            await asyncio.sleep(0)
        else:
            target = harness.targets[name] = adapter(context)
            (serve_target_control if kind == "bulk" else serve_replica_probe)(context, target)
        context.network.listen(name)
    try:
        yield harness
    finally:
        for task in tasks:
            task.cancel()
        for network in networks:
            network.close()


def create_batch(requests):
    """A request is (address, bytes) for a write, or (address, block count) for a read."""
    counts = [item if isinstance(item, int) else len(item) // BLOCK_SIZE for _, item in requests]
    offsets = np.cumsum([0, *counts])
    buffer = allocate_buffer(sum(counts) * BLOCK_SIZE)
    buffer[:] = 0xEE
    for (_, item), first in zip(requests, offsets * BLOCK_SIZE, strict=False):
        if isinstance(item, bytes):
            buffer[first : first + len(item)] = np.frombuffer(item, np.uint8)
    return IoBatch(
        addresses=np.array([address for address, _ in requests], np.int64),
        offsets=offsets,
        is_write=np.array([isinstance(item, bytes) for _, item in requests]),
        sequences=np.array([next(_sequences) for _ in requests], np.int64),
        buffer=buffer,
        statuses=np.zeros(sum(counts), np.uint8),
        served_by=np.full(len(requests), -1, np.int64),
    )


async def run_requests(session, *requests):
    """Return the batch once each request has been reported, and check that none is repeated."""
    batch, reported, done = create_batch(requests), [], asyncio.Event()

    def record_completion(indexes):
        reported.extend(indexes.tolist())
        if len(reported) >= len(requests):
            done.set()

    session.submit(batch, record_completion)
    await done.wait()
    await asyncio.sleep(0)
    assert sorted(reported) == list(range(len(requests)))
    return batch
