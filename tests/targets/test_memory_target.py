import asyncio
import multiprocessing

import numpy as np
import uvloop

from stamphunt.model.content import make_stamp
from stamphunt.model.layout import make_address
from stamphunt.model.scenario import KIB, MIB, Scenario, TargetSettings, WorkloadSettings
from stamphunt.stamp.blocks import generate_block, identify_bytes
from stamphunt.targets.memory import MemoryTarget
from stamphunt.targets.memory_kernels import LOCK_FILE_BYTES
from stamphunt.targets.protocol import BlockStatus, IoBatch, allocate_buffer
from tests.support.nodes import create_context, create_spec

SCENARIO = Scenario(
    block_size=16 * KIB,
    target=TargetSettings(adapter="memory"),
    workload=WorkloadSettings(file_count=2, file_size=MIB),
)
ADDRESS = make_address(1, 3)


def create_target(spec, directory):
    return MemoryTarget(create_context(spec, "client-0", directory))


async def transfer_block(session, layout, stamp=None):
    """Write `stamp` at ADDRESS, or read the block. Return the content ID."""
    buffer = allocate_buffer(layout.block_size)
    if stamp:
        buffer[:] = np.frombuffer(generate_block(layout, ADDRESS, stamp), np.uint8)
    batch = IoBatch(
        addresses=np.array([ADDRESS]),
        offsets=np.array([0, 1]),
        is_write=np.array([bool(stamp)]),
        sequences=np.array([1]),
        buffer=buffer,
        statuses=np.zeros(1, np.uint8),
        served_by=np.array([-1]),
    )
    completion = asyncio.get_running_loop().create_future()
    session.submit(batch, completion.set_result)
    assert (await completion).tolist() == [0]
    assert batch.statuses[0] == BlockStatus.OK
    return identify_bytes(layout, ADDRESS, buffer.tobytes())


def race_on_block(spec, directory, writer, barrier):
    async def run():
        session = await create_target(spec, directory).open_session(0, writer)
        await transfer_block(session, spec.layout)
        barrier.wait()
        for sequence in range(1, 10_000):
            await transfer_block(session, spec.layout, make_stamp(writer, sequence))
            assert await transfer_block(session, spec.layout) > 0

    uvloop.run(run())


def test_blocks_are_atomic_across_processes(tmp_path):
    spec = create_spec([], SCENARIO)
    uvloop.run(create_target(spec, tmp_path).create_files())
    MemoryTarget.load_kernels()
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(3)
    processes = [
        context.Process(target=race_on_block, args=(spec, tmp_path, writer, barrier))
        for writer in (2, 3, 4)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes] == [0, 0, 0]


async def test_write_waits_for_a_held_lock_unfenced_and_reaches_the_replica(tmp_path):
    spec = create_spec([], SCENARIO)
    layout, target = spec.layout, create_target(spec, tmp_path)
    await target.create_files()
    session = await target.open_session(0, 2)
    lock_path = tmp_path / "nodes" / "server-0" / layout.directory / "locks"
    locks = np.memmap(lock_path, np.int64, shape=LOCK_FILE_BYTES // 8)
    locks[:] = 1
    write = asyncio.create_task(transfer_block(session, layout, make_stamp(2, 1)))
    await asyncio.sleep(0.05)
    assert not write.done()
    assert not await session.fence_write(ADDRESS, 1, 1)
    locks[:] = 2
    await write
    assert await session.fence_write(ADDRESS, 1, 1)

    replica = target.open_replica(0).open_file(layout.get_path(1))
    buffer = allocate_buffer(layout.block_size)
    replica.read_into(3 * layout.block_size, buffer)
    replica.close()
    assert identify_bytes(layout, ADDRESS, buffer.tobytes()) == make_stamp(2, 1)
