"""Reads that end before the end of a file."""

import asyncio
import os

import pytest

from stamphunt.targets.posix_files import DirectPosixFileSession


@pytest.mark.parametrize("chunk_size", [10_000, 1_000])
def test_short_direct_read_is_not_the_end_of_the_file(tmp_path, monkeypatch, chunk_size):
    expected, preadv = os.urandom(16_384), os.preadv

    def read_within_chunk(descriptor, buffers, offset):
        return preadv(descriptor, [buffers[0][: chunk_size - offset % chunk_size]], offset)

    (tmp_path / "file").write_bytes(expected)
    monkeypatch.setattr(os, "O_DIRECT", 0)  # FUSE requires no alignment
    monkeypatch.setattr(os, "preadv", read_within_chunk)

    async def read_file():
        return await DirectPosixFileSession(tmp_path).read_uncached("file", 0, len(expected))

    assert asyncio.run(read_file()) == expected
