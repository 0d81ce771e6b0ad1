"""Locates chunks. The master cannot list those of a file, but it counts them."""

import contextlib
import itertools
import logging
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from stamphunt.model.placement import HOLE_EXTENT, UNKNOWN_EXTENT, ExtentLocation
from stamphunt.targets.extents import EXTENTS_PER_QUERY
from stamphunt.targets.moosefs.connection import (
    MAX_REQUEST_COUNT,
    MasterConnection,
    connect_to_master,
)
from stamphunt.targets.store_queries import query_in_threads
from stamphunt.targets.threaded import run_in_thread

logger = logging.getLogger(__name__)

Request = TypeVar("Request")
Result = TypeVar("Result")

FileChunks = dict[int, ExtentLocation]  # by chunk index

_MIN_SPARSE_HOLE_COUNT = 64  # the chunks of a file with fewer holes are not remembered


class ChunkLocator:
    """Remembers which chunks a sparse file had, and asks the master about them in every query.

    Chunk IDs are never reused. So if the master's count equals the number of remembered chunks, and
    all of them still have their IDs afterwards, every other index was a hole when it counted.
    """

    def __init__(self) -> None:
        self._chunk_ids: dict[int, dict[int, str]] = {}  # by inode and chunk index

    async def locate_chunks(
        self, mount: Path, indexes: Mapping[Path, Sequence[int]]
    ) -> dict[Path, FileChunks]:
        """Return a location for each of `indexes`. A file whose query failed has no entry."""
        inodes = await query_in_threads(lambda path: path.stat().st_ino, indexes)
        remembered = {inode: dict(self._chunk_ids.get(inode, {})) for inode in inodes.values()}
        counts = await _query_master(mount, MasterConnection.count_chunks, list(remembered))
        files = {path: (inode, c) for path, inode in inodes.items() if (c := counts.get(inode))}
        unproven = {
            path: [(inode, index) for index in indexes[path] if index < file_counts.end_index]
            for path, (inode, file_counts) in files.items()
        }
        complete = {
            path: [(inode, index) for index in remembered[inode] if index < file_counts.end_index]
            for path, (inode, file_counts) in files.items()
            if len(remembered[inode]) == file_counts.allocated_count < len(unproven[path])
        }
        found = await self._query_chunks(mount, complete)
        for path, chunks in complete.items():
            chunk_ids = {chunk[1]: _get_chunk_id(found[chunk]) for chunk in chunks}
            if chunk_ids == remembered[inodes[path]]:
                del unproven[path]
        found |= await self._query_chunks(mount, unproven)
        for inode, (allocated_count, end_index) in files.values():
            is_sparse = end_index - allocated_count >= _MIN_SPARSE_HOLE_COUNT
            if is_sparse and allocated_count < EXTENTS_PER_QUERY:
                chunk_ids = self._chunk_ids.get(inode, {})
                self._chunk_ids[inode] = {i: chunk_ids[i] for i in chunk_ids if i < end_index}
            else:
                self._chunk_ids.pop(inode, None)
        self._remember_chunks(found)
        return {
            path: {index: found.get((inode, index), HOLE_EXTENT) for index in indexes[path]}
            for path, (inode, _) in files.items()
        }

    async def list_chunks(
        self, mount: Path, expected: Mapping[Path, Sequence[int]]
    ) -> dict[Path, list[int]]:
        """Return the indexes that are no holes. A file whose query failed has no entry.

        Only a file with a chunk that is not in `expected` costs a request for each hole.
        """
        inodes = await query_in_threads(lambda path: path.stat().st_ino, expected)
        requests = {path: [(inode, i) for i in expected[path]] for path, inode in inodes.items()}
        before = await self._query_chunks(mount, requests)
        counts = await _query_master(mount, MasterConnection.count_chunks, list(inodes.values()))
        allocated = {path: [c for c in requests[path] if before[c].key] for path in requests}
        after = await self._query_chunks(mount, allocated)
        indexes = {}
        for path, chunks in allocated.items():
            if (file_counts := counts.get(inodes[path])) is None:
                continue
            chunks = [c for c in chunks if _get_chunk_id(before[c]) == _get_chunk_id(after[c])]
            if len(chunks) != file_counts.allocated_count:
                chunks = [(inodes[path], index) for index in range(file_counts.end_index)]
                found = await _query_master(mount, MasterConnection.locate_chunks, chunks)
                if len(found) < len(chunks):
                    continue
                chunks = [chunk for chunk in chunks if found[chunk] != HOLE_EXTENT]
            indexes[path] = [index for _, index in chunks]
        return indexes

    async def _query_chunks(
        self, mount: Path, files: Mapping[Path, Sequence[tuple[int, int]]]
    ) -> dict[tuple[int, int], ExtentLocation]:
        chunks = [chunk for file_chunks in files.values() for chunk in file_chunks]
        found = await _query_master(mount, MasterConnection.locate_chunks, chunks)
        return dict.fromkeys(chunks, UNKNOWN_EXTENT) | found

    def _remember_chunks(self, found: Mapping[tuple[int, int], ExtentLocation]) -> None:
        for (inode, index), location in found.items():
            if (chunk_ids := self._chunk_ids.get(inode)) is None:
                continue
            if location.key:
                chunk_ids[index] = _get_chunk_id(location)
            else:
                chunk_ids.pop(index, None)


def _get_chunk_id(location: ExtentLocation) -> str:
    return location.key.partition("_")[0]


async def _query_master(
    mount: Path,
    query: Callable[[MasterConnection, Sequence[Request]], Iterator[Result]],
    requests: Sequence[Request],
) -> dict[Request, Result]:
    """Leave out the first page that fails, and all later ones.

    The proxy forwards one request of a connection at a time, so a page takes several connections.
    One thread serves them: with one each, every reply costs a contended acquisition of the GIL.
    """
    results: dict[Request, Result] = {}

    def query_page(page: Sequence[Request]) -> None:
        with contextlib.ExitStack() as stack:
            replies = [
                query(
                    stack.enter_context(connect_to_master(mount)), page[i : i + MAX_REQUEST_COUNT]
                )
                for i in range(0, len(page), MAX_REQUEST_COUNT)
            ]
            results.update(list(zip(page, itertools.chain(*replies), strict=True)))

    try:
        for start in range(0, len(requests), EXTENTS_PER_QUERY):
            await run_in_thread(partial(query_page, requests[start : start + EXTENTS_PER_QUERY]))
    except OSError as error:
        logger.warning("a query of the MooseFS master failed: %s", error)
    return results
