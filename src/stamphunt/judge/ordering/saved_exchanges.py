"""A host's latest exchanges in a file, for the records that a restarted relay finds in the spools.

An outdated, damaged or missing file only widens the intervals that this relay reports. So the file
is overwritten in place: ext4 starts writing a file to the disk when it replaces another one.
"""

import os
import struct
from pathlib import Path

from xxhash import xxh3_64_intdigest

from stamphunt.judge.ordering.batch_format import EXCHANGE_DTYPE
from stamphunt.judge.ordering.rows import decode_rows
from stamphunt.model.arrays import RecordArray

_SAVED_EXCHANGE_COUNT = 64
_HEADER = struct.Struct("<QQ")  # the checksum and the length of the rows


def save_exchanges(path: Path, clock_id: int, exchanges: RecordArray) -> None:
    """Raises OSError."""
    data = exchanges[-_SAVED_EXCHANGE_COUNT:].tobytes()
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
    try:
        os.write(descriptor, _HEADER.pack(xxh3_64_intdigest(data, clock_id), len(data)) + data)
    finally:
        os.close(descriptor)


def load_exchanges(path: Path, clock_id: int) -> RecordArray:
    """Return none unless the file is intact, and has times of the clock `clock_id`."""
    try:
        checksum, length = _HEADER.unpack_from(content := path.read_bytes())
    except (OSError, struct.error):
        return decode_rows(b"", EXCHANGE_DTYPE)
    data = content[_HEADER.size :][:length]
    is_intact = checksum == xxh3_64_intdigest(data, clock_id)
    return decode_rows(data if is_intact else b"", EXCHANGE_DTYPE)
