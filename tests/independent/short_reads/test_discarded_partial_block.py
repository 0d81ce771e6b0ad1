"""A short read has corrupt bytes in its last, partial block. The repeated read is correct."""

import pytest

from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.stores import runs
from tests.independent.stores.base import ReplicatedStore

CORRUPT_BYTES = b"\xa5" * 1024


class CorruptsFirstReadAtOffset(ReplicatedStore):
    """The load's first read at each offset begins with CORRUPT_BYTES."""

    has_short_reads = True

    def start_load(self):
        self.read_offsets = set()

    def read(self, path, offset, length):
        data = self.load_bytes(path, offset, length)
        is_load = self.current_call.session_id < FIRST_BULK_SESSION
        if not (data and is_load) or (path, offset) in self.read_offsets:
            return data
        self.read_offsets.add((path, offset))
        self.mark_range(path, offset, len(CORRUPT_BYTES))
        return CORRUPT_BYTES + (b"" if self.has_short_reads else data[len(CORRUPT_BYTES) :])


@pytest.mark.slow
@pytest.mark.parametrize("has_short_reads", [False, True])
def test_corrupt_partial_block_is_a_finding(tmp_path, monkeypatch, has_short_reads):
    name = CorruptsFirstReadAtOffset.__name__
    monkeypatch.setitem(runs.STORES, name, CorruptsFirstReadAtOffset)
    monkeypatch.setattr(CorruptsFirstReadAtOffset, "has_short_reads", has_short_reads)
    verdict, _ = runs.check_store(tmp_path, name, {"duration": "3s"})
    assert verdict["verdict"] == "fail"
