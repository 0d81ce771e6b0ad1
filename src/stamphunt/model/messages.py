"""Structured values in a shard's log: a MESSAGE record, and MessagePack as its payload.

The ordering stage puts a message after everything that precedes it in the log. The operation
index and `export` skip it. Like every append, a message may be in the log twice.
"""

from enum import IntEnum
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec import msgpack

from stamphunt.model.arrays import RecordArray
from stamphunt.model.records import (
    FLAG_HAS_PAYLOAD,
    RECORD_DTYPE,
    RecordKind,
    count_payload_records,
    decode_payload,
    encode_payload,
    make_control_record,
)

T = TypeVar("T")


class MessageType(IntEnum):
    """The values are stored. Each names the type of the payload."""

    FAULT_UPDATE = 1  # `fault_log.FaultUpdate`
    OBSERVATION_PERIOD = 2  # these two are in `judge.heal.records`
    OBSERVATION = 3
    AUDIT_VIOLATIONS = 4  # a list of `judge.heal.violations.ReplicaViolation`
    READ_BACK_REPLIES = 5  # `judge.results.ReadBackReplies`
    SCRIPT_COMPARISONS = 6  # `judge.heal.scripts.ScriptComparisons`


class Message(NamedTuple):
    message_type: MessageType
    data: bytes
    position: int  # all operations with a smaller position have been judged, and no others
    log_position: int

    def decode_value(self, value_type: type[T]) -> T:
        return msgpack.decode(self.data, type=value_type)


def encode_message(
    message_type: MessageType, value: object, reference_time: int = 0
) -> RecordArray:
    """Return the records of one append.

    The message also follows every begin of a write and every end of a call before
    `reference_time`, which must have been read from the reference clock before the append.
    """
    owner = make_control_record(RecordKind.MESSAGE, reference_time, message_type)
    owner["flags"] = FLAG_HAS_PAYLOAD
    return np.concatenate((owner, encode_payload(msgpack.encode(value))), dtype=RECORD_DTYPE)


def decode_message(records: RecordArray, position: int, log_position: int) -> Message:
    """Return the message that begins at `records[0]`."""
    message_type = MessageType(records["content"].item(0))
    return Message(message_type, decode_payload(records, 0), position, log_position)


def count_message_records(message: Message) -> int:
    return 1 + count_payload_records(len(message.data))
