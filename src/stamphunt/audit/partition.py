"""A shard's written addresses, grouped by their index in the placement table.

The block index is in address order, and a replica set's blocks are spread over all of it. Without
this grouping, the final audit of each set would read the whole index.
"""

import os
import tempfile
from bisect import bisect_right
from pathlib import Path
from typing import NamedTuple

import numpy as np

from stamphunt.audit.scope import ADDRESS_LIMIT, Units
from stamphunt.history.judge import Judge
from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import compute_unit

WINDOW_SIZE = 1 << 17

_ADDRESS_BYTES = 8


def has_changed_since(judge: Judge, position: int) -> bool:
    return bool(len(judge.scan_addresses(np.array([0]), np.array([ADDRESS_LIMIT]), position, 1)))


def get_geometry(units: Units) -> tuple[int, int, int]:
    return units.unit_blocks, units.units_per_file, units.period


class _Window(NamedTuple):
    end: int  # it has the addresses from the previous window's end to this one
    offsets: Int64Array  # by table index: where its addresses start in the file, and one more


class AddressPartition:
    """Built on demand, one window of addresses at a time, in a temporary file.

    It is complete only as long as no block has changed since `position`.
    """

    def __init__(self, directory: Path, position: int, units: Units) -> None:
        self.position = position
        self.geometry = get_geometry(units)
        self._file = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115
        self._windows: list[_Window] = []

    def read_window(self, judge: Judge, start: int, units: Units) -> tuple[Int64Array, int]:
        """Return the ascending addresses in `units` of the window that has `start`, and its end.

        While that window is not built yet, build the next one and return no addresses.
        """
        index = bisect_right(self._windows, start, key=lambda window: window.end)
        if index == len(self._windows):
            self._append_window(judge)
            return np.zeros(0, np.int64), start
        window = self._windows[index]
        first, last = window.offsets[[units.members[0], units.members[-1] + 1]] * _ADDRESS_BYTES
        addresses = np.frombuffer(os.pread(self._file.fileno(), last - first, first), np.int64)
        return np.sort(addresses[units.contains(addresses)]), window.end

    def _append_window(self, judge: Judge) -> None:
        unit_blocks, units_per_file, period = self.geometry
        start, offset = (
            (self._windows[-1].end, self._windows[-1].offsets[-1]) if self._windows else (0, 0)
        )
        addresses = judge.scan_addresses(
            np.array([start]), np.array([ADDRESS_LIMIT]), 0, WINDOW_SIZE
        )
        indexes = compute_unit(addresses, unit_blocks, units_per_file) % period
        order = np.argsort(indexes, kind="stable")
        self._file.seek(offset * _ADDRESS_BYTES)
        self._file.write(addresses[order].tobytes())
        self._file.flush()
        end = int(addresses[-1]) + 1 if len(addresses) == WINDOW_SIZE else ADDRESS_LIMIT
        offsets = offset + np.searchsorted(indexes[order], np.arange(period + 1))
        self._windows.append(_Window(end, offsets))
