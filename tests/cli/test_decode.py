import json
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stamphunt.cli.decode import decode_ranges
from stamphunt.model.layout import make_address
from stamphunt.stamp.blocks import generate_block
from tests.support.command_line import run_stamphunt
from tests.support.reports import NEW_STAMP, OLD_STAMP, make_layout

LAYOUT = make_layout()
BLOCKS = [generate_block(LAYOUT, make_address(3, block), NEW_STAMP) for block in (5, 6)]
OLD_BLOCK = generate_block(LAYOUT, make_address(3, 5), OLD_STAMP)


def summarize(chunks):
    return [(item.start, item.length, item.state, item.offset) for item in decode_ranges(chunks)]


def test_one_write_is_one_range():
    assert summarize(BLOCKS) == [(0, 8192, "stamped", 5 * 4096)]


def test_torn_and_corrupt_sectors_are_told_apart():
    data = bytearray(BLOCKS[0][:2048] + OLD_BLOCK[2048:] + bytes(1024))
    data[600] ^= 1
    assert summarize([bytes(data)]) == [
        (0, 512, "stamped", 20480),
        (512, 512, "unrecognized", None),
        (1024, 1024, "stamped", 21504),
        (2048, 2048, "stamped", 22528),
        (4096, 1024, "zeros", None),
    ]


def test_stamps_are_found_at_any_alignment():
    assert summarize([b"SHT1 header", BLOCKS[0], BLOCKS[1][:100]]) == [
        (0, 11, "unrecognized", None),
        (11, 4096, "stamped", 20480),
        (4107, 100, "unrecognized", None),
    ]


@settings(deadline=None, derandomize=True)
@given(
    st.lists(st.sampled_from([*BLOCKS, OLD_BLOCK[:700], b"x" * 37, 512, 8192]), max_size=8),
    st.integers(1, 3000),
)
def test_chunking_and_holes_do_not_change_the_result(parts, chunk_size):
    data = b"".join(bytes(part) for part in parts)
    expected = summarize([data])
    assert sum(length for _, length, _, _ in expected) == len(data)
    assert summarize(parts) == expected
    assert summarize(data[i : i + chunk_size] for i in range(0, len(data), chunk_size)) == expected


def test_holes_of_a_sparse_file_are_not_read(tmp_path):
    path = tmp_path / "replica"
    with path.open("wb") as stream:
        stream.seek(1 << 39)
        stream.write(BLOCKS[0])
        stream.truncate(1 << 40)
    ranges = map(json.loads, run_stamphunt("decode", path, "--json").stdout.splitlines())
    assert [(item["start"], item["length"], item.get("writer")) for item in ranges] == [
        (0, 1 << 39, None),
        (1 << 39, 4096, 7),
        ((1 << 39) + 4096, (1 << 39) - 4096, None),
    ]


@pytest.mark.parametrize("is_piped", [False, True])
def test_offset_and_length_select_a_range(tmp_path, is_piped):
    data = random.Random(1).randbytes(4096) + BLOCKS[0] + OLD_BLOCK
    (tmp_path / "dump").write_bytes(data)
    source = "-" if is_piped else tmp_path / "dump"
    options = ("--offset", "4KiB", "--length", "4096")
    result = run_stamphunt("decode", source, *options, input=data, text=False)
    assert [line.split() for line in result.stdout.decode().splitlines()[1:]] == [
        ["4096", "4096", "write", "7:41", "of", LAYOUT.get_path(3), "at", "byte", "20480"]
    ]
