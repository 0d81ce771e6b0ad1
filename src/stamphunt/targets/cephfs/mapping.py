"""Computes the placement group of an object, as every Ceph client does."""

import struct

_WORD_MASK = 0xFFFFFFFF
_INITIAL_WORD = 0x9E3779B9
_LEFT_SHIFTS = (-13, 8, -13, -12, 16, -5, -3, 10, -15)  # negative: to the right


def hash_object_name(namespace: str, name: str) -> int:
    """Return Bob Jenkins's 1996 hash ("lookup2"), which Ceph calls rjenkins."""
    data = (f"{namespace}\x1f{name}" if namespace else name).encode()
    *groups, (first, second, third) = struct.iter_unpack("<3I", data + bytes(12 - len(data) % 12))
    groups.append((first, second, (third << 8) + len(data)))
    state = _INITIAL_WORD, _INITIAL_WORD, 0
    for group in groups:
        oldest, middle, newest = (sum(pair) & _WORD_MASK for pair in zip(state, group, strict=True))
        for shift in _LEFT_SHIFTS:
            shifted = newest << shift if shift > 0 else newest >> -shift
            word = ((oldest - middle - newest) ^ shifted) & _WORD_MASK
            oldest, middle, newest = middle, newest, word
        state = oldest, middle, newest
    return newest


def compute_placement_group(name_hash: int, group_count: int) -> int:
    """Take the low bits of the hash, and one bit fewer where that group does not exist yet."""
    mask = (1 << (group_count - 1).bit_length()) - 1
    return name_hash & mask if name_hash & mask < group_count else name_hash & mask >> 1
