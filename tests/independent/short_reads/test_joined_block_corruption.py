"""Corrupt replies of a store whose reads end inside a block."""

import pytest

from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.stores import runs
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.protocol import BLOCK_SIZE

CHUNK_SIZE = 10_000
GARBAGE = b"\xa5" * 1024


class CorruptsFirstReadOfChunk(ReplicatedStore):
    """The load's first read of each chunk's start has GARBAGE, if that is within one block."""

    has_short_reads = True

    def start_load(self):
        self.read_chunks = set()

    def read(self, path, offset, length):
        distance = CHUNK_SIZE - offset % CHUNK_SIZE
        length = min(length, distance) if self.has_short_reads else length
        data, start = bytearray(self.load_bytes(path, offset, length)), distance % CHUNK_SIZE
        if (
            self.current_call.session_id < FIRST_BULK_SESSION
            and 0 < (offset + start) % BLOCK_SIZE <= BLOCK_SIZE - len(GARBAGE)
            and start + len(GARBAGE) <= len(data)
            and (path, offset + start) not in self.read_chunks
        ):
            self.read_chunks.add((path, offset + start))
            data[start : start + len(GARBAGE)] = GARBAGE
            self.mark_range(path, offset + start, len(GARBAGE))
        return bytes(data)


@pytest.mark.slow
@pytest.mark.parametrize("has_short_reads", [False, True])
def test_garbage_in_the_second_part_of_a_block_is_a_finding(tmp_path, monkeypatch, has_short_reads):
    name = CorruptsFirstReadOfChunk.__name__
    monkeypatch.setitem(runs.STORES, name, CorruptsFirstReadOfChunk)
    monkeypatch.setattr(CorruptsFirstReadOfChunk, "has_short_reads", has_short_reads)
    verdict, _ = runs.check_store(tmp_path, name, {"duration": "3s"})
    assert verdict["verdict"] == "fail"
