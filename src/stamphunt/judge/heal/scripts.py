"""The obligation of a scripted file: by its deadline, all copies of the ended script are right.

The coordinator compares the copies, because the faults in its timeline decide what they may hold.
"""

from enum import IntEnum

from msgspec import Struct

from stamphunt.judge.files.entries import ScriptEntry
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.heal.obligation import BlockObligation
from stamphunt.model.fault_log import Instant
from stamphunt.model.obligations import UnobservedReason


class CopyState(IntEnum):
    """The values are stored."""

    RIGHT = 0
    UNREAD = 1  # a scanner or the placement query has failed
    WRONG = 2
    MISSING = 3  # the store lists too few servers
    UNDECIDED = 4  # an unknown step or the file's size may explain what is wrong
    REPORTED = 5  # as a finding
    ABANDONED = 6  # it could not be read by its deadline, and is left to the final audit

    @property
    def is_final(self) -> bool:
        return self in (CopyState.RIGHT, CopyState.REPORTED, CopyState.ABANDONED)


class ScriptRead(Struct, frozen=True, array_like=True):
    """Its two times are run seconds of the coordinator process."""

    script_id: ScriptId
    state: CopyState
    servers: tuple[int, ...]
    end_seconds: float  # of the read
    changed_seconds: float  # the end of the script's last step
    entry: ScriptEntry | None = None  # only with the read that opens the obligation


class ScriptComparisons(Struct, frozen=True, array_like=True):
    created_at: Instant = Instant(0, 0)
    origins: tuple[int, int] = (0, 0)  # bounds of the reference time at run second 0
    reads: list[ScriptRead] = []
    match_count: int = 0  # of the scripts that a first comparison found right in time
    compared_seconds: dict[int, float] = {}  # by log: the end of the last script of a comparison


class ScriptObligations(Struct):
    """The rule's state, from which a successor of the coordinator continues."""

    last: ScriptComparisons = ScriptComparisons()  # without its reads
    open_scripts: dict[ScriptId, tuple[ScriptEntry, BlockObligation]] = {}


def apply_script_read(obligation: BlockObligation, read: ScriptRead, now: int) -> None:
    """Record where the copies are, and what can explain a late heal. `now` is the read's end."""
    if read.servers and obligation.servers and not {*read.servers} <= {*obligation.servers}:
        obligation.reason = UnobservedReason.MOVED
    obligation.servers = tuple(sorted({*obligation.servers, *read.servers}))
    if read.state in (CopyState.WRONG, CopyState.MISSING, CopyState.UNDECIDED):
        obligation.is_unfenced = read.state == CopyState.UNDECIDED
    if read.state == CopyState.MISSING and not obligation.has_lacked_copy:
        obligation.has_lacked_copy, obligation.start, obligation.opened_at = True, now, now
        obligation.reason = UnobservedReason.FAULT_ON_OTHER_SERVER
