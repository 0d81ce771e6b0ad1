"""Load generators for the journal benchmark. Each runs in a process of its own."""

import asyncio
import gc
import time
from dataclasses import dataclass, field
from functools import partial
from urllib.parse import urlsplit

import numpy as np
import uvloop

from benchmarks.support.bare_server import BareClientConnection
from benchmarks.support.etcd_grpc import EtcdPutConnection
from stamphunt.journal.client import JournalClient
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from tests.support.journal_cluster import load_cluster_file
from tests.support.nodes import create_context

REQUEST_RECORDS = 64
POOL_RECORDS = 1 << 20


@dataclass
class LoadResult:
    waits: list = field(default_factory=list)  # seconds, from the scheduled start
    receipts: list = field(default_factory=list)  # shard, position, index in the pool, count
    cpu_seconds: float = 0.0


def create_records(seed, count=POOL_RECORDS):
    """The standard mix late in a run: 5,000 writers, Zipf 0.99 over 256 files of 8 TiB."""
    random = np.random.default_rng(seed)
    size = count // 2
    ranks = (1 + random.random(size) * (2 ** (39 * 0.01) - 1)) ** 100
    scattered = (ranks.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(25)).view(
        "i8"
    )
    writers = random.integers(16, 5016, size)
    order = np.argsort(writers, kind="stable")
    steps = np.empty(size, np.int64)
    steps[order] = np.arange(size) - np.searchsorted(writers[order], writers[order])
    sequences = random.integers(1_000_000, 2_000_000, 5016)[writers] + 3 * steps
    is_read = random.random(size) < 0.5
    begins = np.zeros(size, RECORD_DTYPE)
    begins["address"] = (scattered >> 31) << FILE_SHIFT | scattered & (1 << 31) - 1
    begins["operation"] = writers << 40 | sequences
    begins["number"] = sequences * 2 // 3
    begins["count"] = 1
    begins["kind"] = np.where(is_read, RecordKind.READ_BEGIN, RecordKind.WRITE_INTENT)
    ends = begins.copy()
    ends["number"] += 1
    ends["kind"] += 1
    ends["content"] = np.where(is_read, random.permutation(begins["operation"]), 0)
    times = np.concatenate([np.arange(size), np.arange(size) + random.exponential(100, size)])
    return np.concatenate([begins, ends])[np.argsort(times)]


def run_generator(generate_load, *arguments):
    gc.disable()  # collections over the growing receipts would count as waits
    return uvloop.run(generate_load(*arguments))


async def saturate_journal(directory, seed, client_count, barrier, seconds):
    """Each client keeps one request in flight."""
    spec, clients = await _connect_clients(directory, client_count)

    def send_request(client_index, records):
        shard = (seed + client_index) % spec.layout.shard_count
        return shard, clients[client_index].append(shard, records)

    return await _run_closed_loop(send_request, seed, client_count, barrier, seconds)


async def saturate_etcd(url, seed, client_count, barrier, seconds):
    loop, address = asyncio.get_running_loop(), urlsplit(url)
    connections = [
        (await loop.create_connection(EtcdPutConnection, address.hostname, address.port))[1]
        for _ in range(client_count)
    ]
    counters = [0] * client_count

    def send_request(client_index, records):
        counters[client_index] += 1
        key = b"log/%d/%03d/%09d" % (seed, client_index, counters[client_index])
        return 0, connections[client_index].put(key, records.tobytes())

    return await _run_closed_loop(send_request, seed, client_count, barrier, seconds)


async def saturate_bare_servers(addresses, seed, client_count, barrier, seconds):
    connect = partial(asyncio.get_running_loop().create_connection, BareClientConnection)
    connections = [
        (await connect(*addresses[(seed + index) % len(addresses)]))[1]
        for index in range(client_count)
    ]

    def send_request(client_index, records):
        return 0, connections[client_index].send_request(records.tobytes())

    return await _run_closed_loop(send_request, seed, client_count, barrier, seconds)


async def pace_journal(directory, rate, seed, client_count, barrier, seconds):
    """Append single records at `rate` per second, through random clients to random shards."""
    spec, clients = await _connect_clients(directory, client_count)
    pool, result = create_records(seed), LoadResult()
    random = np.random.default_rng(seed)
    count = int(rate * seconds)
    client_indexes = random.integers(client_count, size=count).tolist()
    shards = random.integers(spec.layout.shard_count, size=count).tolist()

    def note_reply(index, future):
        result.waits.append(time.monotonic() - start_at - index / rate)
        result.receipts.append((shards[index], future.result(), index, 1))

    start_at, started_cpu = await _wait_for_start(barrier)
    sent_count = 0
    while len(result.waits) < count:
        due_count = min(count, int((time.monotonic() - start_at) * rate))
        for index in range(sent_count, due_count):
            future = clients[client_indexes[index]].append(shards[index], pool[index : index + 1])
            future.add_done_callback(partial(note_reply, index))
        sent_count = max(sent_count, due_count)
        await asyncio.sleep(0.001)
    result.cpu_seconds = time.process_time() - started_cpu
    return result


async def _connect_clients(directory, client_count):
    spec, _, _ = load_cluster_file(directory)
    clients = [
        JournalClient(create_context(spec, "relay-0", directory)) for _ in range(client_count)
    ]
    shards = range(spec.layout.shard_count)
    await asyncio.gather(*(client.read(shard, 0, 0) for client in clients for shard in shards))
    return spec, clients


async def _wait_for_start(barrier):
    """Return the time and the CPU time at which all generators were ready."""
    await asyncio.to_thread(barrier.wait)
    return time.monotonic(), time.process_time()


async def _run_closed_loop(send_request, seed, client_count, barrier, seconds):
    pool, result = create_records(seed), LoadResult()
    next_index = 0

    async def run_client(client_index):
        nonlocal next_index
        while (sent_at := time.monotonic()) < start_at + seconds:
            index, next_index = next_index, (next_index + REQUEST_RECORDS) % POOL_RECORDS
            shard, future = send_request(client_index, pool[index : index + REQUEST_RECORDS])
            result.receipts.append((shard, await future, index, REQUEST_RECORDS))
            result.waits.append(time.monotonic() - sent_at)

    start_at, started_cpu = await _wait_for_start(barrier)
    await asyncio.gather(*map(run_client, range(client_count)))
    result.cpu_seconds = time.process_time() - started_cpu
    return result
