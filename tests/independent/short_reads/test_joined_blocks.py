"""A store ends its reads inside blocks. Each piece of a block is a reply of its own."""

import errno
import threading

import pytest

from stamphunt.targets.threaded import ThreadedSession
from tests.independent import harness
from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.plugins.test_plugin_guarantees import SmallStore
from tests.independent.stores import runs
from tests.independent.stores.adapters import RemoteExtentTarget
from tests.independent.stores.base import ReplicatedStore, create_error
from tests.independent.stores.protocol import BLOCK_SIZE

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


# Corrupt replies of a store whose reads end inside a block.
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


# A store whose reads end inside a block returns zeros for the rest of that block.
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


# One read after the load gets zeros in its second piece, and the repeated read confirms them.
class ZeroingClient:
    """Splits the first written block. Calls 3 to 5 for it, from its second piece on, read zeros."""

    def __init__(self, client):
        self._client, self._split_block, self._call_count = client, None, 0
        self._lock = threading.Lock()
        self.write, self.get_size, self.close = client.write, client.get_size, client.close

    def read_into(self, path, offset, buffer):
        block, start = divmod(offset, BLOCK_SIZE)
        count = self._client.read_into(path, offset, buffer[: BLOCK_SIZE - start])
        key = path, block, threading.get_ident()
        with self._lock:
            if not self._split_block and any(buffer[:count]) and not path.endswith("probe"):
                self._split_block = key
        if key != self._split_block or self._call_count == 5:
            return count
        self._call_count += 1
        if self._call_count >= 3:
            buffer[:count] = bytes(count)
        return BLOCK_SIZE // 2


class ReadBackTarget(RemoteExtentTarget):
    affects_read_back = True

    async def open_session(self, client_index, session_id):
        is_selected = (session_id >= FIRST_BULK_SESSION) == self.affects_read_back
        if self.context.name.startswith("client") or not is_selected:
            return await super().open_session(client_index, session_id)
        client = ZeroingClient(self.create_client(session_id))
        return ThreadedSession(client, self.context.spec.layout)


class ClosingProbeTarget(ReadBackTarget):
    affects_read_back = False


@pytest.mark.parametrize("target_name", ["ReadBackTarget", "ClosingProbeTarget"])
def test_both_pieces_of_a_block_are_judged_after_the_load(tmp_path, monkeypatch, target_name):
    monkeypatch.setitem(harness.ADAPTERS, SmallStore.adapter, f"{__name__}:{target_name}")
    with start_run(tmp_path, SmallStore()) as run:
        run.wait_for_verdict("fail")
