"""An exact set of (address, content) pairs whose memory use is bounded."""

import tempfile

import numpy as np
from numpy.typing import NDArray

from stamphunt.model.arrays import BoolArray, Int64Array

_Keys = NDArray[np.bytes_]

_MAX_RESIDENT_KEYS = 1 << 19


class PairSet:
    """Sorted runs of 16-byte keys. Small runs are merged, and large ones go to temporary files."""

    def __init__(self) -> None:
        self._resident: list[_Keys] = []
        self._spilled: list[_Keys] = []

    def select_new(self, addresses: Int64Array, contents: Int64Array) -> BoolArray:
        """Mark the first occurrence of each pair that is not in the set."""
        return self._find_new_keys(addresses, contents)[1]

    def select_present(self, addresses: Int64Array, contents: Int64Array) -> BoolArray:
        return self._find_keys(_pack_keys(addresses, contents))

    def select_addresses(self, addresses: Int64Array) -> BoolArray:
        """Mark the `addresses` that are in the set with any content."""
        starts, ends = (_pack_keys(addresses + n, np.zeros_like(addresses)) for n in (0, 1))
        is_present = np.zeros(len(addresses), np.bool_)
        for run in (*self._spilled, *self._resident):
            is_present |= run.searchsorted(starts) < run.searchsorted(ends)
        return is_present

    def add(self, addresses: Int64Array, contents: Int64Array) -> BoolArray:
        """Insert the pairs, and return what `select_new` would have returned before."""
        run, is_new = self._find_new_keys(addresses, contents)
        if len(run):
            while self._resident and len(self._resident[-1]) <= 2 * len(run):
                run = np.sort(np.concatenate((self._resident.pop(), run)), kind="stable")
            if len(run) > _MAX_RESIDENT_KEYS:
                self._spilled.append(_spill_run(run))
            else:
                self._resident.append(run)
        return is_new

    def _find_new_keys(
        self, addresses: Int64Array, contents: Int64Array
    ) -> tuple[_Keys, BoolArray]:
        keys, first_indexes = np.unique(_pack_keys(addresses, contents), return_index=True)
        is_absent = ~self._find_keys(keys)
        is_new = np.zeros(len(addresses), np.bool_)
        is_new[first_indexes[is_absent]] = True
        return keys[is_absent], is_new

    def _find_keys(self, keys: _Keys) -> BoolArray:
        is_present = np.zeros(len(keys), np.bool_)
        for run in (*self._spilled, *self._resident):
            is_present |= run.take(run.searchsorted(keys), mode="clip") == keys
        return is_present


def _pack_keys(addresses: Int64Array, contents: Int64Array) -> _Keys:
    pairs = np.empty((len(addresses), 2), ">i8")
    pairs[:, 0] = addresses
    pairs[:, 1] = contents
    return pairs.view("S16").ravel()


def _spill_run(run: _Keys) -> _Keys:
    try:
        with tempfile.TemporaryFile() as stream:
            stream.write(run.data)
            stream.flush()
            return np.asarray(np.memmap(stream, run.dtype, "r"))
    except OSError:
        return run  # an exact count matters more than the memory bound
