"""Compare hash trees from the root down, only where they differ."""

from collections.abc import Awaitable, Callable

import numpy as np

from stamphunt.audit.scope import NO_ADDRESSES, Ranges
from stamphunt.audit.tree import NODE_WORDS
from stamphunt.model.arrays import Int64Array

FANOUT = 8
LEAF_ENTRIES = 8


async def find_differing_leaves(
    root: Ranges,
    root_nodes: list[Int64Array],
    get_nodes: Callable[[Ranges], Awaitable[list[Int64Array]]],
    copy_count: int = 1,
) -> Ranges:
    """Return the ranges in which the trees differ, each with about LEAF_ENTRIES blocks at most.

    `get_nodes` returns the nodes of each tree, as `root_nodes` does for `root`. A tree may have
    up to `copy_count` entries for one block.
    """
    ranges, trees = root, root_nodes
    leaf_starts, leaf_ends = [NO_ADDRESSES], [NO_ADDRESSES]
    while True:
        nodes = np.stack(trees).reshape(len(trees), len(ranges), NODE_WORDS)
        differs = (nodes != nodes[0]).any(axis=(0, 2))
        is_leaf = nodes[:, :, 0].max(axis=0) <= LEAF_ENTRIES * copy_count
        leaf_starts.append(ranges.starts[differs & is_leaf])
        leaf_ends.append(ranges.ends[differs & is_leaf])
        starts, ends = ranges.starts[differs & ~is_leaf], ranges.ends[differs & ~is_leaf]
        if not len(starts):
            return Ranges(np.sort(np.concatenate(leaf_starts)), np.sort(np.concatenate(leaf_ends)))
        widths = -(-(ends - starts) // FANOUT)
        bounds = starts[:, None] + widths[:, None] * np.arange(FANOUT + 1)
        bounds = np.minimum(bounds, ends[:, None])
        is_used = bounds[:, :-1] < bounds[:, 1:]
        ranges = Ranges(bounds[:, :-1][is_used], bounds[:, 1:][is_used])
        trees = await get_nodes(ranges)
