"""The final audit of a store that lists its extents omits the holes, and nothing else."""

import numpy as np
import pytest

from stamphunt.audit import occupied_extents
from stamphunt.audit.occupied_extents import ExtentRuns, decode_extent_runs
from stamphunt.audit.scope import Ranges
from stamphunt.model.layout import make_address
from tests.support.audit import start_cluster
from tests.support.chunk_store import ChunkStore

FILE_BLOCKS = (1 << 24) + 5
ADDRESS = make_address(1, 9_000_000)


class ListingStore(ChunkStore):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.located_extents, self.before_listing = set(), lambda: None

    async def locate_extents(self, extents):
        self.located_extents.update(extents)
        return await super().locate_extents(extents)

    async def list_stored_extents(self, expected):
        self.before_listing()
        return {key: [i for file, i in self.chunk_servers if file == key] for key in expected}


SPARSE = {
    "store_type": ListingStore,
    "unit_blocks": 32,
    "file_blocks": FILE_BLOCKS,
    "prefill_fraction": 100 / FILE_BLOCKS,
}


async def test_only_occupied_extents_are_located_and_all_blocks_are_counted(tmp_path):
    async with start_cluster(tmp_path, **SPARSE) as cluster:
        await cluster.write(ADDRESS)
        progress = await cluster.run_final()
    assert (progress.is_complete, progress.pending_reasons, cluster.ledger.count) == (True, [], 0)
    assert progress.replica_blocks_pending == 0
    assert progress.replica_blocks_verified + progress.replica_blocks_holes == 6 * FILE_BLOCKS
    assert progress.blocks_read_back == 2 * cluster.layout.prefill_blocks + 1
    located = sorted(index for file, index in cluster.store.located_extents if file == 1)
    assert located == [0, 1, 2, 3, 9_000_000 // 32, FILE_BLOCKS // 32]


@pytest.mark.parametrize("address", [make_address(1, 70), ADDRESS], ids=["prefilled", "written"])
async def test_extent_that_the_metadata_loses_is_found(tmp_path, monkeypatch, address):
    monkeypatch.setattr(occupied_extents, "_BLOCKS_PER_SEARCH", 1)  # it takes several searches
    async with start_cluster(tmp_path, **SPARSE) as cluster:
        for block in range(8):
            await cluster.write(make_address(0, 5_000_000 + block))
        await cluster.write(ADDRESS)
        del cluster.store.chunk_servers[cluster.store.get_chunk(address)]
        await cluster.run_final()
    assert address in [finding.address for finding in cluster.ledger.findings]


@pytest.mark.parametrize("listing_number", [1, 2], ids=["before_the_audit", "during_the_audit"])
async def test_misdirected_write_into_a_hole_is_found(tmp_path, listing_number):
    async with start_cluster(tmp_path, **SPARSE) as cluster:
        store, numbers = cluster.store, iter(range(1, 100))

        def create_extent():
            if next(numbers) == listing_number:
                store.apply_write(ADDRESS, cluster.create_stamp())

        store.before_listing = create_extent
        await cluster.run_final()
    assert [finding.address for finding in cluster.ledger.findings] == [ADDRESS]


async def test_written_extents_are_audited_but_do_not_suffice_without_a_listing(tmp_path):
    async with start_cluster(tmp_path, **SPARSE) as cluster:
        await cluster.write(ADDRESS)
        cluster.store.invert_byte(2, ADDRESS)
        failure_counts = []

        def fail_listing():
            if len(failure_counts) < 10:
                failure_counts.append(cluster.ledger.count)
                raise OSError("no quorum")

        cluster.store.before_listing = fail_listing
        progress = await cluster.run_final()
    assert (failure_counts[0], failure_counts[9], progress.is_complete) == (0, 1, True)


def test_set_that_is_too_long_to_save_grows_by_its_narrowest_gaps(monkeypatch):
    numbers = np.random.default_rng(1).integers(1 << 25, size=10_000)
    extents = ExtentRuns.from_runs([Ranges(numbers, numbers + 2), Ranges(numbers, numbers + 1)])
    decoded = decode_extent_runs(extents.encode())
    assert np.array_equal(
        np.concatenate([*decoded.iterate_pages()]), np.union1d(numbers, numbers + 1)
    )
    monkeypatch.setattr(occupied_extents, "_MAX_ENCODED_BYTES", 20_000)
    assert len(data := extents.encode()) <= 20_000
    assert decode_extent_runs(data).includes(extents)
    assert not extents.includes(decode_extent_runs(data))
