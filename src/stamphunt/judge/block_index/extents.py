"""A set of addresses, stored as merged intervals."""

import numpy as np

from stamphunt.model.arrays import BoolArray, Int64Array


class ExtentSet:
    def __init__(self) -> None:
        # Invariant: starts[i] < ends[i] < starts[i + 1].
        self.starts: Int64Array = np.zeros(0, np.int64)
        self.ends: Int64Array = np.zeros(0, np.int64)

    def __bool__(self) -> bool:
        return len(self.starts) > 0

    @property
    def size(self) -> int:
        return int((self.ends - self.starts).sum())

    def add(self, starts: Int64Array, ends: Int64Array) -> None:
        """Add the intervals `[starts[i], ends[i])`, which may overlap and be in any order."""
        is_nonempty = starts < ends
        if not is_nonempty.any():
            return
        starts = np.sort(np.concatenate((self.starts, starts[is_nonempty])))
        ends = np.sort(np.concatenate((self.ends, ends[is_nonempty])))
        is_gap = starts[1:] > ends[:-1]
        self.starts = starts[np.concatenate(([True], is_gap))]
        self.ends = ends[np.concatenate((is_gap, [True]))]

    def contains(self, addresses: Int64Array) -> BoolArray:
        started_count = np.searchsorted(self.starts, addresses, "right")
        return started_count > np.searchsorted(self.ends, addresses, "right")
