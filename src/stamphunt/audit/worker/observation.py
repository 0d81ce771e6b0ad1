"""Judge blocks one by one, without I/O. Arrays with two dimensions have one row per copy."""

import numpy as np
from msgspec import Struct, structs

from stamphunt.judge.results import UNFENCED_UNKNOWN, BlockStates
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import MISSING, UNREADABLE, ZEROS, Defect
from stamphunt.model.layout import Layout
from stamphunt.stamp.blocks import is_mix_of


class BlockHistory(Struct, frozen=True, array_like=True):
    """What the judges know about some blocks, once they have passed an end generation."""

    states: BlockStates
    is_quiescent: BoolArray  # no write open or begun since the start generation
    is_lost: BoolArray  # the block's shard lost history

    def select_blocks(self, indexes: Int64Array) -> "BlockHistory":
        states = self.states.select_blocks(indexes)
        return BlockHistory(states, self.is_quiescent[indexes], self.is_lost[indexes])

    def select_legal(self, contents: Int64Array) -> BoolArray:
        """Mark the contents that a read after the end generation may return."""
        states = self.states
        owners = np.repeat(np.arange(len(states)), np.diff(states.offsets))
        rows, columns = np.nonzero(contents[:, owners] == states.stamps)
        is_legal = np.zeros(contents.shape, np.bool_)
        is_legal[rows, owners[columns]] = True
        return is_legal

    def select_possibly_zero(self) -> BoolArray:
        """Mark the blocks that hold no acknowledged data."""
        result: BoolArray = self.select_legal(np.full((1, len(self.states)), ZEROS))[0]
        return result


class Observation(Struct, frozen=True, array_like=True):
    """Contents that were read between a start generation and the end generation."""

    rows: list[Int64Array]  # content IDs, by copy: the servers of each block in ascending order
    invalid_bytes: list[dict[int, bytes]]  # by copy and address, as far as they were kept
    history: BlockHistory
    end_positions: list[int]
    is_read_back: bool = False

    @property
    def addresses(self) -> Int64Array:
        return self.history.states.addresses

    @property
    def contents(self) -> Int64Array:
        return np.stack(self.rows)

    def select_blocks(self, mask: BoolArray) -> "Observation":
        indexes = np.flatnonzero(mask)
        history = self.history.select_blocks(indexes)
        return structs.replace(self, rows=[row[indexes] for row in self.rows], history=history)

    def drop_bytes(self) -> "Observation":
        return structs.replace(self, invalid_bytes=[{} for _ in self.rows])

    def select_busy(self) -> BoolArray:
        return ~self.history.is_quiescent & ~self.history.is_lost

    def select_unfenced(self) -> BoolArray:
        """Mark the blocks with an unknown write that has no write fence."""
        result: BoolArray = self.history.states.flags & UNFENCED_UNKNOWN != 0
        return result

    def select_quiescent_suspects(self) -> BoolArray:
        return self.select_suspects() & self.history.is_quiescent

    def select_illegal(self) -> BoolArray:
        is_illegal = ~self.history.select_legal(self.contents)
        # Without its history, a block may hold any stamp, or a mix of running writes.
        is_illegal &= ~self.history.is_lost | ((self.contents < 0) & ~_select_mixes(self.contents))
        return is_illegal

    def select_disagreements(self) -> BoolArray:
        """Mark the quiescent blocks whose replicas are not equal."""
        return self._select_unequal() & self.history.is_quiescent & ~self.history.is_lost

    def _select_unequal(self) -> BoolArray:
        result: BoolArray = (self.contents != self.contents[0]).any(axis=0)
        return result

    def select_suspects(self) -> BoolArray:
        result: BoolArray = self.select_illegal().any(axis=0) | self.select_disagreements()
        return result


