import json

import numpy as np
import pytest

from benchmarks.support.journal_load import create_records
from stamphunt.journal.archive import Archive, write_archive
from stamphunt.journal.chunks import ChunkReader, DamagedChunkError, encode_chunk
from stamphunt.model.errors import ConfigurationError


def open_chunk(content, label="label"):
    return ChunkReader(label, lambda offset, size: content[offset : offset + size], len(content))


def test_any_range_of_a_chunk_can_be_read():
    records = create_records(1, 10_000)
    chunk = open_chunk(encode_chunk("label", records.tobytes(), boundary=7))
    assert (chunk.record_count, chunk.boundary) == (10_000, 7)
    for start, count in np.random.default_rng(1).integers(0, 11_000, (100, 2)).tolist():
        assert chunk.read_records(start, count) == records[start : start + count].tobytes()


def test_realistic_records_take_at_most_16_bytes():
    records = create_records(2, 1 << 17)
    assert len(encode_chunk("label", records.tobytes())) <= 16 * len(records)


def test_every_changed_byte_truncation_and_wrong_label_is_detected():
    content = encode_chunk("label", create_records(3, 20).tobytes())
    for offset, byte in enumerate(content):
        changed = content[:offset] + bytes([byte ^ 1]) + content[offset + 1 :]
        for damaged in (changed, content[:offset]):
            with pytest.raises(DamagedChunkError):
                open_chunk(damaged).read_records(0, 20)
    with pytest.raises(DamagedChunkError):
        open_chunk(content, "other label")


@pytest.mark.parametrize("key", ["format_version", "end_position"])
async def test_a_changed_archive_manifest_is_refused(tmp_path, key):
    await write_archive(None, 0, 0, tmp_path)
    assert len(Archive(tmp_path).read(0, 10)) == 0
    path = tmp_path / "manifest.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {key: 9}))
    with pytest.raises(ConfigurationError, match=r"format_version=9|wrong checksum"):
        Archive(tmp_path)
