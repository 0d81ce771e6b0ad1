"""A fast, linearizable plugin adapter that records every block operation as a binary row.

The three replicas of a set are views of one sparse directory, so millions of blocks fit in memory.
A defect changes only what some readers see, so the files always hold the correct content.
"""

import fcntl
import os
import uuid
from enum import IntEnum
from functools import cache
from pathlib import Path

import numpy as np

from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Contract
from stamphunt.targets.directory import DirectoryReplicaFile
from stamphunt.targets.protocol import BlockStatus, Target
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.recording_adapters import NoOptions

BLOCK_SIZE = 512
BLOCK_MASK = (1 << 40) - 1
STAMP_WORD = 3
SET_COUNT = 4
UNIT_BLOCKS = 256
PLACEMENT_TABLE = np.random.default_rng(1).permutation(61) % SET_COUNT
ERROR_PROBABILITY = 0.002  # of each: refused, unknown and applied, unknown and not applied

# `value` is the stamp that was written or read. `callback` counts the session's batches.
ROW_FIELDS = [("address", "i8"), ("process", "i8"), ("value", "i8"), ("callback", "i4")]
ROW_TYPE = np.dtype([*ROW_FIELDS, ("is_write", "?"), ("status", "u1"), ("is_damaged", "?")])


class Defect(IntEnum):
    LOST_WRITE = 0  # zeros for every reader
    STALE_READ = 1  # zeros for the load's clients
    REPLICA_SKIPPED = 2  # zeros on the set's second replica
    FLIPPED_BYTE = 3  # on the set's third replica


def get_set_index(address, file_blocks):
    unit = ((address >> 40) * file_blocks + (address & BLOCK_MASK)) // UNIT_BLOCKS
    return PLACEMENT_TABLE[unit % len(PLACEMENT_TABLE)]


def publish_defects(root, name, addresses, defects):
    """`name` is "refused", after which writes to the addresses are refused, or "active"."""
    np.save(root / "next.npy", np.stack([addresses, defects]))
    (root / "next.npy").rename(root / f"{name}.npy")


@cache
def _load_defects(path):
    return np.load(path)


def read_defects(name):
    """Return the ascending addresses, and their defects."""
    path = f"{os.environ['STORE_ROOT']}/{name}.npy"
    return _load_defects(path) if os.path.exists(path) else np.zeros((2, 0), np.int64)


