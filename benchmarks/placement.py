"""The cost of the placement index, at 400 servers and 65,536 replica sets.

With a store's name: the cost of locating its stored extents, from the coordinator. Run that as
`VOLUME_OPTIONS='features.shard on' examples/STORE/store.sh python -m benchmarks.placement STORE`.
"""

import argparse
import asyncio
import gc
import logging
import multiprocessing
import os
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
from msgspec import structs

from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import ScriptId
from stamphunt.model.placement import ExtentGeometry, LocatedExtent
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.scripted_files import FILE_OPERATIONS
from stamphunt.targets.control import serve_replica_probe, serve_target_control
from stamphunt.targets.placement_client import PlacementClient
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.codec import ENCODER
from stamphunt.workload.files.locations import locate_script
from tests.support.nodes import create_context, create_spec
from tests.support.real_stores import STORE_DIRECTORY, read_example
from tests.support.targets import create_target_spec

EXTENT_SIZES = {"gluster": 64 << 20, "moosefs": 64 << 20, "cephfs": 4 << 20}
FILE_COUNT, FILE_EXTENTS = 4, 25_600
SHARED_CHUNK_COUNT = 256
EXTENT_COUNT = 1 << 16


def measure_call(label, function):
    start = time.thread_time()
    result = function()
    print(f"{label}: {(time.thread_time() - start) * 1e3:.2f} ms")
    return result


def measure_index():
    generator = random.Random(1)
    layout = structs.replace(create_spec([]).layout, file_count=EXTENT_COUNT)
    sets = (tuple(sorted(generator.sample(range(400), 3))) for _ in range(EXTENT_COUNT))
    index, locations = PlacementIndex(layout), list(map(LocatedExtent, sets))
    index.reset(ExtentGeometry(layout.file_blocks, 1, EXTENT_COUNT), EXTENT_COUNT)
    measure_call("first result", lambda: index.update(range(EXTENT_COUNT), locations))
    measure_call("unchanged result", lambda: index.update(range(EXTENT_COUNT), locations))
    cursor = index.cursor
    measure_call("10 moves", lambda: index.update(range(10), locations[-10:]))
    delta = measure_call("their delta", lambda: ENCODER.encode(index.get_delta(cursor)))
    measure_call("peers of a server", lambda: index.get_peers(7))
    table = measure_call("whole table", lambda: ENCODER.encode(index.get_table()))
    print(f"delta: {len(delta):,} bytes; table: {len(table):,} bytes")


def serve_scanner(spec, index, directory):
    async def serve_forever():
        context = create_context(spec, f"scanner-{index}", directory)
        serve_replica_probe(context, load_adapter(spec.scenario.target.adapter)(context))
        context.network.listen(context.name)
        await asyncio.Event().wait()

    asyncio.run(serve_forever())


def store_extents(store_name, spec, extent_size):
    """Shards are generated on the bricks, chunks are written, and Ceph's map needs no objects."""
    for file_index in range(FILE_COUNT):
        path = STORE_DIRECTORY / "A" / spec.layout.get_path(file_index)
        if store_name == "gluster":
            gfid = os.getxattr(path, "glusterfs.gfid.string").rstrip(b"\0").decode()
            store_shards(spec.server_names, gfid)
        elif store_name == "moosefs":
            store_chunks(path, extent_size)


def store_shards(bricks, gfid):
    shard_mount = STORE_DIRECTORY / "shards/.shard"

    def store_shard(number):
        name = f"{gfid}.{number}"
        set_name = os.getxattr(shard_mount, f"dht.file.hashed-subvol.{name}").rstrip(b"\0")
        for brick in bricks[3 * int(set_name.rpartition(b"-")[2]) :][:3]:
            os.mknod(f"{brick.partition(':')[2]}/.shard/{name}")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(store_shard, range(1, FILE_EXTENTS)))


def store_chunks(path, chunk_size):
    """A file's chunks are shared by `mfsappendchunks`, because each takes 72 KiB of disk."""
    source = path.with_name("source")
    with source.open("wb", buffering=0) as stream:
        for index in range(SHARED_CHUNK_COUNT):
            os.pwrite(stream.fileno(), b"x", (index + 1) * chunk_size - 1)
        os.fsync(stream.fileno())
    os.truncate(path, 0)
    sources = [source] * (FILE_EXTENTS // SHARED_CHUNK_COUNT)
    subprocess.run(["mfsappendchunks", path, *sources], check=True)
    source.unlink()


def create_script_files(spec, script_id):
    script = generate_script(spec.layout.run_id, script_id)
    for name in set(script.list_names()) & script.states[-1].inodes.keys():
        path = STORE_DIRECTORY / "A" / script_id.get_path(spec.layout, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"x")
    return script_id


async def measure_store(store_name, spec, directory):
    context = create_context(spec, "bulk-0", directory)
    serve_target_control(context, target := load_adapter(store_name)(context))
    context.network.listen(context.name)
    await target.create_files()
    with (STORE_DIRECTORY / "A" / spec.layout.get_path(FILE_COUNT)).open("r+b") as stream:
        os.pwrite(stream.fileno(), b"x", spec.layout.file_size - 1)  # creates `.shard`
    client = PlacementClient(create_context(spec, "coordinator-0", directory))
    store_extents(store_name, spec, await client.get_extent_blocks() * spec.layout.block_size)
    numbers, this_process = np.arange(FILE_COUNT * FILE_EXTENTS), psutil.Process()

    def count_cpu_seconds():
        return sum(sum(item.cpu_times()[:4]) for item in [this_process, *this_process.children()])

    for _ in range(3):
        start, start_cpu = time.monotonic(), count_cpu_seconds()
        locations = await client.locate_extents(numbers)
        seconds, cpu_seconds = time.monotonic() - start, count_cpu_seconds() - start_cpu
        assert {len(location.servers) for location in locations} == {3}
        print(
            f"{store_name}, {len(numbers):,} extents: {seconds / len(numbers) * 1e6:.1f} us each, "
            f"and {cpu_seconds / len(numbers) * 1e6:.1f} us of the checker's CPU"
        )
    mask = (1 << len(FILE_OPERATIONS)) - 1
    script_ids = [create_script_files(spec, ScriptId(0, number, mask)) for number in range(20)]
    start = time.monotonic()
    for script_id in script_ids:
        await locate_script(target, script_id)
    print(f"{store_name}, a script: {(time.monotonic() - start) / len(script_ids) * 1e3:.1f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", nargs="?", choices=EXTENT_SIZES)
    if (store_name := parser.parse_args().store) is None:
        measure_index()
        return
    logging.disable(logging.WARNING)  # of the names that a script has removed
    options = read_example(store_name)["target"]
    file_size = FILE_EXTENTS * EXTENT_SIZES[store_name]
    spec = create_target_spec(
        options.pop("adapter"),
        options,
        file_count=FILE_COUNT,
        file_size=file_size,
        prefill_fraction=0,
        host_count=1,
    )
    gc.freeze()  # as in the processes of a run
    with tempfile.TemporaryDirectory() as name:
        for index in range(len(spec.server_names)):
            arguments = spec, index, Path(name)
            multiprocessing.Process(target=serve_scanner, args=arguments, daemon=True).start()
        asyncio.run(measure_store(store_name, spec, Path(name)))


if __name__ == "__main__":
    main()
