"""Planned requests. A request is one or more calls on one range, with no gap between them.

Times are nanoseconds of CLOCK_MONOTONIC_RAW, which all processes of a machine share.
"""

import numpy as np
from numpy.typing import NDArray

from stamphunt.runtime.jit import subroutine

SECOND = 10**9
NEVER = (1 << 63) - 1
CANCELLED = 0  # the `count` of a replacement that only cancels its predecessor

# Patterns, and the calls of each: "r" is a read, and "w" a write.
(
    READ,
    AIMED_READ,  # the relay replaces its range with a hint, if it has one
    WRITE,
    READ_THEN_WRITE,
    WRITE_THEN_READ,
    LOCAL_PROBE,
    CLIENT_PROBE,  # another client of the host does PEER_READS meanwhile
    HOST_PROBE,  # another host does PEER_READS meanwhile
    RACING_PROBE,  # another host does a PEER_WRITE at the same time
    PEER_READS,  # ends early when a read returns `awaited_stamp`
    PEER_WRITE,
) = range(11)
_CALLS = ("r", "r", "w", "rw", "wr", "wwr", "w", "w", "wr", "rrrrrrrr", "wr")
STEP_COUNTS = np.array([len(calls) for calls in _CALLS])
WRITE_COUNTS = np.array([calls.count("w") for calls in _CALLS])
_WRITE_MASKS = np.array([sum((c == "w") << i for i, c in enumerate(calls)) for calls in _CALLS])

# Sequences grow roughly in the order of issue, because a write fence voids all lower ones. So each
# scheduled call reserves a block of sequences for what is inserted later. Its replacements take
# the next even offsets, and an inserted call the last even one. The odd sequences identify the
# reads that are parts of calls: short replies and file observations.
SEQUENCE_STRIDE = 16
REPLACEMENT_OFFSET = 2
INSERTED_OFFSET = SEQUENCE_STRIDE - 2

REQUEST_DTYPE = np.dtype(
    [
        ("address", "<i8"),
        ("due_at", "<i8"),  # 0 if the load is unthrottled
        ("sequence", "<i8"),  # of the first call; 0 until the request is in a spool
        ("rank", "<i8"),  # in the Zipf distribution
        ("awaited_stamp", "<i8"),
        ("replaced_state", "<i8"),  # the state word of the slot that this request replaces, or 0
        ("writer", "<i4"),
        ("seed", "<u4"),  # of the random choices that steering repeats
        ("count", "<u2"),
        ("pattern", "u1"),
        ("is_rotated", "?"),
        ("is_aimed", "?"),  # its range does not follow from its rank, and moves only if it is held
        ("is_held", "?"),  # a hold or an override may forbid it, and it is not revised yet
    ],
    align=True,
)
RequestArray = NDArray[np.void]


@subroutine
def is_write_step(pattern: int, step: int) -> bool:
    return bool(_WRITE_MASKS[pattern] >> step & 1)


def select_inserted_reads(planned: RequestArray) -> NDArray[np.bool_]:
    """Mark the reads of overrides and the repetitions of mixed reads. No override cancels them."""
    is_inserted = planned["sequence"] % SEQUENCE_STRIDE == INSERTED_OFFSET
    mask: NDArray[np.bool_] = is_inserted & (planned["pattern"] == READ)
    return mask


def select_plain_writes(planned: RequestArray) -> NDArray[np.bool_]:
    """Mark the writes that are neither probes nor aimed."""
    is_write = (planned["pattern"] >= WRITE) & (planned["pattern"] < LOCAL_PROBE)
    mask: NDArray[np.bool_] = is_write & ~planned["is_aimed"]
    return mask


def create_requests(request_count: int, **fields: object) -> RequestArray:
    requests = np.zeros(request_count, REQUEST_DTYPE)
    for name, value in fields.items():
        requests[name] = value
    return requests
