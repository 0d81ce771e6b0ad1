#!/usr/bin/env python3
"""Confirms without stamphunt that a mount can return old data just after another one's write.

One process writes a growing counter to a block through mount A, with O_DIRECT and fsync. Another
reads it through mount B. The exit code is 1 if a read returns less than was synced before it began.
"""

import itertools
import mmap
import multiprocessing
import os
import sys
import time

BLOCK_SIZE = 4096
DURATION_SECONDS = 30

synced_counter = multiprocessing.RawValue("q", 0)


def write_counters(descriptor: int) -> None:
    buffer = mmap.mmap(-1, BLOCK_SIZE)
    for counter in itertools.count(1):
        buffer[:8] = counter.to_bytes(8)
        assert os.pwrite(descriptor, buffer, 0) == BLOCK_SIZE
        os.fsync(descriptor)
        synced_counter.value = counter


def main() -> int:
    writer = os.open("/run/store/A/counter", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    os.ftruncate(writer, BLOCK_SIZE)
    context = multiprocessing.get_context("fork")
    context.Process(target=write_counters, args=[writer], daemon=True).start()
    reader = os.open("/run/store/B/counter", os.O_RDONLY | os.O_DIRECT)
    buffer, deadline = mmap.mmap(-1, BLOCK_SIZE), time.monotonic() + DURATION_SECONDS
    read_count = stale_count = 0
    while time.monotonic() < deadline:
        minimum = synced_counter.value
        assert os.preadv(reader, [buffer], 0) == BLOCK_SIZE
        read_count += 1
        stale_count += int.from_bytes(buffer[:8]) < minimum
    print(f"{stale_count} of {read_count} reads are stale")
    return int(stale_count > 0)


if __name__ == "__main__":
    sys.exit(main())
