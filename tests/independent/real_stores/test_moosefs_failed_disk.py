"""A chunkserver keeps working without a failed disk, and the master lists its other chunks."""

import shutil

import pytest

from stamphunt.targets.moosefs.chunks import MooseChunkReader
from stamphunt.targets.protocol import ReplicaUnavailableError

KEY = "0000000000000007_00000001"


@pytest.mark.parametrize("has_failed_disk", [False, True])
def test_new_chunk_on_the_remaining_disk_is_read(tmp_path, has_failed_disk):
    disks = [tmp_path / "first", tmp_path / "second"]
    for disk in disks:
        for number in range(256):
            (disk / f"{number:02X}").mkdir(parents=True)
    reader = MooseChunkReader(disks)
    assert reader.list_extents([KEY]) == []
    if has_failed_disk:
        shutil.rmtree(disks[0])
    (disks[1] / f"07/chunk_{KEY}.mfs").write_bytes(bytes(8192) + b"data")
    assert reader.list_extents([KEY]) == [KEY]
    assert reader.read_cached_extent(KEY, 0, 4) == b"data"
    if has_failed_disk:  # it may hold any other chunk
        with pytest.raises(ReplicaUnavailableError, match="first/00 is not available"):
            reader.list_extents(["0000000000000008_00000001"])
