"""A stamp decoder written from docs/internals/audit.md. The payload is compared by checksum."""

import struct
import zlib

SECTOR_SIZE = 512
ZEROS = 0
PREFILL = 1 << 40 | 1
INVALID = -1


def make_stamp(writer, sequence):
    return writer << 40 | sequence


def decode_stamp(data, path, block):
    """Return the stamp that every sector of `data` has for this address, ZEROS or INVALID."""
    if data == bytes(len(data)):
        return ZEROS
    directory, name = path.split("/")
    if not name[1:].isdigit():
        return INVALID  # the probe file
    stamp = struct.unpack_from("<Q", data, 24)[0]
    identity = (b"SHT1", int(name[1:]), int(directory.removeprefix("stamphunt-"), 16))
    for offset in range(0, len(data), SECTOR_SIZE):
        expected = (*identity, block * len(data) + offset, stamp)
        if struct.unpack_from("<4sIQQQ", data, offset) != expected:
            return INVALID
    return stamp


def describe_block(data, path, block):
    return decode_stamp(data, path, block), zlib.crc32(data)
