#!/usr/bin/env python3
"""Confirms without stamphunt that a mount returns data that another one has truncated.

Mount B reads a file. Mount A then truncates it to 0 bytes, extends it, syncs it and closes it, and
B opens and reads it again. No calls overlap. The exit code is 1 if B got the old data.
"""

import os
import sys
from pathlib import Path

FILE_COUNT = 100
OLD_SIZE = 9000
NEW_SIZE = 100


def main() -> int:
    stale_count = 0
    for number in range(FILE_COUNT):
        writer_path, reader_path = (Path("/run/store", mount, f"file{number}") for mount in "AB")
        writer_path.write_bytes(content := os.urandom(OLD_SIZE))
        assert reader_path.read_bytes() == content
        with writer_path.open("r+b", buffering=0) as stream:
            stream.truncate(0)
            stream.truncate(NEW_SIZE)
            os.fsync(stream.fileno())
        stale_count += reader_path.read_bytes() == content[:NEW_SIZE]
        assert writer_path.read_bytes() == bytes(NEW_SIZE)
    print(f"{stale_count} of {FILE_COUNT} reads have truncated data")
    return int(stale_count > 0)


if __name__ == "__main__":
    sys.exit(main())
