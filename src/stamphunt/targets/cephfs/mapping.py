"""Computes the placement groups of objects, as every Ceph client does."""

from collections.abc import Sequence

import numpy as np

from stamphunt.model.arrays import Int64Array

_INITIAL_WORD = 0x9E3779B9
_LEFT_SHIFTS = (-13, 8, -13, -12, 16, -5, -3, 10, -15)  # negative: to the right
_ROUND_BYTES = 12
_REVERSED_BYTES = np.array([int(f"{byte:08b}"[::-1], 2) for byte in range(256)], np.uint8)


def hash_object_names(namespace: str, names: Sequence[str]) -> Int64Array:
    """Return Bob Jenkins's 1996 hash ("lookup2"), which Ceph calls rjenkins. Names are ASCII."""
    texts = np.array([f"{namespace}\x1f{name}" for name in names] if namespace else names, "S")
    lengths, hashes = np.char.str_len(texts), np.zeros(len(names), np.int64)
    for length in np.unique(lengths).tolist():
        round_count, is_selected = length // _ROUND_BYTES + 1, lengths == length
        padded = texts[is_selected].astype(f"S{round_count * _ROUND_BYTES}")
        rounds = padded.view("<u4").reshape(-1, round_count, 3).transpose(1, 2, 0)
        rounds[-1, 2] = (rounds[-1, 2] << 8) + length
        state = np.array([[_INITIAL_WORD], [_INITIAL_WORD], [0]], np.uint32)
        for words in rounds:
            oldest, middle, newest = state + words
            for shift in _LEFT_SHIFTS:
                shifted = newest << shift if shift > 0 else newest >> -shift
                oldest, middle, newest = middle, newest, (oldest - middle - newest) ^ shifted
            state = np.array([oldest, middle, newest])
        hashes[is_selected] = state[2]
    return hashes


def compute_placement_groups(hashes: Int64Array, group_count: int) -> Int64Array:
    """Take the low bits of a hash, and one bit fewer where that group does not exist yet."""
    mask = (1 << (group_count - 1).bit_length()) - 1
    return np.where(hashes & mask < group_count, hashes & mask, hashes & mask >> 1)


def reverse_hash_bits(hashes: Int64Array) -> Int64Array:
    return _REVERSED_BYTES[hashes.astype(">u4").view(np.uint8)].view("<u4").astype(np.int64)
