"""Searches a server's copies of the probe file for bytes that no probe has written."""

import contextlib
import time
from collections.abc import Iterator

import numpy as np

from stamphunt.model.content import make_stamp
from stamphunt.model.layout import Layout, make_address
from stamphunt.stamp.blocks import identify_bytes
from stamphunt.targets.control_protocol import PROBE_WRITER, ProbeFileScan, ProbeFileScanResult
from stamphunt.targets.extents import ExtentReader, open_copy
from stamphunt.targets.owner_blocks import is_torn_token
from stamphunt.targets.protocol import (
    MEDIA_ERRORS,
    PAGE_SIZE,
    ReplicaFile,
    ReplicaReader,
    allocate_buffer,
)

_BUFFER_SIZE = 1 << 20
_MAX_SCAN_SECONDS = 5.0
_MAX_SUSPECT_COUNT = 64  # each one costs its own reads


def scan_probe_file(
    layout: Layout, reader: ReplicaReader, request: ProbeFileScan
) -> ProbeFileScanResult:
    """Raises OSError and ReplicaUnavailableError. An absent copy has no such bytes."""
    deadline, addresses = time.monotonic() + _MAX_SCAN_SECONDS, list[int]()
    keys = {copy.key for copy in request.copies}
    if isinstance(reader, ExtentReader):
        keys = {"", *reader.list_extents(sorted(keys - {""}))}
    for key, first_block, block_count in (copy for copy in request.copies if copy.key in keys):
        path, start = (
            layout.get_path(layout.file_count),
            make_address(layout.file_count, first_block),
        )
        with (
            contextlib.suppress(FileNotFoundError),
            contextlib.closing(open_copy(reader, path, key)) as file,
        ):
            for suspects in _iterate_suspects(layout, file, start, block_count):
                addresses += suspects
                if len(addresses) >= _MAX_SUSPECT_COUNT or time.monotonic() > deadline:
                    return ProbeFileScanResult(addresses[:_MAX_SUSPECT_COUNT], is_complete=False)
    return ProbeFileScanResult(addresses, is_complete=True)


def _iterate_suspects(
    layout: Layout, file: ReplicaFile, start_address: int, block_count: int
) -> Iterator[list[int]]:
    """Yield, for each read, the blocks that hold neither zeros nor a probe's stamp."""
    size, offset = layout.block_size, 0
    alignment, buffer = max(size, PAGE_SIZE), allocate_buffer(max(size, _BUFFER_SIZE))
    while (data := file.find_data(offset)) and data[0] < block_count * size:
        offset = max(offset, data[0] // alignment * alignment)
        length = min(len(buffer), max(-(-(data[1] - offset) // alignment), 1) * alignment)
        addresses = start_address + offset // size + np.arange(length // size)
        addresses = addresses[addresses < start_address + block_count]
        try:
            buffer[file.read_into(offset, buffer[:length]) :] = 0
        except OSError as error:
            if error.errno not in MEDIA_ERRORS:
                raise
            yield addresses.tolist()
        else:
            blocks = zip(addresses.tolist(), buffer.reshape(-1, size), strict=False)
            yield [
                address
                for address, block in blocks
                if block.any()
                and (content := identify_bytes(layout, address, block.tobytes()))
                < make_stamp(PROBE_WRITER, 0)
                and not is_torn_token(layout, address, content)
            ]
        offset += length
