"""An adapter for one directory whose client library has a selectable defect."""

import contextlib
import fcntl
import os
import random
import threading
import time
from pathlib import Path

from stamphunt.targets.posix import PosixOptions, PosixTarget
from stamphunt.targets.registry import get_options
from stamphunt.targets.threaded import ThreadedSession

TORN_BYTES = 3 * 512


class DefectiveOptions(PosixOptions, frozen=True, kw_only=True):
    defect: str
    defect_seconds: float = 1e9


class DefectiveTarget(PosixTarget):
    options_type = DefectiveOptions

    async def open_session(self, client_index, session_id):
        spec = self.context.spec
        return ThreadedSession(DefectiveClient(get_options(spec.scenario)), spec.layout)


class DefectiveClient:
    """Writes cover one block. A block's other content, if any, is a file outside the replica.

    * `torn`: a write fails after 3 sectors, and its other sectors follow `defect_seconds` later.
    * `unstable`: a write fails and is not stored, but half of the reads return it for that long.
    * `stale`: a few reads return the content from before the last write.
    """

    def __init__(self, options):
        self._root = Path(options.replica_directories[0])
        self._defect, self._seconds = options.defect, options.defect_seconds

    def write(self, path, offset, data):
        with self._lock_block(path, offset) as (descriptor, other):
            other.unlink(missing_ok=True)
            is_selected = Path(path).name == "f0" and random.random() < 0.3
            if is_selected and self._defect != "stale":
                other.write_bytes(data)
                if self._defect == "torn":
                    os.pwrite(descriptor, data[:TORN_BYTES], offset)
                    arguments = path, offset, bytes(data)
                    threading.Timer(self._seconds, self._complete_write, arguments).start()
                raise TimeoutError
            if is_selected:
                other.write_bytes(os.pread(descriptor, len(data), offset))
            return os.pwrite(descriptor, data, offset)

    def read_into(self, path, offset, buffer):
        with self._lock_block(path, offset) as (descriptor, other):
            count = os.preadv(descriptor, [buffer], offset)
            is_active = other.exists() and time.time() < other.stat().st_mtime + self._seconds
            probability = {"torn": 0, "unstable": 0.5, "stale": 0.1}[self._defect]
            if is_active and random.random() < probability:
                buffer[: other.stat().st_size] = other.read_bytes()
            return count

    def close(self):
        pass

    def _complete_write(self, path, offset, data):
        with self._lock_block(path, offset) as (descriptor, _):
            if os.pread(descriptor, TORN_BYTES, offset) == data[:TORN_BYTES]:
                os.pwrite(descriptor, data, offset)

    @contextlib.contextmanager
    def _lock_block(self, path, offset):
        with (self._root / path).open("r+b") as stream:
            fcntl.flock(stream, fcntl.LOCK_EX)
            yield stream.fileno(), self._root.parent / f"other-{Path(path).name}-{offset}"
