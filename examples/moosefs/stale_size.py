#!/usr/bin/env python3
"""Confirms without stamphunt that a writer's own read can end at the file's previous size.

    sudo examples/moosefs/store.sh examples/moosefs/stale_size.py {open,stat,list} {A,B}

One thread changes a file's size through mount A, while others repeat the given query through the
given mount. After all calls have returned, the writer reads through its own descriptor. The exit
code is 1 if such a read ended at the previous size.
"""

import itertools
import os
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

OLD_SIZE = 700
NEW_SIZES = {"append": 1400, "truncate up": 1400, "truncate down": 300}
DURATION_SECONDS = 30
THREAD_COUNT = 2
QUERY_SECONDS = 0.002  # before the size changes
QUERIES = {
    "open": lambda path: os.close(os.open(path, os.O_RDONLY)),
    "stat": Path.stat,
    "list": lambda path: os.listdir(path.parent),
}


def repeat_query(query, path, stop_event):
    while not stop_event.is_set():
        query(path)


def measure_read_size(change, query, query_mount):
    """Apply `change` to a new file, and return the number of bytes that the writer then reads."""
    with tempfile.NamedTemporaryFile(dir="/run/store/A") as file:
        descriptor, new_size, stop_event = file.fileno(), NEW_SIZES[change], threading.Event()
        assert os.write(descriptor, b"x" * OLD_SIZE) == OLD_SIZE
        arguments = query, Path("/run/store", query_mount, Path(file.name).name), stop_event
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            futures = [executor.submit(repeat_query, *arguments) for _ in range(THREAD_COUNT)]
            time.sleep(QUERY_SECONDS)
            if change == "append":
                assert os.write(descriptor, b"y" * (new_size - OLD_SIZE)) == new_size - OLD_SIZE
            else:
                os.ftruncate(descriptor, new_size)
            stop_event.set()  # a lookup that begins after the change would correct the size
            for future in futures:
                future.result()
        read_size = 0
        while data := os.pread(descriptor, 4096, read_size):
            read_size += len(data)
        return read_size


def main(query_name, query_mount):
    read_counts, stale_counts = Counter(), Counter()
    changes, deadline = itertools.cycle(NEW_SIZES), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        read_size = measure_read_size(change := next(changes), QUERIES[query_name], query_mount)
        assert read_size in (OLD_SIZE, NEW_SIZES[change]), read_size
        read_counts[change] += 1
        stale_counts[change] += read_size == OLD_SIZE
    for change, read_count in read_counts.items():
        print(f"{change}: {stale_counts[change]} of {read_count} reads end at the previous size")
    return int(stale_counts.total() > 0)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 3 else __doc__)
