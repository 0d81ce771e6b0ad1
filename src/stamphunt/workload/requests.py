"""The array layouts that a client's kernels share.

A request table has one row per field and one column per request, so that a row is an array of an
IoBatch. It has one spare column, for the last offset.
"""

import numpy as np

from stamphunt.model.arrays import Int64Array

ADDRESS, OFFSET, SEQUENCE, SERVED_BY, KIND, SCHEDULED_MICROSECONDS, IS_COMPLETE = range(7)
IS_RARE = 7  # the range is unlikely to be written again before an audit
FIELD_COUNT = 8

# A write of the same range follows a READ_BEFORE_WRITE.
WRITE, READ, READ_BEFORE_WRITE = range(3)

ANY_ADDRESS = -1  # in a follow-up: the planner draws the range


class FollowUpQueue:
    """Requests that result from earlier ones. They are planned before any new request.

    A row is (kind, address, block count, scheduled microseconds, is rare). Kernels use the array.
    """

    def __init__(self) -> None:
        self.rows: Int64Array = np.empty((16, 5), np.int64)
        self.count = 0

    def reserve(self, row_count: int) -> None:
        if self.count + row_count > len(self.rows):
            self.rows = np.resize(self.rows, (2 * (self.count + row_count), 5))

    def append(self, kind: int, address: int, block_count: int, scheduled: int = 0) -> None:
        self.reserve(1)
        self.rows[self.count] = kind, address, block_count, scheduled, 0
        self.count += 1
