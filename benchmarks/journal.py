"""The journal beside a three-member etcd and raw fdatasync: python -m benchmarks.journal [--json].

Every confirmed append is read back and compared. CPU time includes the load generators.
The servers and the generators share `--cores` cores.
"""

import argparse
import asyncio
import base64
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil
import uvloop
from etcd3gw.client import Etcd3Client

from benchmarks.support import bare_server, journal_load
from stamphunt.journal.chunk_store import DIRECTORY
from stamphunt.journal.chunks import ChunkReader
from stamphunt.journal.client import JournalClient
from stamphunt.journal.settings import Settings
from stamphunt.metadata.etcd import EtcdStore
from stamphunt.metadata.retry import retry_until_available
from tests.support.etcd import EtcdCluster
from tests.support.journal_cluster import JournalCluster

CONNECTION_COUNT = 200
GENERATOR_COUNT = 2
# 20,000 block writes and 20,000 reads per second, with two records each.
PACED_RECORDS_PER_SECOND = 80_000
SETUP_TIMEOUT_SECONDS = 60


def measure_fdatasync(directory, seconds):
    descriptor = os.open(directory / "raw", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, bytes(8 << 20))
    os.fsync(descriptor)
    waits, deadline = [], time.monotonic() + min(seconds, 2)
    while (started_at := time.monotonic()) < deadline:
        os.pwrite(descriptor, os.urandom(4096), len(waits) % 2048 * 4096)
        os.fdatasync(descriptor)
        waits.append(time.monotonic() - started_at)
    os.close(descriptor)
    return summarize_waits(waits)


def summarize_waits(waits):
    values = np.percentile(waits, [50, 99, 100]) * 1000
    return dict(zip(["p50_ms", "p99_ms", "max_ms"], values.round(2).tolist(), strict=True))


async def apply_load(generate_load, servers, seconds, client_count, generator_count, fault=None):
    """Return the figures, and each generator's result."""
    loop = asyncio.get_running_loop()
    processes = [psutil.Process(server.pid) for server in servers]
    context = multiprocessing.get_context("spawn")
    run = partial(journal_load.run_generator, generate_load)
    with context.Manager() as manager, ProcessPoolExecutor(generator_count, context) as executor:
        barrier = manager.Barrier(generator_count + 1, timeout=SETUP_TIMEOUT_SECONDS)
        arguments = client_count // generator_count, barrier, seconds
        generators = [
            loop.run_in_executor(executor, run, seed, *arguments) for seed in range(generator_count)
        ]
        await asyncio.to_thread(barrier.wait)
        server_cpu = -sum(sum(process.cpu_times()[:2]) for process in processes)
        if fault:
            await asyncio.sleep(seconds / 3)
            await fault()
        results = await asyncio.gather(*generators)
    figures = summarize_waits([wait for result in results for wait in result.waits])
    record_count = sum(receipt[3] for result in results for receipt in result.receipts)
    figures["records_per_second"] = round(record_count / seconds)
    if not fault:
        server_cpu += sum(sum(process.cpu_times()[:2]) for process in processes)
        cpu_seconds = server_cpu + sum(result.cpu_seconds for result in results)
        figures["records_per_cpu_second"] = round(record_count / cpu_seconds)
        figures["server_cores"] = round(server_cpu / seconds, 2)
        figures["server_mib"] = max(process.memory_info().rss for process in processes) >> 20
    return figures, results


async def verify_receipts(cluster, results):
    client = JournalClient(cluster.context)
    pools = [journal_load.create_records(seed) for seed in range(len(results))]
    for shard in cluster.indexes:
        parts, position = [], 0
        while len(records := (await client.read(shard, position, 1 << 18)).records):
            parts.append(records.tobytes())
            position += len(records)
        log = b"".join(parts)
        for pool, result in zip(pools, results, strict=True):
            for receipt_shard, position, index, count in result.receipts:
                if receipt_shard == shard:
                    expected = pool[index : index + count].tobytes()
                    assert log.startswith(expected, position * pool.itemsize), (shard, position)
    client.close()