class SparseSession:
    max_outstanding_requests = 4096

    def __init__(self, target, session_id):
        self._target = target
        self._session_id = session_id
        self._random = np.random.default_rng(session_id)
        self._descriptors = {}
        self._callback_count = 0
        path = Path(os.environ["RECORD_DIRECTORY"], f"{session_id}-{uuid.uuid4().hex}")
        self._requests = path.with_suffix(".requests").open("ab", buffering=0)
        self._replies = path.with_suffix(".replies").open("ab", buffering=0)

    def submit(self, batch, on_complete):
        is_client = self._session_id < FIRST_BULK_SESSION
        counts, span = np.diff(batch.offsets), slice(batch.offsets[0], batch.offsets[-1])
        blocks = batch.buffer[span.start * BLOCK_SIZE : span.stop * BLOCK_SIZE].view(np.int64)
        blocks = blocks.reshape(-1, BLOCK_SIZE // 8)
        rows = np.zeros(len(blocks), ROW_TYPE)
        firsts = np.repeat(batch.addresses - batch.offsets[:-1], counts)
        rows["address"] = addresses = firsts + np.arange(span.start, span.stop)
        rows["is_write"] = is_write = np.repeat(batch.is_write, counts)
        rows["value"] = blocks[:, STAMP_WORD] * is_write
        rows["callback"] = self._callback_count = self._callback_count + 1
        draws = np.repeat(self._random.random(len(counts)), counts) / ERROR_PROBABILITY
        draws[~(is_write & is_client)] = np.inf
        draws[is_write & np.isin(addresses, read_defects("refused")[0])] = 0
        if is_client:
            rows["process"] = self._session_id << 40 | np.repeat(batch.sequences, counts)
            self._requests.write(rows.tobytes())
        self._transfer_blocks(addresses, is_write, draws >= 2, blocks)
        damaged, defects = read_defects("active")
        is_visible = (defects == Defect.LOST_WRITE) | (defects == Defect.STALE_READ) & is_client
        rows["is_damaged"] = ~is_write & np.isin(addresses, damaged[is_visible])
        blocks[rows["is_damaged"]] = 0
        statuses = [BlockStatus.REFUSED, BlockStatus.UNKNOWN]
        rows["status"] = np.select([draws < 1, draws < 3], statuses, BlockStatus.OK)
        rows["value"], batch.statuses[span] = blocks[:, STAMP_WORD], rows["status"]
        self._replies.write(rows.tobytes())
        on_complete(np.arange(len(counts)))

    async def fence_write(self, address, block_count, sequence):
        return True  # `submit` is synchronous

    def close(self):
        for descriptor in self._descriptors.values():
            os.close(descriptor)

    def _transfer_blocks(self, addresses, is_write, is_executed, blocks):
        """One call per range of consecutive blocks in a unit. A killed process loses its lock."""
        is_start = (np.diff(addresses, prepend=-2) != 1) | (addresses % UNIT_BLOCKS == 0)
        is_start |= np.diff(is_write + 2 * is_executed, prepend=0) != 0
        starts = np.flatnonzero(is_start).tolist()
        for start, end in zip(starts, [*starts[1:], len(addresses)], strict=True):
            if not is_executed[start]:
                continue
            address = addresses.item(start)
            key = address >> 40, get_set_index(address, self._target.layout.file_blocks)
            if key not in self._descriptors:
                self._descriptors[key] = os.open(self._target.get_file_path(*key), os.O_RDWR)
            descriptor, part = self._descriptors[key], blocks[start:end]
            transfer = os.pwritev if is_write[start] else os.preadv
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            size = transfer(descriptor, [part], (address & BLOCK_MASK) * BLOCK_SIZE)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            assert size == part.nbytes


class ReplicaView:
    def __init__(self, path, file_index, replica_index):
        file = self._file = DirectoryReplicaFile(path)
        self.get_size, self.find_data, self.close = file.get_size, file.find_data, file.close
        self._first_address = file_index << 40
        self._replica_index = replica_index
        self._damaged, self._defects = read_defects("active")

    def read_into(self, offset, buffer):
        size = self._file.read_into(offset, buffer)
        first = self._first_address + offset // BLOCK_SIZE
        for index in range(*self._damaged.searchsorted([first, first + size // BLOCK_SIZE])):
            block = buffer[(self._damaged[index] - first) * BLOCK_SIZE :][:BLOCK_SIZE]
            case = self._defects[index], self._replica_index
            if case[0] == Defect.LOST_WRITE or case == (Defect.REPLICA_SKIPPED, 1):
                block[:] = 0
            elif case == (Defect.FLIPPED_BYTE, 2):
                block[300] ^= 1
        return size


class ServerView:
    def __init__(self, target, server_index):
        self._target = target
        self._set_index, self._replica_index = divmod(server_index, 3)

    def open_file(self, path):
        name = path.split("/")[1]
        file_index = self._target.layout.file_count if name == "probe" else int(name[1:])
        path = self._target.get_file_path(file_index, self._set_index)
        return ReplicaView(path, file_index, self._replica_index)


class RecordedSparseTarget(Target):
    options_type = NoOptions

    def __init__(self, context):
        super().__init__(context)
        self.layout = context.spec.layout

    @classmethod
    def get_contract(cls, scenario):
        return Contract(consistency="linearizable", heal_window=3.0, confirms_fences=True)

    @classmethod
    def get_server_names(cls, scenario):
        return [f"replica-{index}" for index in range(3 * SET_COUNT)]

    def get_file_path(self, file_index, set_index):
        return Path(os.environ["STORE_ROOT"], f"{file_index}-{set_index}")

    async def create_files(self):
        for key in np.ndindex(self.layout.file_count + 1, SET_COUNT):
            with self.get_file_path(*key).open("ab") as file:
                file.truncate(self.layout.file_size)

    async def get_placement(self):
        replica_sets = np.arange(3 * SET_COUNT).reshape(-1, 3).tolist()
        units_per_file = self.layout.file_blocks // UNIT_BLOCKS
        return Placement(replica_sets, UNIT_BLOCKS, units_per_file, PLACEMENT_TABLE)

    async def open_session(self, client_index, session_id):
        return SparseSession(self, session_id)

    async def fence_session(self, session_id):
        return True

    def open_replica(self, server_index):
        return ServerView(self, server_index)
