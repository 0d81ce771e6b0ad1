"""A store inside the client processes, whose defects last a fraction of a millisecond.

Its adapter follows the manual of version 0.1. Each call reads CLOCK_MONOTONIC in its first and its
last statement, and records both times in a memory-mapped file.
"""

import contextlib
import fcntl
import itertools
import os
import struct
import time
from pathlib import Path

import msgspec
import numpy as np

from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Contract
from stamphunt.targets.directory import DirectoryReplicaReader
from stamphunt.targets.protocol import Target
from stamphunt.targets.registry import get_options
from stamphunt.targets.threaded import ThreadedSession
from tests.independent.oracle import FIRST_BULK_SESSION, Operation, Record
from tests.independent.stamps import PREFILL
from tests.independent.store import REPLICAS

BLOCK_SIZE = 4096
_STAMP = struct.Struct(f"<24xQ{BLOCK_SIZE - 32}x")
_TIME = struct.Struct("<d")
_MAX_ROW_COUNT = 1 << 20
_ROW_TYPE = np.dtype(
    [
        ("file", "S40"),
        ("block", "i8"),
        ("is_write", "?"),
        ("stamp", "i8"),
        ("begin", "f8"),
        ("end", "f8"),
    ],
    align=True,
)


class RacyOptions(msgspec.Struct):
    root: str
    stale_seconds: float = 0  # reads return the previous content for this long after a write
    drop_seconds: float = 0  # a write this soon after the block's previous one has no effect


class RacyClient:
    def __init__(self, options, file_size, session_id):
        self._options, self._file_size = options, file_size
        self._rows = np.asarray(
            np.memmap(f"{options.root}/{session_id}.calls", _ROW_TYPE, "w+", shape=_MAX_ROW_COUNT)
        )
        self._ends, self._row_indexes = memoryview(self._rows["end"]), itertools.count()
        self._idle_descriptors = {}

    @contextlib.contextmanager
    def _lock_file(self, path):
        idle = self._idle_descriptors.setdefault(path, [])
        try:
            descriptors = idle.pop()
        except IndexError:
            names = "times", "previous", *REPLICAS
            descriptors = [os.open(f"{self._options.root}/{n}/{path}", os.O_RDWR) for n in names]
        fcntl.flock(descriptors[0], fcntl.LOCK_EX)
        yield descriptors
        fcntl.flock(descriptors[0], fcntl.LOCK_UN)
        idle.append(descriptors)

    def _record_call(self, path, offset, data, is_write, begin):
        indexes = []
        for block, (stamp,) in enumerate(_STAMP.iter_unpack(data), offset // BLOCK_SIZE):
            indexes.append(next(self._row_indexes))
            self._rows[indexes[-1]] = path, block, is_write, stamp, begin, np.inf
        end = time.monotonic()
        for index in indexes:
            self._ends[index] = end
        return len(data)

    def write(self, path, offset, data):
        begin = time.monotonic()
        with self._lock_file(path) as (times, previous, *replicas):
            for position in range(offset, offset + len(data), BLOCK_SIZE):
                if _is_within_window(path, times, position, self._options.drop_seconds):
                    continue
                os.pwrite(previous, os.pread(replicas[0], BLOCK_SIZE, position), position)
                content = data[position - offset :][:BLOCK_SIZE]
                for replica in replicas:
                    os.pwrite(replica, content, position)
                if _STAMP.unpack(content) != (PREFILL,):
                    os.pwrite(times, _TIME.pack(time.monotonic()), position)
        return self._record_call(path, offset, data, True, begin)

    def read_into(self, path, offset, buffer):
        begin = time.monotonic()
        with self._lock_file(path) as (times, previous, current, *_):
            buffer = buffer[: max(self._file_size - offset, 0)]
            for position in range(offset, offset + len(buffer), BLOCK_SIZE):
                is_stale = _is_within_window(path, times, position, self._options.stale_seconds)
                content = buffer[position - offset :][:BLOCK_SIZE]
                os.preadv(previous if is_stale else current, [content], position)
        return self._record_call(path, offset, buffer, False, begin)

    def close(self):
        pass


def _is_within_window(path, times, position, window_seconds):
    """The probe file is exempt, or the preflight check would end the run before its load."""
    (write_time,) = _TIME.unpack(os.pread(times, _TIME.size, position))
    return time.monotonic() - write_time < window_seconds and not path.endswith("probe")


class RacyTarget(Target):
    options_type = RacyOptions

    @classmethod
    def get_contract(cls, scenario):
        return Contract(heal_window=2.0)

    @classmethod
    def get_server_names(cls, scenario):
        return list(REPLICAS)

    async def create_files(self):
        layout, root = self.context.spec.layout, get_options(self.context.spec.scenario).root
        for name in "times", "previous", *REPLICAS:
            for index in range(layout.file_count + 1):
                path = Path(root, name, layout.get_path(index))
                path.parent.mkdir(parents=True, exist_ok=True)
                path.touch()
                os.truncate(path, layout.file_size)

    async def get_placement(self):
        return Placement(
            [[0, 1, 2]], self.context.spec.layout.file_blocks, 1, np.zeros(1, np.int64)
        )

    async def open_session(self, client_index, session_id):
        spec = self.context.spec
        client = RacyClient(get_options(spec.scenario), spec.layout.file_size, session_id)
        return ThreadedSession(client, spec.layout)

    def open_replica(self, server_index):
        root = get_options(self.context.spec.scenario).root
        return DirectoryReplicaReader(Path(root, REPLICAS[server_index]))


def load_calls(root):
    """Return the calls of the clients and the prefill. Their contents are only stamps."""
    record = Record()
    for path in root.glob("*.calls"):
        rows, writer = np.memmap(path, _ROW_TYPE, "r"), int(path.stem)
        count = next(index for index, begin in enumerate(rows["begin"]) if not begin)
        record.operations += [
            Operation(file.decode(), block, writer, 0, is_write, begin, stamp, 0, end, "OK")
            for file, block, is_write, stamp, begin, end in rows[:count].tolist()
            if writer < FIRST_BULK_SESSION or (is_write and stamp == PREFILL)
        ]
    return record
