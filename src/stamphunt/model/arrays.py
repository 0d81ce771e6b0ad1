"""Array type aliases, and ranges of values. Arrays in messages are one-dimensional."""

import numpy as np
from numpy.typing import NDArray

Int64Array = NDArray[np.int64]
FloatArray = NDArray[np.float64]
ByteArray = NDArray[np.uint8]
BoolArray = NDArray[np.bool_]
RecordArray = NDArray[np.void]


def expand_ranges(starts: Int64Array, counts: Int64Array) -> Int64Array:
    """Concatenate `arange(starts[i], starts[i] + counts[i])` for all `i`."""
    offsets = np.cumsum(counts) - counts
    values: Int64Array = np.repeat(starts - offsets, counts) + np.arange(int(counts.sum()))
    return values
