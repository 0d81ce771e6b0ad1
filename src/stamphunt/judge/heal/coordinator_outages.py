"""The intervals without fault updates, in which nobody compared the copies of scripted files.

Only the coordinator follows those copies, and it keeps the wrong ones in memory.
"""

from msgspec import Struct

from stamphunt.judge.heal.deadlines import Bound, FaultHistory, compute_resolution, convert_seconds
from stamphunt.judge.heal.fault_heals import FaultHeal
from stamphunt.model.fault_event import RESTART_ACTION
from stamphunt.model.fault_log import FaultUpdate

_MIN_OUTAGE_DURATION = convert_seconds(1.5)  # a running coordinator appends an update every second


class CoordinatorOutage(Struct, frozen=True, array_like=True):
    begin: int
    end: int
    is_crash: bool  # the process was replaced, and not for `stamphunt update`

    def affects_heal(self, heal: FaultHeal, faults: FaultHistory) -> bool:
        """A crash counts from the fault's begin, and any other outage only at the deadline.

        The fault of `heal` must have ended.
        """
        resolution = compute_resolution(convert_seconds(heal.fault.heal_window_seconds))
        if self.end < heal.fault.begin.earliest.time:
            return False
        at_begin = heal.compute_deadline(faults, Bound.LATEST, self.begin).remaining
        if at_begin < -resolution:
            return False
        at_end = heal.compute_deadline(faults, Bound.EARLIEST, self.end).remaining
        return self.is_crash or at_end < -resolution


def detect_outage(previous_time: int, update: FaultUpdate) -> CoordinatorOutage | None:
    """`previous_time` is the creation time of the update before `update`, or 0 without one."""
    duration = update.created_at.time - previous_time
    if not previous_time or duration <= (0 if update.is_first else _MIN_OUTAGE_DURATION):
        return None
    is_planned = any(item.action == RESTART_ACTION for item in update.intervals)
    is_crash = update.is_first and not is_planned
    return CoordinatorOutage(previous_time, update.created_at.time, is_crash)
