"""Latency histograms: arrays of counts in logarithmic buckets, which add up elementwise."""

import math

import numpy as np

from stamphunt.model.arrays import Int64Array

_BUCKETS_PER_DOUBLING = 16
BUCKET_COUNT = 32 * _BUCKETS_PER_DOUBLING


def create_histogram() -> Int64Array:
    return np.zeros(BUCKET_COUNT, np.int64)


def get_bucket(seconds: float) -> int:
    microseconds = max(seconds * 1e6, 1.0)
    return min(int(math.log2(microseconds) * _BUCKETS_PER_DOUBLING), BUCKET_COUNT - 1)


def get_percentile_ms(histogram: Int64Array, percentile: float) -> float:
    """Return the upper bound of the percentile's bucket, at most 4.4% high, or 0 if empty."""
    totals = np.cumsum(histogram)
    if totals[-1] == 0:
        return 0.0
    bucket = int(np.searchsorted(totals, totals[-1] * percentile / 100))
    return round(float(2 ** ((bucket + 1) / _BUCKETS_PER_DOUBLING)) / 1000, 3)
