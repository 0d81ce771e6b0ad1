#!/usr/bin/env python3
"""Confirms without stamphunt that ceph-fuse returns wrong bytes for a file that is being written.

Processes overwrite, extend and truncate small files through mount A, without O_DIRECT, and
sync now and then. Others read them through both mounts. The exit code is 1 if a read has a byte
at a wrong offset, or one that is older than the last sync before its open.
"""

import collections
import multiprocessing
import os
import random
import sys
import time

DURATION_SECONDS = 40
READ_SIZE = 128 << 10
STEP_COUNT = 20
PERIOD = 11

synced_position = multiprocessing.RawValue("q", 0)  # file number * STEP_COUNT + step


def write_range(descriptor: int, step: int, start: int, length: int) -> None:
    """Each byte has the step, and its own offset modulo PERIOD."""
    offsets = range(start, start + length)
    os.pwrite(descriptor, bytes(offset % PERIOD * STEP_COUNT + step for offset in offsets), start)


def write_files() -> None:
    for number in range(sys.maxsize):
        descriptor = os.open(f"/run/store/A/mixed-{number}", os.O_RDWR | os.O_CREAT)
        size = 0
        for step in range(1, STEP_COUNT):
            write_range(descriptor, step, 0, random.randrange(1, size + 2))
            size += random.randrange(1, 6000)
            write_range(descriptor, step, size, 40)
            if random.random() < 0.2:
                os.ftruncate(descriptor, size + 20)
            if random.random() < 0.3:
                os.pread(descriptor, size, 0)
            if random.random() < 0.5:
                os.fsync(descriptor)
                synced_position.value = number * STEP_COUNT + step
                if random.random() < 0.5:
                    os.close(descriptor)
                    descriptor = os.open(f"/run/store/A/mixed-{number}", os.O_RDWR)
            time.sleep(random.random() / 100)
        os.close(descriptor)


def read_files(mount: str) -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(random.random() / 200)
        number, synced_step = divmod(synced_position.value, STEP_COUNT)
        if not synced_step:
            continue
        descriptor = os.open(f"/run/store/{mount}/mixed-{number}", os.O_RDONLY)
        data = os.pread(descriptor, READ_SIZE, 0)
        os.close(descriptor)
        if any(byte and byte // STEP_COUNT != offset % PERIOD for offset, byte in enumerate(data)):
            state = "have bytes at a wrong offset"
        else:
            state = "are correct" if data and data[0] >= synced_step else "are stale"
        counts[f"reads through {mount} {state}"] += 1
    return counts


def main() -> int:
    context = multiprocessing.get_context("fork")
    context.Process(target=write_files, daemon=True).start()
    with context.Pool(4) as pool:
        counts = sum(pool.map(read_files, "AABB"), collections.Counter())
    for description, count in sorted(counts.items()):
        print(count, description)
    return int(any(not description.endswith("correct") for description in counts))


if __name__ == "__main__":
    sys.exit(main())
