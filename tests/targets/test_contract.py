"""What the checker requires of every adapter."""

import contextlib
import random

import numpy as np
import pytest

from stamphunt.model.layout import make_address, split_address
from stamphunt.targets.preflight import run_preflight
from stamphunt.targets.protocol import BlockStatus, allocate_buffer
from tests.support.namespaces import enter_namespaces, run_volume_function
from tests.support.nodes import wait_until
from tests.support.targets import BLOCK_SIZE, create_target_spec, run_requests, start_target_rig


def generate_bytes(block_count, seed):
    return random.Random(seed).randbytes(block_count * BLOCK_SIZE)


async def read_blocks(session, address, block_count):
    batch = await run_requests(session, (address, block_count))
    assert (batch.statuses == BlockStatus.OK).all()
    return batch.buffer.tobytes()


async def write_blocks(session, *requests):
    assert ((await run_requests(session, *requests)).statuses == BlockStatus.OK).all()


async def check_new_files_hold_zeros(harness, first, second):
    layout = harness.spec.layout
    for file_index in (0, layout.file_count - 1):
        address = make_address(file_index, layout.file_blocks - 2)
        assert await read_blocks(first, address, 2) == bytes(2 * BLOCK_SIZE)


async def check_overlapping_writes_are_visible_to_another_host(harness, first, second):
    older, newer = generate_bytes(8, 1), generate_bytes(3, 2)
    await write_blocks(first, (make_address(1, 10), older))
    assert await read_blocks(second, make_address(1, 10), 8) == older
    await write_blocks(second, (make_address(1, 12), newer))
    expected = bytes(BLOCK_SIZE) + older[: 2 * BLOCK_SIZE] + newer + older[5 * BLOCK_SIZE :]
    assert await read_blocks(first, make_address(1, 9), 9) == expected


async def check_batch_mixes_reads_and_writes(harness, first, second):
    writes = [(make_address(2 + index, 50), generate_bytes(1 + index, index)) for index in range(4)]
    batch = await run_requests(first, *writes[:2], (make_address(2, 100), 2), *writes[2:])
    assert (batch.statuses == BlockStatus.OK).all()
    assert not batch.buffer[3 * BLOCK_SIZE : 5 * BLOCK_SIZE].any()
    for address, data in writes:
        assert await read_blocks(second, address, len(data) // BLOCK_SIZE) == data


async def check_replicas_are_where_the_placement_says(harness, first, second):
    layout, placement = harness.spec.layout, await harness.control.get_placement()
    for file_index in range(layout.file_count + 1):
        address, data = make_address(file_index, 200), generate_bytes(1, file_index)
        await write_blocks(first, (address, data))
        servers = placement.get_servers(address)
        assert len(set(servers)) == harness.spec.contract.replica_count
        for server in servers:
            await wait_until(lambda: read_replica(harness, server, address) == data)  # noqa: B023


def read_replica(harness, server, address):
    layout, (file_index, block) = harness.spec.layout, split_address(address)
    reader = harness.targets[f"scanner-{server}"].open_replica(server)
    with pytest.raises(FileNotFoundError):
        reader.open_file(f"{layout.directory}/absent")
    offset, buffer = block * BLOCK_SIZE, allocate_buffer(BLOCK_SIZE)
    with contextlib.closing(reader.open_file(layout.get_path(file_index))) as file:
        assert file.get_size() == layout.file_size
        assert file.read_into(layout.file_size, buffer) == 0
        assert file.read_into(offset, buffer) == BLOCK_SIZE
        if buffer.any():
            start, end = file.find_data(offset)
            assert start == offset < end
    return buffer.tobytes()


async def check_fences_are_confirmed_only_if_declared(harness, first, second):
    address = make_address(0, 30)
    batch = await run_requests(first, (address, generate_bytes(1, 3)))
    if harness.spec.contract.confirms_fences:
        await wait_until(lambda: first.fence_write(address, 1, int(batch.sequences[0])))
        await wait_until(lambda: harness.control.fence_session(77))
    else:
        assert not await harness.control.fence_session(77)


async def check_preflight_leaves_the_judged_files_alone(harness, first, second):
    layout = harness.spec.layout
    await run_preflight(harness.coordinator)
    last_file = await read_blocks(first, make_address(layout.file_count - 1, 0), 64)
    assert not np.frombuffer(last_file, np.uint8).any()


CHECKS = [value for name, value in list(globals().items()) if name.startswith("check_")]


async def run_checks(spec, directory, checks):
    async with start_target_rig(spec, directory) as harness:
        await harness.targets["bulk-1"].create_files()
        await harness.targets["bulk-0"].create_files()  # it may be repeated
        sessions = [
            await harness.targets[f"bulk-{index}"].open_session(index, 10 + index)
            for index in (0, 1)
        ]
        for check in checks:
            await check(harness, *sessions)
        for session in sessions:
            session.close()
        return await harness.control.get_placement()


@pytest.mark.parametrize("check", CHECKS, ids=lambda check: check.__name__)
@pytest.mark.parametrize("adapter", ["reference", "memory", "posix"])
async def test_adapter(tmp_path, adapter, check):
    options = {
        "reference": {"server_count": 4},
        "memory": {},
        "posix": {"mounts": [str(tmp_path)] * 2, "replica_directories": [str(tmp_path)]},
    }[adapter]
    await run_checks(create_target_spec(adapter, options, heal_window=10), tmp_path, [check])


async def test_gluster_adapter_on_a_distributed_replicated_volume(request, tmp_path):
    if not enter_namespaces(request, "glusterd", "mkfs.xfs"):
        return
    run_volume_function(tmp_path, "start_volume 6")
    options = {"mounts": [str(tmp_path / "A"), str(tmp_path / "B")]}
    spec = create_target_spec("gluster", options, heal_window=10, file_count=32)
    assert spec.server_names == [f"192.0.2.1:{tmp_path}/disk{index}/brick" for index in range(6)]
    placement = await run_checks(spec, tmp_path, CHECKS)
    assert placement.replica_sets == [[0, 1, 2], [3, 4, 5]]
    assert set(placement.table) == {0, 1}

    run_volume_function(tmp_path, 'kill -KILL "$(get_brick_pid 0)" "$(get_brick_pid 4)"')
    async with start_target_rig(create_target_spec("gluster", options), tmp_path) as harness:
        target = harness.targets["bulk-0"]
        target.context.spec = spec
        assert (await harness.control.get_placement()).table.tolist() == placement.table.tolist()
