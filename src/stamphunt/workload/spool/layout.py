"""The arrays of one writer's spool, and the operations on them that both sides use.

A spool has two rings. The relay puts planned requests into *slots*, and the client appends their
outcomes as *events*. Either process may be killed between any two instructions: data is written
before the word that publishes it, and a slot changes its owner only by compare-and-swap.

A slot's state word is `index << 8 | step << 4 | UNORDERED | status`. `index` counts all slots ever
used, so an outdated reference never matches a reused slot.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.layout import BLOCK_MASK, compute_shard
from stamphunt.model.records import TIMED_RECORD_DTYPE
from stamphunt.runtime.atomics import get_pointer, publish_word
from stamphunt.runtime.jit import subroutine, view_memory
from stamphunt.stamp.kernels import mix_word
from stamphunt.workload.requests import REQUEST_DTYPE, SEQUENCE_STRIDE, RequestArray

# Words of the header. The first group is constant.
WRITER, RUN_ID, BLOCK_WORDS, REGION_BLOCKS = range(4)
# Written by the relay.
(
    PLANNED_END,  # the next slot index
    PUBLISHED_END,  # the intents of the slots before this index are durable
    PERMITTED_UNTIL,  # the client starts no call after this time
    NEXT_SCHEDULED_SEQUENCE,
    NEXT_INSERTED_SEQUENCE,
    CONFIRMED_EVENT_COUNT,
    CONFIRMED_SCAN_AT,  # the results of the scans up to this time are durable
) = range(8, 15)
# Written by the client, and after its death by the relay.
(
    EVENT_COUNT,
    WAKES_AT,  # the client looks at its slots again by this time
    LAST_STARTED_SEQUENCE,
    IS_CPU_BOUND,  # the client's last calls were delayed, and not by the store
    REVISION,  # grows after calls were marked as started, and before they are made
    SHIPPABLE_END,  # the payload files of the events from this index on are still being written
    OVERDUE_CALL_COUNT,  # calls past their timeout that the store has not completed
    IS_BLOCKED,  # those calls leave the client no capacity for another one
) = range(16, 24)
OLDEST_TIMEOUT_AT = 15  # also written by the client: when the oldest of those calls timed out
HEADER_WORDS = 24

# Statuses of a slot. The relay cancels, and the client aborts after a call that failed.
FREE, PLANNED, STARTED, CANCELLED, ABORTED = range(5)
STATUS_MASK = 7
UNORDERED = 8  # the request may be due before those in earlier slots
STEP_SHIFT = 4
INDEX_SHIFT = 8

EVENT_DTYPE = np.dtype(
    [
        *TIMED_RECORD_DTYPE.descr,
        ("scheduled_at", "<i8"),
        ("checksum", "<u4"),
        ("is_late", "?"),  # an earlier event has ended the call
    ],
    align=True,
)
EventArray = NDArray[np.void]

# The address and length of each field of SpoolArrays. Python passes it to a kernel in a tenth of
# the time that the seven arrays take.
SpoolHandle = Int64Array

_compute_shard = subroutine(compute_shard)


class SpoolArrays(NamedTuple):
    header: Int64Array
    numbers: Int64Array  # by shard: the last record number
    states: Int64Array  # by slot
    started_at: Int64Array  # by slot: a time before its running call
    reported_at: Int64Array  # by slot: the last scan that reported its cancellation
    slots: RequestArray
    events: EventArray


class CallDetails(NamedTuple):
    """What the events of one call have in common."""

    sequence: int
    scheduled_at: int
    issued_at: int
    completed_at: int
    is_late: bool


def create_handle(spool: SpoolArrays) -> SpoolHandle:
    """The handle is valid only for as long as the caller keeps `spool`."""
    return np.array([(array.ctypes.data, len(array)) for array in spool], np.int64)


@subroutine
def view_spool(handle: SpoolHandle) -> SpoolArrays:
    return SpoolArrays(
        view_memory(handle[0, 0], handle[0, 1], np.int64),
        view_memory(handle[1, 0], handle[1, 1], np.int64),
        view_memory(handle[2, 0], handle[2, 1], np.int64),
        view_memory(handle[3, 0], handle[3, 1], np.int64),
        view_memory(handle[4, 0], handle[4, 1], np.int64),
        view_memory(handle[5, 0], handle[5, 1], REQUEST_DTYPE),
        view_memory(handle[6, 0], handle[6, 1], EVENT_DTYPE),
    )


@subroutine
def get_step(state: int) -> int:
    return state >> STEP_SHIFT & (1 << INDEX_SHIFT - STEP_SHIFT) - 1


@subroutine
def replace_status(state: int, status: int) -> int:
    return state & ~STATUS_MASK | status


@subroutine
def get_slot(spool: SpoolArrays, index: int) -> int:
    return index & len(spool.slots) - 1


@subroutine
def get_sequence(request: np.void, step: int) -> int:
    return int(request["sequence"] + step * SEQUENCE_STRIDE)


@subroutine
def get_operation(spool: SpoolArrays, sequence: int) -> int:
    return int(spool.header[WRITER] << SEQUENCE_BITS | sequence)


@subroutine
def get_shard(spool: SpoolArrays, address: int) -> int:
    return _compute_shard(address, spool.header[REGION_BLOCKS], len(spool.numbers))


@subroutine
def get_record_end(spool: SpoolArrays, address: int, end: int) -> int:
    """Return the end of the first record of the range [address, end): records stay in a region."""
    region_blocks = spool.header[REGION_BLOCKS]
    return int(min(end, address + region_blocks - (address & BLOCK_MASK) % region_blocks))


@subroutine
def compute_checksum(event: np.void, index: int) -> int:
    """It covers `index`, so an event from an earlier pass through the ring does not match."""
    details = event["count"] << 16 | event["kind"] << 8 | event["flags"]
    word = mix_word(np.uint64(index) ^ np.uint64(details) << np.uint64(32))
    word = mix_word(word ^ np.uint64(event["address"])) + np.uint64(event["number"])
    word = mix_word(word ^ np.uint64(event["content"])) + np.uint64(event["operation"])
    word = mix_word(word ^ np.uint64(event["issued_at"])) + np.uint64(event["completed_at"])
    return int(np.int64(mix_word(word) >> np.uint64(32)))


@subroutine
def append_events(
    spool: SpoolArrays,
    call: CallDetails,
    kind: int,
    flags: int,
    address: int,
    end: int,
    content: int,
) -> None:
    """Append one numbered event per region of [address, end). The caller has checked the space.

    After a kill, `numbers` may lack the last event, and only that one.
    """
    while address < end:
        record_end, shard = get_record_end(spool, address, end), get_shard(spool, address)
        index = spool.header[EVENT_COUNT]
        event = spool.events[index & len(spool.events) - 1]
        event["address"], event["count"] = address, record_end - address
        event["content"], event["kind"], event["flags"] = content, kind, flags
        event["operation"] = get_operation(spool, call.sequence)
        event["number"] = spool.numbers[shard] + 1 & 0xFFFFFFFF
        event["issued_at"], event["completed_at"] = call.issued_at, call.completed_at
        event["scheduled_at"] = call.scheduled_at
        event["is_late"] = call.is_late
        event["checksum"] = compute_checksum(event, index)
        publish_word(get_pointer(spool.header, EVENT_COUNT), index + 1)
        publish_word(get_pointer(spool.numbers, shard), np.int64(event["number"]))
        address = record_end
