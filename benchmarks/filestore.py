"""The reference store without the checker: `python -m benchmarks.filestore [--json]`.

Measures failover, heal and idle cost. `benchmarks.whole_run reference` measures its throughput.
"""

import argparse
import asyncio
import json
import os
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from stamphunt.model.scenario import MIB
from tests.support.filestore_cluster import StoreCluster
from tests.support.nodes import wait_until

FILE_SIZE = 128 * MIB
IDLE_SECONDS = 10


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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-count", type=int, default=400, help="for the idle cost")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as first, tempfile.TemporaryDirectory() as second:
        results = uvloop.run(measure_recovery(Path(first)))
        results |= uvloop.run(measure_idle_cost(Path(second), arguments.server_count))
    lines = (f"{key:40} {value:.3g}" for key, value in results.items())
    print(json.dumps(results) if arguments.json else "\n".join(lines))


if __name__ == "__main__":
    main()
