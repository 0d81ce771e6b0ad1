"""The reference store without the checker: `python -m benchmarks.filestore [--json]`.

Measures failover, heal, idle cost, and the CPU time per request at the light load that each of 400
servers has. `benchmarks.whole_run reference` measures its throughput.
"""

import argparse
import asyncio
import json
import os
import statistics
import tempfile
import time
from pathlib import Path
from random import Random

import psutil
import uvloop

from stamphunt.model.scenario import MIB
from tests.support.filestore_cluster import StoreCluster
from tests.support.nodes import wait_until

FILE_SIZE = 128 * MIB
IDLE_SECONDS = 10
LOAD_SECONDS = 10
WRITES_PER_SERVER_SECOND = 50


def measure_sync_seconds(directory, size):
    """The disk's limit: one sequential write of `size` bytes with fdatasync."""
    data = os.urandom(size)
    with (directory / "raw").open("wb", 0) as stream:
        start = time.monotonic()
        stream.write(data)
        os.fdatasync(stream.fileno())
        return time.monotonic() - start


async def measure_failover(cluster, session, inject_fault):
    """Return the seconds from a fault of the primary to the next acknowledged write."""

    async def is_preferred_primary_serving():
        return (await cluster.execute(session, 0, 1)).served_by[0] == 0

    await wait_until(is_preferred_primary_serving)
    await asyncio.sleep(6)  # the failure detectors return to their shortest timeout
    data = os.urandom(cluster.layout.block_size)
    with inject_fault("server-0"):
        start = time.monotonic()
        await cluster.write_until_acknowledged(session, 0, data)
        seconds = time.monotonic() - start
    assert await cluster.read_until_successful(session, 0, 1) == data
    return seconds


async def measure_recovery(directory):
    async with StoreCluster(directory, file_size=FILE_SIZE, chunk_size=MIB) as cluster:
        session = await cluster.target.open_session(0, 2)
        results = {}
        for name, inject_fault in ("kill", cluster.stop), ("pause", cluster.pause):
            seconds = [await measure_failover(cluster, session, inject_fault) for _ in range(3)]
            results[f"failover_after_{name}_seconds"] = statistics.median(seconds)
        data = os.urandom(FILE_SIZE)
        await cluster.write_until_acknowledged(session, 0, data)
        with cluster.stop("server-1"):
            await cluster.wait_for_in_sync(lambda in_sync: 1 not in in_sync)
            cluster.wipe("server-1")
        start = time.monotonic()
        await cluster.wait_for_in_sync(lambda in_sync: 1 in in_sync)
        results["heal_after_wipe_mib_per_second"] = FILE_SIZE / MIB / (time.monotonic() - start)
        assert cluster.get_replica_path(1, 0).read_bytes() == data
    raw_seconds = measure_sync_seconds(directory, FILE_SIZE)
    return results | {"raw_disk_mib_per_second": FILE_SIZE / MIB / raw_seconds}


async def measure_idle_cost(directory, server_count):
    start = time.monotonic()
    async with StoreCluster(directory, server_count=server_count) as cluster:
        startup_seconds = time.monotonic() - start
        processes = [psutil.Process(process.pid) for process in cluster.processes.values()]

        def get_cpu_seconds():
            return sum(sum(process.cpu_times()[:2]) for process in processes)

        await asyncio.sleep(5)
        before = get_cpu_seconds()
        await asyncio.sleep(IDLE_SECONDS)
        return {
            "server_count": server_count,
            "startup_seconds": startup_seconds,
            "idle_cores": (get_cpu_seconds() - before) / IDLE_SECONDS,
        }


async def measure_request_cost(directory, server_count=10):
    """Single-block writes, half of them to new blocks, each with one later read."""
    async with StoreCluster(
        directory, server_count=server_count, file_size=1 << 40, chunk_size=MIB
    ) as cluster:
        processes = {name: psutil.Process(item.pid) for name, item in cluster.processes.items()}
        client_count = 4 * server_count
        request_rate = 2 * WRITES_PER_SERVER_SECOND * server_count / client_count

        def get_cpu_seconds(kind):
            return sum(sum(p.cpu_times()[:2]) for name, p in processes.items() if kind in name)

        async def run_client(index):
            session, random = await cluster.target.open_session(index, 2 + index), Random(index)
            addresses = []
            while time.monotonic() < end_time:
                address = random.randrange(cluster.layout.file_blocks // client_count)
                address = address * client_count + index
                if addresses and random.random() < 0.5:
                    address = random.choice(addresses)
                addresses.append(address)
                data = random.randbytes(cluster.layout.block_size)
                await asyncio.sleep(random.expovariate(request_rate))
                await cluster.write_until_acknowledged(session, address, data)
                await asyncio.sleep(random.expovariate(request_rate))
                assert await cluster.read_until_successful(session, address, 1) == data
            return len(addresses)

        await asyncio.sleep(1)
        before = {kind: get_cpu_seconds(kind) for kind in ("server", "gateway")}
        end_time = time.monotonic() + LOAD_SECONDS
        write_count = sum(await asyncio.gather(*map(run_client, range(client_count))))
        return {
            f"{kind}_cpu_ms_per_write_and_read": 1e3 * (get_cpu_seconds(kind) - cpu) / write_count
            for kind, cpu in before.items()
        }


def main():
    measurements = {
        "recovery": measure_recovery,
        "idle": lambda directory: measure_idle_cost(directory, arguments.server_count),
        "requests": measure_request_cost,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=measurements)
    parser.add_argument("--server-count", type=int, default=400, help="for the idle cost")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    results = {}
    for name in [arguments.only] if arguments.only else measurements:
        with tempfile.TemporaryDirectory() as directory:
            results |= uvloop.run(measurements[name](Path(directory)))
    lines = (f"{key:40} {value:.3g}" for key, value in results.items())
    print(json.dumps(results) if arguments.json else "\n".join(lines))


if __name__ == "__main__":
    main()
