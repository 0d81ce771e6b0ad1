"""A store ends its reads inside blocks. Each piece of a block is a reply of its own."""

import errno

import pytest

from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.stores.base import ReplicatedStore, create_error
from tests.independent.stores.protocol import BLOCK_SIZE

pytestmark = pytest.mark.slow

CHUNK_SIZE = 10_000
MIN_ZERO_COUNT = 1024


class ZeroedChunkEndStore(ReplicatedStore):
    """A chunk's last partial block reads as zeros in the load, until the next chunk is read."""

    settings = {
        "duration": "3s",
        "workload": {"read_fraction": 0.9, "block_writes_per_second": 50, "zipf_exponent": 0},
    }

    def __init__(self, has_short_reads):
        super().__init__()
        self.has_short_reads, self.read_chunks = has_short_reads, set()

    def read(self, path, offset, length):
        end = CHUNK_SIZE - offset % CHUNK_SIZE
        length = min(length, end) if self.has_short_reads else length
        data = bytearray(self.load_bytes(path, offset, length))
        if self.current_call.session_id < FIRST_BULK_SESSION:
            zero_count = (offset + end) % BLOCK_SIZE
            is_affected = (path, offset + end) not in self.read_chunks
            if is_affected and MIN_ZERO_COUNT <= zero_count <= end <= len(data):
                data[end - zero_count : end] = bytes(zero_count)
            starts = range(offset + -offset % CHUNK_SIZE, offset + len(data), CHUNK_SIZE)
            self.read_chunks.update((path, start) for start in starts)
        return bytes(data)


class RandomReplicaStore(ReplicatedStore):
    """A correct `regular` store. Any copy serves a read, and a failed write heals after 1 s."""

    settings = {
        "duration": "6s",
        "contract": {"consistency": "regular"},
        "verdict": {"max_error_fraction": 1},
        "workload": {
            "file_count": 1,
            "file_size": "256KiB",  # one extent
            "read_fraction": 0.95,
            "block_writes_per_second": 50,
            "zipf_exponent": 0,
        },
    }

    def __init__(self, has_short_reads):
        super().__init__()
        self.has_short_reads = has_short_reads

    def write(self, path, offset, data):
        if self.is_read_back_begun or self.draw_event(0.5):
            return self.store_bytes(path, offset, data)
        self.store_bytes(path, offset, data, slice(1))
        self.schedule_call(1, self.heal_range, path, offset, len(data))
        raise create_error(errno.ETIMEDOUT)

    def heal_range(self, path, offset, length):
        self.store_bytes(path, offset, self.load_bytes(path, offset, length))

    def read(self, path, offset, length):
        if self.has_short_reads:
            length = min(length, CHUNK_SIZE - offset % CHUNK_SIZE)
        return self.load_bytes(path, offset, length, self.random.choice(self.placement[path, 0]))


@pytest.mark.parametrize("has_short_reads", [False, True])
def test_zeros_in_the_first_piece_of_a_block_are_a_finding(tmp_path, has_short_reads):
    with start_run(tmp_path, ZeroedChunkEndStore(has_short_reads)) as run:
        run.wait_for_verdict("fail")


@pytest.mark.parametrize("has_short_reads", [False, True])
def test_legal_pieces_from_different_replicas_cause_no_finding(tmp_path, has_short_reads):
    with start_run(tmp_path, RandomReplicaStore(has_short_reads)) as run:
        run.wait_for_verdict("pass")
