"""The last comparison of real files, whose first one followed the tick of their last change."""

import os

import pytest

from stamphunt.model.layout import make_address
from stamphunt.targets.tokens import open_token_proof
from tests.support.audit import start_cluster

FILE_BLOCKS = 4096
FILE_BYTES = 3 * FILE_BLOCKS * 4096  # of all copies
ADDRESS = make_address(1, 7)


async def change_nothing(cluster):
    pass


async def change_byte_and_restore_mtime(cluster):
    status = (path := cluster.store.get_path(2, 1)).stat()
    cluster.store.invert_byte(2, ADDRESS)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


async def lose_write_on_all_copies(cluster):
    await cluster.write(ADDRESS, servers=[])


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        (change_nothing, []),
        (change_byte_and_restore_mtime, [("corrupt_block", ADDRESS, [2])]),
        (lose_write_on_all_copies, [("lost_write", ADDRESS, [0, 1, 2])]),
    ],
)
async def test_only_a_changed_file_is_read_again(tmp_path, change, expected):
    settings = {"file_count": 4, "file_blocks": FILE_BLOCKS, "prefill_fraction": 1, "interval": 0}
    async with start_cluster(tmp_path, **settings) as cluster:
        await open_token_proof(cluster.context).save_value(True)
        first_count = sum((await cluster.run_final()).audited_bytes_by_server.values())
        await change(cluster)
        await cluster.auditor.repeat_final_audit()
        progress = cluster.auditor.get_progress()
        assert await open_token_proof(cluster.context).load_value()
    assert progress.is_complete and cluster.list_findings() == expected
    byte_count = sum(progress.audited_bytes_by_server.values()) - first_count
    assert first_count >= 4 * FILE_BYTES
    assert byte_count >= FILE_BYTES if expected else 0 < byte_count < FILE_BYTES / 10


@pytest.mark.parametrize("has_lost_write", [False, True])
async def test_damage_is_found_where_verified_and_changed_files_alternate(tmp_path, has_lost_write):
    settings = {"file_count": 9, "file_blocks": FILE_BLOCKS, "prefill_fraction": 1, "interval": 0}
    async with start_cluster(tmp_path, **settings) as cluster:
        await open_token_proof(cluster.context).save_value(True)
        first_count = sum((await cluster.run_final()).audited_bytes_by_server.values())
        for file_index in range(0, 9, 2):
            cluster.store.get_path(0, file_index).touch()
        cluster.store.invert_byte(1, last_address := make_address(8, 7))
        if has_lost_write:
            await cluster.write(ADDRESS, servers=[])
        await cluster.auditor.repeat_final_audit()
        progress = cluster.auditor.get_progress()
    expected = [("lost_write", ADDRESS, [0, 1, 2]), ("corrupt_block", last_address, [1])]
    assert progress.is_complete and cluster.list_findings() == expected[not has_lost_write :]
    assert sum(progress.audited_bytes_by_server.values()) - first_count >= 5 * FILE_BYTES
