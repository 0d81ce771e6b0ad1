"""Single blocks as bytes, for findings and for people. Hot paths use `stamp.kernels`."""

from collections.abc import Iterable, Iterator

import numpy as np
from msgspec import structs

from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import SECTOR_SIZE, split_stamp
from stamphunt.model.findings import SectorRun
from stamphunt.model.layout import Layout, split_address
from stamphunt.stamp.kernels import (
    HEADER_WORDS,
    SECTOR_WORDS,
    fill_range,
    identify_range,
    is_sector_valid,
)

_NO_STAMP = -1


def generate_block(layout: Layout, address: int, stamp: int) -> bytes:
    buffer = np.empty(layout.block_size, np.uint8)
    fill_range(buffer, layout.block_size, layout.run_id, address, stamp)
    return buffer.tobytes()


def identify_bytes(layout: Layout, address: int, data: bytes) -> int:
    """Return the content ID of one block."""
    contents = np.empty(1, np.int64)
    buffer = np.frombuffer(bytearray(data), np.uint8)
    identify_range(buffer, layout.block_size, layout.run_id, address, contents)
    return int(contents[0])


def has_invalid_block(layout: Layout, base_address: int, offset: int, data: bytes) -> bool:
    """Return whether `data`, at `offset` bytes after `base_address`, has a negative content ID."""
    size = layout.block_size
    return any(
        identify_bytes(layout, base_address + (offset + start) // size, data[start : start + size])
        < 0
        for start in range(0, len(data) - size + 1, size)
    )


def _identify_payload_words(
    layout: Layout, address: int, data: bytes, stamps: Iterable[int]
) -> Int64Array:
    """Return for each word of `data` the one of `stamps` with that payload word, or _NO_STAMP."""
    words = np.frombuffer(data, np.int64)
    is_payload = np.arange(len(words)) % SECTOR_WORDS >= HEADER_WORDS
    word_stamps = np.full(len(words), _NO_STAMP)
    for stamp in stamps:
        expected_words = np.frombuffer(generate_block(layout, address, stamp), np.int64)
        word_stamps[is_payload & (words == expected_words)] = stamp
    return word_stamps


def find_contained_stamps(
    layout: Layout, address: int, data: bytes, stamps: Iterable[int]
) -> list[int]:
    """Return those of `stamps` of which `data` has a whole payload word, in ascending order.

    A header is no proof: a split inside it can join two stamps to a third one.
    """
    return sorted({*_identify_payload_words(layout, address, data, stamps).tolist()} - {_NO_STAMP})


def is_mix_of(layout: Layout, address: int, data: bytes, stamps: Iterable[int]) -> bool:
    """Return whether `data` consists of pieces of the versions `stamps`, split at any bytes.

    Among hundreds of versions, one has any given byte value by chance. So a version explains
    bytes anywhere only if a whole word of `data` identifies it. Any other version explains one
    short piece, at an end of the block or between the pieces of two different versions.
    """
    stamps = list(stamps)
    found = np.frombuffer(data, np.uint8)

    def select_equal_bytes(stamp: int) -> BoolArray:
        expected = np.frombuffer(generate_block(layout, address, stamp), np.uint8)
        return np.equal(found, expected)

    words = found.view(np.int64)
    word_stamps = _identify_payload_words(layout, address, data, stamps)
    identified_indexes = np.flatnonzero(word_stamps != _NO_STAMP)
    payload_stamps = set(word_stamps[identified_indexes].tolist())
    # One flipped bit can turn a header's stamp into another one of the same writer.
    header_stamps = {
        stamp
        for stamp in set(words[HEADER_WORDS - 1 :: SECTOR_WORDS].tolist()).intersection(stamps)
        if all((stamp ^ other).bit_count() > 1 for other in payload_stamps)
    }
    is_explained = np.zeros(len(found), np.bool_)
    for stamp in payload_stamps | header_stamps:
        is_explained |= select_equal_bytes(stamp)

    offsets = np.flatnonzero(~is_explained)
    gap_indexes = identified_indexes.searchsorted(offsets // words.itemsize)
    neighbors = [_NO_STAMP, *word_stamps[identified_indexes].tolist(), _NO_STAMP]
    for gap_index in np.unique(gap_indexes).tolist():
        previous_stamp, next_stamp = neighbors[gap_index : gap_index + 2]
        gap_offsets = offsets[gap_indexes == gap_index]
        start = 0 if previous_stamp == _NO_STAMP else gap_offsets[0]
        end = len(found) if next_stamp == _NO_STAMP else gap_offsets[-1] + 1
        if previous_stamp == next_stamp or not any(
            select_equal_bytes(stamp)[start:end].all() for stamp in stamps
        ):
            return False
    return True


def find_first_wrong_byte(
    layout: Layout, address: int, data: bytes, stamps: Iterable[int]
) -> int | None:
    """Return the first offset at which `data` differs from the most similar of `stamps`."""
    found = np.frombuffer(data, np.uint8)
    differences = (
        np.flatnonzero(found != np.frombuffer(generate_block(layout, address, stamp), np.uint8))
        for stamp in stamps
    )
    nearest = min(differences, key=len, default=None)
    return None if nearest is None or not len(nearest) else int(nearest[0])


def describe_sectors(
    data: bytes, layout: Layout | None = None, address: int = 0
) -> list[SectorRun]:
    """Decode whole sectors. With `layout`, compare their stamps with the block at `address`."""
    runs: list[SectorRun] = []
    for sector in _decode_sectors(data, layout, address):
        if runs and is_continuation(runs[-1], sector):
            runs[-1].sector_count += 1
        else:
            runs.append(sector)
    return runs


def is_continuation(run: SectorRun, following: SectorRun) -> bool:
    """Return whether `following` has the origin of `run`, and starts where `run` ends."""
    return following == structs.replace(
        run,
        first_sector=run.first_sector + run.sector_count,
        sector_count=following.sector_count,
        offset=None if run.offset is None else run.offset + run.sector_count * SECTOR_SIZE,
    )


def _decode_sectors(data: bytes, layout: Layout | None, address: int) -> Iterator[SectorRun]:
    words = np.frombuffer(bytearray(data), np.uint64)
    expected_file_index, block = split_address(address)
    for index, start in enumerate(range(0, len(words), SECTOR_WORDS)):
        if not is_sector_valid(words, start):
            is_corrupt = words[start : start + SECTOR_WORDS].any()
            yield SectorRun(
                first_sector=index, sector_count=1, state="corrupt" if is_corrupt else "zeros"
            )
            continue
        file_word, run_id, offset, stamp = words[start : start + HEADER_WORDS].tolist()
        file_index = file_word >> 32
        writer, sequence = split_stamp(stamp)
        sector = SectorRun(
            first_sector=index,
            sector_count=1,
            state="valid",
            run_id=f"{run_id:016x}",
            file=f"stamphunt-{run_id:016x}/f{file_index}",
            offset=offset,
            writer=writer,
            sequence=sequence,
        )
        if layout is not None:
            expected_offset = block * layout.block_size + index * SECTOR_SIZE
            if run_id != layout.run_id:
                sector.state = "foreign"
            elif (file_index, offset) != (expected_file_index, expected_offset):
                sector.state = "misdirected"
        yield sector
