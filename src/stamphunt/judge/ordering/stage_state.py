"""The arrays that hold the ordering stage's state, and the writing of its events."""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.records import RECORD_DTYPE
from stamphunt.runtime.jit import subroutine

NEVER = 1 << 61


def _create_dtype(*names: str) -> "np.dtype[np.void]":
    return np.dtype([(name, "<i8") for name in names], align=True)


TOTALS_DTYPE = _create_dtype(
    "region_blocks",
    "watermark",  # no later event has a smaller time
    "max_time",  # of the reference times in the log so far
    "event_count",
    "late_count",
    "operation_count",
    "writer_count",
    "required_event_count",  # the capacity that the next batch or record needs
    "required_host_count",
    "narrow_count",
    "wide_count",
    "late_read_count",
    # Blocks of the outcomes in the log, counted before the judge. Older checkpoints end above.
    "acknowledged_count",
    "returned_count",
    "untimed_acknowledged_count",
    "untimed_returned_count",
)
HOST_DTYPE = _create_dtype(
    "is_active",  # the stage's watermark waits for this host's
    "watermark",
    "spool_id",
    "encoded_at",  # of its newest WATERMARK
    "unused",  # released checkpoints have this column
)
# The key is the writer ID. The judge gets the events of each writer with consecutive numbers.
WRITER_DTYPE = _create_dtype("key", "log_number", "judge_number")


class OperationState(IntEnum):
    PLANNED = 0  # a write with an intent, of which the judge knows nothing yet
    WRITING = 1
    UNREPORTED = 2  # a write that became unknown because its spool or writer has ended
    READING = 3
    DROPPED = 4  # a write of a dropped host; the judge keeps it open, because it may be running


UNREPORTED_STATES = OperationState.UNREPORTED.value, OperationState.DROPPED.value

OPERATION_DTYPE = np.dtype(
    [
        *_create_dtype("key", "address", "begin", "log_position").descr,
        ("abandoned_at", "<i8"),  # when the judge's read ends without a result, or NEVER
        ("count", "<u2"),
        ("remaining_count", "<u2"),  # blocks of a read that have no result
        ("host", "<u2"),
        ("state", "<u2"),
    ],
    align=True,
)

# A record for the judge. At equal times begins come first, so that the operations overlap.
EVENT_DTYPE = np.dtype(
    [
        *RECORD_DTYPE.descr,
        ("sort_key", "<i8"),  # see `make_sort_key`
        ("clock_id", "<i8"),  # 0 if `local_time` cannot refine the order
        ("local_time", "<i8"),
        ("log_position", "<i8"),
    ],
    align=True,
)

# An event at its true time, which the judge did not get because the watermark had passed it.
CORRECTION_DTYPE = np.dtype(
    [
        *EVENT_DTYPE.descr,
        ("start_time", "<i8"),  # its outcome changes no earlier event
        ("due_at", "<i8"),  # nor a later one. It is replayed at a generation after this time.
    ],
    align=True,
)


class StageArrays(NamedTuple):
    totals: RecordArray  # one row
    hosts: RecordArray
    writers: RecordArray  # a hash table
    operations: RecordArray  # a hash table of those without an outcome
    events: RecordArray  # not released yet, in log order
    late: RecordArray  # rows of CORRECTION_DTYPE that are not replayed yet
    blind_interval_histogram: Int64Array
    # Sums over `operations`, so that a status query need not scan them. Checkpoints omit them.
    open_write_counts: Int64Array  # of planned and running writes, by row of `writers`
    unreported_counts: Int64Array  # of the blocks of writes in UNREPORTED_STATES, by host


@subroutine
def make_sort_key(time: int, is_end: bool) -> int:
    return 2 * time + is_end


@subroutine
def get_event_time(event: np.void) -> int:
    return int(event["sort_key"] >> 1)


@subroutine
def add_event(
    state: StageArrays, kind: int, operation: int, blocks: np.void, sort_key: int
) -> np.void:
    """Return a new event for the `address` and `count` of `blocks`, with no clock or content."""
    event: np.void = state.events[state.totals[0]["event_count"]]
    state.totals[0]["event_count"] += 1
    event["address"], event["count"] = blocks["address"], blocks["count"]
    event["kind"], event["operation"], event["sort_key"] = kind, operation, sort_key
    event["content"] = event["clock_id"] = event["local_time"] = 0
    event["number"], event["flags"], event["log_position"] = 0, 0, -1
    return event


@subroutine
def get_present_time(state: StageArrays) -> int:
    """Return a time after everything that the log has reported so far."""
    return int(max(state.totals[0]["max_time"], state.totals[0]["watermark"]))
