"""Conversion between records and their 32 byte planes, which compress faster.

The kernels move 32-bit words, so that the byte shuffle is a contiguous loop that vectorizes. Their
signatures compile them at import, and not in the thread that first needs them.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from stamphunt.model.arrays import ByteArray
from stamphunt.model.records import RECORD_SIZE

_RECORD_WORDS = RECORD_SIZE // 4


def split_planes(data: memoryview, block_records: int) -> list[memoryview]:
    """Return the planes of each block of `block_records` records, which `data` must fill."""
    rows = np.frombuffer(data, np.uint32).reshape(-1, block_records, _RECORD_WORDS)
    planes = np.empty((len(rows), RECORD_SIZE, block_records), np.uint8)
    _fill_planes(rows, planes)
    return [block.data for block in planes]


@njit("void(Array(uint32, 3, 'C', readonly=True), uint8[:, :, ::1])", cache=True, nogil=True)
def _fill_planes(rows: NDArray[np.uint32], planes: ByteArray) -> None:
    count = rows.shape[1]
    column = np.empty(count, np.uint32)
    for block in range(len(rows)):
        for word in range(_RECORD_WORDS):
            for index in range(count):
                column[index] = rows[block, index, word]
            for byte in range(4):
                plane, shift = planes[block, 4 * word + byte], np.uint32(8 * byte)
                for index in range(count):
                    plane[index] = column[index] >> shift


@njit("uint32[::1](Array(uint8, 1, 'C', readonly=True), int64, int64)", cache=True)
def join_planes(planes: ByteArray, start: int, end: int) -> NDArray[np.uint32]:
    """Return the words of the records from `start` to `end` of one block."""
    stride = len(planes) // RECORD_SIZE
    count = min(end, stride) - start
    words = np.empty(count * _RECORD_WORDS, np.uint32)
    column = np.empty(count, np.uint32)
    for word in range(_RECORD_WORDS):
        for byte in range(4):
            plane = planes[(4 * word + byte) * stride + start :]
            for index in range(count):
                column[index] = column[index] >> np.uint32(8) | np.uint32(plane[index]) << 24
        for index in range(count):
            words[index * _RECORD_WORDS + word] = column[index]
    return words
