"""Journal records: 32 bytes each. A record's log position is its index in its shard's log.

`operation` is `writer << 40 | sequence` of the request. A writer's outcomes are numbered 1, 2, 3,
... per shard in `number`, modulo 2**32, and only the first occurrence counts. Control records have
`operation == 0` and no number: they are idempotent. A client's record covers `count` blocks from
`address`, within one region. Outcomes may cover a request in several records.

Hosts journal their clients' records in batches with measured times. The ordering stage turns those
into the kinds up to WRITE_NOT_ISSUED, sorted by time, which are all that the judge applies. A log
of format 1 has no batches, and is applied in log order. See docs/internals/ordering.md.
"""

from enum import IntEnum

import numpy as np

from stamphunt.model.arrays import RecordArray

RECORD_DTYPE = np.dtype(
    [
        ("address", "<i8"),
        ("content", "<i8"),
        ("operation", "<i8"),
        ("number", "<u4"),
        ("count", "<u2"),
        ("kind", "u1"),
        ("flags", "u1"),
    ],
    align=True,
)
# A client's record with the CLOCK_MONOTONIC_RAW nanoseconds of its call, as a relay submits it.
TIMED_RECORD_DTYPE = np.dtype(
    [*RECORD_DTYPE.descr, ("issued_at", "<i8"), ("completed_at", "<i8")], align=True
)
RECORD_SIZE = RECORD_DTYPE.itemsize
PAYLOAD_BYTES_PER_RECORD = 16
FLAG_HAS_PAYLOAD = 1
FLAG_CALL_RETURNED = 2  # on WRITE_UNKNOWN: the call returned an error
_SERVER_CODE_COUNT = 127  # the other 7 bits of `flags`, apart from 0


class RecordKind(IntEnum):
    # The stamp of a write is its `operation`; `content` is 0.
    WRITE_INTENT = 1
    WRITE_ACKNOWLEDGED = 2  # may follow WRITE_UNKNOWN
    WRITE_REFUSED = 3  # may follow WRITE_UNKNOWN
    WRITE_UNKNOWN = 4
    WRITE_FENCED = 5  # the unknown write can no longer land

    READ_BEGIN = 6
    # Every covered block held `content`. If that is negative, count is 1, and with
    # FLAG_HAS_PAYLOAD the bytes follow as a payload. `flags` also has `encode_server`.
    READ_RESULT = 7
    READ_FAILED = 8  # the store returned an error
    READ_ABANDONED = 9  # no reply within operation_timeout
    READ_LATE = 10  # like READ_RESULT, after READ_ABANDONED, for negative content only

    # Control records. Prefill records cover addresses [address, content), and go to every shard.
    PREFILL_INTENT = 11
    PREFILL_ACKNOWLEDGED = 12
    WRITER_CLOSED = 13  # open writes of writer `content` become unknown, open reads abandoned
    WRITER_FENCED = 14  # writer `content` is dead, and none of its writes can land any more
    GENERATION = 15  # no effect on any block; its time is a generation
    NOTE = 16  # the payload is passed through to the judge's event stream

    # 16 bytes in `address` and `content`. Payload records directly follow their owner, in the
    # same append, in the owner's shard. They have no operation and no number, and are dropped
    # with a duplicate owner. The first one holds the length in bytes in `address`.
    PAYLOAD = 17

    WRITE_NOT_ISSUED = 18  # the write was cancelled before its call

    # Only in the log, as parts of a host's batch; see judge/ordering/batch_format.py.
    WRITE_STARTED = 19  # the call has no outcome yet
    BATCH = 20
    EXCHANGE = 21
    TIMES = 22
    WATERMARK = 23
    HOST_DROPPED = 24  # the order no longer waits for the watermark of host `content`

    NUMBER_GAP = 25  # only from the ordering stage: outcomes of a writer are missing from the log

    MESSAGE = 26  # `content` is the type of its payload; see model/messages.py


# `address` of these is a reference time that was read before their append, or 0.
REFERENCE_TIME_KINDS = (
    RecordKind.WRITER_CLOSED.value,
    RecordKind.WRITER_FENCED.value,
    RecordKind.GENERATION.value,
    RecordKind.MESSAGE.value,
)


def encode_server(server_index: int) -> int:
    """Return the `flags` of a read that `server_index` served, or -1 if the store did not tell.

    Servers 127 apart share a code. Kernels compile this function too.
    """
    return 0 if server_index < 0 else (server_index % _SERVER_CODE_COUNT + 1) << 1


def decode_server(flags: int, server_count: int, replica_set: list[int]) -> int | None:
    """Return the server that `flags` names. The block's `replica_set` resolves shared codes."""
    candidates = range(server_count) if server_count <= _SERVER_CODE_COUNT else replica_set
    matches = [index for index in candidates if encode_server(index) == flags & ~FLAG_HAS_PAYLOAD]
    return matches[0] if len(matches) == 1 else None


def make_control_record(kind: RecordKind, address: int = 0, content: int = 0) -> RecordArray:
    return np.array([(address, content, 0, 0, 0, kind, 0)], RECORD_DTYPE)


def count_payload_records(byte_count: int) -> int:
    return 1 - (-byte_count // PAYLOAD_BYTES_PER_RECORD)


def encode_payload(data: bytes) -> RecordArray:
    """Return the PAYLOAD records for `data`."""
    padding = bytes(-len(data) % PAYLOAD_BYTES_PER_RECORD)
    words = np.frombuffer(data + padding, "<i8")
    records = np.zeros(1 + len(words) // 2, RECORD_DTYPE)
    records["kind"] = RecordKind.PAYLOAD
    records["address"][0] = len(data)
    records["address"][1:] = words[0::2]
    records["content"][1:] = words[1::2]
    return records


def decode_payload(records: RecordArray, owner_index: int) -> bytes:
    """Return the payload that follows `records[owner_index]`."""
    length = int(records["address"][owner_index + 1])
    body = records[owner_index + 2 : owner_index + 1 + count_payload_records(length)]
    return np.column_stack((body["address"], body["content"])).tobytes()[:length]
