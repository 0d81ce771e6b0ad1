"""The copies on the disks of the example GlusterFS and MooseFS, and their history.

CephFS has no reader, so no finding about its stored copies is confirmed.
"""

import contextlib
import math
import os
import re
import stat
import subprocess
import threading
import time
from typing import NamedTuple

import numpy as np
import psutil

from tests.support.store_oracle.startup.sitecustomize import BLOCK_SIZE, compute_digests

REPLICA_COUNT = 3
CHUNK_SIZE, CHUNK_HEADER_SIZE = 64 << 20, 8192

_SERVER_NUMBER = re.compile(r"(?:/disk|/chunkserver|:95)(\d+)(?:/brick|\.cfg|$)")
_MIN_PAUSE_SECONDS = 0.5
_PAUSE_FACTOR = 4  # so that the samples take a fifth of one core at most


def get_server_number(text):
    """`text` is a server's name, or an argument of its process."""
    return (match := _SERVER_NUMBER.search(text)) and int(match[1])


class Sample(NamedTuple):
    begin: float
    end: float
    running_servers: set
    replica_sets: list  # of GlusterFS
    copies: dict  # by a data file's path or a chunk's ID, and by server: (version, digests)


def _read_digests(path, header_size):
    with path.open("rb", buffering=0) as stream:
        size = os.fstat(stream.fileno()).st_size
        digests, end = np.zeros(max(0, size - header_size) // BLOCK_SIZE, np.uint64), header_size
        with contextlib.suppress(OSError):  # ENXIO: no more data
            while (start := stream.seek(end, os.SEEK_DATA)) < size:
                end = min(stream.seek(start, os.SEEK_HOLE), size, start + (4 << 20))
                part = compute_digests(os.pread(stream.fileno(), end - start, start))
                digests[(start - header_size) // BLOCK_SIZE :][: len(part)] = part
    return digests


class Disks:
    """`root` has the disks, and `name` is its path in the store's namespaces."""

    def __init__(self, root, name):
        self._root, self._name = root, str(name)
        self._digests = {}  # by path: (inode, change time), digests
        self._is_stopped = threading.Event()
        self._lock = threading.Lock()
        self._thread = threading.Thread(target=self._sample_repeatedly)
        self.samples = []

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_stopped.set()
        self._thread.join()

    def _sample_repeatedly(self):
        pause = 0
        while not self._is_stopped.wait(max(_MIN_PAUSE_SECONDS, pause)):
            start = time.thread_time()
            self.add_sample()
            pause = _PAUSE_FACTOR * (time.thread_time() - start)

    def add_sample(self):
        with self._lock, contextlib.suppress(OSError):  # a disk is being wiped or unmounted
            begin, running_servers, copies = time.monotonic(), self._list_running_servers(), {}
            for key, server, version, path, header_size in self._iterate_copies():
                with contextlib.suppress(FileNotFoundError):
                    status = path.stat()
                    # The sticky bit marks a link, or the target of an unfinished migration.
                    if status.st_size and stat.S_IMODE(status.st_mode) != stat.S_ISVTX:
                        token = status.st_ino, status.st_ctime_ns
                        is_recent = time.time() - status.st_ctime < 1  # it may change in that tick
                        if (cached := self._digests.get(path, [None]))[0] != token:
                            cached = None if is_recent else token, _read_digests(path, header_size)
                            self._digests[path] = cached
                        copies.setdefault(key, {})[server] = version, cached[1]
            sets = self._list_replica_sets()
            self.samples.append(Sample(begin, time.monotonic(), running_servers, sets, copies))

    def _iterate_copies(self):
        for disk in self._root.glob("disk*[0-9]"):
            server = int(disk.name.removeprefix("disk"))
            for path in disk.glob("brick/stamphunt-*/[fp]*"):
                yield str(path.relative_to(disk / "brick")), server, 0, path, 0
            for path in disk.glob("[0-9A-F][0-9A-F]/chunk_*.mfs"):
                _, chunk_id, version = path.stem.split("_")
                yield chunk_id, server, int(version, 16), path, CHUNK_HEADER_SIZE

    def _list_replica_sets(self):
        text = "".join(path.read_text() for path in self._root.glob("state/vols/v/info"))
        numbers = list(map(int, re.findall(r"^brick-\d+=.*disk(\d+)-brick$", text, re.M)))
        return [numbers[index : index + 3] for index in range(0, len(numbers), 3)]

    def _list_running_servers(self):
        return {
            get_server_number(argument)
            for process in psutil.process_iter(["name"])
            if process.info["name"] in ("glusterfsd", "mfschunkserver")
            for argument in self._list_arguments(process)
            if argument.startswith(self._name)
        }

    @staticmethod
    def _list_arguments(process):
        with contextlib.suppress(psutil.Error):
            return [] if process.status() == psutil.STATUS_STOPPED else process.cmdline()
        return []

    def locate_byte(self, file, offset):
        """Return the key of the copies that hold a byte, and its offset in them."""
        if not (self._root / "master").exists():
            return file, offset
        index, offset = divmod(offset, CHUNK_SIZE)
        output = subprocess.run(["mfsfileinfo", self._root / "A" / file], capture_output=True)
        match = re.search(rf"chunk {index}: (\w{{16}})_", output.stdout.decode())
        return match and match[1], offset

    def has_overdue_copy(self, file, block, server, is_legal, heal_window):
        """Return whether the server's copy is wrong now, or was for a window without an outage.

        A `server` of None asks for too few copies. A period counts up to the samples around it.
        """
        key, offset = self.locate_byte(file, block * BLOCK_SIZE)
        start = 0
        for index, sample in enumerate(self.samples):
            is_wrong = _is_wrong_copy(sample, key, offset // BLOCK_SIZE, server, is_legal)
            if not is_wrong or not sample.running_servers >= {server} - {None}:
                start = index
                continue
            ends = [item.end for item in self.samples[index + 1 : index + 2]]
            if next(iter(ends), math.inf) - self.samples[start].begin >= heal_window:
                return True
        return False

    def find_copies(self, file, offset):
        """Return the paths of a byte's copies by server, and its position in them."""
        key, offset = self.locate_byte(file, offset)
        paths = [*self._root.glob(f"disk*/brick/{key}"), *self._root.glob(f"disk*/*/chunk_{key}_*")]
        copies = {
            int(path.relative_to(self._root).parts[0].removeprefix("disk")): path
            for path in paths
            if not path.stat().st_mode & stat.S_ISVTX
        }
        return copies, offset + CHUNK_HEADER_SIZE * (key != file)


def _is_wrong_copy(sample, key, index, server, is_legal):
    """A copy is wrong if it is absent, outdated or illegal, or differs from another legal one."""
    copies = sample.copies.get(key, {})
    for members in (item for item in sample.replica_sets if server in item):
        copies = {number: copy for number, copy in copies.items() if number in members}
    latest_version = max((version for version, _ in copies.values()), default=0)
    digests = {
        number: int(values[index]) if index < len(values) else 0
        for number, (version, values) in copies.items()
        if version == latest_version
    }
    if server is None:
        return bool(key) and len(digests) < REPLICA_COUNT
    if server not in digests:
        return len(digests) < REPLICA_COUNT and bool(digests or (not sample.replica_sets and key))
    legal = {digest for digest in digests.values() if is_legal(digest, sample.begin, sample.end)}
    return legal != {digests[server]}
