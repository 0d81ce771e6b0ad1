"""`stamphunt decode`: reads the stamps in any file, in constant memory and with no history."""

import errno
import os
import stat
import sys
from argparse import Namespace
from collections.abc import Generator, Iterable, Iterator
from io import FileIO
from typing import Literal

import numpy as np
from msgspec import Struct, structs

from stamphunt.cli.decode_kernel import STAMPED, ZEROS, measure_range
from stamphunt.cli.output import print_json_lines, print_lines
from stamphunt.model.content import SECTOR_SIZE
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.findings import Stamp
from stamphunt.model.scenario import Size
from stamphunt.model.toml_file import convert_argument
from stamphunt.report.finding_text import describe_stamp
from stamphunt.stamp.blocks import describe_sectors

CHUNK_SIZE = 1 << 20


class DecodedRange(Struct, kw_only=True, omit_defaults=True):
    """Bytes of the input with one origin. The optional fields are what their stamps say."""

    start: int
    length: int
    state: Literal["stamped", "zeros", "unrecognized"]
    file: str | None = None
    offset: int | None = None
    writer: int | None = None
    sequence: int | None = None


def decode_file(arguments: Namespace) -> int:
    start = convert_argument("--offset", arguments.offset, Size)
    length = convert_argument("--length", arguments.length or str(sys.maxsize), Size)
    ranges = decode_ranges(_read_input(arguments.file, start, length), start)
    if arguments.json:
        print_json_lines(ranges)
    else:
        print_lines(_describe_ranges(ranges))
    return 0


def decode_ranges(chunks: Iterable[bytes | int], start: int = 0) -> Iterator[DecodedRange]:
    """An integer in `chunks` stands for that many zeros, and is a multiple of the sector size."""
    current: DecodedRange | None = None
    for part in _split_chunks(chunks, start):
        if current and part == structs.replace(
            current,
            start=part.start,
            length=part.length,
            offset=None if current.offset is None else current.offset + current.length,
        ):
            current.length += part.length
            continue
        if current:
            yield current
        current = part
    if current:
        yield current


def _split_chunks(chunks: Iterable[bytes | int], start: int) -> Iterator[DecodedRange]:
    # A stamp may begin anywhere in a sector, so two sectors wait for the next chunk.
    margin, data = 2 * SECTOR_SIZE, b""
    for chunk in chunks:
        skipped = max(0, chunk - 2 * margin) if isinstance(chunk, int) else 0
        data += bytes(chunk - skipped) if isinstance(chunk, int) else chunk
        end = yield from _split_data(data, len(data) - margin, start)
        data, start = data[end:], start + end
        if skipped:  # `data` is now all zeros, so the skipped ones may come before it
            yield DecodedRange(start=start, length=skipped, state="zeros")
            start += skipped
    yield from _split_data(data, len(data), start)


def _split_data(data: bytes, limit: int, start: int) -> Generator[DecodedRange, None, int]:
    """Return the number of bytes that the yielded ranges cover."""
    array, index = np.frombuffer(data, np.uint8), 0
    while index < limit:
        kind, end = measure_range(array, index, limit)
        part = DecodedRange(start=start + index, length=end - index, state="unrecognized")
        if kind == STAMPED:
            [run] = describe_sectors(data[index : index + SECTOR_SIZE])
            part.state, part.file, part.offset = "stamped", run.file, run.offset
            part.writer, part.sequence = run.writer, run.sequence
        elif kind == ZEROS:
            part.state = "zeros"
        yield part
        index = end
    return index


def _read_input(name: str, start: int, length: int) -> Iterator[bytes | int]:
    try:
        with open(0 if name == "-" else name, "rb", buffering=0, closefd=name != "-") as stream:
            yield from _read_chunks(stream, start, start + length)
    except OSError as error:
        raise ConfigurationError(f"cannot read {name}: {error.strerror}") from error


def _read_chunks(stream: FileIO, start: int, end: int) -> Iterator[bytes | int]:
    position = stream.seek(start) if stream.seekable() else 0
    while position < start and (data := stream.read(min(CHUNK_SIZE, start - position))):
        position += len(data)
    while start <= position < end:
        hole_size = min(_measure_hole(stream, position), end - position)
        if hole_size := hole_size // SECTOR_SIZE * SECTOR_SIZE:
            yield hole_size
            position = stream.seek(position + hole_size)
        elif data := stream.read(min(CHUNK_SIZE, end - position)):
            yield data
            position += len(data)
        else:
            return


def _measure_hole(stream: FileIO, position: int) -> int:
    """Return how many bytes from `position` are a hole of a sparse file."""
    status = os.fstat(stream.fileno())
    if not stat.S_ISREG(status.st_mode):
        return 0
    try:
        return stream.seek(position, os.SEEK_DATA) - position
    except OSError as error:
        return max(0, status.st_size - position) if error.errno == errno.ENXIO else 0
    finally:
        stream.seek(position)


def _describe_ranges(ranges: Iterable[DecodedRange]) -> Iterator[str]:
    for index, item in enumerate(ranges):
        if not index:
            yield f"{'Start':>14} {'Length':>12}  Content"
        content: str = item.state
        if item.state == "stamped":
            stamp = describe_stamp(Stamp(item.writer or 0, item.sequence or 0))
            content = f"{stamp} of {item.file} at byte {item.offset}"
        yield f"{item.start:>14} {item.length:>12}  {content}"
