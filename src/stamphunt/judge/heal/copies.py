"""What one observation says about the copies of a block, whatever the time."""

from typing import NamedTuple

from stamphunt.judge.heal.records import BlockObservation
from stamphunt.judge.results import WRITE_OPEN
from stamphunt.model.content import MISSING, UNREADABLE, ZEROS, Defect, get_defect
from stamphunt.model.extent_state import ExtentState

_ANY_MIX = -int(Defect.TORN)


class BlockState(NamedTuple):
    """A row of the judge's BlockStates, at a position after the read."""

    stamps: list[int]  # the legal contents
    changed_position: int
    flags: int = 0


class WrongCopy(NamedTuple):
    server: int
    content: int  # one value for all torn or corrupt bytes, which bad hardware can vary
    outlasts_writes: bool  # no later write of the block can cause this content


def lacks_copy(block: BlockObservation, state: BlockState, replica_count: int) -> bool:
    """Return whether the store lists too few servers for acknowledged data."""
    is_short = len(block.location.servers) < replica_count
    return is_short and ZEROS not in state.stamps and block.location.state != ExtentState.UNKNOWN


def has_equal_legal_copies(block: BlockObservation, state: BlockState) -> bool:
    contents = set(block.contents)
    is_located = block.location.state != ExtentState.UNKNOWN
    return is_located and len(contents) <= 1 and contents.issubset(state.stamps)


def list_wrong_copies(block: BlockObservation, state: BlockState) -> list[WrongCopy]:
    """Return the copies that must change by the deadline of `state.changed_position`.

    A write that can still land explains a mix, an absent or zeroed copy, and a disagreement.
    """
    copies = zip(block.location.servers, block.contents, strict=True)
    read = [(server, content) for server, content in copies if content != UNREADABLE]
    if illegal := [copy for copy in read if copy[1] not in state.stamps]:
        is_empty = all(content in (ZEROS, MISSING) for content in block.contents)
        is_busy = state.flags & WRITE_OPEN if is_empty else state.flags  # no copy is a source
        classified = (classify_copy(*copy) for copy in illegal)
        return [copy for copy in classified if copy.outlasts_writes or not is_busy]
    contents = [content for _, content in read]
    return [
        WrongCopy(server, content, False)
        for server, content in read
        if not state.flags and 2 * contents.count(content) <= len(contents)
    ]


def classify_copy(server: int, content: int) -> WrongCopy:
    defect = get_defect(content) if content < 0 else None
    if defect in (Defect.TORN, Defect.CORRUPT):
        return WrongCopy(server, _ANY_MIX, False)
    return WrongCopy(server, content, content > 0 or defect in (Defect.MISDIRECTED, Defect.FOREIGN))
