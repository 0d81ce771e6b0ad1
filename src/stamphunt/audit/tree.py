"""An implicit, additive hash tree over the blocks that differ from the baseline.

The baseline is the prefill stamp in the prefilled part of a file, and zeros elsewhere. The node of
an address range is the entry count and the sum of a keyed 128-bit term per entry. With prefix sums
any range is a node, and the nodes of disjoint trees, such as the shards', add up.
"""

import numpy as np
from numba import njit

from stamphunt.audit.scope import Ranges
from stamphunt.model.arrays import Int64Array, expand_ranges
from stamphunt.model.content import PREFILL_STAMP, ZEROS
from stamphunt.model.layout import BLOCK_MASK, Layout
from stamphunt.stamp.kernels import mix_word

NODE_WORDS = 3  # the entry count, and two sums modulo 2**64

TreeKey = tuple[int, int]


def get_baseline(layout: Layout, addresses: Int64Array) -> Int64Array:
    return np.where(addresses & BLOCK_MASK < layout.prefill_blocks, PREFILL_STAMP, ZEROS)


@njit(cache=True, nogil=True)
def _accumulate_terms(
    addresses: Int64Array, contents: Int64Array, key: int, sums: Int64Array
) -> None:
    total = np.uint64(0)
    for index in range(len(addresses)):
        seed = mix_word(np.uint64(addresses[index] ^ key))
        total += mix_word(mix_word(seed ^ np.uint64(contents[index])) + seed)
        sums[index + 1] = np.int64(total)


class HashTree:
    def __init__(self, addresses: Int64Array, contents: Int64Array, key: TreeKey) -> None:
        """`addresses` must ascend."""
        self._addresses = addresses
        self._sums = np.zeros((len(key), len(addresses) + 1), np.int64)
        for word, sums in zip(key, self._sums, strict=True):
            _accumulate_terms(addresses, contents, word, sums)

    def get_nodes(self, ranges: Ranges) -> Int64Array:
        """Return NODE_WORDS words for each of `ranges`, which may span files."""
        first, last = self._find_entries(ranges)
        return np.column_stack(
            (last - first, *(self._sums[:, last] - self._sums[:, first]))
        ).ravel()

    def get_addresses(self, ranges: Ranges) -> Int64Array:
        first, last = self._find_entries(ranges)
        return self._addresses[expand_ranges(first, last - first)]

    def _find_entries(self, ranges: Ranges) -> tuple[Int64Array, Int64Array]:
        return self._addresses.searchsorted(ranges.starts), self._addresses.searchsorted(
            ranges.ends
        )
