"""A store with defects that last milliseconds, and a record of each call with its true times.

The store is one directory that all clients lock and write, so no process of a run can take it down.
Its adapter uses only the documented interface. The record is kept inside the store's calls, by
another clock than the checker's, in a shared mapping: SIGKILL loses none of it, and no system call
lies between a call's end time and its return.
"""

import contextlib
import fcntl
import itertools
import json
import math
import mmap
import os
import random
import struct
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec import Struct

from benchmarks.support.scenarios import merge_settings
from stamphunt.journal.archive import Archive
from stamphunt.judge.ordering.batch_format import view_log
from stamphunt.model.layout import split_address
from stamphunt.model.placement import Placement
from stamphunt.model.records import RecordKind
from stamphunt.model.scenario import Contract
from stamphunt.targets.directory import DirectoryReplicaReader
from stamphunt.targets.protocol import BlockStatus, Target
from stamphunt.targets.registry import get_options
from stamphunt.targets.threaded import ThreadedSession
from tests.support.plugins import install_adapters
from tests.support.runs import Run, run_command
from tests.support.unobserved import format_test_scenario

BLOCK_SIZE = 4096
FIRST_BULK_SESSION = 1 << 32
CORRUPT = -1  # in place of a stamp
_TIME = struct.Struct("<d")
_CALL = struct.Struct("<?qqdqd")
_RESULT = struct.Struct("<qd")  # the end of a _CALL
_MAX_CALLS = 100_000  # per client
_LATE_READ_PROBABILITY = 0.02

SETTINGS = {
    "duration": "4s",
    "disk_faults": "emulated",
    "workload": {
        "client_count": 4,
        "file_count": 4,
        "file_size": "4MiB",
        "prefill_fraction": 1.0,
        "block_writes_per_second": 1000,
        "write_blocks": [1, 1],
        "read_blocks": [1, 1],
        "operation_timeout": "20s",
    },
}


class TimedOptions(Struct):
    root: str
    defect: str = ""  # has no effect while the file `disarmed` exists in `root`
    window_seconds: float = 0.0
    uses_threads: bool = True
    mirrors: list[str] = []  # subdirectories of `root` with further copies


