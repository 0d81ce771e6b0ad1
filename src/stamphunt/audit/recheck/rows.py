"""The table of a recheck queue: one row per block, in address order. Times are run seconds."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stamphunt.audit.recheck.reader import NO_SERVER
from stamphunt.audit.scope import merge_addresses
from stamphunt.model.arrays import BoolArray, FloatArray, Int64Array
from stamphunt.model.content import MISSING, UNREADABLE

NO_POSITION = np.iinfo(np.int64).max

_DEFAULTS: dict[str, float] = {
    "address": 0,
    "queued_seconds": math.inf,  # the change that queued the block was no earlier
    "due_seconds": -math.inf,  # of the next read
    "is_required": False,  # it stays until all copies match; otherwise only if one is wrong
    "is_written": False,  # by a write that has not matched yet
    "is_uncounted": False,  # that write was acknowledged
    "is_offered": False,  # to the coordinator, and not written since
    "reported_seconds": math.inf,  # of its finding
    "pinned_server": NO_SERVER,  # whose fault keeps it queued and held although it matches
    "pinned_seconds": 0.0,
    # The block's position when a read first omitted a copy, since its last offer.
    "unjudged_position": 0,  # after a write that the judge has held back
    "unread_position": NO_POSITION,
    # The rest is from the last read.
    "read_seconds": -math.inf,
    "is_match": False,
    "disagrees": False,  # the copies that were read are not equal
    "wrong_content": 0,  # of one wrong copy
    "wrong_seconds": math.inf,  # since when all reads have found that content
    "is_established": False,  # no write that the judge has yet to see explains that content
    "changed_position": -2,  # the block's, when that content was first found
    "changed_seconds": -math.inf,
}


class BlockRows:
    def __init__(self, max_copy_count: int) -> None:
        fields: list[Any] = [(name, type(value)) for name, value in _DEFAULTS.items()]
        fields += [(name, np.int64, (max_copy_count,)) for name in ("servers", "contents")]
        fields.append(("is_pending", np.bool_, (max_copy_count,)))  # wrong, or not read
        self._default_row = np.array([(*_DEFAULTS.values(), NO_SERVER, UNREADABLE, False)], fields)
        self.rows: NDArray[np.void] = self._default_row[:0]

    def add_addresses(self, parts: list[Int64Array]) -> None:
        """Give every address of `parts` a row, unless it has one."""
        addresses = merge_addresses([self.rows["address"], *parts])
        if len(addresses) > len(self.rows):
            indexes = np.full(len(addresses), len(self.rows))
            indexes[addresses.searchsorted(self.rows["address"])] = np.arange(len(self.rows))
            # Bytes are copied many times faster than fields.
            data = np.concatenate((self.rows.view(np.uint8), self._default_row.view(np.uint8)))
            self.rows = data.view(self.rows.dtype).take(indexes)
            self.rows["address"] = addresses

    def find_indexes(self, addresses: Int64Array) -> Int64Array:
        return self.rows["address"].searchsorted(addresses)

    def update_rows(self, addresses: Int64Array, **fields: float) -> None:
        if len(addresses):
            indexes = self.find_indexes(addresses)
            for name, value in fields.items():
                self.rows[name][indexes] = value

    def schedule_blocks(self, addresses: Int64Array, seconds: float, **fields: float) -> None:
        """Read the rows of `addresses` in this pass, because of a change at or after `seconds`."""
        rows, indexes = self.rows, self.find_indexes(addresses)
        earlier = np.where(rows["is_required"][indexes], rows["queued_seconds"][indexes], math.inf)
        rows["queued_seconds"][indexes] = np.minimum(earlier, seconds)
        self.update_rows(addresses, due_seconds=-math.inf, **fields)

    def compute_window_positions(self) -> Int64Array:
        """Return the position from which each block's heal window counts."""
        positions = np.minimum(self.rows["changed_position"], self.rows["unread_position"])
        result: Int64Array = np.maximum(positions, 0)
        return result

    def select_reported(self) -> BoolArray:
        mask: BoolArray = self.rows["reported_seconds"] < math.inf
        return mask

    def select_open(self) -> BoolArray:
        mask: BoolArray = self.rows["is_required"] & ~self.select_reported()
        return mask

    def select_pinned(self) -> BoolArray:
        mask: BoolArray = self.rows["pinned_server"] != NO_SERVER
        return mask

    def select_invalid(self) -> BoolArray:
        return select_invalid_bytes(self.rows["contents"])

    def remove_rows(self, mask: BoolArray) -> None:
        if mask.any():
            self.rows = self.rows.compress(~mask)


def reduce_by_server(
    function: np.ufunc, servers: Int64Array, mask: BoolArray, values: FloatArray
) -> dict[int, float]:
    """Reduce, for each server, the `values` of the rows in which `mask` marks its copy."""
    row_indexes, marked_servers = mask.nonzero()[0], servers[mask]
    order = np.argsort(marked_servers)
    unique_servers, starts = np.unique(marked_servers[order], return_index=True)
    results = function.reduceat(values[row_indexes[order]], starts)
    return dict(zip(unique_servers.tolist(), results.tolist(), strict=True))


def select_disagreements(contents: Int64Array) -> BoolArray:
    """Mark the rows of `contents` in which the copies that were read are not equal."""
    is_read = contents != UNREADABLE
    mask: BoolArray = (is_read & (contents != select_first(contents, is_read)[:, None])).any(axis=1)
    return mask


def select_invalid_bytes(contents: Int64Array) -> BoolArray:
    """Mark the rows of `contents` in which a copy has bytes that are not one version."""
    is_invalid = (contents < 0) & (contents != MISSING) & (contents != UNREADABLE)
    mask: BoolArray = is_invalid.any(axis=1)
    return mask


def select_unhealed(contents: Int64Array) -> BoolArray:
    """Mark the rows of `contents` that no history allows after the heal window."""
    return select_disagreements(contents) | select_invalid_bytes(contents)


def select_first(values: Int64Array, mask: BoolArray) -> Int64Array:
    """Return the first marked value of each row, or else its first value."""
    result: Int64Array = values[np.arange(len(values)), mask.argmax(axis=1)]
    return result
