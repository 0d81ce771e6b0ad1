"""Splits bytes into ranges of one origin. Stamped sectors are found at any alignment."""

import numpy as np
from numba import njit

from stamphunt.model.arrays import ByteArray
from stamphunt.model.content import SECTOR_SIZE
from stamphunt.stamp.kernels import MAGIC, SECTOR_WORDS, WordArray, is_sector_valid

STAMPED, ZEROS, UNRECOGNIZED = range(3)


@njit(cache=True)
def _load_sector(data: ByteArray, start: int, words: WordArray) -> bool:
    """Copy the sector at `start` into `words`, and return whether it is a valid stamp."""
    if start + SECTOR_SIZE > len(data):
        return False
    for index in range(4):
        if data[start + index] != MAGIC >> 8 * index & 0xFF:
            return False
    sector, source = words.view(np.uint8), data[start : start + SECTOR_SIZE]
    for index in range(SECTOR_SIZE):
        sector[index] = source[index]
    return bool(is_sector_valid(words, 0))


@njit(cache=True)
def measure_range(data: ByteArray, start: int, limit: int) -> tuple[int, int]:
    """Return the kind and end of the range at `start`. Its sectors start before `limit`."""
    words = np.empty(SECTOR_WORDS, np.uint64)
    if _load_sector(data, start, words):
        file_word, run_id, offset, stamp = words[0], words[1], words[2], words[3]
        end = start + SECTOR_SIZE
        while end < limit and _load_sector(data, end, words):
            is_same_write = words[0] == file_word and words[1] == run_id and words[3] == stamp
            if not is_same_write or words[2] != offset + np.uint64(end - start):
                break
            end += SECTOR_SIZE
        return STAMPED, end
    kind, end = ZEROS, start
    while end < limit:
        stop, combined = min(end + SECTOR_SIZE, len(data)), 0
        for index in range(end, stop):
            if data[index] == MAGIC & 0xFF and _load_sector(data, index, words):
                stop = index
                break
            combined |= data[index]
        sector_kind = UNRECOGNIZED if combined else ZEROS
        if stop == end or (end > start and sector_kind != kind):
            break
        kind, end = sector_kind, stop
    return kind, end
