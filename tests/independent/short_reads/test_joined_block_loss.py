"""A store whose reads end inside a block returns zeros for the rest of that block."""

import pytest

from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.stores import runs
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.protocol import BLOCK_SIZE

CHUNK_SIZE = 10_000
MIN_ZERO_COUNT = 1024


class ZeroesFirstReadOfChunk(ReplicatedStore):
    """The load's first read of each chunk's start has zeros up to the end of that block."""

    has_short_reads = True

    def start_load(self):
        self.read_chunks = set()

    def read(self, path, offset, length):
        distance = CHUNK_SIZE - offset % CHUNK_SIZE
        length = min(length, distance) if self.has_short_reads else length
        data, start = bytearray(self.load_bytes(path, offset, length)), distance % CHUNK_SIZE
        zero_count = -(offset + start) % BLOCK_SIZE
        if (
            self.current_call.session_id < FIRST_BULK_SESSION
            and MIN_ZERO_COUNT <= zero_count <= len(data) - start
            and any(data[start : start + zero_count])
            and (path, offset + start) not in self.read_chunks
        ):
            self.read_chunks.add((path, offset + start))
            data[start : start + zero_count] = bytes(zero_count)
            self.mark_range(path, offset + start, zero_count)
        return bytes(data)


@pytest.mark.slow
@pytest.mark.parametrize("has_short_reads", [False, True])
def test_zeros_in_the_second_part_of_a_block_are_a_finding(tmp_path, monkeypatch, has_short_reads):
    name = ZeroesFirstReadOfChunk.__name__
    monkeypatch.setitem(runs.STORES, name, ZeroesFirstReadOfChunk)
    monkeypatch.setattr(ZeroesFirstReadOfChunk, "has_short_reads", has_short_reads)
    workload = {"read_fraction": 0.9, "block_writes_per_second": 50, "zipf_exponent": 0}
    verdict, _ = runs.check_store(tmp_path, name, {"duration": "3s", "workload": workload})
    assert verdict["verdict"] == "fail"