def select_wrong(first: Observation, second: Observation, is_second_window: bool) -> BoolArray:
    """Mark the contents that two observations of the same blocks prove wrong.

    `is_second_window` says that `second` began a heal window after `first` was judged. A stamp
    that `first` found was issued before its end generation. If it was illegal then, it was already
    overwritten, so finding it a heal window later is wrong even while the block is being written.
    That does not hold for zeros or an absent copy, which each write can cause anew.
    """
    is_same = first.contents == second.contents
    is_same |= select_repeated_damage(first.contents, second.contents) & second.history.is_quiescent
    is_overdue = is_second_window & ~np.isin(second.contents, (ZEROS, MISSING, UNREADABLE))
    is_illegal = second.select_illegal()
    is_mix = _select_mixes(second.contents)
    is_quiescent = first.history.is_quiescent | second.history.is_quiescent
    flags = first.history.states.flags | second.history.states.flags
    # An unfenced unknown write may be landing: between the replicas, or within a block.
    is_settled = (flags & UNFENCED_UNKNOWN == 0) | is_second_window
    is_wrong = is_same & is_illegal & first.select_illegal()
    is_transient = is_mix | _select_invalidated(second.contents)
    is_wrong &= np.where(is_transient, is_quiescent & is_settled, is_quiescent | is_overdue)
    if second.is_read_back:
        # An error from the store says nothing about the bytes that it holds.
        is_wrong &= second.contents != UNREADABLE
    disagrees = second.select_disagreements() & is_settled
    disagrees &= is_same.all(axis=0) & ~is_illegal.any(axis=0)
    votes = sum(second.contents == row for row in second.contents)
    result: BoolArray = is_wrong | (disagrees & (2 * votes <= len(second.contents)))
    return result


def select_wrong_replies(layout: Layout, found: Observation) -> BoolArray:
    """Mark what one read-back proves wrong. An unknown write excuses only a mix of legal stamps."""
    is_wrong: BoolArray = select_wrong(found, found, False)[0]
    history, contents = found.history, found.rows[0]
    # No write of the block explains these, so its history need not be quiescent.
    is_wrong |= (contents < 0) & np.isin(-contents & 7, (Defect.MISDIRECTED, Defect.FOREIGN))
    is_wrong |= _select_impossible_mixes(layout, found)[0] & ~history.is_lost
    return is_wrong


def select_possibly_landing(layout: Layout, first: Observation, second: Observation) -> BoolArray:
    """Mark the contents that a half applied, unfenced write explains in either observation."""
    contents = second.contents
    is_transient = _select_mixes(contents) & ~_select_impossible_mixes(layout, second)
    is_transient |= _select_invalidated(contents) | second.history.select_legal(contents)
    return is_transient & (first.select_unfenced() | second.select_unfenced())


def _select_impossible_mixes(layout: Layout, found: Observation) -> BoolArray:
    """Among unfenced blocks, mark the torn or corrupt bytes that are no mix of legal stamps."""
    mask = _select_mixes(found.contents) & found.history.is_quiescent & found.select_unfenced()
    for row, index in np.argwhere(mask).tolist():
        address, stamps = found.addresses.item(index), found.history.states.get_stamps(index)
        data = found.invalid_bytes[row].get(address)
        mask[row, index] = bool(data and not is_mix_of(layout, address, data, stamps))
    return mask


def count_excused_replies(found: Observation, is_wrong: BoolArray) -> int:
    """Count the illegal contents of one read-back that `is_wrong` leaves out."""
    return int((found.select_illegal()[0] & (found.rows[0] != UNREADABLE) & ~is_wrong).sum())


def select_repeated_damage(first: Int64Array, second: Int64Array) -> BoolArray:
    """Mark the copies that both reads found torn or corrupt. Bad hardware can vary the bytes."""
    return _select_mixes(first) & _select_mixes(second)


def _select_invalidated(contents: Int64Array) -> BoolArray:
    """Mark the zeroed or absent copies that another copy may restore."""
    is_empty = np.isin(contents, (ZEROS, MISSING))
    result: BoolArray = is_empty & ~is_empty.all(axis=0)
    return result


def _select_mixes(contents: Int64Array) -> BoolArray:
    """Mark the defects that a running write can cause."""
    defects = -contents & 7
    result: BoolArray = (contents < 0) & ((defects == Defect.TORN) | (defects == Defect.CORRUPT))
    return result
