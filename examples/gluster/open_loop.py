#!/usr/bin/env python3
"""Confirms without stamphunt that a mount returns ENOENT for an existing file in a rebalance.

Three bricks are added to three, and a rebalance moves files to them. Meanwhile, several processes
stat and open the same files through both mounts. No brick is stopped, and no file is removed
or renamed. The exit code is 1 if a call fails with ENOENT.
"""

import errno
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

MOUNTS = [Path("/run/store/A"), Path("/run/store/B")]
STOP_FILE = Path("/run/store/open-loop.stop")
DIRECTORY_NAME = "open-loop"
FILE_COUNT = 300
FILE_SIZE = 64 << 10
FILES_PER_SECOND = 30  # the clock selects the file, so that all processes look up the same one
PROCESSES_PER_MOUNT = 4
CALLS = {"stat": os.stat, "open": lambda path: os.close(os.open(path, os.O_RDWR | os.O_DIRECT))}


def list_paths(mount: Path) -> list[Path]:
    return [mount / DIRECTORY_NAME / f"f{index}" for index in range(FILE_COUNT)]


def count_results(mount: Path) -> Counter[tuple[str, str]]:
    """Return the number of calls by call name and result, once STOP_FILE exists."""
    counts: Counter[tuple[str, str]] = Counter()
    paths = list_paths(mount)
    while not STOP_FILE.exists():
        for call_name, call in CALLS.items():
            try:
                call(paths[int(time.monotonic() * FILES_PER_SECOND) % FILE_COUNT])
                counts[call_name, "success"] += 1
            except OSError as error:
                counts[call_name, errno.errorcode[error.errno]] += 1
    return counts


def main() -> int:
    (MOUNTS[0] / DIRECTORY_NAME).mkdir()
    for path in list_paths(MOUNTS[0]):
        with path.open("wb", buffering=0) as file:
            file.write(os.urandom(FILE_SIZE))
            os.fsync(file)
    mounts = MOUNTS * PROCESSES_PER_MOUNT
    with ProcessPoolExecutor(len(mounts)) as executor:
        results = executor.map(count_results, mounts)
        try:
            subprocess.run(["store", "command_add_brick"], check=True, capture_output=True)
        finally:
            STOP_FILE.touch()
        counts = sum(results, Counter())
    assert all(path.stat().st_size == FILE_SIZE for path in list_paths(MOUNTS[1]))
    for (call_name, result), count in sorted(counts.items()):
        print(f"{call_name}: {count} {result}")
    return any(result == "ENOENT" for _, result in counts)


if __name__ == "__main__":
    sys.exit(main())