class TimedClient:
    """Beside each file, `.previous` holds each block's acknowledgement time and older content."""

    def __init__(self, scenario, session_id):
        self._options = get_options(scenario)
        self._timeout = scenario.workload.operation_timeout
        self._file_size = scenario.workload.file_size
        self._root = Path(self._options.root)
        self._is_load = session_id < FIRST_BULK_SESSION
        self._call_ids = itertools.count()
        with (self._root / f"{session_id}.calls").open("w+b") as stream:
            stream.truncate(_CALL.size * (_MAX_CALLS if self._is_load else 1))
            self._record = mmap.mmap(stream.fileno(), 0)

    def write(self, path, offset, data, begin=None):
        begin = begin or time.monotonic()
        if not self._is_load:
            with self._lock_file(path) as descriptor:
                return self._write_copies(descriptor, path, offset, data)
        blocks = _split_blocks(offset, data)
        results = self._record_requests(True, path, blocks, begin)
        with self._lock_file(path) as descriptor, self._lock_file(f"{path}.previous") as previous:
            for start, block in blocks.items():
                if not self._is_in_window("dropped_overwrite", previous, 2 * start, begin):
                    os.pwrite(previous, os.pread(descriptor, BLOCK_SIZE, start), 2 * start + 8)
                    self._write_copies(descriptor, path, start, block)
                os.pwrite(previous, _TIME.pack(time.monotonic()), 2 * start)
        self._record_results(results, [_get_stamp(block) for block in blocks.values()])
        return len(data)

    def read_into(self, path, offset, buffer, begin=None):
        begin = begin or time.monotonic()
        if not self._is_load or offset >= self._file_size:
            with self._lock_file(path) as descriptor:  # a size check, or the read-back
                return os.preadv(descriptor, [buffer], offset)
        blocks = _split_blocks(offset, buffer)
        results = self._record_requests(False, path, blocks, begin)
        with self._lock_file(path) as descriptor, self._lock_file(f"{path}.previous") as previous:
            os.preadv(descriptor, [buffer], offset)
            for start, block in blocks.items():
                if self._is_in_window("stale_read", previous, 2 * start, begin):
                    os.preadv(previous, [block], 2 * start + 8)
        stamps, defect = [_get_stamp(block) for block in blocks.values()], self._get_defect()
        is_late = defect.startswith("late_") and random.random() < _LATE_READ_PROBABILITY
        if is_late:
            time.sleep(self._timeout + 0.3)
        if is_late and defect == "late_zeros":
            buffer[:BLOCK_SIZE], stamps[0] = bytes(BLOCK_SIZE), 0
        elif is_late or defect == "corrupt_read":  # the sector headers stay intact
            buffer[32:512], stamps[0] = random.randbytes(480), CORRUPT
        self._record_results(results, stamps)
        return len(buffer)

    def close(self):
        self._record.close()

    @contextlib.contextmanager
    def _lock_file(self, path):
        descriptor = os.open(f"{self._root}/{path}", os.O_RDWR | os.O_CREAT)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield descriptor
        finally:
            os.close(descriptor)

    def _get_defect(self):
        return "" if os.access(f"{self._root}/disarmed", os.F_OK) else self._options.defect

    def _is_in_window(self, defect, previous, entry_offset, begin):
        (acknowledged_at,) = _TIME.unpack(os.pread(previous, 8, entry_offset) or bytes(8))
        is_recent = begin < acknowledged_at + self._options.window_seconds
        return is_recent and self._get_defect() == defect

    def _write_copies(self, descriptor, path, offset, data):
        for mirror in self._options.mirrors:
            with self._lock_file(f"{mirror}/{path}") as copy:
                os.pwrite(copy, data, offset)
        return os.pwrite(descriptor, data, offset)

    def _record_requests(self, is_write, path, blocks, begin):
        """Return the offset of each block's _RESULT."""
        file_index, offsets = int(path.rpartition("/f")[2]), []
        for start, block in blocks.items():
            stamp, offset = is_write and _get_stamp(block), next(self._call_ids) * _CALL.size
            fields = is_write, file_index, start // BLOCK_SIZE, begin, stamp, math.inf
            self._record[offset : offset + _CALL.size] = _CALL.pack(*fields)
            offsets.append(offset + _CALL.size - _RESULT.size)
        return offsets

    def _record_results(self, offsets, stamps):
        for offset, stamp in zip(offsets, stamps, strict=True):
            self._record[offset : offset + _RESULT.size] = _RESULT.pack(stamp, time.monotonic())


def _split_blocks(offset, data):
    """Return views of the blocks in `data`, by file offset."""
    return {offset + start: data[start:][:BLOCK_SIZE] for start in range(0, len(data), BLOCK_SIZE)}


def _get_stamp(data):
    return struct.unpack_from("<q", data, 24)[0]


class InlineSession:
    """Makes each call on the event loop, so that no thread switch lies between two calls."""

    max_outstanding_requests = 1

    def __init__(self, client, layout):
        self._client, self._layout = client, layout

    def submit(self, batch, on_complete):
        begin = time.monotonic()
        file_index, block = split_address(int(batch.addresses[0]))
        transfer = self._client.write if batch.is_write[0] else self._client.read_into
        indexes, batch.statuses[:] = np.zeros(1, np.int64), BlockStatus.OK
        transfer(self._layout.get_path(file_index), block * BLOCK_SIZE, batch.buffer.data, begin)
        on_complete(indexes)

    def close(self):
        self._client.close()


class TimedTarget(Target):
    options_type = TimedOptions

    @classmethod
    def get_contract(cls, scenario):
        return Contract(heal_window=0.5, replica_count=1 + len(get_options(scenario).mirrors))

    @classmethod
    def get_server_names(cls, scenario):
        return ["directory", *get_options(scenario).mirrors]

    def _list_directories(self):
        options = get_options(self.context.spec.scenario)
        return [Path(options.root, name) for name in ("", *options.mirrors)]

    async def create_files(self):
        layout = self.context.spec.layout
        for directory in self._list_directories():
            (directory / layout.directory).mkdir(parents=True, exist_ok=True)
            for file_index in range(layout.file_count + 1):
                with (directory / layout.get_path(file_index)).open("ab") as stream:
                    stream.truncate(layout.file_size)

    async def get_placement(self):
        servers = list(range(len(self._list_directories())))
        return Placement([servers], self.context.spec.layout.file_blocks, 1, np.zeros(1, np.int64))

    async def open_session(self, client_index, session_id):
        spec = self.context.spec
        session_type = ThreadedSession if get_options(spec.scenario).uses_threads else InlineSession
        return session_type(TimedClient(spec.scenario, session_id), spec.layout)

    def open_replica(self, server_index):
        return DirectoryReplicaReader(self._list_directories()[server_index])


