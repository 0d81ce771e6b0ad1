#!/usr/bin/env python3
"""Confirms without stamphunt that reads corrupt the size of a sharded file that is truncated.

Files are only truncated through mount A, while threads read them there. The exit code is 1 if
mount B then shows another size than the last one, or an error.
"""

import contextlib
import os
import sys
import threading
from pathlib import Path

FILE_COUNT = 40
READER_COUNT = 3
SIZES = 702, 131072, 65536, 32768, 100


def read_until_set(path: Path, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        with contextlib.suppress(OSError), path.open("rb", buffering=0) as stream:
            stream.read(4096)


def has_correct_size(name: str) -> bool:
    path, stop_event = Path("/run/store/A", name), threading.Event()
    try:
        with path.open("wb", buffering=0) as stream:
            for _ in range(READER_COUNT):
                threading.Thread(target=read_until_set, args=[path, stop_event]).start()
            for size in SIZES:
                stream.truncate(size)
        return Path("/run/store/B", name).stat().st_size == SIZES[-1]
    except OSError:
        return False
    finally:
        stop_event.set()


def main() -> int:
    names = (f"truncated{os.getpid()}-{number}" for number in range(FILE_COUNT))
    wrong_count = sum(not has_correct_size(name) for name in names)
    print(f"{wrong_count} of {FILE_COUNT} files have a wrong size or give an error")
    return int(wrong_count > 0)


if __name__ == "__main__":
    sys.exit(main())
