#!/usr/bin/env python3
"""Confirms a store's defect without stamphunt, with only the standard library.

While a fault command runs, threads write blocks through the first mount, each block at most once,
with O_DIRECT and fsync. Afterwards the files are read through the second mount. The exit code is 1
if an acknowledged write is lost, or a write that failed with ENOSPC is there.
"""

import argparse
import collections
import errno
import mmap
import os
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

WRITE_MOUNT, READ_MOUNT = Path("/run/store/A"), Path("/run/store/B")
BLOCK_SIZE = 4096
BLOCK_COUNT = 4096
FILE_NAMES = [f"write-once-{index}" for index in range(8)]
WRITE_INTERVAL_SECONDS = 0.01


def create_content(name: str, block: int) -> bytes:
    return f"{name} {block}".encode().ljust(BLOCK_SIZE, b".")


def write_blocks(name: str, has_fault_ended: threading.Event) -> dict[int, str]:
    """Return the outcome of each write, by block."""
    outcomes, buffer = {}, mmap.mmap(-1, BLOCK_SIZE)
    descriptor = os.open(WRITE_MOUNT / name, os.O_WRONLY | os.O_DIRECT)
    for block in random.sample(range(BLOCK_COUNT), BLOCK_COUNT):
        if has_fault_ended.wait(WRITE_INTERVAL_SECONDS):
            break
        buffer[:], byte_count = create_content(name, block), None
        try:
            byte_count = os.pwrite(descriptor, buffer, block * BLOCK_SIZE)
            os.fsync(descriptor)
            outcomes[block] = "acknowledged" if byte_count == BLOCK_SIZE else "unknown"
        except OSError as error:
            is_refused = byte_count is None and error.errno == errno.ENOSPC
            outcomes[block] = "refused" if is_refused else "unknown"
    return outcomes


def read_states(name: str, blocks: list[int]) -> list[str]:
    try:
        data = (READ_MOUNT / name).read_bytes()
    except OSError:
        return ["unreadable"] * len(blocks)
    return [
        "present" if data.startswith(create_content(name, block), block * BLOCK_SIZE) else "absent"
        for block in blocks
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefill", action="store_true", help="overwrite data instead of holes")
    parser.add_argument("fault_command", help="a shell command; it must also undo the fault")
    arguments = parser.parse_args()
    for name in FILE_NAMES:
        with (WRITE_MOUNT / name).open("xb") as stream:
            stream.write(b"-" * BLOCK_COUNT * BLOCK_SIZE if arguments.prefill else b"")
            stream.truncate(BLOCK_COUNT * BLOCK_SIZE)
            os.fsync(stream)

    has_fault_ended = threading.Event()
    with ThreadPoolExecutor(len(FILE_NAMES)) as executor:
        futures = {
            name: executor.submit(write_blocks, name, has_fault_ended) for name in FILE_NAMES
        }
        try:
            subprocess.run(["bash", "-ec", arguments.fault_command], check=True, stdout=sys.stderr)
        finally:
            has_fault_ended.set()

    counts: collections.Counter[tuple[str, str]] = collections.Counter()
    for name, future in futures.items():
        outcomes = future.result()
        counts.update(zip(outcomes.values(), read_states(name, list(outcomes)), strict=True))
    for (outcome, state), count in sorted(counts.items()):
        print(f"{count} {outcome} writes are {state}")
    lost_count = counts["acknowledged", "absent"] + counts["acknowledged", "unreadable"]
    return int(lost_count + counts["refused", "present"] > 0)


if __name__ == "__main__":
    sys.exit(main())