@dataclass(frozen=True)
class RecordedCall:
    writer: int
    is_write: bool
    file_index: int
    block: int
    begin: float
    stamp: int
    end: float  # infinite if the process was killed during the call

    @property
    def location(self):
        return self.file_index, self.block


def _index_writes(calls):
    writes = defaultdict(dict)
    for call in calls:
        if call.is_write:
            writes[call.location][call.stamp] = call
    return writes


def find_illegal_reads(calls):
    """Return the reads of corrupt bytes, or of a version overwritten before they began."""
    writes = _index_writes(calls)

    def is_illegal(read):
        versions = writes[read.location]
        end = versions[read.stamp].end if read.stamp in versions else -math.inf  # the prefill
        is_stale = any(end < other.begin and other.end < read.begin for other in versions.values())
        return is_stale or read.stamp in (CORRUPT, 0)

    return [
        call for call in calls if not call.is_write and call.end < math.inf and is_illegal(call)
    ]


def find_contradicted_writes(calls):
    """Return the writes after which a read returned a write that overlapped them.

    That read is legal by itself, and fixes the order of the two. If it was stale, the history
    becomes illegal only when the other write is seen again.
    """
    writes = _index_writes(calls)
    return [
        other
        for read in calls
        if not read.is_write and (write := writes[read.location].get(read.stamp))
        for other in writes[read.location].values()
        if other != write and other.begin < write.end and write.begin < other.end < read.begin
    ]


def _read_journaled_calls(log_directory):
    archive, chunks, position = Archive(log_directory), [], 0
    while position < archive.end_position:
        chunks.append(archive.read(position))
        position += len(chunks[-1])
    log = view_log(np.concatenate(chunks))
    for times, record in zip(log.times[:-1], log.records[1:], strict=True):
        if times["kind"] != RecordKind.TIMES:  # a closing probe
            continue
        is_write = bool(record["kind"] == RecordKind.WRITE_ACKNOWLEDGED)
        if is_write or record["kind"] in (RecordKind.READ_RESULT, RecordKind.READ_LATE):
            yield RecordedCall(
                int(record["operation"]) >> 40,
                is_write,
                *split_address(int(record["address"])),
                begin=int(times["issued_at"]) / 1e9,
                stamp=max(int(record["operation" if is_write else "content"]), CORRUPT),
                end=int(times["completed_at"]) / 1e9,
            )


class TimedRun(Run):
    def __init__(self, parent_directory, store_parent=None, **options):
        self.store_root = (store_parent or parent_directory) / "store"
        self.store_root.mkdir()
        self._target = {"adapter": "timed", "root": str(self.store_root), **options}
        environment = install_adapters(parent_directory, timed=f"{__name__}:TimedTarget")
        super().__init__(parent_directory, environment=environment)

    def start_scenario(self, settings, *arguments):
        path = self.directory.with_suffix(".toml")
        settings = merge_settings(SETTINGS | {"target": self._target}, settings)
        path.write_text(format_test_scenario(settings))
        return self.start(path, *arguments)

    def read_calls(self):
        calls = (
            RecordedCall(int(path.stem), *fields)
            for path in self.store_root.glob("*.calls")
            for fields in _CALL.iter_unpack(path.read_bytes())
            if any(fields)
        )
        return list(calls)

    def read_journaled_calls(self):
        """Return the successful calls with the clients' timestamps instead of the store's."""
        log_directories = self.directory.glob("history/shard-*/log")
        return [call for path in log_directories for call in _read_journaled_calls(path)]

    def read_reported_contents(self):
        """Return (file index, block, stamp or CORRUPT) of each finding."""
        return {
            (*split_address(finding["address"]), max(finding["content"], CORRUPT))
            for finding in self.read_findings()
        }

    def read_write_outcomes(self):
        """Return the types of the exported events of each write, by stamp."""
        result = run_command("export", self.directory)
        assert result.returncode == 0, result.stderr
        outcomes = defaultdict(set)
        for event in map(json.loads, result.stdout.splitlines()):
            if event["f"] == "write":
                outcomes[event["process"]].add(event["type"])
        return outcomes
