"""A hash map from two integers to a non-negative integer, for kernels.

A map is an array of rows (first key, second key, value) with linear probing. An extra last row
holds the number of entries, and a spare cell for the map's user. Kernels never grow a map: their
caller reserves room first.
"""

import numpy as np

from stamphunt.judge.jit import concurrent_kernel, get_words, hash_word, prefetch_word, subroutine
from stamphunt.model.arrays import Int64Array

EMPTY = -1
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def create_map(capacity: int = 16) -> Int64Array:
    table = np.full((capacity + 1, 3), EMPTY, np.int64)
    table[-1] = 0
    return table


def reserve_entries(table: Int64Array, count: int) -> Int64Array:
    """Return `table`, or a larger copy, with room for `count` more entries."""
    required = (int(table[-1, 0]) + count) * 3 // 2 + 1
    if required < len(table):
        return table
    larger = create_map(1 << required.bit_length())
    larger[-1, 1] = table[-1, 1]
    _copy_entries(table, larger)
    return larger


@subroutine
def _get_home_slot(table: Int64Array, first: int, second: int) -> int:
    return int(hash_word(int(np.int64(np.uint64(first) * _MULTIPLIER)) ^ second)) & len(table) - 2


@subroutine
def prefetch_pair(table: Int64Array, first: int, second: int) -> None:
    word = 3 * _get_home_slot(table, first, second)
    prefetch_word(get_words(table), word)
    prefetch_word(get_words(table), word + 8)


@subroutine
def find_slot(table: Int64Array, first: int, second: int) -> int:
    """Return the row of the pair, or else the empty row where it belongs."""
    slot = _get_home_slot(table, first, second)
    while table[slot, 2] != EMPTY and (table[slot, 0] != first or table[slot, 1] != second):
        slot = slot + 1 & len(table) - 2
    return slot


@subroutine
def insert_pair(table: Int64Array, slot: int, first: int, second: int, value: int) -> None:
    """`slot` is the result of `find_slot` for the pair."""
    table[-1, 0] += table[slot, 2] == EMPTY
    table[slot, 0], table[slot, 1], table[slot, 2] = first, second, value


@subroutine
def delete_slot(table: Int64Array, slot: int) -> None:
    """Later rows of the probe sequence move back, so no tombstone is left."""
    mask = len(table) - 2
    table[-1, 0] -= 1
    following = slot + 1 & mask
    while table[following, 2] != EMPTY:
        home = _get_home_slot(table, table[following, 0], table[following, 1])
        if following - home & mask >= following - slot & mask:
            for column in range(3):
                table[slot, column] = table[following, column]
            slot = following
        following = following + 1 & mask
    table[slot, 2] = EMPTY


@concurrent_kernel
def _copy_entries(source: Int64Array, target: Int64Array) -> None:
    for row in range(len(source) - 1):
        first, second, value = source[row, 0], source[row, 1], source[row, 2]
        if value != EMPTY:
            insert_pair(target, find_slot(target, first, second), first, second, value)
