"""The clients' own record: their system calls on the mounts, with monotonic times."""

import math
import os
import pickle
import sys
from dataclasses import dataclass
from pathlib import Path

from tests.support.store_oracle.startup.sitecustomize import get_subject

READS, SYNCS = ("pread", "preadv"), ("fsync", "fdatasync")


@dataclass
class Call:
    id: tuple
    name: str
    handle: tuple | None  # the ID of the `open` that gave the descriptor
    mount: str
    path: str  # at the time of that `open`
    begin: float
    end: float = math.inf
    error: int = 0
    result: object = None
    offset: int | None = None  # or the size of a truncation
    length: int = 0
    data: object = b""  # written or read. For a data file, a digest per block
    flags: int = 0
    new_path: str = ""
    source: tuple = ()  # of a copy: its handle and offset

    @property
    def has_succeeded(self):
        return self.end < math.inf and not self.error


def get_recording_variables(directory):
    """Return the environment variables with which a child process records into `directory`."""
    paths = [str(Path(__file__).with_name("startup")), os.environ.get("PYTHONPATH")]
    return {
        "PYTHONPATH": os.pathsep.join(filter(None, paths)),
        "STORE_ORACLE_DIRECTORY": str(directory),
        "STORE_ORACLE_PREFIX": sys.prefix,
    }


def read_calls(directory, path):
    """Return the calls on the data file, script or shared directory of `path`, by their begin."""
    events = {}
    if (log_path := directory / str(get_subject(path))).exists():
        with log_path.open("rb") as stream:
            while stream.peek(1):
                event = pickle.load(stream)
                events.setdefault(event["id"], {}).update(event)
    return sorted((Call(**event) for event in events.values()), key=lambda call: call.begin)


def find_sync_end(call, syncs):
    """Return when the first of `syncs` that began after the successful `call` had succeeded."""
    ends = (sync.end for sync in syncs if sync.has_succeeded and sync.begin > call.end)
    return min(ends, default=math.inf) if call.has_succeeded else math.inf
