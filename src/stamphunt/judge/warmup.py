"""Compile or load the judge's kernels, so that forked processes share them."""

import numpy as np

from stamphunt.judge.judge import Judge
from stamphunt.judge.operation_index import index as lookup
from stamphunt.judge.ordering import warmup as ordering
from stamphunt.model.arrays import RecordArray
from stamphunt.model.content import FIRST_CLIENT_WRITER, make_stamp
from stamphunt.model.layout import Layout
from stamphunt.model.records import (
    FLAG_HAS_PAYLOAD,
    RECORD_DTYPE,
    RecordKind,
    encode_payload,
    make_control_record,
)
from stamphunt.stamp.blocks import generate_block, identify_bytes

LAYOUT = Layout(
    run_id=1,
    block_size=512,
    file_count=1,
    file_blocks=256,
    prefill_blocks=0,
    region_blocks=256,
    shard_count=1,
)


def create_records() -> RecordArray:
    first, second, read = (make_stamp(FIRST_CLIENT_WRITER, sequence) for sequence in (1, 2, 3))
    steps = [
        (RecordKind.WRITE_INTENT, first),
        (RecordKind.WRITE_FENCED, first),
        (RecordKind.WRITE_INTENT, second),
        (RecordKind.WRITE_ACKNOWLEDGED, second),
        (RecordKind.WRITE_REFUSED, first),
        (RecordKind.READ_BEGIN, read),
        (RecordKind.READ_RESULT, read),
    ]
    return _number_steps(steps)


def _create_changed_read() -> RecordArray:
    write, *reads = (make_stamp(FIRST_CLIENT_WRITER, sequence) for sequence in (1, 2, 3))
    steps = [(RecordKind.WRITE_INTENT, write), (RecordKind.WRITE_FENCED, write)]
    for read in reads:
        steps += [(RecordKind.READ_BEGIN, read), (RecordKind.READ_RESULT, read)]
    records = _number_steps(steps)
    records["content"][-1] = write
    return records


def _create_late_refusal() -> RecordArray:
    write, read = (make_stamp(FIRST_CLIENT_WRITER, sequence) for sequence in (1, 2))
    steps = [(RecordKind.WRITE_INTENT, write), (RecordKind.WRITE_FENCED, write)]
    steps += [(RecordKind.READ_BEGIN, read), (RecordKind.READ_RESULT, read)]
    records = _number_steps([*steps, (RecordKind.WRITE_REFUSED, write)])
    records["content"][-2] = write
    return records


def _create_mixed_read() -> RecordArray:
    write, read = (make_stamp(FIRST_CLIENT_WRITER, sequence) for sequence in (1, 2))
    steps = [(RecordKind.READ_BEGIN, read), (RecordKind.READ_RESULT, read)]
    records = _number_steps([(RecordKind.WRITE_INTENT, write), *steps])
    data = generate_block(LAYOUT, 0, write)[:256].ljust(LAYOUT.block_size, b"\0")
    records["count"] = 1
    records["content"][-1], records["flags"][-1] = identify_bytes(LAYOUT, 0, data), FLAG_HAS_PAYLOAD
    return np.concatenate((records, encode_payload(data)))


def _number_steps(steps: list[tuple[RecordKind, int]]) -> RecordArray:
    rows = [
        (0, 0, operation, number, 32, kind, 0) for number, (kind, operation) in enumerate(steps, 1)
    ]
    return np.array(rows, RECORD_DTYPE)


def load_kernels() -> None:
    """Judge a short history that calls every kernel with its production types."""
    judge = Judge(LAYOUT, "linearizable", None)
    judge.apply(create_records())
    judge.apply(make_control_record(RecordKind.PREFILL_ACKNOWLEDGED, 128, 256))
    judge.scan(np.array([0]), np.array([256]))
    judge.check_invariants()
    Judge(LAYOUT, "linearizable", None).apply(_create_late_refusal())
    judge = Judge(LAYOUT, "regular", None)
    judge.apply(_create_changed_read())
    judge.find_last_reads(np.array([0]))
    Judge(LAYOUT, "regular", None).apply(_create_mixed_read())
    lookup.load_kernels()
    ordering.load_kernels(LAYOUT)
