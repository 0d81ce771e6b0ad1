#!/usr/bin/env python3
"""Confirms without stamphunt that a mount reads old data from a brick that is full.

Each of three bricks is filled in turn. Several threads then write different blocks of one file
through mount A, with O_DIRECT and fsync. Each reads its block through mount B after the fsync has
returned. The exit code is 1 if a read is stale.
"""

import functools
import mmap
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

BLOCK_SIZE = 4096
BLOCK_COUNT = 200
FILE_COUNT = 4
THREAD_COUNT = 4
SPACE_CHECK_SECONDS = 6  # a brick notices free space within this time


def is_read_stale(writer: int, reader: int, block: int) -> bool:
    data, buffer = mmap.mmap(-1, BLOCK_SIZE), mmap.mmap(-1, BLOCK_SIZE)
    data[:] = b"x" * BLOCK_SIZE
    assert os.pwrite(writer, data, block * BLOCK_SIZE) == BLOCK_SIZE
    os.fsync(writer)
    assert os.preadv(reader, [buffer], block * BLOCK_SIZE) == BLOCK_SIZE
    return buffer[:] != data[:]


def count_stale_reads(brick_number: int) -> int:
    checks = []
    for index in range(FILE_COUNT):
        name = f"stale-read-{brick_number}-{index}"
        writer = os.open(f"/run/store/A/{name}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        os.ftruncate(writer, BLOCK_COUNT * BLOCK_SIZE)
        reader = os.open(f"/run/store/B/{name}", os.O_RDONLY | os.O_DIRECT)
        checks.append(functools.partial(is_read_stale, writer, reader))
    subprocess.run(["store", "fill_disk", str(brick_number)], check=True)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        stale_count = sum(sum(executor.map(check, range(BLOCK_COUNT))) for check in checks)
    os.unlink(f"/run/store/disk{brick_number}/filler")
    print(f"full brick {brick_number}: {stale_count} of {FILE_COUNT * BLOCK_COUNT} reads are stale")
    time.sleep(SPACE_CHECK_SECONDS)
    return stale_count


if __name__ == "__main__":
    sys.exit(sum(map(count_stale_reads, range(3))) > 0)
