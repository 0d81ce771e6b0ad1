"""Inspects replica files on a server: their length and their inode."""

import contextlib
from functools import partial

import numpy as np

from stamphunt.audit.protocol import Excess, FilesRequest, FileStatus, StoredCopy
from stamphunt.model.findings import FindingKind, classify_content
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, Layout
from stamphunt.stamp.blocks import has_invalid_block, identify_bytes
from stamphunt.targets.extents import open_copy, read_stored_attributes
from stamphunt.targets.protocol import (
    MEDIA_ERRORS,
    PAGE_SIZE,
    ReplicaFile,
    ReplicaReader,
    allocate_buffer,
)

_EXCESS_SEARCH_SIZE = 1 << 20


def inspect_files(layout: Layout, reader: ReplicaReader, request: FilesRequest) -> list[FileStatus]:
    """Skip the files that are missing or unreadable, which the scan of their blocks reports."""
    statuses = []
    for copy in request.copies:
        path = layout.get_path(copy.start_address >> FILE_SHIFT)
        try:
            with contextlib.closing(open_copy(reader, path, copy.key)) as file:
                read_excess = _read_extent_excess if copy.key else _read_excess
                status = FileStatus(copy.start_address, None, read_excess(layout, file, copy))
                # With a Protocol, `isinstance` costs more than all system calls for the file.
                if request.include_identities and hasattr(file, "get_identity"):
                    status.identity = file.get_identity()
            if copy.key:
                is_first = not copy.start_address & BLOCK_MASK
                is_corrupt = partial(has_invalid_block, layout, copy.start_address)
                status.attributes = read_stored_attributes(reader, copy.key, is_first, is_corrupt)
        except (FileNotFoundError, NotADirectoryError):
            continue
        except OSError as error:
            if error.errno not in MEDIA_ERRORS:
                raise
            continue
        if status != FileStatus(copy.start_address, None, None):
            statuses.append(status)
    return statuses


def _read_excess(layout: Layout, file: ReplicaFile, _: StoredCopy) -> Excess | None:
    if (file_size := file.get_size()) <= layout.file_size:
        return None
    excess = Excess(file_size, layout.file_blocks, b"")
    with contextlib.suppress(OSError):  # the size alone proves the finding
        if data := file.find_data(layout.file_size):
            excess.block = min(data[0] // layout.block_size, BLOCK_MASK)
        offset = excess.block * layout.block_size
        start = offset % PAGE_SIZE
        buffer = allocate_buffer(max(layout.block_size, PAGE_SIZE))
        buffer[file.read_into(offset - start, buffer) :] = 0
        excess.data = buffer[start : start + layout.block_size].tobytes()
    return excess


def _read_extent_excess(layout: Layout, file: ReplicaFile, copy: StoredCopy) -> Excess | None:
    """A store may pad the copy of an extent with zeros, so only other bytes count.

    A trailer may follow the last byte of data, so only stamps count in a copy that can have one.
    """
    size, start = layout.block_size, copy.block_count * layout.block_size
    file_size = file.get_size()
    end = file_size if copy.end_block_count is None else min(file_size, copy.end_block_count * size)
    alignment = max(size, PAGE_SIZE)
    while start < end and (data := file.find_data(start)):
        offset = max(data[0], start) // alignment * alignment
        buffer = allocate_buffer(max(size, _EXCESS_SEARCH_SIZE))
        buffer[max(min(file.read_into(offset, buffer), end - offset), 0) :] = 0
        buffer[: max(start - offset, 0)] = 0
        blocks, start = buffer.reshape(-1, size), offset + len(buffer)
        for index in np.flatnonzero(blocks.any(axis=1)).tolist():
            block = min((copy.start_address & BLOCK_MASK) + offset // size + index, BLOCK_MASK)
            excess = Excess(file_size, block, blocks[index].tobytes())
            content = identify_bytes(layout, copy.start_address & ~BLOCK_MASK | block, excess.data)
            has_stamp = content > 0 or classify_content(content) != FindingKind.CORRUPT_BLOCK
            if copy.end_block_count is None or has_stamp:
                return excess
    return None
