"""How far the final audit has come in each extent of a scope, and what undoes that. No I/O."""

import math

import numpy as np
from msgspec import Struct, structs

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.scope import ADDRESS_LIMIT, NO_ADDRESSES, Scope, merge_addresses
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.placement import ExtentState

_MAX_MOVE_REPEATS = 2
_MAX_REPEATS = 16  # including the changes in which an extent loses or regains a copy
_MAX_CLOCK_SETBACK_SECONDS = 1.0  # a restarted coordinator continues from its last saved time


class SweepRecord(Struct, array_like=True):
    """The durable state of a sweep. The first two arrays have one entry per extent."""

    cursors: Int64Array  # the extent's blocks below this address have been compared
    read_counts: Int64Array  # how many blocks that has read, on all copies together
    open_addresses: Int64Array  # below their cursor, but still to be compared
    validated_seconds: float  # every fault that ended before this time is accounted for

    @classmethod
    def create_empty(cls, extent_count: int) -> "SweepRecord":
        zeros = np.zeros(extent_count, np.int64)
        return cls(zeros, zeros.copy(), NO_ADDRESSES, math.inf)

    @property
    def is_complete(self) -> bool:
        return not ((self.cursors < ADDRESS_LIMIT).any() or len(self.open_addresses))


class Cursors:
    def __init__(self, scope: Scope, record: SweepRecord | None) -> None:
        self.scope = scope
        self.record = record or SweepRecord.create_empty(len(scope.extent_group.numbers))
        self.total_count = scope.count_blocks()
        self.passed_count = 0  # the blocks below their cursors
        self.revision = 0  # grows with each change
        self._count_passed_blocks()

    @property
    def is_pending(self) -> BoolArray:
        return self.record.cursors < ADDRESS_LIMIT

    def select_batch(self, is_eligible: BoolArray, classes: Int64Array) -> tuple[BoolArray, Scope]:
        """Mark the eligible extents that are furthest behind, of one of `classes`.

        Their scope ends where other extents stand, so that all of them then advance together.
        """
        cursors = self.record.cursors
        first = int(np.where(is_eligible, cursors, ADDRESS_LIMIT).argmin())
        is_peer = is_eligible & (classes == classes[first])
        is_selected = is_peer & (cursors == cursors[first])
        end = int(cursors[is_peer & ~is_selected].min(initial=ADDRESS_LIMIT))
        scope = Scope(self.scope.ranges, self.scope.extent_group.select_extents(is_selected))
        return is_selected, scope.clip(int(cursors[first]), end)

    def advance_extents(self, mask: BoolArray, end: int, read_counts: Int64Array | int = 0) -> None:
        """`end` is rounded up to a block of the scope, so that equal progress has one cursor."""
        following = self.scope.ranges.clip(end, ADDRESS_LIMIT).starts
        self.record.cursors[mask] = following.min(initial=ADDRESS_LIMIT) if end else 0
        self.record.read_counts[mask] += read_counts
        self._count_passed_blocks()
        self.revision += 1

    def reset_extents(self, mask: BoolArray) -> bool:
        """Forget the progress of these extents, and return whether they had any."""
        if not self.record.cursors[mask].any():
            return False
        addresses = self.record.open_addresses
        self.close_addresses(addresses[mask[self.scope.extent_group.get_extent_indexes(addresses)]])
        self.record.read_counts[mask] = 0
        self.advance_extents(mask, 0)
        return True

    def open_addresses(self, addresses: Int64Array) -> None:
        self.record.open_addresses = merge_addresses([self.record.open_addresses, addresses])

    def close_addresses(self, addresses: Int64Array) -> None:
        if len(addresses):
            self.record.open_addresses = np.setdiff1d(self.record.open_addresses, addresses, True)
            self.revision += 1

    def set_validation_time(self, seconds: float) -> None:
        self.record.validated_seconds = seconds

    def copy_record(self, is_excluded: BoolArray, is_for_restart: bool) -> SweepRecord:
        """Return the record without the progress of the extents that `is_excluded` marks."""
        addresses = self.record.open_addresses
        setback_seconds = _MAX_CLOCK_SETBACK_SECONDS if is_for_restart else 0.0
        return structs.replace(
            self.record,
            validated_seconds=self.record.validated_seconds - setback_seconds,
            open_addresses=addresses[
                ~is_excluded[self.scope.extent_group.get_extent_indexes(addresses)]
            ],
            cursors=np.where(is_excluded, 0, self.record.cursors),
            read_counts=np.where(is_excluded, 0, self.record.read_counts),
        )

    def _count_passed_blocks(self) -> None:
        """Also finish the extents that have no block after their cursor."""
        cursors, self.passed_count = self.record.cursors, self.total_count
        for cursor in np.unique(cursors[cursors < ADDRESS_LIMIT]).tolist():
            extent_group = self.scope.extent_group.select_extents(cursors == cursor)
            if count := Scope(self.scope.ranges, extent_group).clip(cursor).count_blocks():
                self.passed_count -= count
            else:
                cursors[cursors == cursor] = ADDRESS_LIMIT


class MoveTracker:
    """Tells which extents have moved since they were compared.

    A store may move data for ever, so an extent is compared again only a few times. A later move
    is like one after the end of the audit.
    """

    def __init__(self, extent_count: int) -> None:
        self._signatures = np.zeros(extent_count, np.uint32)  # 0 until the location is known
        self._repeat_counts = np.zeros(extent_count, np.uint8)
        self._has_all_copies = np.zeros(extent_count, np.bool_)

    def ignore_further_moves(self) -> None:
        """From now on, only the loss or the return of a copy counts."""
        np.maximum(self._repeat_counts, _MAX_MOVE_REPEATS, out=self._repeat_counts)

    def follow_further_moves(self) -> None:
        self._repeat_counts.fill(0)

    def select_moved(
        self, extent_map: ExtentMap, replica_count: int, has_progress: bool
    ) -> tuple[BoolArray, int]:
        """Adopt `extent_map`. Mark the extents to compare again, and count the other moves."""
        hashes = np.fromiter(map(hash, extent_map.locations), np.int64, len(self._signatures))
        signatures = (hashes ^ hashes >> 32).astype(np.uint32) | 1
        is_known = extent_map.mark_extents(lambda _, item: item.state != ExtentState.UNKNOWN)
        has_all_copies = extent_map.count_copies() >= replica_count
        limits = np.where(has_all_copies & self._has_all_copies, _MAX_MOVE_REPEATS, _MAX_REPEATS)
        has_moved: BoolArray = is_known & has_progress & (self._signatures != 0)
        has_moved &= self._signatures != signatures
        ignored_count = int((has_moved & (self._repeat_counts >= limits)).sum())
        has_moved &= self._repeat_counts < limits
        self._repeat_counts[has_moved] += 1
        self._signatures[is_known] = signatures[is_known]
        self._has_all_copies[is_known] = has_all_copies[is_known]
        return has_moved, ignored_count
