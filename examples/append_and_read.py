#!/usr/bin/env python3
"""Check appends without stamphunt: one process appends, and another reads through a second mount.

    sudo examples/cephfs/store.sh examples/append_and_read.py /run/store/A /run/store/B

A correct read is a prefix of the final content. The exit code is 1 if any read was not.
"""

import multiprocessing
import os
import sys
import tempfile
from pathlib import Path

FILE_COUNT = 20
APPEND_COUNT = 40
APPEND_SIZE = 700


def append_parts(path, content):
    with path.open("r+b", buffering=0) as stream:
        for offset in range(0, len(content), APPEND_SIZE):
            stream.write(content[offset : offset + APPEND_SIZE])
            os.fsync(stream.fileno())


def main(writer_mount, reader_mount):
    read_count = wrong_count = 0
    for _ in range(FILE_COUNT):
        with tempfile.NamedTemporaryFile(dir=writer_mount) as file:
            path, content = Path(file.name), os.urandom(APPEND_COUNT * APPEND_SIZE)
            writer = multiprocessing.Process(target=append_parts, args=(path, content))
            writer.start()
            while writer.is_alive():
                with Path(reader_mount, path.name).open("rb", buffering=0) as stream:
                    data = stream.read(len(content))
                read_count += 1
                if not content.startswith(data):
                    wrong_count += 1
                    offset = next(
                        n for n in range(len(data)) if data[n : n + 1] != content[n : n + 1]
                    )
                    origin = content.find(data[offset : offset + 16])
                    print(
                        f"{len(data)} bytes read: offset {offset} has the bytes of offset {origin}"
                    )
    print(f"{wrong_count} of {read_count} reads were wrong")
    return int(wrong_count > 0)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 3 else __doc__)