def measure_stored_size(cluster):
    byte_count = record_count = 0
    root = cluster.get_directory(2) / "journal"
    for path in (root / DIRECTORY).glob("*/*[0-9]"):
        content = path.read_bytes()
        label = f"{cluster.spec.layout.run_id}/{path.relative_to(root)}"
        chunk = ChunkReader(
            label, lambda at, size, data=content: data[at : at + size], len(content)
        )
        byte_count += len(content)
        record_count += chunk.record_count
    return round(byte_count / record_count, 2) if record_count else None


async def measure_journal(directory, seconds, relay_count=None, fault_signal=None):
    """Saturate the journal, or with `relay_count`, pace it."""
    async with JournalCluster(directory, settings=Settings(), volatile=False) as cluster:
        await cluster.wait_until_balanced()

        async def signal_node():
            cluster.processes[0].send_signal(fault_signal)

        if relay_count:
            generator_count = min(relay_count, 4)
            rate = PACED_RECORDS_PER_SECOND / generator_count
            load = partial(journal_load.pace_journal, directory, rate)
        else:
            generator_count = GENERATOR_COUNT
            load = partial(journal_load.saturate_journal, directory)
        figures, results = await apply_load(
            load,
            cluster.processes.values(),
            seconds,
            relay_count or CONNECTION_COUNT,
            generator_count,
            signal_node if fault_signal else None,
        )
        await verify_receipts(cluster, results)
        return figures | {"bytes_per_record": measure_stored_size(cluster)}


async def measure_etcd(directory, seconds):
    etcd = EtcdCluster(directory)
    etcd.start()
    store = EtcdStore(etcd.urls, "", None)
    try:
        await retry_until_available(lambda: store.put("ready", b""))
        url = etcd.urls[etcd.find_leader()]
        figures, results = await apply_load(
            partial(journal_load.saturate_etcd, url),
            etcd.members.values(),
            seconds,
            CONNECTION_COUNT,
            GENERATOR_COUNT,
        )
        client = Etcd3Client(etcd.host, urlsplit(url).port, api_path="/v3/")
        client.session.trust_env = False
        key, range_end = (base64.b64encode(key).decode() for key in (b"log/", b"log0"))
        request = {"key": key, "range_end": range_end, "count_only": True}
        key_count = int(client.post(client.get_url("/kv/range"), json=request)["count"])
        assert key_count == sum(len(result.receipts) for result in results)
        return figures
    finally:
        store.close()
        etcd.kill()


async def measure_bare_servers(_, seconds):
    with ExitStack() as stack:
        addresses, servers = [], []
        for _ in range(3):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            command = [sys.executable, bare_server.__file__, str(listener.fileno())]
            addresses.append(listener.getsockname())
            servers.append(subprocess.Popen(command, pass_fds=[listener.fileno()]))
            stack.enter_context(servers[-1])
            stack.callback(servers[-1].kill)
        load = partial(journal_load.saturate_bare_servers, addresses)
        figures, _ = await apply_load(load, servers, seconds, CONNECTION_COUNT, GENERATOR_COUNT)
        return figures


CASES = {
    "fdatasync": lambda directory, seconds: asyncio.to_thread(
        measure_fdatasync, directory, seconds
    ),
    "bare": measure_bare_servers,
    "etcd": measure_etcd,
    "peak": measure_journal,
    "paced_4_relays": partial(measure_journal, relay_count=4),
    "paced_200_relays": partial(measure_journal, relay_count=200),
    "peak_kill": partial(measure_journal, fault_signal=signal.SIGKILL),
    "peak_pause": partial(measure_journal, fault_signal=signal.SIGSTOP),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true")
    parser.add_argument("--seconds", type=float, default=5.0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--directory", help="on the disk to measure; default: TMPDIR")
    parser.add_argument("--cores", type=int, default=5)
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    results = {name: [] for name in options.cases}
    for _ in range(options.repeats):
        for name, runs in results.items():
            with tempfile.TemporaryDirectory(dir=options.directory) as directory:
                runs.append(uvloop.run(CASES[name](Path(directory), options.seconds)))
            if not options.json:
                figures = " ".join(f"{key}={value}" for key, value in runs[-1].items())
                print(f"{name:17}{figures}", flush=True)
    if options.json:
        print(json.dumps(results))


if __name__ == "__main__":
    main()
