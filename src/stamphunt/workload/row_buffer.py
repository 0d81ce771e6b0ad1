"""A growing array that kernels append to."""

import numpy as np
from numpy.typing import NDArray


class RowBuffer:
    """`rows[:count]` are in use. Rows are copied as bytes, which NumPy does much faster."""

    def __init__(self, dtype: np.dtype[np.void]) -> None:
        self.rows: NDArray[np.void] = np.empty(0, dtype)
        self.count = 0

    def reserve_rows(self, row_count: int) -> None:
        if self.count + row_count > len(self.rows):
            used = self.rows[: self.count]
            self.rows, self.count = np.empty(2 * self.count + row_count, used.dtype), 0
            self.append_rows(used)

    def append_rows(self, rows: NDArray[np.void]) -> None:
        if len(rows):
            self.reserve_rows(len(rows))
            self.rows[self.count : self.count + len(rows)].view(np.uint8)[:] = rows.view(np.uint8)
            self.count += len(rows)

    def take_rows(self) -> NDArray[np.void]:
        """Return a copy of the rows, and empty the buffer."""
        rows, self.count = self.rows[: self.count], 0
        return rows.view(np.uint8).copy().view(rows.dtype) if len(rows) else rows
